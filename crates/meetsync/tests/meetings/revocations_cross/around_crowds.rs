//! Live floods of revocations, at any level of the tree, do not hold up honest ones from elsewhere.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::{Member, Network};

use super::many_at_once::{lose, lost_devices};

/// When a thief enrolls the keys that it revokes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Junk {
    New,
    EnrolledLongBefore,
}

#[derive(Clone, Copy, Debug)]
struct Flood {
    junk: Junk,
    /// Every third is a coordinator, who invents a team for each key. The others are team admins.
    thieves: usize,
    /// How many keys of each thief both sides know to be revoked, and how many more each side alone does.
    shared: usize,
    apart: usize,
}

/// The round trips until `count` honest revocations are in force, the worse of the two directions. They come from so many
/// `teams`, and reach their carrier ahead of its junk.
fn round_trips(count: usize, teams: usize, flood: Flood) -> f64 {
    const EARLIER: usize = 60;
    let net = Network::new();
    let mut history = Vec::new();
    let mut enrolled = |member: Member| {
        history.push(member.enrollment());
        member
    };
    let regions = (0..12).map(|region| enrolled(net.admin(&net.root, &format!("h{region}")))).collect_vec();
    let admins =
        regions.iter().cycle().take(96).map(|region| enrolled(net.enroll(region, Role::Admin))).collect_vec();
    let sponsors = admins[..EARLIER].iter().chain(admins[..teams].iter().cycle().take(count));
    let lost = sponsors.map(|admin| (admin, enrolled(net.enroll(admin, Role::Device)))).collect_vec();
    let thief = |number: usize| match number % 3 {
        1 => net.admin(&net.root, &format!("s{number}")),
        _ => net.enroll(&regions[number % regions.len()], Role::Admin),
    };
    let thieves = (0..flood.thieves).map(thief).map(&mut enrolled).collect_vec();

    let mut junk = |each: usize| {
        let mut facts = Vec::new();
        for (number, thief) in thieves.iter().enumerate().flat_map(|it| std::iter::repeat_n(it, each)) {
            let team = (number % 3 == 1).then(|| net.enroll(thief, Role::Admin));
            let admin = team.as_ref().unwrap_or(thief);
            let puppet = net.enroll(admin, Role::Device);
            let enrollments = team.iter().chain([&puppet]).map(Member::enrollment);
            if flood.junk == Junk::New { &mut facts } else { &mut history }.extend(enrollments);
            facts.push(net.revoke(admin, &puppet));
        }
        facts
    };
    let [shared, carriers, takers] = [flood.shared, flood.apart, flood.apart].map(&mut junk);
    let revocations: Vec<Fact> = lost.iter().map(|(admin, device)| net.revoke(admin, device)).collect();
    let (earlier, news) = revocations.split_at(EARLIER);
    history.extend(net.filler(40));

    let worst = std::cell::Cell::new(0.0_f64);
    both_ways(|order| {
        let [carrier, taker] = [3, 20].map(|team| net.device(&net.teams[team][3], &history));
        give(&carrier, &[earlier, &shared, news, &carriers].concat());
        // No two devices have got their revocations in the same order.
        give(&taker, &earlier.iter().rev().chain(&shared).chain(&takers).cloned().collect_vec());
        let [dialer, listener] = order([&carrier, &taker]);
        let meeting = net.meet_until(dialer, listener, 1.5, || count_held(&taker, news) == count);
        worst.set(worst.get().max(meeting.reached.unwrap_or(f64::INFINITY)));
    });
    worst.get()
}

fn assert_within(flood: Flood, limits: &[(usize, f64)]) {
    for &(count, limit) in limits {
        let round_trips = round_trips(count, 96, flood);
        assert!(round_trips <= limit, "{count} took {round_trips} beside {flood:?}");
    }
}

#[test]
fn thirty_thieves_slow_neither_a_few_revocations_nor_a_burst() {
    assert_within(
        Flood { junk: Junk::New, thieves: 30, shared: 10, apart: 10 },
        &[(4, 0.8), (25, 2.1), (200, 4.2)],
    );
}

#[test]
fn nor_does_one_thief_whose_crowd_gets_a_second_sketch() {
    assert_within(
        Flood { junk: Junk::New, thieves: 1, shared: 0, apart: 600 },
        &[(4, 0.8), (25, 2.2), (200, 4.3)],
    );
}

#[test]
fn thieves_gain_little_from_enrolling_early_and_revoking_one_key_at_a_time() {
    let flood = |thieves| Flood { junk: Junk::EnrolledLongBefore, thieves, shared: 40, apart: 1 };
    assert_within(flood(8), &[(1, 0.8)]);
    assert_within(flood(30), &[(1, 0.8), (25, 2.2)]);
}

#[test]
#[should_panic(expected = "1 took")] // Known issue: bug 8100.
fn nor_do_thieves_who_have_enrolled_early_and_revoke_their_first_keys() {
    assert_within(Flood { junk: Junk::EnrolledLongBefore, thieves: 30, shared: 0, apart: 1 }, &[(1, 2.0)]);
}

#[test]
fn a_crate_of_one_team_is_a_crowd_but_does_not_wait_for_floods_elsewhere() {
    let round_trips = round_trips(200, 1, Flood { junk: Junk::New, thieves: 8, shared: 10, apart: 30 });
    assert!(round_trips <= 4.3, "it took {round_trips}");
}

#[test]
#[ignore = "prints the figures of journal/decisions/around-crowds.md, for some minutes"]
fn table() {
    for junk in [Junk::New, Junk::EnrolledLongBefore] {
        for (thieves, shared, apart) in [
            (1, 0, 100),
            (1, 300, 100),
            (1, 300, 600),
            (8, 50, 30),
            (30, 40, 10),
            (30, 40, 1),
            (30, 0, 1),
            (100, 20, 3),
        ] {
            let flood = Flood { junk, thieves, shared, apart };
            let row = [(1, 96), (4, 96), (25, 96), (200, 96), (200, 1)]
                .map(|(count, teams)| round_trips(count, teams, flood));
            eprintln!("{flood:?} {row:.2?}");
        }
    }
}

/// Each case is how many revocations the two sides have that the other lacks.
fn assert_news_crosses_in_any_order(cases: &[(usize, usize)]) {
    let net = Network::new();
    let (enrollments, all) = lost_devices(&net, 100);
    let known = [enrollments, net.filler(40)].concat();
    let junk = [5, 6]
        .map(|team| (0..300).flat_map(|_| <[Fact; 2]>::from(lose(&net, &net.teams[team][0]))).collect_vec());
    for &(ones, others) in cases {
        // What the peer lacks is not what came last.
        let (early, rest) = all.split_at(all.len() - 6 - ones - others);
        let (news, late) = rest.split_at(ones + others);
        both_ways(|order| {
            let pair = [(0, &news[..ones]), (1, &news[ones..])].map(|(side, own)| {
                net.device(&net.teams[20 + side][3], &[&known, early, own, late, &junk[side]].concat())
            });
            let [dialer, listener] = order(pair.each_ref());
            let has_crossed = || pair.iter().all(|device| count_held(device, news) == news.len());
            net.meet_until(dialer, listener, 1.5, has_crossed).assert_reached_within(1.95);
        });
    }
}

#[test]
fn news_on_both_sides_crosses_beside_floods_in_whatever_order_it_came() {
    assert_news_crosses_in_any_order(&[(3, 0), (6, 6), (12, 12), (15, 4)]);
}

#[test]
fn the_takers_second_sketch_does_not_hold_up_a_burst() {
    assert_news_crosses_in_any_order(&[(25, 0)]);
}
