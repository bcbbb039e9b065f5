//! Finds the heads that both sides have, by a sketch, so that the pages need list only the others.
//!
//! In a usual meeting a few dozen of thousands differ, spread over all pages. The sketch is only a shortcut: a head is left
//! out of the pages only if a fingerprint has shown that both sides mean the same ones.

use std::collections::HashSet;
use std::sync::Arc;

use super::wire::{LeanMessage, Names};
use crate::Caps;
use crate::fact::FactId;
use crate::meeting::codec::ShortId;
use crate::meeting::parameters::Parameters;
use crate::meeting::reconcile::estimator::Estimator;
use crate::meeting::{Failure, Host, Result};
use crate::store::sums::{Counts, Sketch, Sum};
use crate::trust::{AllHeads, ListedHead};

pub struct Common {
    pub all: Arc<AllHeads>,
    names: Names,
    /// Of each of `all`.
    ids: Vec<FactId>,
    /// The follower's cells so far, and in how many messages they have crossed.
    cells: Vec<u8>,
    portions: usize,
    /// The short ids of the heads that only this side has, if the others are common.
    only_own: Option<HashSet<u64>>,
    /// The leader has left heads out of its pages that this side may lack, so those prove nothing.
    pub is_unsound: bool,
}

const MOST_PORTIONS: usize = 2;

impl Common {
    pub fn new(host: &Host, parameters: &Parameters) -> Result<Self> {
        let (all, names) = (host.ledger.trust()?.all_heads(&host.pause())?, Names::new(&parameters.salt));
        let ids = all.list.heads.iter().map(|listed| names.id(&listed.head)).collect();
        Ok(Self { all, names, ids, cells: Vec::new(), portions: 0, only_own: None, is_unsound: false })
    }

    pub fn estimate(&self) -> LeanMessage {
        LeanMessage::Estimate(Estimator::of(&self.counts(), Estimator::FINE))
    }

    /// For the follower. It sends no cells if so much differs that plain lists cost little beside the heads themselves.
    pub fn answer_estimate(&mut self, caps: &Caps, theirs: &Estimator) -> Result<LeanMessage> {
        let (counts, most) = (self.counts(), caps.head_sketch_cells.min(Sketch::MAX_CELLS));
        let is_worth_it = Sketch::cells_for(theirs.likely_difference(&counts)) <= most && theirs.count() > 0;
        self.next_cells(if is_worth_it { Sketch::cells_for(theirs.difference(&counts)) } else { 0 })
    }

    pub fn answer_more(&mut self) -> Result<LeanMessage> {
        self.next_cells(2 * self.cells.len() / Sketch::CELL_BYTES)
    }

    fn next_cells(&mut self, in_all: usize) -> Result<LeanMessage> {
        self.count_portion()?;
        let (cells, sent) = (self.sketch(in_all).to_bytes(), self.cells.len());
        self.cells = cells;
        Ok(LeanMessage::Cells(self.cells[sent..].to_vec().into()))
    }

    /// For the leader. It returns `More`, or `Common`, or nothing if the sketch is of no use.
    pub fn hear_cells(&mut self, cells: &[u8]) -> Result<Option<LeanMessage>> {
        self.count_portion()?;
        self.cells.extend(cells);
        let mut difference = Sketch::from_bytes(&self.cells).ok_or(super::wire::MALFORMED)?;
        let may_grow = self.portions < MOST_PORTIONS && (1..Sketch::MAX_CELLS).contains(&difference.cells());
        difference.subtract(&self.sketch(difference.cells()));
        let Some(differing) = difference.decode() else { return Ok(may_grow.then_some(LeanMessage::More)) };
        let own = HashSet::<_>::from_iter(self.ids.iter().map(FactId::short));
        let (only_own, theirs): (Vec<_>, Vec<_>) = differing.into_iter().partition(|id| own.contains(id));
        let only_own = HashSet::from_iter(only_own);
        let fingerprint = self.fingerprint_without(&only_own);
        self.only_own = Some(only_own);
        Ok(Some(LeanMessage::Common {
            only_yours: theirs.into_iter().map(u64::to_be_bytes).collect(),
            fingerprint,
        }))
    }

    /// For the follower.
    pub fn hear_common(&mut self, only_own: &[ShortId], fingerprint: &[u8; 16]) -> Result<()> {
        if self.only_own.is_some() || self.is_unsound {
            return Err(Failure::OUT_OF_TURN);
        }
        let only_own = only_own.iter().copied().map(u64::from_be_bytes).collect();
        self.is_unsound = self.fingerprint_without(&only_own) != *fingerprint;
        self.only_own = (!self.is_unsound).then_some(only_own);
        Ok(())
    }

    /// Whether the leader has said `Common`.
    pub fn is_found(&self) -> bool {
        self.only_own.is_some() || self.is_unsound
    }

    /// The heads for this side's pages.
    pub fn others(&self) -> Vec<ListedHead> {
        let is_other = |id: &FactId| self.only_own.as_ref().is_none_or(|only| only.contains(&id.short()));
        self.all
            .list
            .heads
            .iter()
            .zip(&self.ids)
            .filter(|(_, id)| is_other(id))
            .map(|(it, _)| it.clone())
            .collect()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.ids[..]) + self.cells.len()
    }

    fn count_portion(&mut self) -> Result<()> {
        self.portions += 1;
        if self.portions <= MOST_PORTIONS { Ok(()) } else { Err(Failure::OUT_OF_TURN) }
    }

    fn counts(&self) -> Counts {
        let mut counts = Counts::default();
        self.ids.iter().for_each(|id| counts.insert(id));
        counts
    }

    fn sketch(&self, cells: usize) -> Sketch {
        let mut sketch = Sketch::empty(cells);
        sketch.toggle_all(self.ids.iter().map(FactId::short));
        sketch
    }

    fn fingerprint_without(&self, left_out: &HashSet<u64>) -> [u8; 16] {
        self.names.of_ids(self.ids.iter().filter(|id| !left_out.contains(&id.short())))
    }
}
