//! Rebuilds **remnants**: records whose own bytes are sound, but which refer to cards of which no copy is left.
//!
//! They lie in the gaps that a repair has left. Once the lost enrollments are back, a remnant's [hints](super::hints)
//! find them. Each remnant is rebuilt by itself, so nothing that a thief has signed can keep another from it.

use std::ops::Range;

use itertools::Itertools;

use super::packing::{Card, MAX_PACKED_BYTES, MAX_PACKED_MEMBERS, PackedRecord};
use super::record::UncheckedRecord;
use super::unpacking::{RecordUnpacker, SignerInfo, SignerSource, UnpackError};
use super::{Log, Position};
use crate::fact::{Body, Fact, Key, Roster};
use crate::store::error::Result;

/// About 4,000 records.
const BYTES_PER_STEP: u64 = 1 << 20;
/// One is enough, unless members share their hints with other keys. A thief can arrange that among its own.
const MAX_TRIES_PER_ROSTER: usize = 256;

/// What the store holds now.
pub trait HeldEnrollments {
    /// The valid enrollments of admins and devices whose ids begin so.
    fn signers_with(&self, prefix: &[u8]) -> Result<Vec<Fact>>;
    /// The enrolled keys that begin so.
    fn keys_with(&self, prefix: &[u8]) -> Result<Vec<Key>>;
}

/// What one step of a search has found.
#[derive(Default)]
pub struct RemnantStep {
    /// Their signatures are not checked.
    pub facts: Vec<Fact>,
    /// The first remnant that still lacks something.
    pub first_left: Option<Position>,
    /// Where to go on, if anywhere.
    pub next: Option<Position>,
}

impl Log {
    pub(in crate::store) fn rebuild_remnants(
        &self,
        from: Position,
        held: &impl HeldEnrollments,
    ) -> Result<RemnantStep> {
        let (mut step, mut bytes_left) = (RemnantStep::default(), BYTES_PER_STEP);
        for gap in self.gaps()?.into_iter().filter(|gap| gap.end > from) {
            let start = gap.start.max(from);
            let end = gap.end.min(start + bytes_left);
            bytes_left -= end - start;
            let mut buffer = vec![0; (gap.end.min(end + MAX_PACKED_BYTES as u64) - start) as usize];
            let bytes = self.bytes_at(start, &mut buffer)?;
            // Every position is tried, since what a thief has planted may reach over a true record.
            for (at, offset) in (start..end).zip(0..bytes.len()) {
                let rest = &bytes[offset..bytes.len().min(offset + MAX_PACKED_BYTES)];
                let Some(record) = UncheckedRecord::parse(at, rest).ok().filter(is_remnant) else { continue };
                match self.rebuild(&record, held)? {
                    Some(fact) => step.facts.push(fact),
                    None => step.first_left = step.first_left.or(Some(at)),
                }
            }
            if end < gap.end {
                return Ok(RemnantStep { next: Some(end), ..step });
            }
        }
        Ok(step)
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

    fn rebuild(&self, record: &UncheckedRecord, held: &impl HeldEnrollments) -> Result<Option<Fact>> {
        let unpacker = RecordUnpacker { log: self, source: SignerSource::Cards, members: Vec::new() };
        let signers = record.hints.via().map_or(Ok(Vec::new()), |via| held.signers_with(via))?;
        let mut signers = signers.iter().filter_map(|fact| SignerInfo::of(Card::of(fact)?)).peekable();
        let confirm = |fact| record.confirm(fact).map(|record| record.fact);
        let (PackedRecord::Roster { signed, team, version, others, .. }, Some(_)) =
            (&record.packed, signers.peek())
        else {
            return Ok(
                signers.find_map(|signer| confirm(unpacker.subkey_under(&signer, &record.packed).ok()?))
            );
        };
        // A member whose card is left need not be enrolled now: its sponsor may be the one that was lost.
        let mut on_cards = Vec::new();
        for card in record.packed.cards(record.at) {
            match unpacker.signer(card) {
                Ok(member) => on_cards.push(member.key),
                Err(UnpackError::Unreadable(error)) => return Err(error),
                Err(UnpackError::Garbled) => {}
            }
        }
        let mut members: Vec<Vec<Key>> = Vec::new();
        for hint in record.hints.members() {
            let kept = on_cards.iter().copied().filter(|key| key.0.starts_with(hint));
            members.push(kept.chain(held.keys_with(hint)?).unique().collect());
        }
        Ok(signers.find_map(|signer| {
            members.iter().multi_cartesian_product().take(MAX_TRIES_PER_ROSTER).find_map(|keys| {
                let keys = keys.into_iter().copied().chain(others.iter().copied().map(Key));
                let roster = Roster::new(team.as_deref().unwrap_or(&signer.scope).clone(), *version, keys);
                confirm(unpacker.assemble(signer.key, Some(signer.id), signed, Body::Roster(roster)).ok()?)
            })
        }))
    }
}

fn is_remnant(record: &UncheckedRecord) -> bool {
    record.hints.via().is_some() && record.hints.members().count() <= MAX_PACKED_MEMBERS && record.is_sound()
}
