//! Looks up pending facts by the `via` that they wait for. Their index entries remain after it has arrived.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::error::Result;
use super::index::schema;
use super::log::{Position, Record};
use super::view::View;
use crate::fact::{Fact, FactId, Key};

impl View {
    /// Whether any fact has ever been pending.
    pub fn has_waiting(&self) -> Result<bool> {
        Ok(self.index.scan(&schema::pending())?.entry().is_some())
    }

    /// The facts that were pending for want of `missing`.
    pub fn waiting_for(&self, missing: &FactId) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(schema::pending().with(missing))
    }

    /// The pending facts whose `via` has arrived. Some may be invalid.
    pub fn overdue(&self) -> Result<Vec<Fact>> {
        let (mut facts, mut next) = self.overdue_from(&[], usize::MAX)?;
        while let Some(from) = next {
            let more;
            (more, next) = self.overdue_from(&from, usize::MAX)?;
            facts.extend(more);
        }
        Ok(facts)
    }

    /// At most about `most_bytes` of them, from the index entry `from` on, and the entry at which to go on.
    pub fn overdue_from(&self, from: &[u8], most_bytes: usize) -> Result<(Vec<Fact>, Option<Vec<u8>>)> {
        /// Those that were released long ago take time too.
        const MOST_ENTRIES: usize = 4096;
        let (mut facts, mut bytes, mut entries) = (Vec::new(), 0, 0);
        let mut scan = self.index.scan(&schema::pending())?;
        scan.skip_to(from)?;
        while let Some((fields, at)) = scan.rest().filter(|_| bytes < most_bytes && entries < MOST_ENTRIES) {
            entries += 1;
            if !self.has_come(fields)? {
                scan.skip_group(size_of::<FactId>())?;
                continue;
            }
            let fact = self.read(at)?.fact;
            if self.get(&fact.id())?.is_none() {
                bytes += fact.bytes().len();
                facts.push(fact);
            }
            scan.advance()?;
        }
        Ok((facts, scan.entry().map(<[u8]>::to_vec)))
    }

    /// Whether a fact may be overdue for an enrollment that has come since the log ended at `cursor`. It may if this log
    /// did not give that cursor, or if more than `most_bytes` follow it.
    pub fn may_have_overdue_since(&self, cursor: u64, most_bytes: u64) -> Result<bool> {
        let Some(start) = self.position_of(cursor)?.filter(|start| self.end - start <= most_bytes) else {
            return Ok(true);
        };
        for record in self.records_from(start) {
            let Record { fact, pending, .. } = record?;
            if !pending && fact.as_enrollment().is_some() {
                for waiting in self.waiting_for(&fact.id())? {
                    if self.get(&waiting?.fact.id())?.is_none() {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Whether `fact`, which lacks `missing`, is stored as pending.
    pub fn is_waiting(&self, fact: &Fact, missing: &FactId) -> Result<bool> {
        let listed = self.listed(schema::pending().with(missing).with(&fact.id()))?;
        listed.process_results(|mut records| records.any(|record| record.fact == *fact))
    }

    /// The facts that still wait: where each is, and its author.
    pub fn pending(&self) -> Result<BTreeMap<Position, Key>> {
        let mut pending = BTreeMap::new();
        self.for_each_pending(|at, author| _ = pending.insert(at, author)).map(|()| pending)
    }

    /// After damage they can be most of the store.
    pub fn count_pending(&self) -> Result<usize> {
        let mut count = 0;
        self.for_each_pending(|_, _| count += 1).map(|()| count)
    }

    pub fn for_each_pending(&self, mut visit: impl FnMut(Position, Key)) -> Result<()> {
        let mut scan = self.index.scan(&schema::pending())?;
        while let Some((fields, _)) = scan.rest() {
            let missing = fields[..size_of::<FactId>().min(fields.len())].to_vec();
            if self.has_come(&missing)? {
                scan.skip_group(missing.len())?;
            }
            while let Some((fields, at)) = scan.rest().filter(|(fields, _)| fields.starts_with(&missing)) {
                fields.last_chunk().into_iter().for_each(|author| visit(at, Key(*author)));
                scan.advance()?;
            }
        }
        Ok(())
    }

    /// Whether the fact that this entry waited for is now held.
    fn has_come(&self, fields: &[u8]) -> Result<bool> {
        let Some(via) = fields.first_chunk().copied().map(FactId) else { return Ok(false) };
        Ok(via == self.network || self.get(&via)?.is_some())
    }
}
