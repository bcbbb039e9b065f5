//! Picks the items whose ids mislead a meeting. The sums are unsalted, so a thief can work this out beforehand.

use std::collections::HashMap;

use super::device::{self, FactId};
use super::shape::{Flood, Holders, Ids, TRIES_TO_CANCEL};

/// The serial numbers of one leaf's items, given the id that each would have.
pub fn serials(flood: &Flood, id_of: impl Fn(u32) -> FactId) -> Vec<u32> {
    match flood.ids {
        Ids::Random => (0..flood.each).collect(),
        Ids::Jamming { cells } => jamming(cells.into(), id_of).take(flood.each as usize).collect(),
        Ids::Cancelling => cancelling(flood.each, flood.holders == Holders::Alternating, id_of),
    }
}

/// Two ids that fall in the same cells never leave either alone in one.
fn jamming(cells: usize, id_of: impl Fn(u32) -> FactId) -> impl Iterator<Item = u32> {
    let mut single = HashMap::new();
    let pair = move |serial| {
        let pattern = device::cells_of(&id_of(serial), cells);
        let twin = single.remove(&pattern);
        if twin.is_none() {
            single.insert(pattern, serial);
        }
        Some([twin?, serial])
    };
    (0..).filter_map(pair).flatten()
}

/// Each is the one of a few that leads the estimator's walk nearest to zero.
fn cancelling(count: u32, sides_alternate: bool, id_of: impl Fn(u32) -> FactId) -> Vec<u32> {
    let mut walk = Vec::new();
    let pick = |index: u32| {
        let side = if sides_alternate && index % 2 == 1 { -1 } else { 1 };
        let after = |serial| {
            let steps = device::steps_of(&id_of(serial));
            let from = walk.iter().chain(std::iter::repeat(&0));
            (serial, steps.iter().zip(from).map(|(step, at)| at + side * step).collect::<Vec<i64>>())
        };
        let tries = (index * TRIES_TO_CANCEL..(index + 1) * TRIES_TO_CANCEL).map(after);
        let best = tries.min_by_key(|(_, walk)| walk.iter().map(|at| at * at).sum::<i64>());
        let (serial, best) = best.expect("there are tries");
        walk = best;
        serial
    };
    (0..count).map(pick).collect()
}

#[cfg(test)]
mod tests {
    use meetsync::meeting::wire::Estimator;
    use meetsync::store::sums::{Counts, Sketch, Sum};

    use super::*;

    fn id_of(serial: u32) -> FactId {
        FactId::of(&serial.to_le_bytes())
    }

    fn sum_of<S: Sum>(mut sum: S, serials: impl Iterator<Item = u32>) -> S {
        serials.for_each(|serial| sum.insert(&id_of(serial)));
        sum
    }

    #[test]
    fn two_ground_ids_jam_a_sketch() {
        assert!(sum_of(Sketch::empty(64), 0..2).decode().is_some());
        assert!(sum_of(Sketch::empty(64), jamming(64, id_of).take(2)).decode().is_none());
    }

    #[test]
    fn ground_ids_make_a_large_difference_look_small() {
        let estimate = |serials: Vec<u32>| {
            let [even, odd] = [0, 1].map(|side| serials.iter().copied().skip(side).step_by(2));
            let theirs = Estimator::of(&sum_of(Counts::default(), even), Estimator::FINE);
            theirs.difference(&sum_of(Counts::default(), odd))
        };
        assert!(estimate((0..2000).collect()) > 1000);
        assert!(estimate(cancelling(2000, true, id_of)) < 50);
    }
}
