//! A **cursor**: a position in the log as callers get it, with a check of the history that led there.
//!
//! Facts come in few sizes, so after a wipe or a restore a record often ends at the same position again. And a repair
//! can bring facts into force that lie before it. Either would make a caller skip facts.

use super::error::Result;
use super::log::Position;
use super::view::View;

/// The position is in the bits above these, so that cursors rise with the log, and stay below 2^63.
const CHECK_BITS: u32 = 24;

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
        // That record's checksum covers its nonce, so no other history has it.
        let history = [&self.log.last_checksum_before(at)?[..], &self.rebuilt_at.to_le_bytes()].concat();
        let [a, b, c, ..] = *blake3::hash(&history).as_bytes();
        Ok(at << CHECK_BITS | u64::from(u32::from_le_bytes([a, b, c, 0])))
    }

    /// `None` if this log did not give that cursor.
    pub fn position_of(&self, cursor: u64) -> Result<Option<Position>> {
        let at = cursor >> CHECK_BITS;
        let is_known = at <= self.end
            && self.cursor_at(at)? == cursor
            && ([0, self.end].contains(&at) || self.log.is_boundary(at, self.end)?);
        Ok(is_known.then_some(at))
    }
}
