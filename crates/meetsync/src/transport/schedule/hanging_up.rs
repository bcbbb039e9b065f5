//! Decides when the schedule ends a meeting that it has dialed.
//!
//! A meeting carries only what was held when it began, its agreement has that date, and it takes up a place. So the
//! schedule ends a long meeting once there is later news for its peer, once the peer is due to be asked again, or when
//! another try has no place. The facts that have crossed are kept, and the next meeting goes on from there.

use std::time::Duration;

use itertools::Itertools;

use super::budget::moved_bytes;
use super::entry::DialQueue;
use super::tries::{Stage, Try};
use super::{DAY, Next, Schedule};
use crate::meeting::Report;

const LEAST_PATIENCE: Duration = Duration::from_secs(5);
/// A meeting is left alone for longer if it is slow, which a thief could exploit. So only a listed peer, whose link may
/// be truly slow, keeps others waiting longer than this.
const LONGEST_WAIT_FOR_A_PLACE: Duration = Duration::from_secs(40);
/// A meeting that has moved both this many facts and the bytes below has had time for more than its opening and the
/// news, and for the largest fact.
const USEFUL_FACTS: u64 = 8;
const USEFUL_BYTES: u64 = 128 << 10;

/// How long a meeting is left alone once its peer is admitted. It adapts to the link, so that a slow transfer finishes
/// however often it is hung up on.
#[derive(Clone, Copy)]
pub struct Patience(Duration);

impl Default for Patience {
    fn default() -> Self {
        Self(LEAST_PATIENCE)
    }
}

impl Patience {
    /// While facts cross, it stays within `longest_wait`, so that neither side goes stale.
    pub fn after_hanging_up(self, report: &Report, longest_wait: Duration) -> Self {
        let time = if report.facts_received.saturating_add(report.facts_sent) < USEFUL_FACTS {
            self.0 * 2
        } else if moved_bytes(report) < USEFUL_BYTES {
            longest_wait.min(self.0 * 2)
        } else {
            longest_wait.min(self.0 / 2)
        };
        Self(time.clamp(LEAST_PATIENCE, DAY))
    }
}

impl Schedule {
    /// The meeting of a try [has admitted](crate::Session::is_admitted) its peer. From now on the schedule may ask to
    /// [hang up](Next::HangUp). Without this call, news for that peer waits for as long as the meeting lasts.
    pub fn admitted(&mut self, address: &str) {
        let Some(under_way) = self.dialing.get_mut(address).filter(|it| !it.is_admitted()) else { return };
        under_way.stage = Stage::AdmittedAt(self.clock.uptime());
        if let Some(entry) = self.entries.get_mut(address) {
            entry.has_answered = true;
        }
    }

    /// For a transport that limits its meetings with listed and found peers: whether a try has reached its peer, and
    /// waits for one of those to end. The schedule then hangs up on a long one.
    pub fn set_awaiting_turn(&mut self, address: &str, is_waiting: bool) {
        if let Some(under_way) = self.dialing.get_mut(address).filter(|it| !it.is_admitted()) {
            under_way.stage = if is_waiting { Stage::AwaitingTurn } else { Stage::Opening };
        }
    }

    /// For a radio, which has no time for two meetings with one peer: a try has reached the peer of `other`, which is
    /// under way. If this is true, end that one, since it began before the news that the try brings. Otherwise end the try.
    pub fn replaces(&self, address: &str, other: &Report) -> bool {
        self.dialing.get(address).is_some_and(|under_way| under_way.debt.is_some())
            && Duration::from_millis(other.millis) >= LEAST_PATIENCE
    }

    pub(super) fn hang_up(&mut self, now: Duration) -> Option<Next> {
        let address = self.next_hang_up(now).filter(|(at, _)| *at <= now)?.1.clone();
        self.dialing.get_mut(&address)?.stage = Stage::HungUp;
        if let Some(entry) = self.entries.get_mut(&address).filter(|entry| entry.rumor.is_some()) {
            entry.owe(now);
        }
        Some(Next::HangUp { address })
    }

    pub(super) fn next_hang_up(&self, now: Duration) -> Option<(Duration, &String)> {
        let meetings = self.dialing.iter().filter_map(|(address, under_way)| match under_way.stage {
            Stage::AdmittedAt(at) => Some((under_way.queue, (at, address, under_way))),
            _ => None,
        });
        let ends = meetings.into_group_map().into_iter().flat_map(|(queue, meetings)| {
            let wanted_at = self.place_wanted_at(queue, now);
            meetings.into_iter().map(move |(admitted_at, address, under_way)| {
                let Patience(patience) = under_way.patience;
                let to_renew = self.outdated_at(address, under_way).max(admitted_at + patience);
                let share = match queue {
                    DialQueue::Listed => patience,
                    _ => patience.min(LONGEST_WAIT_FOR_A_PLACE),
                };
                let to_make_way = wanted_at.map_or(Duration::MAX, |at| at.max(admitted_at + share));
                (to_renew.min(to_make_way), admitted_at, address)
            })
        });
        ends.min().map(|(at, _, address)| (at, address))
    }

    /// The time from which the meeting under way is outdated. An address that is merely due or urgent does not count,
    /// since a backlog makes it due, and anyone's announcement makes it urgent.
    fn outdated_at(&self, address: &str, under_way: &Try) -> Duration {
        match self.entries.get(address) {
            Some(entry) if entry.debt.is_some() || entry.rumor.is_some() => Duration::ZERO,
            _ => under_way.began + self.longest_pause,
        }
    }

    /// From when a try needs what the meetings of a queue hold, beyond what those that are ending will free.
    fn place_wanted_at(&self, queue: DialQueue, now: Duration) -> Option<Duration> {
        let at_stage = |stage| self.dialing.values().filter(move |under_way| under_way.stage == stage);
        let freed_turns = at_stage(Stage::HungUp).filter(|under_way| !under_way.queue.is_radio()).count();
        if !queue.is_radio() && at_stage(Stage::AwaitingTurn).count() > freed_turns {
            return Some(Duration::ZERO);
        }
        if queue.always_has_room_for_debts() || self.busy()[&queue] < queue.places() {
            return None;
        }
        let wanted = self.idle(now).filter(|(.., entry)| entry.queue() == queue).map(|(due, _, entry)| {
            if entry.may_lack_revocations() { due } else { due.max(self.budget.owed_at(entry)) }
        });
        wanted.sorted().nth(at_stage(Stage::HungUp).filter(|under_way| under_way.queue == queue).count())
    }
}
