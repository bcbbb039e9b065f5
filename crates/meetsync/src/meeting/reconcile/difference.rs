//! Works out how two sides' items in a span differ, from a sketch or from a list.

use std::collections::HashSet;

use itertools::Itertools;

use crate::meeting::codec::{ShortId, in_only_one, short};
use crate::store::address::{self, Span};
use crate::store::sums::{Sketch, Sum};
use crate::store::{Item, Named, Result, Subtree, View};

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
        Self::default().corrected(view, span, theirs, guess)
    }

    /// The same, for a guess that has these hints too, besides those that turned out to be this side's.
    pub fn corrected(
        &self,
        view: &View,
        span: &Span,
        theirs: &Sketch,
        guess: &[ShortId],
    ) -> Result<Option<Self>> {
        let hints = || self.missing.iter().chain(&self.cut_off);
        let mut differing = hints().chain(guess).copied().unique().collect_vec();
        if theirs.cells() > 0 {
            let mut sketch = view.sum(span, &Sketch::empty(theirs.cells()))?;
            sketch.subtract(theirs);
            sketch.toggle_all(differing.iter().copied().map(u64::from_be_bytes));
            let Some(corrections) = sketch.decode() else { return Ok(None) };
            differing = in_only_one(&differing, &corrections.into_iter().map(u64::to_be_bytes).collect_vec());
        }
        let hinted: HashSet<&ShortId> = hints().collect();
        let (right, others): (Vec<_>, Vec<_>) =
            differing.into_iter().partition(|short| hinted.contains(short));
        let (mut difference, cut_off) =
            (Self::of(view, span, &others)?, HashSet::<_>::from_iter(&self.cut_off));
        for short in right {
            if cut_off.contains(&short) { &mut difference.cut_off } else { &mut difference.missing }
                .push(short);
        }
        Ok(Some(difference))
    }

    /// Sorts `shorts` by what this side holds of them.
    pub fn of(view: &View, span: &Span, shorts: &[ShortId]) -> Result<Self> {
        let Named { mut items, others, is_exhaustive } = view.newest_named(span, shorts)?;
        let (mut difference, mut live_chain) = (Self::default(), Subtree::default());
        if is_exhaustive {
            difference.missing = others;
        } else if !others.is_empty() {
            let probed = view.probed_for(&others)?;
            for short in others {
                match held(&probed, span, &short)?.pop() {
                    Some(item) => items.push(item),
                    None => difference.missing.push(short),
                }
            }
        }
        // Neighbours share most of their chains.
        items.sort_by(|a, b| a.address.cmp(&b.address));
        for item in items {
            let chain = address::chain_at(&item.address);
            let shared = chain.iter().zip(live_chain.iter()).take_while(|(a, b)| a == b).count();
            if view.first_revoked(&chain[shared..])?.is_some() {
                difference.cut_off.push(short(&item.id));
            } else {
                live_chain = chain;
                difference.mine.push(item);
            }
        }
        Ok(difference)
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
        let unknown = theirs.iter().copied().unique().filter(|short| !ours.contains(short)).collect_vec();
        let Self { mine: unlisted, missing, mut cut_off, colliding } = Self::of(view, span, &unknown)?;
        cut_off.extend(unlisted.iter().map(|item| short(&item.id)));
        Ok(Some(Self { mine, missing, cut_off, colliding }))
    }

    pub fn memory_bytes(&self) -> usize {
        let addresses: usize = self.mine.iter().map(|item| item.address.capacity()).sum();
        let shorts = self.missing.capacity() + self.cut_off.capacity() + self.colliding.capacity();
        self.mine.capacity() * size_of::<Item>() + addresses + shorts * size_of::<ShortId>()
    }

    pub fn len(&self) -> usize {
        self.mine.len() + self.missing.len() + self.colliding.len()
    }
}

/// The items of `span` with this short id, live or not.
pub fn held(view: &View, span: &Span, short: &ShortId) -> Result<Vec<Item>> {
    Ok(view.items_named(short)?.into_iter().filter(|item| span.contains(&item.address)).collect())
}
