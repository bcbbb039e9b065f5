//! One round as the listener sees it: from the dialer's opening to a difference that the digests bear out.

use crate::meeting::message::Opened;
use crate::meeting::reconcile::MAX_SKETCHED;
use crate::meeting::reconcile::round::Round;
use crate::meeting::sets::{Difference, Gauge, Selection};
use crate::meeting::{Failure, Result};
use crate::store::View;
use crate::store::sums::{Digest, Sketch, Sum};

pub struct Attempt {
    pub round: Round,
    pub theirs: Opened,
    /// About how many facts differ, and this side's sketch, if it is of any use.
    estimate: u64,
    sketch: Sketch,
}

/// What the cells that have come so far amount to.
pub enum Decoding {
    Found(Difference),
    Incomplete,
    /// No sketch will do.
    Hopeless,
}

impl Attempt {
    pub fn new(round: Round, theirs: Opened) -> Result<Self> {
        let estimate = round.gauge()?.difference(&theirs.gauge);
        let is_of_use = (1..=2 * MAX_SKETCHED).contains(&estimate);
        let sketch = if is_of_use { round.sum(&Sketch::default())? } else { Sketch::empty(0) };
        Ok(Self { round, theirs, estimate, sketch })
    }

    pub fn decode(&self) -> Result<Decoding> {
        if self.estimate == 0 {
            return Ok(Decoding::Found(Difference::default()));
        }
        if self.estimate > 2 * MAX_SKETCHED {
            return Ok(Decoding::Hopeless);
        }
        let theirs =
            Sketch::from_bytes(&self.theirs.cells).ok_or(Failure::Protocol("a sketch is malformed"))?;
        let Round { view, aside, .. } = &self.round;
        let difference = Difference::between(view, &Selection::everything(), aside, &self.sketch, &theirs)?;
        Ok(difference.map_or(Decoding::Incomplete, Decoding::Found))
    }

    /// The cells to ask for next, from one index up to another, unless more would not help.
    pub fn more_cells(&self) -> Option<(u16, u16)> {
        let held = self.theirs.cells.len() / Sketch::CELL_BYTES;
        let advised = Sketch::cells_for(self.estimate * 5 / 4);
        // Far more cells than the estimate calls for mean that it was fooled, or that the sketch is jammed.
        let may_help = self.estimate <= MAX_SKETCHED && held < Sketch::MAX_CELLS.min(2 * advised + 64);
        may_help.then(|| (held as u16, advised.max(held * 3 / 2 + 32).min(Sketch::MAX_CELLS) as u16))
    }

    /// Whether the two digests differ by exactly `difference`, whose facts are all in `view` by now.
    pub fn is_explained_by(&self, difference: &Difference, view: &View, salt: &[u8; 32]) -> Result<bool> {
        let (mut digest, mut pushed) = (self.round.digest()?, Digest::default());
        difference.mine.iter().for_each(|(id, _)| pushed.insert(id));
        digest.subtract(&pushed);
        for short in &difference.theirs {
            if let Some(record) = view.with_id_prefix(short)?.next().transpose()? {
                digest.insert(&record.fact.id());
            }
        }
        Ok(digest.imprint(salt) == self.theirs.imprint)
    }

    /// The dialer's gauge of each flood that is set aside.
    pub fn their_floods(&self) -> Vec<Gauge> {
        self.theirs.floods.0.iter().map(|(_, gauge)| gauge.clone()).collect()
    }
}
