//! Rebuilds **remnants**: records whose own bytes are sound, but which refer to cards of which no copy is left.
//!
//! They lie in the gaps that a repair has left. Once the lost enrollments are back, the checksum of a remnant's fact
//! shows which of them it referred to. A thief can make that search long, so all of it is bounded.

use std::collections::HashMap;
use std::ops::Range;

use itertools::Itertools;

use super::packing::{Card, MAX_PACKED_MEMBERS, PackedRecord};
use super::record::{MAX_RECORD_BYTES, UncheckedRecord};
use super::unpacking::{RecordUnpacker, SignerInfo, SignerSource, UnpackError};
use super::{Log, Position};
use crate::fact::{Body, Fact, Key, Roster};
use crate::store::error::Result;
use crate::store::files;

/// About 30,000 records.
const MAX_BYTES: u64 = 4 << 20;
/// A second or two in all. A roster's share is enough for any choice among the enrollments of one sector.
const MAX_TRIES: usize = 1 << 20;
const MAX_TRIES_PER_ROSTER: usize = 1 << 16;

struct Search<'a> {
    unpacker: RecordUnpacker<'a>,
    returned: Vec<SignerInfo>,
    /// Which of those belongs to a lost card.
    signers: HashMap<Position, SignerInfo>,
    /// For a signer's card and the lost cards of a roster, their keys, or `None` if the search has failed.
    members: HashMap<(Position, Vec<Position>), Option<Vec<Key>>>,
    tries_left: usize,
}

impl Log {
    /// The remnants that these cards make whole. Their signatures are not checked.
    pub(in crate::store) fn rebuild_remnants(&self, cards: &[Vec<u8>]) -> Result<Vec<Fact>> {
        let returned =
            cards.iter().filter_map(|card| SignerInfo::of(postcard::from_bytes::<Card>(card).ok()?));
        let mut search = Search {
            unpacker: RecordUnpacker { log: self, source: SignerSource::Cards, members: Vec::new() },
            returned: returned.unique_by(|signer| signer.id).collect(),
            signers: HashMap::new(),
            members: HashMap::new(),
            tries_left: MAX_TRIES,
        };
        let (mut facts, mut bytes_left) = (Vec::new(), MAX_BYTES);
        for gap in self.gaps()? {
            let Some((extent, file)) = self.last_segment_from(gap.start) else { continue };
            let len = (gap.end - gap.start).min(bytes_left);
            bytes_left -= len;
            let (bytes, mut offset) = (files::read(&**file, gap.start - extent.segment, len as usize)?, 0);
            while offset < bytes.len() {
                let rest = &bytes[offset..bytes.len().min(offset + MAX_RECORD_BYTES)];
                let record = UncheckedRecord::parse(gap.start + offset as u64, rest).ok();
                let record = record.filter(UncheckedRecord::is_sound);
                match record.as_ref().map(|record| search.rebuild(record)) {
                    Some(Ok(fact)) => facts.push(fact),
                    Some(Err(UnpackError::Unreadable(error))) => return Err(error),
                    _ => {}
                }
                offset += record.map_or(1, |record| record.len());
            }
        }
        Ok(facts)
    }

    /// The parts of its files that are in no extent.
    fn gaps(&self) -> Result<Vec<Range<Position>>> {
        let mut gaps = Vec::new();
        for [(extent, file), (next, _)] in self.extents.array_windows() {
            gaps.push(extent.end..next.start.min(extent.segment + file.size()?));
        }
        gaps.retain(|gap| !gap.is_empty());
        Ok(gaps)
    }

    pub(in crate::store) fn may_have_remnants(&self) -> bool {
        self.extents.array_windows().any(|[(a, _), (b, _)]| b.start - a.end > 1)
    }
}

impl Search<'_> {
    fn rebuild(&mut self, record: &UncheckedRecord) -> Result<Fact, UnpackError> {
        if self.tries_left == 0 {
            return Err(UnpackError::Garbled);
        }
        let mut cards = record.packed.cards(record.at);
        let signer_at =
            cards.pop().filter(|_| cards.len() <= MAX_PACKED_MEMBERS).ok_or(UnpackError::Garbled)?;
        let is_lost = |card: &Position| self.unpacker.log.extent_of(*card).is_none();
        let signers = match self.signers.get(&signer_at) {
            Some(signer) => vec![signer.clone()],
            None if is_lost(&signer_at) => self.returned.clone(),
            None => vec![self.unpacker.signer(signer_at)?],
        };
        let (lost, kept): (Vec<_>, Vec<_>) = cards.into_iter().partition(is_lost);
        let (signer, fact) = match &record.packed {
            PackedRecord::Roster { others, .. } => {
                let kept = kept.into_iter().map(|card| self.unpacker.signer(card).map(|member| member.key));
                let known: Vec<Key> = kept.chain(others.iter().map(|key| Ok(Key(*key)))).try_collect()?;
                self.find_roster(record, signers, &known, (signer_at, lost))
            }
            _ => signers.into_iter().find_map(|signer| {
                self.tries_left = self.tries_left.checked_sub(1)?;
                let fact = self.unpacker.subkey_under(&signer, &record.packed).ok()?;
                record.confirm(fact).map(|record| (signer, record.fact))
            }),
        }
        .ok_or(UnpackError::Garbled)?;
        self.signers.insert(signer_at, signer);
        Ok(fact)
    }

    fn find_roster(
        &mut self,
        record: &UncheckedRecord,
        signers: Vec<SignerInfo>,
        known: &[Key],
        cards: (Position, Vec<Position>),
    ) -> Option<(SignerInfo, Fact)> {
        let PackedRecord::Roster { signed, team, version, .. } = &record.packed else { return None };
        let team_of = |signer: &SignerInfo| team.as_deref().unwrap_or(&signer.scope).clone();
        let (returned, lost) = (&self.returned, cards.1.len());
        // Most members are enrolled for the team itself, so those are tried first.
        let searched = itertools::iproduct!([true, false], &signers).flat_map(|(is_in_team, signer)| {
            let team = team_of(signer);
            let fit = returned.iter().filter(move |member| !is_in_team || team.holds(&member.scope));
            fit.map(|member| member.key).unique().combinations(lost).map(move |keys| (signer, keys))
        });
        let most = self.tries_left.min(MAX_TRIES_PER_ROSTER);
        let mut fits = |(signer, keys): (&SignerInfo, Vec<Key>)| {
            self.tries_left = self.tries_left.saturating_sub(1);
            let roster = Roster::new(team_of(signer), *version, known.iter().chain(&keys).copied());
            let fact =
                self.unpacker.assemble(signer.key, Some(signer.id), signed, Body::Roster(roster)).ok()?;
            record.confirm(fact).map(|record| (signer.clone(), record.fact, keys))
        };
        if let Some(keys) = self.members.get(&cards) {
            return fits((signers.first()?, keys.clone()?)).map(|(signer, fact, _)| (signer, fact));
        }
        let found = searched.take(most).find_map(fits);
        self.members.insert(cards, found.as_ref().map(|(.., keys)| keys.clone()));
        found.map(|(signer, fact, _)| (signer, fact))
    }
}
