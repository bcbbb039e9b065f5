use super::{Aside, Selection};
use crate::fact::FactId;
use crate::meeting::list::Short;
use crate::store::sums::{Sketch, Sum};
use crate::store::{Position, Result, View};

/// More facts than this with one short id would take 2^48 tries to make.
const MAX_PER_SHORT_ID: usize = 4;

/// What a sketch says that two sets differ by.
#[derive(Default)]
pub struct Difference {
    pub mine: Vec<(FactId, Position)>,
    pub theirs: Vec<Short>,
}

impl Difference {
    /// `None` if `theirs` has too few cells.
    pub fn decode(
        view: &View,
        selection: &Selection,
        aside: &Aside,
        theirs: &Sketch,
    ) -> Result<Option<Self>> {
        Self::between(
            view,
            selection,
            aside,
            &selection.sum(view, aside, &Sketch::empty(theirs.cells()))?,
            theirs,
        )
    }

    /// As [`Self::decode`], where this side's sketch is at hand. It may be the longer.
    pub fn between(
        view: &View,
        selection: &Selection,
        aside: &Aside,
        mine: &Sketch,
        theirs: &Sketch,
    ) -> Result<Option<Self>> {
        let mut sketch = theirs.clone();
        sketch.subtract(mine);
        let Some(shorts) = sketch.decode() else { return Ok(None) };
        let mut difference = Self::default();
        for short in shorts.into_iter().map(u64::to_be_bytes) {
            let before = difference.mine.len();
            for record in view.with_id_prefix(&short)?.take(MAX_PER_SHORT_ID) {
                let record = record?;
                difference.mine.extend(
                    selection.contains(view, aside, &record.fact)?.then_some((record.fact.id(), record.at)),
                );
            }
            difference.theirs.extend((difference.mine.len() == before).then_some(short));
        }
        Ok(Some(difference))
    }

    pub fn positions(&self) -> Vec<Position> {
        self.mine.iter().map(|(_, at)| *at).collect()
    }

    /// Those of theirs that are not held by now, neither in a flood nor since the view that was decoded.
    pub fn to_want(&self, decoded: &View, aside: &Aside, now: &View) -> Result<Vec<Short>> {
        if decoded.end() == now.end() && aside.paths().is_empty() {
            return Ok(self.theirs.clone());
        }
        let keep_if_missing =
            |short: &Short| Ok(now.with_id_prefix(short)?.next().transpose()?.is_none().then_some(*short));
        self.theirs.iter().filter_map(|short| keep_if_missing(short).transpose()).collect()
    }

    /// The facts that a peer means by some short ids.
    pub fn find(view: &View, shorts: &[Short]) -> Result<Vec<Position>> {
        let mut found = Vec::new();
        for short in shorts {
            for record in view.with_id_prefix(short)?.take(MAX_PER_SHORT_ID) {
                found.push(record?.at);
            }
        }
        Ok(found)
    }
}
