//! Revocations for which the write-ahead log has no room.

use meetsync::fact::Key;
use meetsync_sim::fleet::snapshots::provision_node;

use super::*;

/// The enrollments of so many devices of one team, and their revocations.
fn lost_devices(script: &Script, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    let (mut enrollments, mut revocations) = (Vec::new(), Vec::new());
    for n in 0..count {
        let lost = script.enroll(GENESIS.member("admin-a"), &format!("lost-{n}"), Role::Device);
        revocations.extend(script.revocation("admin-a", &lost).pop());
        enrollments.extend(lost.chain);
    }
    (enrollments, revocations)
}

fn keys_of(revocations: &[Fact]) -> Vec<Key> {
    revocations.iter().filter_map(Fact::revoked_key).collect()
}

fn revoked_count(node: &Node, revocations: &[Fact]) -> usize {
    keys_of(revocations).iter().filter(|key| node.observer.model.revoked.contains(key)).count()
}

/// Bug 872. The outage begins at each read of the call in turn, and the next call comes right after it.
#[test]
fn a_revocation_that_has_no_room_in_the_wal_reaches_the_second_disk() -> Checked {
    let mut acknowledged_in_outage = 0;
    for (after, reads) in itertools::iproduct!(0..80, [2, 1000]) {
        let mut script = Script::new(0);
        script.caps.wal_bytes = 0;
        let mut node = script.node("root-0")?;
        node.stop(DiskFault::Kill);
        node.second_disk = Some(FaultyDisk::new(script.rng.fork()));
        node.start(Device::open)?;
        let (enrollments, revocations) = lost_devices(&script, 3);
        node.add(&[&enrollments[..], &revocations[..1]].concat())?;
        node.maintain(20)?;
        node.disk.time_out(after, reads);
        node.add(&revocations[1..2])?;
        acknowledged_in_outage +=
            usize::from(node.disk.failed_reads() > 0 && revoked_count(&node, &revocations) == 2);
        node.disk.stop_failing();
        node.add(&revocations[2..])?;
        let before = revoked_count(&node, &revocations);
        node.wipe();
        node.start(Device::open)?;
        node.maintain(20)?;
        assert!(revoked_count(&node, &revocations) >= before, "{reads} reads failed after {after}");
    }
    assert!(acknowledged_in_outage > 0);
    Ok(())
}

/// Bug 873. They were never acknowledged, so this is limit A.
#[test]
fn keys_beyond_a_teams_share_get_no_yes_until_their_revocations_come_again() -> Checked {
    let mut script = Script::new(0);
    script.caps.wal_bytes = 64 << 10;
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let (enrollments, revocations) = lost_devices(&script, 150);
    nodes[0].add(&enrollments)?;
    nodes[0].maintain(20)?;
    nodes[0].disk.fail_after(0, DiskFault::Error);
    nodes[0].add(&revocations)?;
    nodes[0].disk.stop_failing();
    nodes[0].maintain(20)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!((1..150).contains(&revoked_count(&nodes[0], &revocations)));
    for key in keys_of(&revocations) {
        assert!(!nodes[0].device.as_ref().unwrap().is_trusted(&key).unwrap_or(false));
    }
    nodes[1].add(&revocations)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert_eq!(revoked_count(&nodes[0], &revocations), 150);
    Ok(())
}

/// Bug 874. It had too many unstored revocations to name them singly, and so was no witness for their whole team.
#[test]
fn a_device_vouches_for_a_team_again_once_its_doubted_keys_are_revoked() -> Checked {
    let mut script = Script::new(0);
    (script.caps.wal_bytes, script.caps.left_out) = (0, 3);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let ((enrollments, revocations), teammate) = (lost_devices(&script, 6), GENESIS.member("phone-a1"));
    nodes[0].add(&[&enrollments[..], &teammate.chain].concat())?;
    nodes[0].maintain(20)?;
    nodes[0].disk.fail_after(0, DiskFault::Error);
    nodes[0].add(&revocations)?;
    nodes[0].disk.stop_failing();
    assert_eq!(revoked_count(&nodes[0], &revocations), 0);
    nodes[0].add(&revocations)?;
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
    assert!(nodes[1].ask(&Question::Trusted(teammate.key()))?);
    Ok(())
}

#[test]
fn and_once_they_are_cut_off() -> Checked {
    let mut script = Script::new(0);
    (script.caps.wal_bytes, script.caps.left_out) = (0, 3);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let teammate = GENESIS.member("phone-a1");
    let (mut enrollments, mut of_subkeys, mut of_devices) = (teammate.chain.clone(), Vec::new(), Vec::new());
    for n in 0..6 {
        let device = script.enroll(GENESIS.member("admin-a"), &format!("lost-{n}"), Role::Device);
        let subkey = script.enroll(&device, &format!("subkey-{n}"), Role::Subkey);
        of_subkeys.extend(script.revocation("admin-a", &subkey).pop());
        of_devices.extend(script.revocation("admin-a", &device).pop());
        enrollments.extend(subkey.chain);
    }
    nodes[0].add(&enrollments)?;
    nodes[0].maintain(20)?;
    nodes[0].disk.fail_after(0, DiskFault::Error);
    nodes[0].add(&of_subkeys)?;
    nodes[0].disk.stop_failing();
    assert_eq!(revoked_count(&nodes[0], &of_subkeys), 0);
    nodes[0].add(&of_devices)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(nodes[1].ask(&Question::Trusted(teammate.key()))?);
    Ok(())
}

/// The witness has only the name of a revoked key, so it cannot vouch that it has shown everything.
#[test]
fn a_witness_that_kept_a_name_during_a_repair_lets_no_unknown_key_be_denied() -> Checked {
    let mut script = Script::new(0);
    script.caps.wal_bytes = 0;
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let (enrollments, revocations) = lost_devices(&script, 1);
    nodes[0].add(&enrollments)?;
    nodes[0].maintain(20)?;
    nodes[0].stop(DiskFault::Kill);
    let index = nodes[0].disk.list().unwrap().into_iter().find(|name| name.starts_with("index-")).unwrap();
    nodes[0].disk.remove(&index).unwrap();
    nodes[0].note_corruption(Corruption::MissingFile, Default::default());
    nodes[0].start(Device::open)?;
    nodes[0].add(&revocations)?;
    nodes[0].maintain(20)?;
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
    assert!(nodes[1].ask(&Question::Trusted(nodes[0].member.key()))?);
    assert!(!nodes[1].ask(&Question::Trusted(unenrolled("unknown").key()))?);
    assert!(!nodes[1].ask(&Question::Trusted(keys_of(&revocations)[0]))?);
    Ok(())
}

/// Bug 877. Its write-ahead log has them, and a bad sector keeps them out of its store.
#[test]
fn a_caller_does_not_have_every_unstored_revocation_checked_again() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let (enrollments, revocations) = lost_devices(&script, 60);
    nodes[0].add(&enrollments)?;
    nodes[0].maintain(20)?;
    nodes[0].stop(DiskFault::Kill);
    nodes[0].start(Device::open)?;
    nodes[0].disk.spoil("facts-000000000000", 744);
    nodes[0].note_bad_sector("facts-000000000000 at 744");
    nodes[0].add(&revocations)?;
    assert!(revoked_count(&nodes[0], &revocations) < 30);
    script.meet(&mut nodes, |_| Ok(())).map(drop)
}

/// Bug 876. Its second write-ahead log has a revocation that the log has no room for.
#[test]
fn a_full_disk_copies_the_revocations_of_its_snapshot() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let (enrollments, revocations) = lost_devices(&script, 2);
    nodes[0].add(&[&enrollments[..], &revocations[..1]].concat())?;
    nodes[1].stop(DiskFault::Kill);
    nodes[1].second_disk = Some(FaultyDisk::new(script.rng.fork()));
    nodes[1].start(Device::open)?;
    nodes[1].add(&enrollments)?;
    nodes[1].maintain(20)?;
    nodes[1].disk.leave_free(0);
    nodes[1].add(&revocations[1..])?;
    nodes[1].disk.make_room();
    provision_node(&mut nodes, [0, 1], &mut script.rng)?;
    nodes[1].disk.leave_free(0);
    nodes[1].start(Device::open)?;
    nodes[1].wipe();
    nodes[1].disk.make_room();
    nodes[1].start(Device::open)?;
    assert_eq!(revoked_count(&nodes[1], &revocations), 2);
    Ok(())
}

/// Bug 878. The check against the second copy fails at first, since the full disk does not take what the store lacks.
/// It passes once the write-ahead log has put that in the log's tail.
#[test]
fn a_tail_that_cannot_be_written_keeps_nothing_out_of_the_second_copy() -> Checked {
    for jobs in [1, 2, 20] {
        let mut script = Script::new(0);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let (enrollments, revocations) = lost_devices(&script, 2);
        nodes[0].add(&[&enrollments[..], &revocations[..1]].concat())?;
        nodes[1].stop(DiskFault::Kill);
        nodes[1].settings.disk_reserve_bytes = 0;
        nodes[1].second_disk = Some(FaultyDisk::new(script.rng.fork()));
        nodes[1].start(Device::open)?;
        nodes[1].add(&enrollments)?;
        nodes[1].add(&revocations[1..])?;
        nodes[1].maintain(20)?;
        provision_node(&mut nodes, [0, 1], &mut script.rng)?;
        nodes[1].disk.leave_free(0);
        nodes[1].start(Device::open)?;
        nodes[1].maintain(jobs)?;
        let listed = revoked_count(&nodes[1], &revocations);
        assert!(jobs < 20 || listed == 2);
        nodes[1].wipe();
        nodes[1].disk.make_room();
        nodes[1].start(Device::open)?;
        assert!(revoked_count(&nodes[1], &revocations) >= listed, "after {jobs} jobs");
    }
    Ok(())
}

/// Bug 13051. The file has borrowed its zeros from the disk's reserve, and gives them back before the log has followed.
#[test]
fn a_small_wal_that_gives_back_its_room_keeps_its_records() -> Checked {
    let mut held = 0;
    for (free, operations) in itertools::iproduct!((20_000..30_000).step_by(1000), 0..8) {
        let mut script = Script::new(0);
        (script.caps.wal_bytes, script.caps.name_bytes) = (1000, 100);
        let mut node = script.node("root-0")?;
        node.wipe();
        node.settings.disk_reserve_bytes = 4096;
        node.disk.leave_free(free);
        node.start(Device::open)?;
        drop(node.disk.remove("reserve"));
        node.disk.leave_free(0);
        let stolen = GENESIS.member("root-1");
        node.add(&script.revocation("root-1", stolen))?;
        held += usize::from(node.observer.model.revoked.contains(&stolen.key()));
        node.disk.fail_after(operations, DiskFault::Kill);
        node.maintain(10)?;
        node.stop(DiskFault::Kill);
        node.disk.stop_failing();
        node.start(Device::open)?;
    }
    assert!(held > 0);
    Ok(())
}
