use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::store::sums::{Sum, Tally};
use crate::store::{Path, Result, Section, View};

/// A tally as it is sent: enough to tell whether two sets seem to differ, and by about how much.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gauge {
    pub count: u64,
    pub fingerprint: [u8; 4],
    /// The tally's first counters, two bytes each.
    ones: ByteBuf,
}

impl Gauge {
    /// Counters for an estimate that is typically off by a half, and by a sixth.
    pub const ROUGH: usize = 8;
    pub const FINE: usize = 64;

    pub fn of(tally: &Tally, counters: usize) -> Self {
        let counters = if tally.count == 0 { 0 } else { counters };
        Self {
            count: tally.count,
            fingerprint: (tally.fingerprint as u32).to_le_bytes(),
            ones: tally.ones[..counters]
                .iter()
                .flat_map(|ones| ones.to_le_bytes())
                .collect::<Vec<_>>()
                .into(),
        }
    }

    /// Of all the facts under a path, floods included.
    pub fn under(view: &View, path: &Path) -> Result<Self> {
        Ok(Self::of(&view.sum(&Section::ALL, path, &Tally::default())?, Self::FINE))
    }

    /// The gauge of this set without a part of it.
    pub fn without(&self, part: &Self) -> Self {
        let mut rest = self.tally();
        rest.subtract(&part.tally());
        Self::of(&rest, (self.ones.len() / 2).min(Self::FINE))
    }

    /// About how many facts only one of the two sets has. Zero only if they seem equal.
    pub fn difference(&self, other: &Self) -> u64 {
        // No store is near this size, and capping what a peer claims keeps all later arithmetic in range.
        const MOST: u64 = 1 << 40;
        let (mine, theirs) = (self.count.min(MOST), other.count.min(MOST));
        if (mine, self.fingerprint) == (theirs, other.fingerprint) {
            return 0;
        }
        let walks = self.counters().zip(other.counters()).map(|(a, b)| {
            // Each differing id is a step of one, up if it has the bit and down if not, modulo 2^17.
            let walk = (u32::from(a.wrapping_sub(b)) * 2).wrapping_sub(mine.wrapping_sub(theirs) as u32);
            i64::from((walk << 15) as i32 >> 15).pow(2) as u64
        });
        let (squares, counters) = walks.fold((0, 0), |(sum, counters), square| (sum + square, counters + 1));
        (squares / counters.max(1)).min(mine + theirs).max(mine.abs_diff(theirs)).max(1)
    }

    /// As [`Self::difference`], but it takes one set to hold the other unless the estimate says otherwise
    /// beyond its own doubt. A backlog is mostly like that, and then the counts tell its size exactly.
    pub fn backlog(&self, other: &Self) -> u64 {
        let (estimate, surplus) = (self.difference(other), self.count.abs_diff(other.count));
        if estimate / 2 > surplus { estimate } else { estimate.min(surplus.max(2)) }
    }

    /// Whether `other` has facts that this set lacks, beyond the doubt of the estimate.
    pub fn surely_lacks_some_of(&self, other: &Self) -> bool {
        other.count > self.count || self.backlog(other) > self.count - other.count
    }

    fn counters(&self) -> impl Iterator<Item = u16> {
        self.ones.as_chunks().0.iter().copied().map(u16::from_le_bytes).take(Self::FINE)
    }

    fn tally(&self) -> Tally {
        let mut tally = Tally {
            count: self.count,
            fingerprint: u32::from_le_bytes(self.fingerprint).into(),
            ..Tally::default()
        };
        tally.ones.iter_mut().zip(self.counters()).for_each(|(ones, counter)| *ones = counter);
        tally
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::FactId;

    fn gauge(ids: std::ops::Range<u64>) -> Gauge {
        let mut tally = Tally::default();
        ids.for_each(|n| tally.insert(&FactId::of(&n.to_le_bytes())));
        Gauge::of(&tally, Gauge::FINE)
    }

    #[test]
    fn equal_counts_do_not_hide_a_difference() {
        for shift in [150, 40_000, 150_000] {
            let estimate = gauge(0..200_000).difference(&gauge(shift..200_000 + shift));
            assert!((shift..4 * shift).contains(&estimate), "{estimate} for {}", 2 * shift);
        }
    }

    #[test]
    fn a_part_can_be_taken_out() {
        assert_eq!(gauge(0..900).without(&gauge(0..800)).difference(&gauge(800..900)), 0);
    }
}
