//! The audit can fail, and its digests say what they should. The trust tests check its counts.

use std::io::ErrorKind;
use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::Role;
use meetsync::platform::Disk;
use meetsync::{DiskError, Error, Standing};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{FaultyDisk, Network, roots};

use crate::support::{Phone, tamper};

#[test]
fn a_revoked_keys_flood_changes_only_the_digest_of_valid_facts() {
    let [root, ..] = roots();
    let thief = root.enroll("thief", Role::Admin, "n");
    let puppet = thief.enroll("puppet", Role::Device, "n");
    let phone = Phone::of(&root).holding(&[thief.enrollment(), root.revoke(&thief)]);
    let before = phone.sound_audit();
    let flood = [
        thief.subkeys(200),
        vec![puppet.enrollment(), thief.revoke(&puppet), thief.roster("n", 9, &[&thief])],
    ];
    let after = phone.holding(&flood.concat()).sound_audit();
    assert_eq!(
        (after.accepted_digest, after.verdicts_digest),
        (before.accepted_digest, before.verdicts_digest)
    );
    assert_ne!(after.valid_digest, before.valid_digest);
}

#[test]
fn a_forgery_under_a_good_checksum_is_reported() {
    let [root, ..] = roots();
    let facts = root.subkeys(10);
    let phone = Phone::of(&root).holding(&facts);
    tamper::substitute(&*phone.disk, &facts[3], &tamper::forged(&facts[3]));
    // A start trusts the checksums, so only an audit can tell.
    let audit = phone.restart().audit(&mut |_, _| {}).unwrap();
    assert!(audit.disagreements[0].contains("badly signed"), "{audit:?}");
    assert_eq!(audit.enrollments, 9);
}

#[test]
fn an_index_that_hides_a_revocation_or_a_roster_is_reported() {
    let [root, ..] = roots();
    let [spare, stolen] = ["spare", "stolen"].map(|name| root.enroll(name, Role::Device, "n"));
    let (revocation, roster) = (root.revoke(&spare), root.roster("n", 1, &[&spare]));
    let phone = Phone::of(&root).holding(&[
        spare.enrollment(),
        stolen.enrollment(),
        revocation.clone(),
        roster.clone(),
        // The last record is left alone, since opening the store would notice that.
        root.roster("s", 1, &[]),
    ]);
    phone.tidy();
    tamper::substitute(&*phone.disk, &revocation, root.revoke(&stolen).bytes());
    tamper::substitute(&*phone.disk, &roster, root.roster("n", 2, &[&spare]).bytes());

    let phone = phone.restart();
    assert_eq!(phone.standing(stolen.key()), Standing::Trusted);
    let found = phone.audit(&mut |_, _| {}).unwrap().disagreements.join("\n");
    for expected in
        [&format!("the standing of {}", stolen.key()), "the roster of n", "the sums", "are listed"]
    {
        assert!(found.contains(expected), "{expected:?} is not in {found}");
    }
}

#[test]
fn damage_to_a_running_devices_index_is_found_even_where_it_is_cached() {
    let [root, ..] = roots();
    let phone = Phone::of(&root).holding(&root.subkeys(150));
    phone.tidy();
    let expected = phone.sound_audit();
    // The branch blocks and the footer are at the end.
    for from_end in (1..600).step_by(37).chain((600..20_000).step_by(1500)) {
        let indexes =
            tamper::contents(&*phone.disk).into_iter().filter(|(name, _)| name.starts_with("index-"));
        let (name, bytes) = indexes.max_by_key(|(_, bytes)| bytes.len()).unwrap();
        tamper::flip_bit(&*phone.disk, &name, bytes.len() - from_end);
        assert!(
            matches!(phone.audit(&mut |_, _| {}), Err(Error::Disk(DiskError::Damaged(_)))),
            "{from_end} from the end"
        );
        phone.tidy();
        assert_eq!(phone.sound_audit(), expected);
    }
}

#[test]
fn progress_rises_to_the_whole_log() {
    let [root, ..] = roots();
    let members: Vec<_> = (0..1000).map(|n| root.enroll(&n.to_string(), Role::Device, "")).collect();
    let rosters: Vec<_> =
        (0..300).map(|version| root.roster("n", version, &Vec::from_iter(&members))).collect();
    let (phone, mut calls) = (Phone::of(&root).holding(&rosters), Vec::new());
    assert_eq!(phone.audit(&mut |done, all| calls.push((done, all))).unwrap().rosters, 300);
    let end = phone.trust().unwrap().view().end();
    assert!(calls.is_sorted() && calls[0].0 < end && calls.last() == Some(&(end, end)), "{calls:?}");
}

#[test]
fn it_is_the_same_whether_or_not_the_disk_takes_what_it_sorts() {
    let (net, disk) = (Network::new(), FaultyDisk::default());
    let facts = net.filler(20_000);
    let device = net.device_on(Arc::new(disk.clone()), &net.teams[0][1], &facts);
    let audit = || {
        disk.reset_usage();
        (device.audit(&mut |_, _| {}).unwrap(), disk.usage().bytes_written)
    };
    let (names, (with_room, written)) = (disk.list().unwrap(), audit());
    assert!(with_room.is_sound() && written > 500_000);
    let ids =
        facts.iter().chain(&net.enrollments()).chain([device.charter()]).map(|fact| fact.id().0).sorted();
    assert_eq!(with_room.valid_digest, blake3::hash(ids.as_slice().as_flattened()).to_string());

    disk.leave_free(0);
    assert_eq!(audit(), (with_room.clone(), 0));
    disk.make_room();
    disk.fail_writes_after(10, ErrorKind::Other);
    assert!(audit().0 == with_room && disk.has_failed());
    assert_eq!(disk.list().unwrap(), names);
}
