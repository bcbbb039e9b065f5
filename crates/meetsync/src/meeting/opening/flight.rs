//! The **long first flight**: further revocations that leave half a round trip before either side has proved that it is
//! live. `journal/decisions/long-first-flight.md` has the reasons.
//!
//! A side invites one by hiding its count of revoked members in its nonce, which is the first thing to arrive. A peer with
//! a higher count sends as many of its latest, until the reply to the announcement can take over (`reply.rs`).
//! Anyone can replay an invitation and measure what comes back, so all this is off unless
//! [`Settings::long_first_flight`](crate::Settings::long_first_flight) is set.

use itertools::Itertools;

use super::eager::{self, Announced};
use super::rewind::{Rewind, Step};
use crate::fact::Fact;
use crate::meeting::common::Common;
use crate::meeting::limits::{FLIGHT_FRAME_BYTES, FLIGHT_FRAMES, FLIGHT_REVOCATIONS_AT_ONCE, SLOW_OPENING};
use crate::meeting::{Failure, Host, Meeting, Result};
use crate::store::{self, StoreError, View};

impl Common {
    /// To be called before the announcement is written.
    pub fn invite_flight(&mut self, host: &Host) {
        if let Some(announced) = self.announcements.announced.as_ref().filter(|_| host.long_first_flight) {
            self.channel.invite_flight(announced.count);
        }
    }
}

impl Meeting {
    /// Answers the peer's invitation. It is only a shortcut, so a failed read is left for the next step to report.
    pub(in crate::meeting) fn send_flight(&mut self, host: &Host) {
        // On a slow link the wait for the handshake is short beside the airtime of the revocations.
        if let Some(lacking) = self.common.channel.take_invitation()
            && !self.state.is_closed()
            && host.now.saturating_sub(self.common.timeouts.started()) < SLOW_OPENING
            && let Some(announced) = &mut self.common.announcements.announced
            && let Ok(frames) = host.view().and_then(|view| pack(&view, announced, lacking))
        {
            self.common.channel.send_flight(frames);
        }
    }

    /// Takes the revocations of the peer's flight as if they had been announced.
    pub(in crate::meeting) fn hear_flight(&mut self, host: &Host) -> Result<()> {
        let mut revocations: Vec<Fact> = Vec::new();
        for packed in self.common.channel.take_flight() {
            let heard = eager::hear(host, &packed);
            if let Err(Failure::Store(StoreError::Io(_))) = heard {
                self.common.pipeline.note_dropped_unread();
            }
            revocations.extend(heard?);
        }
        if revocations.is_empty() { Ok(()) } else { self.take_announced(host, revocations) }
    }
}

/// The frames for a peer that has `lacking` revocations fewer. Their keys then count as `announced`.
fn pack(view: &View, announced: &mut Announced, lacking: usize) -> store::Result<Vec<Vec<u8>>> {
    let most = announced.keys.len() + FLIGHT_FRAMES * FLIGHT_REVOCATIONS_AT_ONCE;
    let (mut rewind, mut count) = (Rewind::new(view, announced.log_end)?, 0);
    // The counts may add up at several points. Too many cost a few bytes, and too few half a round trip.
    while rewind.go_back_to(lacking as i64, most)? {
        count = rewind.undone().len();
    }
    let steps = if count == 0 { rewind.undone() } else { &rewind.undone()[..count] };
    // A flood's keys come among its revocations, and the peer would not know them.
    let is_known = |step: &&Step| step.enrolled_at.zip(steps.last()).is_some_and(|(at, first)| at < first.at);
    let keys = steps.iter().filter(is_known).map(|step| step.key);
    let keys = keys.filter(|key| !announced.keys.contains(key)).collect_vec();
    let (mut frames, mut sent) = (Vec::new(), Vec::new());
    // Short frames shorten the last commit, which gains nothing if more is to follow.
    let at_once = if lacking > most { 2 } else { 1 } * FLIGHT_REVOCATIONS_AT_ONCE;
    for keys in keys.chunks(at_once).take(FLIGHT_FRAMES) {
        let (packed, keys) = eager::pack(view, keys.iter().copied(), FLIGHT_FRAME_BYTES)?;
        frames.extend((!packed.is_empty()).then_some(packed));
        sent.extend(keys);
    }
    announced.keys.extend(sent);
    Ok(frames)
}
