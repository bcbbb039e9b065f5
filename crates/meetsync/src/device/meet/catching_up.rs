//! Decides when a device has caught up, and which keys still need an independent witness. `freshness/independent_witness.rs`
//! has the rule.

use itertools::Itertools;

use crate::device::{Device, Error, Staleness};
use crate::fact::{Fact, Key, Role};
use crate::freshness::AnswerContext;
use crate::ingest::is_warning;
use crate::meeting::{Agreement, Hearsay, Past};
use crate::store::address::{self, Spans, Tier};
use crate::store::{Subtree, SubtreeSet, View};
use crate::trust::Trust;

impl Device {
    /// Records the operator's statement that this store has forgotten no revocation, and makes the device a witness
    /// again.
    ///
    /// It is meant for a device that can meet no suitable witness: the founder was moved to another disk, every device
    /// was copied at once, or two devices are alone. **After a wipe or a restore that statement may be false**, and the
    /// device and its peers then trust the keys whose revocations it has forgotten.
    ///
    /// The declaration lasts until the next boot, or until the next start if the disk cannot name its mount. The call
    /// fails with [`Staleness::NotCaughtUp`] on a store that has not caught up and that is new, was widened, has
    /// noticed a loss, or holds only its own chain and revocations. Such a store would vouch for what it knows that it
    /// lacks.
    pub fn declare_current(&self) -> Result<(), Error> {
        self.check_process()?;
        let (_turn, trust) = (self.0.catching_up.lock(), self.trust()?);
        // A start puts the chain back, and the revocations of the second copy.
        let (view, chain) = (trust.view(), self.0.identity.chain.len());
        let is_empty = || {
            view.revoked_keys(0..view.end(), usize::MAX).map(|keys| view.len() <= (chain + keys.len()) as u64)
        };
        // Under the alarm it is no witness anyway, until the loss is declared to be handed in again.
        let has_loss = self.store().has_unmended_loss() && !self.0.ledger.wal.is_alarm();
        let is_unseen = self.store().is_made_with(&self.key()) || self.store().has_unseen_scopes();
        if !self.store().is_caught_up() && (is_unseen || has_loss || is_empty()?) {
            return Err(Error::Stale(Staleness::NotCaughtUp));
        }
        self.0.ledger.release_overdue()?;
        self.0.ledger.mark_caught_up(&trust, None)?;
        self.0.ledger.stamps().set_repeats(self.store(), Subtree::default())?;
        self.0.ledger.stamps().set_provided_by(self.store(), Subtree::default())?;
        self.0.ledger.stamps().mark_vouched_for(self.store());
        self.store().notify();
        Ok(())
    }

    /// Records the operator's statement that this device has again been given every revocation that a full or damaged
    /// disk dropped. That ends the refusals where the disk, or a full subtree, dropped more revocations than the device
    /// could name. Where no confirmed device is left to catch up from, it also lets a store that has noticed a loss be
    /// [declared current](Self::declare_current).
    ///
    /// The call also ends [`Staleness::FactsMissed`], as a statement that the device has been given every roster and
    /// admin that it missed. Likewise it gives up each lost roster that has been awaited for a period, and the rosters
    /// that peers have held back in a full subtree. A device that also refuses because of dropped revocations needs a
    /// second call for that.
    ///
    /// **If the statement is false**, the device and its peers trust the keys whose revocations it still lacks, and
    /// allow the members whose removals it still lacks.
    pub fn declare_handed_in_again(&self) -> Result<(), Error> {
        self.check_process()?;
        // Those refusals have asked the operator for revocations, and not for rosters.
        let has_ended_waits = self.0.ledger.end_lasting_waits();
        let doubts_a_key = self.read().is_ok_and(|it| it.unvouched_subtrees().is_ok_and(|it| !it.is_empty()));
        if !self.0.ledger.wal.is_alarm() && !doubts_a_key && !has_ended_waits {
            self.0.ledger.end_waits_for_rosters();
        }
        self.0.ledger.wal.clear_alarm()?;
        if self.store().has_unmended_loss() {
            self.store().mark_loss_mended()?;
        }
        self.store().notify();
        Ok(())
    }

    /// Records that the store has caught up. If the store may have forgotten a revocation, every key that has been on
    /// the chains of all its witnesses so far stays unconfirmed, since one thief could have posed as all of them. The
    /// store is confirmed when no such key is left. The device's own key and its root are exempt, and so is its whole
    /// chain if its second copy is intact.
    pub(in crate::device) fn catch_up(&self, trust: &Trust, agreement: &Agreement) -> Result<(), Error> {
        let _turn = self.0.catching_up.lock();
        // A witness that has declined a revocation can be the first witness, but not an independent one.
        let unvouched = if agreement.is_exhaustive { &[][..] } else { &agreement.only_unvouched };
        if !unvouched.is_empty() && self.store().is_caught_up() {
            return Ok(());
        }
        let is_new = self.store().is_made_with(&self.key());
        self.note_repeated(trust, agreement, self.0.ledger.stamps().has_heard_nobody(self.store()))?;
        if self.store().is_confirmed() {
            return Ok(());
        }
        // A witness is not an independent witness for a subtree whose facts it has not handed back. Rosters do not
        // count if the device awaits each one that it has lost.
        let has_rosters = self.0.ledger.awaits_all_forgotten_rosters();
        let skipped = if has_rosters { &agreement.skipped_revocations } else { &agreement.skipped };
        let witness: Subtree =
            unvouched.iter().chain(skipped).chain(agreement.sources()).copied().unique().collect();
        let remembers = self.0.ledger.stamps().remembers_revocations();
        let (own, (_, before)) = (self.own_chain(trust)?, self.store().catching_up());
        let own_root = self.own_root(trust)?;
        // A second copy that failed to take a revocation may not show it, so it clears no other keys.
        let is_exempt = |key: &Key| {
            let is_own = *key == self.key() || Some(*key) == own_root || (remembers && own.contains(key));
            is_new || (is_own && !unvouched.contains(key))
        };
        let still_common = shared_part(before.as_ref().unwrap_or(&witness), &witness);
        let unconfirmed_keys: Subtree = still_common.iter().copied().filter(|key| !is_exempt(key)).collect();
        if before.as_ref() == Some(&unconfirmed_keys) {
            return Ok(());
        }
        // Nothing looks for overdue pending facts again once the device has caught up.
        self.0.ledger.release_overdue()?;
        Ok(self.0.ledger.mark_caught_up(trust, Some(unconfirmed_keys).filter(|keys| !keys.is_empty()))?)
    }

    /// Makes a partial device a witness for the heads of all scopes, wherever it has received those of a witness that
    /// lacks none.
    pub(super) fn catch_up_on_heads(&self, trust: &Trust, agreement: &mut Agreement) -> Result<(), Error> {
        let (store, had) = (self.store(), std::mem::take(&mut agreement.heads.had).spans);
        if !store.is_caught_up() {
            // A store that has not caught up has its own rules for which witnesses count, and those rules ignore heads.
            agreement.heads = Default::default();
            return Ok(());
        }
        let behind = store.behind_on_heads();
        if behind.is_empty()
            || had.is_empty()
            || !store.is_confirmed()
            || is_warning(trust, &agreement.lacked_by_witness)?
        {
            return Ok(());
        }
        let had = self.0.agreements.lock().add_heads_had(agreement.generation, &had);
        if let Some(rest) = still_behind(trust.view(), &behind, &had)? {
            self.0.agreements.lock().forget_heads_had();
            store.catch_up_on_heads(trust.view(), &behind, rest)?;
        }
        Ok(())
    }

    /// A fresh key has forgotten nothing, but knows only what it was told. So the device records the keys that all its
    /// witnesses have had in common, for the benefit of peers that have lost their past. The keys that a witness itself
    /// only repeats count for the first witness alone. Otherwise a fleet that starts from one snapshot would depend on
    /// that snapshot's signer for good.
    fn note_repeated(&self, trust: &Trust, agreement: &Agreement, is_first: bool) -> Result<(), Error> {
        let so_far =
            if is_first { Hearsay::that_fit(agreement.sources()) } else { self.0.ledger.stamps().repeats() };
        // Otherwise a peer that has lost its past would get its own knowledge back, and take this device for the
        // independent witness that it waits for.
        let has_past = agreement.hearsay.as_ref().is_none_or(|hearsay| hearsay.past == Past::Whole);
        if !so_far.is_empty() && (is_first || has_past) {
            let (mut exempt, roots) = (self.above_suspicion(trust)?, trust.view().roots());
            // The founder is to a further root what its sponsor is to any other key.
            exempt.extend(roots.iter().filter(|_| roots.contains(&self.key())));
            let keys =
                shared_part(&so_far, &agreement.witness).iter().copied().filter(|key| !exempt.contains(key));
            self.0.ledger.stamps().set_repeats(self.store(), keys.collect())?;
        }
        Ok(())
    }

    /// Handles an agreement with a peer that has caught up but is not yet confirmed, and returns whether the agreement
    /// counts for this device's answers. Without this, a fleet in which many devices lost their stores at once might
    /// never recover by meeting.
    pub(in crate::device) fn take_unconfirmed_agreement(
        &self,
        trust: &Trust,
        agreement: &Agreement,
        hearsay: &Hearsay,
    ) -> Result<bool, Error> {
        let ledger = &self.0.ledger;
        if self.store().is_confirmed() {
            // The only witnesses of the last confirmed device are those that have caught up from it. If it has
            // forgotten nothing itself, they are as good as any other peer with no news.
            let is_own_word = hearsay.keys.last() == Some(&self.key());
            return Ok(is_own_word && ledger.stamps().is_vouched_for());
        }
        // One second copy may have missed a revocation. If both devices have their second copies, it is as if neither
        // had been wiped.
        let both_remember = hearsay.past == Past::Revocations && ledger.stamps().remembers_revocations();
        if both_remember && agreement.is_exhaustive && self.store().is_caught_up() {
            self.catch_up(trust, agreement)?;
            self.store().notify();
        }
        Ok(false)
    }

    /// Makes a store that was converted from format 12 or 13 wait for an independent witness for its own chain.
    pub(in crate::device) fn doubt_earlier_confirmation(&self) -> Result<(), Error> {
        let (stamps, given) = (self.0.ledger.stamps(), &self.0.identity.chain);
        if !stamps.has_earlier_confirmation()? {
            return Ok(());
        }
        let chain = match given.last() {
            Some(own) => given.iter().map(Fact::author).chain(own.subject()).collect(),
            None => self.own_chain(&self.trust()?)?,
        };
        Ok(stamps.doubt_earlier_confirmation(self.store(), chain)?)
    }

    /// Ends the wait for independent witnesses on this mount, once complete meetings have vouched for every key.
    pub(super) fn note_independent_witness(&self) {
        let is_all_vouched_for =
            |context: AnswerContext| context.are_all_witnesses_vouched_for().unwrap_or(false);
        if !self.0.ledger.stamps().is_vouched_for() && self.answer_context().is_ok_and(is_all_vouched_for) {
            self.0.ledger.stamps().mark_vouched_for(self.store());
        }
    }

    /// The keys that need no independent witness. They are the device's own chain, since otherwise a team that is alone
    /// could answer nothing after a boot.
    ///
    /// A snapshot or a bundle counts as only one witness. So it clears no key on its signer's chain, except the
    /// device's own key and its root. Nor does it clear a root's only neighbour, since that key's thief can leave the
    /// other branches out.
    pub(in crate::device) fn above_suspicion(&self, trust: &Trust) -> Result<Vec<Key>, Error> {
        let (own, signer) = (self.own_chain(trust)?, self.0.ledger.stamps().provided_by());
        let own_root = if signer.is_empty() { None } else { self.own_root(trust)? };
        let is_clear = |key: &Key| *key == self.key() || Some(*key) == own_root || !signer.contains(key);
        Ok(own.iter().copied().chain(self.only_neighbour(trust)?).filter(is_clear).collect())
    }

    /// The key below which all other members lie, if this is a root and there is such a key. No witness is known
    /// that could ever vouch for it. Revoked keys count, or a stolen root could revoke its way to being that key.
    fn only_neighbour(&self, trust: &Trust) -> Result<Option<Key>, Error> {
        let (view, own) = (trust.view(), self.key());
        if !view.roots().contains(&own) {
            return Ok(None);
        }
        let mut keys = view.roots().to_vec();
        for (count, record) in view.members_enrolled_by(&own, 0)?.enumerate() {
            if count == view.caps().roots_enrollments {
                return Ok(None);
            }
            keys.extend(record?.fact.as_enrollment().map(|enrollment| enrollment.key));
        }
        Ok(keys.into_iter().filter(|key| *key != own).all_equal_value().ok())
    }

    /// The root of the chain with which the device was opened, even if that chain is cut off by now. Otherwise the
    /// thief of another root could become this device's root, by enrolling its key under an old consent.
    fn own_root(&self, trust: &Trust) -> Result<Option<Key>, Error> {
        Ok(match self.given_chain().first() {
            Some(top) => Some(top.author()),
            None => trust.view().first_subtree(&self.key())?.and_then(|first| first.first().copied()),
        })
    }

    /// The chain that counts as the device's own: the first that it held, while that is live. The best chain would not
    /// do, since a former sponsor could choose that one, by enrolling this key again in a higher role.
    ///
    /// A snapshot may have brought a former sponsor's chain first. So the chain with which the device was opened counts
    /// instead, until an independent witness has confirmed the snapshot. It counts for good if the first chain is a
    /// subkey's.
    pub(super) fn own_chain(&self, trust: &Trust) -> Result<Subtree, Error> {
        let (view, given) = (trust.view(), self.given_chain());
        let is_subkeys =
            view.first_enrollment(&self.key())?.is_some_and(|link| link.enrollment().role == Role::Subkey);
        let first = match given.first() {
            Some(top) if is_subkeys || !self.0.ledger.stamps().provided_by().is_empty() => {
                Some([top.author()].into_iter().chain(given.iter().filter_map(Fact::subject)).collect())
            }
            _ => view.first_subtree(&self.key())?,
        };
        match first {
            Some(first) if trust.is_live(&first)? => Ok(first),
            _ => Ok(trust.best_grant(&self.key())?.map(|grant| grant.subtree()).unwrap_or_default()),
        }
    }
}

/// What is left of the subtrees `behind` outside the spans that the device has `had`, if that is less than all of them.
fn still_behind(view: &View, behind: &SubtreeSet, had: &Spans) -> Result<Option<SubtreeSet>, Error> {
    let mut rest = SubtreeSet::default();
    for before in behind.iter() {
        for gap in had.gaps(&Tier::Rest.subtree(before)).collect_vec() {
            let around = address::subtree_around(&gap);
            // It goes on collecting spans for as long as what is left reaches across regions.
            let is_narrow = around.len() > 1 || gap == Tier::Rest.subtree(&around);
            let subtree = if is_narrow { &around } else { before };
            if view.first_revoked(subtree)?.is_none() {
                rest.insert(subtree, view.caps().unlisted_subtrees);
            }
        }
    }
    // Widening for the cap must not let a peer add anything.
    let is_less = rest.iter().all(|it| behind.holds(it)) && !behind.iter().all(|it| rest.holds(it));
    Ok(is_less.then_some(rest))
}

/// The start of `keys`, down to the last key that `witness` has too. A key that comes back under a second sponsor does
/// not clear the keys above its first sponsor.
fn shared_part<'a>(keys: &'a [Key], witness: &[Key]) -> &'a [Key] {
    &keys[..keys.iter().rposition(|key| witness.contains(key)).map_or(0, |last| last + 1)]
}
