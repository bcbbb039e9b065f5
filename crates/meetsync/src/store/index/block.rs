//! A block: sorted keys with values, each key stored as what it does not share with the one before.

use std::ops::Range;
use std::sync::Arc;

use crate::store::error::{Result, damaged};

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
    offset: usize,
    key: Vec<u8>,
    value: Range<usize>,
}

impl BlockReader {
    /// It stands before the first entry.
    pub fn new(block: Arc<Vec<u8>>) -> Self {
        Self { block, offset: 0, key: Vec::new(), value: 0..0 }
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn value(&self) -> &[u8] {
        &self.block[self.value.clone()]
    }

    /// Moves on to the next entry whose key is at least `target`, and says whether there is one.
    pub fn advance_to(&mut self, target: &[u8]) -> Result<bool> {
        if self.offset > 0 && self.key.as_slice() >= target {
            let Some((shared, suffix)) = self.next_entry()? else { return Ok(false) };
            self.key.truncate(shared);
            self.key.extend_from_slice(&self.block[suffix]);
            return Ok(true);
        }
        // While keys are below the target, only how much they share with it matters: most are passed over
        // without being compared, and none is put together.
        let mut matched = shared_len(&self.key, target);
        while let Some((shared, suffix)) = self.next_entry()? {
            if shared > matched {
                continue;
            }
            let (suffix, rest) = (&self.block[suffix], &target[shared..]);
            let more = shared_len(suffix, rest);
            if suffix.get(more) >= rest.get(more) {
                self.key.clear();
                self.key.reserve(shared + suffix.len());
                self.key.extend_from_slice(&target[..shared]);
                self.key.extend_from_slice(suffix);
                return Ok(true);
            }
            matched = shared + more;
        }
        Ok(false)
    }

    #[inline]
    fn next_entry(&mut self) -> Result<Option<(usize, Range<usize>)>> {
        if self.offset == self.block.len() {
            return Ok(None);
        }
        self.step().map(Some).ok_or_else(|| damaged("an index block is malformed"))
    }

    /// Passes one entry, and returns how much of its key is shared and where the rest is.
    #[inline]
    fn step(&mut self) -> Option<(usize, Range<usize>)> {
        let (shared, suffix_and_flag) = (self.length()?, self.length()?);
        let value_len = if suffix_and_flag & 1 == 1 { self.length()? } else { 0 };
        let suffix = self.offset..self.offset + (suffix_and_flag >> 1);
        self.offset = suffix.end + value_len;
        (self.offset <= self.block.len()).then(|| {
            self.value = suffix.end..self.offset;
            (shared, suffix)
        })
    }

    #[inline]
    fn length(&mut self) -> Option<usize> {
        let first = usize::from(*self.block.get(self.offset)?);
        self.offset += 1;
        if first < 0x80 {
            return Some(first);
        }
        let second = usize::from(*self.block.get(self.offset)?);
        self.offset += 1;
        Some((first & 0x7f) << 8 | second)
    }
}
