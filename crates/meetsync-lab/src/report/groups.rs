//! The kinds of meeting that have figures of their own.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Figures;
use super::merged::Merged;
use crate::history::{MeetingRecord, Sample};
use crate::schedule::is_long_enough;
use crate::script::Kind;

/// The least number of differing facts in each class of meetings.
const SIZES: [u64; 7] = [0, 1, 30, 100, 300, 1000, 3000];

/// From here on, a process that wakes up is likely to wait for a core.
const BUSY_PERCENT: u8 = 80;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    #[serde(flatten)]
    pub figures: Figures,
}

/// Over the meetings that were held. A group with none is left out.
pub fn groups(merged: &Merged) -> Vec<Group> {
    let mut groups = Vec::new();
    let mut add = |name: &str, is_in: &dyn Fn(usize, &MeetingRecord) -> bool| {
        let meetings = merged
            .meetings()
            .filter(|&(step, m)| m.was_held() && is_in(step, m))
            .map(|(_, m)| m)
            .collect_vec();
        if !meetings.is_empty() {
            groups.push(Group { name: name.into(), figures: Figures::of(&meetings) });
        }
    };
    add("of at least 10 round trips", &|_, m| is_long_enough(m.seconds, m.link));
    add("of at least twice the floor", &|_, m| m.had_twice_the_floor());
    add("beside a flood", &|_, m| !m.floods.is_empty());
    add("beside no flood", &|_, m| m.floods.is_empty());
    add("on a busy machine", &|step, _| is_busy(merged, step));
    add("on quiet machines", &|step, _| !is_busy(merged, step));
    add("quiet, and with no flood", &|step, m| !is_busy(merged, step) && m.floods.is_empty());
    add("with 10% steal or more", &|step, _| has_steal(merged, step));
    add("with less steal", &|step, _| !has_steal(merged, step));
    add("beside another meeting", &|_, m| m.overlapped);
    add("with an earlier release", &|step, _| merged.has_earlier_release(step));
    add("with a partial device", &|step, _| merged.has(step, Kind::is_partial));
    add("with a new device", &|step, _| merged.has(step, |kind| kind == Kind::New));
    add("on a phone's flash", &|step, _| is_on_flash(merged, step));
    for (least, next) in SIZES.into_iter().chain([u64::MAX]).tuple_windows() {
        let name = match next {
            1 => "0 differing facts".into(),
            u64::MAX => format!("{least} or more differing facts"),
            _ => format!("{least} to {} differing facts", next - 1),
        };
        add(&name, &|_, m| (least..next).contains(&m.differing));
    }
    groups
}

pub fn is_on_flash(merged: &Merged, step: usize) -> bool {
    let nodes = merged.script.steps[step].nodes();
    nodes.into_iter().any(|node| merged.machines[merged.machine_of(node)].fsync_ms.is_some())
}

pub fn is_busy(merged: &Merged, step: usize) -> bool {
    is_either_machine(merged, step, |sample| sample.machine_busy_percent >= BUSY_PERCENT)
}

/// Whether the host of a virtual machine kept a tenth of its cores' time or more.
pub fn has_steal(merged: &Merged, step: usize) -> bool {
    is_either_machine(merged, step, |sample| sample.machine.stolen * 10 >= sample.machine.total().max(1))
}

/// By the samples that cover a meeting's link-up.
fn is_either_machine(merged: &Merged, step: usize, is_so: fn(&Sample) -> bool) -> bool {
    let up = merged.during(step).start;
    merged.script.steps[step].nodes().into_iter().any(|node| {
        let samples = &merged.machines[merged.machine_of(node)].samples;
        let covering = samples.get(samples.partition_point(|sample| sample.at < up));
        covering.is_some_and(is_so)
    })
}
