//! A meeting as an app drives it: bytes in, bytes out.

use std::time::Duration;

use super::knock::Prelude;
use super::{Device, Error};
use crate::fact::MembersSecret;
use crate::meeting::{Findings, Host, Meeting, Outcome, Report, Side};

const TURNED_AWAY: &str = "the peer does not trust this device's key, or is in another network; once this \
                           device is enrolled, let it meet its sponsor";

/// One side of a meeting, over any reliable byte stream.
///
/// Until [`is_over`](Self::is_over): send whatever [`transmit`](Self::transmit) gives until it gives nothing,
/// asking for more only once the link has taken it, and hand over whatever arrives. Wait no longer than [`patience`](Self::patience).
/// When it is over, or the link goes, call [`finish`](Self::finish). What crossed is kept either way.
pub struct Session {
    device: Device,
    side: Side,
    prelude: Prelude,
    meeting: Meeting,
}

impl Device {
    /// Starts a meeting on a link that has just come up.
    pub fn meet(&self, side: Side) -> Result<Session, Error> {
        Ok(Session {
            prelude: Prelude::new(self, side),
            side,
            meeting: self.new_meeting(side)?,
            device: self.clone(),
        })
    }

    fn new_meeting(&self, side: Side) -> Result<Meeting, Error> {
        // A store that may have lost revocations could let a thief in.
        self.trust()?;
        let secret = match self.members_secret() {
            Some(secret) => secret.clone(),
            // It stands in until the knock is answered, for the patience and the report.
            None => MembersSecret::from_bytes(self.seed()?),
        };
        Ok(Meeting::new(&self.host(), &secret, side, self.seed()?)?)
    }

    fn host(&self) -> Host<'_> {
        let inner = &*self.0;
        Host {
            ledger: &inner.ledger,
            link_key: &inner.link_key,
            idle_timeout: inner.settings.meeting_patience,
            now: inner.platform.clock.uptime(),
        }
    }
}

impl Session {
    /// Takes bytes from the peer, in pieces of any size. All the facts in one call share one commit, so
    /// hand over as much as has arrived.
    pub fn receive(&mut self, bytes: &[u8]) {
        if !self.prelude.is_over() {
            return self.receive_prelude(bytes);
        }
        self.meeting.receive(&self.device.host(), bytes);
        self.act_on_findings();
    }

    /// The next bytes for the peer, or `None` until more has been received.
    pub fn transmit(&mut self) -> Option<Vec<u8>> {
        let prelude = self.prelude.transmit();
        if prelude.is_some() || self.prelude.lacks_secret() {
            return prelude;
        }
        let bytes = self.meeting.transmit(&self.device.host());
        self.act_on_findings();
        bytes
    }

    /// How long to wait for the link before giving up. Once it is zero, the meeting is over.
    pub fn patience(&self) -> Duration {
        self.meeting.patience(&self.device.host())
    }

    /// Whether there is nothing left to send or to wait for.
    pub fn is_over(&self) -> bool {
        let is_over = self.meeting.is_over() || self.prelude.is_turned_away();
        (is_over && !self.prelude.has_unsent()) || self.patience().is_zero()
    }

    /// Whether the peer has proved a key that earns it a full meeting.
    pub fn is_admitted(&self) -> bool {
        self.meeting.is_admitted()
    }

    /// How it stands so far.
    pub fn report(&self) -> Report {
        let mut report = self.meeting.report(&self.device.host());
        report.bytes_received += self.prelude.bytes_received;
        report.bytes_sent += self.prelude.bytes_sent;
        if self.prelude.is_turned_away() {
            report.outcome = Outcome::Refused;
            report.reason = Some(TURNED_AWAY.into());
        }
        report
    }

    pub fn finish(mut self) -> Report {
        self.meeting.wind_up(&self.device.host());
        self.act_on_findings();
        // A watcher may be waiting for the meeting to end.
        self.device.store().notify();
        self.report()
    }

    fn receive_prelude(&mut self, bytes: &[u8]) {
        let lacked_secret = self.prelude.lacks_secret();
        let Some(rest) = self.prelude.receive(&self.device, bytes) else { return };
        if lacked_secret {
            match self.device.new_meeting(self.side) {
                Ok(meeting) => self.meeting = meeting,
                Err(error) => tracing::warn!(%error, "could not begin the meeting after the knock"),
            }
        }
        self.receive(&rest);
    }

    fn act_on_findings(&mut self) {
        let Findings { full, agreement } = self.meeting.take_findings();
        full.iter().for_each(|subtree| self.device.0.agreements.lock().withdraw(subtree));
        if let Some(agreement) = agreement
            && let Err(error) = self.device.record(agreement)
        {
            tracing::warn!(%error, "the meeting could not be counted");
        }
    }
}
