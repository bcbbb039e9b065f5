//! Goes through all the revoked keys, in the index alone.

use super::Item;
use super::address::{self, Span, Tier};
use super::error::Result;
use super::index::entry::successor;
use super::index::schema;
use super::view::View;
use crate::fact::{Key, Role};

const MARKS_AT_ONCE: usize = 4096;

impl View {
    /// Visits the revoked keys that begin with one of `first_bytes`. Both are in ascending order.
    pub fn visit_revoked(
        &self,
        first_bytes: impl IntoIterator<Item = u8>,
        mut visit: impl FnMut(Key),
    ) -> Result<()> {
        let mut scan = self.index.scan(&schema::revocations())?;
        for first in first_bytes {
            scan.skip_to(&schema::revocations().starting_with(&[first]))?;
            while let Some(key) = scan.rest().and_then(|(key, _)| key.first_chunk().copied())
                && key[0] == first
            {
                visit(Key(key));
                scan.advance()?;
            }
        }
        Ok(())
    }

    /// The first few live marks of `span`, which then begins behind them.
    pub fn next_marks(&self, span: &mut Span) -> Result<Vec<Item>> {
        let marks = self.items(span, MARKS_AT_ONCE)?;
        if let Some(last) = marks.last() {
            span.start = successor(&last.address);
        }
        Ok(marks)
    }

    /// The revoked keys that have no live mark: those with no live enrollment, and any that the backlog has yet to mark.
    pub fn revoked_without_marks(&self) -> Result<Vec<Key>> {
        let mut keys = Vec::new();
        self.visit_revoked(0..=u8::MAX, |key| keys.push(key))?;
        let mut is_marked = vec![false; keys.len()];
        for mut span in [Tier::RevokedMembers.span(), Tier::RevokedSubkeys.span()] {
            while let marks @ [_, ..] = &self.next_marks(&mut span)?[..] {
                for mark in marks {
                    let sponsor = address::chain_at(&mark.address);
                    if !self.has_exact_sums() && self.first_revoked(&sponsor)?.is_some() {
                        continue;
                    }
                    // An address has only the first bytes of the key, which a thief can match.
                    let start = address::marked_at(&mark.address);
                    let first = keys.partition_point(|key| key.0[..] < *start);
                    for place in (first..keys.len()).take_while(|place| keys[*place].0.starts_with(start)) {
                        let is_its_mark = |role| address::mark_id(&sponsor, role, &keys[place]) == mark.id;
                        is_marked[place] |=
                            [Role::Subkey, Role::Device, Role::Admin].into_iter().any(is_its_mark);
                    }
                }
            }
        }
        Ok(keys.into_iter().zip(is_marked).filter(|(_, is_marked)| !is_marked).map(|(key, _)| key).collect())
    }
}
