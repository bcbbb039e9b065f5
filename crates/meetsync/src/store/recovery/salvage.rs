//! Reading the records of a damaged segment.
//!
//! Past damage that could not be [undone](super::restoring), nothing says where the next record begins. What looks
//! like one may lie inside a fact of a thief's. In the records of earlier formats, which have no nonce, the damage
//! need not show at all. So from the first damage or such record on, the rest of a segment is verified again.

use std::collections::VecDeque;

use itertools::Itertools;

use crate::fact::verify_on;
use crate::store::StoreOptions;
use crate::store::error::Result;
use crate::store::log::{Place, Record, Records};
use crate::store::view::View;

/// The facts that are verified together.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct Salvage<'a> {
    records: Records,
    options: &'a StoreOptions,
    may_be_damaged: bool,
    well_signed: VecDeque<Record>,
}

impl<'a> Salvage<'a> {
    pub fn new(records: Records, may_be_damaged: bool, options: &'a StoreOptions) -> Self {
        Self { records, options, may_be_damaged, well_signed: VecDeque::new() }
    }

    /// Where to go on, once all the records have been returned.
    pub fn place(&self) -> Place {
        self.records.place()
    }

    /// The next record that may be indexed in `view`, which has all the records before it.
    pub fn next(&mut self, view: &View) -> Result<Option<Record>> {
        loop {
            while let Some(record) = self.well_signed.pop_front() {
                // A pending fact is checked later, when it is released.
                let waits = record.pending && record.fact.via().is_some();
                if waits
                    || view.missing(&record.fact)?.is_some()
                    || (self.options.is_authorised)(view, &record.fact)?
                {
                    return Ok(Some(record));
                }
            }
            let Some(record) = self.records.salvage()? else { return Ok(None) };
            if self.may_be_damaged {
                self.verify_from(record, view)?;
            } else {
                self.well_signed.push_back(record);
            }
        }
    }

    fn verify_from(&mut self, first: Record, view: &View) -> Result<()> {
        let (mut bytes, mut batch) = (first.fact.bytes().len(), vec![first]);
        while bytes < BATCH_BYTES
            && let Some(record) = self.records.salvage()?
        {
            bytes += record.fact.bytes().len();
            batch.push(record);
        }
        let facts = batch.iter().map(|record| record.fact.clone()).collect_vec();
        let checked = verify_on(self.options.verify_threads, view.network(), &facts);
        self.well_signed
            .extend(batch.into_iter().zip(checked).filter_map(|(record, ok)| ok.ok().map(|_| record)));
        Ok(())
    }
}
