//! The items that arrived last, in order of address. They lie in the newest tables, so the others are not read.

use crate::store::address::{Address, Span, Tier};
use crate::store::error::Result;
use crate::store::index::entry::{self, ItemState, Posting};
use crate::store::index::{Index, schema};
use crate::store::log::Position;
use crate::store::sums::Counts;
use crate::store::view::View;

/// The index sorts ids by hash, so its first ones are a fair sample. This many place a position within 0.3% of a table.
const SAMPLED_IDS: usize = 32 << 10;
/// A table is left out if only one in so many of its facts is among the newest, since all would have to be read.
const MOST_SPARSE: u64 = 16;

pub struct NewestFacts {
    /// A view of only the tables that hold the newest facts, so it is good for nothing else.
    view: View,
    /// Where the newest facts lie in the log.
    pub positions: std::ops::Range<Position>,
}

impl View {
    /// How many items each tier has, with no read. Those that have only just been cut off still count.
    pub fn rough_counts(&self) -> [u64; Tier::ALL.len()] {
        self.totals.each_ref().map(|totals| totals.counts.count)
    }

    /// About the last `count` facts of the last tier before position `end`, which is recent, and the markers that came
    /// with them.
    pub fn newest_facts(&self, count: u64, end: Position) -> Result<NewestFacts> {
        let tables = self.index.tables.iter().rev().map(|table| Index::of([table.clone()]));
        let (mut lacking, mut start, mut sources) = (count, end, 0_usize);
        for source in [self.index.unflushed()].into_iter().chain(tables) {
            let mut counts = Counts::default();
            source.add_to(&mut counts, &Tier::Rest.span(), &Counts::default())?;
            if counts.entries > lacking.saturating_mul(MOST_SPARSE) {
                break;
            }
            let sample = sampled_positions(&source)?;
            let early = sample.partition_point(|at| *at < end);
            let held = counts.entries * early as u64 / sample.len().max(1) as u64;
            let skipped = early as u64 * held.saturating_sub(lacking) / held.max(1);
            start = sample.get(skipped as usize).map_or(start, |at| start.min(*at));
            (lacking, sources) = (lacking.saturating_sub(held), sources + 1);
            if lacking == 0 {
                break;
            }
        }
        let mut view = self.clone();
        view.index.tables = self.index.tables[self.index.tables.len() - sources.saturating_sub(1)..].into();
        Ok(NewestFacts { view, positions: start..end })
    }
}

/// In ascending order.
fn sampled_positions(index: &Index) -> Result<Vec<Position>> {
    let (mut scan, mut positions) = (index.scan(&schema::ids())?, Vec::new());
    while let Some(id) = scan.entry().filter(|_| positions.len() < SAMPLED_IDS) {
        positions.extend(entry::is_id_of_fact(id).then(|| entry::split(id).1));
        scan.advance()?;
    }
    positions.sort_unstable();
    Ok(positions)
}

impl NewestFacts {
    /// How many entries of the index a walk through `span` would pass.
    pub fn steps_through(&self, span: &Span) -> Result<u64> {
        let mut counts = Counts::default();
        self.view.index.add_to(&mut counts, span, &Counts::default())?;
        Ok(counts.entries)
    }

    /// As [`View::cuts`].
    pub fn cuts(&self, span: &Span, most: usize) -> Result<Vec<Address>> {
        self.view.cuts(span, most)
    }

    /// Offers the position and the cost of each one in `span` to `take`, until that declines one or it has taken so
    /// many `steps`. Returns what is left of the span. Some may have been cut off, and a marker may be older.
    pub fn walk(
        &self,
        span: &Span,
        mut steps: u64,
        mut take: impl FnMut(Position, u16) -> bool,
    ) -> Result<Option<Span>> {
        let mut scan = self.view.index.scan_items(&span.start)?;
        while let Some((address, Posting { state, cost, at, .. })) = scan.entry().and_then(Posting::parse)
            && *address < *span.end
        {
            let is_among_them = state == ItemState::Live
                // A marker's position is that of its enrollment.
                && (Tier::of(address).holds_markers() || self.positions.contains(&at));
            // An address can have several entries, and the next walk must get further than this one.
            if (steps == 0 && *address > *span.start) || (is_among_them && !take(at, cost)) {
                return Ok(Some(address.to_vec()..span.end.clone()));
            }
            steps = steps.saturating_sub(1);
            scan.advance()?;
        }
        Ok(None)
    }
}
