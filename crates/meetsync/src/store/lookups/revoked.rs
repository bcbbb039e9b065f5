//! Goes through all the revoked keys, in the index alone.

use crate::fact::{Key, Role};
use crate::store::Item;
use crate::store::address::Span;
use crate::store::error::Result;
use crate::store::index::entry::successor;
use crate::store::index::schema;
use crate::store::log::Record;
use crate::store::view::View;

const MARKERS_AT_ONCE: usize = 4096;

impl View {
    /// Whether `record` is a **quiet** revocation. Such a revocation is in force, but does not count as held: it is not
    /// listed, and is not offered to peers if an enrollment of its key came first. It may be a thief's junk. Once its
    /// key has a live enrollment, the revocation is added again.
    pub fn is_quiet(&self, record: &Record) -> Result<bool> {
        Ok(record.pending && record.fact.via().is_none() && self.get(&record.fact.id())?.is_none())
    }

    /// Whether the quiet revocation of `key` in `record` came before any enrollment of that key, as it does when it
    /// comes from a full subtree. A refused thief can plant only revocations of keys that are enrolled already.
    pub fn came_unenrolled(&self, key: &Key, record: &Record) -> Result<bool> {
        Ok(record.is_excess || self.first_enrollment(key)?.is_none_or(|link| record.at < link.at))
    }

    /// Visits the revoked keys in ascending order.
    pub fn visit_revoked(&self, mut visit: impl FnMut(Key)) -> Result<()> {
        let mut scan = self.index.scan(&schema::revocations())?;
        while let Some(key) = scan.rest().and_then(|(key, _)| key.first_chunk().copied()) {
            visit(Key(key));
            scan.advance()?;
        }
        Ok(())
    }

    /// Visits the first bytes of each key that is enrolled as a subkey, in ascending order, with whether it is revoked.
    pub(crate) fn visit_subkeys(&self, mut visit: impl FnMut([u8; 8], bool)) -> Result<()> {
        let mut enrolled = self.index.scan(&schema::enrollments())?;
        let mut revoked = self.index.scan(&schema::revocations())?;
        while let Some((start, role)) = enrolled.rest().and_then(|(fields, _)| fields.split_first_chunk()) {
            if role != [Role::Subkey as u8] {
                enrolled.advance()?;
                continue;
            }
            while revoked.rest().is_some_and(|(key, _)| *key < start[..]) {
                revoked.advance()?;
            }
            visit(*start, revoked.rest().is_some_and(|(key, _)| key.starts_with(start)));
            enrolled.skip_group(size_of::<[u8; 8]>())?;
        }
        Ok(())
    }

    /// The first bytes of the sponsors of the keys that `author` has revoked from above those sponsors, the latest first.
    /// It goes through the `most` such revocations.
    pub(crate) fn sponsors_passed_over_by(&self, author: &Key, most: usize) -> Result<Vec<[u8; 8]>> {
        let (mut scan, mut sponsors) =
            (self.index.scan(&schema::revoked_from_above().with(author))?, Vec::new());
        for _ in 0..most {
            let Some(sponsor) = scan.rest().and_then(|(fields, _)| fields.last_chunk()) else { break };
            if sponsors.last() != Some(sponsor) {
                sponsors.push(*sponsor);
            }
            scan.advance()?;
        }
        Ok(sponsors)
    }

    /// The first few live markers of `span`. `span` is changed to begin behind them.
    pub fn next_markers(&self, span: &mut Span) -> Result<Vec<Item>> {
        let marks = self.items(span, MARKERS_AT_ONCE)?;
        if let Some(last) = marks.last() {
            span.start = successor(&last.address);
        }
        Ok(marks)
    }
}
