//! A meeting in which one side cannot read its store, and so can judge nobody and compare nothing.
//!
//! That side says so in its offer, and then only passes on what waits in its spare.
//! The other hands it the revocations that it would hand to
//! a peer that refuses it, and its own chain. The spare shares its room by that chain, so that a thief's junk
//! crowds out only what the thief's own subtree brings.

use super::limits::{ANNOUNCED_REVOCATIONS_BYTES, MAX_FINAL_REVOCATIONS};
use super::message::Message;
use super::stages::Stage;
use super::{Failure, Host, Meeting, Result, admission, unstored};
use crate::fact::Fact;
use crate::ingest::Packing;
use crate::store::Subtree;

/// The side that cannot read.
#[derive(Default)]
pub struct Listening {
    has_said_bye: bool,
    /// Set by the first chain that the peer shows, to `None` if that proves nothing.
    carrier: Option<Option<Subtree>>,
    heard: usize,
}

impl Meeting {
    pub(super) fn hand_over_revocations(&mut self, host: &Host) -> Result<()> {
        self.report.reason = Some(
            "the peer cannot read its store, and was only handed revocations; meet it again once it is repaired".into(),
        );
        self.has_shown_chain = true;
        self.outgoing.push_back(admission::own_chain(host)?);
        self.outgoing.extend(admission::final_revocations(host, &self.channel.salt())?);
        self.outgoing.push_back(Message::Bye);
        self.stage = Stage::Refusing(MAX_FINAL_REVOCATIONS);
        Ok(())
    }

    pub(super) fn listen(&mut self, host: &Host, messages: Vec<Message>) -> Result<()> {
        let Some(listening) = &mut self.listening else { return Ok(()) };
        let (peer, mut revocations) = (self.channel.peer(), Vec::new());
        for message in messages {
            match (message, peer) {
                (Message::Announcement(said), _) if !std::mem::replace(&mut self.has_heard, true) => {
                    if said.latest.len() > ANNOUNCED_REVOCATIONS_BYTES {
                        return Err(Failure::Protocol("it announces too much"));
                    }
                    host.ledger.note_packed(Packing::Announcement, &said.latest);
                }
                (Message::Chain(shown), Some(peer)) if listening.carrier.is_none() => {
                    listening.carrier = Some(admission::signed_chain(host, &peer, &shown));
                }
                (Message::Revocation(bytes), _) if listening.heard < MAX_FINAL_REVOCATIONS => {
                    listening.heard += 1;
                    revocations.extend(Fact::decode(&bytes));
                }
                // It is done, or is of an earlier release and goes on as in any meeting.
                _ => self.stage = Stage::Over,
            }
        }
        if peer.is_some() && !listening.has_said_bye {
            let unstored = admission::that_fit(unstored::in_turns(host, &self.channel.salt()).iter());
            // They do not fit a listener's first flight, and the meeting could be over before its next.
            if unstored.is_empty() || self.channel.is_live() {
                listening.has_said_bye = true;
                self.outgoing.extend(unstored);
                // Otherwise a peer of an earlier release would wait for its questions.
                self.outgoing.push_back(Message::Bye);
            }
        }
        host.ledger.note_carried(&revocations, listening.carrier.clone().flatten());
        Ok(())
    }
}
