//! The first step of a question, and the only one that may write. It finishes the work that an answer must not overtake,
//! and takes a snapshot of all that the answer rests on.

use crate::device::{Device, Error};
use crate::fact::Scope;
use crate::freshness::{Agreements, AnswerContext, Staleness};
use crate::revocations::{Ahead, IndependentWitness, UnstoredRevocations};
use crate::store::Subtree;
use crate::trust::Trust;

/// The device at one moment, with no write due.
pub(super) struct Settled<'d> {
    device: &'d Device,
    independent_witness: IndependentWitness,
    agreements: Agreements,
    was_caught_up: bool,
    unconfirmed_keys: Subtree,
    declined: UnstoredRevocations,
    ahead: Ahead,
    trust: Trust<'d>,
}

impl Device {
    /// The revocations that are ahead of their commit are left so, and count as unstored.
    ///
    /// The verdicts are read last, so they hold all that the other parts speak of.
    pub(super) fn settled(&self) -> Result<Settled<'_>, Error> {
        self.check_process()?;
        let ledger = &self.0.ledger;
        // Read the agreements first: verdicts that were read earlier could predate the meeting that made one.
        let independent_witness = ledger.stamps().independent_witness();
        let agreements = self.0.agreements.lock().clone();
        // Both at once: a store that has not caught up has no unconfirmed keys yet, and may get some at any moment.
        let (was_caught_up, unconfirmed_keys) = self.store().catching_up();
        let ahead = ledger.ahead();
        // The same goes for the unstored revocations, of which a device that is not well yet may get more.
        ledger.wal.try_to_get_well(ledger, &self.store().view()?);
        let (was_well, declined) =
            (ledger.check_wal(&self.store().view()?), ledger.unstored_revocations().with(ahead.keys()));
        let trust = self.settled_trust()?;
        was_well?;
        let unconfirmed_keys = unconfirmed_keys.unwrap_or_default();
        Ok(Settled {
            device: self,
            independent_witness,
            agreements,
            was_caught_up,
            unconfirmed_keys,
            declined,
            ahead,
            trust,
        })
    }

    /// The verdicts, once the pending facts and the undecodable records that are due have been taken in.
    pub(super) fn settled_trust(&self) -> Result<Trust<'_>, Error> {
        self.check_process()?;
        self.store().check_sectors_before_answer(&**self.clock())?;
        loop {
            let trust = self.0.ledger.once_released(|| self.stored_trust())??;
            if self.0.ledger.settle_undecodable(trust.view())? {
                return Ok(trust);
            }
        }
    }
}

impl<'d> Settled<'d> {
    pub fn is_any_ahead(&self) -> bool {
        !self.ahead.is_empty()
    }

    pub fn has_team_agreements(&self) -> bool {
        !self.agreements.team_agreements.is_empty()
    }

    /// What `freshness` answers from, with the team agreements about `scopes`. It fails if the device may answer nothing at all.
    pub fn context(&self, scopes: &[Scope]) -> Result<AnswerContext<'d>, Error> {
        let Self { device, trust, .. } = self;
        let with_teams = self.agreements.with_team_agreements_about(scopes);
        let agreements = with_teams.as_ref().unwrap_or(&self.agreements);
        let left = device.fresh_for(agreements, trust)?.map_err(Error::Stale)?;
        if !self.was_caught_up && !device.answers_early(agreements, trust)? {
            return Err(Error::Stale(Staleness::NotCaughtUp));
        }
        let (now, period) = (device.clock().uptime(), device.0.settings.stale_after);
        let mut context = AnswerContext {
            trust: trust.clone(),
            agreements: agreements.kept.clone(),
            ended: agreements.ended.clone(),
            called_revoked: agreements.called_revoked.clone(),
            uncompared: agreements.uncompared.clone(),
            now,
            age: period.saturating_sub(left),
            period,
            date: device.clock().date(),
            news_within: None,
            unconfirmed_keys: self.unconfirmed_keys.clone(),
            suspects: Vec::new(),
            is_only_briefed: !self.was_caught_up,
            has_lost_past: matches!(self.independent_witness, IndependentWitness::AwaitedOnSnapshot(_)),
            declined: self.declined.clone(),
            ahead: self.ahead.clone(),
            ledger: &device.0.ledger,
        };
        if self.independent_witness != IndependentWitness::Had {
            context.suspects = context.find_suspects(&device.above_suspicion(trust)?)?;
        }
        Ok(context)
    }
}
