//! The fleet with partial devices, with small bounds of the heads.

use meetsync_sim::{HeadBounds, run_partial_with};
use rayon::prelude::*;

fn assert_no_breach(bounds: HeadBounds, seeds: u64, reached: &str) {
    let runs: Vec<_> = (0..seeds).into_par_iter().map(|seed| run_partial_with(seed, bounds, false)).collect();
    let breaches =
        Vec::from_iter((0..).zip(&runs).filter_map(|(seed, run)| Some((seed, run.verdict.as_ref().err()?))));
    assert!(breaches.is_empty(), "{breaches:?}");
    assert!(runs.iter().any(|run| run.counts.contains_key(reached)), "never: {reached}");
}

#[test]
fn a_finished_meeting_has_covered_all_heads_however_small_its_rations_are() {
    assert_no_breach(HeadBounds::Small, 40, "a head is covered after a finished meeting");
}

#[test]
fn a_partial_device_refuses_where_a_short_list_has_left_a_head_out() {
    assert_no_breach(HeadBounds::ShortLists, 40, "a head is left out of a short list");
}
