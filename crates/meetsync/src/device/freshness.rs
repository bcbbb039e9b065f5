//! When a device may answer. It is kept in memory only: a disk cannot prove that it is not an old copy.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Device, Error};
use crate::fact::{Key, Scope};
use crate::meeting::{Outcome, Proof};
use crate::store::{Generation, View};
use crate::trust::Trust;

/// Why a device refuses privileged requests.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Staleness {
    #[error("it has not caught up yet; finish a meeting with a trusted device that has caught up")]
    NotCaughtUp,
    #[error("it has met no trusted device since it started; meet one")]
    JustStarted,
    #[error("it last met a trusted device {seconds} s ago; meet one")]
    Expired { seconds: u64 },
    #[error("a flood by the admin {flooder} is unfinished; finish a longer meeting, or revoke that key")]
    UnfinishedFlood { flooder: Key },
}

#[derive(Default)]
pub(super) struct Freshness {
    /// When a peer was last met, and with which store: one mended since may have lost what it learnt.
    met: Option<(Generation, Duration)>,
}

impl Device {
    /// The verdicts, if they may be acted on.
    pub(super) fn fresh_trust(&self) -> Result<Trust<'_>, Error> {
        // Freshness first: verdicts read before it might predate the meeting that granted it.
        let met = self.0.freshness.lock().met;
        let trust = self.trust()?;
        self.fresh_for(met, trust.view()).map_err(Error::Stale)?;
        Ok(trust)
    }

    /// How much longer the device stays fresh.
    pub(super) fn freshness(&self, view: &View) -> Result<Duration, Staleness> {
        let met = self.0.freshness.lock().met;
        self.fresh_for(met, view)
    }

    fn fresh_for(&self, met: Option<(Generation, Duration)>, view: &View) -> Result<Duration, Staleness> {
        match met.filter(|(generation, _)| *generation == view.generation()) {
            None if self.store().is_caught_up() => Err(Staleness::JustStarted),
            None => Err(Staleness::NotCaughtUp),
            Some((_, at)) => {
                let age = self.0.platform.clock.uptime().saturating_sub(at);
                let left = self.0.settings.stale_after.checked_sub(age).filter(|left| !left.is_zero());
                left.ok_or(Staleness::Expired { seconds: age.as_secs() })
            }
        }
    }

    /// Part of a flood of rosters would give an answer that a neighbour with all of it does not.
    pub(super) fn refuse_if_flooded(&self, trust: &Trust, team: &Scope) -> Result<(), Error> {
        match self.0.floods.unfinished_over(trust, team, self.0.platform.clock.uptime())? {
            Some(flooder) => Err(Error::Stale(Staleness::UnfinishedFlood { flooder })),
            None => Ok(()),
        }
    }

    /// Counts a meeting with a trusted peer that has caught up itself.
    pub(super) fn refresh(&self, proof: &Proof) -> Result<(), Error> {
        let trust = self.trust()?;
        if trust.view().generation() != proof.generation {
            return Ok(());
        }
        if !self.store().is_caught_up() {
            if proof.outcome != Outcome::Complete {
                return Ok(());
            }
            // Nothing looks for them again once the device has caught up.
            self.0.ledger.release_overdue()?;
            self.store().mark_caught_up(trust.view())?;
        }
        let mut freshness = self.0.freshness.lock();
        freshness.met = freshness.met.max(Some((proof.generation, proof.as_of)));
        drop(freshness);
        self.store().notify();
        Ok(())
    }
}
