//! What reaches a device from elsewhere while it is in a long meeting.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, FactId, Key, Role};
use meetsync::platform::MemoryDisk;
use meetsync::transport::{Next, Schedule};
use meetsync::{Device, Outcome, Report};
use meetsync_testkit::link::{Meeting, both_ways, meet_through};
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{Member, Network, scope};

/// The enrollments and the revocations of new devices of a team.
fn lost_devices(net: &Network, team: usize, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    let admin = &net.teams[team][0];
    let devices = (0..count).map(|_| net.enroll(admin, Role::Device));
    devices.map(|device| (device.enrollment(), net.revoke(admin, &device))).unzip()
}

#[test]
fn revocations_that_come_together_all_overtake_a_backlog_even_among_a_thiefs() {
    assert_all_overtake_a_backlog(30);
}

#[test]
fn also_if_they_are_more_than_the_cap_on_late_facts() {
    assert_all_overtake_a_backlog(150);
}

fn assert_all_overtake_a_backlog(revocations: usize) {
    let net = Network::new();
    let (enrollments, honest) = lost_devices(&net, 2, revocations);
    let (minted, junk) = lost_devices(&net, 20, 400);
    let backlog = net.filler_in(10..20, 6000);
    both_ways(|order| {
        let (depot, phone) = net.pair(&[&enrollments[..], &minted].concat());
        give(&depot, &backlog);
        let mut news = Some([&junk[..200], &honest, &junk[200..]].concat());
        let ([dialer, listener], start) = (order([&depot, &phone]), net.clock.now());
        net.meet_until(dialer, listener, 4.0, || {
            news.take_if(|_| (net.clock.now() - start).as_secs() >= 1)
                .inspect(|news| give(&depot, news))
                .is_some()
        });
        assert!(count_held(&phone, &backlog) < backlog.len());
        assert_eq!(count_held(&phone, &honest), honest.len(), "some wait for the next meeting");
    });
}

/// The revocations and the enrollments of 300 subkeys of a team's device.
fn lost_subkeys(net: &Network, team: usize) -> (Vec<Fact>, Vec<Fact>) {
    let sponsor = &net.teams[team][3];
    let subkeys = (0..300).map(|_| net.enroll(sponsor, Role::Subkey));
    subkeys.map(|subkey| (net.revoke(sponsor, &subkey), subkey.enrollment())).unzip()
}

/// While a tablet takes a backlog from a depot, another meeting brings it 300 revoked subkeys of one device.
fn overlapping_meetings(net: &Network) -> (Device, Device, Meeting) {
    let sponsor = &net.teams[12][3];
    let subkeys = (0..300).map(|_| net.enroll(sponsor, Role::Subkey));
    let mut news =
        Some(subkeys.flat_map(|subkey| [net.revoke(sponsor, &subkey), subkey.enrollment()]).collect_vec());
    let (tablet, depot) = net.pair(&[]);
    give(&depot, &net.filler_in(10..20, 2000));
    let start = net.clock.now();
    let meeting = net.meet_until(&tablet, &depot, 60.0, || {
        news.take_if(|_| (net.clock.now() - start).as_millis() >= 300)
            .inspect(|news| give(&tablet, news))
            .is_some()
    });
    (tablet, depot, meeting)
}

#[test]
fn a_meeting_is_complete_although_another_brings_many_revoked_keys_meanwhile() {
    let [report, _] = overlapping_meetings(&Network::new()).2.reports;
    assert_eq!(report.outcome, Outcome::Complete, "{:?}", report.reason);
}

/// A wiped tablet has the revocations from its second copy, and gets their enrollments in another meeting.
#[test]
fn also_if_it_held_their_revocations_before_and_the_same_subtree_has_other_facts() {
    let net = Network::new();
    let (revocations, enrollments) = lost_subkeys(&net, 12);
    let backlog = net.filler_in(10..20, 1000);
    let honest = [(); 2].map(|()| net.enroll(&net.teams[12][3], Role::Subkey).enrollment());
    let all = [&revocations[..], &honest].concat();
    for millis in [100, 200, 400] {
        both_ways(|order| {
            let (tablet, depot) = net.pair(&[]);
            give(&tablet, &[&revocations[..], &honest[..1]].concat());
            give(&depot, &[&backlog[..], &honest[1..]].concat());
            let ([dialer, listener], start) = (order([&tablet, &depot]), net.clock.now());
            let mut news = Some(&enrollments);
            let meeting = net.meet_until(dialer, listener, 60.0, || {
                news.take_if(|_| (net.clock.now() - start).as_millis() >= millis)
                    .inspect(|news| give(&tablet, news))
                    .is_some()
            });
            meeting.assert_both(Outcome::Complete);
            assert_eq!([&tablet, &depot].map(|device| count_held(device, &all)), [all.len(); 2]);
        });
    }
}

#[test]
fn also_if_a_second_burst_comes_just_as_the_first_is_taken_up() {
    let net = Network::new();
    let bursts = [12, 13].map(|team| {
        let (revocations, enrollments) = lost_subkeys(&net, team);
        revocations.into_iter().interleave(enrollments).collect_vec()
    });
    for second in 4..30 {
        let (tablet, depot) = net.pair(&[]);
        give(&depot, &net.filler(5));
        let mut flight = 0;
        let reports = meet_through(&tablet, &depot, |to, bytes| {
            flight += 1;
            if let Some(burst) = [3, second].iter().position(|at| *at == flight) {
                give(&depot, &bursts[burst]);
            }
            to.receive(bytes);
        });
        assert!(reports.iter().all(|it| it.outcome == Outcome::Complete), "{second}: {reports:?}");
    }
}

#[test]
#[should_panic(expected = "too much changed")] // Known issue: bug 1770.
fn also_if_a_burst_comes_just_as_the_meeting_ends() {
    let net = Network::new();
    let (revocations, enrollments) = lost_subkeys(&net, 12);
    let burst = revocations.into_iter().interleave(enrollments).collect_vec();
    for at in 3..12 {
        let (tablet, depot) = net.pair(&[]);
        give(&depot, &net.filler(5));
        let mut flight = 0;
        let reports = meet_through(&tablet, &depot, |to, bytes| {
            flight += 1;
            if flight == at {
                give(&tablet, &burst);
            }
            to.receive(bytes);
        });
        assert!(reports.iter().all(|it| it.outcome == Outcome::Complete), "{at}: {reports:?}");
    }
}

fn dial_when_due(net: &Network, schedule: &mut Schedule) {
    while let Next::Wait { time } = schedule.next_task() {
        net.clock.advance(time.unwrap());
    }
}

#[test]
fn a_meeting_in_which_too_much_changed_is_followed_by_another_whatever_the_budget() {
    let net = Network::new();
    let (tablet, depot) = net.pair(&[]);
    give(&depot, &net.filler(5));
    // More come with each flight, so no further sweep settles it.
    let mut teams = (0..net.teams.len()).cycle();
    let [report, _] = meet_through(&tablet, &depot, |to, bytes| {
        let (revocations, enrollments) = lost_subkeys(&net, teams.next().unwrap());
        give(&tablet, &revocations.into_iter().interleave(enrollments).collect_vec());
        to.receive(bytes);
    });
    assert!(report.reason.as_ref().is_some_and(|it| it.contains("too much changed")), "{report:?}");
    let mut schedule = tablet.schedule(std::time::Duration::from_secs(300)).unwrap();
    schedule.listed("depot".into());
    // More than it can have saved up.
    for _ in 0..20 {
        dial_when_due(&net, &mut schedule);
        schedule.ended("depot", Some(&Report { outcome: Outcome::Complete, reason: None, ..report.clone() }));
    }
    dial_when_due(&net, &mut schedule);
    schedule.ended("depot", Some(&report));
    net.clock.advance(std::time::Duration::from_secs(2));
    assert!(matches!(schedule.next_task(), Next::Dial { .. }), "{report:?}");
    net.meet(&tablet, &depot, 60.0).assert_both(Outcome::Complete);
}

#[test]
fn an_admins_latest_enrollments_overtake_her_earlier_ones() {
    let net = Network::new();
    let (backlog, latest) = (lost_devices(&net, 2, 4000).0, lost_devices(&net, 2, 8).0);
    let (depot, phone) = net.pair(&[]);
    give(&depot, &[&backlog[..], &latest].concat());
    net.meet(&depot, &phone, 2.0);
    assert_eq!(count_held(&phone, &latest), latest.len(), "they wait behind the backlog");
}

/// A coordinator has signed so many `versions` for each of 100 teams, and then drops a member of another.
fn assert_the_latest_roster_crosses(versions: u64) {
    let net = Network::new();
    let coordinator = &net.coordinators[1];
    let for_team =
        |team| Member { scope: scope(&format!("{}/x{team}", coordinator.scope)), ..coordinator.clone() };
    let (members, teams) = (&net.teams[10], (0..100).map(for_team).collect_vec());
    let earlier = teams.iter().cartesian_product(1..=versions);
    let backlog = earlier.map(|(team, version)| net.roster(team, version, members)).collect_vec();
    // Some team is bound to be served first.
    for team in (100..104).map(for_team) {
        let (depot, phone) = net.pair(&[net.roster(&team, 1, members)]);
        let removal = [net.roster(&team, 2, &members[..5])];
        give(&depot, &backlog);
        give(&depot, &removal);
        net.meet(&depot, &phone, 1.0);
        assert_eq!(count_held(&phone, &removal), 1, "it waits behind the backlog");
    }
}

#[test]
fn the_latest_roster_overtakes_a_backlog_of_many_teams() {
    assert_the_latest_roster_crosses(50);
}

#[test]
fn the_latest_roster_overtakes_a_backlog_of_a_few_long_ones() {
    assert_removals_overtake_long_rosters(0, 0);
}

#[test]
fn so_it_does_again_from_a_hub_that_got_it_ahead_of_them() {
    assert_removals_overtake_long_rosters(100, 0);
}

#[test]
fn so_does_one_that_is_long_itself() {
    assert_removals_overtake_long_rosters(0, 200);
}

/// So many of the backlog reach the carrier `later` than the removals, which also add so many `newcomers`.
fn assert_removals_overtake_long_rosters(later: usize, newcomers: u32) {
    let net = Network::new();
    let (admin, members) = (&net.teams[10][0], &net.teams[10]);
    let for_team = |team: u32| Member { scope: scope(&format!("{}/x{team}", admin.scope)), ..admin.clone() };
    let key = |number: u32| Key(FactId::of(&number.to_le_bytes()).0);
    let long = |team| for_team(team).roster_on(1, 1, (0..200).map(|member| key(200 * team + member)));
    let backlog = (0..150).map(long).collect_vec();
    let removal = |team| {
        let added = (0..newcomers).map(|member| key(200 * team + member));
        for_team(team).roster_on(1, 2, members[..5].iter().map(Member::key).chain(added))
    };
    let removals = (150..154).map(removal).collect_vec();
    both_ways(|order| {
        let (depot, phone) = net.pair(&[]);
        [&backlog[later..], &removals, &backlog[..later]].into_iter().for_each(|facts| give(&depot, facts));
        let [dialer, listener] = order([&depot, &phone]);
        net.meet(dialer, listener, 3.0);
        assert!(count_held(&phone, &backlog) < backlog.len());
        assert_eq!(count_held(&phone, &removals), removals.len(), "they wait behind the backlog");
    });
}

#[test]
fn control_the_latest_roster_crosses_if_there_is_no_backlog() {
    assert_the_latest_roster_crosses(0);
}

fn assert_the_latest_roster_crosses_after_a_restart(before_it: fn(&Device)) {
    let net = Network::new();
    let (admin, members, disk) = (&net.teams[10][0], &net.teams[10], Arc::new(MemoryDisk::default()));
    let for_team = |team| Member { scope: scope(&format!("{}/x{team}", admin.scope)), ..admin.clone() };
    let earlier = (0..100).cartesian_product(1..=50);
    let backlog = earlier.map(|(team, version)| net.roster(&for_team(team), version, members)).collect_vec();
    let removals = [20, 40, 60, 80].map(|team| net.roster(&for_team(team), 51, &members[..5]));
    let depot = net.device_on(disk.clone(), &net.root, &backlog);
    maintain(&depot);
    depot.add_facts(&removals).unwrap();
    before_it(&depot);
    drop(depot);
    let phone = net.device(&net.teams[20][4], &[]);
    net.meet(&net.restart(disk, &net.root, settings()), &phone, 1.0);
    assert_eq!(count_held(&phone, &removals), removals.len(), "they wait behind the backlog");
}

#[test]
fn the_latest_rosters_overtake_a_backlog_after_a_restart() {
    assert_the_latest_roster_crosses_after_a_restart(Device::prepare_to_stop);
}

#[test]
fn control_they_do_after_a_kill_before_their_flush() {
    assert_the_latest_roster_crosses_after_a_restart(|_| {});
}

#[test]
fn revocations_of_subkeys_overtake_a_backlog() {
    assert_subkeys_overtake(10, 0);
}

#[test]
fn so_does_a_tablets_latest_although_a_thiefs_have_come_since() {
    assert_subkeys_overtake(1, 300);
}

#[test]
fn so_do_more_than_are_named() {
    assert_subkeys_overtake(40, 0);
}

fn assert_subkeys_overtake(honest: usize, junk: usize) {
    let net = Network::new();
    let replaced = |sponsor: &Member, count| {
        let subkeys = (0..count).map(|_| net.enroll(sponsor, Role::Subkey));
        subkeys.flat_map(|subkey| [subkey.enrollment(), net.revoke(sponsor, &subkey)]).collect_vec()
    };
    let tablet = &net.teams[12][3];
    let stolen = (0..honest).map(|_| net.enroll(tablet, Role::Subkey)).collect_vec();
    let news = stolen.iter().map(|subkey| net.revoke(tablet, subkey)).collect_vec();
    let backlog =
        net.teams[2..15].iter().flat_map(|team| &team[1..]).flat_map(|it| replaced(it, 20)).collect_vec();
    let junk = replaced(&net.teams[12][4], junk);
    both_ways(|order| {
        let (depot, phone) = net.pair(&stolen.iter().map(Member::enrollment).collect_vec());
        [&backlog, &news, &junk].into_iter().for_each(|facts| give(&depot, facts));
        let [dialer, listener] = order([&depot, &phone]);
        net.meet(dialer, listener, 0.8);
        assert_eq!(count_held(&phone, &news), news.len(), "some wait behind the backlog");
    });
}

#[test]
fn revocations_overtake_a_backlog_although_their_carrier_lacks_the_enrollments() {
    assert_unattached_overtake(5);
}

#[test]
fn so_do_more_unattached_revocations_than_are_named() {
    assert_unattached_overtake(40);
}

fn assert_unattached_overtake(count: usize) {
    let net = Network::new();
    let (enrollments, revocations) = lost_devices(&net, 2, 4000);
    let (gate, driver) = net.pair(&[]);
    give(&gate, &enrollments);
    give(&driver, &revocations[2000..2000 + count]);
    net.meet(&driver, &gate, 2.0);
    assert_eq!(count_held(&gate, &revocations), count, "they wait behind the backlog");
}
