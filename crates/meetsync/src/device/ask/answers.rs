//! The privileged questions. Each question first [finishes any unfinished work](super::settling) that could change its
//! answer. `freshness` then answers it by reading alone.

use std::time::Duration;

use super::settling::Settled;
use crate::device::{Device, Error};
use crate::fact::{Key, Scope};
use crate::freshness::{Answer, AnswerContext, Staleness};
use crate::platform::work;
use crate::trust::{InForce, Trust};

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

    /// The keys on the roster in force that may act for the team, such as for encrypting a file to them. A roster keeps
    /// the keys that are revoked or cut off, and this does not. A privileged request: if the device is unsure of any one
    /// of them, it refuses.
    pub fn allowed_members(&self, team: &Scope) -> Result<Vec<Key>, Error> {
        self.ask(None, Some(team), |context| {
            let mut allowed = Vec::new();
            for key in context.roster(team)?.value.into_iter().flat_map(|roster| roster.members) {
                allowed.extend(context.listed_may_act(&key, team)?.then_some(key));
            }
            Ok(allowed)
        })
    }

    /// As [`Device::is_trusted`], or with a team as [`Device::is_allowed`], saying what the answer rests on.
    pub fn verdict(&self, key: &Key, team: Option<&Scope>) -> Result<Answer<bool>, Error> {
        self.ask(Some(key), team, |context| Ok(context.verdict(key, team)?))
    }

    /// As [`Device::roster`], saying what the answer rests on.
    pub fn roster_in_force(&self, team: &Scope) -> Result<Answer<Option<InForce>>, Error> {
        self.ask(None, Some(team), |context| Ok(context.roster(team)?))
    }

    /// The same device, for a caller who takes a yes for a key only if a bulletin of at most this age clears it. Any
    /// other is refused as [`Staleness::NoRecentNews`]. It cannot loosen an earlier demand, or that of the settings.
    #[must_use]
    pub fn with_news_within(&self, age: impl Into<Option<Duration>>) -> Self {
        Self(self.0.clone(), self.1.into_iter().chain(age.into()).min())
    }

    /// What [`Device::verdict`] answers, if all that it needs is in memory. It waits for no disk and does no other work.
    #[cfg(feature = "internals")]
    #[doc(hidden)]
    pub fn verdict_at_hand(&self, key: &Key, team: Option<&Scope>) -> Option<Answer<bool>> {
        /// Several times the reads that a first question about a team takes, and still a fraction of a millisecond.
        const MOST_READS: u32 = 128;
        // Only real files can be in the system's cache.
        let reads = if self.store().disk().path().is_some() { MOST_READS } else { 0 };
        work::without_waiting(reads, || self.verdict(key, team)).ok()
    }

    /// The verdicts as they stand, and what [`Device::verdict`] says at the same moment.
    #[cfg(feature = "internals")]
    #[doc(hidden)]
    pub fn trust_and_verdict(
        &self,
        key: &Key,
        team: Option<&Scope>,
    ) -> Result<(Trust<'_>, Result<Answer<bool>, Staleness>), Error> {
        let mut asked = None;
        let answer = self.ask(Some(key), team, |context| {
            asked = Some(context.trust.trust().clone());
            Ok(context.verdict(key, team)?)
        });
        let trust = asked.map_or_else(|| self.trust(), Ok)?;
        match answer {
            Err(Error::Stale(why)) => Ok((trust, Err(why))),
            answer => answer.map(|answer| (trust, Ok(answer))),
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
        let why = context.staleness_below(key)?;
        Ok((context.trust.trust().clone(), why))
    }

    /// Asks an app's question about `key` or `team`. The question waits for the commit of a revocation that is already
    /// in force only if it would otherwise be refused.
    pub(super) fn ask<'d, T>(
        &'d self,
        key: Option<&Key>,
        team: Option<&Scope>,
        mut question: impl FnMut(&AnswerContext<'d>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut has_waited = false;
        loop {
            let settled = self.settled()?;
            match self.ask_in(&settled, key, team, &mut question) {
                Err(Error::Stale(_)) if !has_waited && settled.is_any_ahead() => has_waited = true,
                // It came during the wait. Only the keys that the answer rests on can do that, each of them once.
                Err(Error::Stale(why)) if settled.blames_disk_for_one_ahead(&why) => {}
                answer => return answer,
            }
            self.0.ledger.settle_ahead()?;
        }
    }

    /// If the question is refused, it is asked again with the further agreements that partial witnesses have given for
    /// the scopes of `key` and `team`.
    fn ask_in<'d, T>(
        &self,
        settled: &Settled<'d>,
        key: Option<&Key>,
        team: Option<&Scope>,
        mut question: impl FnMut(&AnswerContext<'d>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let _reading = work::OnlyReading::begin();
        // What the device itself signs needs no bulletin, but an app's question may.
        let context_for =
            |scopes: &[Scope]| settled.context(scopes).map(|it| AnswerContext { news_within: self.1, ..it });
        let context = context_for(&[])?;
        let answer = question(&context);
        if !matches!(answer, Err(Error::Stale(_))) || !settled.has_team_agreements() {
            return answer;
        }
        let mut scopes = Vec::from_iter(team.cloned());
        for grant in key.map(|key| context.trust.live_grants(key)).transpose()?.iter().flatten() {
            scopes.extend(context.scope_of_subkeys_sponsor(grant)?);
        }
        question(&context_for(&scopes)?)
    }

    /// For work that reads more than an answer rests on: a second consent, or a handover.
    pub(in crate::device) fn caught_up_context(&self) -> Result<AnswerContext<'_>, Error> {
        let context = self.answer_context()?;
        if context.is_only_briefed { Err(Error::Stale(Staleness::NotCaughtUp)) } else { Ok(context) }
    }

    /// Fails if the device may answer nothing at all.
    pub(in crate::device) fn answer_context(&self) -> Result<AnswerContext<'_>, Error> {
        self.check_process()?;
        self.0.ledger.settle_ahead()?;
        self.settled()?.context(&[])
    }
}
