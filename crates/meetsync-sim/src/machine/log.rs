//! The store's log, read by other code than the library's: to say what a corruption has cost, and to forge records.

use std::collections::BTreeMap;
use std::ops::Range;

use meetsync::fact::{
    Body, Enrollment, Fact, FactId, Guardians, Key, Label, Role, Roster, Scope, Signature, Statement,
};
use meetsync_testkit::disk::Image;
use serde::Deserialize;

use crate::world::Registry;
use crate::world::genesis::GENESIS;

pub type Position = u64;
type Halves = [[u8; 32]; 2];

const MARKER: u8 = 0xb;
/// Behind the flags and the nonce.
const FACT_CHECKSUM: Range<usize> = 5..9;
/// Where the packed fact begins, with the number of its form.
pub const HEADER_BYTES: usize = FACT_CHECKSUM.end;
const ENDS_COMMIT: u8 = 2;
const HISTORY_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;
/// Behind the fact's length and the key.
const SUMMARY_ID_OFFSET: usize = 2 + 32;
/// A packed fact is followed by the first bytes of its `via`, and of each member that has a signer summary.
const VIA_HINT_BYTES: usize = 4;
const MEMBER_HINT_BYTES: usize = 6;

#[derive(Deserialize)]
enum Packed<'a> {
    Whole(&'a [u8]),
    /// A signer summary follows.
    Signer(&'a [u8]),
    Subkey(Signed, [u8; 32], Halves, Option<PackedTerms>),
    /// With its team, its version, the steps back from signer summary to signer summary, and the members that have
    /// none.
    Roster(Signed, Option<Scope>, u64, Vec<u64>, Vec<[u8; 32]>),
}

#[derive(Deserialize)]
struct Signed {
    rests_on: u64,
    date: [u8; 4],
    signature: Halves,
}

#[derive(Clone, Default, Deserialize)]
struct PackedTerms {
    scope: Option<Scope>,
    guardians: Guardians,
    label: Option<Label>,
    allowance_mb: u32,
}

#[derive(Deserialize)]
struct SignerSummary<'a> {
    _fact_len: [u8; 2],
    key: [u8; 32],
    id: [u8; 32],
    scope: &'a str,
}

/// Bytes that have the shape of a record.
struct Candidate<'a> {
    at: Position,
    packed: Packed<'a>,
    /// The position by which others refer to it.
    anchor: Position,
    hints: Range<usize>,
    /// Up to its checksum.
    bytes: &'a [u8],
}

/// A record whose own bytes are intact.
pub struct Stored {
    pub segment: Position,
    /// In its file, up to its checksum.
    pub bytes: Range<usize>,
    pub fact: Fact,
    pub anchor: Position,
    pub rests_on: Vec<Position>,
    /// The log has a copy of each enrollment that it rests on.
    pub is_readable: bool,
}

pub struct Log<'a> {
    segments: BTreeMap<Position, &'a [u8]>,
    /// Tells an intact enrollment from a damaged one. Without it, only signer summaries are read.
    registry: Option<&'a Registry>,
}

/// Where the segment of that name begins.
pub fn segment_named(name: &str) -> Option<Position> {
    Position::from_str_radix(name.strip_prefix("facts-")?, 16).ok()
}

impl<'a> Log<'a> {
    pub fn of(image: &'a Image, registry: Option<&'a Registry>) -> Self {
        let segments = image.iter().filter_map(|(name, bytes)| Some((segment_named(name)?, &bytes[..])));
        Self { segments: segments.collect(), registry }
    }

    /// In the order of their positions, segment by segment.
    pub fn records(&self) -> Vec<Stored> {
        let mut records = Vec::new();
        for (&segment, file) in &self.segments {
            let mut offset = 0;
            while offset < file.len() {
                let record = self.record(segment, offset);
                offset = record.as_ref().map_or(offset + 1, |record| record.bytes.end + CHECKSUM_BYTES);
                records.extend(record);
            }
        }
        records
    }

    /// The checksum under which the library would take `bytes` for a record at `at`, if there is one. The library holds
    /// a signer summary against its fact, so a fact that is not `genuine` gets its new id on its signer summary. The
    /// signer summary of a genuine one stays as it is, so that a false id can be forged too.
    pub fn forge(&self, at: Position, bytes: &mut [u8], genuine: &Registry) -> Option<[u8; CHECKSUM_BYTES]> {
        let shape = Candidate::parse(at, bytes)?;
        let fact = self.unpack(&shape, at)?;
        let (place, hints) = (shape.hints.clone(), shape.hints_for(&fact));
        if matches!(shape.packed, Packed::Signer(_)) && genuine.find(fact.bytes()).is_none() {
            let id_offset = (shape.anchor - at) as usize + SUMMARY_ID_OFFSET;
            bytes[id_offset..][..size_of::<FactId>()].copy_from_slice(&fact.id().0);
        }
        bytes[place].iter_mut().zip(hints).for_each(|(byte, hint)| *byte = hint);
        bytes[FACT_CHECKSUM].copy_from_slice(&crc32fast::hash(fact.bytes()).to_le_bytes());
        Some(Candidate::parse(at, bytes)?.checksum())
    }

    fn record(&self, segment: Position, offset: usize) -> Option<Stored> {
        let file = self.segments[&segment].get(offset..)?;
        let shape = Candidate::parse(segment + offset as u64, file)?;
        let fact = self.registry?.ending_in(shape.signed_bytes())?;
        file[shape.bytes.len()..].starts_with(&shape.checksum()).then(|| Stored {
            segment,
            bytes: offset..offset + shape.bytes.len(),
            is_readable: self.unpack(&shape, segment).is_some_and(|it| it.bytes() == fact.bytes()),
            fact,
            anchor: shape.anchor,
            rests_on: shape.rests_on(),
        })
    }

    /// It may refer to the segments that begin at `last` or before.
    fn unpack(&self, shape: &Candidate, last: Position) -> Option<Fact> {
        let rests_on = shape.rests_on();
        let (signed, author, via, body) = match &shape.packed {
            Packed::Whole(fact) | Packed::Signer(fact) => return Fact::decode(fact).ok(),
            Packed::Subkey(signed, key, consent, terms) => {
                let (author, via, sponsors) = self.signer(rests_on[0], last)?;
                let PackedTerms { scope, guardians, label, allowance_mb } = terms.clone().unwrap_or_default();
                let (key, role, scope, consent) =
                    (Key(*key), Role::Subkey, scope.unwrap_or(sponsors), joined(consent));
                let body = Enrollment { key, role, scope, guardians, label, allowance_mb, consent };
                (signed, author, Some(via), Body::Enrollment(body))
            }
            Packed::Roster(signed, team, version, _, others) => {
                let (author, via, scope) = self.signer(rests_on[0], last)?;
                let with_summaries = rests_on[1..].iter().map(|summary| Some(self.signer(*summary, last)?.0));
                let members: Option<Vec<Key>> =
                    with_summaries.chain(others.iter().map(|key| Some(Key(*key)))).collect();
                let roster = Roster::new(team.clone().unwrap_or(scope), *version, members?);
                (signed, author, Some(via), Body::Roster(roster))
            }
        };
        let (network_tag, date) = (GENESIS.charter.id().network_tag(), u32::from_le_bytes(signed.date));
        Fact::assemble(Statement { network_tag, author, via, date, body }, &joined(&signed.signature)).ok()
    }

    fn signer(&self, summary: Position, last: Position) -> Option<(Key, FactId, Scope)> {
        let from_fact = |(segment, offset): (Position, usize)| {
            let before = &self.segments[&segment][..offset];
            let fact = self.registry?.ending_in(before).filter(|fact| before.ends_with(fact.bytes()))?;
            fact.as_enrollment().map(|body| (body.key, fact.id(), body.scope.clone()))
        };
        let from_summary = |(segment, offset): (Position, usize)| {
            let SignerSummary { key, id, scope, .. } =
                postcard::from_bytes(&self.segments[&segment][offset..]).ok()?;
            Some((Key(key), FactId(id), scope.parse().ok()?))
        };
        self.places(summary, last)
            .find_map(from_fact)
            .or_else(|| self.places(summary, last).find_map(from_summary))
    }

    /// The segments that reach to `at`, and the offset in each. There are several if one is from an old copy.
    fn places(&self, at: Position, last: Position) -> impl Iterator<Item = (Position, usize)> {
        let places =
            self.segments.range(..=at.min(last)).map(move |(start, _)| (*start, (at - start) as usize));
        places.filter(|(segment, offset)| *offset <= self.segments[segment].len())
    }
}

impl<'a> Candidate<'a> {
    fn parse(at: Position, bytes: &'a [u8]) -> Option<Self> {
        let first = bytes.first().filter(|first| *first >> 4 == MARKER)?;
        let (packed, mut rest) = postcard::take_from_bytes(bytes.get(HEADER_BYTES..)?).ok()?;
        let mut anchor = at;
        if let Packed::Signer(_) = packed {
            anchor += (bytes.len() - rest.len()) as u64;
            rest = postcard::take_from_bytes::<SignerSummary>(rest).ok()?.1;
        }
        let hint_bytes = match &packed {
            Packed::Whole(_) | Packed::Signer(_) => 0,
            Packed::Subkey(..) => VIA_HINT_BYTES,
            Packed::Roster(_, _, _, steps, _) => VIA_HINT_BYTES + steps.len() * MEMBER_HINT_BYTES,
        };
        let hints = bytes.len() - rest.len()..bytes.len() - rest.len() + hint_bytes;
        let history = if first & ENDS_COMMIT == 0 { 0 } else { HISTORY_BYTES };
        Some(Self { at, packed, anchor, bytes: bytes.get(..hints.end + history)?, hints })
    }

    fn hints_for(&self, fact: &Fact) -> Vec<u8> {
        let mut hints = fact.via().map_or_else(Vec::new, |via| via.0[..VIA_HINT_BYTES].to_vec());
        if let (Packed::Roster(.., others), Some(roster)) = (&self.packed, fact.as_roster()) {
            let with_summaries = roster.members.iter().filter(|key| !others.contains(&key.0));
            hints.extend(with_summaries.flat_map(|key| &key.0[..MEMBER_HINT_BYTES]));
        }
        hints
    }

    /// They end as its fact does.
    fn signed_bytes(&self) -> &[u8] {
        match &self.packed {
            Packed::Whole(fact) | Packed::Signer(fact) => fact,
            Packed::Subkey(signed, ..) | Packed::Roster(signed, ..) => signed.signature.as_flattened(),
        }
    }

    fn rests_on(&self) -> Vec<Position> {
        let (signed, steps) = match &self.packed {
            Packed::Whole(_) | Packed::Signer(_) => return Vec::new(),
            Packed::Subkey(signed, ..) => (signed, &[][..]),
            Packed::Roster(signed, _, _, steps, _) => (signed, &steps[..]),
        };
        let summaries = steps.iter().scan(self.at, |summary, step| {
            *summary = summary.saturating_sub(*step);
            Some(*summary)
        });
        [self.at.saturating_sub(signed.rests_on)].into_iter().chain(summaries).collect()
    }

    fn checksum(&self) -> [u8; CHECKSUM_BYTES] {
        crc32fast::hash(&[&self.at.to_le_bytes(), self.bytes].concat()).to_le_bytes()
    }
}

fn joined(halves: &Halves) -> Signature {
    Signature(std::array::from_fn(|i| halves[i / 32][i % 32]))
}
