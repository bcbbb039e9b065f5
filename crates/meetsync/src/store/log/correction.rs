//! Finds the one bit that has flipped in a record, by trying each against the record's own checksum.

use super::record::{MAX_RECORD_BYTES, UncheckedRecord};
use super::{Log, Position};
use crate::fact::verify;
use crate::store::error::Result;

/// The byte that makes a record intact again.
pub struct Correction {
    pub at: Position,
    pub byte: u8,
}

impl Log {
    /// For a damaged record that begins at `at`. `None` if one bit does not explain the damage.
    pub(in crate::store) fn correction(&self, at: Position) -> Result<Option<Correction>> {
        let mut bytes = self.bytes_at(at, &mut vec![0; MAX_RECORD_BYTES])?.to_vec();
        // If the bytes still have the shape of a record, the bit lies within that, even if its length is wrong.
        let suspects = match UncheckedRecord::parse(at, &bytes) {
            Ok(record) if record.is_sound() => 0,
            Ok(record) => record.len(),
            Err(_) => bytes.len(),
        };
        for (offset, bit) in itertools::iproduct!(0..suspects, 0..u8::BITS) {
            bytes[offset] ^= 1 << bit;
            if UncheckedRecord::parse(at, &bytes).is_ok_and(|record| record.is_sound())
                && self.is_well_signed(at, &bytes)?
            {
                return Ok(Some(Correction { at: at + offset as u64, byte: bytes[offset] }));
            }
            bytes[offset] ^= 1 << bit;
        }
        Ok(None)
    }

    /// Among so many tries, wider damage would now and then meet the checksum by chance.
    fn is_well_signed(&self, at: Position, bytes: &[u8]) -> Result<bool> {
        let Ok(found) = self.parse(at, bytes)? else { return Ok(false) };
        Ok(verify(self.network, &[found.record.fact]).iter().all(|checked| checked.is_ok()))
    }
}
