//! Looks up pending facts by the `via` that they wait for. Their index entries remain after it has arrived.

use std::collections::BTreeMap;

use itertools::Itertools;

use crate::fact::{Fact, FactId, Key};
use crate::store::error::{Result, StoreError};
use crate::store::index::{SHORT_BYTES, schema};
use crate::store::log::{Position, Record};
use crate::store::view::View;

impl View {
    /// Whether any fact has ever been pending.
    pub fn has_waiting(&self) -> Result<bool> {
        Ok(self.index.scan(&schema::pending())?.entry().is_some())
    }

    /// The facts that were pending because `missing` had not arrived.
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

    /// As [`Self::overdue`], but at most about `most_bytes` of facts, from the index entry `from` on. It also returns
    /// the entry at which to go on.
    pub fn overdue_from(&self, from: &[u8], most_bytes: usize) -> Result<(Vec<Fact>, Option<Vec<u8>>)> {
        /// Entries of facts that were released long ago take time to read too, so their number is bounded as well.
        const MOST_ENTRIES: usize = 4096;
        let (mut facts, mut bytes, mut entries) = (Vec::new(), 0, 0);
        let mut scan = self.index.scan(&schema::pending())?;
        scan.skip_to(from)?;
        while let Some((fields, at)) = scan.rest().filter(|_| bytes < most_bytes && entries < MOST_ENTRIES) {
            entries += 1;
            if !self.may_have_come(fields)? {
                scan.skip_group(size_of::<FactId>())?;
                continue;
            }
            if let Some(fact) = self.unless_released(fields, at)? {
                bytes += fact.bytes().len();
                facts.push(fact);
            }
            scan.advance()?;
        }
        Ok((facts, scan.entry().map(<[u8]>::to_vec)))
    }

    /// The fact of this entry, unless it is held as valid by now. A bad sector under a fact that was released long ago
    /// must not stop every answer. So if a record cannot be read, the index decides whether it was released.
    fn unless_released(&self, fields: &[u8], at: Position) -> Result<Option<Fact>> {
        let unless_held =
            self.read(at).and_then(|Record { fact, .. }| Ok(self.get(&fact.id())?.is_none().then_some(fact)));
        match unless_held {
            Err(StoreError::Io(_)) if self.seems_released(fields, at)? => Ok(None),
            unless_held => unless_held,
        }
    }

    /// Whether a later record is in force that fits this entry as far as it can be read.
    fn seems_released(&self, fields: &[u8], at: Position) -> Result<bool> {
        let Some((via, rest)) = fields.split_first_chunk() else { return Ok(false) };
        let Some((id, author)) = rest.split_at_checked(SHORT_BYTES) else { return Ok(false) };
        let fits = |fact: Fact| {
            fact.id().0.starts_with(id) && fact.via() == Some(FactId(*via)) && fact.author().0 == author
        };
        let mut scan = self.index.scan(&schema::ids().starting_with(id))?;
        while let Some((is_marker, later)) = scan.rest() {
            if is_marker.is_empty() && later > at {
                match self.read(later) {
                    Err(StoreError::Io(_)) => return Ok(true),
                    read => {
                        if fits(read?.fact) {
                            return Ok(true);
                        }
                    }
                }
            }
            scan.advance()?;
        }
        Ok(false)
    }

    /// Whether a fact may be overdue for an enrollment that has come since the log ended at `cursor`. It may if this log
    /// did not give that cursor, or if what follows it is more than `most_bytes` or cannot be read.
    pub fn may_have_overdue_since(&self, cursor: u64, most_bytes: u64) -> Result<bool> {
        match self.look_for_overdue_since(cursor, most_bytes) {
            Err(StoreError::Io(_)) => Ok(true),
            found => found,
        }
    }

    fn look_for_overdue_since(&self, cursor: u64, most_bytes: u64) -> Result<bool> {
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

    /// How many facts are pending. After damage they can be most of the store. The count is only for display, so a
    /// record that cannot be read does not make it fail.
    pub fn count_pending(&self) -> Result<usize> {
        let mut count = 0;
        self.visit_pending(Self::may_have_come, |_, _| count += 1).map(|()| count)
    }

    pub fn for_each_pending(&self, visit: impl FnMut(Position, Key)) -> Result<()> {
        self.visit_pending(Self::has_come, visit)
    }

    fn visit_pending(
        &self,
        has_come: fn(&Self, &[u8]) -> Result<bool>,
        mut visit: impl FnMut(Position, Key),
    ) -> Result<()> {
        let mut scan = self.index.scan(&schema::pending())?;
        while let Some((fields, _)) = scan.rest() {
            let missing = fields[..size_of::<FactId>().min(fields.len())].to_vec();
            if has_come(self, &missing)? {
                scan.skip_group(missing.len())?;
            }
            while let Some((fields, at)) = scan.rest().filter(|(fields, _)| fields.starts_with(&missing)) {
                fields.last_chunk().into_iter().for_each(|author| visit(at, Key(*author)));
                scan.advance()?;
            }
        }
        Ok(())
    }

    /// As [`Self::has_come`], but also if the index has such an id and its record cannot be read.
    fn may_have_come(&self, fields: &[u8]) -> Result<bool> {
        match self.has_come(fields) {
            Err(StoreError::Io(_)) => {
                Ok(self.index.scan(&schema::ids().starting_with(fields))?.entry().is_some())
            }
            has_come => has_come,
        }
    }

    /// Whether the fact that this entry waited for is now held.
    fn has_come(&self, fields: &[u8]) -> Result<bool> {
        let Some(via) = fields.first_chunk().copied().map(FactId) else { return Ok(false) };
        Ok(via == self.network || self.get(&via)?.is_some())
    }
}
