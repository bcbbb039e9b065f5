//! A try that is under way, and how it can end.

use std::time::Duration;

use super::Attempt;
use super::budget::{Payment, moved_bytes};
use super::debt::Debt;
use super::entry::DialQueue;
use super::hanging_up::Patience;
use crate::meeting::{Fault, Obstacle, Outcome, Report};

pub struct Try {
    pub queue: DialQueue,
    pub payment: Payment,
    pub began: Duration,
    pub stage: Stage,
    pub patience: Patience,
    /// The debt that the address had when the try began. Any debt in its entry has arisen since.
    pub debt: Option<Debt>,
    pub was_urgent: bool,
    pub tells_rumor: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// The transport's and the meeting's own timeouts end this.
    Opening,
    AwaitingTurn,
    AdmittedAt(Duration),
    HungUp,
}

impl Try {
    pub fn is_admitted(&self) -> bool {
        matches!(self.stage, Stage::AdmittedAt(_) | Stage::HungUp)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    NoConnection,
    /// The try broke before a key was proved.
    Unproved,
    /// It ended early, or left something out, for a reason that may have passed.
    Broken,
    /// The schedule asked to hang up.
    HungUp,
    AtByteLimit,
    /// It is reported as cut although the link held, as when a disk is full. Another meeting may well end the same way.
    Hindered,
    /// It ran to its end. A meeting is also called partial if it is cut while only a flood is left.
    Finished,
}

impl Ending {
    pub fn of(report: Option<&Report>, under_way: Option<&Try>) -> Self {
        let Some(report) = report else { return Self::NoConnection };
        match report.fault {
            _ if matches!(report.outcome, Outcome::Complete | Outcome::Refused) => Self::Finished,
            _ if under_way.is_some_and(|it| it.payment.is_used_up_by(report)) => Self::AtByteLimit,
            _ if report.peer.is_none() => Self::Unproved,
            _ if under_way.is_some_and(|it| it.stage == Stage::HungUp) => Self::HungUp,
            None if report.obstacle == Some(Obstacle::Changes) => Self::Broken,
            // A thief's heads can be left in every meeting, so only one that has gained something is followed up.
            None if report.obstacle == Some(Obstacle::RostersLeft) && report.facts_received > 0 => {
                Self::Broken
            }
            None if report.outcome == Outcome::Partial => Self::Finished,
            None | Some(Fault::Disk) => Self::Hindered,
            Some(Fault::Link | Fault::Peer | Fault::Limit) => Self::Broken,
        }
    }

    pub fn attempt(self, report: Option<&Report>) -> Attempt {
        let Some(report) = report else { return Attempt::Unreachable };
        match (report.outcome, self) {
            (Outcome::Refused, _) => Attempt::Refused,
            _ if report.facts_received > 0 => Attempt::News,
            // A peer that will not take what is sent, as when a subtree is full, must not keep the pauses short.
            (Outcome::Partial, Self::Finished) | (_, Self::Hindered) => Attempt::NothingNew,
            _ if report.facts_sent > 0 => Attempt::News,
            (Outcome::Partial, _) | (_, Self::Finished | Self::HungUp) => Attempt::NothingNew,
            _ => Attempt::Unreachable,
        }
    }
}

/// Whether a meeting has moved so many facts that its opening was a small part of it. A thief who sends that much for
/// each try could as well keep one meeting open.
pub fn was_worth_its_opening(report: &Report) -> bool {
    const LEAST_FACTS: u64 = 8;
    const LEAST_BYTES: u64 = 16 << 10;
    report.facts_received.saturating_add(report.facts_sent) >= LEAST_FACTS
        && moved_bytes(report) >= LEAST_BYTES
}

/// Whether a meeting has compared all that this device keeps.
pub fn has_compared_all(report: &Report) -> bool {
    report.outcome == Outcome::Complete || report.obstacle == Some(Obstacle::KeepsLess)
}
