//! Works out how two sides' items in a span differ, from a sketch or from a list.

use std::collections::HashSet;

use crate::meeting::codec::{ShortId, in_only_one, short};
use crate::store::address::{self, Span};
use crate::store::sums::{Sketch, Sum};
use crate::store::{Item, Result, View};

#[derive(Default)]
pub struct Difference {
    pub mine: Vec<Item>,
    /// Theirs, and not held here.
    pub missing: Vec<ShortId>,
    /// Theirs, and cut off here by a revocation that they have yet to get.
    pub cut_off: Vec<ShortId>,
    /// Theirs, and seemingly held here, though the digests say otherwise.
    pub colliding: Vec<ShortId>,
}

impl Difference {
    /// `None` if `theirs` has too few cells. `guess` lists the items that seem to differ, so the sketch only
    /// has to correct it. With no cells, the guess is taken as it is.
    pub fn from_sketch(view: &View, span: &Span, theirs: &Sketch, guess: &[ShortId]) -> Result<Option<Self>> {
        let (mut difference, mut corrections) = (Self::default(), Vec::new());
        if theirs.cells() > 0 {
            let mut sketch = view.sum(span, &Sketch::empty(theirs.cells()))?;
            sketch.subtract(theirs);
            guess.iter().for_each(|short| sketch.toggle(u64::from_be_bytes(*short)));
            let Some(shorts) = sketch.decode() else { return Ok(None) };
            corrections.extend(shorts.into_iter().map(u64::to_be_bytes));
        }
        for short in in_only_one(guess, &corrections) {
            match held(view, span, &short)?.pop() {
                None => difference.missing.push(short),
                Some(item) if is_live(view, &item)? => difference.mine.push(item),
                Some(_) => difference.cut_off.push(short),
            }
        }
        Ok(Some(difference))
    }

    /// `mine` are this side's first items. If it has that many, they must exceed `theirs` by more than
    /// `most`. Returns `None` if more than `most` items are only on this side.
    pub fn from_list(
        view: &View,
        span: &Span,
        mut mine: Vec<Item>,
        theirs: &[ShortId],
        most: usize,
    ) -> Result<Option<Self>> {
        let ours: HashSet<ShortId> = mine.iter().map(|item| short(&item.id)).collect();
        let listed: HashSet<&ShortId> = theirs.iter().collect();
        mine.retain(|item| !listed.contains(&short(&item.id)));
        if mine.len() > most {
            return Ok(None);
        }
        let mut difference = Self { mine, ..Self::default() };
        for short in itertools::Itertools::unique(theirs.iter()).filter(|short| !ours.contains(*short)) {
            match held(view, span, short)?.is_empty() {
                true => difference.missing.push(*short),
                false => difference.cut_off.push(*short),
            }
        }
        Ok(Some(difference))
    }

    pub fn len(&self) -> usize {
        self.mine.len() + self.missing.len() + self.colliding.len()
    }
}

/// The items of `span` with this short id, live or not.
pub fn held(view: &View, span: &Span, short: &ShortId) -> Result<Vec<Item>> {
    Ok(view.items_named(short)?.into_iter().filter(|item| span.contains(&item.address)).collect())
}

/// Whether a live item of `span` has this short id.
pub fn is_item(view: &View, span: &Span, short: &ShortId) -> Result<bool> {
    held(view, span, short)?.last().map_or(Ok(false), |item| is_live(view, item))
}

fn is_live(view: &View, item: &Item) -> Result<bool> {
    Ok(view.first_revoked(&address::chain_at(&item.address))?.is_none())
}
