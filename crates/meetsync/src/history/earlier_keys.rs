//! Which keys a device had before its present one, according to the [key histories](crate::fact::key_history) that their
//! sponsors have signed.

use std::collections::HashMap;

use itertools::Itertools;

use super::{Absence, Findings, Gap, Holdings};
use crate::fact::key_history::{DIRECT_KIND, KeyHistory};
use crate::fact::trail::{Step, Trail};
use crate::fact::{Body, Key, KeyUse, Role, Scope};
use crate::store::{Position, Result, Subtree, View, in_fair_order};
use crate::trust::Trust;

/// The most that a search reads of one sponsor's facts, of one key's sponsors, and of the enrolled keys whose sponsors
/// it looks up. A thief can make any number of each, and `revoke` must not wait.
pub(crate) const MAX_READ_EACH: usize = 16 * 1024;
/// The most key histories that are read of a revoked device. Its flood must cost little once it is revoked.
pub(crate) const MAX_READ_REVOKED: usize = 8;
const MAX_SPONSORS: usize = 4;
const MAX_SEARCHED: usize = 1 + Trail::MAX_STEPS;

/// A key that a device had before its present one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct EarlierKey {
    /// It has itself signed for the key that followed it.
    pub key: Key,
    /// Its device, a sponsor or this device knows it as an admin's key. A team may depend on it, and would be cut off
    /// if it were revoked.
    pub was_admin: bool,
}

impl KeyHistory {
    /// Where the first key histories by the last key of `sponsor` lie in the log, in the order in which they came.
    pub fn positions(view: &View, sponsor: &Subtree) -> Result<Vec<Position>> {
        Self::some_positions(view, sponsor, MAX_READ_EACH)
    }

    pub fn some_positions(view: &View, sponsor: &Subtree, most_of_a_kind: usize) -> Result<Vec<Position>> {
        let mut positions = Vec::new();
        for kind in Self::KINDS {
            view.positions_of_kind(sponsor, kind)?
                .take(most_of_a_kind)
                .process_results(|found| positions.extend(found))?;
        }
        positions.sort();
        Ok(positions)
    }

    /// As the sponsor signs it, with what she knows of admins.
    pub fn into_body(self, trust: &Trust) -> Result<Body> {
        let is_admin = |step: &Step| trust.is_known_as_admin(&step.proof.old);
        let known: Vec<bool> = self.steps().iter().map(is_admin).try_collect()?;
        Ok(match self {
            Self::Trail(trail, _) => {
                let admins = known.iter().rev().fold(0, |bits, is_admin| bits << 1 | u8::from(*is_admin));
                Body::Unknown { kind: Trail::KIND, bytes: [trail.encode(), vec![admins]].concat() }
            }
            Self::Direct(new, steps) => {
                // That release reads any other byte than zero as an admin's.
                let encode = |(step, is_admin): (&Step, bool)| {
                    let is_admin = is_admin || step.used_as == KeyUse::Admin;
                    Step { used_as: if is_admin { KeyUse::Admin } else { KeyUse::Unused }, ..*step }.encode()
                };
                let bytes = new.0.into_iter().chain(steps.iter().zip(known).flat_map(encode)).collect();
                Body::Unknown { kind: DIRECT_KIND, bytes }
            }
        })
    }
}

/// What searches in one view share, so that they read and verify nothing twice.
#[derive(Default)]
pub(crate) struct KeyHistoryIndex {
    /// Where each signer's key histories lie, each with the first bytes of the key that it is about.
    words: HashMap<Subtree, Vec<([u8; 8], Position)>>,
    /// A thief can give thousands of keys the same earlier one.
    said: HashMap<Key, Said>,
}

/// What a key and its sponsors have said of the keys before it.
struct Said {
    is_enrolled: bool,
    /// Each with whether the key itself said so.
    earlier: Vec<(EarlierKey, bool)>,
    others: Absence,
}

impl KeyHistoryIndex {
    /// Where those key histories of `signer` lie that may be about `key`, and how many histories it has signed in all.
    fn find(&mut self, view: &View, signer: &Subtree, key: &Key) -> Result<(Vec<Position>, usize)> {
        let start = |key: &Key| std::array::from_fn(|at| key.0[at]);
        if !self.words.contains_key(signer) {
            let mut words = Vec::new();
            for at in KeyHistory::positions(view, signer)? {
                let word = KeyHistory::read(view.read(at)?.fact.body());
                words.push((word.map_or([0; 8], |word| start(&word.new_key())), at));
            }
            self.words.insert(signer.clone(), words);
        }
        let (words, wanted) = (&self.words[signer], start(key));
        Ok((words.iter().filter(|(of, _)| *of == wanted).map(|(_, at)| *at).collect(), words.len()))
    }
}

impl Trust<'_> {
    /// The proved earlier keys of the device with `key`, the latest first. Only a key and its own sponsors can sign its
    /// history, and that history still counts when they are cut off.
    pub(crate) fn earlier_keys(
        &self,
        held: &Holdings,
        index: &mut KeyHistoryIndex,
        key: &Key,
    ) -> Result<Findings<EarlierKey>> {
        let (mut found, mut searched) = (vec![EarlierKey { key: *key, was_admin: false }], 0);
        let (mut next, mut others) = (0, self.key_histories_of(held, key)?);
        // A cut-off key's enrollment may be missing, together with its key history.
        if self.grants(key)?.is_empty() && self.may_lack_cut_off(&Scope::ALL)? {
            others = Err(Gap::CutOff);
        }
        while let Some(later) = found.get(next).map(|one| one.key) {
            if !index.said.contains_key(&later) {
                let said = self.said_of(held, index, later)?;
                index.said.insert(later, said);
            }
            let said = &index.said[&later];
            (next, searched) = (next + 1, searched + usize::from(said.is_enrolled));
            if searched > MAX_SEARCHED {
                others = Err(Gap::TooMuchToRead);
                break;
            }
            others =
                if said.others == Err(Gap::TooMuchToRead) { said.others } else { others.and(said.others) };
            for &(old, by_itself) in &said.earlier {
                match found.iter_mut().find(|seen| seen.key == old.key) {
                    // The key's thief could otherwise have an earlier one spared.
                    Some(_) if by_itself => {}
                    Some(seen) => seen.was_admin |= old.was_admin,
                    None => found.push(old),
                }
            }
        }
        Ok(Findings { found: found.split_off(1), others })
    }

    fn said_of(&self, held: &Holdings, index: &mut KeyHistoryIndex, key: Key) -> Result<Said> {
        // Each of them, since a thief who has the key can have it enrolled again, with a decoy as its earlier key.
        let sponsors = self.grants(&key)?.into_iter().map(|grant| grant.chain);
        let sponsors = sponsors.filter(|chain| !chain.is_empty()).unique().collect_vec();
        let others = if sponsors.len() > MAX_SPONSORS {
            Err(Gap::TooMuchToRead)
        } else {
            self.key_histories_of(held, &key)?
        };
        let mut said = Said { is_enrolled: !sponsors.is_empty(), earlier: Vec::new(), others };
        let mut signers = in_fair_order(sponsors, 1, |chain| (chain, 1));
        signers.truncate(MAX_SPONSORS);
        // A thief has the key only once its device has moved, so the real sponsor's enrollment usually came first.
        let first = self.view().first_enrollment(&key)?.map(|link| link.chain.clone());
        signers.extend(first.filter(|chain| !signers.contains(chain)));
        signers.extend(signers.iter().map(|sponsor| sponsor.child(key)).collect_vec());
        for signer in &signers {
            let (words, signed) = index.find(self.view(), signer, &key)?;
            if signed >= MAX_READ_EACH {
                said.others = Err(Gap::TooMuchToRead);
            }
            for Step { proof, used_as } in self.first_word(words, key)? {
                let was_admin = used_as == KeyUse::Admin || self.is_known_as_admin(&proof.old)?;
                said.earlier.push((EarlierKey { key: proof.old, was_admin }, signer.last() == Some(&key)));
            }
        }
        Ok(said)
    }

    /// Whether the store holds the key histories signed by `key` and by all its sponsors. An unknown key may be a
    /// subkey in any scope.
    fn key_histories_of(&self, held: &Holdings, key: &Key) -> Result<Absence> {
        let mut absence = held.within(&Scope::ALL);
        if absence == Err(Gap::NotKept) {
            let own = self.grants(key)?;
            for speaker in own.iter().filter_map(|grant| grant.chain.last()).chain([key]).unique() {
                for signer in self.grants(speaker)? {
                    absence = held.statements_of(&signer);
                    if absence.is_err() {
                        return Ok(absence);
                    }
                }
            }
        }
        Ok(absence)
    }

    /// The first key history of each kind to have come, whatever the sponsor's thief has added since.
    pub(crate) fn first_word(&self, words: Vec<Position>, new: Key) -> Result<Vec<Step>> {
        let (mut steps, mut kinds) = (Vec::new(), Vec::new());
        for at in words {
            if let Some(word) = KeyHistory::read(self.view().read(at)?.fact.body())
                && word.new_key() == new
                && !kinds.contains(&std::mem::discriminant(&word))
            {
                kinds.push(std::mem::discriminant(&word));
                steps.extend(word.proved(self.view().network()));
            }
        }
        Ok(steps)
    }

    /// Enrollments that are cut off count too, since a handover's copies may be on their way.
    pub(crate) fn is_known_as_admin(&self, key: &Key) -> Result<bool> {
        Ok(self.grants(key)?.iter().any(|own| own.role == Role::Admin))
    }
}
