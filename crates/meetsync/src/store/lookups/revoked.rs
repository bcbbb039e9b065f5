//! Goes through all the revoked keys, in the index alone.

use crate::fact::{Key, Role};
use crate::store::address::{Span, Tier};
use crate::store::error::Result;
use crate::store::index::entry::successor;
use crate::store::index::schema;
use crate::store::log::Record;
use crate::store::view::View;
use crate::store::{Item, address};

const MARKS_AT_ONCE: usize = 4096;

impl View {
    /// A **quiet** revocation is in force, but is not held: it is neither listed nor offered. It may be a thief's junk, and
    /// matters to no peer until its key has a live enrollment. It is then added again.
    pub fn is_quiet(&self, record: &Record) -> Result<bool> {
        Ok(record.pending && record.fact.via().is_none() && self.get(&record.fact.id())?.is_none())
    }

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
}

/// Finds the revoked keys that have no live mark: those with no live enrollment, and any that the backlog has yet to mark.
/// It works in pieces, all in one view.
pub struct UnmarkedSearch {
    /// In ascending order, each with whether its mark has been seen.
    keys: Vec<(Key, bool)>,
    /// The keys are gathered first, from here on.
    next_key: Option<Key>,
    marks: Vec<Span>,
}

impl Default for UnmarkedSearch {
    fn default() -> Self {
        let marks = vec![Tier::RevokedMembers.span(), Tier::RevokedSubkeys.span()];
        Self { keys: Vec::new(), next_key: Some(Key([0; 32])), marks }
    }
}

impl UnmarkedSearch {
    /// Goes through up to `most` entries, and returns the keys once it has seen all. A failure loses nothing.
    pub fn go_on(&mut self, view: &View, most: usize) -> Result<Option<Vec<Key>>> {
        if let Some(from) = self.next_key {
            return self.gather(view, from, most).map(|()| None);
        }
        let Some(mut span) = self.marks.last().cloned().filter(|_| !self.keys.is_empty()) else {
            return Ok(Some(
                self.keys.iter().filter(|(_, is_marked)| !is_marked).map(|(key, _)| *key).collect(),
            ));
        };
        let marks = view.items(&span, most)?;
        marks.iter().try_for_each(|mark| self.note_mark(view, mark))?;
        self.marks.pop();
        if let Some(last) = marks.last() {
            span.start = successor(&last.address);
            self.marks.push(span);
        }
        Ok(None)
    }

    fn gather(&mut self, view: &View, from: Key, most: usize) -> Result<()> {
        let mut scan = view.index.scan(&schema::revocations())?;
        scan.skip_to(&schema::revocations().with(&from))?;
        let mut keys = Vec::new();
        self.next_key = loop {
            match scan.rest().and_then(|(key, _)| key.first_chunk().copied()).map(Key) {
                Some(key) if keys.len() < most => keys.push((key, false)),
                next => break next,
            }
            scan.advance()?;
        };
        self.keys.extend(keys);
        Ok(())
    }

    fn note_mark(&mut self, view: &View, mark: &Item) -> Result<()> {
        let sponsor = address::chain_at(&mark.address);
        if !view.has_exact_sums() && view.first_revoked(&sponsor)?.is_some() {
            return Ok(());
        }
        // An address has only the first bytes of the key, which a thief can match.
        let start = address::marked_at(&mark.address);
        let first = self.keys.partition_point(|(key, _)| key.0[..] < *start);
        for (key, is_marked) in self.keys[first..].iter_mut().take_while(|(key, _)| key.0.starts_with(start))
        {
            let is_its_mark = |role| address::mark_id(&sponsor, role, key) == mark.id;
            *is_marked |= [Role::Subkey, Role::Device, Role::Admin].into_iter().any(is_its_mark);
        }
        Ok(())
    }
}
