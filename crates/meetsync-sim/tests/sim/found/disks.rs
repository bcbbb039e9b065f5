//! Crashes, damage, repairs and the second copy.

use meetsync_sim::node::wal::is_wal;

use super::*;
use meetsync_admin::DeviceExt;

pub fn mend_after_losing_the_manifest(node: &mut Node) -> Checked {
    node.disk.remove("manifest").unwrap();
    node.is_corrupted = true;
    node.record.harmed(Harm::Damage);
    node.start(Device::open)?;
    node.maintain(10)
}

#[test]
fn what_a_repair_keeps_survives_a_power_loss() -> Checked {
    for seed in 0..40 {
        let mut script = Script::new(seed);
        let mut node = script.node("north")?;
        node.disk.fail_after(1, DiskFault::Kill);
        node.add(&[script.roster("north", 1)])?;
        mend_after_losing_the_manifest(&mut node)?;
        node.stop(DiskFault::PowerLoss);
        node.start(Device::open)?;
        node.maintain(10)?;
    }
    Ok(())
}

#[test]
fn half_a_commit_does_not_leave_a_pending_fact_waiting() -> Checked {
    for seed in 0..40 {
        let mut script = Script::new(seed);
        let mut node = script.node("north")?;
        node.add(&[script.roster("admin-a", 1)])?;
        node.disk.fail_after(0, DiskFault::Kill);
        node.add(&GENESIS.member("admin-a").chain)?;
        mend_after_losing_the_manifest(&mut node)?;
    }
    Ok(())
}

#[test]
fn two_crashes_do_not_tear_both_copies_of_the_head() -> Checked {
    for (seed, failure) in itertools::iproduct!(0..2000, [DiskFault::Kill, DiskFault::PowerLoss]) {
        let mut script = Script::new(seed);
        let mut node = script.node("north")?;
        node.disk.fail_after(script.rng.usize(2..4), failure);
        node.add(&[script.roster("north", 1)])?;
        node.disk.fail_after(script.rng.usize(..5), failure);
        node.stop(DiskFault::Kill);
        node.start(Device::open)?;
        node.start(Device::open)?;
    }
    Ok(())
}

#[test]
fn a_file_of_the_same_name_and_size_from_another_history_is_damage() -> Checked {
    for kind in ["index", "facts"] {
        put_back_from_before_a_wipe(kind, [&[1], &[2]])?;
        put_back_from_before_a_wipe(kind, [&[1, 2, 3], &[2, 1, 3]])?;
    }
    Ok(())
}

fn put_back_from_before_a_wipe(kind: &str, histories: [&[u64]; 2]) -> Checked {
    let mut script = Script::new(0);
    let mut node = script.node("root-0")?;
    let mut images = Vec::new();
    for versions in histories {
        node.wipe();
        node.start(Device::open)?;
        node.add(&versions.iter().map(|version| script.roster("root-0", *version)).collect::<Vec<_>>())?;
        node.maintain(1)?;
        images.push(node.disk.image());
    }
    node.stop(DiskFault::Kill);
    let old = images[0].clone().into_iter().filter(|(name, _)| name.starts_with(kind));
    node.disk.restore(images[1].clone().into_iter().chain(old).collect());
    node.note_corruption(Corruption::OldFile, Default::default());
    node.start(Device::open)?;
    assert!(node.observer.is_unreadable, "old {kind}");
    Ok(())
}

#[test]
fn a_meeting_does_not_outlast_a_repair_that_lost_its_peers_revocation() -> Checked {
    repair_under_an_open_meeting(false)
}

#[test]
fn nor_one_that_took_it_back_from_the_wal() -> Checked {
    repair_under_an_open_meeting(true)
}

fn repair_under_an_open_meeting(is_in_wal: bool) -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("north")?, script.node("admin-a")?];
    let thief = GENESIS.member("admin-a");
    nodes[0].add(&thief.chain)?;
    let before = nodes[0].disk.image();
    nodes[0].add(&script.revocation("north", thief))?;
    nodes[0].maintain(10)?;
    if !is_in_wal {
        // As the write-ahead log is once it has been emptied.
        nodes[0].stop(DiskFault::Kill);
        for (name, bytes) in before.iter().filter(|(name, _)| is_wal(name)) {
            nodes[0].disk.corrupt(name, |file| file.clone_from(bytes));
        }
        nodes[0].start(Device::open)?;
    }
    let mut link =
        Link::open(&mut nodes, [0, 1], LinkFaults::default(), &script.env, script.rng.fork())?.unwrap();

    let victim = &mut nodes[0];
    let image = victim.disk.image();
    let log = victim.disk.open("facts-000000000000").unwrap();
    log.truncate(log.size().unwrap() - 8).unwrap();
    victim
        .note_corruption(Corruption::Truncation, script.env.registry.destroyed(&image, &victim.disk.image()));
    victim.call(|device| device.audit(&mut |_, _| {}).is_err())?;
    victim.maintain(10)?;
    assert!(!victim.observer.is_unreadable);
    assert_eq!(victim.observer.model.revoked.contains(&thief.key()), is_in_wal);

    while link.is_open() && link.step(&mut nodes)? {}
    assert_eq!(link.outcomes()[0], Outcome::Cut);
    Ok(())
}

#[test]
fn a_second_copy_that_a_killed_process_left_unsynced_is_not_built_on() -> Checked {
    for (seed, operations) in itertools::iproduct!(0..10, 0..8) {
        let mut script = Script::new(seed);
        let (mut node, thief) = (script.node("root-0")?, GENESIS.member("north"));
        node.add(&thief.chain)?;
        node.stop(DiskFault::Kill);
        let second_disk = node.second_disk.insert(FaultyDisk::new(script.rng.fork())).clone();
        second_disk.fail_after(operations, DiskFault::Kill);
        node.start(Device::open)?;
        node.maintain(10)?;
        second_disk.stop_failing();
        node.start(Device::open)?;
        node.add(&script.revocation("root-0", thief))?;

        node.stop(DiskFault::PowerLoss);
        node.wipe();
        node.start(Device::open)?;
        assert!(node.observer.model.revoked.contains(&thief.key()), "killed after {operations}");
    }
    Ok(())
}

#[test]
fn a_revocation_reaches_the_second_copy_although_the_store_cannot_be_read() -> Checked {
    for after in 0..40 {
        let mut script = Script::new(0);
        let (mut node, thief) = (script.node("root-0")?, GENESIS.member("north"));
        node.add(&thief.chain)?;
        node.stop(DiskFault::Kill);
        node.second_disk = Some(FaultyDisk::new(script.rng.fork()));
        node.start(Device::open)?;
        node.maintain(10)?;
        let (error, time) = (Some(ErrorKind::Other), script.env.time.clone());
        node.disk.disturb_reads(Outage { after, reads: 1000, delay: Duration::ZERO, error, clock: time });
        node.add(&script.revocation("root-0", thief))?;
        node.disk.stop_failing();
        node.wipe();
        node.start(Device::open)?;
    }
    Ok(())
}

#[test]
fn a_second_copy_that_is_damaged_while_it_is_filled_is_not_called_a_damaged_store() -> Checked {
    for jobs in 0..4 {
        let mut script = Script::new(jobs as u64);
        let mut node = script.node("root-0")?;
        node.add(&script.revocation("root-0", GENESIS.member("north")))?;
        node.maintain(10)?;
        node.stop(DiskFault::Kill);
        node.second_disk = Some(FaultyDisk::new(script.rng.fork()));
        node.start(Device::open)?;
        node.add(&script.revocation("root-1", GENESIS.member("south")))?;
        node.maintain(jobs)?;
        node.corrupt_second_copy(Corruption::Truncation);
        node.maintain(10)?;
    }
    Ok(())
}

#[test]
fn a_compaction_keeps_the_record_with_which_a_fact_took_effect() -> Checked {
    let mut script = Script::new(0);
    let mut node = script.node_with("root-0", Allowances { team_bytes: 1000, ..Allowances::default() })?;
    let admin = GENESIS.member("admin-a");
    let (lost, excess) = (script.ballast(admin, 700), script.ballast(admin, 701));
    node.add(&[lost, excess.clone()].concat())?;
    // The second loses its `via`, and fits when that comes back without the first.
    let (image, log) = (node.disk.image(), node.disk.open("facts-000000000000").unwrap());
    node.stop(DiskFault::Kill);
    log.write_at(&[0; 600], admin.chain[0].bytes().len() as u64 + 100).unwrap();
    node.note_corruption(Corruption::LostSector, script.env.registry.destroyed(&image, &node.disk.image()));
    mend_after_losing_the_manifest(&mut node)?;
    node.add(&admin.chain)?;
    assert!(node.observer.model.holds(&excess[2]));
    node.add(&script.revocation("root-1", GENESIS.member("admin-c")))?;
    node.add(&script.revocation("root-1", GENESIS.member("south")))?;
    node.compact()
}

/// The meeting releases a pending subkey, which goes out with the last agreement. The peer then says that its disk is full.
#[test]
fn the_denial_of_an_unknown_key_outlasts_the_peers_full_disk() -> Checked {
    let mut script = Script::new(0);
    let (tablet, stranger) = (GENESIS.member("phone-a1"), GENESIS.member("stranger").key());
    let subkey = script.enroll(tablet, "pending", Role::Subkey);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    nodes[0].add(&tablet.chain)?;
    nodes[0].disk.leave_free(0);
    nodes[1].add(&[subkey.enrollment()])?;
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Cut; 2]);
    assert!(nodes[1].ask(&Question::Trusted(stranger))?);
    Ok(())
}

/// After a failed read a new meeting tries the log first. The peer cannot have been silent for that time.
#[test]
fn the_time_that_a_meeting_takes_to_try_the_log_is_not_held_against_the_peer() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    nodes[0].add(&script.news_from_all_but(GENESIS.member("root-1"), "news"))?;
    nodes[0].add(&script.revocation("root-0", GENESIS.member("north")))?;
    nodes[0].stop(DiskFault::Kill);
    nodes[0].start(Device::open)?;
    let clock = script.env.time.clone();
    let outage = |reads, delay| Outage {
        after: 0,
        reads,
        delay,
        error: Some(ErrorKind::TimedOut),
        clock: clock.clone(),
    };
    nodes[0].disk.disturb_reads(outage(1000, Duration::ZERO));
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?[0], Outcome::Cut);
    let delay = Duration::from_secs(24);
    nodes[0].disk.disturb_reads(outage(1, delay));
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
    assert_eq!(script.env.time.stalled(), delay);
    Ok(())
}

/// Those beyond the first 224 come in another kind of message, and wait in the write-ahead log although they were once stored.
#[test]
fn all_that_a_damaged_store_was_handed_may_be_passed_on_after_its_repair() -> Checked {
    for seed in 0..12 {
        let mut script = Script::new(seed);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        for (sponsor, role, count) in [("admin-a", Role::Device, 230), ("phone-a1", Role::Subkey, 200)] {
            let enroll = |n| script.enroll(GENESIS.member(sponsor), &format!("{sponsor}-{n}"), role);
            let facts = Vec::from_iter((0..count).flat_map(|n| script.revocation(sponsor, &enroll(n))));
            nodes.iter_mut().try_for_each(|node| node.add(&facts))?;
        }
        nodes[1].corrupt(Corruption::MissingFile);
        nodes[1].stop(DiskFault::Kill);
        nodes[1].start(Device::open)?;
        script.meet(&mut nodes, |_| Ok(()))?;
        nodes[1].maintain(10)?;
        nodes[0] = script.node("root-2")?;
        script.meet(&mut nodes, |_| Ok(()))?;
    }
    Ok(())
}

/// The admin's revocation crosses first. The peer then drops the subkey's, which is not unattached at the carrier.
fn meet_a_carrier_of_two_revocations(is_disk_full: bool) -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-1")?, script.node("root-0")?];
    let (admin, phone) = (GENESIS.member("admin-a"), GENESIS.member("phone-a1"));
    let lost = script.enroll(phone, "lost", Role::Subkey);
    nodes[0].add(&phone.chain)?;
    nodes[1].add(&script.revocation("phone-a1", &lost))?;
    if is_disk_full {
        nodes[1].disk.leave_free(0);
    }
    nodes[1].add(&script.revocation("north", admin))?;
    script.meet(&mut nodes, |_| Ok(())).map(drop)
}

#[test]
fn no_meeting_is_complete_in_which_a_full_disk_cuts_off_a_revocation_on_its_way() {
    assert_eq!(meet_a_carrier_of_two_revocations(true), Ok(()));
}

#[test]
fn control_a_stored_revocation_leaves_none_behind_that_it_cuts_off() -> Checked {
    meet_a_carrier_of_two_revocations(false)
}

/// While a revocation is unstored, each meeting goes through the new records, pending ones too.
#[test]
fn an_invalid_enrollment_that_was_pending_gives_no_rights_after_a_meeting() -> Checked {
    let mut script = Script::new(0);
    script.caps.wal_bytes = 600;
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let lost = ["phone-b1", "phone-c1", "phone-c2"].map(|name| GENESIS.member(name));
    lost.iter().try_for_each(|key| nodes[0].add(&key.chain))?;
    nodes[0].disk.leave_free(0);
    lost.iter().try_for_each(|key| nodes[0].add(&script.revocation(&key.name, key)))?;
    nodes[0].disk.make_room();
    script.meet(&mut nodes, |_| Ok(()))?;

    // A device may enroll no admin.
    let thief = script.enroll(GENESIS.member("admin-a"), "thief", Role::Device);
    let puppet = thief.enroll_on(0, &unenrolled("puppet"), Role::Admin, Scope::ALL, Guardians::default());
    let roster = puppet.sign_on(0, Body::Roster(Roster::new(scope("south/c"), 9, [thief.key()])));
    script.env.registry.register([&puppet.enrollment(), &roster]);
    nodes[0].add(&[puppet.enrollment()])?;
    nodes[0].add(&thief.chain)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[0].add(&[roster])
}

/// With one disk the write-ahead log has one file, and maintenance writes over its label.
#[test]
fn a_kill_that_tears_the_wals_label_costs_no_catching_up() {
    let story = |seed, operations| {
        let mut script = Script::new(seed);
        let mut node = script.node("root-0")?;
        node.maintain(10)?;
        node.add(&script.revocation("root-0", GENESIS.member("north")))?;
        node.disk.fail_after(operations, DiskFault::Kill);
        node.maintain(10)?;
        node.disk.stop_failing();
        node.start(Device::open)
    };
    for (seed, operations) in itertools::iproduct!(0..20, 0..24) {
        assert_eq!(story(seed, operations), Ok(()), "after {operations}");
    }
}

/// Bug 875. The disk takes the record, and from some write on nothing else.
#[test]
fn a_lone_wal_acknowledges_nothing_that_its_label_does_not_count() -> Checked {
    let mut acknowledged = 0;
    for writes in 0..5 {
        let mut script = Script::new(0);
        let (mut node, stolen) = (script.node("root-0")?, GENESIS.member("north"));
        let facts = script.revocation("root-0", stolen);
        node.add(&stolen.chain)?;
        node.maintain(10)?;
        node.disk.fail_writes_after(writes, ErrorKind::Other);
        node.add(&facts[stolen.chain.len()..])?;
        acknowledged += usize::from(node.observer.model.revoked.contains(&stolen.key()));
        node.stop(DiskFault::PowerLoss);
        node.disk.stop_failing();
        let wal = node.disk.list().unwrap().into_iter().find(|name| is_wal(name)).unwrap();
        node.disk.spoil(&wal, 4100);
        node.note_bad_sector(&format!("{wal} at 4100"));
        node.start(Device::open)?;
    }
    assert!((1..5).contains(&acknowledged));
    Ok(())
}

/// Bug 1101. The peer's chain arrives by another way while it is being asked for, at each step of the meeting in turn.
#[test]
fn a_failed_read_beside_a_chain_that_is_held_is_not_taken_for_a_full_disk() -> Checked {
    for (step, reads) in itertools::iproduct!(1..10, 0..6) {
        let mut script = Script::new(0);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        script.meet(&mut nodes, |_| Ok(()))?;
        assert!(nodes[0].ask(&Question::Trusted(unenrolled("unknown").key()))?);
        nodes[1] = script.node("admin-c")?;
        let mut steps = 0;
        script.meet(&mut nodes, |nodes| {
            steps += 1;
            if steps == step {
                nodes[0].add(&GENESIS.member("admin-c").chain)?;
                nodes[0].maintain(20)?;
                nodes[0].disk.time_out(reads, 15);
            }
            Ok(())
        })?;
    }
    Ok(())
}
