//! Revocations that a device was given while its store could take none (bugs 807 to 809).

use meetsync_sim::link::liar::Lie;

use super::*;

/// The first node's store is damaged while the second hands it all its revocations, and is then repaired.
fn hand_over_during_damage(script: &mut Script, nodes: &mut [Node]) -> Checked {
    nodes[0].add(&[script.roster("root-0", 1)])?;
    nodes[0].stop(DiskFault::Kill);
    let before = nodes[0].disk.image();
    nodes[0].disk.remove("facts-000000000000").unwrap();
    let destroyed = script.env.registry.destroyed(&before, &nodes[0].disk.image());
    nodes[0].note_corruption(Corruption::MissingFile, destroyed);
    nodes[0].start(Device::open)?;
    script.meet(nodes, |_| Ok(()))?;
    nodes[0].maintain(10)
}

/// Its witness holds the revocation as an unattached one, and so would not send it back.
#[test]
fn a_device_holds_the_revocation_that_it_sends_with_an_enrollment() -> Checked {
    for (seed, carrier) in itertools::iproduct!(0..10, 0..2) {
        let mut script = Script::new(seed);
        let mut nodes = [script.node("root-0")?, script.node("root-1")?];
        let lost = script.enroll(GENESIS.member("phone-a1"), "lost", Role::Subkey);
        let revocation = lost.revoke_on(0, &lost, &[]);
        script.env.registry.register([&revocation]);
        nodes[1].add(&[revocation])?;
        hand_over_during_damage(&mut script, &mut nodes)?;
        nodes[0].add(&lost.chain)?;
        nodes.swap(0, carrier);
        assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Complete; 2]);
        assert!(nodes.iter().all(|node| node.observer.model.revoked.contains(&lost.key())));
    }
    Ok(())
}

/// It sent a few of them in each meeting, drawn anew. Nobody took those, but the simulator's operator handed them in.
#[test]
fn revocations_of_unknown_keys_that_a_damaged_store_was_handed_go_no_further() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let keys = (0..130).map(|n| unenrolled(&format!("unknown-{n}")));
    nodes[1].add(&script.env.registry.registered(keys.map(|key| key.revoke_on(0, &key, &[])).collect()))?;
    hand_over_during_damage(&mut script, &mut nodes)?;
    // It is no witness, so the first stays unconfirmed. Its disk has been harmed, so the judges give it some slack.
    nodes[1] = script.node("root-2")?;
    nodes[1].wipe();
    nodes[1].start(Device::open)?;
    nodes[1].is_corrupted = true;
    for _ in 0..3 {
        script.meet(&mut nodes, |_| Ok(()))?;
        assert_eq!(nodes[1].observer.maybe_doubted, Default::default());
        assert_eq!(nodes[1].observer.model.revoked, Default::default());
    }
    Ok(())
}

/// It once awaited every revocation there, and saved that in the call that filled the subtree.
#[test]
fn a_liar_that_drops_its_account_causes_no_wait_in_the_call_that_a_device_dies_in() -> Checked {
    let mut deaths = 0;
    for (seed, operations) in itertools::iproduct!(0..40, 0..4) {
        let mut script = Script::new(seed);
        let small = Allowances { team_bytes: 1000, ..Allowances::default() };
        let mut nodes = [script.node_with("root-0", small)?, script.node_with("root-1", small)?];
        let admin = GENESIS.member("admin-a");
        let lost = script.enroll(admin, "lost", Role::Device);
        nodes[0].add(&[script.ballast(admin, 1200), script.revocation("admin-a", &lost)].concat())?;
        nodes[0].add(&[script.roster("admin-a", 1)])?;
        // So that the liar knows the subtree to be full.
        nodes[1].add(&script.ballast(admin, 1201))?;
        script.meet(&mut nodes, |_| Ok(()))?;
        nodes[1] = script.node_with("root-1", small)?;
        nodes[1].add(&script.ballast(admin, 750))?;
        nodes[1].stop(DiskFault::Kill);
        let second_disk = nodes[1].second_disk.insert(FaultyDisk::new(script.rng.fork())).clone();
        nodes[1].start(Device::open)?;
        nodes[1].maintain(10)?;
        second_disk.fail_after(operations, DiskFault::Kill);
        let faults = LinkFaults { lie: Lie::Disorder, lying_end: Some(0), ..LinkFaults::default() };
        let mut link = Link::open(&mut nodes, [0, 1], faults, &script.env, script.rng.fork())?.unwrap();
        while link.is_open() && link.step(&mut nodes)? {}
        drop(link);
        deaths += usize::from(nodes[1].device.is_none());
        second_disk.stop_failing();
        nodes[1].stop(DiskFault::Kill);
        (nodes[1].settings.allowances, nodes[1].observer.allowances) = Default::default();
        nodes[1].start(Device::open)?;
        let new = script.enroll(admin, "new", Role::Device);
        nodes[1].add(&new.chain)?;
        nodes[0] = script.node("root-2")?;
        script.meet(&mut nodes, |_| Ok(()))?;
        assert!(nodes[1].ask(&Question::Trusted(new.key()))?);
    }
    assert!(deaths > 0);
    Ok(())
}

/// An announcement is read before anyone can tell that it is old, so a failing disk declines it like a peer's facts.
#[test]
fn a_recording_that_a_failing_disk_declines_may_end_the_answers_about_teams() -> Checked {
    let mut script = Script::new(0);
    let (stolen, roster) = (GENESIS.member("south"), Question::Roster(scope("north/a")));
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    nodes[0].add(&script.revocation("root-1", stolen))?;
    let mut link =
        Link::open(&mut nodes, [0, 1], LinkFaults::default(), &script.env, script.rng.fork())?.unwrap();
    while link.is_open() && link.step(&mut nodes)? {}
    let [_, recording] = link.recordings();

    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    nodes[1].add(&stolen.chain)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(nodes[1].ask(&roster)?);
    nodes[1].disk.fail_writes_after(0, ErrorKind::Other);
    recording.play(&mut nodes)?;
    assert!(!nodes[1].ask(&roster)?);
    Ok(())
}
