//! The latest facts of the kinds that a person signs and then waits for, so that a schedule can hurry them without
//! reading the log. It is kept in memory only: a device that starts dials its peers anyway.

use crate::fact::{Body, Fact, Key, Role, RosterEdit};
use crate::store::{Position, Subtree};

#[derive(Clone, Default)]
pub(crate) struct LatestDecisions {
    /// An enrollment of an admin or a device, or a change to a roster's members, with its chain.
    pub membership: Option<(Position, Subtree)>,
    /// A revocation of any key, with its author.
    pub revocation: Option<(Position, Key)>,
    /// A fact of either kind that was signed on this device. No other device's fact can hide it.
    pub own: Option<Position>,
}

impl LatestDecisions {
    /// Records that this device has itself signed the facts from `start` on.
    pub(in crate::store) fn claim_from(&mut self, start: Position) {
        let latest = self.membership.as_ref().map(|it| it.0).max(self.revocation.map(|it| it.0));
        self.own = latest.filter(|at| *at >= start).or(self.own);
    }

    pub(in crate::store) fn note(&mut self, fact: &Fact, at: Position, chain: &Subtree) {
        match fact.body() {
            Body::Enrollment(enrollment) if enrollment.role == Role::Subkey => {}
            Body::Enrollment(_) | Body::Unknown { kind: RosterEdit::KIND, .. } => {
                self.membership = Some((at, chain.clone()));
            }
            Body::Revocation(_) => self.revocation = Some((at, fact.author())),
            _ => {}
        }
    }
}
