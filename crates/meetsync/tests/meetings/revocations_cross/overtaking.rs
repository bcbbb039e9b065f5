//! A removal overtakes any honest backlog within a second, passes through hubs that are behind, and is displaced by no thief
//! outside its own subtree.

use std::time::Duration;

use itertools::Itertools;
use meetsync::Device;
use meetsync::fact::{Date, Fact, FactId, Key, Role};
use meetsync_testkit::link::{Meeting, both_ways};
use meetsync_testkit::network::{TEAMS, count_held, give};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network, scope};

const MONDAY: Date = 1_000_000;
const FRIDAY: Date = 2_000_000;

/// A roster of one of the many small teams that each admin signs for. Its members are numbered.
fn roster(admin: &Member, team: usize, date: Date, version: u64, members: std::ops::Range<usize>) -> Fact {
    let signer = Member { scope: scope(&format!("{}/x{team}", admin.scope)), ..admin.clone() };
    let key = |member| Key(FactId::of(format!("{}/{member}", signer.scope).as_bytes()).0);
    signer.roster_on(date, version, members.map(key))
}

/// One for each of so many `teams`, which take turns among all admins.
fn for_all(
    net: &Network,
    teams: usize,
    date: Date,
    version: u64,
    members: std::ops::Range<usize>,
) -> Vec<Fact> {
    let sign = |team: usize| {
        roster(&net.teams[team % TEAMS][0], team, date + team as Date, version, members.clone())
    };
    (0..teams).map(sign).collect()
}

/// The first version of a further team, and one that drops a member.
fn removal(admin: &Member, date: Date) -> ([Fact; 1], [Fact; 1]) {
    ([roster(admin, 99_999, 0, 1, 0..5)], [roster(admin, 99_999, date, 2, 1..5)])
}

/// Both sides hold what is `shared`, and the carrier then gets the others in turn.
#[track_caller]
fn assert_crosses_in_a_second(net: &Network, shared: &[Fact], arrivals: &[&[Fact]], removal: &[Fact]) {
    both_ways(|order| {
        let (carrier, gate) = net.pair(shared);
        arrivals.iter().for_each(|facts| give(&carrier, facts));
        let [dialer, listener] = order([&carrier, &gate]);
        net.meet(dialer, listener, 1.0);
        assert!(count_held(&gate, &arrivals.concat()) < arrivals.concat().len() / 2);
        assert_eq!(count_held(&gate, removal), removal.len(), "it waits behind the backlog");
    });
}

#[test]
fn the_latest_removal_overtakes_those_of_all_other_teams_whatever_its_signers_clock_says() {
    let net = Network::new();
    let (first, backlog) = (for_all(&net, 2500, 0, 1, 0..5), for_all(&net, 2500, MONDAY, 2, 1..6));
    for date in [FRIDAY, 0] {
        let (before, removal) = removal(&net.teams[7][0], date);
        assert_crosses_in_a_second(&net, &[&first[..], &before].concat(), &[&backlog, &removal], &removal);
    }
}

/// The search finds all of it at once, and the link is gone before any news is named.
#[test]
fn it_overtakes_a_small_backlog_on_a_poor_link() {
    let net = Network::new();
    let speed =
        Speed { byte: Duration::from_micros(133), round_trip: Duration::from_millis(300), ..Speed::STANDARD };
    let removals = [3, 11, 19].map(|team| removal(&net.teams[team][0], FRIDAY));
    let (before, removals): (Vec<_>, Vec<_>) = removals.into_iter().unzip();
    let backlog = for_all(&net, 200, MONDAY, 1, 0..5);
    both_ways(|order| {
        let (carrier, gate) = net.pair(&before.concat());
        [&removals.concat(), &backlog].into_iter().for_each(|facts| give(&carrier, facts));
        Meeting::over_radio(order([&carrier, &gate]), speed, Duration::from_secs(2), &net.clock, || false);
        assert!(count_held(&gate, &backlog) < backlog.len() / 2);
        assert_eq!(count_held(&gate, &removals.concat()), 3, "they wait behind the backlog");
    });
}

#[test]
fn it_overtakes_long_removals_in_every_subtree() {
    let net = Network::new();
    let (before, removal) = removal(&net.teams[7][0], FRIDAY);
    assert_crosses_in_a_second(&net, &before, &[&for_all(&net, 300, MONDAY, 2, 0..200), &removal], &removal);
}

#[test]
fn it_overtakes_later_rosters_that_only_add_members_also_of_its_own_team() {
    let net = Network::new();
    let (admin, first) = (&net.teams[7][0], for_all(&net, 2500, 0, 1, 0..5));
    let ((before, removal), addition) = (removal(admin, MONDAY), [roster(admin, 99_999, MONDAY, 3, 1..6)]);
    let arrivals = [&removal[..], &addition, &for_all(&net, 2500, FRIDAY, 2, 0..6)];
    assert_crosses_in_a_second(&net, &[&first[..], &before].concat(), &arrivals, &addition);
}

#[test]
fn it_overtakes_a_thiefs_later_removals_with_dates_in_the_future() {
    let net = Network::new();
    let (before, removal) = removal(&net.teams[7][0], FRIDAY);
    let junk = (0..5000).map(|team| roster(&net.teams[10][0], team, Date::MAX, 2, 0..3)).collect_vec();
    assert_crosses_in_a_second(
        &net,
        &before,
        &[&for_all(&net, 500, MONDAY, 2, 1..6), &removal, &junk],
        &removal,
    );
}

#[test]
fn no_flood_of_revocations_starves_a_removal_below_or_beside_the_thief() {
    let net = Network::new();
    let thief = &net.coordinators[1];
    let puppets = (0..3000).map(|_| net.enroll(thief, Role::Device)).collect_vec();
    let junk = puppets.iter().map(|puppet| net.revoke(thief, puppet)).collect_vec();
    let (before, removals): (Vec<_>, Vec<_>) =
        [7, 8].map(|team| removal(&net.teams[team][0], FRIDAY)).into_iter().unzip();
    let shared = puppets.iter().map(Member::enrollment).chain(before.concat()).collect_vec();
    assert_crosses_in_a_second(&net, &shared, &[&removals.concat(), &junk], &removals.concat());
}

/// Each meeting leaves the next hub with a backlog that has arrived after the removal.
fn assert_it_passes_two_hubs(net: &Network, date: Date, members: std::ops::Range<usize>) {
    let (before, removal) = removal(&net.teams[7][0], date);
    let shared = [&for_all(net, 2500, 0, 1, 0..5)[..], &before].concat();
    let backlog = [for_all(net, 2500, MONDAY, 2, members), net.filler(3000)].concat();
    both_ways(|order| {
        let devices: [Device; 4] = [20, 21, 22, 23].map(|team| net.device(&net.teams[team][4], &shared));
        [&backlog[..], &removal].into_iter().for_each(|facts| give(&devices[0], facts));
        for ((from, to), seconds) in devices.iter().tuple_windows().zip([3.0, 2.0, 1.0]) {
            let [dialer, listener] = order([from, to]);
            net.meet(dialer, listener, seconds);
            assert!(count_held(to, &backlog) < count_held(from, &backlog));
            assert_eq!(count_held(to, &removal), 1, "it waits behind the backlog");
        }
    });
}

#[test]
fn it_passes_two_hubs_that_are_behind_in_one_meeting_each() {
    assert_it_passes_two_hubs(&Network::new(), FRIDAY, 1..6);
}

#[test]
fn so_does_one_whose_signers_clock_is_slow() {
    assert_it_passes_two_hubs(&Network::new(), 0, 0..6);
}

#[test]
fn a_hub_passes_on_every_kind_of_news_in_the_meeting_during_which_it_arrives() {
    let net = Network::new();
    let (team, (before, removal)) = (&net.teams[7], removal(&net.teams[7][0], FRIDAY));
    let [subkey, unknown] = [(); 2].map(|()| net.enroll(&team[3], Role::Subkey));
    let revocations =
        [net.revoke(&team[3], &subkey), net.revoke(&team[3], &unknown), net.revoke(&team[0], &team[5])];
    let (news, backlog) = ([&removal[..], &revocations].concat(), net.filler(6000));
    both_ways(|order| {
        let (hub, gate) = net.pair(&[before[0].clone(), subkey.enrollment()]);
        give(&hub, &backlog);
        give(&gate, &[unknown.enrollment()]);
        let ([dialer, listener], start, mut due) = (order([&hub, &gate]), net.clock.now(), Some(&news));
        net.meet_until(dialer, listener, 2.5, || {
            due.take_if(|_| (net.clock.now() - start).as_millis() >= 1500)
                .inspect(|news| give(&hub, news))
                .is_some()
        });
        assert!(count_held(&gate, &backlog) < backlog.len() / 2);
        assert_eq!(count_held(&gate, &news), news.len(), "some wait for the next meeting");
    });
}

#[test]
fn more_revocations_than_any_list_holds_overtake_a_backlog_with_or_without_their_enrollments() {
    let net = Network::new();
    let tablet = &net.teams[12][3];
    let stolen = (0..800).map(|_| net.enroll(tablet, Role::Subkey)).collect_vec();
    let enrollments = stolen.iter().map(Member::enrollment).collect_vec();
    let news = stolen.iter().map(|subkey| net.revoke(tablet, subkey)).collect_vec();
    let backlog = net.filler_in(1..3, 12_000);
    for at_carrier in [&enrollments[..], &[]] {
        both_ways(|order| {
            let (carrier, gate) = net.pair(at_carrier);
            give(&gate, &enrollments);
            [&backlog, &news].into_iter().for_each(|facts| give(&carrier, facts));
            let [dialer, listener] = order([&carrier, &gate]);
            net.meet(dialer, listener, 6.0);
            assert!(count_held(&gate, &backlog) < backlog.len() / 2);
            assert_eq!(count_held(&gate, &news), news.len(), "some wait behind the backlog");
        });
    }
}

#[test]
fn a_thiefs_long_removals_leave_honest_history_its_share() {
    let net = Network::new();
    let junk = (0..300).map(|team| roster(&net.teams[10][0], team, Date::MAX, 2, 0..300)).collect_vec();
    let honest = net.filler_in(0..9, 600);
    both_ways(|order| {
        let (carrier, gate) = net.pair(&[]);
        [&honest, &junk].into_iter().for_each(|facts| give(&carrier, facts));
        let [dialer, listener] = order([&carrier, &gate]);
        net.meet(dialer, listener, 3.0);
        assert_eq!(count_held(&gate, &honest), honest.len());
    });
}

fn assert_it_overtakes_long_removals_by(thiefs_team: usize) {
    let net = Network::new();
    let (before, removal) = removal(&net.teams[7][0], FRIDAY);
    let junk =
        (0..30).map(|team| roster(&net.teams[thiefs_team][0], team, Date::MAX, 2, 0..1024)).collect_vec();
    let backlog = for_all(&net, 2500, MONDAY, 2, 1..6);
    assert_crosses_in_a_second(&net, &before, &[&backlog, &removal, &junk], &removal);
}

#[test]
fn it_overtakes_a_thiefs_long_removals_in_another_region() {
    assert_it_overtakes_long_removals_by(11);
}

#[test]
fn it_overtakes_a_thiefs_long_removals_in_its_own_region() {
    assert_it_overtakes_long_removals_by(10);
}

/// Only one fact goes in pieces at a time, and the thief must not keep that place.
#[test]
fn a_long_removal_takes_turns_with_those_of_a_thief_in_another_region() {
    let net = Network::new();
    let removal = [roster(&net.teams[7][0], 99_999, FRIDAY, 2, 1..1000)];
    let junk = (0..30).map(|team| roster(&net.teams[11][0], team, Date::MAX, 2, 0..1024)).collect_vec();
    let backlog = for_all(&net, 2500, MONDAY, 2, 1..6);
    both_ways(|order| {
        let (carrier, gate) = net.pair(&[]);
        [&backlog[..], &removal, &junk].into_iter().for_each(|facts| give(&carrier, facts));
        let [dialer, listener] = order([&carrier, &gate]);
        net.meet(dialer, listener, 3.0);
        assert_eq!(count_held(&gate, &removal), 1, "it waits behind the backlog");
    });
}
