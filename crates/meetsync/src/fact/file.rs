//! Fact files: facts one after another, each behind its length as a little-endian `u32`.

use std::io::{self, Read};

use super::FormatError;
use super::limits::MAX_FACT_BYTES;

const LENGTH_BYTES: usize = size_of::<u32>();
const CUT_SHORT: FormatError = FormatError::Malformed("the file ends inside a fact");

/// What a fact takes up in a file.
pub fn entry_bytes(fact: impl AsRef<[u8]>) -> usize {
    LENGTH_BYTES + fact.as_ref().len()
}

pub fn encode<F: AsRef<[u8]>>(facts: impl IntoIterator<Item = F>) -> Vec<u8> {
    let mut file = Vec::new();
    for fact in facts {
        file.extend((fact.as_ref().len() as u32).to_le_bytes());
        file.extend(fact.as_ref());
    }
    file
}

/// The entries of a file, not yet decoded, so that a bad one need not spoil the rest.
/// If the file is cut short, the last item says so.
pub fn entries(mut file: &[u8]) -> impl Iterator<Item = Result<&[u8], FormatError>> {
    std::iter::from_fn(move || {
        if file.is_empty() {
            return None;
        }
        let split = file
            .split_first_chunk()
            .and_then(|(len, rest)| rest.split_at_checked(u32::from_le_bytes(*len) as usize));
        file = split.map_or(&[], |(_, rest)| rest);
        Some(split.map(|(entry, _)| entry).ok_or(CUT_SHORT))
    })
}

/// The next entry of a file that may be too large for memory. It never holds more than the largest fact,
/// whatever length the file claims.
pub fn read_entry(source: &mut impl Read) -> io::Result<Option<Result<Vec<u8>, FormatError>>> {
    let mut bytes = Vec::new();
    source.take(LENGTH_BYTES as u64).read_to_end(&mut bytes)?;
    let Ok(length) = bytes.as_slice().try_into().map(u32::from_le_bytes) else {
        return Ok((!bytes.is_empty()).then_some(Err(CUT_SHORT)));
    };
    let mut entry = source.take(length.into());
    let result = if length as usize > MAX_FACT_BYTES {
        io::copy(&mut entry, &mut io::sink())?;
        Err(FormatError::Oversized("fact"))
    } else {
        bytes.clear();
        entry.read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    Ok(Some(if entry.limit() > 0 { Err(CUT_SHORT) } else { result }))
}
