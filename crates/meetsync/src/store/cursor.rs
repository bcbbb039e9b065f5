//! A **cursor**: a position in the log as callers get it, with a checksum of the history that led there.
//!
//! Facts come in few sizes, so after a wipe or a restore a record often ends at the same position again. And a repair
//! can bring facts into force that lie before a position. Without the checksum, either would make a caller skip facts.
//!
//! A start builds the log's tail afresh, with other nonces and positions. So a caller's cursor into the tail counts the
//! records since the durable end instead, and its checksum covers their facts.

use super::error::Result;
use super::log::Position;
use super::view::View;

/// The position is in the bits above these, so that cursors rise with the log, and stay below 2^63.
const CHECK_BITS: u32 = 24;
/// The most records that a cursor into the tail can count. Each record has a signature, so no other record ends within
/// this many bytes of its start.
const MOST_COUNTED: u64 = 64;

impl View {
    /// Where the log's tail begins, which is only in memory so far.
    pub fn durable_end(&self) -> Position {
        self.log.tail_start().map_or(self.end, |start| start.min(self.end))
    }

    /// The cursor for a position at which a record ends. Zero is the start of every log.
    pub fn cursor_at(&self, at: Position) -> Result<u64> {
        if at == 0 {
            return Ok(0);
        }
        Ok(cursor_of(at, &self.history(at)?))
    }

    /// The counting form of a cursor into the tail, if it has one.
    pub fn lasting_cursor(&self, cursor: u64) -> Result<Option<u64>> {
        let (start, at) = (self.durable_end(), cursor >> CHECK_BITS);
        if at <= start || self.position_of(cursor)?.is_none() {
            return Ok(None);
        }
        Ok(self.cursors_counted_from(start)?.into_iter().find(|(_, end)| *end == at).map(|(it, _)| it))
    }

    /// The position that `cursor` stands for. `None` if this log did not give that cursor.
    pub fn position_of(&self, cursor: u64) -> Result<Option<Position>> {
        let at = cursor >> CHECK_BITS;
        let is_known = at <= self.end
            && self.cursor_at(at)? == cursor
            && ([0, self.end].contains(&at) || self.log.is_boundary(at, self.end)?);
        Ok(is_known.then_some(at))
    }

    /// As [`Self::position_of`], for a caller's cursor, which may have the counting form.
    pub fn position_of_lasting(&self, cursor: u64) -> Result<Option<Position>> {
        let (at, mut found) = (cursor >> CHECK_BITS, self.position_of(cursor)?);
        let mut starts = at.saturating_sub(MOST_COUNTED)..at;
        while found.is_none()
            && let Some(start) = starts.next_back()
        {
            found = self
                .cursors_counted_from(start)?
                .into_iter()
                .find(|(it, _)| *it == cursor)
                .map(|(_, end)| end);
        }
        Ok(found)
    }

    /// For each of the first records from `start` on, the cursor that counts up to it, and where it ends.
    fn cursors_counted_from(&self, start: Position) -> Result<Vec<(u64, Position)>> {
        if start >= self.end {
            return Ok(Vec::new());
        }
        let (mut history, mut end, mut cursors) = (self.history(start)?, start, Vec::new());
        for count in 1..=MOST_COUNTED {
            let Some(record) = self.log.record_starting_at(end)?.filter(|_| end < self.end) else { break };
            history.update(&record.fact.id().0).update(&[record.pending.into()]);
            end = record.end();
            cursors.push((cursor_of(start + count, &history), end));
        }
        Ok(cursors)
    }

    /// Stands for the whole log, as far as its last checksum tells it from other logs of the same length.
    pub(crate) fn history_digest(&self) -> Result<[u8; 32]> {
        Ok(self.history(self.end)?.update(&self.end.to_le_bytes()).finalize().into())
    }

    fn history(&self, at: Position) -> Result<blake3::Hasher> {
        let mut history = blake3::Hasher::new();
        if at > 0 {
            // That record's checksum covers its nonce, so no other history has it.
            history.update(&self.log.last_checksum_before(at)?);
        }
        history.update(&self.rebuilt_at.to_le_bytes());
        Ok(history)
    }
}

fn cursor_of(at: Position, history: &blake3::Hasher) -> u64 {
    let [a, b, c, ..] = *history.finalize().as_bytes();
    at << CHECK_BITS | u64::from(u32::from_le_bytes([a, b, c, 0]))
}
