//! A carrier no longer has the enrollments that told a fallen region's stolen tablets from its replaced subkeys.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::{Device, Platform};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Network};

/// How many of ten tablets' revocations reach a peer from among those of 6,000 subkeys.
fn tablets_passed_on(is_wiped: bool, have_subkeys: bool) -> usize {
    let net = Network::new();
    let coordinator = &net.coordinators[0];
    let (mut history, mut stolen) = (net.enrollments(), Vec::new());
    for _ in 0..10 {
        let admin = net.enroll(coordinator, Role::Admin);
        let tablet = net.enroll(&admin, Role::Device);
        history.extend([admin.enrollment(), tablet.enrollment()]);
        let sponsor = if have_subkeys { &tablet } else { &admin };
        let subkeys = (0..600).map(|_| net.enroll(sponsor, Role::Subkey));
        history.extend(subkeys.flat_map(|key| [key.enrollment(), net.revoke(sponsor, &key)]));
        stolen.push(net.revoke(&admin, &tablet));
        history.extend(stolen.last().cloned());
    }
    passed_on(&net, &history, &stolen, is_wiped)
}

fn passed_on(net: &Network, history: &[Fact], stolen: &[Fact], is_wiped: bool) -> usize {
    let [store, second] = <[FaultyDisk; 2]>::default();
    let (coordinator, own) = (&net.coordinators[0], &net.teams[20][4]);
    let platform =
        Platform { disk: Arc::new(store.clone()), second_disk: Some(Arc::new(second)), ..net.platform() };
    let mut carrier = open_caught_up(platform.clone(), &net.root, own.identity(), settings());
    give(&carrier, history);
    give(&carrier, &[net.revoke(&net.root, coordinator)]);
    maintain(&carrier);
    if is_wiped {
        drop(carrier);
        store.restore(Default::default());
        carrier = Device::open(platform, own.identity(), settings()).unwrap();
        maintain(&carrier);
    } else {
        carrier.compact(&mut |_, _| {}).unwrap();
    }
    let peer = net.device(&net.teams[22][4], &[]);
    (0..2).for_each(|_| _ = meet(&peer, &carrier));
    count_held(&peer, stolen)
}

#[test]
fn after_a_wipe_the_tablets_still_go_first() {
    assert_eq!(tablets_passed_on(true, true), 10);
}

#[test]
fn so_they_do_after_a_compaction() {
    assert_eq!(tablets_passed_on(false, false), 10);
}

#[test]
fn so_does_a_tablet_that_has_revoked_no_subkey() {
    assert_eq!(tablets_passed_on(true, false), 10, "they are buried after a wipe");
}

/// The second copy then has two entries of it, and only the later one is tagged as a member's.
#[test]
fn a_tablet_that_was_revoked_before_it_was_known_is_still_a_member_after_a_wipe() {
    let (net, second) = (Network::new(), Arc::new(FaultyDisk::default()));
    let (admin, own) = (&net.teams[0][0], &net.teams[20][4]);
    let [tablet, subkey] = [Role::Device, Role::Subkey].map(|role| net.enroll(admin, role));
    let platform = || Platform { second_disk: Some(second.clone()), ..net.platform() };
    let carrier = open_caught_up(platform(), &net.root, own.identity(), settings());
    give(&carrier, &net.enrollments());
    for facts in
        [[&tablet, &subkey].map(|it| net.revoke(admin, it)), [&tablet, &subkey].map(|it| it.enrollment())]
    {
        give(&carrier, &facts);
        maintain(&carrier);
    }
    drop(carrier);
    let wiped = Device::open(platform(), own.identity(), settings()).unwrap();
    let trust = wiped.trust().unwrap();
    assert_eq!([tablet, subkey].map(|it| trust.view().is_revoked_member(&it.key()).unwrap()), [true, false]);
}

#[test]
fn a_thiefs_later_puppets_push_none_of_the_oldest_out() {
    let net = Network::new();
    let [admin, thief] = [(); 2].map(|()| net.enroll(&net.coordinators[0], Role::Admin));
    let mut history = [net.enrollments(), vec![admin.enrollment(), thief.enrollment()]].concat();
    let mut stolen = Vec::new();
    for tablet in (0..400).map(|_| net.enroll(&admin, Role::Device)) {
        history.extend([tablet.enrollment(), net.revoke(&admin, &tablet)]);
        stolen.extend(history.last().cloned());
    }
    for puppet in (0..400).map(|_| net.enroll(&thief, Role::Device)) {
        history.push(puppet.enrollment());
        let subkeys = (0..15).map(|_| net.enroll(&puppet, Role::Subkey));
        history.extend(subkeys.flat_map(|key| [key.enrollment(), net.revoke(&puppet, &key)]));
        history.push(net.revoke(&thief, &puppet));
    }
    assert_eq!(passed_on(&net, &history, &stolen, true), stolen.len());
}
