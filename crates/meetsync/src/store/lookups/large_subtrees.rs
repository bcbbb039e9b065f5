//! Finds the children of a subtree that hold many bytes, without visiting the others.
//!
//! A thief can have any number of children, but only a few large ones. So the search halves the range of their keys,
//! and passes over each half that costs too little.

use crate::fact::Key;
use crate::fact::subtree::Subtree;
use crate::store::address;
use crate::store::address::{Span, Tier};
use crate::store::error::Result;
use crate::store::index::entry::Posting;
use crate::store::sums::Counts;
use crate::store::view::View;

impl View {
    /// The subtrees just below `parent` that cost at least `least` bytes, live or not.
    pub fn large_children(&self, parent: &Subtree, least: u64) -> Result<Vec<Subtree>> {
        // Ranges of the first 16 bytes of a key, which nobody can make two keys share.
        let (mut ranges, mut large) = (vec![(0, u128::MAX)], Vec::new());
        while let Some((first, last)) = ranges.pop() {
            let spans = [Tier::Members, Tier::Rest].map(|tier| children(tier, parent, first, last));
            let mut counts = Counts::default();
            spans.iter().try_for_each(|span| self.index.add_to(&mut counts, span, &Counts::default()))?;
            if counts.cost < least {
                continue;
            }
            let Some(child) = self.child_in(&spans, parent)? else { continue };
            if first == last || self.cost_of_subtree(&child)? == counts.cost {
                large.push(child);
            } else {
                let middle = first.midpoint(last);
                ranges.extend([(middle + 1, last), (first, middle)]);
            }
        }
        Ok(large)
    }

    /// Any child of `parent` that has an entry in `spans`.
    fn child_in(&self, spans: &[Span], parent: &Subtree) -> Result<Option<Subtree>> {
        for span in spans {
            let scan = self.index.scan_items(&span.start)?;
            if let Some((address, _)) = scan.entry().and_then(Posting::parse)
                && *address < *span.end
            {
                return Ok(address::chain_at(address).get(parent.len()).map(|key| parent.child(*key)));
            }
        }
        Ok(None)
    }
}

/// The subtrees of the children whose keys begin with a number from `first` to `last`.
fn children(tier: Tier, parent: &Subtree, first: u128, last: u128) -> Span {
    let subtree = |start: u128, rest: u8| {
        let key = Key(std::array::from_fn(|at| start.to_be_bytes().get(at).copied().unwrap_or(rest)));
        tier.subtree(&parent.child(key))
    };
    subtree(first, 0).start..subtree(last, u8::MAX).end
}
