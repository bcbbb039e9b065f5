//! Answers the privileged questions. A yes is given only if the device has agreed with a witness on every
//! span that the answer rests on.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::device::{Device, Error, Staleness};
use crate::fact::{Key, Scope};
use crate::ingest::{Awaited, Ledger};
use crate::meeting::Agreement;
use crate::revocations::Doubts;
use crate::store::Subtree;
use crate::store::address::{self, Span, Spans};
use crate::trust::{Grant, InForce, Standing, Trust};

/// An answer, with the oldest agreement that it rests on. It says nothing of what has been signed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Answer<T> {
    /// The answer itself.
    pub value: T,
    /// `None` in a no for a key that is revoked or cut off, which rests on the revocation alone.
    pub witness: Option<Key>,
    /// How long ago that meeting began. Without a witness, the last meeting that counted.
    pub age_seconds: u64,
}

/// What answers are worked out from: the verdicts at one moment, and the agreements that the device had then.
pub(in crate::device) struct AnswerContext<'a> {
    pub trust: Trust<'a>,
    /// Newest first.
    pub agreements: Arc<Vec<Arc<Agreement>>>,
    /// The meetings whose agreements a refusal has ended.
    ended: Arc<Vec<u64>>,
    now: Duration,
    /// The age of the latest agreement, whether or not its witness is still trusted.
    age: Duration,
    period: Duration,
    /// The keys that the store doubts, since it lost its past.
    pub doubted: Subtree,
    /// While the store may be an old image: the keys that have had no second word.
    pub suspects: Vec<Key>,
    /// It has only a snapshot or a bundle in place of its past, and no second word yet.
    pub has_lost_past: bool,
    declined: Doubts,
    ledger: &'a Ledger,
}

/// The index of the oldest agreement that an answer rests on, or why the agreements do not suffice.
pub(in crate::device) type Support = Result<usize, Staleness>;

impl Device {
    /// Is this key trusted? A privileged request.
    pub fn is_trusted(&self, key: &Key) -> Result<bool, Error> {
        Ok(self.verdict(key, None)?.value)
    }

    /// May this key act for this team? A privileged request.
    pub fn is_allowed(&self, key: &Key, team: &Scope) -> Result<bool, Error> {
        Ok(self.verdict(key, Some(team))?.value)
    }

    /// Which roster is in force? A privileged request.
    pub fn roster(&self, team: &Scope) -> Result<Option<InForce>, Error> {
        Ok(self.roster_in_force(team)?.value)
    }

    /// As [`Device::is_trusted`], or with a team as [`Device::is_allowed`], saying what the answer rests on.
    pub fn verdict(&self, key: &Key, team: Option<&Scope>) -> Result<Answer<bool>, Error> {
        self.answer_context()?.verdict(key, team)
    }

    /// As [`Device::roster`], saying what the answer rests on.
    pub fn roster_in_force(&self, team: &Scope) -> Result<Answer<Option<InForce>>, Error> {
        let context = self.answer_context()?;
        let roster = context.trust.apparent_roster(team)?;
        let support = context.support_for_roster(team, roster.as_ref())?;
        context.answer(roster, support)
    }

    /// The verdicts as they stand, and why [`Device::verdict`] would refuse to give this one at the same moment.
    #[cfg(feature = "internals")]
    #[doc(hidden)]
    pub fn trust_and_staleness(
        &self,
        key: &Key,
        team: Option<&Scope>,
    ) -> Result<(Trust<'_>, Option<Staleness>), Error> {
        let (trust, answer) = match self.answer_context() {
            Ok(context) => (context.trust.clone(), context.verdict(key, team)),
            Err(error) => (self.trust()?, Err(error)),
        };
        match answer {
            Err(Error::Stale(why)) => Ok((trust, Some(why))),
            answer => answer.map(|_| (trust, None)),
        }
    }

    /// The verdicts as they stand, and why a peer may hold more below `key` than they show.
    #[cfg(feature = "internals")]
    #[doc(hidden)]
    pub fn trust_and_staleness_below(&self, key: &Key) -> Result<(Trust<'_>, Option<Staleness>), Error> {
        let context = match self.answer_context() {
            Err(Error::Stale(why)) => return Ok((self.trust()?, Some(why))),
            context => context?,
        };
        let mut spans = Vec::new();
        for grant in context.trust.live_grants(key)? {
            spans.extend(address::below(&grant.subtree()));
        }
        let why =
            if spans.is_empty() { None } else { context.support_for_basis(|| Ok(spans.clone()))?.err() };
        Ok((context.trust, why))
    }

    /// Fails if the device may answer nothing at all.
    pub(in crate::device) fn answer_context(&self) -> Result<AnswerContext<'_>, Error> {
        self.check_process()?;
        // Read the agreements first: verdicts that were read earlier could predate the meeting that made one.
        let is_vouched_for = self.0.ledger.is_vouched_for();
        let agreements = self.0.agreements.lock().clone();
        // Both at once: a store that has not caught up has no doubts yet, and may get some at any moment.
        let (was_caught_up, doubted) = self.store().catching_up();
        // The same goes for the doubts, of which a device that is not well yet may get more.
        self.0.ledger.try_to_get_well(&self.store().view()?);
        let (was_well, declined) = (self.0.ledger.check_home(&self.store().view()?), self.0.ledger.doubts());
        let trust = self.settled_trust()?;
        was_well?;
        let left = self.fresh_for(&agreements, &trust)?.map_err(Error::Stale)?;
        if !was_caught_up {
            return Err(Error::Stale(Staleness::NotCaughtUp));
        }
        let (now, period) = (self.0.platform.clock.uptime(), self.0.settings.stale_after);
        let mut context = AnswerContext {
            trust,
            agreements: agreements.kept,
            ended: agreements.ended,
            now,
            age: period.saturating_sub(left),
            period,
            doubted: doubted.unwrap_or_default(),
            suspects: Vec::new(),
            has_lost_past: !is_vouched_for && !self.0.ledger.provided_by().is_empty(),
            declined,
            ledger: &self.0.ledger,
        };
        if !is_vouched_for {
            context.suspects = context.find_suspects(&self.above_suspicion(&context.trust)?)?;
        }
        Ok(context)
    }

    /// The verdicts, once the pending facts and the remnants that are due have been taken in.
    pub(super) fn settled_trust(&self) -> Result<Trust<'_>, Error> {
        loop {
            let trust = self.0.ledger.once_released(|| self.trust())??;
            if self.0.ledger.settle_remnants(trust.view())? {
                return Ok(trust);
            }
        }
    }
}

impl AnswerContext<'_> {
    pub fn verdict(&self, key: &Key, team: Option<&Scope>) -> Result<Answer<bool>, Error> {
        let trust = &self.trust;
        let (value, support) = match (trust.standing(key)?, team) {
            // No further fact can undo a revocation. But a key that is only cut off can be enrolled again.
            (Standing::Revoked | Standing::CutOff, _) => {
                self.awaited(|fact| Ok(fact.key() == Some(*key)))?
                    .map_or(Ok(()), |why| Err(Error::Stale(why)))?;
                return Ok(Answer { value: false, witness: None, age_seconds: self.age.as_secs() });
            }
            (Standing::Unknown, _) => (false, self.support_for_everything()?),
            (Standing::Trusted, None) => {
                (true, self.support_for_any_grant(trust.live_grants(key)?)?.unwrap_or(Ok(0)))
            }
            (Standing::Trusted, Some(team)) => {
                let roster = trust.apparent_roster(team)?;
                let grants =
                    roster.as_ref().map(|roster| trust.grants_letting_in(key, roster)).transpose()?;
                let of_team = self.support_for_roster(team, roster.as_ref())?;
                match self.support_for_any_grant(grants.unwrap_or_default())? {
                    Some(of_key) => (true, of_team.and_then(|of_team| Ok(of_key?.max(of_team)))),
                    None => (false, of_team),
                }
            }
        };
        let awaited = if value { None } else { self.awaited(|fact| Ok(fact.key() == Some(*key)))? };
        self.answer(value, support.and_then(|index| awaited.map_or(Ok(index), Err)))
    }

    /// Whether `key` is a trusted admin of `team`. A yes rests on that enrollment's chain alone.
    pub fn is_admin(&self, key: &Key, team: &Scope) -> Result<Answer<bool>, Error> {
        if !self.trust.looks_trusted(key)? {
            return self.verdict(key, None);
        }
        match self.support_for_any_grant(self.trust.grants_as_admin(key, team)?)? {
            Some(support) => self.answer(true, support),
            // With this version, the basis has the slots of all the team's admins and almost none of its
            // rosters.
            None => self.answer(false, self.support_for_team(team, u64::MAX)?),
        }
    }

    /// Why some questions would be refused. `None` if all are answered.
    pub fn partial_staleness(&self) -> Result<Option<Staleness>, Error> {
        let (view, unvouched) = (self.trust.view(), self.ledger.unvouched_subtrees(self.trust.view())?);
        let top = unvouched.first().and_then(|subtree| subtree.last().or(view.roots().first()));
        let declined = top.map(|key| Staleness::RevocationDeclined { key: *key });
        let unconfirmed = |key: &Key| Staleness::Unconfirmed { branch: *key };
        Ok(declined
            .or(self.doubted.first().map(unconfirmed))
            .or(self.support_for_everything()?.err())
            .or(self.awaited(|_| Ok(true))?)
            .or(self.any_enrolled_since()?)
            .or(self.suspects.first().map(unconfirmed)))
    }

    /// Fails unless the chain of `grant` is agreed on, and with a team, its rosters from its highest version up.
    pub fn require(&self, grant: &Grant, team: Option<&Scope>) -> Result<(), Error> {
        self.support_for_grant(grant)?.map_err(Error::Stale)?;
        if let Some(team) = team {
            let support = self.support_for_team(team, self.trust.highest_version(team)?.unwrap_or(0))?;
            // An edit signs the list in force again, and would outlast that list's signer.
            let in_force = self.trust.apparent_roster(team)?;
            let support = self.with_signers_shown(team, in_force.as_ref(), support)?;
            self.with_signers_unrevoked(team, in_force.as_ref(), support)?.map_err(Error::Stale)?;
        }
        Ok(())
    }

    fn answer<T>(&self, value: T, support: Support) -> Result<Answer<T>, Error> {
        let agreement = self.agreements.get(support.map_err(Error::Stale)?);
        let rests_on = agreement.and_then(|agreement| Some((*agreement.witness.last()?, agreement.as_of)));
        let (witness, as_of) = rests_on.ok_or(Error::Stale(Staleness::JustStarted))?;
        Ok(Answer { value, witness: Some(witness), age_seconds: self.now.saturating_sub(as_of).as_secs() })
    }

    /// The support for one of `grants`. `None` if there are none.
    fn support_for_any_grant(&self, grants: Vec<Grant>) -> Result<Option<Support>, Error> {
        let mut first_refusal = None;
        for grant in grants {
            match self.support_for_grant(&grant)? {
                Ok(agreement) => return Ok(Some(Ok(agreement))),
                refusal => first_refusal = first_refusal.or(Some(refusal)),
            }
        }
        Ok(first_refusal)
    }

    fn support_for_grant(&self, grant: &Grant) -> Result<Support, Error> {
        if let Some(key) = self.declined.first_on(&grant.subtree()) {
            return Ok(Err(Staleness::RevocationDeclined { key }));
        }
        let support = self.support_for_basis(|| Ok(self.trust.basis_of_grant(grant)?))?;
        let support = self.with_second_word(grant, self.with_chain_shown(&grant.id, support)?)?;
        let awaited = self.awaited(|fact| fact.may_revoke(self.trust.view(), grant))?;
        Ok(support.and_then(|index| awaited.map_or(Ok(index), Err)))
    }

    fn support_for_roster(&self, team: &Scope, in_force: Option<&InForce>) -> Result<Support, Error> {
        let support = self.support_for_team(team, in_force.map_or(0, |roster| roster.version))?;
        self.with_signers_unrevoked(team, in_force, self.with_signers_shown(team, in_force, support)?)
    }

    /// Takes `support` away if an awaited revocation could cut off a roster that decides.
    fn with_signers_unrevoked(
        &self,
        team: &Scope,
        in_force: Option<&InForce>,
        support: Support,
    ) -> Result<Support, Error> {
        let view = self.trust.view();
        let (Ok(_), Some(of_any)) = (&support, self.awaited(|fact| fact.may_revoke_admin(view, team))?)
        else {
            return Ok(support);
        };
        let Some(rosters) = self.deciding_rosters(team, in_force)? else { return Ok(Err(of_any)) };
        for roster in rosters {
            if let Some(via) = roster.fact.via()
                && let Some(grant) = self.trust.grant(&via, &roster.fact.author())?
                && let Some(why) = self.awaited(|fact| fact.may_revoke(view, &grant))?
            {
                return Ok(Err(why));
            }
        }
        Ok(support)
    }

    fn support_for_team(&self, team: &Scope, lowest: u64) -> Result<Support, Error> {
        if let Some(key) = self.declined_admin(team)? {
            return Ok(Err(Staleness::RevocationDeclined { key }));
        }
        let support = self.with_room(Some(team), self.support_for_versions(team, lowest)?)?;
        let support = self.with_second_word_on_admins(team, lowest, support)?;
        let awaited = self.awaited(|fact| fact.matters_to(self.trust.view(), team, lowest))?;
        Ok(support.and_then(|index| awaited.map_or(Ok(index), Err)))
    }

    fn awaited(
        &self,
        matters: impl Fn(&Awaited) -> crate::store::Result<bool>,
    ) -> Result<Option<Staleness>, Error> {
        let fact = self.ledger.awaited(self.trust.view(), matters)?;
        Ok(fact.and_then(|fact| Some(Staleness::FactAwaited { signer: *fact.chain.last()? })))
    }

    /// Takes `support` away if a roster or an admin of `team` could have been left out for want of room. Without a
    /// team, that goes for the enrollment of any admin or device.
    ///
    /// A yes for a chain needs no room: a revocation is always taken, and no other fact can undo a yes.
    fn with_room(&self, team: Option<&Scope>, support: Support) -> Result<Support, Error> {
        let oldest = support.as_ref().ok().and_then(|index| self.agreements.get(*index));
        if self.ledger.store().is_low_on_space()
            || oldest.is_some_and(|oldest| self.ledger.has_declined_with_room_since(oldest.as_of))
        {
            return Ok(Err(Staleness::NoRoom { subtree: None }));
        }
        let view = self.trust.view();
        for full in self.ledger.without_room(view)?.iter().filter(|_| support.is_ok()) {
            let mut matters = team.is_none();
            for scope in team.iter().flat_map(|team| team.and_above()) {
                matters |= view.has_admin_in(full, &scope)?;
            }
            if matters {
                return Ok(Err(Staleness::NoRoom { subtree: full.last().copied() }));
            }
        }
        Ok(support)
    }

    fn support_for_versions(&self, team: &Scope, lowest: u64) -> Result<Support, Error> {
        self.support_for_basis(|| {
            // Cached, since it is asked for each of a thief's admins, about the same few subtrees above them.
            let mut known = HashMap::new();
            let is_settled = |subtree: &Subtree| match known.entry(subtree.clone()) {
                Entry::Occupied(known) => Ok(*known.get()),
                Entry::Vacant(new) => {
                    Ok(*new.insert(self.support_for_spans(address::below(subtree).into())?.is_ok()))
                }
            };
            Ok(self.trust.basis_of_team(team, lowest, is_settled, || self.unsettled())?)
        })
    }

    /// The subtrees around the spans that no valid agreement covers, an enrollment together with its mark.
    fn unsettled(&self) -> crate::store::Result<Vec<Subtree>> {
        let all = Spans::from_iter([address::everything()]);
        let mut gaps = all.clone();
        for agreement in self.agreements.iter() {
            if self.is_valid(agreement)? {
                gaps = gaps.iter().flat_map(|gap| agreement.leaves_open(gap, &all)).collect();
            }
        }
        Ok(gaps.iter().map(address::subtree_around).unique().collect())
    }

    /// A key that could sign for `team`, or one above it, whose revocation the disk has declined.
    fn declined_admin(&self, team: &Scope) -> Result<Option<Key>, Error> {
        if self.declined.is_empty() {
            return Ok(None);
        }
        let view = self.trust.view();
        // Only a thief gives a team more admins than this, and it can silence that team anyway.
        let Some(mut admins) = self.trust.admins_of(team, view.caps().team_admins)? else {
            return Ok(self
                .ledger
                .unvouched_subtrees(view)?
                .first()
                .and_then(|it| it.last().or(view.roots().first()))
                .copied());
        };
        admins.extend(view.roots().iter().map(|root| Subtree::from_iter([*root])));
        for admin in admins {
            if let Some(key) = self.declined.first_on(&admin)
                && self.trust.is_live(&admin)?
            {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// The support for saying that a key is unknown. Any fact at all could enroll it, so only a complete
    /// meeting rules that out.
    fn support_for_everything(&self) -> Result<Support, Error> {
        self.with_room(None, self.complete_agreement()?)
    }

    pub fn complete_agreement(&self) -> Result<Support, Error> {
        for (index, agreement) in self.agreements.iter().enumerate() {
            if agreement.is_whole() && self.is_valid(agreement)? {
                return Ok(Ok(index));
            }
        }
        Ok(Err(self
            .untrusted_witness(Agreement::is_whole)?
            .unwrap_or(Staleness::NotAgreed { subtree: None })))
    }

    /// Skips working out the `basis` if the last meeting was complete, as it is on most days.
    fn support_for_basis(&self, basis: impl Fn() -> Result<Vec<Span>, Error>) -> Result<Support, Error> {
        match self.agreements.first() {
            Some(last) if last.is_complete() && self.is_valid(last)? => Ok(Ok(0)),
            _ => Ok(self.support_for_spans(basis()?)?),
        }
    }

    fn support_for_spans(&self, needed: Vec<Span>) -> crate::store::Result<Support> {
        let needed: Spans = needed.into_iter().collect();
        let mut missing = needed.clone();
        for (index, agreement) in self.agreements.iter().enumerate() {
            // Enrollments count only along with their marks, so an agreement with none of those that are needed is no help.
            let helps = |span: &Span| {
                agreement.spans.overlaps(span)
                    && agreement.leaves_open(span, &needed) != std::slice::from_ref(span)
            };
            if missing.iter().any(helps) && self.is_valid(agreement)? {
                missing = missing.iter().flat_map(|span| agreement.leaves_open(span, &needed)).collect();
                if missing.is_empty() {
                    return Ok(Ok(index));
                }
            }
        }
        let settles = |agreement: &Agreement| {
            missing.iter().all(|span| agreement.leaves_open(span, &needed).is_empty())
        };
        // A root has no allowance, and no sponsor to turn to.
        let around = missing.iter().next().map(address::subtree_around).filter(|subtree| subtree.len() > 1);
        let subtree = around.and_then(|subtree| subtree.last().copied());
        Ok(Err(self.untrusted_witness(settles)?.unwrap_or(Staleness::NotAgreed { subtree })))
    }

    /// The refusal to give if an agreement that `would_do` is invalid only because its witness is no longer
    /// trusted.
    fn untrusted_witness(
        &self,
        would_do: impl Fn(&Agreement) -> bool,
    ) -> crate::store::Result<Option<Staleness>> {
        for agreement in self.agreements.iter().filter(|agreement| self.is_recent(agreement)) {
            if would_do(agreement) && !self.is_valid(agreement)? {
                return Ok(match self.declined.first_on(&agreement.witness) {
                    Some(key) => Some(Staleness::RevocationDeclined { key }),
                    None => agreement.witness.last().map(|key| Staleness::WitnessUntrusted { witness: *key }),
                });
            }
        }
        Ok(None)
    }

    fn is_recent(&self, agreement: &Agreement) -> bool {
        agreement.generation == self.trust.view().generation()
            && self.now.saturating_sub(agreement.as_of) < self.period
            && !self.ended.contains(&agreement.meeting)
    }

    pub fn is_valid(&self, agreement: &Agreement) -> crate::store::Result<bool> {
        Ok(self.is_recent(agreement) && self.stands(agreement)?)
    }

    /// Whether it would be valid, but for its age.
    pub fn stands(&self, agreement: &Agreement) -> crate::store::Result<bool> {
        Ok(agreement.generation == self.trust.view().generation()
            && self.trust.is_witness(&agreement.witness)?
            && self.declined.first_on(&agreement.witness).is_none())
    }
}
