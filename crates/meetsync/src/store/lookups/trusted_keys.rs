//! Lists the trusted keys of a span, a bounded stretch at a time.

use crate::fact::Key;
use crate::store::address;
use crate::store::address::{Address, Span, Tier};
use crate::store::error::Result;
use crate::store::index::entry::{Posting, successor};
use crate::store::index::schema;
use crate::store::subtree::Subtree;
use crate::store::view::View;

impl View {
    /// Adds the keys that are not revoked and have a live enrollment in `span`, as far as the `steps` last, and returns
    /// the address that they reach. One step passes a whole cut-off subtree, or all of one key's rosters or junk.
    pub fn add_trusted_keys(&self, keys: &mut Vec<Key>, span: &Span, steps: &mut usize) -> Result<Address> {
        let mut scan = self.index.scan_items(&span.start)?;
        let (mut reached, mut live) = (span.start.clone(), Subtree::default());
        while let Some(left) = steps.checked_sub(1) {
            *steps = left;
            let entry = scan.entry().and_then(Posting::parse).filter(|(address, _)| **address < *span.end);
            let Some((address, posting)) = entry else { return Ok(span.end.clone()) };
            let chain = address::chain_at(address);
            let cut = if chain == live { None } else { self.first_revoked(&chain)? };
            reached = match cut {
                Some(cut) => Tier::of(address).subtree(&chain.up_to(cut + 1)).end,
                None if address::enrolled_at(address).is_none() => address::end_of_class(address),
                None => {
                    if let Some(key) = self.read(posting.at)?.fact.subject() {
                        keys.extend((!self.is_revoked(&key)?).then_some(key));
                    }
                    live = chain;
                    successor(address)
                }
            };
            scan.skip_to(&schema::items().with(&reached))?;
        }
        Ok(reached.min(span.end.clone()))
    }
}
