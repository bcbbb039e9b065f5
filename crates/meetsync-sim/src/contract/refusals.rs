//! Promises 10 to 12. A refusal is always safe, so these are what keep a device from refusing everything.

use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync::{DiskError, Error, Staleness};
use meetsync_testkit::Model;

use super::fullness::Level;
use super::meeting::Met;
use super::{Kept, Limit, OpenBug, Record, differences, promise};
use crate::question::Question;

/// Under which answers are counted. Refusals are counted by their reasons, which all begin with `refused`.
pub const ANSWERED: &str = "answered";

/// An answer, and how the device stood when it gave that.
pub(super) struct Given {
    held: Rc<Model>,
    upsets: u64,
    /// Its witness was met no earlier than this.
    since: Duration,
}

pub struct Witness {
    pub key: Key,
    /// The keys whose knowledge it has only passed on.
    pub repeats: Vec<Key>,
}

impl Record {
    pub(super) fn answered(&mut self, question: &Question, since: Duration) {
        self.recorder.count(ANSWERED);
        self.reports_damage = false;
        self.given.insert(question.clone(), Given { held: self.held.clone(), upsets: self.upsets, since });
    }

    pub(super) fn refused(&mut self, question: &Question, error: &Error) -> Kept {
        let (what, is_true, limit) = match error {
            Error::Stale(why) => self.weigh(why),
            Error::Disk(DiskError::Damaged(_)) => {
                ("refused: damaged", self.may_have_lost_past || self.disks.has_failed_write, None)
            }
            _ => ("refused: disk", self.may_suspect_disk() || self.may_have_lost_past, None),
        };
        self.recorder.count(what);
        self.has_doubted_its_past |= matches!(error, Error::Stale(Staleness::NotCaughtUp));
        self.last_refusal = Some((limit, format!("{question:?}: {error:?}")));
        if matches!(error, Error::Stale(Staleness::NotAgreed { subtree }) if self.is_warned(question, *subtree))
        {
            self.given.remove(question);
            return Ok(());
        }
        promise!(
            self,
            RefusalsAreHonest,
            is_true,
            "refuses {question:?} for a reason that is not true: {error:?}"
        );
        // With the same facts and no fault, only what a peer has said can have ended the answer.
        let has_lapsed = self.given.remove(question).is_some_and(|given| {
            Rc::ptr_eq(&given.held, &self.held)
                && given.upsets == self.upsets
                && self.time.now() < given.since + self.terms.period
        });
        // Damage can lie unread for long.
        let reports_damage = matches!(error, Error::Disk(DiskError::Damaged(_)));
        let is_news = !std::mem::replace(&mut self.reports_damage, reports_damage);
        let has_found_damage = reports_damage && self.unfound_harms > 0;
        self.unfound_harms -= usize::from(has_found_damage && is_news);
        // No answer from before that counts any more.
        self.upsets += u64::from(has_found_damage);
        if has_lapsed && !has_found_damage && !self.terms.is_strained && !self.may_have_fallen(self.key()) {
            let is_excused = self.excuse(Limit::E, self.names_full_subtree(error), question)
                || self.excuse(Limit::E, self.are_other_chains_full(question, error), question)
                || self.excuse(Limit::E, self.is_briefed_on_full_subtree(question, error), question)
                || self.excuse(Limit::B, self.has_only_witness_recanted(error), question);
            promise!(
                self,
                TheftStaysLocal,
                is_excused,
                "has answered {question:?}, and now refuses: {error:?}"
            );
        }
        Ok(())
    }

    /// A key that was called revoked is refused until a later meeting is whole. A witness that lacks a roster spoils only
    /// that meeting, and its own earlier ones if that is complete. Neither counts beyond the period.
    fn is_warned(&self, question: &Question, named: Option<Key>) -> bool {
        let lacks = |met: &Rc<Met>| met.warnings.borrow().lack_roster(&self.held, question);
        let calls_revoked = |met: &Rc<Met>| {
            named.is_some_and(|key| {
                met.warnings.borrow().call_revoked(&self.held, question, key, met.is_whole.get())
            }) && self.whole_meetings().all(|whole| whole.began <= met.last_call.get())
        };
        let is_recent = |met: &&Rc<Met>| self.time.now() <= met.last_call.get() + self.terms.period;
        let mut recent = self.meetings.iter().filter(is_recent);
        let is_outdated = |old: &Rc<Met>| {
            let is_later = |new: &&Rc<Met>| new.peer == old.peer && new.began >= old.began;
            lacks(old) || self.meetings.iter().filter(is_later).any(|new| new.is_complete.get() && lacks(new))
        };
        recent.any(|met| calls_revoked(met) || (lacks(met) && self.whole_meetings().all(is_outdated)))
    }

    fn names_full_subtree(&self, error: &Error) -> bool {
        let (level, named) = match error {
            Error::Stale(Staleness::NoRoom { subtree: Some(key) }) => (Level::NearlyFull, Some(*key)),
            Error::Stale(Staleness::NotAgreed { subtree }) => (Level::Full, *subtree),
            Error::Stale(Staleness::FactAwaited { .. }) => (Level::Full, None),
            _ => return false,
        };
        // The subtree's own enrollment may have been declined with the rest.
        let offered = self.offers.iter().map(|met| met.peer_holds.borrow().clone());
        let models = offered.chain([self.held.clone()]).unique_by(Rc::as_ptr).collect_vec();
        let chains = models.iter().flat_map(|model| {
            let keys = model.valid.values().filter_map(|fact| Some(fact.as_enrollment()?.key));
            keys.flat_map(|key| model.grants_of(key).map(move |grant| grant.chain_to(key)))
        });
        chains
            .unique()
            .filter(|chain| named.is_none_or(|key| chain.contains(&key)))
            .any(|chain| self.has_reached(level, &chain))
    }

    /// Whether the device wants an independent witness for a branch, and the key also lies outside that branch, but
    /// only in full subtrees.
    fn are_other_chains_full(&self, question: &Question, error: &Error) -> bool {
        let (Some(key), Error::Stale(Staleness::Unconfirmed { branch })) = (question.key(), error) else {
            return false;
        };
        let others = self.held.live_grants(key).filter(|it| !it.chain_to(key).contains(branch)).collect_vec();
        !others.is_empty() && others.iter().all(|grant| self.lies_in_full(&grant.above))
    }

    /// Whether the device is new, and every chain of the key lies in a full subtree. Until it has caught up, it gives
    /// that as its reason in place of the subtree.
    fn is_briefed_on_full_subtree(&self, question: &Question, error: &Error) -> bool {
        let (Some(key), Error::Stale(Staleness::NotCaughtUp)) = (question.key(), error) else { return false };
        let grants = self.held.live_grants(key).collect_vec();
        self.is_new && !grants.is_empty() && grants.iter().all(|grant| self.lies_in_full(&grant.above))
    }

    fn lies_in_full(&self, above: &[Key]) -> bool {
        (2..=above.len()).any(|depth| self.has_reached(Level::Full, &above[..depth]))
    }

    fn has_only_witness_recanted(&self, error: &Error) -> bool {
        let counts = |met: &&Rc<Met>| met.may_count.get() && self.held.is_trusted_peer(met.peer);
        let meetings = self.meetings[self.meetings_before_boot..].iter().filter(counts).collect_vec();
        let [earlier @ .., last] = &meetings[..] else { return false };
        matches!(error, Error::Stale(Staleness::NotAgreed { .. }))
            && last.is_recanted.get()
            && earlier.iter().all(|met| met.peer == last.peer && !met.is_honest)
    }

    /// How the reason is counted, whether it can be true, and the limit under which it may outlast the faults.
    fn weigh(&self, why: &Staleness) -> (&'static str, bool, Option<Limit>) {
        let may_lack_witness = self.whole_meetings().next().is_none();
        let may_be_old = self.may_have_lost_past || self.has_booted || self.may_suspect_disk();
        let may_have_declined = self.may_suspect_disk() || self.may_have_lost_past || self.terms.is_strained;
        match why {
            Staleness::NotCaughtUp => {
                ("refused: not caught up", may_be_old && may_lack_witness, Some(Limit::C))
            }
            Staleness::JustStarted => ("refused: just started", may_lack_witness, None),
            Staleness::Expired { .. } => ("refused: expired", may_lack_witness, None),
            Staleness::NotAgreed { .. } => ("refused: not agreed", may_lack_witness, None),
            Staleness::Excluded => {
                ("refused: excluded", self.has_fallen(self.key()) || may_have_declined, None)
            }
            Staleness::WitnessUntrusted { witness } => {
                ("refused: witness untrusted", self.has_fallen(*witness), None)
            }
            Staleness::Unconfirmed { .. } => ("refused: unconfirmed", may_be_old, Some(Limit::C)),
            Staleness::RevocationDeclined { .. } => ("refused: revocation declined", may_have_declined, None),
            Staleness::NoRoom { subtree: None } => ("refused: disk full", self.may_suspect_disk(), None),
            Staleness::NoRoom { .. } => ("refused: subtree full", self.has_been_cramped, None),
            Staleness::FactAwaited { signer, .. } => {
                let has_lost =
                    self.lost_rosters.iter().any(|it| it.author() == *signer && !self.held.holds(it));
                ("refused: fact awaited", self.may_suspect_disk() || self.has_been_cramped || has_lost, None)
            }
            Staleness::FactsMissed { peer: None } => {
                ("refused: facts missed", self.may_have_missed(None), None)
            }
            Staleness::FactsMissed { peer } => {
                ("refused: facts held back", self.may_have_missed(*peer), None)
            }
            // Partial devices have a fleet of their own.
            Staleness::NotKept => ("refused: not kept", false, None),
            // Every simulated device has it.
            Staleness::NoMembersSecret => ("refused: no members' secret", false, None),
            // These questions demand no age.
            Staleness::NoRecentNews { .. } => ("refused: no recent news", false, None),
            Staleness::EnrolledSince { key } => {
                ("refused: enrolled since", self.held.grants_of(*key).next().is_some(), None)
            }
        }
    }

    /// The recent meetings in which, by its own report, it has compared everything with a witness that still stands.
    fn whole_meetings(&self) -> impl Iterator<Item = &Rc<Met>> {
        let stands = |met: &Rc<Met>| {
            met.is_whole.get()
                && met.upsets == self.upsets
                && self.time.now() - met.began < self.terms.period
                && !self.may_have_fallen(met.peer)
        };
        let is_sound = !self.terms.is_strained && !self.is_cramped() && !self.may_have_fallen(self.key());
        self.meetings.iter().filter(move |met| is_sound && stands(met))
    }

    /// Whether some chain of `key` is cut off.
    fn has_fallen(&self, key: Key) -> bool {
        let is_own_fallen = key == self.key() && !self.held.none_revoked(&self.terms.chain);
        is_own_fallen
            || !self.held.is_trusted_peer(key)
            || self.held.member_chains(key).any(|chain| !self.held.none_revoked(&chain))
    }

    /// The same, or a revocation on it may have found no room.
    fn may_have_fallen(&self, key: Key) -> bool {
        self.has_fallen(key) || self.may_suspect_disk() || self.may_have_lost_every_copy()
    }

    /// Its operator has had to speak before it would answer again, although it has met all these `witnesses`.
    pub fn needed_operator(&mut self, witnesses: &[Witness]) -> Kept {
        let is_known = self.excuse(Limit::C, self.has_lost_every_copy, &"an operator")
            || self.blame(
                OpenBug::NoIndependentWitness,
                self.lacks_independent_witness(witnesses),
                &"an operator",
            );
        promise!(self, DevicesConverge, is_known, "needs an operator, and has not lost every copy");
        self.is_behind = false;
        Ok(())
    }

    /// Its operator has had to hand revocations in again before it would answer.
    pub fn needed_revocations_again(&self) -> Kept {
        let has_declined = self.may_doubt_a_key() || self.has_dropped_names;
        let is_known = self.excuse(Limit::C, self.has_lost_every_copy, &"an operator")
            || self.blame(OpenBug::DeclinedForGood, has_declined, &"an operator");
        promise!(self, DevicesConverge, is_known, "needs revocations again, and has declined none");
        Ok(())
    }

    /// It cannot rule out that a disk was put back, and one thief could be behind all the witnesses that it remembers.
    fn lacks_independent_witness(&self, witnesses: &[Witness]) -> bool {
        let remembered = self.terms.witness_bound.unwrap_or(usize::MAX).min(witnesses.len());
        let behind = witnesses
            .iter()
            .flat_map(|it| self.held.member_chains(it.key).flatten().chain(it.repeats.clone()).unique());
        (self.has_booted || self.may_have_lost_past)
            && behind.counts().into_iter().any(|(key, count)| key != self.key() && count >= remembered)
    }

    /// The last question that it has refused, and why.
    pub fn last_refusal(&self) -> Option<&str> {
        self.last_refusal.as_ref().map(|(_, refusal)| refusal.as_str())
    }

    /// Whether it has been a witness from the beginning.
    pub fn has_whole_past(&self) -> bool {
        !self.may_have_lost_past && !self.has_doubted_its_past
    }

    /// It has just refused a question, although the faults have ended and it has met all trusted devices again and again.
    /// Of those, `witnesses` have their whole past.
    pub fn refused_at_rest(&self, witnesses: &[Witness]) -> Kept {
        let Some((limit, refusal)) = &self.last_refusal else { return Ok(()) };
        let doubts_its_past = *limit == Some(Limit::C);
        let has_lacked_room = self.has_had_disk_trouble() || self.has_dropped_names;
        let is_known = self.excuse(Limit::C, doubts_its_past && self.has_lost_every_copy, refusal)
            || self.blame(OpenBug::NoWitnessLeft, witnesses.is_empty(), refusal)
            || self.blame(
                OpenBug::NoIndependentWitness,
                doubts_its_past && self.may_have_lost_past && self.lacks_independent_witness(witnesses),
                refusal,
            )
            || self.blame(OpenBug::DeclinedForGood, doubts_its_past && has_lacked_room, refusal);
        promise!(self, DevicesConverge, is_known, "does not answer again: {refusal}");
        Ok(())
    }
}

/// These are all the trusted devices. The faults have ended, and they have met again and again.
pub fn check_converged(records: &[&Record]) -> Kept {
    for (taker, giver) in itertools::iproduct!(records, records) {
        promise!(taker, DevicesConverge, taker.is_listed, "does not mend itself");
        let lacked = differences(&giver.held, &giver.held, &taker.held).next();
        promise!(
            taker,
            DevicesConverge,
            lacked.is_none(),
            "still lacks {lacked:?}, which {} has",
            giver.terms.name
        );
    }
    Ok(())
}
