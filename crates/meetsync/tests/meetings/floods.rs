//! Floods, at a size that is quick to sign. The scenarios have them at a million facts.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::Outcome;
use meetsync::{Error, Settings};
use proptest::prelude::*;

use crate::link::both_ways;
use crate::network::{Member, Network, TEAMS, count_held, give, held, is_revoked, settings};

const JUNK: usize = 6000;

fn enrollments(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    let role = if by.chain.len() > 2 { Role::Subkey } else { Role::Device };
    (0..count).map(|_| net.enroll(by, role).enrollment()).collect()
}

fn revocations(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    let pair = |junk: Member| [junk.enrollment(), net.revoke(by, &junk)];
    let role = if by.chain.len() > 2 { Role::Subkey } else { Role::Device };
    (0..count / 2).flat_map(|_| pair(net.enroll(by, role))).collect()
}

fn sybils(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    let lane = |sybil: Member| {
        [sybil.enrollment()]
            .into_iter()
            .chain((1..20).map(move |_| net.enroll(&sybil, Role::Device).enrollment()))
    };
    (0..count / 20).flat_map(|_| lane(net.enroll(by, Role::Admin))).collect()
}

pub fn rosters(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    (0..count as u64).map(|version| net.roster(by, version, &[])).collect()
}

type Shape = fn(&Network, &Member, usize) -> Vec<Fact>;

/// The whole life of a flood by team 0's admin: it is passed by, then drained, then left behind.
fn life_of_a_flood(shape: Shape) {
    both_ways(|order| {
        let net = Network::new();
        let history = net.filler(1000);
        let (flooder, victim) = (&net.teams[0][0], &net.teams[0][3]);
        let (holder, other) = net.pair(&history);
        let junk = shape(&net, flooder, JUNK);
        give(&holder, &junk);
        let [dialer, listener] = order([&holder, &other]);

        for stolen in [victim, &net.teams[0][4]] {
            let honest = [net.filler_in(1..TEAMS, 150), net.filler_in(1..TEAMS, 150)];
            give(&holder, &[&honest[0][..], &[net.revoke(flooder, stolen)]].concat());
            give(&other, &honest[1]);
            let meeting = net.meet_until(dialer, listener, 2.0, || is_revoked(&other, stolen));
            meeting.assert_both(Outcome::Honest).assert_reached_within(6.0);
            assert_eq!(
                count_held(&other, &honest[0]) + count_held(&holder, &honest[1]),
                honest.concat().len()
            );
        }
        let warnings = other.status().unwrap().floods;
        assert!(
            !warnings.is_empty() && warnings.iter().all(|flood| flood.key == flooder.key()),
            "{warnings:?}"
        );
        assert!(matches!(other.roster(&flooder.scope), Err(Error::Stale(_))));
        assert!(
            !other.is_allowed(&victim.key(), &flooder.scope).unwrap()
                && other.roster(&net.teams[1][0].scope).is_ok()
        );

        let third = net.device(&net.teams[22][4], &history);
        net.meet(&third, &holder, 120.0).assert_both(Outcome::Complete);
        assert_eq!(held(&third), held(&holder));
        assert_eq!(third.roster(&flooder.scope).unwrap(), holder.roster(&flooder.scope).unwrap());

        let taken = count_held(&other, &junk);
        give(&other, &[net.revoke(&net.coordinators[0], flooder)]);
        for _ in 0..2 {
            give(&holder, &net.filler_in(1..TEAMS, 100));
            net.meet(dialer, listener, 1.0).assert_both(Outcome::Complete);
        }
        assert_eq!(count_held(&other, &junk), taken);
        assert_eq!(other.roster(&flooder.scope).unwrap(), None);
    });
}

#[test]
fn a_flood_of_enrollments() {
    life_of_a_flood(enrollments);
}

#[test]
fn a_flood_of_revocations() {
    life_of_a_flood(revocations);
}

#[test]
fn a_flood_of_sybils() {
    life_of_a_flood(sybils);
}

#[test]
fn a_flood_of_rosters() {
    life_of_a_flood(rosters);
}

#[test]
fn a_flood_of_revocations_does_not_delay_the_latest_real_one() {
    both_ways(|order| {
        let net = Network::new();
        let (holder, other) = net.pair(&[]);
        let stolen = &net.teams[3][3];
        give(&holder, &revocations(&net, &net.teams[0][0], JUNK));
        give(&holder, &[net.revoke(&net.teams[3][0], stolen)]);
        let [dialer, listener] = order([&holder, &other]);
        net.meet_until(dialer, listener, 0.5, || is_revoked(&other, stolen)).assert_reached_within(2.0);
    });
}

/// Such a flood once crossed as part of the difference, so that no round closed and both devices stayed stale.
#[test]
fn a_flood_small_enough_for_a_sketch_is_set_aside_too() {
    for shape in [enrollments, revocations, sybils, rosters] {
        both_ways(|order| {
            let net = Network::new();
            let (holder, other) = net.pair(&net.filler(1000));
            give(&holder, &shape(&net, &net.teams[0][0], 860));
            give(&holder, &net.filler_in(1..TEAMS, 50));
            give(&other, &net.filler_in(1..TEAMS, 50));
            let [dialer, listener] = order([&holder, &other]);
            net.meet(dialer, listener, 0.65).assert_both(Outcome::Honest);
            assert!(other.is_trusted(&net.teams[5][3].key()).unwrap());
            net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
            assert_eq!(held(&holder), held(&other));
        });
    }
}

#[test]
fn equal_counts_and_several_flooders_hide_nothing() {
    let net = Network::new();
    let (a, b) = net.pair(&net.filler(1000));
    for device in [&a, &b] {
        give(device, &enrollments(&net, &net.teams[0][2], JUNK / 2));
        give(device, &revocations(&net, &net.teams[1][0], JUNK / 2));
        give(device, &rosters(&net, &net.teams[3][0], JUNK / 2));
    }
    let honest = net.filler_in(4..TEAMS, 200);
    give(&a, &honest);
    net.meet(&a, &b, 2.5).assert_both(Outcome::Honest);
    assert_eq!(count_held(&b, &honest), honest.len());
    net.meet(&b, &a, 300.0).assert_both(Outcome::Complete);
    assert_eq!(held(&a), held(&b));
}

#[test]
fn a_revoked_flooders_revocation_of_a_key_with_a_live_sponsor_still_crosses() {
    both_ways(|order| {
        let net = Network::new();
        let flooder = &net.teams[0][0];
        let (holder, other) = net.pair(&[net.revoke(&net.coordinators[0], flooder)]);
        let junk = revocations(&net, flooder, JUNK);
        give(&holder, &junk);
        // Enrolled after all the junk, so that only being accepted can single its revocation out.
        let shared = net.enroll(flooder, Role::Subkey);
        let elsewhere = net.enroll_key(
            &net.teams[1][0],
            shared.secret.clone(),
            Role::Device,
            net.teams[1][0].scope.clone(),
            Default::default(),
        );
        give(&holder, &[shared.enrollment(), net.revoke(flooder, &shared)]);
        give(&other, &[elsewhere.enrollment()]);
        let [dialer, listener] = order([&holder, &other]);
        net.meet(dialer, listener, 3.0).assert_both(Outcome::Complete);
        assert!(is_revoked(&other, &shared));
        assert_eq!(count_held(&other, &junk), 0);
    });
}

#[test]
fn a_flooder_cannot_bury_the_revocation_of_an_old_subkey() {
    both_ways(|order| {
        let net = Network::new();
        let flooder = &net.teams[0][2];
        let subkey = net.enroll(flooder, Role::Subkey);
        let (holder, other) = net.pair(&[subkey.enrollment()]);
        give(&holder, &revocations(&net, flooder, JUNK));
        give(&holder, &[net.revoke(flooder, &subkey)]);
        let [dialer, listener] = order([&holder, &other]);
        net.meet_until(dialer, listener, 2.0, || is_revoked(&other, &subkey))
            .assert_both(Outcome::Honest)
            .assert_reached_within(16.0);
    });
}

#[test]
fn a_device_takes_no_more_of_floods_than_its_cap_but_still_gives() {
    both_ways(|order| {
        let net = Network::new();
        let holder = net.device(&net.teams[20][4], &enrollments(&net, &net.teams[0][2], JUNK));
        let capped =
            net.device_with(&net.teams[21][4], &[], Settings { max_flood_facts: 2000, ..settings() });
        let before = held(&capped).len();
        let [dialer, listener] = order([&holder, &capped]);
        for _ in 0..3 {
            net.meet(dialer, listener, 120.0).assert_both(Outcome::Honest);
            assert!((1..=2000).contains(&(held(&capped).len() - before)), "{}", held(&capped).len() - before);
        }
        let third = net.device(&net.teams[22][4], &[]);
        net.meet(&third, &capped, 120.0).assert_both(Outcome::Complete);
    });
}

#[test]
fn either_side_ends_a_meeting_that_has_spent_its_airtime_on_floods() {
    both_ways(|order| {
        let net = Network::new();
        let junk = enrollments(&net, &net.teams[0][2], JUNK);
        let holder = net.device(&net.teams[20][4], &junk);
        let brief = Settings { max_flood_airtime: Duration::from_secs(1), ..settings() };
        let sparing = net.device_with(&net.teams[21][4], &[], brief);
        let [dialer, listener] = order([&holder, &sparing]);
        net.meet(dialer, listener, 120.0).assert_both(Outcome::Honest);
        assert!((1..JUNK).contains(&count_held(&sparing, &junk)), "{}", count_held(&sparing, &junk));
    });
}

#[test]
fn one_honest_teams_large_backlog_all_crosses() {
    both_ways(|order| {
        let net = Network::new();
        let (ahead, behind) = net.pair(&net.filler(1000));
        give(&ahead, &net.filler_in(0..1, JUNK));
        let [dialer, listener] = order([&ahead, &behind]);
        net.meet(dialer, listener, 120.0).assert_both(Outcome::Complete);
        assert_eq!(held(&ahead), held(&behind));
        assert!(behind.roster(&net.teams[0][0].scope).is_ok());
    });
}

#[test]
fn small_floods_of_revocations_do_not_hold_honest_facts_back_but_many_real_revocations_all_go_first() {
    both_ways(|order| {
        let net = Network::new();
        let admin = &net.teams[5][0];
        let members: Vec<Member> = (0..80).map(|_| net.enroll(admin, Role::Device)).collect();
        let (holder, other) = net.pair(&members.iter().map(Member::enrollment).collect::<Vec<_>>());
        let honest = net.filler_in(6..TEAMS, 100);
        let revoked: Vec<Fact> = members.iter().map(|member| net.revoke(admin, member)).collect();
        for facts in [revocations(&net, &net.teams[0][0], 400), revocations(&net, &net.teams[1][0], 400)] {
            give(&holder, &facts);
        }
        give(&holder, &[&honest[..], &revoked].concat());
        let [dialer, listener] = order([&holder, &other]);
        let meeting = net.meet_until(dialer, listener, 3.0, || {
            let has_honest = count_held(&other, &honest) == honest.len();
            assert!(!has_honest || count_held(&other, &revoked) == revoked.len());
            has_honest
        });
        meeting.assert_both(Outcome::Complete).assert_reached_within(16.0);
    });
}

/// A flood's shape, its size, which sides hold it, and whether its maker is revoked.
type SmallFlood = (usize, usize, usize, bool);

fn small_floods() -> impl Strategy<Value = Vec<SmallFlood>> {
    prop::collection::vec((0..4usize, 400..1400usize, 0..3usize, prop::bool::weighted(0.3)), 1..4)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, ..ProptestConfig::default() })]

    /// Around these sizes a flood may be found by a sketch, by a descent, or not at all.
    #[test]
    fn any_mix_of_small_floods_ends_complete(floods in small_floods(), honest in 0..500usize) {
        let net = Network::new();
        let (dialer, listener) = net.pair(&net.filler(600));
        let mut must_cross = Vec::new();
        for (team, (shape, count, holders, is_revoked)) in floods.into_iter().enumerate() {
            let shape: Shape = [enrollments, revocations, sybils, rosters][shape];
            for holder in [&[&dialer][..], &[&listener], &[&dialer, &listener]][holders] {
                let junk = shape(&net, &net.teams[team][0], count);
                give(holder, &junk);
                must_cross.extend(junk.into_iter().filter(|_| !is_revoked));
            }
            if is_revoked {
                must_cross.push(net.depose(team));
                give([&dialer, &listener][count % 2], &must_cross[must_cross.len() - 1..]);
            }
        }
        for device in [&dialer, &listener] {
            let news = net.filler_in(4..TEAMS, honest);
            give(device, &news);
            must_cross.extend(news);
        }
        net.meet(&dialer, &listener, 60.0).assert_both(Outcome::Complete);
        for device in [&dialer, &listener] {
            assert_eq!(count_held(device, &must_cross), must_cross.len());
        }
    }
}
