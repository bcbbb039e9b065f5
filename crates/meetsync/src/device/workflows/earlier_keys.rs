//! Showing and revoking the keys that a device had before. It has erased their secrets, but a backup or a copy of its
//! folder may hold them. Nothing revokes one until a person has seen it.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::device::{Device, Error, RevocationPlan};
use crate::fact::key_history::KeyHistory;
use crate::fact::{Body, Fact, Key, Role};
pub use crate::history::earlier_keys::EarlierKey;
use crate::history::earlier_keys::{KeyHistoryIndex, MAX_READ_EACH, MAX_READ_REVOKED};
use crate::history::{Findings, Holdings};
use crate::store::Subtree;
use crate::ticket::WholeRequest;
use crate::trust::Trust;

/// A device's earlier keys that are not revoked. One that is unknown here may be enrolled elsewhere, and a handover may
/// bring back one that is cut off.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct EarlierKeys {
    /// This device can revoke them alone, and no team is known to hang from them.
    pub to_end: Vec<Key>,
    /// They are an admin's, or this device is not above them. Each needs a revocation of its own.
    pub left: Vec<Key>,
    /// False if there may be more: the device is partial, has not caught up, or had too much to read.
    pub is_complete: bool,
}

impl Device {
    /// The keys that the device with `key` had before, the latest first, as far as their sponsors have said.
    /// [`Device::unrevoked_earlier_keys`] also says whether there may be more.
    pub fn earlier_keys(&self, key: Key) -> Result<Vec<EarlierKey>, Error> {
        Ok(self.search_earlier_keys(&key)?.found)
    }

    pub(super) fn search_earlier_keys(&self, key: &Key) -> Result<Findings<EarlierKey>, Error> {
        let held = Holdings::of(self.store());
        Ok(self.trust()?.earlier_keys(&held, &mut KeyHistoryIndex::default(), key)?)
    }

    /// As [`Device::earlier_keys`], for many keys at once. A search that fails holds up no other.
    #[doc(hidden)]
    pub fn earlier_keys_of_each(&self, keys: &[Key]) -> Result<Vec<Result<Vec<EarlierKey>, Error>>, Error> {
        let (held, trust, mut index) =
            (Holdings::of(self.store()), self.trust()?, KeyHistoryIndex::default());
        Ok(keys.iter().map(|key| Ok(trust.earlier_keys(&held, &mut index, key)?.found)).collect())
    }

    /// Those of them that are not revoked. Show them after enrolling `key`, and before revoking it.
    pub fn unrevoked_earlier_keys(&self, key: Key) -> Result<EarlierKeys, Error> {
        let Findings { found: earlier, others } = self.search_earlier_keys(&key)?;
        let mut keys = EarlierKeys { is_complete: others.is_ok(), ..EarlierKeys::default() };
        for (old, plan) in self.plans_for(earlier)? {
            if plan.is_some() { keys.to_end.push(old) } else { keys.left.push(old) }
        }
        Ok(keys)
    }

    /// Revokes those of [`EarlierKeys::to_end`] that a person has been `shown`, and gives the ones that remain.
    pub fn revoke_earlier_keys(&self, key: Key, shown: &[Key]) -> Result<EarlierKeys, Error> {
        let plans =
            self.plans_for(self.earlier_keys(key)?)?.into_iter().filter(|(old, _)| shown.contains(old));
        for plan in plans.filter_map(|(_, plan)| plan) {
            self.revoke(&plan, Vec::new())?;
        }
        self.unrevoked_earlier_keys(key)
    }

    /// Tells the admins about a trusted earlier key that `last` names, unless a live fact does so already. `last` is
    /// the request of this device's key. The device's sponsor may have got that request without the earlier keys, or
    /// may since be revoked or cut off. Call this after the store has changed. It returns whether it has signed
    /// anything.
    pub fn pass_on_earlier_keys(&self, last: &WholeRequest) -> Result<bool, Error> {
        let (trust, own) = (self.trust()?, self.key());
        let Some(word) =
            last.word().filter(|word| word.new_key() == own && last.request.network == self.network())
        else {
            return Ok(false);
        };
        if !names_a_trusted_key(&trust, &word, &[])? {
            return Ok(false);
        }
        let grants = trust.live_grants(&own)?;
        let sponsors = Vec::from_iter(grants.iter().map(|grant| grant.chain.clone()));
        if !names_a_trusted_key(&trust, &word, &sponsors)? {
            return Ok(false);
        }
        for grant in &grants {
            // Only a signer's first key history counts, so a second would have no effect.
            for at in KeyHistory::positions(trust.view(), &grant.subtree())? {
                if new_key_in(trust.view().read(at)?.fact.body()) == Some(own) {
                    return Ok(false);
                }
            }
        }
        let Some(grant) = grants.iter().find(|grant| self.keeps(grant)) else { return Ok(false) };
        let body = word.into_body(&trust)?;
        drop(trust);
        self.keep_all(&[self.sign(grant.id, body)?]).map(|()| true)
    }

    /// Passes on the trusted earlier keys that a revoked device, which this one has enrolled, had named by itself.
    /// [`Device::revoke`] does the same, so this is for the revocations that others sign. An admin's device calls it after
    /// the store has changed.
    pub fn pass_on_earlier_keys_of_revoked(&self) -> Result<(), Error> {
        let trust = self.trust()?;
        let grants = trust.live_grants(&self.key())?.into_iter().filter(|grant| grant.role == Role::Admin);
        for own in grants.map(|grant| grant.subtree()).unique() {
            for key in trust.view().children_with_kinds(&own, MAX_READ_EACH)? {
                if trust.is_revoked(&key)? {
                    self.repeat_vouching_of(key)?;
                }
            }
        }
        Ok(())
    }

    /// Signs again the key history that the device with the `revoked` key, below this one, has signed about itself,
    /// unless a live fact already says the same. The revocation has cut off the original, which is therefore no longer
    /// passed on.
    pub(in crate::device) fn repeat_vouching_of(&self, revoked: Key) -> Result<(), Error> {
        let trust = self.trust()?;
        for grant in trust.grants(&revoked)?.iter().unique_by(|grant| &grant.chain) {
            let Some(depth) = grant.chain.iter().position(|key| *key == self.key()) else { continue };
            let Some(fact) = word_on_itself(&trust, &grant.subtree())? else { continue };
            let Some(word) = KeyHistory::read(fact.body()).filter(|_| is_true(&trust, &fact)) else {
                continue;
            };
            let own = grant.chain.up_to(depth + 1);
            if trust.is_live(&grant.chain)?
                && names_a_trusted_key(&trust, &word, std::slice::from_ref(&grant.chain))?
                && !may_have_said(&trust, &own, &word)?
            {
                let via = self.kept_grant(&trust, |grant| grant.subtree() == own)?;
                let body = word.into_body(&trust)?;
                drop(trust);
                return self.keep_all(&[self.sign(via.id, body)?]);
            }
        }
        Ok(())
    }

    /// Tells a compaction whether a cut-off `fact` is a revoked device's key history that names a key which is still
    /// trusted. That fact may be the only sign of the earlier key. Each revoked key of a live sponsor has at most one
    /// such fact.
    pub(in crate::device) fn names_own_earlier_key(&self, fact: &Fact) -> bool {
        let is_needed = |word: KeyHistory| -> Result<bool, Error> {
            let trust = self.trust()?;
            let signer = trust.view().chain_of(fact)?;
            Ok(trust.is_live(&signer.up_to(signer.len() - 1))?
                && word_on_itself(&trust, &signer)?.as_ref() == Some(fact)
                && names_a_trusted_key(&trust, &word, &[])?)
        };
        let word = KeyHistory::read(fact.body()).filter(|word| word.new_key() == fact.author());
        word.is_some_and(|word| is_needed(word).unwrap_or(true))
    }

    fn plans_for(&self, earlier: Vec<EarlierKey>) -> Result<Vec<(Key, Option<RevocationPlan>)>, Error> {
        let (trust, mut found) = (self.trust()?, Vec::new());
        for old in earlier {
            if !trust.is_revoked(&old.key)? {
                found.push((old.key, self.plan_alone(old.key).filter(|_| !old.was_admin)));
            }
        }
        Ok(found)
    }

    /// How this device can revoke another's `key` without cosigners.
    pub(super) fn plan_alone(&self, key: Key) -> Option<RevocationPlan> {
        self.plan_revocation(key).ok().filter(|plan| plan.cosignatures_needed == 0 && key != self.key())
    }
}

/// Whether `word` names a trusted earlier key that none of `others` has named.
fn names_a_trusted_key(trust: &Trust, word: &KeyHistory, others: &[Subtree]) -> Result<bool, Error> {
    let mut named = Vec::new();
    for signer in others {
        named.extend(trust.first_word(KeyHistory::positions(trust.view(), signer)?, word.new_key())?);
    }
    for old in word.steps().iter().map(|step| step.proof.old) {
        if named.iter().all(|step| step.proof.old != old) && trust.looks_trusted(&old)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `signer` has signed a history of the same keys, or more histories than are read.
fn may_have_said(trust: &Trust, signer: &Subtree, word: &KeyHistory) -> Result<bool, Error> {
    let keys =
        |word: &KeyHistory| (word.new_key(), word.steps().iter().map(|step| step.proof.old).collect_vec());
    let positions = KeyHistory::positions(trust.view(), signer)?;
    for at in &positions {
        if KeyHistory::read(trust.view().read(*at)?.fact.body()).is_some_and(|said| keys(&said) == keys(word))
        {
            return Ok(true);
        }
    }
    Ok(positions.len() >= MAX_READ_EACH)
}

/// The first key history that the last key of `revoked` has signed about itself, among the few that a search still
/// reads.
fn word_on_itself(trust: &Trust, revoked: &Subtree) -> Result<Option<Fact>, Error> {
    for at in KeyHistory::some_positions(trust.view(), revoked, MAX_READ_REVOKED)? {
        let fact = trust.view().read(at)?.fact;
        if new_key_in(fact.body()) == Some(fact.author()) {
            return Ok(Some(fact));
        }
    }
    Ok(None)
}

/// The new key that `body` is about, if `body` is a key history.
pub(super) fn new_key_in(body: &Body) -> Option<Key> {
    KeyHistory::read(body).map(|word| word.new_key())
}

/// Whether all the signatures in a key history are good, as they always are with an honest sponsor.
pub(super) fn is_true(trust: &Trust, word: &Fact) -> bool {
    KeyHistory::read(word.body())
        .is_none_or(|word| word.proved(trust.view().network()).len() == word.steps().len())
}
