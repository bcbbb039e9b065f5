//! The first step of a question, and the only one that may write. It finishes the work that an answer must not overtake,
//! and takes a snapshot of all that the answer rests on.

use crate::device::{Device, Error};
use crate::fact::Scope;
use crate::freshness::{Agreements, AnswerContext, Staleness};
use crate::ingest::LedgerView;
use crate::revocations::IndependentWitness;
use crate::store::Subtree;
use crate::trust::Trust;

/// The device at one moment, with no write due.
pub(super) struct Settled<'d> {
    device: &'d Device,
    independent_witness: IndependentWitness,
    agreements: Agreements,
    was_caught_up: bool,
    unconfirmed_keys: Subtree,
    is_news_held_up: bool,
    trust: LedgerView<'d>,
}

impl Device {
    /// The revocations that are ahead of their commit are left so, and count as unstored.
    ///
    /// The verdicts are read last, so they hold all that the other parts speak of.
    pub(super) fn settled(&self) -> Result<Settled<'_>, Error> {
        self.check_process()?;
        let ledger = &self.0.ledger;
        // An intake that has ended by now has had its effect on all that is read below.
        let is_news_held_up = ledger.taking_in_since().is_some_and(|began| self.0.disk_watch.holds_up(began));
        // Read the agreements first: verdicts that were read earlier could predate the meeting that made one.
        let independent_witness = ledger.stamps().independent_witness();
        let agreements = self.0.agreements.lock().clone();
        // Both at once: a store that has not caught up has no unconfirmed keys yet, and may get some at any moment.
        let (was_caught_up, unconfirmed_keys) = self.store().catching_up();
        let trust = self.read_with(|| self.settled_trust())?;
        let unconfirmed_keys = unconfirmed_keys.unwrap_or_default();
        Ok(Settled {
            device: self,
            independent_witness,
            agreements,
            was_caught_up,
            unconfirmed_keys,
            is_news_held_up,
            trust,
        })
    }

    /// The verdicts as they stand, and what they lack. It first waits for the revocations that are ahead of their commit.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn read(&self) -> Result<LedgerView<'_>, Error> {
        self.check_process()?;
        self.0.ledger.settle_ahead()?;
        self.read_with(|| self.stored_trust())
    }

    /// Fails unless the device is well, since only then is each revocation in the store or known to be lacked.
    pub(in crate::device) fn read_with<'d>(
        &'d self,
        take: impl Fn() -> Result<Trust<'d>, Error>,
    ) -> Result<LedgerView<'d>, Error> {
        let ledger = &self.0.ledger;
        loop {
            // Getting well can add to the unstored revocations, so a reading from before that does not count.
            let times_well = ledger.wal.times_well();
            let reading = ledger.read_with(&take)?;
            if ledger.wal.times_well() == times_well {
                return Ok(reading);
            }
        }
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
        self.trust.is_any_ahead()
    }

    /// Whether `why` blames the disk for a revocation that is only ahead of its commit.
    pub fn blames_disk_for_one_ahead(&self, why: &Staleness) -> bool {
        matches!(why, Staleness::RevocationDeclined { key } if self.trust.is_ahead_on(&[*key]))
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
            is_news_held_up: self.is_news_held_up,
            has_lost_past: matches!(self.independent_witness, IndependentWitness::AwaitedOnSnapshot(_)),
        };
        if self.independent_witness != IndependentWitness::Had {
            context.suspects = context.find_suspects(&device.above_suspicion(trust)?)?;
        }
        Ok(context)
    }
}
