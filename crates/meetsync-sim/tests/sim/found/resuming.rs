//! The note at rest, with a kill at each of its steps, and the digest that lets a later enrollment have a yes.

use std::io::ErrorKind;
use std::time::Duration;

use meetsync::fact::Role;
use meetsync::{Device, Settings, Side};
use meetsync_sim::checks::{Checked, Question};
use meetsync_sim::link::{Link, LinkFaults};
use meetsync_sim::machine::Corruption;
use meetsync_sim::node::Node;
use meetsync_sim::world::genesis::GENESIS;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::{FaultyDisk, Member, scope};

use super::Script;

impl Script {
    fn phone(&mut self, name: &str) -> Checked<Node> {
        let settings =
            Settings { disk_reserve_bytes: 0, verify_threads: 1, caps: self.caps, ..Settings::default() };
        let mut node = Node::new(GENESIS.member(name).clone(), settings, self.env.clone(), self.rng.fork());
        node.make_phone();
        node.start_caught_up().map(|()| node)
    }

    /// Two phones that have met and come to rest, and a tablet that both trust.
    fn at_rest(&mut self) -> Checked<([Node; 2], Member)> {
        let mut nodes = [self.phone("root-0")?, self.phone("root-1")?];
        let tablet = self.enroll(GENESIS.member("root-1"), "tablet", Role::Device);
        nodes[1].add(&tablet.chain)?;
        self.meet(&mut nodes, |_| Ok(()))?;
        nodes[0].maintain(100).map(|()| (nodes, tablet))
    }
}

#[test]
fn a_kill_at_rest_costs_nothing_and_a_boot_no_independent_witness() -> Checked {
    let ([mut phone, _], tablet) = Script::new(0).at_rest()?;
    let question = Question::Trusted(tablet.key());
    phone.kill_at_rest(std::slice::from_ref(&question))?;
    assert!(phone.ask(&question)?);
    phone.boot_at_rest()
}

#[test]
fn no_note_outlasts_a_boot() -> Checked {
    // A power loss keeps a file that was never synced only now and then.
    for seed in 0..24 {
        let mut script = Script::new(seed);
        let ([mut phone, _], tablet) = script.at_rest()?;
        phone.stop(DiskFault::PowerLoss);
        script.env.time.advance(Duration::from_secs(30 * 86_400));
        phone.start(Device::open)?;
        assert!(!phone.ask(&Question::Trusted(tablet.key()))?);
    }
    Ok(())
}

#[test]
fn a_store_with_an_old_stamp_waits_for_an_independent_witness_after_a_boot() -> Checked {
    let mut script = Script::new(0);
    let (mut nodes, tablet) = script.at_rest()?;
    nodes[0].boot_with_old_stamp()?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(!nodes[0].ask(&Question::Trusted(tablet.key()))?);
    Ok(())
}

#[test]
fn no_note_speaks_for_an_older_log() -> Checked {
    let mut script = Script::new(0);
    let (mut nodes, _) = script.at_rest()?;
    let (backup, roster) = (nodes[0].disk.image(), script.roster("root-1", 1));
    nodes[1].add(std::slice::from_ref(&roster))?;
    script.meet(&mut nodes, |_| Ok(()))?;
    let phone = &mut nodes[0];
    phone.maintain(100)?;
    phone.stop(DiskFault::Kill);
    backup.iter().for_each(|(name, old)| phone.disk.corrupt(name, |bytes| bytes.clone_from(old)));
    phone.note_corruption(Corruption::OldDisk, Default::default());
    phone.observer.may_be_lost.insert(roster.id());
    phone.start(Device::open)?;
    assert!(!phone.ask(&Question::Roster(scope("north/a")))?);
    Ok(())
}

/// An open meeting has removed the note. Later the second disk works again, and maintenance fails or is killed at each
/// step, the first of which write a note.
#[test]
fn a_revocation_that_no_disk_took_brings_no_yes_after_a_kill() -> Checked {
    for (steps, fault, seed) in itertools::iproduct!(0..6, [DiskFault::Kill, DiskFault::Error], 0..4) {
        let mut script = Script::new(seed);
        let ([mut phone, _], tablet) = script.at_rest()?;
        let session = phone.call(|device| device.meet(Side::Listener))?;
        phone.disks().for_each(FaultyDisk::make_read_only);
        phone.add(&script.revocation("root-1", &tablet))?;
        drop(session);
        let second = phone.second_disk.clone().unwrap();
        if steps > 0 {
            second.let_writes_succeed();
            // The note fits, and a new write-ahead log does not.
            second.leave_free(2000);
            second.fail_after(steps - 1, fault);
            phone.maintain(1)?;
            phone.disks().for_each(FaultyDisk::stop_failing);
        }
        phone.kill_and_compare(&[Question::Trusted(tablet.key())])?;
    }
    Ok(())
}

#[test]
fn nor_if_the_disks_take_the_stamps_and_a_new_note() -> Checked {
    let mut script = Script::new(0);
    let ([mut phone, _], tablet) = script.at_rest()?;
    phone.disks().for_each(|disk| disk.fail_writes_to(&["facts-", "home-"]));
    phone.add(&script.revocation("root-1", &tablet))?;
    phone.maintain(1)?;
    phone.kill_and_compare(&[Question::Trusted(tablet.key())]).map(drop)
}

/// Maintenance runs once the meeting is open. Then every write fails, and the kill comes after each step in turn.
#[test]
fn nor_does_one_that_comes_in_a_meeting() -> Checked {
    for steps in 0..24 {
        let mut script = Script::new(0);
        let (mut nodes, tablet) = script.at_rest()?;
        nodes[1].add(&script.revocation("root-1", &tablet))?;
        let mut link =
            Link::open(&mut nodes, [0, 1], LinkFaults::default(), &script.env, script.rng.fork())?.unwrap();
        nodes[0].maintain(1)?;
        nodes[0].disks().for_each(FaultyDisk::make_read_only);
        for _ in 0..steps {
            _ = link.is_open() && link.step(&mut nodes)?;
        }
        nodes[0].kill_and_compare(&[Question::Trusted(tablet.key())])?;
    }
    Ok(())
}

#[test]
fn a_roster_that_a_failing_disk_declined_is_still_missed_after_a_kill() -> Checked {
    let mut script = Script::new(0);
    let (mut nodes, _) = script.at_rest()?;
    let late = script.enroll(GENESIS.member("root-1"), "late", Role::Device);
    nodes[1].add(&[late.enrollment(), script.roster("root-1", 1)])?;
    nodes[0].disks().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[0].disks().for_each(FaultyDisk::let_writes_succeed);
    nodes[0].maintain(100)?;
    nodes[0].kill_and_compare(&[Question::Roster(scope("north/a")), Question::Trusted(late.key())]).map(drop)
}

#[test]
fn and_so_is_an_enrollment() -> Checked {
    let mut script = Script::new(0);
    let (mut nodes, _) = script.at_rest()?;
    let late = script.enroll(GENESIS.member("root-1"), "late", Role::Device);
    nodes[1].add(&late.chain)?;
    nodes[0].disk.fail_writes_after(0, ErrorKind::Other);
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[0].disk.let_writes_succeed();
    nodes[0].maintain(100)?;
    nodes[0].kill_and_compare(&[Question::Trusted(late.key())])?;
    assert!(!nodes[0].ask(&Question::Trusted(late.key()))?);
    Ok(())
}

/// The first node has no room for the unattached revocation, so a round ends in `Same` although the revoked keys differ.
#[test]
fn a_round_of_unattached_revocations_does_not_speak_for_a_later_enrollment() -> Checked {
    for witness in [0, 1] {
        let mut script = Script::new(0);
        script.caps.unattached_per_signer = 1;
        let mut nodes = [script.phone("root-0")?, script.phone("root-1")?];
        let admin = script.enroll(GENESIS.member("root-1"), "admin", Role::Admin);
        let keys = ["one", "other"].map(|name| script.enroll(&admin, name, Role::Device));
        for (node, key) in nodes.iter_mut().zip(&keys) {
            let revocation = admin.revoke_on(0, key, &[]);
            script.env.registry.register([&revocation]);
            node.add(&[admin.enrollment(), revocation])?;
        }
        nodes[0].add(&[script.roster("root-0", 1)])?;
        script.meet(&mut nodes, |_| Ok(()))?;
        nodes[1 - witness].add(&keys[witness].chain)?;
        assert!(!nodes[1 - witness].ask(&Question::Trusted(keys[witness].key()))?);
    }
    Ok(())
}

#[test]
fn nor_does_a_witness_that_had_no_room_for_the_revocation() -> Checked {
    let mut script = Script::new(0);
    script.caps.wal_bytes = 1;
    let (mut nodes, _) = script.at_rest()?;
    let late = script.enroll(GENESIS.member("root-1"), "late", Role::Device);
    nodes[1].disk.leave_free(0);
    nodes[1].add(&script.revocation("root-1", &late)[late.chain.len()..])?;
    nodes[1].disk.make_room();
    nodes[1].named_only.insert(late.key());
    // The first meeting no longer counts then.
    script.env.time.advance(Duration::from_secs(86_400));
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[0].add(&late.chain)?;
    assert!(!nodes[0].ask(&Question::Trusted(late.key()))?);
    Ok(())
}
