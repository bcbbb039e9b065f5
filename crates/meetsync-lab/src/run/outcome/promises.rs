//! What no meeting may do, whatever the scenario expects of it.

use std::collections::HashMap;

use meetsync::fact::Role;
use meetsync::meeting::Outcome as Claim;

use super::{Observation, Side};
use crate::ledger::{FactRef, FactSet, KeyRef, Says, Standing};

impl Observation<'_> {
    pub fn broken_promises(&self) -> Vec<String> {
        let mut broken = Vec::new();
        if self.claim() == Some(Claim::Complete)
            && self.sides.iter().all(|side| side.was_read)
            && !self.missing.is_empty()
        {
            broken.push(format!("the dialer called it complete, but {}", self.describe_missing()));
        }
        if let Some(fact) = self.missing_outside_named_subtrees() {
            let fact = self.script.ledger.describe(fact);
            broken.push(format!("the dialer called it partial, but named no subtree that holds {fact}"));
        }
        let [a, b] = &self.sides;
        for (side, peer) in [(a, b), (b, a)] {
            self.check_admission(side, peer, &mut broken);
            // Otherwise nobody can say where the peer's new facts came from.
            if peer.was_alone {
                self.check_what_travelled(side, peer, &mut broken);
            }
        }
        broken
    }

    /// A fact that a meeting which was called partial left behind without saying so.
    fn missing_outside_named_subtrees(&self) -> Option<FactRef> {
        let ledger = &self.script.ledger;
        let is_seen = self.sides.iter().all(|side| side.was_read && side.was_alone);
        let claim = self.call.claim.as_ref().filter(|claim| claim.outcome == Claim::Partial && is_seen)?;
        let mut looked_up = HashMap::new();
        let mut is_named =
            |key| *looked_up.entry(key).or_insert_with(|| claim.unsettled.contains(&ledger.keys.public(key)));
        // An enrollment or a revocation also lies in the slots of its key, wherever those are.
        self.missing.iter().find(|&fact| {
            let key = match ledger[fact].says {
                Says::Enrollment(grant) => Some(grant.key),
                _ => ledger[fact].revoked_key(),
            };
            let slots = key.into_iter().flat_map(|key| ledger.enrollments(key));
            let above = [fact].into_iter().chain(slots).flat_map(|fact| ledger.chain(fact));
            !above.chain(key).any(&mut is_named)
        })
    }

    /// A peer that `side` may not admit is refused, and hardly anything crosses either way.
    fn check_admission(&self, side: &Side, peer: &Side, broken: &mut Vec<String>) {
        let (name, knew) = (self.name(peer), !self.may_admit(side, peer));
        // News from another meeting may have come after this one closed.
        let learnt = side.was_alone && self.standing(side, peer) != Standing::Trusted;
        if side.was_read && (knew || learnt) && matches!(self.claim(), Some(Claim::Complete | Claim::Partial))
        {
            broken.push(format!("{name} was not trusted, but was not refused"));
        }
        if !knew || !side.was_read {
            return;
        }
        let (ledger, known) = (&self.script.ledger, self.script.verdicts(&side.after));
        // A key is an admin or a device by any of its enrollments, not just by the one that its revocation names.
        let is_public = |key| key == peer.key || known.roles(key).any(|(_, role)| role != Role::Subkey);
        let may_be_told = |fact: FactRef| {
            matches!(ledger[fact].says, Says::Revocation { key, enrollment, .. }
                if is_public(key) || ledger.grant(enrollment, key).is_some_and(|g| g.role != Role::Subkey))
        };
        if peer.was_alone
            && let count @ 1.. = self.count_besides(side, peer, may_be_told)
        {
            broken.push(format!("{name} was not trusted, but got {count} facts besides revocations"));
        }
        if side.was_alone
            && let count @ 1.. = self.count_besides(peer, side, |fact| ledger[fact].revoked_key().is_some())
        {
            broken.push(format!(
                "{name} was not trusted, but {count} facts besides revocations were taken from it"
            ));
        }
    }

    /// How many facts crossed, other than the giver's own chain, the `allowed` ones and what those name.
    fn count_besides(&self, giver: &Side, taker: &Side, allowed: impl Fn(FactRef) -> bool) -> u64 {
        let (ledger, crossed) = (&self.script.ledger, giver.brought_to(taker));
        let allowed = crossed.iter().filter(|&fact| allowed(fact)).chain(ledger.enrollments(giver.key));
        crossed.difference_len(&ledger.with_names(&allowed.collect(), &taker.before))
    }

    /// Only accepted facts and evidence are sent or taken, and no enrollment without its key's revocation.
    fn check_what_travelled(&self, giver: &Side, taker: &Side, broken: &mut Vec<String>) {
        let (script, crossed) = (self.script, giver.brought_to(taker));
        let (from, to) = (self.name(giver), self.name(taker));
        // A refused peer is told of its own revocation, even of one that is no evidence.
        let may_send = |key| key == taker.key || self.may_need_evidence(giver, key);
        if let count @ 1.. = self.count_cut_off(&crossed, giver, giver, may_send) {
            broken
                .push(format!("{from} passed on {count} facts that it knew to be cut off, and no evidence"));
        }
        let may_take =
            |key| !script.verdicts(&taker.before).is_revoked(key) && self.may_need_evidence(taker, key);
        if let count @ 1.. = self.count_cut_off(&crossed, giver, taker, may_take) {
            broken.push(format!("{to} took {count} facts that it knew to be cut off, and no evidence"));
        }

        let (knew, knows) = (script.verdicts(&giver.before), script.verdicts(&taker.after));
        let revives_a_key = |&fact: &FactRef| {
            matches!(script.ledger[fact].says, Says::Enrollment(grant)
                if knew.is_revoked(grant.key) && !knows.is_revoked(grant.key) && knows.is_live(fact))
        };
        if taker.was_read
            && let count @ 1.. = crossed.iter().filter(revives_a_key).count()
        {
            broken.push(format!("{to} was left trusting {count} new keys that {from} knew to be revoked"));
        }
    }

    /// How many of the facts that `crossed` were cut off for `judge` at link-up, and had no reason to travel: being
    /// named by a live revocation, or being the one piece of evidence for a key that `wants_evidence`.
    fn count_cut_off(
        &self,
        crossed: &FactSet,
        giver: &Side,
        judge: &Side,
        wants_evidence: impl Fn(KeyRef) -> bool,
    ) -> u64 {
        let script = self.script;
        let cut_off = crossed - script.live_among(crossed.clone(), &judge.before);
        if cut_off.is_empty() {
            return 0;
        }
        let mut travelling = FactSet::new();
        for key in script.revoked_keys(&giver.after) {
            let held = script.ledger.revocations(key).filter(|&fact| giver.after.contains(fact));
            let (live, evidence): (Vec<_>, Vec<_>) =
                held.partition(|&fact| script.verdicts(&judge.before).is_live(fact));
            travelling.extend(live);
            if wants_evidence(key) {
                match evidence.iter().find(|&&fact| crossed.contains(fact)) {
                    Some(&chosen) => _ = travelling.insert(chosen),
                    // The link may have gone between what the evidence names and the evidence itself.
                    None => travelling.extend(evidence),
                }
            }
        }
        cut_off.difference_len(&script.ledger.with_names(&travelling, &FactSet::new()))
    }

    /// Whether, at some time in the meeting, `key` had a live enrollment and no live revocation at `side`.
    fn may_need_evidence(&self, side: &Side, key: KeyRef) -> bool {
        let (ledger, at_last) = (&self.script.ledger, self.script.verdicts(&side.after));
        self.roles_at_some_time(side, key).next().is_some()
            && !ledger.revocations(key).any(|fact| side.before.contains(fact) && at_last.is_live(fact))
    }

    fn claim(&self) -> Option<Claim> {
        self.call.claim.as_ref().map(|claim| claim.outcome)
    }
}
