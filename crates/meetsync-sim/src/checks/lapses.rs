//! When a device may refuse a question that it has answered before.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Key, Role, Scope};
use meetsync::{Caps, Staleness, Standing};
use meetsync_testkit::Model;

use super::{CatchUp, Item, Observer, Question, Says, with_crowds};

/// An answer that was given, and so must be given again while nothing that it rests on changes.
#[derive(Clone)]
pub(super) struct Given {
    until: Duration,
    model: Rc<Model>,
    calls: u64,
    /// It was new, and had not caught up.
    was_early: bool,
}

impl Observer {
    /// The earlier answer is kept while it binds, since more agreements may have gone into the later one.
    pub(super) fn note_given(&mut self, question: &Question, until: Duration) {
        let binds =
            |given: &Given| Rc::ptr_eq(&given.model, &self.model) && !self.may_have_lapsed(question, given);
        if !self.given.get(question).is_some_and(binds) {
            let was_early = self.may_be_fresh && self.catch_up == CatchUp::Not;
            let given = Given { until, model: self.model.clone(), calls: self.calls, was_early };
            self.given.insert(question.clone(), given);
        }
    }

    /// An agreement ends with its period, with its witness, or where a subtree is full. And new facts can change
    /// what an answer rests on.
    pub(super) fn may_have_lapsed(&self, question: &Question, given: &Given) -> bool {
        let (model, then) = (&self.model, &given.model);
        let standings = question.key().map(|key| [then.standing(key), model.standing(key)]);
        if self.time.now() >= given.until || self.may_be_excluded() {
            return true;
        }
        if let Some([_, Standing::Revoked | Standing::CutOff]) = standings {
            return false;
        }
        let has_changed = !Rc::ptr_eq(model, then);
        let mut new = model.valid.values().take_while(|_| has_changed).filter(|fact| !then.holds(fact));
        standings.is_some_and(|[then, now]| then != now)
            || model.revoked.difference(&then.revoked).any(|key| self.may_rest_on(question, *key))
            || new.any(|fact| self.is_moved_by(question, fact))
            || self.caps.agreements < Caps::default().agreements
            || self.may_withhold(question, given.calls)
    }

    /// A refusal ends every agreement, if the device is shut out or has lost a chain that it had at `link_up`.
    pub fn note_refusal(&mut self, link_up: &Model) {
        let has_fallen = |own: &[Key]| {
            !self.model.none_revoked(own) || own.iter().any(|key| self.maybe_doubted.contains(key))
        };
        let has_lost_chain =
            self.model.member_chains(self.key).any(|own| link_up.none_revoked(&own) && has_fallen(&own));
        if has_lost_chain || self.may_be_excluded() {
            self.given.clear();
        }
    }

    /// Whether it knows that its own key has ceased to be a trusted root, admin or device.
    pub fn is_excluded(&self) -> bool {
        self.is_excluded_by(&self.doubted)
    }

    pub fn may_be_excluded(&self) -> bool {
        self.is_excluded_by(&self.maybe_doubted)
    }

    /// Whether `why` asks for an independent witness for a key that needed none when the device answered, since the key
    /// lay on the device's own chain. That chain has since been cut off, and the device lives on under a chain without
    /// that key.
    pub(super) fn has_left_branch(&self, why: &Staleness, given: &Given) -> bool {
        let Staleness::Unconfirmed { branch } = why else { return false };
        let has_fallen = |own: &[Key]| given.model.none_revoked(own) && !self.model.none_revoked(own);
        given.model.member_chains(self.key).any(|own| own.contains(branch) && has_fallen(&own))
            && self.model.live_grants(self.key).any(|grant| !grant.chain_to(self.key).contains(branch))
    }

    /// Whether it is new and has not caught up, and has since got a team, or an older roster of its own, on which no key
    /// above it has briefed it.
    pub(super) fn has_outgrown_briefing(&self, why: &Staleness, given: &Given) -> bool {
        let version = |model: &Model, team| model.roster(team).map(|(version, _)| version);
        let mut teams = self.model.live_grants(self.key).map(|grant| &grant.scope);
        let is_new_team = |fact: &Fact| {
            fact.as_enrollment().is_some_and(|terms| terms.key == self.key) && !given.model.holds(fact)
        };
        matches!(why, Staleness::NotCaughtUp)
            && given.was_early
            && self.catch_up == CatchUp::Not
            && (self.model.live().any(is_new_team)
                || teams.any(|team| version(&self.model, team) < version(&given.model, team)))
    }

    /// Whether it cannot list the rosters that decide, and has taken too many facts to read since its last complete meeting.
    pub(super) fn has_too_much_to_read(&self, why: &Staleness, question: &Question) -> bool {
        let is_crowded =
            |team| self.has_many_admins(team) && self.model.conflicts(team).len() > self.caps.team_admins;
        let taken_since = |held: &Model| {
            self.model.valid.values().filter(|fact| !held.holds(fact)).count() + self.model.pending.len()
        };
        let mut since_complete = self.contacts.iter().rev().take_while_inclusive(|it| !it.is_whole.get());
        matches!(why, Staleness::NotAgreed { subtree: None })
            && question.team().is_some_and(is_crowded)
            && since_complete.any(|contact| taken_since(&contact.held) > self.caps.status_records)
    }

    /// Whether `why` names a key for which a witness had spoken by another enrollment, in a subtree that has been full since.
    pub(super) fn has_lost_first_slot(&self, why: &Staleness, given: &Given) -> bool {
        let Staleness::EnrolledSince { key } = why else { return false };
        let has_slot =
            |full: &Vec<Key>| self.model.grants_of(*key).any(|grant| grant.above.starts_with(full));
        self.model.grants_of(*key).count() > 1 && self.declined_since(given.calls).iter().any(has_slot)
    }

    /// The subtrees in which it may have declined a fact, since it had made so many calls.
    pub fn declined_since(&self, calls: u64) -> Vec<Vec<Key>> {
        self.declined_in.iter().filter(|(_, last)| **last >= calls).map(|(it, _)| it.clone()).collect()
    }

    /// Its next call may act on what it has declined there.
    pub fn note_declined_again(&mut self, subtrees: Vec<Vec<Key>>) {
        self.declined_in.extend(subtrees.into_iter().map(|subtree| (subtree, self.calls + 1)));
    }

    /// Under an alarm it answers nothing.
    pub(super) fn may_be_alarmed(&self, why: &Staleness) -> bool {
        self.may_have_alarm && matches!(why, Staleness::RevocationDeclined { .. })
    }

    fn is_excluded_by(&self, declined: &BTreeSet<Key>) -> bool {
        let (model, key) = (&self.model, self.key);
        let mut live = model.live_grants(key).filter(|grant| grant.role != Role::Subkey);
        let is_member = model.is_trusted_peer(key)
            && live.any(|grant| !grant.chain_to(key).iter().any(|key| declined.contains(key)));
        !is_member && (model.revoked.contains(&key) || model.member_chains(key).next().is_some())
    }

    /// Whether a full subtree or a full disk may keep it from answering, since it had made so many calls.
    pub fn may_withhold(&self, question: &Question, calls: u64) -> bool {
        let mut full = with_crowds(self.declined_since(calls), self.caps.left_out);
        // A witness may take back what it has agreed in a meeting that is still open, and nothing older.
        full.extend(
            self.retracted.iter().filter(|(began, _)| *began <= calls).map(|(_, subtree)| subtree.clone()),
        );
        // Cutting a subtree out of an agreement can leave more spans than are kept.
        let is_ragged = self.keeps_few_spans();
        full.iter().any(|subtree| is_ragged || self.may_need(question, subtree))
            || self.may_have_alarm
            || self.maybe_doubted.iter().any(|key| self.may_rest_on(question, *key))
            || (!self.maybe_doubted.is_empty()
                && question.team().is_some_and(|team| self.has_many_admins(team)))
    }

    pub fn keeps_few_spans(&self) -> bool {
        let usual = Caps::default();
        self.caps.kept_spans < usual.kept_spans || self.caps.kept_span_bytes < usual.kept_span_bytes
    }

    /// More than are listed singly, live or not.
    pub(super) fn has_many_admins(&self, team: &Scope) -> bool {
        let enrollments = self.model.valid.values().filter_map(Fact::as_enrollment);
        enrollments.filter(|body| body.role == Role::Admin && body.scope.holds(team)).count()
            > self.caps.team_admins
    }

    pub fn may_have_declined(&self, item: &Item) -> bool {
        matches!(&item.says, Says::Revoked(key) if self.maybe_doubted.contains(key))
    }

    /// Whether `key` is at or above a witness or the key in question, or may sign for the team.
    fn may_rest_on(&self, question: &Question, key: Key) -> bool {
        let model = &self.model;
        let is_at_or_above =
            |low: Key| low == key || model.grants_of(low).any(|grant| grant.above.contains(&key));
        self.contacts.iter().map(|contact| contact.peer).chain(question.key()).any(is_at_or_above)
            || question.team().is_some_and(|team| model.grants_of(key).any(|grant| grant.may_sign_for(team)))
    }

    /// Whether a new fact can make the answer rest on something else.
    fn is_moved_by(&self, question: &Question, fact: &Fact) -> bool {
        let Some(enrollment) = fact.as_enrollment() else {
            return fact.as_roster().is_some_and(|roster| Some(&roster.team) == question.team());
        };
        let is_crowded = || self.model.grants_of(enrollment.key).count() > 1 + self.caps.further_enrollments;
        let is_admin_of = |team| enrollment.role == Role::Admin && enrollment.scope.holds(team);
        // A second sponsor may lie in the branch that is still unconfirmed on this device.
        let is_on_chain = |key| {
            key == enrollment.key
                || self.model.grants_of(key).any(|grant| grant.above.contains(&enrollment.key))
        };
        let signs_for = |team| self.model.grants_of(enrollment.key).any(|grant| grant.may_sign_for(team));
        let may_be_doubted = !self.is_confirmed() && self.model.grants_of(enrollment.key).count() > 1;
        question.team().is_some_and(is_admin_of)
            || (may_be_doubted
                && (question.key().is_some_and(is_on_chain) || question.team().is_some_and(signs_for)))
            || (question.key() == Some(enrollment.key) && (question.team().is_some() || is_crowded()))
    }

    /// Whether the answer can need agreement on something in `subtree`.
    fn may_need(&self, question: &Question, subtree: &[Key]) -> bool {
        let model = &self.model;
        let for_key = |key| {
            model.standing(key) == Standing::Unknown
                || model.live_grants(key).any(|grant| grant.above.starts_with(subtree))
        };
        let for_team =
            |team| subtree.is_empty() || model.grants_at(subtree).any(|grant| grant.may_sign_for(team));
        question.key().is_some_and(for_key) || question.team().is_some_and(for_team)
    }
}
