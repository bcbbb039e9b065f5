//! Lists the trusted keys of a span, a bounded stretch at a time.

use crate::fact::Key;
use crate::fact::subtree::Subtree;
use crate::store::address;
use crate::store::address::{Address, Span, Spans, Tier};
use crate::store::error::Result;
use crate::store::index::entry::{Posting, successor};
use crate::store::index::schema;
use crate::store::log::Position;
use crate::store::view::View;

impl View {
    /// Adds the keys that are not revoked and have a live enrollment in `span`, as far as the `steps` last, and returns
    /// the address that they reach. One step passes a whole cut-off subtree, or all of one key's rosters or junk.
    pub fn add_trusted_keys(&self, keys: &mut Vec<Key>, span: &Span, steps: &mut usize) -> Result<Address> {
        let mut enrollments = Vec::new();
        let reached = self.add_live_enrollments(&mut enrollments, span, steps)?;
        keys.extend(self.unrevoked_keys(&enrollments)?);
        Ok(reached)
    }

    /// All such keys in `spans`, if the `steps` last. If they do not, no enrollment is read from the log.
    pub(crate) fn all_trusted_keys(&self, spans: &Spans, mut steps: usize) -> Result<Option<Vec<Key>>> {
        let mut enrollments = Vec::new();
        for span in spans.iter() {
            if self.add_live_enrollments(&mut enrollments, span, &mut steps)? < span.end {
                return Ok(None);
            }
        }
        self.unrevoked_keys(&enrollments).map(Some)
    }

    fn unrevoked_keys(&self, enrollments: &[Position]) -> Result<Vec<Key>> {
        let mut keys = Vec::new();
        for at in enrollments {
            if let Some(key) = self.read(*at)?.fact.subject() {
                keys.extend((!self.is_revoked(&key)?).then_some(key));
            }
        }
        Ok(keys)
    }

    fn add_live_enrollments(
        &self,
        found: &mut Vec<Position>,
        span: &Span,
        steps: &mut usize,
    ) -> Result<Address> {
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
                    found.push(posting.at);
                    live = chain;
                    successor(address)
                }
            };
            scan.skip_to(&schema::items().with(&reached))?;
        }
        Ok(reached.min(span.end.clone()))
    }
}
