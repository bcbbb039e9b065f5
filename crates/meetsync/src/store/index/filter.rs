//! A Bloom filter for the tables that are looked up by hash, so that most runs need not be searched.
//!
//! A large one stays on disk: a lookup reads one line of it. Lines are chosen by the hash's leading bytes, the order
//! that the entries come in, so it is written in constant memory too.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::entry::Table;
use crate::platform::File;
use crate::store::error::{Result, damaged};
use crate::store::files::{self, CHECKSUM_BYTES};

const TABLES: [Table; 4] = [Table::Ids, Table::Keys, Table::Revocations, Table::Versions];
const LINE_BYTES: usize = 64;
const BIT_BYTES: usize = LINE_BYTES - CHECKSUM_BYTES;
/// Twelve bits an entry, of which each sets six: about one false hit in a hundred.
const ENTRIES_PER_LINE: u64 = 40;
const BITS_PER_ENTRY: usize = 6;

/// How many entries each filtered table has. The filter is the start of a run's file, table after table.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Filter([u64; TABLES.len()]);

impl Filter {
    pub fn count(&mut self, entry: &[u8]) {
        if let Some((table, _)) = split(entry) {
            self.0[table] += 1;
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count = count.saturating_add(more));
    }

    pub fn bytes(&self) -> u64 {
        self.lines_before(TABLES.len()) * LINE_BYTES as u64
    }

    fn line(&self, table: usize, hash: u32) -> u64 {
        self.lines_before(table) + line_among(self.lines(table), hash)
    }

    fn lines(&self, table: usize) -> u64 {
        self.0[table].div_ceil(ENTRIES_PER_LINE).min(u32::MAX.into())
    }

    fn lines_before(&self, table: usize) -> u64 {
        (0..table).map(|table| self.lines(table)).sum()
    }
}

/// A run's filter, for reading.
pub struct FilterReader {
    file: Arc<dyn File>,
    salt: u64,
    parts: [Part; TABLES.len()],
    /// The latest answers from the parts that stay on disk, each with its whole question. A meeting asks about one
    /// id several times. The file never changes, so no answer can go stale.
    answers: Box<[AtomicU64]>,
}

/// The lines of one table.
struct Part {
    first_line: u64,
    lines: u64,
    /// For a small part, all of it, once it has been used. Most runs are small.
    loaded: Option<OnceLock<Vec<u8>>>,
}

impl Part {
    const MAX_LOADED_BYTES: u64 = 192 << 10;
    /// Every fact asks whether each key on its chain is revoked. This is room for 490,000 revocations.
    const MAX_LOADED_REVOCATIONS_BYTES: u64 = 768 << 10;

    fn new(filter: &Filter, table: usize) -> Self {
        let most = match TABLES[table] {
            Table::Revocations => Self::MAX_LOADED_REVOCATIONS_BYTES,
            _ => Self::MAX_LOADED_BYTES,
        };
        let (first_line, lines) = (filter.lines_before(table), filter.lines(table));
        Self { first_line, lines, loaded: (lines * LINE_BYTES as u64 <= most).then(OnceLock::new) }
    }
}

impl FilterReader {
    /// About the keys and ids that a meeting on a fast link has under way, with room for few collisions.
    const KEPT_ANSWERS: usize = 32 << 10;

    pub fn new(filter: Filter, file: Arc<dyn File>, salt: u64) -> Self {
        let parts: [Part; _] = std::array::from_fn(|table| Part::new(&filter, table));
        let kept = if parts.iter().all(|part| part.loaded.is_some()) { 0 } else { Self::KEPT_ANSWERS };
        let answers = std::iter::repeat_with(|| u64::MAX.into()).take(kept).collect();
        Self { file, salt, parts, answers }
    }

    /// False only if no entry begins with `prefix`.
    pub fn may_hold(&self, prefix: &[u8]) -> Result<bool> {
        let Some((table, hash)) = split(prefix) else { return Ok(true) };
        let part = &self.parts[table];
        if part.lines == 0 {
            return Ok(false);
        }
        let has_bits = |line: &[u8]| bits_of(hash).all(|(byte, bit)| line[byte] & bit != 0);
        let [start, len, offset] = [part.first_line, part.lines, line_among(part.lines, hash)]
            .map(|lines| lines * LINE_BYTES as u64);
        if let Some(loaded) = &part.loaded {
            let lines = match loaded.get() {
                Some(lines) => lines,
                None => self.read(start, len).map(|lines| loaded.get_or_init(|| lines))?,
            };
            return Ok(has_bits(&lines[offset as usize..]));
        }
        // Tables are kept apart, since a key is looked up in two.
        let kept = &self.answers[(hash as usize ^ table) % Self::KEPT_ANSWERS];
        let (question, mut answer) = ((table as u64) << 32 | u64::from(hash), kept.load(Relaxed));
        if answer >> 1 != question {
            let mut line = [0; LINE_BYTES];
            self.read_into(start + offset, &mut line)?;
            answer = question << 1 | u64::from(has_bits(&line));
            kept.store(answer, Relaxed);
        }
        Ok(answer & 1 == 1)
    }

    /// Reads every line from the disk, to find any damage.
    pub fn check(&self) -> Result<()> {
        let all = self.parts.iter().map(|part| part.lines * LINE_BYTES as u64).sum();
        let chunk = Part::MAX_LOADED_BYTES;
        (0..all)
            .step_by(chunk as usize)
            .try_for_each(|start| self.read(start, chunk.min(all - start)).map(drop))
    }

    fn read(&self, start: u64, len: u64) -> Result<Vec<u8>> {
        let mut lines = vec![0; len as usize];
        self.read_into(start, &mut lines).map(|()| lines)
    }

    fn read_into(&self, start: u64, buffer: &mut [u8]) -> Result<()> {
        let len = buffer.len();
        let bytes = files::read_into(&*self.file, start, buffer)?;
        let mut lines = (start..).step_by(LINE_BYTES).zip(bytes.chunks(LINE_BYTES));
        let is_intact =
            bytes.len() == len && lines.all(|(at, line)| files::unstamp(self.salt ^ at, line).is_some());
        if is_intact { Ok(()) } else { Err(damaged("an index's filter fails its checksum")) }
    }
}

/// Four bytes, since that is the shortest prefix that is looked up.
fn split(entry: &[u8]) -> Option<(usize, u32)> {
    let [table, hash @ ..] = *entry.first_chunk::<5>()?;
    Some((TABLES.iter().position(|filtered| *filtered as u8 == table)?, u32::from_be_bytes(hash)))
}

fn line_among(lines: u64, hash: u32) -> u64 {
    (lines * u64::from(hash)) >> 32
}

fn bits_of(hash: u32) -> impl Iterator<Item = (usize, u8)> {
    let scramble = |state: &u64| Some((state ^ state >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let states = std::iter::successors(Some(u64::from(hash) + 1), scramble).skip(1).take(BITS_PER_ENTRY);
    states
        .map(|state| ((state >> 32) * (8 * BIT_BYTES as u64)) >> 32)
        .map(|bit| (bit as usize / 8, 1 << (bit % 8)))
}

/// Takes the entries that were counted, in ascending order.
pub struct FilterWriter {
    pub filter: Filter,
    file: Arc<dyn File>,
    salt: u64,
    /// The bits of line number `line`, and the finished lines before it that are not written yet.
    bits: [u8; BIT_BYTES],
    line: u64,
    unwritten: Vec<u8>,
}

impl FilterWriter {
    pub fn new(filter: Filter, file: Arc<dyn File>, salt: u64) -> Self {
        Self { filter, file, salt, bits: [0; BIT_BYTES], line: 0, unwritten: Vec::new() }
    }

    pub fn push(&mut self, entry: &[u8]) -> Result<()> {
        if let Some((table, hash)) = split(entry) {
            self.move_to(self.filter.line(table, hash))?;
            bits_of(hash).for_each(|(byte, bit)| self.bits[byte] |= bit);
        }
        Ok(())
    }

    pub fn finish(&mut self) -> Result<()> {
        self.move_to(self.filter.bytes() / LINE_BYTES as u64)?;
        self.write()
    }

    fn move_to(&mut self, line: u64) -> Result<()> {
        while self.line < line {
            let start = self.unwritten.len();
            self.unwritten.extend(std::mem::replace(&mut self.bits, [0; BIT_BYTES]));
            files::stamp(self.salt ^ (self.line * LINE_BYTES as u64), &mut self.unwritten, start);
            self.line += 1;
            if self.unwritten.len() >= 64 << 10 {
                self.write()?;
            }
        }
        Ok(())
    }

    fn write(&mut self) -> Result<()> {
        self.file.write_at(&self.unwritten, self.line * LINE_BYTES as u64 - self.unwritten.len() as u64)?;
        self.unwritten.clear();
        Ok(())
    }
}
