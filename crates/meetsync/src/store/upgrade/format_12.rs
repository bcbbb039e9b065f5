//! Reads the records of store format 12: a length, flags, the previous checksum, the whole fact and a
//! checksum.
//!
//! They can appear anywhere in the log, since a store that has no room for the conversion keeps them.

use crate::fact::Fact;
use crate::store::files::{self, CHECKSUM_BYTES};
use crate::store::log::Position;
use crate::store::log::record::{BadRecord, Form, Record};

const HEADER_BYTES: usize = 3 + CHECKSUM_BYTES;

/// The length and the flags of the record that `bytes` seem to begin with.
pub fn shape(bytes: &[u8]) -> Option<(usize, u8)> {
    let &[low, high, flags @ ..16] = bytes.first_chunk()? else { return None };
    Some((HEADER_BYTES + usize::from(u16::from_le_bytes([low, high])) + CHECKSUM_BYTES, flags))
}

pub fn parse(at: Position, bytes: &[u8]) -> Result<Record, BadRecord> {
    let (len, flags) = shape(bytes).ok_or(BadRecord::Wrong)?;
    let bytes = bytes.get(..len).ok_or(BadRecord::TooShort)?;
    // A search tries every position, and most fail to decode long before a checksum would be done.
    let fact = Fact::decode(&bytes[HEADER_BYTES..len - CHECKSUM_BYTES]).map_err(|_| BadRecord::Wrong)?;
    files::strip_checksum(at, bytes).ok_or(BadRecord::Wrong)?;
    Ok(Record::with_flags(fact, at, flags, Form::Unconverted, len))
}
