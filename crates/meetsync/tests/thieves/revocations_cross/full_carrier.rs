//! A revocation that a carrier's log has no room for is passed on like any other.

use std::collections::HashSet;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::support::{Disks, device, dock};
use crate::tablet::Tablet;

/// A carrier that holds `history`, and whose full disk has then been handed `revocations`.
fn full_carrier(net: &Network, history: &[Fact], revocations: &[Fact]) -> Device {
    let disks = Disks::default();
    let carrier = disks.set_up(net, &net.teams[23][4], history);
    disks.store.fill_up();
    give(&carrier, revocations);
    assert!(carrier.maintain().is_err() || carrier.is_waiting_for_disk(), "the log has them");
    carrier
}

/// The enrollments and the revocations of 256 tablets.
fn crowd(net: &Network) -> (Vec<Fact>, Vec<Fact>) {
    let admin = &net.teams[1][0];
    let stolen = Vec::from_iter((0..256).map(|_| net.enroll(admin, Role::Device)));
    (
        stolen.iter().map(Member::enrollment).collect(),
        stolen.iter().map(|key| net.revoke(admin, key)).collect(),
    )
}

#[test]
fn a_full_carrier_passes_them_to_a_peer_that_has_the_same_store() {
    both_ways(|order| {
        let net = Network::new();
        let (enrollments, revocations) = crowd(&net);
        for revocations in [&revocations[..1], &revocations] {
            let tablet = device(&net, &net.teams[0][4], &enrollments);
            let carrier = full_carrier(&net, &enrollments, revocations);
            let [dialer, listener] = order([&tablet, &carrier]);
            dock(dialer, listener);
            assert_eq!(count_held(&tablet, revocations), revocations.len());
        }
    });
}

#[test]
fn also_to_one_that_knows_the_key_only_by_another_sponsor() {
    both_ways(|order| {
        let net = Network::new();
        let stolen = net.enroll(&net.teams[1][0], Role::Device);
        let again = net.enroll_again(&net.teams[2][0], &stolen, Role::Device);
        let tablet = device(&net, &net.teams[0][4], &[again.enrollment()]);
        let carrier = full_carrier(&net, &[stolen.enrollment()], &[net.revoke(&net.teams[1][0], &stolen)]);
        let [dialer, listener] = order([&tablet, &carrier]);
        dock(dialer, listener);
        assert!(is_revoked(&tablet, &stolen));
    });
}

#[test]
fn also_to_one_that_refuses_it() {
    both_ways(|order| {
        let net = Network::new();
        let (mut history, revocations) = crowd(&net);
        history.push(net.depose(23));
        let tablet = device(&net, &net.teams[0][4], &history);
        let carrier = full_carrier(&net, &history, &revocations);
        let [dialer, listener] = order([&tablet, &carrier]);
        assert_eq!(dock(dialer, listener)[0].outcome, Outcome::Refused);
        assert_eq!(count_held(&tablet, &revocations), revocations.len());
    });
}

#[test]
fn so_does_a_carrier_that_cannot_read_its_store() {
    both_ways(|order| {
        let scene = Tablet::new();
        let (net, carrier) = (&scene.net, scene.damaged("index-"));
        let revocations = Vec::from_iter(net.teams[10..22].iter().map(|team| net.revoke(&team[0], &team[5])));
        carrier.add_facts(&revocations).unwrap();
        let tablet = device(net, &net.teams[22][4], &[]);
        let [dialer, listener] = order([&tablet, &carrier]);
        assert_eq!(meet(dialer, listener)[0].outcome, Outcome::Cut);
        assert_eq!(count_held(&tablet, &revocations), revocations.len());
    });
}

/// More stored ones than the first names of the final revocations have room for (bug 610).
#[test]
fn they_reach_a_refuser_also_behind_thousands_of_stored_ones() {
    let net = Network::new();
    let (mut history, revocations) = crowd(&net);
    history.push(net.depose(23));
    let tablet = device(&net, &net.teams[0][4], &history);
    let thief = &net.teams[2][4];
    for junk in (0..2100).map(|_| net.enroll(thief, Role::Subkey)) {
        history.extend([junk.enrollment(), net.revoke(thief, &junk)]);
    }
    let carrier = full_carrier(&net, &history, &revocations);
    assert_eq!(dock(&carrier, &tablet)[0].outcome, Outcome::Refused);
    assert_eq!(count_held(&tablet, &revocations), revocations.len());
}

/// The peer can ask for nothing, and the stored ones fill all the usual places (bug 660).
#[test]
fn those_and_224_stored_ones_reach_a_peer_that_cannot_read_its_store() {
    both_ways(|order| {
        let scene = Tablet::new();
        let net = &scene.net;
        let (mut history, waiting) = crowd(net);
        let (enrollments, stored) = crowd(net);
        history.extend(enrollments);
        history.extend_from_slice(&stored[..224]);
        let (tablet, carrier) = (scene.damaged("index-"), full_carrier(net, &history, &waiting));
        let [dialer, listener] = order([&tablet, &carrier]);
        meet(dialer, listener);
        let home = scene.copy.image().into_values().flatten().collect::<Vec<u8>>();
        let kept: HashSet<&[u8]> = home.windows(32).filter(|bytes| bytes[..4] != [0; 4]).collect();
        let is_kept = |fact: &&Fact| kept.contains(&fact.as_revocation().unwrap().key.0[..]);
        assert_eq!(waiting.iter().chain(&stored[..224]).filter(is_kept).count(), 256 + 224);
    });
}
