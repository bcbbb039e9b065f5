//! Reading the enrollments of admins and devices from the roots down, so that a thief's cannot crowd out the others.

use std::collections::{HashSet, VecDeque};

use itertools::Itertools;
use meetsync::Error;
use meetsync::fact::{Enrollment, Role, Scope};

use super::Inspector;

/// A sponsor with more enrollments waits for its next turn.
const READ_PER_TURN: usize = 1024;

pub trait Visitor {
    fn visit(&mut self, enrollment: &Enrollment) -> Result<(), Error>;

    /// Whether an admin of this scope may have enrolled a key that is still wanted.
    fn wants_below(&self, scope: &Scope) -> bool;
}

pub fn overlap(one: &Scope, other: &Scope) -> bool {
    one.holds(other) || other.holds(one)
}

impl Inspector<'_> {
    /// Reads below revoked and cut-off admins last. It is false if it had to stop, after about `max_read` enrollments.
    pub(super) fn walk(&self, visitor: &mut impl Visitor, max_read: usize) -> Result<bool, Error> {
        let mut trusted = VecDeque::from_iter(self.roots().iter().map(|root| (Scope::ALL, *root, None)));
        let (mut fallen, mut begun, mut read) = (VecDeque::new(), HashSet::new(), 0);
        while let Some((scope, sponsor, since)) = trusted.pop_front().or_else(|| fallen.pop_front()) {
            // An admin has a first turn for each of its enrollments. One that is taken reads for them all.
            if since.is_none() && !(visitor.wants_below(&scope) && begun.insert(sponsor)) {
                continue;
            }
            if read >= max_read {
                return Ok(false);
            }
            let enrolled = self.trust.view().members_enrolled_by(&sponsor, since.unwrap_or(0))?;
            let mut records: Vec<_> = enrolled.take(READ_PER_TURN + 1).try_collect()?;
            let mut turns =
                Vec::from_iter(records.get(READ_PER_TURN).map(|next| (scope, sponsor, Some(next.at))));
            records.truncate(READ_PER_TURN);
            read += records.len();
            for one in records.iter().filter_map(|record| record.fact.as_enrollment()) {
                visitor.visit(one)?;
                if one.role == Role::Admin && !begun.contains(&one.key) && visitor.wants_below(&one.scope) {
                    turns.push((one.scope.clone(), one.key, None));
                }
            }
            // In the order of a list, so that its page fills early.
            turns.sort_by(|one, other| one.0.cmp(&other.0));
            for turn in turns {
                if self.trust.looks_trusted(&turn.1)? { &mut trusted } else { &mut fallen }.push_back(turn);
            }
        }
        Ok(true)
    }
}
