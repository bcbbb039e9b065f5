//! Rebuilds **undecodable records**: records whose own bytes are sound, but which refer to signer summaries of which no
//! copy is left.
//!
//! They lie in the gaps that a repair has left in the log, or that a compaction has [carried](super::carried) them to.
//! Once the lost enrollments are back, such a record's [hints](super::hints) find them. Each record is rebuilt by
//! itself, so nothing that a thief has signed can keep another record from being rebuilt.

use std::ops::Range;

use itertools::Itertools;

use super::carried::{self, MAX_CARRIED_BYTES};
use super::packing::{MAX_PACKED_BYTES, MAX_PACKED_MEMBERS, PackedRecord, SignerSummary};
use super::record::UncheckedRecord;
use super::unpacking::{RecordUnpacker, SignerInfo, SignerSource, UnpackError};
use super::{Log, Position};
use crate::fact::{Body, Fact, Key, Roster, Scope};
use crate::store::error::{Result, StoreError};

/// About 4,000 records.
const BYTES_PER_STEP: u64 = 1 << 20;
/// One try is enough, unless members share their hints with other keys. A thief can arrange that among its own keys.
const MAX_TRIES_PER_ROSTER: usize = 256;

/// Parts of the log, in ascending order.
pub type Places = Vec<Range<Position>>;

/// What the store holds now.
pub trait HeldEnrollments {
    /// The valid enrollments of admins and devices whose ids begin with `prefix`.
    fn signers_with(&self, prefix: &[u8]) -> Result<Vec<Fact>>;
    /// The enrolled keys that begin with `prefix`.
    fn keys_with(&self, prefix: &[u8]) -> Result<Vec<Key>>;
}

pub struct UndecodableRecord<'a> {
    /// Where the record lies now.
    pub place: Range<Position>,
    pub(super) record: UncheckedRecord<'a>,
    /// If a compaction has carried the record over, these keys stand in for the signer summaries of its members.
    pub(super) carried_keys: Option<Vec<Key>>,
}

pub enum Rebuilt {
    /// The rebuilt fact. Its signature has not been checked.
    Fact(Fact),
    /// Another try is of no use until one of these hints fits more than so many enrollments or keys.
    Wants(Vec<(Vec<u8>, usize)>),
}

impl<'a> UndecodableRecord<'a> {
    /// If the record is a roster: the hint of its signer, its team unless that is the signer's scope, and its version.
    pub fn as_roster(&self) -> Option<(&[u8], Option<&Scope>, u64)> {
        let PackedRecord::Roster { team, version, .. } = &self.record.packed else { return None };
        Some((self.record.hints.via()?, team.as_deref(), *version))
    }

    fn parse(at: Position, bytes: &'a [u8]) -> Option<Self> {
        let in_place = || {
            let record = UncheckedRecord::parse(at, &bytes[..bytes.len().min(MAX_PACKED_BYTES)]).ok()?;
            Some(Self { place: at..at + record.len() as u64, record, carried_keys: None })
        };
        carried::parse(at, bytes).or_else(in_place).filter(|Self { record, .. }| {
            record.hints.via().is_some()
                && record.hints.members().count() <= MAX_PACKED_MEMBERS
                && record.is_sound()
        })
    }
}

impl Log {
    /// One step of a search. It returns the `places` that are yet to be searched.
    pub(in crate::store) fn visit_undecodable(
        &self,
        places: &[Range<Position>],
        mut visit: impl FnMut(&UndecodableRecord) -> Result<()>,
    ) -> Result<Places> {
        let (mut rest, mut bytes_left) = (Places::new(), BYTES_PER_STEP);
        for part in self.gaps_within(places)? {
            let end = part.end.min(part.start + bytes_left);
            bytes_left -= end - part.start;
            rest.extend((end < part.end).then_some(end..part.end));
            if end == part.start {
                continue;
            }
            let mut buffer = vec![0; (part.end.min(end + MAX_CARRIED_BYTES as u64) - part.start) as usize];
            let bytes = self.bytes_at(part.start, &mut buffer)?;
            // Every position is tried, since what a thief has planted may reach over a true record.
            for (at, offset) in (part.start..end).zip(0..bytes.len()) {
                UndecodableRecord::parse(at, &bytes[offset..]).iter().try_for_each(&mut visit)?;
            }
        }
        Ok(rest)
    }

    /// The parts of `places` that lie in the log's files, but in no extent.
    fn gaps_within(&self, places: &[Range<Position>]) -> Result<Places> {
        let mut parts = Places::new();
        for [(extent, file), (next, _)] in self.extents.array_windows() {
            let gap = extent.end..next.start.min(extent.segment + file.size()?);
            let later = &places[places.partition_point(|place| place.end <= gap.start)..];
            let meeting = later.iter().take_while(|place| place.start < gap.end);
            parts.extend(meeting.map(|place| place.start.max(gap.start)..place.end.min(gap.end)));
        }
        parts.retain(|part| !part.is_empty());
        Ok(parts)
    }

    pub(in crate::store) fn may_have_undecodable(&self) -> bool {
        self.extents.array_windows().any(|[(a, _), (b, _)]| b.start - a.end > 1)
    }

    pub(in crate::store) fn rebuild(
        &self,
        undecodable_record: &UndecodableRecord,
        held: &impl HeldEnrollments,
    ) -> Result<Rebuilt> {
        let (record, unpacker) = (&undecodable_record.record, self.summary_reader());
        let via = record.hints.via().unwrap_or_default();
        let signers = held.signers_with(via)?;
        let mut wants = vec![(via.to_vec(), signers.len())];
        let mut signers =
            signers.iter().filter_map(|fact| SignerInfo::of(SignerSummary::of(fact)?)).peekable();
        let confirm = |fact| record.confirm(fact).map(|record| Rebuilt::Fact(record.fact));
        let (PackedRecord::Roster { signed, team, version, others, .. }, Some(_)) =
            (&record.packed, signers.peek())
        else {
            let subkey =
                signers.find_map(|signer| confirm(unpacker.subkey_under(&signer, &record.packed).ok()?));
            return Ok(subkey.unwrap_or(Rebuilt::Wants(wants)));
        };
        let (on_summaries, failed_read) = self.keys_on_summaries(undecodable_record);
        // A signer summary that cannot be read counts only if the roster does not come back without it.
        let give_up = |wants| failed_read.map_or(Ok(Rebuilt::Wants(wants)), Err);
        let mut members: Vec<Vec<Key>> = Vec::new();
        for hint in record.hints.members() {
            let enrolled = held.keys_with(hint)?;
            let keys = keys_for(hint, &on_summaries, &enrolled);
            if keys.is_empty() {
                return give_up(vec![(hint.to_vec(), 0)]);
            }
            wants.push((hint.to_vec(), enrolled.len()));
            members.push(keys);
        }
        let roster = signers.find_map(|signer| {
            members.iter().multi_cartesian_product().take(MAX_TRIES_PER_ROSTER).find_map(|keys| {
                let keys = keys.into_iter().copied().chain(others.iter().copied().map(Key));
                let roster = Roster::new(team.as_deref().unwrap_or(&signer.scope).clone(), *version, keys);
                confirm(unpacker.assemble(signer.key, Some(signer.id), signed, Body::Roster(roster)).ok()?)
            })
        });
        roster.map_or_else(|| give_up(wants), Ok)
    }

    /// The keys of a roster's members whose signer summaries are left. Such a member need not be enrolled now, since
    /// its sponsor's enrollment may be the one that was lost. It also returns why a summary could not be read, unless a
    /// repair has given that summary up.
    pub(super) fn keys_on_summaries(
        &self,
        undecodable_record: &UndecodableRecord,
    ) -> (Vec<Key>, Option<StoreError>) {
        if let Some(keys) = &undecodable_record.carried_keys {
            return (keys.clone(), None);
        }
        let (mut keys, mut failed_read) = (Vec::new(), None);
        let summaries = undecodable_record.record.packed.summaries(undecodable_record.record.at);
        for summary in summaries.into_iter().take(undecodable_record.record.hints.members().count()) {
            match self.summary_reader().signer(summary) {
                Ok(member) => keys.push(member.key),
                Err(UnpackError::Unreadable(error)) if self.extent_of(summary).is_some() => {
                    failed_read = Some(error)
                }
                Err(_) => {}
            }
        }
        (keys, failed_read)
    }

    fn summary_reader(&self) -> RecordUnpacker<'_> {
        RecordUnpacker { log: self, source: SignerSource::SignerSummaries, members: Vec::new() }
    }
}

/// The keys that a member's hint may stand for.
pub(super) fn keys_for(hint: &[u8], on_summaries: &[Key], enrolled: &[Key]) -> Vec<Key> {
    on_summaries.iter().filter(|key| key.0.starts_with(hint)).chain(enrolled).copied().unique().collect()
}
