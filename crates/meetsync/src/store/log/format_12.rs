//! Reads the records of store format 12: a length, flags, the previous checksum, the whole fact and a
//! checksum.
//!
//! They can appear anywhere in the log, since a store that has no room for the conversion keeps them.

use super::Position;
use super::record::{BadRecord, Form, Record};
use crate::fact::Fact;
use crate::store::files::{self, CHECKSUM_BYTES};

const HEADER_BYTES: usize = 3 + CHECKSUM_BYTES;

/// The length and the flags of the record that `bytes` seem to begin with.
pub fn shape(bytes: &[u8]) -> Option<(usize, u8)> {
    let &[low, high, flags @ ..16] = bytes.first_chunk()? else { return None };
    Some((HEADER_BYTES + usize::from(u16::from_le_bytes([low, high])) + CHECKSUM_BYTES, flags))
}

pub fn parse(at: Position, bytes: &[u8]) -> Result<Record, BadRecord> {
    let (len, flags) = shape(bytes).ok_or(BadRecord::Wrong)?;
    let intact = files::strip_checksum(at, bytes.get(..len).ok_or(BadRecord::TooShort)?);
    let fact =
        intact.and_then(|intact| Fact::decode(&intact[HEADER_BYTES..]).ok()).ok_or(BadRecord::Wrong)?;
    Ok(Record::with_flags(fact, at, flags, Form::Unconverted, len))
}
