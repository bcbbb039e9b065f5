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
            Some(end) if !record.pending => PackedRecord::of(&fact, at, &CardsBefore { view: self, end })?,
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

    pub(super) fn cards_of(&self, keys: &[Key]) -> Result<Vec<Option<Position>>> {
        let mut cards = self.log.cards.of(keys);
        for (key, unknown) in keys.iter().zip(&mut cards).filter(|(_, card)| card.is_none()) {
            if let Some(Form::Signer(card)) = self.first_as_member(key)?.map(|record| record.form) {
                *unknown = Some(card);
                self.log.cards.extend(self.is_written(card).then_some((*key, card)));
            }
        }
        Ok(cards)
    }

    /// Whether a position is already in the log. Nothing else may be cached, since a transaction can still
    /// fail.
    pub(super) fn is_written(&self, at: Position) -> bool {
        self.staged.first().is_none_or(|first| at < first.record.at)
    }
}

struct CardsBefore<'a> {
    view: &'a View,
    end: Position,
}

impl EarlierRecords for CardsBefore<'_> {
    type Error = StoreError;

    fn via(&self, fact: &Fact) -> Result<Option<Record>> {
        let via = fact.via().filter(|via| *via != self.view.network);
        let link = via.map(|via| self.view.link(&via)).transpose()?.flatten();
        Ok(link.filter(|link| link.at < self.end).map(|link| link.record()))
    }

    fn cards_of(&self, roster: &Fact, members: &[Key]) -> Result<Vec<Option<Position>>> {
        let known = self.view.looked_up.as_ref().and_then(|found| found.cards.get(&roster.id()).cloned());
        let cards = known.map_or_else(|| self.view.cards_of(members), Ok)?;
        Ok(cards.into_iter().map(|card| card.filter(|card| *card < self.end)).collect())
    }
}
