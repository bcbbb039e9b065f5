//! An [undecodable record](super::undecodable) as a compaction **carries** it over, to a gap at the start of the new log.
//!
//! The record stays the same byte for byte, and is stored with its old position, which its checksum covers. The signer
//! summaries that it referred to disappear with the old log, and an enrollment may be dropped. So the keys of those of
//! its members that are known are stored with it too.
//!
//! A carried record consists of two marker bytes, a length, those three parts, and a checksum. No ordinary record
//! begins with those marker bytes.

use serde::{Deserialize, Serialize};

use super::packing::{MAX_PACKED_BYTES, MAX_PACKED_MEMBERS};
use super::record::UncheckedRecord;
use super::undecodable::{HeldEnrollments, UndecodableRecord, keys_for};
use super::{Log, Position};
use crate::fact::Key;
use crate::store::error::Result;
use crate::store::files::{self, CHECKSUM_BYTES};

const MARKER: [u8; 2] = [0xc5, 0x7e];
const HEADER_BYTES: usize = MARKER.len() + size_of::<u16>();
/// A thief needs about 2^48 tries for each key that shares the hint of another's.
const MAX_KEYS_PER_MEMBER: usize = 3;
pub const MAX_CARRIED_BYTES: usize =
    MAX_PACKED_BYTES + MAX_PACKED_MEMBERS * MAX_KEYS_PER_MEMBER * size_of::<Key>() + 32;

#[derive(Serialize, Deserialize)]
struct Carried<'a> {
    written_at: Position,
    #[serde(with = "serde_bytes")]
    record: &'a [u8],
    keys: Vec<[u8; 32]>,
}

impl Log {
    /// The bytes that stand for `undecodable_record` at position `at` of another log.
    pub(in crate::store) fn carry(
        &self,
        undecodable_record: &UndecodableRecord,
        held: &impl HeldEnrollments,
        at: Position,
    ) -> Result<Vec<u8>> {
        let (on_summaries, failed_read) = self.keys_on_summaries(undecodable_record);
        failed_read.map_or(Ok(()), Err)?;
        let mut keys = Vec::new();
        for hint in undecodable_record.record.hints.members() {
            let enrolled = held.keys_with(hint)?;
            keys.extend(
                keys_for(hint, &on_summaries, &enrolled).iter().take(MAX_KEYS_PER_MEMBER).map(|key| key.0),
            );
        }
        let carried = Carried {
            written_at: undecodable_record.record.at,
            record: &undecodable_record.record.to_bytes(),
            keys,
        };
        let body = postcard::to_stdvec(&carried).map_err(std::io::Error::other)?;
        let mut bytes = [&MARKER[..], &(body.len() as u16).to_le_bytes(), &body].concat();
        files::append_checksum(at, &mut bytes, 0);
        Ok(bytes)
    }
}

pub(super) fn parse(at: Position, bytes: &[u8]) -> Option<UndecodableRecord<'_>> {
    let body_len = u16::from_le_bytes(*bytes.strip_prefix(&MARKER)?.first_chunk()?);
    let len = HEADER_BYTES + usize::from(body_len) + CHECKSUM_BYTES;
    let checked = files::strip_checksum(at, bytes.get(..len).filter(|_| len <= MAX_CARRIED_BYTES)?)?;
    let Carried { written_at, record, keys } = postcard::from_bytes(&checked[HEADER_BYTES..]).ok()?;
    let is_in_range = files::is_in_range(written_at) && record.len() <= MAX_PACKED_BYTES;
    Some(UndecodableRecord {
        place: at..at + len as u64,
        record: UncheckedRecord::parse(is_in_range.then_some(written_at)?, record).ok()?,
        carried_keys: Some(keys.into_iter().map(Key).collect()),
    })
}
