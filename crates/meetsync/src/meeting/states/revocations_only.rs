//! There can be no exchange, so the two sides only swap revocations. The module
//! [`revocations_only`](crate::meeting::revocations_only) chooses and takes those.

use std::ops::ControlFlow;

use crate::meeting::common::Common;
use crate::meeting::limits::VERSIONS;
use crate::meeting::message::{FinalRevocations, Message};
use crate::meeting::opening::admission;
use crate::meeting::opening::channel::Offer;
use crate::meeting::revocations_only::final_revocations::{Handing, Heard, Hearing};
use crate::meeting::revocations_only::refusing::Refusing;
use crate::meeting::revocations_only::unreadable::Listening;
use crate::meeting::revocations_only::{outdated, unreadable};
use crate::meeting::{Failure, Host, Outcome, Result};

pub const NOT_TRUSTED: &str = "the peer does not trust this device; if its status says that its key is revoked or cut off, \
    have it rescued, and if it is not enrolled, meet the admin who enrolls it";
pub const NOT_STORED: &str = "the peer does not trust this device, and has not said that it has stored the revocations that \
    it was handed; call it again. If this device's status says that its key is revoked or cut off, have it rescued";
const OUTDATED: &str =
    "only revocations were swapped: the peer's program is from before release 0.2.0, so update it";

pub enum RevocationsOnly {
    /// This side has refused the peer, or cannot give it a full meeting.
    Refusing(Refusing),
    /// This side has been refused, and waits to hear that the peer has stored its revocations, and which more it wants.
    HandingOver(Handing),
    /// The store could not be read when the meeting was made.
    Listening(Box<Listening>),
}

impl RevocationsOnly {
    /// The peer speaks no version of the protocol that this device speaks.
    pub fn with_foreign_peer(common: &mut Common, host: &Host, theirs: &Offer) -> Result<Self> {
        common.report.outcome = Outcome::Refused;
        common.report.reason = Some(format!(
            "only revocations were swapped: the peer speaks versions {:?} of the protocol and this device {:?}, so update the older",
            theirs.versions, VERSIONS
        ));
        common.outgoing.extend(admission::final_revocations(host)?);
        common.outgoing.push_back(Message::Bye);
        Ok(Self::Refusing(Refusing::listening(None)))
    }

    /// The peer is trusted, and its program is too old for an exchange.
    pub fn with_outdated_peer(common: &mut Common, host: &Host) -> Result<Self> {
        common.outgoing.extend(outdated::messages(host, &common.channel.salt())?);
        (common.report.outcome, common.report.reason) = (Outcome::Refused, Some(OUTDATED.into()));
        Ok(Self::Refusing(Refusing::listening(Some(Hearing::new(true)))))
    }

    pub fn with_unreadable_peer(common: &mut Common, host: &Host) -> Result<Self> {
        unreadable::hand_over_revocations(common, host).map(Self::Refusing)
    }

    /// Breaks once the swap has ended.
    pub fn handle(&mut self, common: &mut Common, host: &Host, message: Message) -> Result<ControlFlow<()>> {
        match (self, message) {
            (Self::Refusing(refusing), Message::Revocation(revocation)) => {
                let heard = refusing.take_final(host, revocation, &mut common.waiting)?;
                common.handed_bytes += heard.useful_bytes as u64;
                common.taken_outside += heard.new;
            }
            (Self::Refusing(refusing), Message::FinalRevocations(words)) => {
                let Heard { reply, new, useful_bytes } = refusing.hear(host, words)?;
                common.handed_bytes += useful_bytes as u64;
                common.outgoing.extend(reply);
                common.taken_outside += new;
                common.allow_stranger(useful_bytes);
            }
            // The refuser has stored all that it was handed, and has asked for the `wanted` revocations.
            (Self::HandingOver(handing), Message::FinalRevocations(FinalRevocations::Want(wanted))) => {
                let Some(turn) = handing.answer(host, &wanted.0)? else {
                    common.outgoing.push_back(Message::Bye);
                    common.report.reason = Some(NOT_TRUSTED.into());
                    return Ok(ControlFlow::Break(()));
                };
                common.outgoing.extend(turn);
            }
            (Self::Refusing(_) | Self::HandingOver(_), _) => {}
            // This side takes each message as it arrives, so none waits to be handled.
            (Self::Listening(_), _) => return Err(Failure::OUT_OF_TURN),
        }
        Ok(ControlFlow::Continue(()))
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Refusing(refusing) => refusing.memory_bytes(),
            Self::HandingOver(handing) => handing.memory_bytes(),
            Self::Listening(listening) => listening.memory_bytes(),
        }
    }
}
