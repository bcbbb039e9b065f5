//! A block of sorted keys and their values, with prefix compression: each key leaves out what it shares with
//! the one before.
//!
//! Most neighbours have the same length and no value, and also agree in a few bytes just before the last four
//! (a state, a cost, the top of a position). Such an entry takes the **short form**, with one byte of
//! overhead. It copies the bytes that it leaves out from the last entry in the long form, so a search can
//! skip entries without reassembling them.

use std::ops::Deref;
use std::sync::Arc;

use super::key::Bytes;
use crate::store::error::{Result, StoreError, damaged};

pub type Block = Arc<[u8]>;

/// The two high bits of an entry's first byte say how many bytes it leaves out. Zero means the long form.
const LEFT_OUT: [usize; 4] = [0, 1, 2, 4];
const LOW_BITS: u8 = 0x3f;
/// An entry in the short form always stores this many bytes from the end of its key.
const LAST_BYTES: usize = 4;
/// A long entry with no value always stores this many, for the short entries after it to copy.
const TAIL_BYTES: usize = 8;
const HAS_VALUE: u8 = 0x20;
/// In a long entry's first byte: the length of its suffix follows, since it does not fit here.
const LONG_SUFFIX: u8 = HAS_VALUE - 1;

/// What short entries copy from the last entry in the long form.
#[derive(Clone, Copy, Default)]
struct Pattern {
    len: usize,
    tail: [u8; TAIL_BYTES],
}

impl Pattern {
    fn bytes(&self, left_out: usize) -> &[u8] {
        &self.tail[TAIL_BYTES - LAST_BYTES - left_out..TAIL_BYTES - LAST_BYTES]
    }
}

#[derive(Default)]
pub struct BlockWriter {
    pub bytes: Vec<u8>,
    pub last_key: Vec<u8>,
    pub entries: usize,
    pattern: Pattern,
}

impl BlockWriter {
    /// An empty block, with room for as much as this one.
    pub fn successor(&self) -> Self {
        let [bytes, last_key] = [&self.bytes, &self.last_key].map(|it| Vec::with_capacity(it.capacity()));
        Self { bytes, last_key, ..Self::default() }
    }

    pub fn push(&mut self, key: &[u8], value: &[u8]) {
        let shared = shared_len(key, &self.last_key);
        if !value.is_empty() || self.push_short(key, shared).is_none() {
            self.push_long(key, value, shared);
        }
        self.last_key.truncate(shared);
        self.last_key.extend(&key[shared..]);
        self.entries += 1;
    }

    fn push_short(&mut self, key: &[u8], shared: usize) -> Option<()> {
        let (start, last) = key.split_last_chunk::<LAST_BYTES>().filter(|_| key.len() == self.pattern.len)?;
        let form = (1..LEFT_OUT.len()).rfind(|form| start.ends_with(self.pattern.bytes(LEFT_OUT[*form])))?;
        let new = start[..start.len() - LEFT_OUT[form]].get(shared..).unwrap_or_default();
        let count = u8::try_from(new.len()).ok().filter(|count| *count <= LOW_BITS)?;
        self.bytes.push((form as u8) << 6 | count);
        self.bytes.extend(new);
        self.bytes.extend(last);
        Some(())
    }

    fn push_long(&mut self, key: &[u8], value: &[u8], shared: usize) {
        let shared = if value.is_empty() { shared.min(key.len().saturating_sub(TAIL_BYTES)) } else { shared };
        let suffix = &key[shared..];
        let in_first_byte = suffix.len().min(LONG_SUFFIX.into()) as u8;
        self.bytes.push(in_first_byte | if value.is_empty() { 0 } else { HAS_VALUE });
        let lengths =
            [(shared, true), (suffix.len(), in_first_byte == LONG_SUFFIX), (value.len(), !value.is_empty())];
        for (len, _) in lengths.into_iter().filter(|(_, is_written)| *is_written) {
            // Lengths are below 2^15, and nearly always below 2^7.
            match u8::try_from(len) {
                Ok(byte @ ..0x80) => self.bytes.push(byte),
                _ => self.bytes.extend((len as u16 | 0x8000).to_be_bytes()),
            }
        }
        self.bytes.extend(suffix);
        self.bytes.extend(value);
        self.pattern = pattern_of(shared, suffix);
    }
}

fn pattern_of(shared: usize, suffix: &[u8]) -> Pattern {
    suffix
        .last_chunk()
        .map_or_else(Pattern::default, |tail| Pattern { len: shared + suffix.len(), tail: *tail })
}

pub fn shared_len(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

pub struct BlockReader<B = Block> {
    block: B,
    /// Where the current entry ends, with its value.
    offset: usize,
    key: Bytes,
    value_len: usize,
    pattern: Pattern,
}

impl<B: Deref<Target = [u8]>> BlockReader<B> {
    /// The reader starts before the first entry.
    pub fn new(block: B) -> Self {
        Self { block, offset: 0, key: Bytes::new(), value_len: 0, pattern: Pattern::default() }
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
        let entry = Stored::take(&mut rest, &mut self.pattern).ok_or_else(malformed)?;
        if entry.left_out > 0 && self.key.len() == self.pattern.len {
            entry.overwrite(&mut self.key, &self.pattern);
        } else {
            self.key.truncate(entry.shared);
            entry.complete(&mut self.key, &self.pattern);
        }
        (self.offset, self.value_len) = (self.block.len() - rest.len(), entry.value_len);
        Ok(true)
    }

    /// Moves on to the next entry whose key is at least `target`, and says whether there is one.
    pub fn advance_to(&mut self, target: &[u8]) -> Result<bool> {
        if self.offset > 0 && self.key.as_slice() >= target {
            return self.advance();
        }
        // While keys are below the target, only the length of their common prefix with it matters. So most
        // are skipped without a comparison, and few are reassembled.
        let mut matched = shared_len(&self.key, target);
        let mut rest = &self.block[self.offset..];
        while !rest.is_empty() {
            let entry = Stored::take(&mut rest, &mut self.pattern).ok_or_else(malformed)?;
            // The first byte that differs from the key before nearly always settles it.
            let is_below = || entry.new.first().is_some_and(|byte| Some(byte) < target.get(matched));
            if entry.shared > matched || (entry.shared == matched && is_below()) {
                continue;
            }
            let alike = shared_len(entry.new, &target[entry.shared..]);
            matched = entry.shared + alike;
            if entry.new.get(alike).is_some_and(|byte| Some(byte) < target.get(matched)) {
                continue;
            }
            self.key.clear();
            self.key.extend_from_slice(&target[..entry.shared]);
            entry.complete(&mut self.key, &self.pattern);
            matched += shared_len(&self.key[matched..], &target[matched..]);
            if self.key.get(matched) >= target.get(matched) {
                (self.offset, self.value_len) = (self.block.len() - rest.len(), entry.value_len);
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

/// An entry as it lies in a block. Its key is these parts, in order.
struct Stored<'a> {
    /// How many bytes come from the previous key.
    shared: usize,
    new: &'a [u8],
    /// How many bytes come from the pattern.
    left_out: usize,
    last: &'a [u8],
    value_len: usize,
}

impl<'a> Stored<'a> {
    #[inline(always)]
    fn take(bytes: &mut &'a [u8], pattern: &mut Pattern) -> Option<Self> {
        let first = *bytes.split_off_first()?;
        let left_out = LEFT_OUT[usize::from(first >> 6)];
        if left_out > 0 {
            let (new, last) =
                (bytes.split_off(..usize::from(first & LOW_BITS))?, bytes.split_off(..LAST_BYTES)?);
            let shared = pattern.len.checked_sub(new.len() + left_out + LAST_BYTES)?;
            return Some(Self { shared, new, left_out, last, value_len: 0 });
        }
        let shared = take_length(bytes)?;
        let new_len = if first & LONG_SUFFIX == LONG_SUFFIX {
            take_length(bytes)?
        } else {
            (first & LONG_SUFFIX).into()
        };
        let value_len = if first & HAS_VALUE != 0 { take_length(bytes)? } else { 0 };
        let new = bytes.split_off(..new_len)?;
        bytes.split_off(..value_len)?;
        *pattern = pattern_of(shared, new);
        Some(Self { shared, new, left_out, last: &[], value_len })
    }

    /// Turns the previous key into this one, which is in the short form and as long.
    #[inline(always)]
    fn overwrite(&self, key: &mut [u8], pattern: &Pattern) {
        let (new, rest) = key[self.shared..].split_at_mut(self.new.len());
        let (left_out, last) = rest.split_at_mut(self.left_out);
        new.copy_from_slice(self.new);
        left_out.copy_from_slice(pattern.bytes(self.left_out));
        last[..LAST_BYTES].copy_from_slice(self.last);
    }

    /// Appends all but the shared part.
    #[inline(always)]
    fn complete(&self, key: &mut Bytes, pattern: &Pattern) {
        key.extend_from_slice(self.new);
        if self.left_out > 0 {
            key.extend_from_slice(pattern.bytes(self.left_out));
            key.extend_from_slice(self.last);
        }
    }
}

#[inline(always)]
fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    let first = usize::from(*bytes.split_off_first()?);
    if first < 0x80 {
        return Some(first);
    }
    Some((first & 0x7f) << 8 | usize::from(*bytes.split_off_first()?))
}
