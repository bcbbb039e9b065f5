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
        for len in [shared, key.len() - shared, value.len()] {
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
        // While keys are below the target, only how much they share with it matters: most are passed over
        // without being compared or put together.
        let mut matched = shared_len(&self.key, target);
        let mut skipped = false;
        while self.offset < self.block.len() {
            let (shared, suffix) = self.step().ok_or_else(|| damaged("an index block is malformed"))?;
            let suffix = &self.block[suffix];
            let passed_target = !skipped && self.key.as_slice() >= target;
            if passed_target || (shared <= matched && suffix >= &target[shared..]) {
                if skipped {
                    self.key.clear();
                    self.key.extend(&target[..shared]);
                }
                self.key.truncate(shared);
                self.key.extend(suffix);
                return Ok(true);
            }
            if shared <= matched {
                matched = shared + shared_len(suffix, &target[shared..]);
            }
            skipped = true;
        }
        Ok(false)
    }

    /// Passes one entry, and returns how much of its key is shared and where the rest is.
    fn step(&mut self) -> Option<(usize, Range<usize>)> {
        let (shared, suffix_len, value_len) = (self.length()?, self.length()?, self.length()?);
        let suffix = self.offset..self.offset + suffix_len;
        self.offset = suffix.end + value_len;
        (self.offset <= self.block.len()).then(|| {
            self.value = suffix.end..self.offset;
            (shared, suffix)
        })
    }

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
