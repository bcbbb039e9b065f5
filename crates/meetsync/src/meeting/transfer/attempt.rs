//! One go at getting a fact across, and guessing what the peer needs along with it.

use std::collections::HashSet;

use super::packing::{Packer, Style};
use super::{Recent, group, room_of};
use crate::fact::Fact;
use crate::meeting::message::Fault;
use crate::meeting::{Failure, Result};
use crate::store::{Link, Position, Record, View};
use crate::trust::Trust;

pub struct Attempt {
    /// That of the first go, in the outbox's sequence.
    pub serial: u64,
    lead: Position,
    /// What went with it so far. Those facts will not be sent on their own any more.
    members: Vec<Position>,
    detail: Detail,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// With what the peer is thought to lack, and if so, with the enrollment that it revokes.
    Guess { with_target: bool },
    /// Counting on no earlier roster, and if so, with the enrollment that it revokes, or else that of its author.
    Plain { with_names: bool },
    /// Raw, and with all that it names.
    Whole,
}

/// What the peer is known or thought to hold.
#[derive(Default)]
pub struct PeerHoldings {
    /// The facts that are queued, and so known to be missing.
    pub missing: HashSet<Position>,
    sent: Recent<Position>,
    /// The peer lacked an enrollment that came here at this position, so it may lack those that came later.
    behind_from: Option<Position>,
    pub facts_sent: u64,
    /// How often something that counted as sent turned out not to have been taken.
    pub losses: u64,
}

impl Attempt {
    pub fn new(serial: u64, lead: &Record, detail: Detail) -> Self {
        Self { serial, lead: lead.at, members: Vec::new(), detail }
    }

    pub fn facts(&self, view: &View) -> Result<Vec<Fact>> {
        self.members.iter().map(|at| Ok(view.read(*at)?.fact)).collect()
    }

    pub fn room(&self) -> usize {
        2 * size_of::<Self>() + size_of_val(&self.members[..])
    }

    pub fn lead(&self) -> Position {
        self.lead
    }
}

impl PeerHoldings {
    pub fn room(&self) -> usize {
        room_of(&self.missing) + self.sent.room()
    }

    pub fn was_sent(&self, at: Position) -> bool {
        self.sent.contains(&at)
    }

    /// Packs the group of an attempt, whose lead is `lead`.
    pub fn pack(
        &mut self,
        trust: &Trust,
        packer: &mut Packer,
        attempt: &mut Attempt,
        lead: Record,
    ) -> Result<()> {
        let group = group::around(trust, lead, |by, link| self.needs(attempt, by, link))?;
        // A key's revocation goes along with its enrollment, and another may have taken its place since the last
        // attempt. Then the first has not crossed, and whatever counted on it must not be agreed.
        for at in attempt.members.iter().filter(|at| group.iter().all(|record| record.at != **at)) {
            self.sent.remove(at);
            self.losses += 1;
        }
        attempt.members = group.iter().map(|record| record.at).collect();
        for at in &attempt.members {
            self.facts_sent += u64::from(!self.was_sent(*at));
            self.sent.insert(*at);
        }
        let is_unsent = |at| at == attempt.lead || (self.missing.contains(&at) && !self.was_sent(at));
        let style = match attempt.detail {
            Detail::Guess { .. } => Style::Brief(&is_unsent),
            Detail::Plain { .. } => Style::Plain,
            Detail::Whole => Style::Raw,
        };
        Ok(packer.group(&group.iter().map(|record| &record.fact).collect::<Vec<&Fact>>(), &style)?)
    }

    /// None of an attempt's facts have crossed, and it is not made again.
    pub fn give_up(&mut self, attempt: &Attempt) {
        for at in &attempt.members {
            self.losses += u64::from(self.was_sent(*at));
            self.sent.remove(at);
        }
    }

    /// The next attempt after one that failed, if there is to be one.
    pub fn after(&mut self, view: &View, failed: Attempt, fault: Fault) -> Result<Option<Attempt>> {
        let detail = match (fault, failed.detail) {
            (Fault::Declined, _) => {
                self.give_up(&failed);
                return Ok(None);
            }
            (_, Detail::Whole) => return Err(Failure::Protocol("it will not take a valid fact")),
            (_, Detail::Plain { .. }) => Detail::Whole,
            (Fault::Garbled, Detail::Guess { .. }) => Detail::Plain { with_names: false },
            (Fault::Missing, Detail::Guess { .. }) => {
                let mut newest = None;
                for id in view.read(failed.lead)?.fact.names() {
                    newest = newest.max(view.named_link(&id)?.map(|link| link.at));
                }
                self.behind_from = self.behind_from.into_iter().chain(newest).min();
                Detail::Plain { with_names: true }
            }
        };
        Ok(Some(Attempt { detail, ..failed }))
    }

    /// Whether `link`, which the fact `by` names, should go along.
    fn needs(&self, attempt: &Attempt, by: &Record, link: &Link) -> bool {
        let revoked = by.fact.as_revocation().filter(|_| by.at == attempt.lead).map(|body| body.enrollment);
        let is_target = revoked == Some(link.fact.id());
        let seems_missing =
            self.missing.contains(&link.at) || self.behind_from.is_some_and(|from| link.at >= from);
        attempt.members.contains(&link.at)
            || match attempt.detail {
                Detail::Whole => true,
                Detail::Plain { with_names: true }
                    if by.at == attempt.lead && revoked.unwrap_or(by.fact.via()) == link.fact.id() =>
                {
                    true
                }
                Detail::Guess { with_target: true } if is_target => !self.was_sent(link.at),
                _ => seems_missing && !self.was_sent(link.at),
            }
    }
}
