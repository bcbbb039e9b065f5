//! Looking pending facts up by what they wait for. Their entries stay after that has come.

use std::collections::HashSet;

use itertools::Itertools;

use super::error::Result;
use super::index::entry::{Entry, SHORT_BYTES, Table};
use super::log::Record;
use super::view::View;
use crate::fact::{Fact, FactId};

impl View {
    /// Whether any fact has ever been pending.
    pub fn has_waiting(&self) -> Result<bool> {
        Ok(self.index.scan(&Entry::of(Table::Waiting))?.entry().is_some())
    }

    /// The facts that were pending for want of `missing`.
    pub fn waiting_for(&self, missing: &FactId) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(Entry::of(Table::Waiting).id(missing))
    }

    /// The pending facts for which one that they lacked has come. Some are invalid, or lack a second.
    pub fn overdue(&self) -> Result<Vec<Fact>> {
        let mut facts = Vec::new();
        let mut scan = self.index.scan(&Entry::of(Table::Waiting))?;
        while let Some((fields, at)) = scan.rest() {
            if self.with_id_prefix(&fields[..SHORT_BYTES.min(fields.len())])?.next().transpose()?.is_none() {
                scan.skip_group(SHORT_BYTES)?;
                continue;
            }
            let fact = self.read(at)?.fact;
            facts.extend(self.get(&fact.id())?.is_none().then_some(fact));
            scan.advance()?;
        }
        Ok(facts)
    }

    /// Whether `fact`, which lacks `missing`, is stored as pending.
    pub fn is_waiting(&self, fact: &Fact, missing: &FactId) -> Result<bool> {
        let listed = self.listed(Entry::of(Table::Waiting).id(missing).id(&fact.id()))?;
        listed.process_results(|mut records| records.any(|record| record.fact == *fact))
    }

    pub fn pending_count(&self) -> Result<usize> {
        let mut pending = HashSet::new();
        let mut scan = self.index.scan(&Entry::of(Table::Waiting))?;
        while let Some((fields, _)) = scan.rest() {
            let missing = fields[..SHORT_BYTES.min(fields.len())].to_vec();
            if self.with_id_prefix(&missing)?.next().transpose()?.is_some() {
                scan.skip_group(SHORT_BYTES)?;
            }
            while scan.rest().is_some_and(|(fields, _)| fields.starts_with(&missing)) {
                pending.extend(scan.next_position()?);
            }
        }
        Ok(pending.len())
    }
}
