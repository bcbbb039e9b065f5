//! Records of the log, with good checksums, inside a fact of the thief's. A repair that steps over damage to that
//! fact, byte by byte, comes upon them.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::Device;
use meetsync::fact::{Body, Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync_admin::DeviceExt;
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{Member, Network};

use crate::bulk::{dock, says_yes};

/// `fact` as a whole record that is to lie at `at`.
fn record(at: u64, fact: &Fact) -> Vec<u8> {
    let bytes = [&[0xa0, 0][..], &postcard::to_stdvec(fact.bytes()).unwrap()].concat();
    let checksum = crc32fast::hash(&[&at.to_le_bytes(), &bytes[..], fact.bytes()].concat());
    [bytes, checksum.to_le_bytes().into()].concat()
}

/// A device that took a fact with `smuggled` inside, had one bit of it flipped, and has mended its store.
/// The thief is told where the log ends. Else it guesses, 30,000 times within a device's allowance.
/// If the segment before `overlaps` its own, the repair moves the records first.
fn after_damage(net: &Network, thief: &Member, smuggled: &[Fact], overlaps: bool) -> Device {
    // The record's flags, form and length, and the fact's fields before its body.
    const HEADER_BYTES: u64 = 4 + 77;
    let (disk, owner) = (Arc::new(MemoryDisk::default()), &net.teams[20][4]);
    let victim = net.device_on(disk.clone(), owner, &[]);
    // A snapshot begins a new segment.
    victim.snapshot(&MemoryDisk::default()).unwrap();
    let segments = disk.list().unwrap().into_iter().filter(|name| name.starts_with("facts-")).sorted();
    let (closed, log) = segments.collect_tuple().unwrap();
    let start = u64::from_str_radix(&log["facts-".len()..], 16).unwrap();
    let [closed, log] = [closed, log].map(|name| disk.open(&name).unwrap());
    let mut bytes = Vec::new();
    for fact in smuggled {
        bytes.extend(record(start + HEADER_BYTES + bytes.len() as u64, fact));
    }
    give(&victim, &[net.sign(thief, Body::Unknown { kind: 200, bytes })]);
    drop(victim);
    log.write_at(&[0x22], 0).unwrap();
    if overlaps {
        closed.write_at(&[0], closed.size().unwrap()).unwrap();
    }
    let victim = net.restart(disk, owner, settings());
    drop(victim.audit(&mut |_, _| {}));
    while victim.maintain().unwrap() {}
    victim
}

/// As if `by` had signed it.
fn forged(net: &Network, by: &Member, real: &Fact) -> Fact {
    let mut bytes = net.sign(by, real.body().clone()).bytes().to_vec();
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    Fact::decode(&bytes).unwrap()
}

#[test]
fn a_repair_takes_no_forged_record_from_inside_a_damaged_fact() {
    let net = Network::new();
    let (thief, honest) = (&net.teams[0][4], &net.teams[1][0]);
    let (by_root, by_thief) = (net.enroll(&net.root, Role::Admin), net.enroll(thief, Role::Admin));
    let smuggled = [
        forged(&net, &net.root, &by_root.enrollment()),
        by_thief.enrollment(),
        forged(&net, &net.coordinators[1], &net.revoke(&net.coordinators[1], honest)),
    ];
    for overlaps in [false, true] {
        let victim = after_damage(&net, thief, &smuggled, overlaps);
        let trusted =
            [&by_root, &by_thief].map(|puppet| victim.trust().unwrap().looks_trusted(&puppet.key()).unwrap());
        assert_eq!((trusted, is_revoked(&victim, honest)), ([false; 2], false));
        dock(&victim, &net.device(&net.root, &[]));
        assert!(says_yes(&victim, honest));
    }
}

/// Its right cannot be judged during the repair, since its author is enrolled only later.
#[test]
fn nor_does_a_compaction_put_one_in_force_that_was_left_waiting() {
    let net = Network::new();
    let thief = &net.teams[0][4];
    let subkey = net.enroll(thief, Role::Subkey);
    let puppet = net.enroll(&subkey, Role::Admin);
    let victim = after_damage(&net, thief, &[puppet.enrollment()], false);
    let other = &net.teams[1];
    let dropped = net.enroll(&other[1], Role::Subkey).enrollment();
    give(&victim, &[subkey.enrollment(), dropped.clone(), net.roster(&other[0], 1, &[])]);
    give(&victim, &[net.revoke(&net.coordinators[1], &other[0])]);
    victim.compact(&mut |_, _| {}).unwrap();
    assert_eq!(victim.fact(&dropped.id()).unwrap(), None);
    assert!(!victim.trust().unwrap().looks_trusted(&puppet.key()).unwrap());
}
