//! What no meeting may do, whatever the scenario expects of it.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use meetsync::Outcome as Claim;
use meetsync::fact::Role;

use super::meeting::{Observation, Side};
use crate::catalog::{FactRef, FactSet, Revoking, Says, Standing};

const UNATTACHED_OF_ONE_SUBTREE: usize = 512;
/// A partial device names so many more in all (`docs/caps.md`).
const FURTHER_UNATTACHED_OF_A_PARTIAL_DEVICE: usize = 2048;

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
            let fact = self.script.catalog.describe(fact);
            broken.push(format!("the dialer called it partial, but named no subtree that holds {fact}"));
        }
        let [a, b] = &self.sides;
        for (side, peer) in [(a, b), (b, a)] {
            self.check_admission(side, peer, &mut broken);
            // Otherwise nobody can say where the peer's new facts came from.
            if peer.was_alone {
                self.check_what_travelled(side, peer, &mut broken);
            } else {
                self.check_junk_taken(side, peer, &mut broken);
            }
        }
        broken
    }

    /// A fact that a meeting which was called partial left behind without saying so.
    fn missing_outside_named_subtrees(&self) -> Option<FactRef> {
        let catalog = &self.script.catalog;
        let is_seen = self.sides.iter().all(|side| side.was_read && side.was_alone);
        let claim = self.call.claim.as_ref().filter(|claim| claim.outcome == Claim::Partial && is_seen)?;
        let mut looked_up = HashMap::new();
        let mut is_named = |key| {
            *looked_up.entry(key).or_insert_with(|| claim.unsettled.contains(&catalog.keys.public(key)))
        };
        // An enrollment or a revocation also lies in the slots of its key, wherever those are.
        self.missing.iter().find(|&fact| {
            let key = match catalog[fact].says {
                Says::Enrollment(grant) => Some(grant.key),
                Says::Revocation(revoking) => Some(revoking.key),
                _ => None,
            };
            let slots = key.into_iter().flat_map(|key| catalog.enrollments(key));
            let above = [fact].into_iter().chain(slots).flat_map(|fact| catalog.chain(fact));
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
        let (catalog, known) = (&self.script.catalog, self.script.verdicts(&side.after));
        // A key is an admin or a device by any of its enrollments, not just by the one that its revocation is made from.
        let is_public = |key| key == peer.key || known.roles(key).any(|(_, role)| role != Role::Subkey);
        let may_be_told = |fact: FactRef| {
            matches!(catalog[fact].says, Says::Revocation(Revoking { key, enrollment, .. })
                if is_public(key) || catalog.grant(enrollment, key).is_some_and(|g| g.role != Role::Subkey))
        };
        if peer.was_alone
            && let count @ 1.. = self.count_besides(side, peer, may_be_told)
        {
            broken.push(format!("{name} was not trusted, but got {count} facts besides revocations"));
        }
        if side.was_alone
            && let count @ 1.. = self.count_besides(peer, side, |fact| catalog[fact].is_revocation())
        {
            broken.push(format!(
                "{name} was not trusted, but {count} facts besides revocations were taken from it"
            ));
        }
    }

    /// How many facts crossed, other than the giver's own chains and the `allowed` ones.
    fn count_besides(&self, giver: &Side, taker: &Side, allowed: impl Fn(FactRef) -> bool) -> usize {
        let catalog = &self.script.catalog;
        let chains: FactSet = catalog.enrollments(giver.key).flat_map(|fact| catalog.path(fact)).collect();
        (giver.brought_to(taker, catalog) - chains).iter().filter(|&fact| !allowed(fact)).count()
    }

    /// Only accepted facts are sent or taken, and no enrollment without its key's revocation.
    fn check_what_travelled(&self, giver: &Side, taker: &Side, broken: &mut Vec<String>) {
        let (script, crossed) = (self.script, giver.brought_to(taker, &self.script.catalog));
        let (from, to) = (self.name(giver), self.name(taker));
        let count_cut_off =
            |judge: &Side| crossed.len() - script.live_among(crossed.clone(), &judge.before).len();
        if let count @ 1.. = count_cut_off(giver) {
            broken.push(format!("{from} passed on {count} facts that it knew to be cut off"));
        }
        if let count @ 1.. = count_cut_off(taker) {
            broken.push(format!("{to} took {count} facts that it knew to be cut off"));
        }
        if let count @ 1.. = self.count_needless_revocations(&crossed, giver, taker) {
            broken.push(format!("{to} took {count} revocations of keys that it did not trust"));
        }

        let (knew, knows) = (script.verdicts(&giver.before), script.verdicts(&taker.after));
        let revives_a_key = |&fact: &FactRef| {
            matches!(script.catalog[fact].says, Says::Enrollment(grant)
                if knew.is_revoked(grant.key) && !knows.is_revoked(grant.key) && knows.is_live(fact))
        };
        if taker.was_read
            && let count @ 1.. = crossed.iter().filter(revives_a_key).count()
        {
            broken.push(format!("{to} was left trusting {count} new keys that {from} knew to be revoked"));
        }
    }

    /// Only an accomplice is handed junk. Any other node has it from a peer, and it does not matter from which.
    fn check_junk_taken(&self, giver: &Side, taker: &Side, broken: &mut Vec<String>) {
        let script = self.script;
        let junk = giver.brought_to(taker, &script.catalog) & &script.junk;
        if let count @ 1.. = junk.len() - script.live_among(junk, &taker.before).len()
            && !script.is_handed_a_flood(taker.key)
        {
            broken.push(format!("{} took {count} facts that it knew to be cut off", self.name(taker)));
        }
    }

    /// A device takes one revocation of a key that it trusted at some time in the meeting. In a full meeting it also
    /// takes one of a key with no live enrollment at the giver, up to a bound for each dead subtree unless it held an
    /// enrollment of that key. From a member that it refuses as revoked or cut off it takes one only if it held that.
    /// A partial giver may bring a bounded number of further unattached revocations. It takes no other.
    fn count_needless_revocations(&self, crossed: &FactSet, giver: &Side, taker: &Side) -> usize {
        let catalog = &self.script.catalog;
        let revocations = crossed.iter().filter(|&fact| catalog[fact].is_revocation());
        let keys = revocations.filter_map(|fact| catalog[fact].revoked_key()).collect_vec();
        let (knew, givers) = (self.script.verdicts(&taker.before), self.script.verdicts(&giver.after));
        let new = keys.iter().copied().unique().filter(|&key| !knew.is_revoked(key));
        let (trusted, others): (Vec<_>, Vec<_>) =
            new.partition(|&key| self.roles_at_some_time(taker, key).next().is_some());
        let is_full_meeting = self.may_admit(giver, taker) && self.may_admit(taker, giver);
        let knows = self.script.verdicts(&taker.after);
        let is_member =
            !knows.is_revoked(giver.key) && knows.roles(giver.key).any(|(fact, _)| knows.is_live(fact));
        // The taker need not hold the chain that the giver shows.
        let is_fallen_member = givers.roles(giver.key).any(|(fact, role)| {
            role != Role::Subkey && (knows.is_revoked(giver.key) || !knows.is_live(fact))
        });
        let may_refuse = is_fallen_member && !is_member && self.may_admit(giver, taker);
        let is_unattached =
            |&key: &_| is_full_meeting && !givers.roles(key).any(|(fact, _)| givers.is_live(fact));
        let dead_subtree = |key| {
            let above = catalog.enrollments(key).take(1).flat_map(|fact| catalog.chain(fact));
            above.filter(|&key| givers.is_revoked(key)).collect::<BTreeSet<_>>().pop_first()
        };
        let is_paid = |&key: &_| knew.roles(key).next().is_some();
        // A peer that is only cut off may also hand over a few of keys below a fallen one that are unknown here.
        let is_handed_over = |key: &_| {
            may_refuse && (is_paid(key) || (!knows.is_revoked(giver.key) && dead_subtree(*key).is_some()))
        };
        let (paid, unpaid): (Vec<_>, Vec<_>) =
            others.into_iter().filter(|key| is_unattached(key) || is_handed_over(key)).partition(is_paid);
        let unattached = unpaid.into_iter().counts_by(dead_subtree);
        let within: usize = unattached.values().map(|&count| count.min(UNATTACHED_OF_ONE_SUBTREE)).sum();
        let further = match is_full_meeting && self.script.kind_of(giver.key).is_partial() {
            true => (unattached.values().sum::<usize>() - within).min(FURTHER_UNATTACHED_OF_A_PARTIAL_DEVICE),
            false => 0,
        };
        keys.len() - trusted.len() - paid.len() - within - further
    }

    fn claim(&self) -> Option<Claim> {
        self.call.claim.as_ref().map(|claim| claim.outcome)
    }
}
