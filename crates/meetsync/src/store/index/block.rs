//! A block: sorted keys with values, each key stored as what it does not share with the one before.

use std::sync::Arc;

use crate::store::error::{Result, StoreError, damaged};

#[derive(Default)]
pub struct BlockWriter {
    pub bytes: Vec<u8>,
    pub last_key: Vec<u8>,
    pub entries: usize,
}

impl BlockWriter {
    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let shared = shared_len(key, &self.last_key);
        // Most entries have no value, and spend only a bit on saying so.
        let suffix_and_flag = (key.len() - shared) << 1 | usize::from(!value.is_empty());
        for len in [shared, suffix_and_flag].into_iter().chain((!value.is_empty()).then_some(value.len())) {
            // Lengths are below 2^15, and nearly always below 2^7.
            match u8::try_from(len) {
                Ok(byte @ ..0x80) => self.bytes.push(byte),
                _ => self.bytes.extend((len as u16 | 0x8000).to_be_bytes()),
            }
        }
        self.bytes.extend(&key[shared..]);
        self.bytes.extend(value);
        self.last_key.truncate(shared);
        self.last_key.extend(&key[shared..]);
        self.entries += 1;
    }
}

fn shared_len(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

pub struct BlockReader {
    block: Arc<Vec<u8>>,
    /// Where the current entry ends, with its value.
    offset: usize,
    key: Vec<u8>,
    value_len: usize,
}

impl BlockReader {
    /// It stands before the first entry.
    pub fn new(block: Arc<Vec<u8>>) -> Self {
        Self { block, offset: 0, key: Vec::new(), value_len: 0 }
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn value(&self) -> &[u8] {
        &self.block[self.offset - self.value_len..self.offset]
    }

    /// Moves on to the next entry, and says whether there is one.
    pub fn advance(&mut self) -> Result<bool> {
        let mut rest = &self.block[self.offset..];
        if rest.is_empty() {
            return Ok(false);
        }
        let Stored { shared, suffix, value } = Stored::take(&mut rest).ok_or_else(malformed)?;
        self.key.truncate(shared);
        self.key.extend_from_slice(suffix);
        (self.offset, self.value_len) = (self.block.len() - rest.len(), value.len());
        Ok(true)
    }

    /// Moves on to the next entry whose key is at least `target`, and says whether there is one.
    pub fn advance_to(&mut self, target: &[u8]) -> Result<bool> {
        if self.offset > 0 && self.key.as_slice() >= target {
            return self.advance();
        }
        // While keys are below the target, only how much they share with it matters: most are passed over
        // without being compared, and none is put together.
        let mut matched = shared_len(&self.key, target);
        let mut rest = &self.block[self.offset..];
        while !rest.is_empty() {
            let Stored { shared, suffix, value } = Stored::take(&mut rest).ok_or_else(malformed)?;
            if shared > matched {
                continue;
            }
            matched = shared + shared_len(suffix, &target[shared..]);
            if suffix.get(matched - shared) >= target.get(matched) {
                self.key.clear();
                self.key.reserve(shared + suffix.len());
                self.key.extend_from_slice(&target[..shared]);
                self.key.extend_from_slice(suffix);
                (self.offset, self.value_len) = (self.block.len() - rest.len(), value.len());
                return Ok(true);
            }
        }
        self.offset = self.block.len();
        Ok(false)
    }
}

fn malformed() -> StoreError {
    damaged("an index block is malformed")
}

/// An entry as it lies in a block.
struct Stored<'a> {
    /// How much of its key is that of the entry before.
    shared: usize,
    suffix: &'a [u8],
    value: &'a [u8],
}

impl<'a> Stored<'a> {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (shared, suffix_and_flag) = (take_length(bytes)?, take_length(bytes)?);
        let value_len = if suffix_and_flag & 1 == 1 { take_length(bytes)? } else { 0 };
        Some(Self {
            shared,
            suffix: bytes.split_off(..suffix_and_flag >> 1)?,
            value: bytes.split_off(..value_len)?,
        })
    }
}

#[inline]
fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    let first = usize::from(*bytes.split_off_first()?);
    if first < 0x80 {
        return Some(first);
    }
    Some((first & 0x7f) << 8 | usize::from(*bytes.split_off_first()?))
}
