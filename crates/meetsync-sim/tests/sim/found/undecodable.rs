//! A packed record that has lost its signer summaries comes back from the device's own log, once a meeting has caught that up.

use super::disks::mend_after_losing_the_manifest;
use super::*;

/// It stores a roster by `admin-a`, and then loses every copy of that admin's enrollment.
fn leave_as_undecodable(script: &Script, node: &mut Node, roster: &Fact) -> Checked {
    let chain = &GENESIS.member("admin-a").chain;
    node.add(chain)?;
    node.maintain(10)?;
    node.add(&[roster])?;
    node.stop(DiskFault::Kill);
    let before = node.disk.image();
    let mut after = before.clone();
    after.retain(|name, _| !name.starts_with("index") && !name.starts_with("cards"));
    let with_summaries = chain.iter().map(|link| link.bytes().len() + 80).sum();
    after.get_mut("facts-000000000000").unwrap()[..with_summaries].fill(0);
    node.note_corruption(Corruption::LostSector, script.env.registry.destroyed(&before, &after));
    node.observer.note_harm_to("manifest");
    node.disk.restore(after);
    mend_after_losing_the_manifest(node)?;
    assert!(!node.observer.model.holds(roster));
    Ok(())
}

#[test]
fn a_cut_off_roster_that_comes_back_was_not_taken_from_the_peer() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-1")?, script.node("root-0")?];
    let (own, peers) = (script.roster("admin-a", 1), script.roster("north", 2));
    nodes[1].add(&script.revocation("north", GENESIS.member("admin-a")))?;
    nodes[1].add(&[&peers])?;
    leave_as_undecodable(&script, &mut nodes[0], &own)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(nodes[0].observer.model.holds(&own) && nodes[0].has_taken_back(&own));
    assert!(nodes[0].observer.model.holds(&peers) && !nodes[0].has_taken_back(&peers));
    Ok(())
}

#[test]
fn a_warning_counts_the_roster_that_its_own_status_has_taken_back() -> Checked {
    let mut script = Script::new(0);
    let allowances = Allowances { team_bytes: 2000, ..Allowances::default() };
    let mut nodes = [script.node_with("root-1", allowances)?, script.node("root-0")?];
    nodes[1].add(&script.ballast(GENESIS.member("admin-a"), 1500))?;
    // This makes the meeting partial. A complete one takes the roster back by itself.
    nodes[1].add(&script.ballast(GENESIS.member("admin-b"), 2500))?;
    leave_as_undecodable(&script, &mut nodes[0], &script.roster("admin-a", 1))?;
    script.meet(&mut nodes, |_| Ok(()))?;
    assert_eq!(nodes[0].call(|device| device.status().unwrap().allowances.len())?, Some(1));
    Ok(())
}
