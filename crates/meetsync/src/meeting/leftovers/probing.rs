//! Decides which trusted keys the peer is asked about next: first the probes, and then the survey of what those skipped.

use super::full_disk::FullDiskSurvey;
use super::probe::Probes;
use super::survey::{Purpose, Survey};
use crate::Caps;
use crate::meeting::codec::ShortId;
use crate::meeting::limits::FACT_BYTES_PER_PROBE_BYTE;
use crate::meeting::parameters::Parameters;
use crate::meeting::progress::MeetingProgress;
use crate::meeting::transfer::Outbox;
use crate::meeting::{Host, Result, Side};
use crate::store::Subtree;

pub struct Probing {
    side: Side,
    probes: Probes,
    survey: Survey,
    pub full_disk: FullDiskSurvey,
    /// The bytes of the keys that either side has asked about where a subtree is left out.
    surveyed_bytes: u64,
    asked_instead: usize,
}

/// What probing may read of the rest of the exchange.
pub struct ProbingContext<'a> {
    pub host: &'a Host<'a>,
    pub progress: &'a MeetingProgress,
    pub outbox: &'a Outbox,
    /// Of the peer's facts, as they were on the link.
    pub received_bytes: u64,
    /// The leader has no more spans to ask about.
    pub has_stopped_asking: bool,
}

/// One step of probing.
pub enum Probed {
    NotDue,
    /// It has moved on, and found nothing to ask.
    Nothing,
    Ask(Vec<ShortId>),
}

impl Probing {
    pub fn new(Parameters { side, peer, salt, .. }: &Parameters, caps: &Caps) -> Self {
        Self {
            side: *side,
            probes: Probes::new(salt, caps),
            survey: Survey::new(peer, Purpose::LeftOut, salt),
            full_disk: FullDiskSurvey::new(peer, salt),
            surveyed_bytes: 0,
            asked_instead: 0,
        }
    }

    /// Adds a subtree to ask about, and returns whether it is new.
    pub fn add(&mut self, subtree: &Subtree) -> bool {
        self.survey.add(subtree);
        self.probes.start(subtree)
    }

    /// Adds keys that the peer has said to be revoked.
    pub fn want(&mut self, keys: Vec<ShortId>) {
        self.probes.want(keys);
    }

    /// Adds keys whose enrollments the peer's disk has no room for. Too many would only use up the meeting.
    pub fn ask_instead(&mut self, mut keys: Vec<ShortId>, caps: &Caps) {
        keys.truncate(caps.probes_per_meeting - self.asked_instead);
        self.asked_instead += keys.len();
        self.probes.want(keys);
    }

    pub fn next_probe(&mut self, context: &ProbingContext) -> Result<Probed> {
        let ProbingContext { host, progress, outbox, received_bytes, has_stopped_asking } = *context;
        // Most of what a probe names is a thief's. Facts that wait must not do so behind one after another.
        let crossed = outbox.packed_bytes + received_bytes;
        let is_its_turn = !outbox.has_queued() || self.probes.bytes * FACT_BYTES_PER_PROBE_BYTE <= crossed;
        if self.probes.is_done() || !outbox.has_room_for_probe() || !is_its_turn {
            return Ok(Probed::NotDue);
        }
        let mut keys = self.probes.next(&host.view()?)?;
        self.survey.note_asked(&keys);
        if self.probes.is_done() && self.probes.has_skipped && progress.has_left_out_any() {
            self.survey.pass_over_agreed(progress);
            keys.extend(self.survey.all_at_once(&host.view()?)?);
        } else if !self.probes.is_done() && progress.has_left_out_any() && outbox.is_empty() {
            self.survey.pass_over_agreed(progress);
            keys.extend(self.survey.head_start(&host.view()?, host.surveys, received_bytes)?);
        }
        if keys.is_empty() {
            return Ok(Probed::Nothing);
        }
        // The follower may have said already that it has nothing more to send.
        if self.side == Side::Listener && has_stopped_asking {
            self.survey.await_answers();
        }
        Ok(Probed::Ask(keys))
    }

    pub fn next_of_full_disk(&mut self, context: &ProbingContext) -> Result<Probed> {
        let keys = self.full_disk.next(context)?;
        Ok(if keys.is_empty() { Probed::NotDue } else { Probed::Ask(keys) })
    }

    /// The survey begins once the leader has asked about all else.
    pub fn next_of_survey(&mut self, context: &ProbingContext) -> Result<Probed> {
        let ProbingContext { host, progress, outbox, received_bytes, has_stopped_asking } = *context;
        let is_due = self.probes.is_done() && has_stopped_asking && outbox.has_room_for_probe();
        if !is_due || self.survey.is_done() {
            return Ok(Probed::NotDue);
        }
        if !self.probes.has_skipped {
            self.survey.skip();
        }
        self.survey.pass_over_agreed(progress);
        let Some(keys) = self.survey.next(&host.view()?, host.surveys, received_bytes)? else {
            return Ok(Probed::Nothing);
        };
        // One pass is all that counts beyond the peer's, since a peer can have a subtree surveyed again and again.
        self.note_surveyed(&keys, 3 * host.view()?.len());
        Ok(Probed::Ask(keys))
    }

    /// The peer's survey keeps the meeting alive too, for as many keys as the two can have in common, twice over.
    pub fn note_peers_probe(&mut self, host: &Host, keys: &[ShortId]) -> Result<()> {
        if !self.survey.is_empty() {
            self.note_surveyed(keys, 2 * host.view()?.len());
        }
        Ok(())
    }

    /// Whether some of the first probes have yet to be sent.
    pub fn has_probes_left(&self) -> bool {
        !self.probes.is_done()
    }

    /// Whether a trusted key has yet to be asked about.
    pub fn has_keys_left(&self) -> bool {
        self.has_probes_left() || (self.probes.has_skipped && !self.survey.is_done())
    }

    pub fn is_done(&self) -> bool {
        self.probes.is_done() && self.survey.is_done()
    }

    pub fn useful_bytes(&self) -> u64 {
        self.surveyed_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.probes.memory_bytes() + self.survey.memory_bytes() + self.full_disk.memory_bytes()
    }

    /// Counts `keys` as progress, until `most` have been counted in all.
    fn note_surveyed(&mut self, keys: &[ShortId], most: u64) {
        let left = (most * size_of::<ShortId>() as u64).saturating_sub(self.surveyed_bytes);
        self.surveyed_bytes += left.min(size_of_val(keys) as u64);
    }
}
