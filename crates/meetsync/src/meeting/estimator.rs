//! The difference estimator: about how many items only one of two sets has (a tug-of-war sketch).

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::store::sums::Tally;

/// A tally as it is sent. Ids can be ground to fool it, so it only ever chooses how to search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimator {
    count: u64,
    /// The tally's first counters.
    ones: ByteBuf,
}

impl Estimator {
    /// Counters for an estimate that is typically off by a half, and by a sixth.
    pub const ROUGH: usize = 8;
    pub const FINE: usize = Tally::COUNTERS;

    pub fn of(tally: &Tally, counters: usize) -> Self {
        let counters = if tally.count == 0 { 0 } else { counters };
        Self { count: tally.count, ones: tally.ones[..counters].to_vec().into() }
    }

    /// No store is near this size, and capping what a peer claims keeps all later arithmetic in range.
    pub fn count(&self) -> u64 {
        self.count.min(1 << 40)
    }

    /// The size of the difference, erring upwards. Zero only if the two sets seem equal.
    pub fn difference(&self, mine: &Tally) -> u64 {
        let (theirs, ours) = (self.count(), mine.count.min(1 << 40));
        let walks = self.ones.iter().zip(mine.ones).map(|(a, b)| {
            // Each differing id is a step of one, up if it has the bit and down if not, modulo 512.
            let walk = (u32::from(a.wrapping_sub(b)) * 2).wrapping_sub(theirs.wrapping_sub(ours) as u32);
            i64::from((walk << 23) as i32 >> 23).pow(2) as u64
        });
        let (squares, counters) = walks.fold((0, 0), |(sum, counters), square| (sum + square, counters + 1));
        let (estimate, surplus) = (squares.div_ceil(counters.max(1)), theirs.abs_diff(ours));
        // Mostly one side is simply behind, and then the counts tell the difference exactly.
        let doubt = surplus * 2 / counters.isqrt().max(1);
        if estimate <= surplus + doubt {
            return surplus;
        }
        (estimate + estimate / 4).min(theirs + ours)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::FactId;
    use crate::store::sums::Sum;

    fn tally(ids: std::ops::Range<u64>) -> Tally {
        let mut tally = Tally::default();
        ids.for_each(|n| tally.insert(&FactId::of(&n.to_le_bytes())));
        tally
    }

    fn difference(theirs: std::ops::Range<u64>, mine: std::ops::Range<u64>) -> u64 {
        Estimator::of(&tally(theirs), Estimator::FINE).difference(&tally(mine))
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
}
