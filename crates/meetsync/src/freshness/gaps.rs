//! Two devices can agree and both lack a fact: one that found no room, or that damage has taken.
//!
//! Every answer that a further roster could change gets its support from [`AnswerContext::support_for_all_of`].

use std::collections::HashSet;

use itertools::Itertools;

use super::Agreement;
use super::support::HasSay;
use super::{AnswerContext, NoAnswer, Staleness, Support};
use crate::fact::Scope;
use crate::ingest::{Awaited, Cause, LackedRoster, may_lie_below, may_replace};
use crate::store::{self, Subtree, View};

/// The facts of which an answer needs all.
#[derive(Clone, Copy)]
pub(super) enum Subject<'a> {
    /// Its admins, and its rosters from this version up.
    Team(&'a Scope, u64),
    /// What is signed in these subtrees.
    Below(&'a [Subtree]),
}

impl Subject<'_> {
    fn overlaps(self, view: &View, full: &Subtree) -> store::Result<bool> {
        match self {
            Self::Team(team, _) => team
                .and_above()
                .map(|it| view.has_admin_in(full, &it))
                .process_results(|mut all| all.contains(&true)),
            Self::Below(tops) => Ok(tops.iter().any(|top| top.holds(full) || full.holds(top))),
        }
    }

    fn includes_awaited(self, view: &View, fact: &Awaited) -> store::Result<bool> {
        match self {
            Self::Team(team, lowest) => fact.matters_to(view, team, lowest),
            Self::Below(tops) => Ok(tops.iter().any(|top| fact.may_lie_below(top))),
        }
    }

    fn includes_lacked(self, lacked: &LackedRoster) -> bool {
        match self {
            Self::Team(team, lowest) => may_replace(lacked, team, lowest),
            Self::Below(tops) => tops.iter().any(|top| may_lie_below(lacked, top)),
        }
    }
}

impl AnswerContext<'_> {
    /// The support that `find` gets from the witnesses with no known gap in `subject`, unless this device has one.
    pub(super) fn support_for_all_of(
        &self,
        subject: Subject,
        find: impl Fn(HasSay) -> Result<Support, NoAnswer>,
    ) -> Result<Support, NoAnswer> {
        let behind = self.meetings_with_witnesses_behind(subject)?;
        let find = |has_say: HasSay| find(&|it| has_say(it) && !behind.contains(&it.meeting));
        let mut support =
            self.with_room(Some(subject), self.support_by_witnesses_with_room(subject, find)?)?;
        if let Subject::Team(team, lowest) = subject {
            support = self.with_independent_witness_on_admins(team, lowest, support)?;
        }
        let awaited = self.awaited(|fact| subject.includes_awaited(self.trust.view(), fact))?;
        Ok(support.and_then(|index| awaited.or(self.facts_missed()).map_or(Ok(index), Err)))
    }

    /// The refusal for an open gap, in which any roster or admin may be missing.
    pub(super) fn facts_missed(&self) -> Option<Staleness> {
        self.trust.gap_cause().map(|cause| match cause {
            Cause::HeldBackBy(peer) => Staleness::FactsMissed { peer: Some(peer) },
            _ => Staleness::FactsMissed { peer: None },
        })
    }

    /// Takes `support` away if a part of `subject` could have been left out for lack of room. Without a subject, the
    /// same goes for the enrollment of any admin or device.
    ///
    /// A yes for a chain needs no room: a revocation is always taken, and no other fact can undo a yes.
    pub(super) fn with_room(&self, subject: Option<Subject>, support: Support) -> Result<Support, NoAnswer> {
        let oldest = support.as_ref().ok().and_then(|index| self.agreements.get(*index));
        if self.trust.ledger.store().is_low_on_space()
            || oldest.is_some_and(|oldest| self.trust.ledger.has_declined_with_room_since(oldest.as_of))
        {
            return Ok(Err(Staleness::NoRoom { subtree: None }));
        }
        let view = self.trust.view();
        for full in self.trust.ledger.without_room(view)?.iter().filter(|_| support.is_ok()) {
            if subject.map_or(Ok(true), |it| it.overlaps(view, full))? {
                return Ok(Err(Staleness::NoRoom { subtree: full.last().copied() }));
            }
        }
        Ok(support)
    }

    /// A witness may have declined a roster in a subtree of which this device holds too little to find it full.
    fn support_by_witnesses_with_room(
        &self,
        subject: Subject,
        find: impl Fn(HasSay) -> Result<Support, NoAnswer>,
    ) -> Result<Support, NoAnswer> {
        let (view, support) = (self.trust.view(), find(&|_| true)?);
        if support.is_err() {
            return Ok(support);
        }
        let no_room = |full: &Subtree| match self.is_only_briefed {
            true => Staleness::NotCaughtUp,
            // A whole device has room as far as it can tell, and will know once it has agreed on that subtree.
            false if !self.holds_only_part() => Staleness::NotAgreed { subtree: full.last().copied() },
            false => Staleness::NoRoom { subtree: full.last().copied() },
        };
        // A witness that holds as little of that subtree cannot know better. The thief of a key above it could stop
        // these answers anyway.
        let holds_signer = |full: &Subtree| match subject {
            Subject::Team(..) => subject.overlaps(view, full),
            Subject::Below(tops) => Ok(tops.iter().any(|top| full.holds(top))),
        };
        if self.holds_only_part()
            && let Some(full) = self.trust.find_called_full(holds_signer)?
        {
            return Ok(Err(no_room(&full)));
        }
        if self.agreements.iter().all(|it| it.full_at_witness.is_empty()) {
            return Ok(support);
        }
        // If they are too many to list, the revoked ones count too.
        let admins = match subject {
            Subject::Team(team, _) => self.trust.admins_of(team, view.caps().team_admins)?,
            Subject::Below(_) => None,
        };
        let mut mattering = HashSet::new();
        for full in self.agreements.iter().flat_map(|it| &it.full_at_witness).unique() {
            let matters = match &admins {
                Some(admins) => admins.iter().any(|it| full.holds(it)),
                None => subject.overlaps(view, full)?,
            };
            mattering.extend((matters && !full.is_empty()).then_some(full));
        }
        let full_at = |it: &Agreement| it.full_at_witness.iter().find(|it| mattering.contains(it)).cloned();
        let Some(full) = self.agreements.iter().find_map(|it| full_at(it)) else { return Ok(support) };
        Ok(find(&|it| full_at(it).is_none())?.or(Err(no_room(&full))))
    }

    /// Why some team may be refused in spite of a complete meeting, if its witness has a gap or lacks an admin.
    ///
    /// That witness speaks for no team in a whole scope. A question about the scope itself does not show this, since a cut
    /// meeting with another witness may have settled just the admins of that scope and above.
    pub(super) fn any_scope_without_witness(&self) -> Result<Option<Staleness>, NoAnswer> {
        let Ok(index) = self.complete_agreement()? else { return Ok(None) };
        let complete = &self.agreements[index];
        let is_lacked = |scope: &&Scope| {
            complete.lacked_by_witness.iter().any(|it| it.2 == u64::MAX && may_replace(it, scope, u64::MAX))
        };
        let lacked = self.agreements.iter().flat_map(|it| &it.lacked_by_witness);
        for scope in lacked.filter(|it| it.2 == u64::MAX).map(|it| &it.1).filter(is_lacked).unique() {
            let behind = self.meetings_with_witnesses_behind(Subject::Team(scope, u64::MAX))?;
            let all = || Ok(self.kept()?.iter().cloned().collect());
            if self.answers_for(scope)
                && behind.contains(&complete.meeting)
                && let Err(why) = self.support_for_basis(all, &|it| !behind.contains(&it.meeting))?
            {
                return Ok(Some(why));
            }
        }
        Ok(None)
    }

    /// The meetings in which the witness has said that it lacks a live part of `subject` that is not held here.
    fn meetings_with_witnesses_behind(&self, subject: Subject) -> store::Result<Vec<u64>> {
        let mut meetings = Vec::new();
        for agreement in self.agreements.iter() {
            for lacked in agreement.lacked_by_witness.iter().filter(|it| subject.includes_lacked(it)) {
                if self.trust.view().lacks_too(lacked)? && self.trust.is_live(&lacked.0)? {
                    meetings.push(agreement.meeting);
                    break;
                }
            }
        }
        Ok(meetings)
    }
}
