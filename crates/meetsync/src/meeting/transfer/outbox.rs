//! The facts that the peer is to get, from being queued until they are acknowledged.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use super::packing::{Packer, Style};
use super::window::Window;
use super::{Recent, group, order};
use crate::meeting::list::MAX_LIST;
use crate::meeting::message::Message;
use crate::meeting::{Failure, Host, Result};
use crate::store::{Link, Position, Record, View};

/// An honest peer asks for far less at a time.
const MAX_QUEUED: usize = 64 * 1024;
const MAX_GROUPS_PER_MESSAGE: usize = 512;
/// So many facts are worth any number of bytes to get across at once. More are not.
const FEW: usize = 4;

/// How well the sender knows what the peer lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Knowledge {
    /// Whatever is not queued, the peer has.
    Exact,
    /// These facts are a slice of a larger backlog.
    Partial,
}

#[derive(Default)]
pub struct Outbox {
    urgent: VecDeque<Position>,
    urgent_is_sorted: bool,
    retries: VecDeque<Attempt>,
    batches: VecDeque<Batch>,
    queued: HashSet<Position>,
    sent: Recent<Position>,
    /// The peer seems to lack what arrived here from this position on.
    behind_from: Option<Position>,
    oldest_urgent: Option<Position>,
    unacknowledged: VecDeque<Parcel>,
    window: Window,
    /// Facts sent, and bytes of them acknowledged.
    pub facts: u64,
    pub bytes: u64,
    /// The peer has declined some.
    pub declined: bool,
}

struct Batch {
    positions: VecDeque<Position>,
    is_sorted: bool,
    /// The peer asked for it, and is told when it has all been sent.
    was_requested: bool,
}

/// One go at getting a fact across.
struct Attempt {
    lead: Position,
    /// What went with it so far. Those facts will not be sent on their own any more.
    members: Vec<Position>,
    detail: Detail,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Detail {
    /// With what the peer is thought to lack. An urgent one that fails has no time for half measures.
    Guess {
        urgent: bool,
    },
    /// With the enrollment that it revokes, or else the one that it was signed under.
    Named,
    Whole,
}

struct Parcel {
    attempts: Vec<Attempt>,
    bytes: usize,
    sent_at: Duration,
}

impl Outbox {
    /// Queues facts ahead of all others.
    pub fn push_urgent(&mut self, positions: impl IntoIterator<Item = Position>) -> Result<()> {
        for at in positions {
            self.urgent.push_back(at);
            self.urgent_is_sorted = false;
            self.oldest_urgent = Some(self.oldest_urgent.map_or(at, |oldest| oldest.min(at)));
        }
        self.check_size()
    }

    pub fn push(
        &mut self,
        positions: Vec<Position>,
        knowledge: Knowledge,
        was_requested: bool,
    ) -> Result<()> {
        if positions.is_empty() && !was_requested {
            return Ok(());
        }
        if knowledge == Knowledge::Partial {
            self.behind_from = self.behind_from.into_iter().chain(positions.iter().copied()).min();
        }
        let positions =
            positions.into_iter().filter(|at| !self.sent.contains(at) && self.queued.insert(*at)).collect();
        self.batches.push_back(Batch { positions, is_sorted: false, was_requested });
        self.check_size()
    }

    /// How many facts have yet to leave.
    pub fn backlog(&self) -> usize {
        self.urgent.len() + self.queued.len()
    }

    /// Whether the peer has answered for everything.
    pub fn is_settled(&self) -> bool {
        self.urgent.is_empty()
            && self.batches.is_empty()
            && self.retries.is_empty()
            && self.unacknowledged.is_empty()
    }

    pub fn acknowledge(&mut self, host: &Host, messages: u32, again: &[u32], declined: bool) -> Result<()> {
        self.declined |= declined;
        // A peer that has asked for everything twice over is not catching up, and earns no more time.
        let is_useful = self.facts <= 2 * host.ledger.store().view()?.len() + 1024;
        let can_splurge = again.len() <= FEW;
        let mut again = again.iter().copied().peekable();
        let mut index = 0;
        for _ in 0..messages {
            let parcel =
                self.unacknowledged.pop_front().ok_or(Failure::Protocol("it acknowledged too much"))?;
            self.window.acknowledged(parcel.bytes, parcel.sent_at, host.now);
            self.bytes += if is_useful { parcel.bytes as u64 } else { 0 };
            for attempt in parcel.attempts {
                if again.next_if_eq(&index).is_some() {
                    self.retry(attempt, can_splurge)?;
                }
                index += 1;
            }
        }
        again.next().map_or(Ok(()), |_| Err(Failure::Protocol("it asked again for what was never sent")))
    }

    /// Retries and urgent facts. They do not wait for the window unless there are many.
    pub fn next_urgent(&mut self, host: &Host) -> Result<Option<Message>> {
        const ALWAYS_IN_FLIGHT: usize = 8;
        let is_empty = self.retries.is_empty() && self.urgent.is_empty();
        if is_empty || (!self.has_room() && self.unacknowledged.len() >= ALWAYS_IN_FLIGHT) {
            return Ok(None);
        }
        if !self.retries.is_empty() {
            return self.pack(host, true, |outbox| outbox.retries.pop_front());
        }
        if !std::mem::replace(&mut self.urgent_is_sorted, true) {
            // What is beyond its share is left for the round, which finds it again.
            let is_missing = |at| self.oldest_urgent.is_some_and(|oldest| at >= oldest);
            let [first, _] =
                order::sorted(&host.ledger.trust()?, std::mem::take(&mut self.urgent).into(), is_missing)?;
            self.urgent = first.into();
        }
        self.pack(host, false, |outbox| first_unsent(&mut outbox.urgent, &outbox.sent, true))
    }

    /// Works on the oldest batch of the other facts, and says whether there was one and room for it.
    /// It may have nothing to send, if all that was left of it went along with earlier facts.
    pub fn next(&mut self, host: &Host, outgoing: &mut Vec<Message>) -> Result<bool> {
        let has_room = self.has_room();
        let Some(batch) = self.batches.front_mut().filter(|_| has_room) else { return Ok(false) };
        if !std::mem::replace(&mut batch.is_sorted, true) {
            let unsorted = std::mem::take(&mut batch.positions).into();
            let sorted = order::sorted(&host.ledger.trust()?, unsorted, |at| self.queued.contains(&at))?;
            batch.positions = sorted.concat().into();
        }
        outgoing.extend(self.pack(host, false, |outbox| {
            first_unsent(&mut outbox.batches.front_mut()?.positions, &outbox.sent, false)
        })?);
        let finished = self.batches.pop_front_if(|batch| batch.positions.is_empty());
        outgoing.extend(finished.filter(|batch| batch.was_requested).map(|_| Message::Served));
        Ok(true)
    }

    /// The peer must be able to ask for all that is in flight again, in one list.
    fn has_room(&self) -> bool {
        let in_flight: usize = self.unacknowledged.iter().map(|parcel| parcel.attempts.len()).sum();
        self.window.is_open() && in_flight + 2 * MAX_GROUPS_PER_MESSAGE <= MAX_LIST
    }

    fn retry(&mut self, attempt: Attempt, can_splurge: bool) -> Result<()> {
        let detail = match attempt.detail {
            Detail::Guess { urgent } if !(urgent && can_splurge) => Detail::Named,
            Detail::Guess { .. } | Detail::Named => Detail::Whole,
            Detail::Whole => return Err(Failure::Protocol("it will not take a valid fact")),
        };
        self.retries.push_back(Attempt { detail, ..attempt });
        Ok(())
    }

    /// Fills one message with the attempts that `next` gives.
    fn pack(
        &mut self,
        host: &Host,
        retry: bool,
        next: impl Fn(&mut Self) -> Option<Attempt>,
    ) -> Result<Option<Message>> {
        let view = host.ledger.store().view()?;
        let mut parcel = Parcel { attempts: Vec::new(), bytes: 0, sent_at: host.now };
        let mut packer = Packer::new(&view);
        while packer.bytes.len() < self.window.message_bytes()
            && parcel.attempts.len() < MAX_GROUPS_PER_MESSAGE
            && let Some(mut attempt) = next(self)
        {
            let group = self.gather(&view, &attempt)?;
            let earlier =
                std::mem::replace(&mut attempt.members, group.iter().map(|record| record.at).collect());
            // A key's revocation goes along with its enrollment, and another may have taken its place since the
            // last attempt. The first still counts as sent, so the round would close without it.
            for at in earlier.into_iter().filter(|at| !attempt.members.contains(at)) {
                self.sent.remove(&at);
                self.urgent.push_back(at);
            }
            for at in &attempt.members {
                self.facts += u64::from(!self.sent.contains(at));
                self.queued.remove(at);
                self.sent.insert(*at);
            }
            let style = match attempt.detail {
                Detail::Guess { .. } => Style::Brief(&|at| at == attempt.lead || self.queued.contains(&at)),
                Detail::Named => Style::Plain,
                Detail::Whole => Style::Raw,
            };
            packer.group(&group.iter().map(|record| &record.fact).collect::<Vec<_>>(), &style)?;
            parcel.attempts.push(attempt);
        }
        if parcel.attempts.is_empty() {
            return Ok(None);
        }
        parcel.bytes = packer.bytes.len();
        self.window.sent(parcel.bytes);
        self.unacknowledged.push_back(parcel);
        Ok(Some(Message::Facts { groups: packer.bytes.into(), retry }))
    }

    fn gather(&self, view: &View, attempt: &Attempt) -> Result<Vec<Record>> {
        let is_needed = |by: &Record, link: &Link| {
            let revoked = by.fact.as_revocation().map(|revocation| revocation.enrollment);
            let is_known_missing = self.queued.contains(&link.at) || attempt.members.contains(&link.at);
            is_known_missing
                || match attempt.detail {
                    Detail::Guess { urgent } => {
                        let behind_from = if urgent { self.urgently_behind_from() } else { self.behind_from };
                        let is_recent = behind_from.is_some_and(|from| link.at >= from);
                        revoked == Some(link.fact.id()) && is_recent && !self.sent.contains(&link.at)
                    }
                    Detail::Named => {
                        revoked.unwrap_or(by.fact.via()) == link.fact.id() && by.at == attempt.lead
                    }
                    Detail::Whole => true,
                }
        };
        Ok(group::around(view, view.read(attempt.lead)?, is_needed)?)
    }

    /// A peer that lacks a revocation may well lack what arrived just before it. For a few, the bytes of that
    /// guess cost less than the round trip that it may save.
    fn urgently_behind_from(&self) -> Option<Position> {
        const ONE_MEETINGS_WORTH: Position = 128 << 10;
        let doubt = if self.urgent.len() < FEW { ONE_MEETINGS_WORTH } else { 0 };
        self.oldest_urgent.map(|at| at.saturating_sub(doubt))
    }

    fn check_size(&self) -> Result<()> {
        let is_modest = self.backlog() <= MAX_QUEUED && self.batches.len() <= MAX_LIST;
        if is_modest { Ok(()) } else { Err(Failure::Protocol("it asks for too much at once")) }
    }
}

fn first_unsent(
    positions: &mut VecDeque<Position>,
    sent: &Recent<Position>,
    urgent: bool,
) -> Option<Attempt> {
    let lead = std::iter::from_fn(|| positions.pop_front()).find(|at| !sent.contains(at))?;
    Some(Attempt { lead, members: Vec::new(), detail: Detail::Guess { urgent } })
}
