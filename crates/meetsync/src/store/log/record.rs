//! A record of the log: flags, a packed fact and a checksum.
//!
//! The checksum covers the record's position, its bytes, and the unpacked fact. So what a record takes from
//! other records needs no check of its own. The last record of a commit also includes the [`LogChecksum`] of
//! all before it.

use super::Position;
use super::packing::PackedRecord;
use crate::fact::Fact;
use crate::fact::limits::MAX_FACT_BYTES;
use crate::store::files::CHECKSUM_BYTES;

pub const MAX_RECORD_BYTES: usize = MAX_FACT_BYTES + 16;

const PENDING: u8 = 1;
const ENDS_COMMIT: u8 = 2;
const EXCESS: u8 = 4;
const OF_MEMBER: u8 = 8;
const FLAGS: u8 = PENDING | ENDS_COMMIT | EXCESS | OF_MEMBER;
/// The other bits of the first byte. They rule out most bytes at once when a repair searches for records.
const MARKER: u8 = 0xa0;

/// A running checksum of a segment up to some point, and zero at its start. After a commit, it is the last
/// record's checksum.
pub type LogChecksum = [u8; CHECKSUM_BYTES];

#[derive(Clone, Debug)]
pub struct Record {
    pub fact: Fact,
    pub at: Position,
    /// Its `via` was missing. If that has arrived since, the fact has a second record.
    pub pending: bool,
    /// The operator handed it in over an allowance, so it counts against none.
    pub is_excess: bool,
    /// It revokes an admin or a device, although the enrollment that showed this may be gone.
    pub(in crate::store) is_of_member: bool,
    pub(in crate::store) ends_commit: bool,
    pub(in crate::store) form: Form,
    pub(in crate::store) len: u32,
}

/// How a record stores its fact, as far as that matters to records that refer to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// With a card at that position, for the facts that its key signs and the rosters that list it.
    Signer(Position),
    /// Its key's revocation can refer to it.
    Subkey,
    /// It refers to no other record.
    Whole,
    /// As format 12 wrote every fact.
    Unconverted,
    Other,
}

impl Record {
    /// A valid fact that lies at `at`, or is supposed to.
    pub(crate) fn valid(fact: Fact, at: Position) -> Self {
        Self::with_flags(fact, at, 0, Form::Other, 0)
    }

    pub(super) fn with_flags(fact: Fact, at: Position, flags: u8, form: Form, len: usize) -> Self {
        let [pending, ends_commit, is_excess, is_of_member] =
            [PENDING, ENDS_COMMIT, EXCESS, OF_MEMBER].map(|flag| flags & flag != 0);
        Self { fact, at, pending, is_excess, is_of_member, ends_commit, form, len: len as u32 }
    }

    pub(in crate::store) fn end(&self) -> Position {
        self.at + u64::from(self.len)
    }

    fn first_byte(&self) -> u8 {
        let flags = [
            (self.pending, PENDING),
            (self.ends_commit, ENDS_COMMIT),
            (self.is_excess, EXCESS),
            (self.is_of_member, OF_MEMBER),
        ];
        flags.iter().fold(MARKER, |byte, (is_set, flag)| byte | (u8::from(*is_set) * flag))
    }
}

/// A record that has its position and its length, and is yet to be written.
#[derive(Clone)]
pub struct Staged {
    pub record: Record,
    packed: Vec<u8>,
}

impl Staged {
    pub fn new(record: Record, packed: &PackedRecord) -> Self {
        let bytes = postcard::to_extend(packed, Vec::with_capacity(192)).expect("any fact can be packed");
        let (form, len) =
            (form_of(packed, record.at, bytes.len()), (1 + bytes.len() + CHECKSUM_BYTES) as u32);
        Self { record: Record { form, len, ends_commit: false, ..record }, packed: bytes }
    }

    /// Makes it the last of its commit, and returns where it then ends.
    pub fn end_commit(&mut self) -> Position {
        (self.record.ends_commit, self.record.len) =
            (true, self.record.len + size_of::<LogChecksum>() as u32);
        self.record.end()
    }

    /// Appends the record to `out`, and advances `log_checksum` past it.
    pub fn write(&self, log_checksum: &mut LogChecksum, out: &mut Vec<u8>) {
        let start = out.len();
        out.push(self.record.first_byte());
        out.extend(&self.packed);
        out.extend(log_checksum.iter().filter(|_| self.record.ends_commit));
        let checksum = checksum(self.record.at, &out[start..], &self.record.fact);
        out.extend(checksum);
        *log_checksum = if self.record.ends_commit {
            checksum
        } else {
            crc32fast::hash(&[*log_checksum, checksum].concat()).to_le_bytes()
        };
    }
}

/// Bytes that have the shape of a record. Nothing in them has been checked.
pub struct UncheckedRecord<'a> {
    pub at: Position,
    pub packed: PackedRecord<'a>,
    form: Form,
    bytes: &'a [u8],
    checksum: &'a [u8; CHECKSUM_BYTES],
}

/// Why some bytes do not have the shape of a record.
#[derive(PartialEq, Eq)]
pub enum BadRecord {
    TooShort,
    Wrong,
}

impl<'a> UncheckedRecord<'a> {
    pub fn parse(at: Position, bytes: &'a [u8]) -> Result<Self, BadRecord> {
        let (first, body) =
            bytes.split_first().filter(|(first, _)| *first & !FLAGS == MARKER).ok_or(BadRecord::Wrong)?;
        let (packed, rest) = postcard::take_from_bytes(body).map_err(|error| match error {
            postcard::Error::DeserializeUnexpectedEnd => BadRecord::TooShort,
            _ => BadRecord::Wrong,
        })?;
        let form = form_of(&packed, at, body.len() - rest.len());
        let log_checksum_bytes = if first & ENDS_COMMIT == 0 { 0 } else { size_of::<LogChecksum>() };
        let (bytes, rest) = bytes
            .split_at_checked(bytes.len() - rest.len() + log_checksum_bytes)
            .ok_or(BadRecord::TooShort)?;
        Ok(Self { at, packed, form, bytes, checksum: rest.first_chunk().ok_or(BadRecord::TooShort)? })
    }

    /// The record, if `fact` is the one that was written.
    pub fn confirm(&self, fact: Fact) -> Option<Record> {
        let is_intact = checksum(self.at, self.bytes, &fact) == *self.checksum;
        is_intact.then(|| {
            Record::with_flags(fact, self.at, self.bytes[0], self.form, self.bytes.len() + CHECKSUM_BYTES)
        })
    }
}

fn form_of(packed: &PackedRecord, at: Position, packed_len: usize) -> Form {
    match packed {
        PackedRecord::Signer { card, .. } => Form::Signer(at + (1 + packed_len - card.len()) as u64),
        PackedRecord::Subkey { .. } => Form::Subkey,
        PackedRecord::Whole(_) => Form::Whole,
        _ => Form::Other,
    }
}

fn checksum(at: Position, bytes: &[u8], fact: &Fact) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    for part in [&at.to_le_bytes(), bytes, fact.bytes()] {
        hasher.update(part);
    }
    hasher.finalize().to_le_bytes()
}
