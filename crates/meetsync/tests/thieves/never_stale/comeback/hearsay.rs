//! A device with a fresh key knows only what its witnesses have told it.

use std::sync::Arc;

use meetsync::platform::MemoryDisk;
use meetsync::{Device, Platform, Provenance, provision, provision_fresh_key};
use meetsync_admin::bundle::ATTESTATION_BYTES;
use meetsync_admin::{DeviceExt, SnapshotInfo};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{Member, Network};

use super::support::{assert_no_yes, from_an_image, meet, meet_thief};

#[test]
fn a_fresh_key_that_repeats_what_the_thief_told_it() {
    let net = Network::new();
    let (stolen, wiped) = (&net.teams[2][5], net.new_device(&net.teams[0][4]));
    let new = Device::join(net.platform(), net.teams[1][4].identity(), settings()).unwrap();
    meet_thief(&net, &new, stolen, &[]);
    meet(&net, &wiped, &new);
    assert_no_yes(&wiped, stolen);
}

#[test]
fn it_is_no_independent_witness_about_the_thief_after_a_restart_either_until_it_has_had_one_itself() {
    let net = Network::new();
    let (stolen, wiped) = (&net.teams[2][5], net.new_device(&net.teams[10][4]));
    let (platform, member) = (net.platform(), &net.teams[21][4]);
    meet_thief(&net, &Device::join(platform.clone(), member.identity(), settings()).unwrap(), stolen, &[]);
    let new = Device::open(platform, member.identity(), settings()).unwrap();
    meet_thief(&net, &wiped, stolen, &[]);
    meet(&net, &wiped, &new);
    assert_no_yes(&wiped, stolen);
    meet(&net, &new, &net.device(&net.teams[21][3], &[]));
    meet(&net, &wiped, &new);
    assert!(wiped.status().unwrap().confirmed);
}

#[test]
fn nor_is_a_fresh_key_that_has_caught_up_from_that_one() {
    let net = Network::new();
    let (stolen, wiped) = (&net.teams[2][5], net.new_device(&net.teams[10][4]));
    let [first, second] =
        [21, 13].map(|team| Device::join(net.platform(), net.teams[team][4].identity(), settings()).unwrap());
    meet_thief(&net, &first, stolen, &[]);
    meet(&net, &second, &first);
    meet_thief(&net, &wiped, stolen, &[]);
    meet(&net, &wiped, &second);
    assert_no_yes(&wiped, stolen);
}

fn provisioned(net: &Network, signer: &Device, member: &Member, is_fresh: bool) -> Platform {
    let (snapshot, platform) = (Arc::new(MemoryDisk::default()), net.platform());
    signer.snapshot(&*snapshot).unwrap();
    match is_fresh {
        true => provision_fresh_key(&platform, snapshot, member.key(), &settings(), &mut |_, _| {}),
        false => provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}),
    }
    .unwrap();
    platform
}

fn from_snapshot(net: &Network, signer: &Device, member: &Member, is_fresh: bool) -> Device {
    Device::open(provisioned(net, signer, member, is_fresh), member.identity(), settings()).unwrap()
}

#[test]
fn nor_is_a_device_from_the_thiefs_snapshot_whichever_one_file_it_loses() {
    let net = Network::new();
    let (stolen, relay) = (&net.teams[2][5], &net.teams[21][4]);
    for (is_fresh, lost) in itertools::iproduct!([true, false], ["seal", "sources"]) {
        let platform = provisioned(&net, &net.device(stolen, &[]), relay, is_fresh);
        platform.disk.remove(lost).unwrap();
        let wiped = net.new_device(&net.teams[10][4]);
        meet_thief(&net, &wiped, stolen, &[]);
        meet(&net, &wiped, &Device::open(platform, relay.identity(), settings()).unwrap());
        assert_no_yes(&wiped, stolen);
    }
}

#[test]
fn nor_is_one_that_has_no_stamp_and_cannot_read_its_sources() {
    let net = Network::new();
    let (stolen, relay) = (&net.teams[2][5], &net.teams[21][4]);
    for is_fresh in [true, false] {
        let mut platform = provisioned(&net, &net.device(stolen, &[]), relay, is_fresh);
        platform.second_disk = Some(Arc::new(MemoryDisk::default()));
        platform.disk.remove("seal").unwrap();
        platform.disk.open("sources").unwrap().write_at(&[0xff; 4], 0).unwrap();
        let wiped = net.new_device(&net.teams[10][4]);
        meet_thief(&net, &wiped, stolen, &[]);
        meet(&net, &wiped, &Device::open(platform, relay.identity(), settings()).unwrap());
        assert_no_yes(&wiped, stolen);
    }
}

#[test]
fn wiped_devices_from_one_snapshot_need_the_operators_word_on_one_of_them() {
    let net = Network::new();
    let (signer, stick) = (&net.teams[2][5], net.device(&net.teams[2][5], &[]));
    let [a, b, c] = [10, 21, 13].map(|team| from_snapshot(&net, &stick, &net.teams[team][4], false));
    for (one, other) in [(&a, &b), (&a, &c), (&b, &c), (&a, &b)] {
        meet(&net, one, other);
        assert_no_yes(one, signer);
    }
    c.declare_current().unwrap();
    meet(&net, &a, &c);
    meet(&net, &b, &a);
    assert!([a, b].iter().all(|device| device.is_trusted(&signer.key()).unwrap()));
}

/// Fresh keys from one snapshot meet each other, and then a wiped device meets two of them.
fn wiped_among_fresh_keys(net: &Network, signer: &Member) -> Device {
    let stick = net.device(signer, &[]);
    let [a, b] = [21, 13].map(|team| from_snapshot(net, &stick, &net.teams[team][4], true));
    let wiped = net.new_device(&net.teams[10][4]);
    for (one, other) in [(&a, &b), (&wiped, &a), (&wiped, &b)] {
        meet(net, one, other);
    }
    wiped
}

#[test]
fn a_fleet_from_one_snapshot_brings_a_wiped_device_back() {
    let net = Network::new();
    assert!(wiped_among_fresh_keys(&net, &net.teams[2][5]).status().unwrap().confirmed);
}

/// The twin of that fleet.
#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn two_fresh_keys_from_the_thiefs_snapshot_that_have_met() {
    let net = Network::new();
    assert_no_yes(&wiped_among_fresh_keys(&net, &net.teams[2][5]), &net.teams[2][5]);
}

#[test]
fn a_snapshot_by_a_fresh_key_that_only_repeats_the_thief() {
    let net = Network::new();
    let stolen = &net.teams[2][5];
    let new = Device::join(net.platform(), net.teams[21][4].identity(), settings()).unwrap();
    meet_thief(&net, &new, stolen, &[]);
    let wiped = from_snapshot(&net, &new, &net.teams[10][4], false);
    meet(&net, &wiped, &from_snapshot(&net, &new, &net.teams[13][4], true));
    assert_no_yes(&wiped, stolen);
}

/// The simulator excuses a wait for whatever keys a snapshot names.
#[test]
fn a_snapshot_names_only_the_keys_that_its_signer_still_repeats() {
    let net = Network::new();
    let named = |signer: &Device| {
        let snapshot = Arc::new(MemoryDisk::default());
        signer.snapshot(&*snapshot).unwrap();
        let info = SnapshotInfo::read(snapshot).unwrap();
        info.vouched_by.map(|_| info.repeats).unwrap()
    };
    let (first, second) = (&net.teams[2][5], &net.teams[21][0]);
    for is_fresh in [true, false] {
        let signer = from_snapshot(&net, &net.device(first, &[]), &net.teams[21][4], is_fresh);
        assert_eq!(named(&signer), first.subtree());
        meet(&net, &signer, &net.device(second, &[]));
        assert_eq!(named(&signer), []);
    }
    let signer = from_snapshot(&net, &net.device(first, &[]), &net.teams[21][4], false);
    signer.declare_current().unwrap();
    assert_eq!(named(&signer), []);
}

#[test]
fn a_carrier_cannot_take_those_keys_out_of_an_attestation() {
    let net = Network::new();
    let new = Device::join(net.platform(), net.teams[21][4].identity(), settings()).unwrap();
    meet_thief(&net, &new, &net.teams[2][5], &[]);
    let whole = new.vouch_for_bundle(&new.start_bundle().unwrap(), &[0; 32]).unwrap().unwrap();
    let reader = net.new_device(&net.teams[10][4]);
    give(&reader, &net.enrollments());
    let counts =
        |bytes| reader.catch_up_from_bundle(&reader.start_bundle().unwrap(), &[0; 32], bytes).unwrap();
    assert!(!counts(&whole[..ATTESTATION_BYTES]) && !counts(&whole[..whole.len() - 32]));
    assert!(counts(&whole));
}

/// The fresh key has the device's own word by their second meeting, so reading its `Hearsay` would only put this off.
#[test]
#[should_panic(expected = "it trusts a revoked key")] // Known issue: bug 17.
fn a_device_from_an_image_and_a_fresh_key_that_met_the_thief() {
    let net = Network::new();
    let stolen = &net.teams[2][5];
    let restored = from_an_image(&net, &net.teams[10][4], &net.revoke(&net.teams[2][0], stolen));
    let new = Device::join(net.platform(), net.teams[21][4].identity(), settings()).unwrap();
    [&new, &restored].into_iter().for_each(|device| meet_thief(&net, device, stolen, &[]));
    (0..2).for_each(|_| meet(&net, &restored, &new));
    assert_no_yes(&restored, stolen);
}

/// The twin of that one. The revocation is of another key, and the image knows nothing of it.
#[test]
fn a_device_that_boots_beside_a_visitor_and_a_fresh_key_answers_about_the_visitor() {
    let net = Network::new();
    let (visitor, unrelated) = (&net.teams[2][5], net.revoke(&net.teams[5][0], &net.teams[5][5]));
    let booted = from_an_image(&net, &net.teams[10][4], &unrelated);
    let new = Device::join(net.platform(), net.teams[21][4].identity(), settings()).unwrap();
    [&new, &booted].into_iter().for_each(|device| meet(&net, device, &net.device(visitor, &[])));
    assert!(booted.is_trusted(&visitor.key()).is_err());
    (0..2).for_each(|_| meet(&net, &booted, &new));
    assert!(booted.is_trusted(&visitor.key()).unwrap());
}
