//! A peer holds facts back from a full disk.

use super::*;

/// The disk takes no write, so the device starts again without the name of the roster.
#[test]
fn a_roster_that_a_full_disk_has_missed_is_waited_for_and_then_answered_from() -> Checked {
    let mut script = Script::new(0);
    let mut nodes = [script.node("root-0")?, script.node("root-1")?, script.node("root-2")?];
    let question = Question::Roster(scope("north/a"));
    nodes[0].add(&[script.roster("root-0", 1)])?;
    nodes[1].disk.leave_free(0);
    script.meet(&mut nodes, |_| Ok(()))?;
    nodes[1].stop(DiskFault::Kill);
    nodes[1].disk.make_room();
    nodes[1].start(Device::open)?;
    script.meet(&mut nodes[1..], |_| Ok(()))?;
    nodes[1].ask(&question)?;
    script.meet(&mut nodes, |_| Ok(()))?;
    script.env.time.advance(nodes[1].settings.stale_after);
    script.meet(&mut nodes, |_| Ok(()))?;
    assert!(nodes[1].ask(&question)?);
    Ok(())
}

/// Bug 12557.
#[test]
fn a_lost_list_of_awaited_facts_excuses_refusals_for_one_period_with_room() -> Checked {
    let mut script = Script::new(0);
    let mut node = script.node("root-0")?;
    node.stop(DiskFault::Kill);
    node.observer.note_harm_to("awaited");
    node.start(Device::open)?;
    let period = node.settings.stale_after;
    for (time, may_wait) in [(period, true), (period, true), (period / 2, true), (period / 2, false)] {
        script.env.time.advance(time);
        node.maintain(10)?;
        assert_eq!(node.observer.lost_list.may_wait(), may_wait);
    }
    Ok(())
}
