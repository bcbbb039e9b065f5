//! Honest devices, with differences of every size.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::MemoryDisk;
use meetsync::{Error, Outcome};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, held, is_revoked, settings};
use meetsync_testkit::{Member, Network};

#[test]
fn devices_with_nothing_to_exchange_are_done_in_two_round_trips_and_2_500_bytes() {
    let net = Network::new();
    let revocations = net.teams[..12].iter().map(|team| net.revoke(&team[0], &team[5]));
    let (a, b) = net.pair(&revocations.chain(net.filler(2000)).collect::<Vec<_>>());
    let meeting = net.meet(&a, &b, 3.0);
    meeting.assert_both(Outcome::Complete);
    assert!(
        meeting.round_trips <= 2.0 && meeting.bytes <= 2500,
        "{} and {}",
        meeting.round_trips,
        meeting.bytes
    );
    assert!(a.is_trusted(&b.key()).unwrap() && b.is_trusted(&a.key()).unwrap());
}

#[test]
fn differences_of_every_size_are_found() {
    let net = Network::new();
    let (a, b) = net.pair(&net.filler(1000));
    for (only_a, only_b) in
        [(1, 0), (0, 1), (5, 5), (150, 150), (0, 900), (700, 700), (5000, 30), (30, 5000), (3000, 3000)]
    {
        give(&a, &net.filler(only_a));
        give(&b, &net.filler(only_b));
        let meeting = net.meet(&a, &b, 120.0);
        meeting.assert_both(Outcome::Complete);
        assert_eq!(held(&a), held(&b));
        println!("{only_a} + {only_b}: {} bytes, {:.1} round trips", meeting.bytes, meeting.round_trips);
    }
}

#[test]
fn a_revocation_goes_ahead_of_any_backlog() {
    both_ways(|order| {
        let net = Network::new();
        let (carrier, other) = net.pair(&[]);
        let stolen = &net.teams[3][3];
        give(&carrier, &net.filler(4000));
        give(&other, &net.filler(300));
        give(&carrier, &[net.revoke(&net.teams[3][0], stolen)]);
        let [dialer, listener] = order([&carrier, &other]);
        net.meet_until(dialer, listener, 0.5, || is_revoked(&other, stolen))
            .assert_both(Outcome::Cut)
            .assert_reached_within(0.85);
    });
}

#[test]
fn two_dozen_revocations_that_are_not_the_latest_take_two_round_trips() {
    both_ways(|order| {
        let net = Network::new();
        let (carrier, other) = net.pair(&[]);
        let revoke = |place: usize| {
            net.teams.iter().map(|team| net.revoke(&team[0], &team[place])).collect::<Vec<_>>()
        };
        give(&carrier, &[revoke(3), net.filler(300)].concat());
        let later = &revoke(5)[..10];
        [&carrier, &other].into_iter().for_each(|device| give(device, later));
        let [dialer, listener] = order([&carrier, &other]);
        let has_all = || net.teams.iter().all(|team| is_revoked(&other, &team[3]));
        net.meet_until(dialer, listener, 1.0, has_all).assert_reached_within(2.0);
    });
}

/// Also after a restart, whether or not the index has been sealed since.
#[test]
fn a_thief_cannot_crowd_an_honest_revocation_out_of_the_announcement() {
    both_ways(|order| {
        let net = Network::new();
        for thief in [&net.teams[0][0], &net.coordinators[1]] {
            let (stolen, disk) = (&net.teams[3][3], Arc::new(MemoryDisk::default()));
            let sponsors: Vec<Member> = (0..30).map(|_| net.enroll(thief, Role::Admin)).collect();
            let puppets = sponsors.iter().cycle().take(500).map(|by| (by, net.enroll(by, Role::Device)));
            let junk = puppets.flat_map(|(by, puppet)| [puppet.enrollment(), net.revoke(by, &puppet)]);
            let history = [net.revoke(&net.teams[3][0], stolen)]
                .into_iter()
                .chain(sponsors.iter().map(Member::enrollment))
                .chain(junk);
            drop(net.device_on(disk.clone(), &net.teams[20][4], &history.collect::<Vec<_>>()));
            let (carrier, other) =
                (net.restart(disk, &net.teams[20][4], settings()), net.device(&net.teams[21][4], &[]));
            let [dialer, listener] = order([&carrier, &other]);
            net.meet_until(dialer, listener, 0.2, || is_revoked(&other, stolen)).assert_reached_within(0.85);
        }
    });
}

#[test]
fn a_revocation_is_not_sent_back_to_its_carrier() {
    both_ways(|order| {
        let net = Network::new();
        let (carrier, other) = net.pair(&[]);
        give(&carrier, &[net.revoke(&net.teams[3][0], &net.teams[3][3])]);
        let [dialer, listener] = order([&carrier, &other]);
        let reports = net.meet(dialer, listener, 1.0).reports;
        let receiver = reports.iter().find(|report| report.facts_received > 0).unwrap();
        assert_eq!((receiver.facts_received, receiver.facts_sent), (1, 0));
    });
}

#[test]
fn dozens_of_revocations_cost_their_airtime_and_at_most_one_more_round_trip() {
    both_ways(|order| {
        let net = Network::new();
        let (carrier, other) = net.pair(&[]);
        let pairs: Vec<_> =
            net.teams.iter().flat_map(|team| [(&team[0], &team[1]), (&team[0], &team[2])]).collect();
        give(&carrier, &pairs.iter().map(|(admin, stolen)| net.revoke(admin, stolen)).collect::<Vec<_>>());
        let [dialer, listener] = order([&carrier, &other]);
        // A turn is half a round trip, and neither bound has room for one.
        let bound = if dialer.key() == carrier.key() { 2.3 } else { 3.2 };
        net.meet_until(dialer, listener, 1.0, || pairs.iter().all(|(_, stolen)| is_revoked(&other, stolen)))
            .assert_reached_within(bound);
    });
}

#[test]
fn the_revocation_of_a_new_key_brings_its_enrollment_unasked() {
    both_ways(|order| {
        let net = Network::new();
        let (carrier, other) = net.pair(&[]);
        let stolen = net.enroll(&net.teams[3][0], Role::Device);
        give(&carrier, &[stolen.enrollment(), net.revoke(&net.teams[3][0], &stolen)]);
        let [dialer, listener] = order([&carrier, &other]);
        net.meet_until(dialer, listener, 1.0, || is_revoked(&other, &stolen)).assert_reached_within(2.4);
    });
}

#[test]
fn many_revocations_by_unknown_admins_still_go_first() {
    both_ways(|order| {
        let net = Network::new();
        let (carrier, other) = net.pair(&[]);
        give(&carrier, &net.filler(2000));
        let stolen: Vec<_> = net.teams.iter().flat_map(|team| &team[1..3]).collect();
        for member in &stolen {
            let standby = net.admin(&net.root, "");
            let again = net.enroll_key(
                &standby,
                member.secret.clone(),
                Role::Device,
                member.scope.clone(),
                Default::default(),
            );
            give(&carrier, &[standby.enrollment(), again.enrollment(), net.revoke(&standby, &again)]);
        }
        let [dialer, listener] = order([&carrier, &other]);
        net.meet_until(dialer, listener, 2.0, || stolen.iter().all(|member| is_revoked(&other, member)))
            .assert_reached_within(20.0);
    });
}

#[test]
fn cut_meetings_keep_what_crossed_and_never_leave_a_revoked_key_trusted() {
    let net = Network::new();
    let (ahead, behind) = net.pair(&net.filler(500));
    let backlog = net.filler(4000);
    give(&ahead, &backlog);
    let revoked: Vec<_> = backlog.iter().filter_map(|fact| Some(fact.as_revocation()?.key)).collect();
    let mut moved = Vec::new();
    for round in 0..60 {
        let before = count_held(&behind, &backlog);
        let (dialer, listener) = if round % 2 == 0 { (&ahead, &behind) } else { (&behind, &ahead) };
        let meeting = net.meet(dialer, listener, 0.9 + f64::from(round) * 0.013);
        let trust = behind.trust().unwrap();
        assert!(revoked.iter().all(|key| !trust.looks_trusted(key).unwrap()));
        if meeting.reports[0].outcome == Outcome::Complete {
            break;
        }
        moved.push(count_held(&behind, &backlog) - before);
    }
    println!("{moved:?}");
    assert_eq!(held(&ahead), held(&behind));
    assert!(moved.len() > 2 && moved[..moved.len() - 1].iter().all(|moved| *moved >= 100), "{moved:?}");
}

#[test]
fn one_keys_facts_cross_in_the_order_of_their_importance() {
    both_ways(|order| {
        let net = Network::new();
        let admin = &net.teams[2][0];
        let members = |role| (0..20).map(|_| net.enroll(admin, role)).collect::<Vec<_>>();
        let (devices, subkeys) = (members(Role::Device), members(Role::Subkey));
        let history: Vec<_> = devices.iter().chain(&subkeys).map(Member::enrollment).collect();
        let (ahead, behind) = net.pair(&history);
        let expected: Vec<Vec<Fact>> = [
            devices[..9].iter().map(|device| vec![net.revoke(admin, device)]).collect(),
            vec![members(Role::Device).iter().map(Member::enrollment).collect()],
            subkeys.iter().map(|subkey| vec![net.revoke(admin, subkey)]).collect(),
            (0..20).rev().map(|version| vec![net.roster(admin, version, &devices)]).collect(),
            vec![members(Role::Subkey).iter().map(Member::enrollment).collect()],
            vec![vec![admin.notice(&net.revoke(admin, &devices[0]))]],
        ]
        .into_iter()
        .flat_map(|class: Vec<Vec<Fact>>| class)
        .collect();
        let (last, others) = expected.split_last().unwrap();
        others.iter().rev().chain([last]).for_each(|facts| give(&ahead, facts));
        let start = behind.status().unwrap().cursor;
        let [dialer, listener] = order([&ahead, &behind]);
        net.meet(dialer, listener, 10.0).assert_both(Outcome::Complete);
        let arrived = behind.arrivals(start, usize::MAX).unwrap().facts;
        assert_eq!(arrived.len(), expected.concat().len());
        // The latest revocations of devices are pushed first, so those have no order among themselves.
        let rank = |fact| expected.iter().position(|facts| facts.contains(fact)).map(|rank| rank.max(8));
        assert!(arrived.iter().map(rank).is_sorted(), "{:?}", arrived.iter().map(rank).collect::<Vec<_>>());
    });
}

#[test]
fn a_new_device_catches_up_before_it_answers_or_counts() {
    both_ways(|order| {
        let net = Network::new();
        let newcomer = net.enroll(&net.enroll(&net.teams[2][0], Role::Admin), Role::Device);
        let (new, other_new) = (net.new_device(&newcomer), net.new_device(&net.teams[5][1]));
        let old = net.device(&net.teams[7][2], &net.filler(6000));
        let [dialer, listener] = order([&new, &other_new]);
        net.meet(dialer, listener, 3.0).assert_both(Outcome::Complete);
        assert!(matches!(new.is_trusted(&old.key()), Err(Error::Stale(_))));

        let [dialer, listener] = order([&new, &old]);
        let meeting = net.meet(dialer, listener, 120.0);
        meeting.assert_both(Outcome::Complete);
        println!("{} bytes, {:.1} round trips", meeting.bytes, meeting.round_trips);
        assert_eq!(held(&new), held(&old));
        assert!(new.is_trusted(&net.teams[2][3].key()).unwrap());
        assert!(matches!(old.is_trusted(&new.key()), Err(Error::Stale(_))));
    });
}

#[test]
fn a_new_device_does_not_count_in_a_later_round_of_the_meeting_that_catches_it_up() {
    both_ways(|order| {
        let net = Network::new();
        let (new, old) = (net.new_device(&net.teams[5][1]), net.device(&net.teams[7][2], &net.filler(1000)));
        let ([dialer, listener], mut calls) = (order([&new, &old]), 0);
        let meeting = net.meet_until(dialer, listener, 120.0, || {
            calls += 1;
            if calls % 10 == 0 {
                give(&old, &net.filler(1));
            }
            false
        });
        meeting.assert_both(Outcome::Complete);
        assert!(matches!(old.is_trusted(&new.key()), Err(Error::Stale(_))));
    });
}

#[test]
fn a_meeting_completes_while_facts_keep_arriving_and_passes_a_new_revocation_on_at_once() {
    both_ways(|order| {
        let net = Network::new();
        let (busy, other) = net.pair(&[]);
        let backlog = net.filler(1000);
        give(&busy, &backlog);
        let (stolen, mut calls) = (&net.teams[4][4], 0);
        let [dialer, listener] = order([&busy, &other]);
        let meeting = net.meet_until(dialer, listener, 30.0, || {
            calls += 1;
            if calls == 50 {
                give(&busy, &[net.revoke(stolen, stolen)]);
            } else if calls % 10 == 0 {
                give(&busy, &net.filler(1));
            } else if calls == 201 {
                assert!(is_revoked(&other, stolen) && count_held(&other, &backlog) < backlog.len());
            }
            false
        });
        meeting.assert_both(Outcome::Complete);
        let live: Vec<Fact> = backlog.into_iter().filter(|fact| fact.author() != stolen.key()).collect();
        assert_eq!(count_held(&other, &live), live.len());
    });
}

#[test]
fn pending_facts_that_a_meeting_makes_valid_cross_in_it() {
    both_ways(|order| {
        let net = Network::new();
        let (a, b) = net.pair(&[]);
        let mut sponsor = net.teams[2][0].clone();
        // Each device has every other link of one chain.
        for device in [&a, &b, &a, &b, &a] {
            sponsor = net.enroll(&sponsor, Role::Admin);
            device.add_facts(&[sponsor.enrollment()]).unwrap();
        }
        b.add_facts(&[net.revoke(&sponsor, &sponsor)]).unwrap();
        let [dialer, listener] = order([&a, &b]);
        net.meet(dialer, listener, 3.0).assert_both(Outcome::Complete);
        assert!(is_revoked(&a, &sponsor) && held(&a) == held(&b));
    });
}

/// The parts' rough estimates once added up to less than a slice, so that the same span was divided for ever.
#[test]
fn a_span_is_never_divided_into_itself() {
    for size in [140, 200, 330, 400] {
        let net = Network::new();
        let (a, b) = net.pair(&[]);
        for device in [&a, &b] {
            give(device, &crate::junk::enrollments(&net, &net.teams[0][0], size));
            give(device, &net.filler(size));
        }
        net.meet(&a, &b, 5.0).assert_both(Outcome::Complete);
    }
}
