//! A thief grows the second copy of the revocations with those of its own puppets.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, Platform};
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::bulk::{device, dock, work_of};
use crate::tablet::is_wal;

/// Several of the batches in which maintenance fills the copy.
const COPY_BYTES: u64 = 512 << 10;

/// A device with an empty store, beside `copy`.
fn wiped(net: &Network, copy: &Arc<FaultyDisk>) -> Device {
    let platform = Platform { second_disk: Some(copy.clone()), ..net.platform() };
    let device = Device::open(platform, net.teams[21][4].identity(), settings()).unwrap();
    while device.maintain().unwrap() {}
    device
}

/// Without the write-ahead log, which never changes its size.
fn size(copy: &FaultyDisk) -> u64 {
    copy.list()
        .unwrap()
        .iter()
        .filter(|name| !is_wal(name))
        .map(|name| copy.open(name).unwrap().size().unwrap())
        .sum()
}

fn revoked_puppet(net: &Network, thief: &Member) -> [Fact; 2] {
    let puppet = net.enroll(thief, Role::Device);
    [puppet.enrollment(), net.revoke(thief, &puppet)]
}

/// The admin of team 0 has grown the copy to seven eighths of that. Then it and two keys of team 1 were revoked.
fn large_copy(net: &Network) -> (Device, Arc<FaultyDisk>, [&Member; 3]) {
    let (thief, admin, tablet) = (&net.teams[0][0], &net.teams[1][0], &net.teams[1][4]);
    let copy = Arc::default();
    let victim = wiped(net, &copy);
    give(&victim, &net.enrollments());
    while size(&copy) < COPY_BYTES / 8 * 7 {
        give(&victim, &(0..16).flat_map(|_| revoked_puppet(net, thief)).collect::<Vec<_>>());
    }
    give(&victim, &[net.depose(0), net.revoke(admin, tablet), net.depose(1)]);
    (victim, copy, [thief, admin, tablet])
}

#[track_caller]
fn assert_survive_a_wipe(net: &Network, copy: &Arc<FaultyDisk>, revoked: [&Member; 3]) {
    let device = wiped(net, copy);
    assert_eq!(revoked.map(|key| is_revoked(&device, key)), [true; 3]);
}

#[test]
fn a_large_copy_loses_nothing_in_any_number_of_wipes() {
    let net = Network::new();
    let (_, copy, revoked) = large_copy(&net);
    (0..3).for_each(|_| assert_survive_a_wipe(&net, &copy, revoked));
}

#[test]
fn a_revocation_stays_in_the_copy_after_a_compaction_has_dropped_the_enrollment() {
    let net = Network::new();
    let (victim, copy, revoked) = large_copy(&net);
    victim.compact(&mut |_, _| {}).unwrap();
    // Another thief grows it further.
    (0..600).for_each(|_| give(&victim, &revoked_puppet(&net, &net.teams[2][0])));
    assert_survive_a_wipe(&net, &copy, revoked);
}

#[test]
fn a_full_second_disk_does_not_make_each_revocation_go_through_the_whole_copy() {
    let net = Network::new();
    let (victim, copy, _) = large_copy(&net);
    let add_one = || work_of(|| drop(victim.add_facts(&revoked_puppet(&net, &net.teams[2][0])).unwrap()));
    let usual = add_one();
    copy.leave_free(0);
    let reads = [(); 3].map(|()| add_one());
    assert!(reads.iter().all(|reads| *reads < 2 * usual), "{reads:?} reads, and {usual} with room");
}

/// Each further enrollment of a revoked key has its revocation appended again.
#[test]
fn repeats_do_not_have_a_large_copy_rewritten() {
    let (net, copy) = (Network::new(), Arc::<FaultyDisk>::default());
    let (victim, thief) = (wiped(&net, &copy), &net.teams[0][0]);
    dock(&victim, &device(&net, &net.teams[20][0], &[]));
    let puppet = net.enroll(thief, Role::Device);
    give(&victim, &[puppet.enrollment(), net.revoke(thief, &puppet)]);
    // In batches, since a rewrite also drops the checkpoint that each commit appends.
    while size(&copy) < COPY_BYTES - 10_000 {
        give(&victim, &(0..32).flat_map(|_| revoked_puppet(&net, thief)).collect::<Vec<_>>());
    }
    let has_shrunk = |_: &usize| {
        let before = size(&copy);
        give(&victim, &[net.enroll_again(thief, &puppet, Role::Device).enrollment()]);
        size(&copy) < before
    };
    assert_eq!((0..200).filter(has_shrunk).count(), 0);
}
