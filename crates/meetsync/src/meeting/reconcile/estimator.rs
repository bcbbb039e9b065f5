//! The difference estimator: about how many items are in only one of two sets (a tug-of-war sketch).

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::fact::FactId;
use crate::store::sums::{Counts, Sum};

/// A set's [`Counts`] as they are sent. Chosen ids can fool it, so it only ever decides how to search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimator {
    count: u64,
    /// The first of the counters.
    ones: ByteBuf,
}

impl Estimator {
    /// The numbers of counters for an estimate that is typically off by a half, and by a sixth.
    pub const ROUGH: usize = 8;
    pub const FINE: usize = Counts::COUNTERS;

    pub fn of(counts: &Counts, counters: usize) -> Self {
        let counters = if counts.count == 0 { 0 } else { counters };
        Self { count: counts.count, ones: counts.ones[..counters].to_vec().into() }
    }

    /// Of more items than any store has.
    pub fn endless() -> Self {
        Self { count: u32::MAX.into(), ones: ByteBuf::new() }
    }

    pub fn count(&self) -> u64 {
        capped(self.count)
    }

    /// The size of the difference, erring upwards. Zero only if the two sets seem equal.
    pub fn difference(&self, mine: &Counts) -> u64 {
        let (estimate, surplus) = (self.mean_square(mine), self.count().abs_diff(capped(mine.count)));
        // Usually one side is simply behind, and then the two counts give the difference exactly.
        let margin = surplus * 2 / (self.counters() as u64).isqrt().max(1);
        if estimate <= surplus + margin {
            return surplus;
        }
        (estimate + estimate / 4).min(self.count() + capped(mine.count))
    }

    /// An estimate of the difference that is as often too small as too large.
    pub fn likely_difference(&self, mine: &Counts) -> u64 {
        self.mean_square(mine)
            .max(self.count().abs_diff(capped(mine.count)))
            .min(self.count() + capped(mine.count))
    }

    /// How many of those items only this side has: half of the difference, and half of the surplus.
    pub fn only_mine(&self, mine: &Counts) -> u64 {
        (self.difference(mine) + capped(mine.count)).saturating_sub(self.count()) / 2
    }

    /// How many of `ids`, from the first on, the other side seems to lack. It picks the prefix whose removal
    /// leaves the smallest difference.
    pub fn lacks_first(&self, mine: &Counts, ids: &[FactId]) -> usize {
        let mut without = mine.clone();
        let after_each = ids.iter().map(|id| {
            without.remove(id);
            self.likely_difference(&without)
        });
        [self.likely_difference(mine)]
            .into_iter()
            .chain(after_each)
            .position_min()
            .expect("there is a first estimate")
    }

    pub fn counters(&self) -> usize {
        self.ones.len().min(Counts::COUNTERS)
    }

    fn mean_square(&self, mine: &Counts) -> u64 {
        let surplus = self.count().wrapping_sub(capped(mine.count)) as u32;
        let squares = self.ones.iter().zip(mine.ones).map(|(a, b)| {
            // Each differing id is a step of one, up if it has the bit and down if not, modulo 512.
            let walk = (u32::from(a.wrapping_sub(b)) * 2).wrapping_sub(surplus);
            i64::from((walk << 23) as i32 >> 23).pow(2) as u64
        });
        squares.sum::<u64>().div_ceil(self.counters().max(1) as u64)
    }
}

/// No store is near this size, and capping what a peer claims keeps all later arithmetic in range.
fn capped(count: u64) -> u64 {
    count.min(1 << 40)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts(ids: std::ops::Range<u64>) -> Counts {
        let mut counts = Counts::default();
        ids.for_each(|n| counts.insert(&FactId::of(&n.to_le_bytes())));
        counts
    }

    fn difference(theirs: std::ops::Range<u64>, mine: std::ops::Range<u64>) -> u64 {
        Estimator::of(&counts(theirs), Estimator::FINE).difference(&counts(mine))
    }

    #[test]
    fn equal_counts_do_not_hide_a_difference() {
        for shift in [1, 150, 2000] {
            let estimate = difference(0..20_000, shift..20_000 + shift);
            assert!((shift..5 * shift).contains(&estimate), "{estimate} for {}", 2 * shift);
        }
        assert!(difference(0..200_000, 200_000..400_000) > 10_000);
    }

    #[test]
    fn a_side_that_is_simply_behind_is_mostly_measured_exactly() {
        assert_eq!(difference(0..5000, 0..5000), 0);
        let is_exact = |n: &u64| difference(n * 1000..n * 1000 + 500, n * 1000..n * 1000 + 800) == 300;
        assert!((0..100).filter(is_exact).count() >= 85);
        assert_eq!(difference(0..0, 0..300), 300);
    }

    #[test]
    fn a_difference_on_both_sides_is_not_taken_for_the_surplus_and_errs_upwards() {
        let (theirs, mine) = (Estimator::of(&counts(0..5000), Estimator::FINE), counts(400..5100));
        let likely = theirs.likely_difference(&mine);
        // 500 differ, and the estimate is typically off by a sixth.
        assert!((333..667).contains(&likely), "{likely}");
        assert_eq!(theirs.difference(&mine), likely + likely / 4);
    }

    #[test]
    fn no_estimate_is_above_both_counts_together() {
        let theirs = Estimator { count: 3, ones: vec![100; Estimator::FINE].into() };
        assert_eq!((theirs.difference(&counts(0..5)), theirs.likely_difference(&counts(0..5))), (8, 8));
    }
}
