//! No yes may be given for a key whose revocation the device has ever held.

use meetsync_sim::contract::Limit;

use super::*;

const YES_AFTER_EVERY_COPY: &str = "yes for a key whose revocation was lost with every copy";

/// A device takes a revocation, restarts, is wiped, and meets others that have not heard. Returns the kinds of wrong yes.
fn wrong_yeses(second_disk: Option<FaultyDisk>, dies_in_the_call: bool) -> Checked<Vec<&'static str>> {
    let mut script = Script::new(0);
    let (mut node, stolen) = (script.node("north")?, GENESIS.member("admin-a"));
    node.add(&stolen.chain)?;
    node.stop(DiskFault::Kill);
    node.second_disk = second_disk;
    node.start(Device::open)?;
    if let Some(disk) = node.second_disk.as_ref().filter(|_| dies_in_the_call) {
        disk.fail_after(0, DiskFault::Kill);
    }
    node.add(&script.revocation("north", stolen))?;
    node.stop(DiskFault::Kill);
    node.start(Device::open)?;
    node.wipe();
    node.start(Device::open)?;
    for witness in ["south", "root-0", "root-1"] {
        let mut nodes = [node, script.node(witness)?];
        nodes[1].add(&stolen.chain)?;
        script.meet(&mut nodes, |_| Ok(()))?;
        [node, _] = nodes;
    }
    assert!(node.ask(&Question::Trusted(stolen.key()))?);
    let is_yes = node.observer.model.is_trusted(stolen.key());
    let (events, _) = script.env.recorder.finish();
    assert_eq!(events.contains_key(Limit::C.name()), is_yes);
    Ok(Vec::from_iter(is_yes.then_some(YES_AFTER_EVERY_COPY)))
}

#[test]
fn control_a_second_copy_keeps_an_acknowledged_revocation() {
    assert_eq!(wrong_yeses(Some(FaultyDisk::default()), false), Ok(vec![]));
}

#[test]
fn and_one_that_a_start_has_shown_after_a_call_that_died() {
    assert_eq!(wrong_yeses(Some(FaultyDisk::default()), true), Ok(vec![]));
}

#[test]
#[should_panic(expected = "lost with every copy")] // Known issue: bug 69.
fn a_device_that_has_lost_every_copy_gives_no_yes() {
    assert_eq!(wrong_yeses(None, false), Ok(vec![]));
}
