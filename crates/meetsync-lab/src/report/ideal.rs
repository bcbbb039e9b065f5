//! When each device could first have had a revocation or a removal, if every meeting between running devices that
//! was long enough had passed it on.

use crate::catalog::FactRef;
use crate::schedule::is_long_enough;
use crate::script::{Action, Control, Meeting, NodeRef, Step};

/// What passes a revocation on in the ideal.
pub fn has_ten_round_trips(meeting: &Meeting) -> bool {
    is_long_enough(meeting.limit.as_secs_f64(), meeting.link)
}

/// What passes a removal on.
pub fn has_two_seconds(meeting: &Meeting) -> bool {
    meeting.limit.as_secs() >= 2
}

/// For each device, the step by which it has `news`, if any.
///
/// Only `honest` devices pass it on or get it: a stolen one is owed nothing, and owes nothing.
/// `was_possible` rules out the steps that could not have brought it to a device, for a reason outside the schedule.
pub fn ideal(
    steps: &[Step],
    news: FactRef,
    honest: &[bool],
    passes_it_on: fn(&Meeting) -> bool,
    was_possible: impl Fn(usize, NodeRef) -> bool,
) -> Vec<Option<usize>> {
    let mut reached = vec![None; honest.len()];
    let mut running = honest.to_vec();
    // Those who were handed it, and take it once they can.
    let mut owed: Vec<NodeRef> = Vec::new();
    for (number, step) in steps.iter().enumerate() {
        match &step.action {
            Action::Control(_, Control::Backup) => {}
            Action::Control(device, control) => {
                running[*device] = honest[*device] && !matches!(control, Control::Kill | Control::Pause)
            }
            Action::Give { facts, to }
                if facts.iter().any(|&(_, fact)| fact == news)
                    && to.is_some_and(|to| was_possible(number, to)) =>
            {
                owed.extend(to)
            }
            Action::Meet(meeting) => {
                let [a, b] = meeting.sides;
                if reached[a].is_some() != reached[b].is_some()
                    && running[a]
                    && running[b]
                    && passes_it_on(meeting)
                    && was_possible(number, if reached[a].is_some() { b } else { a })
                {
                    reached[a].get_or_insert(number);
                    reached[b].get_or_insert(number);
                }
            }
            _ => {}
        }
        for device in owed.extract_if(.., |device| running[*device]) {
            reached[device].get_or_insert(number);
        }
    }
    reached
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;
    use crate::script::Script;

    const SCENARIO: &str = r#"
        {"scenario": "t", "world": {"regions": 1, "teams": 1, "team_size": 8, "facts": 0}, "nodes": 6, "link": {"rtt_ms": 100}}
        {"do": "meet", "a": "d0", "b": "d1", "seconds": 5}
        {"do": "revoke", "by": "d0", "key": "d5", "to": "d0"}
        {"do": "meet", "a": "d0", "b": "d1", "seconds": 0.99}
        {"do": "meet", "a": "d2", "b": "d0", "seconds": 1}
        {"do": "meet", "a": "d2", "b": "d5", "seconds": 5}
        {"do": "meet", "a": "d5", "b": "d4", "seconds": 5}
        {"do": "kill", "node": "d3"}
        {"do": "meet", "a": "d2", "b": "d3", "seconds": 5}
        {"do": "start", "node": "d3"}
        {"do": "meet", "a": "d2", "b": "d3", "seconds": 5}"#;

    #[test]
    fn only_long_meetings_between_running_honest_devices_pass_it_on() {
        let script = Script::outline(&Scenario::parse(SCENARIO).unwrap(), 1.0).unwrap();
        let (revocation, honest) =
            (*script.revocations.keys().next().unwrap(), [true, true, true, true, true, false]);
        assert_eq!(
            ideal(&script.steps, revocation, &honest, has_ten_round_trips, |_, _| true),
            [Some(1), None, Some(3), Some(9), None, None]
        );
        assert_eq!(
            ideal(&script.steps, revocation, &honest, has_ten_round_trips, |step, _| step != 3),
            [Some(1), None, None, None, None, None]
        );
    }
}
