//! Stages records: packs each against what the view already holds, and gives it its position at the end of
//! the log.

use super::error::{Result, StoreError};
use super::log::{EarlierRecords, Form, LogChecksum, PackedRecord, Position, Record, Staged};
use super::view::View;
use crate::fact::{Fact, Key};

impl View {
    /// Packs the next record and makes it readable. It is not yet indexed or written. It refers only to signer
    /// summaries that lie before `spared`, since each must have its spare copy on disk.
    pub(super) fn stage(&mut self, record: Record, spared: Option<Position>) -> Result<Record> {
        let (fact, at) = (record.fact.clone(), self.end);
        let packed = match spared {
            Some(end) if !record.pending => {
                PackedRecord::of(&fact, at, &SummariesBefore { view: self, end })?
            }
            _ => PackedRecord::whole(&fact),
        };
        let staged = Staged::new(Record { at, ..record }, &packed, &self.nonce_key);
        let record = staged.record.clone();
        self.staged.push(staged);
        Ok(record)
    }

    /// Takes all staged records, with their bytes as one commit. The bytes must be written before any of
    /// these records is read again.
    pub(super) fn take_staged(&mut self, log_checksum: &mut LogChecksum) -> (Vec<Record>, Vec<u8>) {
        self.end_commit();
        let mut bytes = Vec::new();
        self.staged.iter().for_each(|staged| staged.write(log_checksum, &mut bytes));
        (std::mem::take(&mut self.staged).into_iter().map(|staged| staged.record).collect(), bytes)
    }

    /// Marks the last staged record as the end of a commit.
    pub(super) fn end_commit(&mut self) {
        self.end = self.staged.last_mut().map(Staged::end_commit).unwrap_or(self.end);
    }

    pub(super) fn summaries_of(&self, keys: &[Key]) -> Result<Vec<Option<Position>>> {
        let mut summaries = self.log.summaries.of(keys);
        for (key, unknown) in keys.iter().zip(&mut summaries).filter(|(_, summary)| summary.is_none()) {
            if let Some(Form::Signer(summary)) = self.first_as_member(key)?.map(|record| record.form) {
                *unknown = Some(summary);
                self.log.summaries.extend(self.is_written(summary).then_some((*key, summary)));
            }
        }
        Ok(summaries)
    }

    /// Whether a position is already in the log. Nothing else may be cached, since a transaction can still
    /// fail.
    pub(super) fn is_written(&self, at: Position) -> bool {
        self.staged.first().is_none_or(|first| at < first.record.at)
    }
}

struct SummariesBefore<'a> {
    view: &'a View,
    end: Position,
}

impl EarlierRecords for SummariesBefore<'_> {
    type Error = StoreError;

    fn via(&self, fact: &Fact) -> Result<Option<Record>> {
        let via = fact.via().filter(|via| *via != self.view.network);
        let link = via.map(|via| self.view.link(&via)).transpose()?.flatten();
        Ok(link.filter(|link| link.at < self.end).map(|link| link.record()))
    }

    fn summaries_of(&self, roster: &Fact, members: &[Key]) -> Result<Vec<Option<Position>>> {
        let known = self.view.looked_up.as_ref().and_then(|found| found.summaries.get(&roster.id()).cloned());
        let summaries = known.map_or_else(|| self.view.summaries_of(members), Ok)?;
        Ok(summaries.into_iter().map(|summary| summary.filter(|summary| *summary < self.end)).collect())
    }
}
