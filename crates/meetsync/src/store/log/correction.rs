//! Finds the one bit that has flipped in a record, by trying each against the record's own checksum.

use std::collections::HashMap;
use std::iter::successors;
use std::ops::Range;

use itertools::Itertools;

use super::packing::{MAX_PACKED_BYTES, PackedRecord};
use super::record::{MAX_RECORD_BYTES, Record, UncheckedRecord};
use super::{Log, Position};
use crate::store::error::Result;
use crate::store::files;
use crate::store::upgrade::format_12;

/// The flags, the form and the length lie within so many bytes, in every format.
const START_BYTES: usize = 16;
const CRC_POLYNOMIAL: u32 = 0xedb8_8320;

/// The byte that makes a record intact again.
pub struct Correction {
    pub at: Position,
    pub byte: u8,
}

impl Log {
    /// The correction for a damaged record that begins at `at`. `None` if one bit does not explain the damage. The
    /// search is slower if the record `may_be_old`, which means of format 12 or 13.
    pub(in crate::store) fn correction(&self, at: Position, may_be_old: bool) -> Result<Option<Correction>> {
        let mut bytes = self.bytes_at(at, &mut vec![0; MAX_RECORD_BYTES])?.to_vec();
        let suspects = suspects(at, &bytes, may_be_old);
        for (offset, bit) in itertools::iproduct!(0..suspects, 0..u8::BITS) {
            let longest =
                if offset < START_BYTES { MAX_RECORD_BYTES } else { suspects.max(MAX_PACKED_BYTES) };
            bytes[offset] ^= 1 << bit;
            if self.is_intact(at, &bytes[..longest.min(bytes.len())], may_be_old)? {
                return Ok(Some(Correction { at: at + offset as u64, byte: bytes[offset] }));
            }
            bytes[offset] ^= 1 << bit;
        }
        Ok(None)
    }

    /// Where a record begins that ends with the `damaged` bytes, and whose checksum one flipped bit would explain. Behind
    /// wider damage nothing else says where that is.
    pub(in crate::store) fn last_correctable(&self, damaged: Range<Position>) -> Result<Option<Position>> {
        let first = damaged.start.max(damaged.end.saturating_sub(MAX_RECORD_BYTES as u64));
        let mut buffer = vec![0; damaged.end.saturating_sub(first) as usize];
        let Some((bytes, stored)) = self.bytes_at(first, &mut buffer)?.split_last_chunk() else {
            return Ok(None);
        };
        let starts = bytes.iter().positions(|byte| Record::may_have_begun_with(*byte)).map(|offset| {
            let at = first + offset as u64;
            (u32::from_le_bytes(files::checksum(at, &bytes[offset..])) ^ u32::from_le_bytes(*stored), at)
        });
        let by_difference: HashMap<u32, Position> = starts.collect();
        // What a flipped bit does to a CRC-32 depends only on how far from the end it lies.
        let differences = successors(Some(1u32 << 31), |it| Some((it >> 1) ^ ((it & 1) * CRC_POLYNOMIAL)));
        Ok(differences.zip(0..(damaged.end - first) * 8).find_map(|(difference, bits)| {
            by_difference.get(&difference).copied().filter(|at| at + bits / 8 < damaged.end)
        }))
    }

    fn is_intact(&self, at: Position, bytes: &[u8], may_be_old: bool) -> Result<bool> {
        let is_likely = UncheckedRecord::parse(at, bytes)
            .is_ok_and(|record| record.is_sound() || (may_be_old && record.may_be_sound_in_format_13()))
            || (may_be_old && format_12::parse(at, bytes).is_ok());
        // Among so many tries, wider damage would now and then meet the checksum by chance.
        Ok(is_likely && self.parse(at, bytes)?.is_ok_and(|found| self.is_well_signed(&found.record)))
    }
}

/// Within how many of `bytes` the flipped bit must lie. If they still have the shape of a record, the bit lies within
/// that record, even if its length is wrong.
fn suspects(at: Position, bytes: &[u8], may_be_old: bool) -> usize {
    let suspects = match UncheckedRecord::parse(at, bytes) {
        Ok(record) if record.is_sound() => 0,
        Ok(record) if matches!(record.packed, PackedRecord::Whole(_)) => record.len(),
        Ok(record) => record.len().min(MAX_PACKED_BYTES),
        Err(_) => MAX_PACKED_BYTES,
    };
    let in_format_12 = format_12::shape(bytes).filter(|_| may_be_old).map_or(0, |(len, _)| len);
    suspects.max(in_format_12).min(bytes.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Trying every bit of it took 24 seconds, and a thief can plant many.
    #[test]
    fn what_looks_like_a_roster_of_32_000_members_is_searched_only_as_far_as_a_true_one_could_reach() {
        let packed = [&[0xb0][..], &[0; 8], &[3, 68], &[0; 70], &[0x80, 0xfa, 1], &[1; 32_000]].concat();
        let hints = vec![0; 4 + 6 * 32_000];
        let roster = [packed, hints, vec![0; 10]].concat();
        assert!(UncheckedRecord::parse(0, &roster).is_ok());
        for bytes in [&roster[..], &roster[..30_000]] {
            assert_eq!(suspects(0, bytes, false), MAX_PACKED_BYTES);
        }
    }
}
