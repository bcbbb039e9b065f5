//! A meeting as an app drives it: bytes in, bytes out.

use std::time::Duration;

use super::{Device, Error};
use crate::meeting::{Host, Meeting, Report, Side};

/// One side of a meeting, over any reliable byte stream.
///
/// Until [`is_over`](Self::is_over): send whatever [`transmit`](Self::transmit) gives until it gives nothing,
/// asking for more only once the link has taken it, and hand over whatever arrives. Wait no longer than [`patience`](Self::patience).
/// When it is over, or the link goes, call [`finish`](Self::finish). What crossed is kept either way.
pub struct Session {
    device: Device,
    meeting: Meeting,
}

impl Device {
    /// Starts a meeting on a link that has just come up.
    pub fn meet(&self, side: Side) -> Result<Session, Error> {
        let seed = self.0.platform.entropy.seed().map_err(Error::Entropy)?;
        Ok(Session { meeting: Meeting::new(&self.host(), side, seed)?, device: self.clone() })
    }

    fn host(&self) -> Host<'_> {
        let inner = &*self.0;
        Host {
            ledger: &inner.ledger,
            link_key: &inner.link_key,
            floods: &inner.floods,
            limits: inner.settings.meeting(),
            now: inner.platform.clock.uptime(),
        }
    }
}

impl Session {
    /// Takes bytes from the peer, in pieces of any size. All the facts in one call share one commit, so
    /// hand over as much as has arrived.
    pub fn receive(&mut self, bytes: &[u8]) {
        self.meeting.receive(&self.device.host(), bytes);
        self.count_proof();
    }

    /// The next bytes for the peer, or `None` until more has been received.
    pub fn transmit(&mut self) -> Option<Vec<u8>> {
        let bytes = self.meeting.transmit(&self.device.host());
        self.count_proof();
        bytes
    }

    /// How long to wait for the link before giving up. Once it is zero, the meeting is over.
    pub fn patience(&self) -> Duration {
        self.meeting.patience(&self.device.host())
    }

    /// Whether there is nothing left to send or to wait for.
    pub fn is_over(&self) -> bool {
        self.meeting.is_over() || self.patience().is_zero()
    }

    /// Whether the peer has proved a key that earns it a full meeting.
    pub fn is_admitted(&self) -> bool {
        self.meeting.is_admitted()
    }

    /// How it stands so far.
    pub fn report(&self) -> Report {
        self.meeting.report(&self.device.host())
    }

    pub fn finish(mut self) -> Report {
        self.meeting.wind_up(&self.device.host());
        self.count_proof();
        // It may have learnt of a flood without taking a fact.
        self.device.store().notify();
        self.report()
    }

    fn count_proof(&mut self) {
        if let Some(proof) = self.meeting.take_proof()
            && let Err(error) = self.device.refresh(&proof)
        {
            tracing::warn!(%error, "the meeting could not be counted");
        }
    }
}
