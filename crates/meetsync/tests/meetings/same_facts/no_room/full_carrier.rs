//! A device with room fetches all the revoked keys of a subtree that is full on its peer.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::{Meeting, both_ways};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};

use super::super::partial_devices::keeping;
use super::stage::{Node, TEAM_BYTES, junk, raise};
use super::unnamed::{enrollments, revoked, trusted};

/// It holds `facts`, and knows the first team to be full. That has so many facts that no meeting searches it.
fn full_carrier<'a>(net: &'a Network, facts: &[Fact]) -> Node<'a> {
    let (admin, carrier) = (&net.teams[0][0], Node::new(net, 19, facts));
    give(&carrier, &(0..3100).flat_map(|_| junk(net, admin, 1)).collect::<Vec<_>>());
    carrier.hear(&junk(net, admin, 20_000));
    carrier
}

/// It has room for anything, and a fact that the carrier declines.
fn roomy(net: &Network, facts: &[Fact]) -> Device {
    let news = net.enroll(&net.teams[0][0], Role::Device).enrollment();
    net.device(&net.teams[16][4], &[facts, &[news]].concat())
}

fn held(device: &Device, keys: &[Member]) -> usize {
    keys.iter().filter(|key| is_revoked(device, key)).count()
}

/// Revoked subkeys of so many tablets of the first team, the tablets' enrollments, and all the facts.
/// Those of members would cross before the subtree is left out.
fn subkeys(net: &Network, tablets: usize, each: usize) -> (Vec<Member>, Vec<Fact>, Vec<Fact>) {
    let tablets: Vec<Member> = (0..tablets).map(|_| net.enroll(&net.teams[0][0], Role::Device)).collect();
    let (keys, groups): (Vec<_>, Vec<_>) =
        tablets.iter().map(|tablet| revoked(net, tablet, Role::Subkey, each)).unzip();
    (keys.concat(), enrollments(&tablets), [enrollments(&tablets), groups.concat().concat()].concat())
}

fn meet_for(net: &Network, devices: [&Device; 2], millis: u64) -> Meeting {
    Meeting::over_radio(devices, Speed::STANDARD, Duration::from_millis(millis), &net.clock, || false)
}

#[test]
fn thousands_cross_in_one_meeting_and_the_next_is_short() {
    both_ways(|order| {
        let net = Network::new();
        let [(few_each, _, some), (of_one, _, more)] =
            [(100, 10), (1, 2000)].map(|(tablets, each)| subkeys(&net, tablets, each));
        let carrier = full_carrier(&net, &[some, more].concat());
        let west = roomy(&net, &[]);
        let first = meet_for(&net, order([&west, &carrier]), 60_000);
        assert_eq!(held(&west, &[few_each, of_one].concat()), 3000);
        let second = meet_for(&net, order([&west, &carrier]), 60_000);
        [&first, &second].iter().for_each(|meeting| _ = meeting.assert_both(Outcome::Partial));
        assert!(second.bytes < first.bytes / 5, "{} bytes after {}", second.bytes, first.bytes);
    });
}

#[test]
fn a_partial_device_fetches_none_of_another_scope() {
    let net = Network::new();
    let (keys, _, all) = subkeys(&net, 1, 2000);
    let carrier = full_carrier(&net, &all);
    let phone = Device::join(net.platform(), net.teams[16][4].identity(), keeping(&["r1/t16"])).unwrap();
    let news = net.enroll(&net.teams[0][0], Role::Device);
    give(&phone, &[&net.coordinators[0], &net.teams[0][0], &news].map(Member::enrollment));
    meet_for(&net, [&phone, &carrier], 60_000);
    let held = held(&phone, &keys);
    assert!(held == 0, "it took {held} revoked subkeys of a scope that it does not keep");
}

/// The phone has heard of none of the sponsors. Few keys are named in the account, and many are searched for.
#[test]
fn a_partial_device_fetches_all_revoked_members_and_the_subkeys_of_its_own_scope() {
    for count in [20, 600] {
        both_ways(|order| {
            let net = Network::new();
            let (admin, mut all) = (&net.teams[0][0], Vec::new());
            let tablets = ["a", "b"].map(|part| {
                let scope = format!("{}/{part}", admin.scope).parse().unwrap();
                net.enroll_key(admin, net.new_key(), Role::Device, scope, Default::default())
            });
            all.extend(enrollments(&tablets));
            let sponsors = [(&tablets[0], Role::Subkey), (&tablets[1], Role::Subkey), (admin, Role::Device)];
            let [kept, unkept, members] = sponsors.map(|(sponsor, role)| {
                let (keys, groups) = revoked(&net, sponsor, role, count);
                all.extend(groups.concat());
                keys
            });
            let carrier = full_carrier(&net, &all);
            let keep = keeping(&["r1/t16", tablets[0].scope.as_str()]);
            let phone = Device::join(net.platform(), net.teams[16][4].identity(), keep).unwrap();
            give(
                &phone,
                &[&net.coordinators[0], admin, &net.enroll(admin, Role::Device)].map(Member::enrollment),
            );
            meet_for(&net, order([&phone, &carrier]), 60_000);
            assert_eq!([kept, unkept, members].map(|keys| held(&phone, &keys)), [count, 0, count]);
        });
    }
}

/// The device has revoked keys of its own all over the subtree, so no part ever becomes alike.
#[test]
fn short_meetings_bring_them_all_across_restarts_and_count_as_cut_until_they_have() {
    both_ways(|order| {
        let net = Network::new();
        let [(keys, groups), (_, own)] =
            [2000, 100].map(|count| revoked(&net, &net.teams[0][0], Role::Device, count));
        let (mut carrier, west) = (full_carrier(&net, &groups.concat()), roomy(&net, &own.concat()));
        let meetings = (1..=20).find(|_| {
            carrier.restart();
            let meeting = meet_for(&net, order([&west, &carrier]), 2000);
            let has_all = held(&west, &keys) == keys.len();
            assert!(has_all || meeting.reports.iter().all(|report| report.outcome == Outcome::Cut));
            has_all
        });
        assert!(meetings.is_some_and(|meetings| meetings > 1), "{meetings:?}");
    });
}

#[test]
fn a_thiefs_crowd_does_not_hold_up_those_of_another_tablet() {
    both_ways(|order| {
        let net = Network::new();
        let [(puppets, _, crowd), (keys, _, honest)] = [5000, 300].map(|each| subkeys(&net, 1, each));
        let carrier = full_carrier(&net, &[crowd, honest].concat());
        let (west, mut puppets_first) = (roomy(&net, &[]), None);
        Meeting::over_radio(
            order([&west, &carrier]),
            Speed::STANDARD,
            Duration::from_secs(60),
            &net.clock,
            || {
                let has_all = keys.iter().all(|key| is_revoked(&west, key));
                has_all && *puppets_first.get_or_insert_with(|| held(&west, &puppets)) > 0
            },
        );
        assert!(puppets_first.is_some_and(|count| count < 1500), "{puppets_first:?}");
    });
}

#[test]
fn a_device_that_fills_up_meanwhile_stays_within_its_allowance_and_awaits_the_rest() {
    both_ways(|order| {
        let net = Network::new();
        let admin = &net.teams[0][0];
        let (keys, tablets, all) = subkeys(&net, 14, 130);
        let carrier = full_carrier(&net, &all);
        let west = Node::new(&net, 16, &junk(&net, admin, TEAM_BYTES / 2));
        give(&west, &[net.enroll(admin, Role::Device).enrollment()]);
        meet_for(&net, order([&west, &carrier]), 60_000).assert_both(Outcome::Partial);
        // An enrollment takes over 300 bytes of an allowance.
        let view = west.ledger().store().view().unwrap();
        let enrolled = keys.iter().filter(|key| view.get(&key.enrollment().id()).unwrap().is_some()).count();
        assert!((1..TEAM_BYTES / 2 / 300).contains(&enrolled), "{enrolled}");
        // The team's room for revocations alone.
        assert!(held(&west, &keys) <= enrolled + 512);
        give(&west, &[raise(&net.coordinators[0], admin)]);
        west.hear(&[tablets, enrollments(&keys)].concat());
        assert_eq!(trusted(&west, &keys), 0);
    });
}

/// A thief has left the same 12,000 revoked subkeys on both, and 400 more on the one with room, which lacks none.
/// Returns the outcome of their third meeting of 3 s, and whether it shows that another team's revocation has crossed.
fn beside_marks_that_stay_unlike(speed: Speed) -> (Outcome, bool) {
    let net = Network::new();
    let (thief, stolen) = (&net.teams[0][1], &net.teams[5][1]);
    let [common, own] = [12_000, 400].map(|count| revoked(&net, thief, Role::Subkey, count).1.concat());
    let (carrier, west) = (full_carrier(&net, &common), roomy(&net, &[common, own].concat()));
    give(&west, &[net.revoke(&net.teams[5][0], stolen)]);
    let meet = || Meeting::over_radio([&west, &carrier], speed, Duration::from_secs(3), &net.clock, || false);
    let outcomes = [(); 3].map(|()| meet().reports[0].outcome);
    let reached = west.reached_by_revocation(&stolen.key()).unwrap().unwrap();
    (outcomes[2], reached.iter().any(|(peer, _)| *peer == carrier.key()))
}

#[test]
fn a_search_that_is_cut_does_not_hide_whom_a_revocation_has_reached() {
    assert!(beside_marks_that_stay_unlike(Speed::STANDARD).1);
}

#[test]
fn short_meetings_end_partial_beside_marks_that_stay_unlike() {
    assert_eq!(
        beside_marks_that_stay_unlike(Speed::STANDARD).0,
        Outcome::Partial,
        "they search again in every meeting"
    );
}

#[test]
#[should_panic(expected = "they search again in every meeting")] // Known issue: bug 443.
fn and_so_do_they_on_a_weak_link() {
    let weak = Speed { byte: 4 * Speed::STANDARD.byte, ..Speed::STANDARD };
    assert_eq!(beside_marks_that_stay_unlike(weak).0, Outcome::Partial, "they search again in every meeting");
}
