//! **Runs**: messages of facts that follow each other at once, and share one commit.
//! `journal/decisions/commit-by-runs.md` has the reasons.
//!
//! A radio brings some twenty facts at a time, and a commit costs more than they do. So the sender says where a run
//! begins and ends, and the receiver leaves its facts unread meanwhile. To the rest of the meeting that is a slow worker.
//! The sender's window stays as small as before, since the receiver says what has arrived.
//!
//! Only facts ever wait for a run, and urgent ones do not.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fact::{Fact, Scope};
use crate::meeting::limits::{LONGEST_RUN, RUN_BYTES};
use crate::meeting::message::Message;
use crate::meeting::{Host, Result};
use crate::store::Subtree;

pub const NUMBER: u8 = 83;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunMessage {
    /// More facts will follow the next ones at once.
    Begin,
    /// Nothing should wait for more.
    End,
    /// So many of the messages that are to be acknowledged have arrived in this meeting. They need not be durable.
    Arrived(u64),
}

/// The sender's end.
#[derive(Default)]
pub struct SentRun {
    has_begun: bool,
    /// Something has been packed since the last flight that must not wait.
    pub has_urgent: bool,
    /// The teams of the two devices, once a fact has been packed.
    own_teams: Option<Vec<Scope>>,
}

impl SentRun {
    pub fn note_peer(&mut self, host: &Host, peer: &Subtree) -> Result<()> {
        if self.own_teams.is_none() {
            let (trust, mut teams) = (host.ledger.trust()?, Vec::new());
            for key in [&host.link_key.owner()].into_iter().chain(peer.last()) {
                teams.extend(trust.own_teams(key)?.into_iter().map(|grant| grant.scope));
            }
            self.own_teams = Some(teams);
        }
        Ok(())
    }

    /// Whether it is a roster or an enrollment of one of the two devices' teams.
    pub fn is_of_own_team(&self, fact: &Fact) -> bool {
        let team = fact.as_roster().map(|roster| &roster.team).or(fact.as_enrollment().map(|it| &it.scope));
        team.zip(self.own_teams.as_ref()).is_some_and(|(team, own)| own.contains(team))
    }

    /// Adds the beginning or the end of a run to a `flight` of messages.
    pub fn mark(&mut self, flight: &mut Vec<Message>, has_more: bool) {
        let goes_on = !std::mem::take(&mut self.has_urgent) && has_more;
        if self.has_begun && !goes_on {
            self.has_begun = false;
            flight.push(Message::Run(RunMessage::End));
        } else if !self.has_begun
            && goes_on
            && let Some(first) = flight.iter().position(|message| matches!(message, Message::Facts(_)))
        {
            self.has_begun = true;
            flight.insert(first, Message::Run(RunMessage::Begin));
        }
    }
}

/// The receiver's end.
#[derive(Default)]
pub struct ReceivedRun {
    /// The peer has begun a run, and not ended it.
    pub is_open: bool,
    /// The messages of facts that wait, and their size.
    messages: usize,
    bytes: usize,
    /// When they have waited long enough.
    due_at: Option<Duration>,
    /// Something has come behind them that must not wait.
    is_awaited: bool,
}

impl ReceivedRun {
    pub fn note_facts(&mut self, bytes: usize, now: Duration) {
        (self.messages, self.bytes) = (self.messages + 1, self.bytes + bytes);
        self.due_at.get_or_insert(now + LONGEST_RUN);
        self.is_awaited |= !self.is_open || self.bytes >= RUN_BYTES;
    }

    pub fn end(&mut self) {
        self.is_open = false;
        self.stop_waiting();
    }

    /// The facts that have arrived so far are needed now.
    pub fn stop_waiting(&mut self) {
        self.is_awaited |= self.messages > 0;
    }

    /// Whether nothing has asked for those facts so far.
    pub fn may_wait(&self) -> bool {
        !self.is_awaited
    }

    /// None of them waits any more.
    pub fn forget(&mut self) {
        *self = Self { is_open: self.is_open, ..Self::default() };
    }

    /// Whether the facts that have arrived may wait for more. If not, the next ones begin to wait anew.
    pub fn goes_on(&mut self, now: Duration) -> bool {
        let goes_on = !self.is_awaited && self.due_at.is_some_and(|due_at| now < due_at);
        if !goes_on {
            self.forget();
        }
        goes_on
    }

    pub fn messages(&self) -> usize {
        self.messages
    }

    pub fn due_at(&self) -> Option<Duration> {
        self.due_at
    }
}
