//! **Hints**: the first bytes of what a record takes from signer summaries, so that the record can be
//! [rebuilt](super::undecodable) without those summaries.
//!
//! The hints follow the packed fact: one for the `via`, and one for each member that has a signer summary. Format 13
//! had none.

use super::packing::{PackedRecord, SignerSummary};
use crate::fact::Fact;

/// Another enrollment with the same hint costs one more try.
const VIA_BYTES: usize = 4;
/// Another key with the same hint doubles the tries, so these must be far harder to grind.
const MEMBER_BYTES: usize = 6;

pub struct Hints<'a>(pub &'a [u8]);

impl<'a> Hints<'a> {
    pub fn len_after(packed: &PackedRecord) -> usize {
        match packed {
            PackedRecord::Subkey { .. } => VIA_BYTES,
            PackedRecord::Roster { summaries, .. } => VIA_BYTES + summaries.len() * MEMBER_BYTES,
            _ => 0,
        }
    }

    /// The bytes that belong after `packed`, which stands for `fact`.
    pub fn bytes_for(packed: &PackedRecord, fact: &Fact) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(Self::len_after(packed));
        if let (PackedRecord::Subkey { .. } | PackedRecord::Roster { .. }, Some(via)) = (packed, fact.via()) {
            bytes.extend(&via.0[..VIA_BYTES]);
        }
        if let (PackedRecord::Roster { others, .. }, Some(roster)) = (packed, fact.as_roster()) {
            let with_summaries = roster.members.iter().filter(|key| !others.contains(&key.0));
            with_summaries.for_each(|key| bytes.extend(&key.0[..MEMBER_BYTES]));
        }
        bytes
    }

    /// The two hints that stand for a signer summary's enrollment: as a `via`, and as a member.
    pub fn of(summary: &'a SignerSummary) -> (&'a [u8], &'a [u8]) {
        (&summary.id[..VIA_BYTES], &summary.key[..MEMBER_BYTES])
    }

    pub fn via(&self) -> Option<&'a [u8]> {
        self.0.get(..VIA_BYTES)
    }

    pub fn members(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.0.get(VIA_BYTES..).unwrap_or_default().chunks(MEMBER_BYTES)
    }
}
