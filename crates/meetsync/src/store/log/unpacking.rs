//! Rebuilds a packed fact from its record. Only the fact's checksum says whether the result is right.

use super::packing::{
    MAX_PACKED_MEMBERS, PackedRecord, SignedPart, SignerSummary, SubkeyTerms, sponsors_proof,
};
use super::record::UncheckedRecord;
use super::{Log, Position};
use crate::fact::limits::MAX_ENROLLMENT_BYTES;
use crate::fact::signature::joined;
use crate::fact::{Body, Enrollment, Fact, FactId, Key, Revocation, Role, Roster, Scope, Statement, verify};
use crate::platform::work;
use crate::store::error::StoreError;

/// Signer summaries within this many bytes of each other are fetched by one read. A team is often enrolled all at once.
const NEARBY_SUMMARIES_BYTES: u64 = 8 << 10;

/// Which of an enrollment's two copies to read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SignerSource {
    SignerSummaries,
    /// The fact if it is intact, and otherwise the signer summary. For each member of a roster, either may be the
    /// damaged one.
    FactsOrSummaries,
}

pub enum UnpackError {
    /// The record, or something that it refers to, is not what was written.
    Garbled,
    Unreadable(StoreError),
}

impl From<StoreError> for UnpackError {
    fn from(error: StoreError) -> Self {
        Self::Unreadable(error)
    }
}

type Result<T> = std::result::Result<T, UnpackError>;

#[derive(Clone)]
pub struct SignerInfo {
    fact_len: u16,
    pub key: Key,
    pub id: FactId,
    pub scope: Scope,
}

impl SignerInfo {
    pub fn of(SignerSummary { fact_len, key, id, scope }: SignerSummary) -> Option<Self> {
        Some(Self { fact_len, key: Key(key), id: FactId(id), scope: scope.parse().ok()? })
    }
}

pub struct RecordUnpacker<'a> {
    pub log: &'a Log,
    pub source: SignerSource,
    /// The members that were found in signer summaries.
    pub members: Vec<(Key, Position)>,
}

impl RecordUnpacker<'_> {
    pub fn unpack(&mut self, UncheckedRecord { at, packed, .. }: &UncheckedRecord) -> Result<Fact> {
        let before =
            |distance: u64| at.checked_sub(distance).filter(|_| distance > 0).ok_or(UnpackError::Garbled);
        match packed {
            PackedRecord::Whole(fact) => Fact::decode(fact).map_err(|_| UnpackError::Garbled),
            // No signature covers the signer summary, and later records will rest on it.
            PackedRecord::Signer { fact, summary } => Fact::decode(fact)
                .ok()
                .filter(|fact| SignerSummary::of(fact).as_ref() == Some(summary))
                .ok_or(UnpackError::Garbled),
            PackedRecord::Roster { summaries, .. } if summaries.len() > MAX_PACKED_MEMBERS => {
                Err(UnpackError::Garbled)
            }
            PackedRecord::Subkey { signed, .. } => {
                self.subkey_under(&self.signer(before(signed.rests_on)?)?, packed)
            }
            PackedRecord::Roster { signed, team, version, summaries, others } => {
                let signer = self.signer(before(signed.rests_on)?)?;
                let distances = summaries.iter().scan(0, |sum: &mut u64, step| {
                    *sum = sum.saturating_add(*step);
                    Some(*sum)
                });
                self.read_members(&distances.map(before).collect::<Result<Vec<_>>>()?)?;
                let keys = self.members.iter().map(|(key, _)| *key).chain(others.iter().copied().map(Key));
                let roster = Roster::new(team.as_deref().cloned().unwrap_or(signer.scope), *version, keys);
                // No signature covers a repeated member, so repeats would let a planted record reach as far as its
                // thief likes.
                if roster.members.len() != summaries.len() + others.len() {
                    return Err(UnpackError::Garbled);
                }
                self.assemble(signer.key, Some(signer.id), signed, Body::Roster(roster))
            }
            PackedRecord::Revocation(signed) => {
                let subkey = self.subkey(before(signed.rests_on)?)?;
                let (key, proof) =
                    subkey.subject().zip(sponsors_proof(&subkey)).ok_or(UnpackError::Garbled)?;
                self.assemble(subkey.author(), None, signed, Body::Revocation(Revocation { key, proof }))
            }
        }
    }

    pub fn subkey_under(&self, signer: &SignerInfo, packed: &PackedRecord) -> Result<Fact> {
        let PackedRecord::Subkey { signed, key, consent, terms } = packed else {
            return Err(UnpackError::Garbled);
        };
        let SubkeyTerms { scope, guardians, label, allowance_mb } =
            terms.as_deref().cloned().unwrap_or_else(SubkeyTerms::usual);
        let (key, role, scope, consent) =
            (Key(*key), Role::Subkey, scope.unwrap_or_else(|| signer.scope.clone()), joined(*consent));
        let body = Enrollment { key, role, scope, guardians, label, allowance_mb, consent };
        self.assemble(signer.key, Some(signer.id), signed, Body::Enrollment(body))
    }

    /// The bytes of the signer summary that belongs at `at`.
    pub fn summary(&self, at: Position) -> Result<Vec<u8>> {
        let SignerInfo { fact_len, key, id, scope } = self.signer(at)?;
        Ok(SignerSummary { fact_len, key: key.0, id: id.0, scope: scope.as_str() }.to_bytes())
    }

    pub fn assemble(
        &self,
        author: Key,
        via: Option<FactId>,
        signed: &SignedPart,
        body: Body,
    ) -> Result<Fact> {
        let statement =
            Statement { network_tag: self.log.network.network_tag(), author, via, date: signed.date, body };
        Fact::assemble(statement, &joined(signed.signature)).map_err(|_| UnpackError::Garbled)
    }

    fn subkey(&mut self, at: Position) -> Result<Fact> {
        let mut buffer = [0; MAX_ENROLLMENT_BYTES];
        let record = UncheckedRecord::parse(at, self.log.bytes_at(at, &mut buffer)?)
            .map_err(|_| UnpackError::Garbled)?;
        if matches!(record.packed, PackedRecord::Subkey { .. }) {
            self.unpack(&record)
        } else {
            Err(UnpackError::Garbled)
        }
    }

    pub fn signer(&self, at: Position) -> Result<SignerInfo> {
        let mut buffer = [0; SignerSummary::MAX_BYTES];
        let summary: Option<SignerSummary> = postcard::from_bytes(self.log.bytes_at(at, &mut buffer)?).ok();
        if self.source == SignerSource::FactsOrSummaries
            && let Some(fact) = self.fact_before(at, summary.as_ref())?
            && let Some(Enrollment { key, scope, .. }) = fact.as_enrollment()
        {
            let fact_len = fact.bytes().len() as u16;
            return Ok(SignerInfo { fact_len, key: *key, id: fact.id(), scope: scope.clone() });
        }
        summary.and_then(SignerInfo::of).ok_or(UnpackError::Garbled)
    }

    /// The intact fact that ends at `end`. Any part of its signer summary may be damaged, so if the signer summary's id
    /// does not match, the signatures decide.
    fn fact_before(&self, end: Position, summary: Option<&SignerSummary>) -> Result<Option<Fact>> {
        work::note_read().map_err(StoreError::from)?;
        let start = end.saturating_sub(MAX_ENROLLMENT_BYTES as u64).max(self.log.segment_of(end));
        let mut buffer = vec![0; (end - start) as usize];
        let bytes = self.log.bytes_at(start, &mut buffer)?;
        let is_intact = |fact: &Fact| {
            summary.is_some_and(|summary| summary.id == fact.id().0)
                || verify(self.log.network, std::slice::from_ref(fact)).iter().all(|checked| checked.is_ok())
        };
        let lengths = summary.map(|summary| summary.fact_len.into()).into_iter().chain(1..=bytes.len());
        let starts = lengths.filter_map(|len| bytes.len().checked_sub(len));
        Ok(starts.filter_map(|start| Fact::decode(&bytes[start..]).ok()).find(is_intact))
    }

    /// `summaries` are in descending order.
    fn read_members(&mut self, mut summaries: &[Position]) -> Result<()> {
        const KEY_END: usize = SignerSummary::KEY_OFFSET + size_of::<Key>();
        if self.source == SignerSource::FactsOrSummaries {
            self.members = summaries
                .iter()
                .map(|summary| Ok((self.signer(*summary)?.key, *summary)))
                .collect::<Result<_>>()?;
            return Ok(());
        }
        let mut buffer = Vec::new();
        while let Some(&last) = summaries.first() {
            let lowest = last.saturating_sub(NEARBY_SUMMARIES_BYTES).max(self.log.segment_of(last));
            let (nearby, rest) =
                summaries.split_at(summaries.partition_point(|summary| *summary >= lowest).max(1));
            let first = nearby[nearby.len() - 1];
            buffer.resize((last - first) as usize + KEY_END, 0);
            let bytes = self.log.bytes_at(first, &mut buffer)?;
            for summary in nearby {
                let key = bytes
                    .get((summary - first) as usize + SignerSummary::KEY_OFFSET..)
                    .and_then(<[u8]>::first_chunk);
                self.members.push((Key(*key.ok_or(UnpackError::Garbled)?), *summary));
            }
            summaries = rest;
        }
        Ok(())
    }
}
