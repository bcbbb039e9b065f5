//! A revocation that a full subtree has left quiet still reaches others.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync::{Allowances, Device, Platform, Provenance, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, open_caught_up, settings};

/// A key has a fallen sponsor, and a live one whose subtree is full on the carrier.
fn assert_it_is_passed_on(is_cut_off_first: bool) {
    let net = Network::new();
    let tablet = &net.teams[0][4];
    let lost = net.enroll(tablet, Role::Subkey);
    let cut_off = [net.depose(1), net.enroll_again(&net.teams[1][0], &lost, Role::Device).enrollment()];
    let allowances = Allowances { device_bytes: 100, ..Allowances::default() };
    let carrier = net.device_with(&net.root, &[], Settings { allowances, ..settings() });
    give(&carrier, &cut_off[..if is_cut_off_first { 2 } else { 1 }]);
    let news = [lost.enrollment(), net.revoke(tablet, &lost)];
    meet(&net.device(&net.coordinators[0], &news), &carrier);
    assert_eq!((is_revoked(&carrier, &lost), count_held(&carrier, &news[..1])), (true, 0));
    give(&carrier, &cut_off);

    let third = net.device(&net.coordinators[1], &[]);
    meet(&third, &carrier);
    give(&third, &news[..1]);
    assert!(is_revoked(&third, &lost));
}

#[test]
fn a_revocation_from_a_full_subtree_is_passed_on_although_its_key_was_cut_off() {
    assert_it_is_passed_on(true);
}

#[test]
fn and_although_a_fallen_sponsors_enrollment_of_the_key_comes_later() {
    assert_it_is_passed_on(false);
}

fn provisioned(net: &Network, platform: Platform, from: &Device) -> Device {
    let snapshot = Arc::new(MemoryDisk::default());
    from.snapshot(&*snapshot).unwrap();
    meetsync::provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| ()).unwrap();
    let device = Device::open(platform, net.root.identity(), settings()).unwrap();
    maintain(&device);
    device
}

fn assert_it_is_passed_on_after_a_wipe(is_cut_off_in_snapshot: bool, has_revoked_itself: bool) {
    let (net, second_disk) = (Network::new(), Arc::new(MemoryDisk::default()));
    let platform = || Platform { second_disk: Some(second_disk.clone()), ..net.platform() };
    let lost = net.enroll(&net.teams[0][4], Role::Subkey);
    let allowances = Allowances { device_bytes: 100, ..Allowances::default() };
    let carrier =
        open_caught_up(platform(), &net.root, net.root.identity(), Settings { allowances, ..settings() });
    give(&carrier, &net.enrollments());
    let revoker = if has_revoked_itself { &lost } else { &net.teams[0][4] };
    let news = [lost.enrollment(), net.revoke(revoker, &lost)];
    meet(&net.device(&net.coordinators[0], &news), &carrier);
    maintain(&carrier);
    drop(carrier);

    let cut_off = [net.depose(1), net.enroll_again(&net.teams[1][0], &lost, Role::Device).enrollment()];
    let depot = net.device(&net.coordinators[0], &cut_off[..1 + usize::from(is_cut_off_in_snapshot)]);
    let (carrier, third) = (provisioned(&net, platform(), &depot), net.device(&net.coordinators[1], &[]));
    assert!(is_revoked(&carrier, &lost));
    meet(&third, &carrier);
    give(&third, &news[..1]);
    assert!(is_revoked(&third, &lost), "it stayed behind");

    let fourth = net.device(&net.coordinators[2], &[]);
    meet(&fourth, &provisioned(&net, net.platform(), &carrier));
    assert!(is_revoked(&fourth, &lost), "the carrier's own snapshot holds it back");
}

#[test]
fn and_although_the_carrier_is_wiped_and_gets_that_enrollment_from_a_snapshot() {
    assert_it_is_passed_on_after_a_wipe(true, false);
}

#[test]
fn even_if_the_key_has_revoked_itself() {
    assert_it_is_passed_on_after_a_wipe(true, true);
}

#[test]
fn control_it_is_passed_on_after_a_snapshot_without_that_enrollment() {
    assert_it_is_passed_on_after_a_wipe(false, false);
    assert_it_is_passed_on_after_a_wipe(false, true);
}

#[test]
fn what_a_refused_thief_has_planted_stays_quiet_in_a_snapshot() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let puppets = Vec::from_iter((0..300).map(|_| net.enroll(thief, Role::Device)));
    let history = Vec::from_iter(puppets.iter().map(|it| it.enrollment()).chain([net.depose(0)]));
    let junk = Vec::from_iter(puppets.iter().map(|it| net.revoke(thief, it)));
    let [depot, third] = [21, 22].map(|team| net.device(&net.teams[team][4], &history[..300]));
    [&depot, &third].into_iter().for_each(|it| give(it, &history[300..]));
    meet(&net.device(thief, &junk), &depot);
    for (name, carrier) in
        [("depot", &depot), ("provisioned device", &provisioned(&net, net.platform(), &depot))]
    {
        let stranger = net.device(&net.teams[23][4], &[]);
        [&third, &stranger].into_iter().for_each(|it| _ = meet(it, carrier));
        let got = puppets.iter().filter(|it| is_revoked(&stranger, it)).count();
        assert!(got <= 64, "the {name} has passed on {got}");
        // It holds the enrollments, so it gets all, and keeps them quiet.
        assert!(puppets.iter().all(|it| is_revoked(&third, it)) && count_held(&third, &junk) <= 64, "{name}");
    }
}

/// The carrier has the revocation quietly, and lists only a notice, whose signer then falls.
#[test]
fn a_compaction_that_drops_a_notice_lists_a_revocation_in_its_place() {
    for is_same_revocation in [true, false] {
        let net = Network::new();
        let (tablet, lost) = (&net.teams[0][4], net.enroll(&net.teams[0][4], Role::Subkey));
        let allowances = Allowances { device_bytes: 100, ..Allowances::default() };
        let carrier = net.device_with(&net.root, &[], Settings { allowances, ..settings() });
        let news = [lost.enrollment(), net.revoke(tablet, &lost)];
        meet(&net.device(&net.coordinators[0], &news), &carrier);
        let announced = if is_same_revocation { news[1].clone() } else { net.revoke(&lost, &lost) };
        let notices = [tablet, &net.teams[0][0]].map(|signer| signer.notice(&announced));
        give(&carrier, &[&notices[..], &[net.depose(0)]].concat());
        let revocations = [news[1].clone(), announced];
        assert_eq!((count_held(&carrier, &notices), count_held(&carrier, &revocations)), (2, 0));

        let before = carrier.ledger().store().view().unwrap().len();
        let compaction = carrier.compact(&mut |_, _| ()).unwrap();
        assert_eq!((count_held(&carrier, &notices), count_held(&carrier, &news[1..])), (0, 1));
        assert_eq!(compaction.kept_facts + compaction.dropped_facts, before + 1);
        assert_eq!(carrier.compact(&mut |_, _| ()).unwrap().dropped_facts, 0);

        let third = net.device(&net.coordinators[1], &[]);
        meet(&third, &carrier);
        assert!(is_revoked(&carrier, &lost) && is_revoked(&third, &lost));
    }
}
