//! Floods, at a size that is quick to sign. The scenarios have them at a million facts.

use std::time::Duration;

use meetsync::fact::{Fact, Guardians, Role};
use meetsync::{Error, Outcome};
use meetsync_testkit::link::{Meeting, both_ways};
use meetsync_testkit::network::{TEAMS, count_held, give, held, is_revoked};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};
use proptest::prelude::*;

use crate::junk::{
    SHAPES, Shape, UNATTACHED_BYTES, count_apart, enrollments, huge_rosters, revocations, rosters, sybils,
};

const JUNK: usize = 6000;
/// How many revocations by one signer a device takes without their keys' enrollments.
const UNATTACHED: usize = 256;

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
            meeting.assert_both(Outcome::Partial).assert_reached_within(6.0);
            assert!(
                meeting.reports.iter().all(|report| report.unsettled == [flooder.key()]),
                "{:?}",
                meeting.reports
            );
            assert_eq!(
                count_held(&other, &honest[0]) + count_held(&holder, &honest[1]),
                honest.concat().len()
            );
        }
        // The flooder's own team may go unanswered, but may not be answered without the flood.
        match other.roster(&flooder.scope) {
            Err(Error::Stale(_)) => {}
            roster => {
                assert_eq!(roster.unwrap(), holder.trust().unwrap().apparent_roster(&flooder.scope).unwrap())
            }
        }
        assert!(
            !other.is_allowed(&victim.key(), &flooder.scope).unwrap()
                && other.roster(&net.teams[1][0].scope).is_ok()
        );

        let third = net.device(&net.teams[22][4], &history);
        net.meet(&third, &holder, 120.0).assert_both(Outcome::Complete);
        assert_eq!(held(&third), held(&holder));
        assert_eq!(third.roster(&flooder.scope).unwrap(), holder.roster(&flooder.scope).unwrap());

        let ([taken, revoked], all_revoked) = (count_apart(&other, &junk), count_apart(&holder, &junk)[1]);
        give(&other, &[net.revoke(&net.coordinators[0], flooder)]);
        // A flood's revocations cross once, as unattached revocations. They get their own airtime, after the honest facts.
        for unattached in [UNATTACHED.min(all_revoked - revoked), 0] {
            let honest = net.filler_in(1..TEAMS, 100);
            give(&holder, &honest);
            let seconds = 1.0 + (Speed::STANDARD.byte * UNATTACHED_BYTES * unattached as u32).as_secs_f64();
            let meeting =
                net.meet_until(dialer, listener, seconds, || count_held(&other, &honest) == honest.len());
            meeting.assert_both(Outcome::Complete).assert_reached_within(20.0);
        }
        let [taken_now, revoked_now] = count_apart(&other, &junk);
        assert!(
            taken_now == taken && revoked_now <= all_revoked.min(revoked + UNATTACHED),
            "{taken_now}, {revoked_now}"
        );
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

#[test]
fn a_flood_of_which_the_dialer_has_one_item_silences_no_other_team() {
    let net = Network::new();
    let ((holder, other), thief) = (net.pair(&net.filler(1000)), &net.teams[0][0]);
    let keys = (0..430).map(|_| net.enroll(thief, Role::Device));
    let flood = Vec::from_iter(keys.flat_map(|key| [key.enrollment(), net.revoke(thief, &key)]));
    give(&holder, &flood);
    give(&other, &flood[..2]);
    for device in [&holder, &other] {
        give(device, &net.filler_in(1..TEAMS, 50));
    }
    net.meet_until(&other, &holder, 1.5, || matches!(other.is_trusted(&net.teams[5][3].key()), Ok(true)))
        .assert_reached_within(13.0);
}

#[test]
fn a_flood_that_nearly_fits_one_sketch_silences_no_other_team() {
    for shape in SHAPES {
        both_ways(|order| {
            let net = Network::new();
            let (holder, other) = net.pair(&net.filler(1000));
            give(&holder, &shape(&net, &net.teams[0][0], 860));
            let honest = [(); 2].map(|()| net.filler_in(1..TEAMS, 50));
            give(&holder, &honest[0]);
            give(&other, &honest[1]);
            let [dialer, listener] = order([&holder, &other]);
            let meeting = net.meet_until(dialer, listener, 1.5, || {
                count_held(&other, &honest[0]) + count_held(&holder, &honest[1]) == honest.concat().len()
                    && matches!(other.is_trusted(&net.teams[5][3].key()), Ok(true))
            });
            meeting.assert_reached_within(13.0);
            // It shares a sketch with the honest facts, and so delays their agreement by its own airtime.
            assert!(
                net.teams[1..].iter().all(|team| other.is_allowed(&team[3].key(), &team[0].scope).unwrap())
            );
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
    net.meet(&a, &b, 2.5).assert_both(Outcome::Partial);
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
        assert_eq!(count_apart(&other, &junk), [0, UNATTACHED]);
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
            .assert_both(Outcome::Partial)
            .assert_reached_within(16.0);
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

/// A thief once blocked its own revocation by junk revocations in hundreds of subtrees.
#[test]
fn a_thief_cannot_bury_its_own_revocation_or_another_teams() {
    both_ways(|order| {
        let net = Network::new();
        let (thief, stolen) = (&net.teams[0][0], &net.teams[3][3]);
        let (carrier, other) = net.pair(&[]);
        give(&carrier, &[net.revoke(&net.teams[3][0], stolen)]);
        for _ in 0..600 {
            let puppet = net.enroll(thief, Role::Admin);
            give(&carrier, &[vec![puppet.enrollment()], revocations(&net, &puppet, 10)].concat());
        }
        let [dialer, listener] = order([&carrier, &other]);
        net.meet_until(dialer, listener, 0.5, || is_revoked(&other, stolen)).assert_reached_within(8.0);

        // Another thief keeps it out of the eager push.
        give(&carrier, &[net.revoke(&net.coordinators[0], thief)]);
        give(&carrier, &revocations(&net, &net.teams[6][0], 2000));
        net.meet_until(dialer, listener, 0.5, || is_revoked(&other, thief)).assert_reached_within(7.0);
    });
}

#[test]
fn a_backlog_in_every_region_crosses_at_nearly_the_speed_of_the_link() {
    both_ways(|order| {
        let net = Network::new();
        let (ahead, behind) = net.pair(&net.filler(1000));
        let backlog = net.filler(20_000);
        give(&ahead, &backlog);
        let [dialer, listener] = order([&ahead, &behind]);
        net.meet(dialer, listener, 3.0);
        let crossed = count_held(&behind, &backlog);
        assert!(crossed >= 1900, "{crossed}");
    });
}

#[test]
fn below_a_flooding_coordinator_the_keys_trusted_longest_are_revoked_first() {
    both_ways(|order| {
        let net = Network::new();
        let stolen = &net.teams[3][3];
        let (carrier, other) = net.pair(&[]);
        give(&carrier, &[net.revoke(&net.teams[3][0], stolen)]);
        for _ in 0..1500 {
            let puppet = net.enroll(&net.coordinators[0], Role::Admin);
            give(&carrier, &[vec![puppet.enrollment()], revocations(&net, &puppet, 4)].concat());
        }
        let [dialer, listener] = order([&carrier, &other]);
        net.meet_until(dialer, listener, 1.0, || is_revoked(&other, stolen)).assert_reached_within(10.0);
    });
}

#[test]
fn a_few_huge_facts_keep_no_other_team_from_being_agreed() {
    both_ways(|order| {
        let net = Network::new();
        let (holder, other) = net.pair(&net.filler(600));
        give(&holder, &huge_rosters(&net, &net.teams[0][0], 100));
        let honest = net.filler_in(1..TEAMS, 100);
        give(&holder, &honest);
        let [dialer, listener] = order([&holder, &other]);
        net.meet(dialer, listener, 3.0);
        assert_eq!(count_held(&other, &honest), honest.len());
        assert!(other.is_allowed(&net.teams[3][3].key(), &net.teams[3][0].scope).unwrap());
    });
}

#[test]
fn a_flood_gets_its_share_of_the_airtime_and_no_more() {
    for shape in SHAPES {
        both_ways(|order| {
            let net = Network::new();
            let (holder, other) = net.pair(&[]);
            let junk = shape(&net, &net.teams[0][0], JUNK);
            let in_region = |region| {
                (0..TEAMS / 3)
                    .flat_map(|t| net.filler_in(3 * t + region..3 * t + region + 1, 400))
                    .collect::<Vec<_>>()
            };
            let honest = [in_region(1), in_region(2)];
            give(&holder, &[&junk[..], &honest.concat()].concat());
            let [dialer, listener] = order([&holder, &other]);
            net.meet(dialer, listener, 6.0);
            let crossed = honest.map(|facts| count_held(&other, &facts));
            // A third of the link is 1,500 facts. The two devices' own teams have a share apart.
            assert!(
                crossed.iter().all(|facts| *facts >= 1000) && count_held(&other, &junk) > 200,
                "{crossed:?}"
            );
        });
    }
}

/// A flood's shape, its size, which sides hold it, and whether its maker is revoked.
type SmallFlood = (usize, usize, usize, bool);

fn small_floods() -> impl Strategy<Value = Vec<SmallFlood>> {
    prop::collection::vec((0..4usize, 400..1400usize, 0..3usize, prop::bool::weighted(0.3)), 1..4)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, ..ProptestConfig::default() })]

    /// Around these sizes a flood may fit one sketch, or be divided once or twice.
    #[test]
    fn any_mix_of_small_floods_ends_complete(floods in small_floods(), honest in 0..500usize) {
        let net = Network::new();
        let (dialer, listener) = net.pair(&net.filler(600));
        let mut must_cross = Vec::new();
        for (team, (shape, count, holders, is_revoked)) in floods.into_iter().enumerate() {
            let shape: Shape = SHAPES[shape];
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

/// Each enrollment that crosses is answered out of turn, with a revocation that is seven times its size.
#[test]
fn answers_to_a_flood_of_enrollments_leave_room_for_honest_facts() {
    both_ways(|order| {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let guardians: Vec<Member> = (0..16).map(|_| net.enroll(thief, Role::Device)).collect();
        let quorum = Guardians::new(guardians.iter().map(Member::key), 8);
        let enroll =
            |_| net.enroll_key(thief, net.new_key(), Role::Device, thief.scope.clone(), quorum.clone());
        let keys: Vec<Member> = (0..250).map(enroll).collect();
        let cosigners: Vec<&Member> = guardians[1..8].iter().collect();
        let padded: Vec<Fact> = keys.iter().map(|key| guardians[0].revoke_with(key, &cosigners)).collect();
        // With no guardians, the second enrollment of each key is as small as can be.
        let small: Vec<Fact> =
            keys.iter().map(|key| net.enroll_again(thief, key, Role::Device).enrollment()).collect();
        let (answerer, enroller) = net.pair(&[]);
        let honest = [net.filler_in(1..TEAMS, 150), net.filler_in(1..TEAMS, 150)];
        give(&answerer, &[&padded[..], &honest[0]].concat());
        give(&enroller, &[&small[..], &honest[1]].concat());
        let has_crossed =
            || count_held(&enroller, &honest[0]) + count_held(&answerer, &honest[1]) == honest.concat().len();
        let [dialer, listener] = order([&answerer, &enroller]);
        net.meet_until(dialer, listener, 3.0, has_crossed).assert_reached_within(30.0);
    });
}

/// The device with the junk guesses rightly what the other lacks, and has a whole window of that to push at once.
#[test]
fn a_device_asks_for_an_older_revocation_before_it_pushes_a_window_of_junk() {
    let poor =
        Speed { byte: Duration::from_micros(133), round_trip: Duration::from_millis(300), ..Speed::STANDARD };
    both_ways(|order| {
        let net = Network::new();
        let (flooder, stolen) = (&net.teams[0][0], &net.teams[5][4]);
        let (carrier, taker) = net.pair(&revocations(&net, flooder, 1200));
        let later: Vec<Fact> =
            (6..19).map(|team| net.revoke(&net.teams[team][0], &net.teams[team][4])).collect();
        give(&carrier, &[&[net.revoke(&net.teams[5][0], stolen)], &later[..]].concat());
        give(&taker, &[later, revocations(&net, flooder, 400)].concat());
        let is_told = || is_revoked(&taker, stolen);
        let meeting = Meeting::over_radio(
            order([&carrier, &taker]),
            poor,
            Duration::from_secs(30),
            &net.clock,
            is_told,
        );
        meeting.assert_both(Outcome::Complete).assert_reached_within(5.0);
    });
}
