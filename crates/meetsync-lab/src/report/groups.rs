//! The kinds of meeting that have figures of their own.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Figures;
use super::merged::Merged;
use crate::history::MeetingRecord;
use crate::schedule::is_long_enough;

/// The least number of differing facts in each class of meetings.
const SIZES: [u64; 7] = [0, 1, 30, 100, 300, 1000, 3000];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    #[serde(flatten)]
    pub figures: Figures,
}

/// Over the meetings that were held. A group with none is left out.
pub fn groups(merged: &Merged) -> Vec<Group> {
    let mut groups = Vec::new();
    let mut add = |name: &str, is_in: &dyn Fn(&MeetingRecord) -> bool| {
        let meetings =
            merged.meetings().map(|(_, meeting)| meeting).filter(|m| m.was_held() && is_in(m)).collect_vec();
        if !meetings.is_empty() {
            groups.push(Group { name: name.into(), figures: Figures::of(&meetings) });
        }
    };
    add("of at least 10 round trips", &|m| is_long_enough(m.seconds, m.link));
    add("of at least twice the floor", &MeetingRecord::had_twice_the_floor);
    add("beside a flood", &|m| m.flooded);
    for (least, next) in SIZES.into_iter().chain([u64::MAX]).tuple_windows() {
        let name = match next {
            1 => "with no differing fact".into(),
            u64::MAX => format!("with {least} or more"),
            _ => format!("with {least} to {}", next - 1),
        };
        add(&name, &|m| (least..next).contains(&m.differing));
    }
    groups
}
