//! Packs one run of a stream: neighbours by address, which make one message. It needs nothing of the meeting, so any
//! thread may do it.

use std::ops::Range;

use hashbrown::HashSet;

use crate::fact::{Fact, Key};
use crate::meeting::limits::MAX_MESSAGE_BYTES;
use crate::meeting::transfer::{ItemRef, Packer, Style};
use crate::meeting::{Host, Result};
use crate::store::{Position, View};

pub struct RunPlan {
    pub(super) listed: Vec<Listed>,
    /// How many of those are lacking.
    pub groups: usize,
    /// The peer may lack any fact at these positions.
    pub(super) unsent: Range<Position>,
}

#[derive(Clone, Copy)]
pub(super) enum Listed {
    Fact(Position),
    /// That of the enrollment at this position.
    Mark(Position),
    /// A fact that has been sent already, so the next can be packed against it.
    Held(Position),
}

pub struct PackedRun {
    pub bytes: Vec<u8>,
    /// The items of each group. The last is its main one.
    pub groups: Vec<Vec<ItemRef>>,
    /// The keys that must not be revoked for those to be sent. None was when the log ended at `checked_at`.
    keys: HashSet<Key>,
    checked_at: Position,
}

impl Listed {
    pub fn at(self) -> Position {
        let (Self::Fact(at) | Self::Mark(at) | Self::Held(at)) = self;
        at
    }
}

impl RunPlan {
    /// It leaves out what is cut off. The enrollment of a revoked key goes only with its marker.
    pub fn pack(&self, host: &Host) -> Result<PackedRun> {
        let view = host.view()?;
        let (mut packer, mut groups, mut keys) = (Packer::new(&view), Vec::new(), HashSet::new());
        let is_unsent = |at| self.unsent.contains(&at);
        let style = Style::Brief(&is_unsent);
        for listed in &self.listed {
            // The plan goes by what facts cost an allowance, and the operator's may have cost nothing.
            if packer.bytes.len() > MAX_MESSAGE_BYTES / 2 {
                break;
            }
            let record = view.read_in_passing(listed.at())?;
            let enrolled = record.fact.as_enrollment().map(|enrollment| enrollment.key);
            match *listed {
                Listed::Held(_) => packer.follow(&record),
                Listed::Fact(at) => {
                    if are_unrevoked(&view, view.chain_of(&record.fact)?.iter().chain(&enrolled), &mut keys)?
                    {
                        packer.group(&[record], None, &style)?;
                        groups.push(vec![ItemRef::Fact(at)]);
                    }
                }
                Listed::Mark(at) => {
                    if let Some(revoking) = enrolled.map(|key| view.revoking(&key)).transpose()?.flatten()
                        && (is_unsent(at) || is_unsent(revoking.at))
                        && let Some(revocation) = revoking.fact.revocation()
                        && let Some(slot) = view.link_from(record.clone())?
                        && are_unrevoked(&view, slot.chain.iter(), &mut keys)?
                    {
                        let enrollment = is_unsent(at).then_some(record);
                        packer.group(enrollment.as_slice(), Some((revocation, Some(&slot))), &style)?;
                        let enrollment = enrollment.map(|_| ItemRef::Fact(at));
                        groups.push(enrollment.into_iter().chain([ItemRef::Mark(at)]).collect());
                    }
                }
            }
        }
        Ok(PackedRun { bytes: packer.bytes, groups, keys, checked_at: view.end() })
    }
}

/// Neighbours share most of their chains, so those that are `known` not to be revoked are not looked up again.
fn are_unrevoked<'k>(
    view: &View,
    keys: impl Iterator<Item = &'k Key>,
    known: &mut HashSet<Key>,
) -> Result<bool> {
    for key in keys {
        if !known.contains(key) && view.is_revoked(key)? {
            return Ok(false);
        }
        known.insert(*key);
    }
    Ok(true)
}

impl PackedRun {
    /// Whether none of its keys has been revoked since it was packed. To be asked just before it leaves.
    pub fn is_live(&self, host: &Host) -> Result<bool> {
        // Such a revocation would have to go along with its key's enrollment.
        if host.ledger.has_unstored() {
            return Ok(false);
        }
        let trust = host.read()?;
        if trust.ahead().filter_map(Fact::revoked_key).any(|key| self.keys.contains(&key)) {
            return Ok(false);
        }
        let view = trust.view();
        if view.end() > self.checked_at && !view.revoked_keys(self.checked_at..view.end(), 1)?.is_empty() {
            for key in itertools::sorted(&self.keys) {
                if view.is_revoked(key)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
