//! These were saved as seeds, whose stories changed with the meetings' salts.

use std::sync::Arc;

use meetsync::{Platform, Provenance, provision};
use meetsync_sim::fleet::snapshots::provision_node;
use meetsync_sim::link::liar::Lie;
use meetsync_sim::node::wal::is_wal;

use super::*;

/// The dialer's session has begun by then.
#[test]
fn a_stall_of_the_listeners_disk_while_a_meeting_opens_excuses_its_timeout() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    nodes[0].add(&script.revocation("root-1", GENESIS.member("south")))?;
    nodes[1].disk.leave_free(0);
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[1].disk.make_room();
    script.stall_next_opening(&mut nodes, Duration::from_secs(24))?;
    assert_eq!(script.meet(&mut nodes, |_| Ok(()))?, [Outcome::Cut; 2]);
    Ok(())
}

#[test]
fn a_long_chain_that_releases_many_pending_facts_takes_few_reads() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    let admin = GENESIS.member("admin-a").clone();
    let deepest = (0..5).fold(admin, |above, n| script.enroll(&above, &format!("deputy-{n}"), Role::Admin));
    let pending = deepest.subkeys(1000);
    script.env.registry.register(&pending);
    nodes[0].add(&deepest.chain)?;
    nodes[1].add(&pending)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(nodes[1].observer.model.holds(&pending[0]));
    Ok(())
}

#[test]
fn a_first_witness_may_confirm_under_a_second_sponsor_once_another_has_vouched_for_it() -> Checked {
    let mut script = Script::new(0);
    let [first, second] = ["phone-c1", "phone-c2"].map(|name| GENESIS.member(name));
    let mut roots = ["root-0", "root-1", "root-2"].map(|name| GENESIS.member(name)).to_vec();
    roots.retain(|root| root.key() != first.subtree()[0]);
    let promoted = roots[0].recruit_on(0, first, Role::Admin);
    script.env.registry.register(&promoted.chain);
    let mut wiped = script.node(&roots[1].name)?;
    wiped.wipe();
    wiped.start(Device::open)?;
    for (witness, news) in [(first, &[][..]), (second, &[]), (first, &promoted.chain)] {
        assert!(!wiped.observer.is_confirmed());
        let mut nodes = [wiped, script.node(&witness.name)?];
        nodes[0].add(news)?;
        script.meet(&mut nodes, |_| Ok(()))?;
        [wiped, _] = nodes;
    }
    assert!(wiped.observer.is_confirmed());
    Ok(())
}

/// The second witness shows its chain below the first, and is known by another, below a subtree that the first skipped.
#[test]
fn a_witness_with_a_second_sponsor_clears_the_first_while_a_skipped_subtree_stays_doubted() -> Checked {
    let mut script = Script::new(0);
    let [north, south, second] = ["north", "south", "phone-b1"].map(|name| GENESIS.member(name));
    let promoted = south.recruit_on(0, second, Role::Admin);
    script.env.registry.register(&promoted.chain);
    let mut wiped = script.node("root-1")?;
    wiped.wipe();
    wiped.start(Device::open)?;
    wiped.add(&script.ballast(south, 4000))?;
    for (witness, region_bytes) in [(north, 3000), (second, 1 << 20)] {
        let allowances = Allowances { region_bytes, ..Allowances::default() };
        let mut nodes = [wiped, script.node_with(&witness.name, allowances)?];
        nodes[1].add(&[&promoted.chain[..], &second.chain].concat())?;
        script.meet(&mut nodes, |_| Ok(()))?;
        [wiped, _] = nodes;
        assert_eq!(wiped.ask(&Question::Trusted(north.key()))?, witness.key() == second.key());
    }
    assert!(!wiped.observer.is_confirmed() && !wiped.ask(&Question::Trusted(south.key()))?);
    Ok(())
}

/// The alarm may stand for the device's own revocation, and a device that is shut out answers nothing.
#[test]
fn an_alarm_ends_even_the_no_for_a_revoked_key() -> Checked {
    overflow_the_wal(0, false)
}

#[test]
fn control_names_in_its_place_end_no_answer() -> Checked {
    overflow_the_wal(Caps::default().name_bytes, true)
}

fn overflow_the_wal(name_bytes: usize, answers: bool) -> Checked {
    let mut script = Script::new(0);
    (script.caps.wal_bytes, script.caps.name_bytes) = (300, name_bytes);
    let (stolen, mut nodes) =
        (GENESIS.member("phone-a2"), [script.node("standby-a")?, script.node("north")?]);
    nodes[0].add(&script.revocation("north", stolen))?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(nodes[0].ask(&Question::Trusted(stolen.key()))?);
    nodes[0].disk.leave_free(0);
    let unknown = (0..40).map(|n| unenrolled(&format!("unknown-{n}")));
    let revocations: Vec<Fact> = unknown.map(|key| key.revoke_on(0, &key, &[])).collect();
    script.env.registry.register(&revocations);
    nodes[0].add(&revocations)?;
    assert_eq!(nodes[0].ask(&Question::Trusted(stolen.key()))?, answers);
    Ok(())
}

/// Nothing is seen of the call in which it declines the subkey, and its store is gone before it is next read.
#[test]
fn a_device_awaits_what_it_declined_in_the_call_that_it_died_in() -> Checked {
    let mut awaited_unseen = 0;
    for operations in 0..12 {
        let mut script = Script::new(0);
        let tablet = GENESIS.member("phone-a1");
        let subkey = script.enroll(tablet, "declined", Role::Subkey);
        let mut node =
            script.node_with("root-0", Allowances { device_bytes: 100, ..Allowances::default() })?;
        node.add(&tablet.chain)?;
        node.stop(DiskFault::Kill);
        let second_disk = node.second_disk.insert(FaultyDisk::new(script.rng.fork())).clone();
        node.start(Device::open)?;
        node.maintain(10)?;
        let mut nodes = [node, script.node("root-1")?];
        nodes[1].add(&subkey.chain)?;
        second_disk.fail_after(operations, DiskFault::Kill);
        script.meet(&mut nodes, |_| Ok(()))?;
        let has_died = nodes[0].device.is_none();
        second_disk.stop_failing();
        nodes[0].wipe();
        nodes[0].start(Device::open)?;
        nodes[1] = script.node("root-2")?;
        nodes[1].add(&tablet.chain)?;
        script.meet(&mut nodes, |_| Ok(()))?;
        let has_answered = nodes[0].ask(&Question::Trusted(subkey.key()))?;
        awaited_unseen += usize::from(has_died && !has_answered);
    }
    assert!(awaited_unseen > 0);
    Ok(())
}

/// The witness gets the revocation from the device, whose disk was full, and so keeps back what it has cut off.
#[test]
fn a_device_catches_up_without_what_a_revocation_in_its_wal_has_cut_off() -> Checked {
    let mut script = Script::new(0);
    let stolen = GENESIS.member("standby-a");
    let below = script.enroll(stolen, "below", Role::Device);
    let mut nodes = [script.node("root-1")?, script.node("phone-c2")?];
    nodes[0].add(&below.chain)?;
    nodes[1].wipe();
    nodes[1].start(Device::open)?;
    nodes[1].add(&stolen.chain)?;
    nodes[1].disk.leave_free(0);
    nodes[1].add(&script.revocation("north", stolen))?;
    let mut link =
        Link::open(&mut nodes, [0, 1], LinkFaults::default(), &script.env, script.rng.fork())?.unwrap();
    nodes[1].disk.make_room();
    while link.is_open() && link.step(&mut nodes)? {}
    let observer = &nodes[1].observer;
    assert!(observer.is_confirmed() && !observer.model.holds(&below.enrollment()));
    assert!(observer.model.revoked.contains(&stolen.key()));
    assert!(nodes[1].ask(&Question::Trusted(stolen.key()))?);
    Ok(())
}

#[test]
fn its_own_root_needs_no_independent_witness_while_the_disk_does_not_take_its_chain() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("phone-b1")?, script.node("root-0")?];
    let ([node, root], snapshot) = (&mut nodes, FaultyDisk::new(script.rng.fork()));
    root.call(|device| device.snapshot(&snapshot).unwrap())?;
    node.wipe();
    let platform = Platform::on(Arc::new(node.disk.clone()));
    provision(&platform, Arc::new(snapshot), Provenance::Outside, &node.settings, &mut |_, _| {}).unwrap();
    node.observer.replace_store(Some(&root.observer));
    node.record.provisioned(&root.record.inheritance(), true);
    node.stop(DiskFault::PowerLoss);
    node.disk.leave_free(0);
    node.start(Device::open)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    let [node, root] = &mut nodes;
    assert!(!node.observer.model.holds(&node.member.enrollment()));
    assert!(node.ask(&Question::Trusted(root.member.key()))?);
    Ok(())
}

/// The dialer takes the stall for a slow link, and waits so much longer for a liar that has fallen silent.
#[test]
fn a_stall_of_the_listeners_disk_while_a_meeting_opens_lengthens_its_timeouts() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?];
    nodes[0].add(&script.revocation("root-1", GENESIS.member("south")))?;
    nodes[1].disk.leave_free(0);
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[1].disk.make_room();
    script.stall_next_opening(&mut nodes, Duration::from_secs(4))?;
    let time = script.env.time.clone();
    let faults = LinkFaults { lie: Lie::Pry, lying_end: Some(1), ..LinkFaults::default() };
    let mut link = Link::open(&mut nodes, [0, 1], faults, &script.env, script.rng.fork())?.unwrap();
    let began = time.now();
    // Just until the dialer has admitted it.
    while !link.has_admitted(0) {
        assert!(link.step(&mut nodes)?);
    }
    nodes[1].stop(DiskFault::Kill);
    while link.is_open() {
        if !link.step(&mut nodes)? {
            time.advance(Duration::from_secs(1));
        }
    }
    assert!(time.now() - began > 3 * nodes[0].settings.idle_timeout);
    Ok(())
}

#[test]
fn a_revocation_that_a_failed_provisioning_has_left_in_the_wal_is_passed_on() -> Checked {
    let mut passed_on = 0;
    for (seed, after) in itertools::iproduct!(0..4, 0..40) {
        let mut script = Script::new(seed);
        let stolen = GENESIS.member("south");
        let mut nodes = [script.node("root-1")?, script.node("north")?];
        nodes[0].add(&script.revocation("root-1", stolen))?;
        nodes[1].disk.fail_after(after, DiskFault::Error);
        provision_node(&mut nodes, [0, 1], &mut script.rng)?;
        nodes[1].disk.stop_failing();
        let wal = nodes[1].disk.image().into_iter().find(|(name, _)| is_wal(name));
        if wal.is_some_and(|(_, bytes)| !script.env.registry.spot(&bytes).is_empty()) {
            // The commit that failed is torn, and there is no room for another.
            nodes[1].disk.corrupt("facts-000000000000", Vec::clear);
            nodes[1].disk.leave_free(0);
            nodes[1].start(Device::open)?;
            nodes[0] = script.node("root-0")?;
            nodes[0].add(&stolen.chain)?;
            script.meet(&mut nodes, |_| Ok(()))?;
            let holds = nodes.each_ref().map(|node| node.observer.model.revoked.contains(&stolen.key()));
            passed_on += usize::from(holds == [true, true]);
            assert_eq!(holds[0], holds[1]);
        }
    }
    assert!(passed_on > 0);
    Ok(())
}
