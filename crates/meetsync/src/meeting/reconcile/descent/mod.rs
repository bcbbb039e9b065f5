//! Working off a large difference: divide it down the tree of lanes until each slice is easy, and move that.
//!
//! Both sides answer from their stores as they are at the moment, so nothing is carried from one slice to the
//! next and a cut loses nothing. Nothing here proves anything either: the round that follows does.

mod division;
mod goal;
mod slice;

use std::collections::{BinaryHeap, VecDeque};

use super::requests::Requests;
use super::round::Round;
use crate::meeting::flood::{LEAST_FLOOD, Suspicion};
use crate::meeting::list::{MAX_LIST, Short};
use crate::meeting::message::Message;
use crate::meeting::sets::{Aside, Difference, Gauge, Selection};
use crate::meeting::table::Table;
use crate::meeting::transfer::Knowledge;
use crate::meeting::{Failure, Host, Result};
use crate::store::sums::{Sketch, Sum};
use crate::store::{Path, Position, Section};
use division::Survey;
pub use goal::{Budget, Goal};
use slice::{Method, Size, Slice};

const MAX_QUESTIONS_IN_FLIGHT: usize = 12;
/// An honest tree, taken smallest lane first, never has this many slices waiting.
const MAX_WAITING_SLICES: usize = 16 * 1024;

pub struct Descent {
    goal: Goal,
    aside: Aside,
    waiting: BinaryHeap<Slice>,
    asked: VecDeque<Slice>,
    found: Vec<Path>,
}

impl Descent {
    pub fn of_backlog(round: &Round, theirs: &[Gauge; 3], goal: Goal) -> Result<Self> {
        let mut descent = Self::new(round, goal);
        // A device that has not caught up answers nothing, and revocations come with their enrollments.
        let mut order = Section::ALL;
        if descent.goal.is_first_catch_up() {
            order.swap(1, 2);
        }
        for (rank, section) in order.into_iter().enumerate() {
            let selection = Selection::section(section);
            let size = Size::of(
                &selection.gauge(&round.view, &round.aside, Gauge::ROUGH)?,
                &theirs[section as usize],
            );
            let method = if descent.goal.is_careful() || size.backlog >= LEAST_FLOOD {
                Method::Divide
            } else {
                size.method(true)
            };
            if size.backlog > 0 || descent.goal.is_careful() {
                descent.waiting.push(Slice::new(selection, section, rank, size, method));
            }
        }
        Ok(descent)
    }

    pub fn of_floods<'a>(
        round: &Round,
        floods: impl Iterator<Item = &'a (Path, Gauge)>,
        goal: Goal,
    ) -> Result<Self> {
        let mut descent = Self::new(round, goal);
        for (path, theirs) in floods {
            let size = Size::of(&Gauge::under(&round.view, path)?, theirs);
            for (rank, section) in Section::ALL.into_iter().enumerate() {
                let selection = Selection::new(&[section], path.clone(), true);
                let slice = Slice::new(selection, section, rank, size, Method::Divide);
                descent.waiting.push(Slice { suspicion: Suspicion::Cleared, ..slice });
            }
        }
        Ok(descent)
    }

    fn new(round: &Round, goal: Goal) -> Self {
        Self {
            goal,
            aside: round.aside.clone(),
            waiting: BinaryHeap::new(),
            asked: VecDeque::new(),
            found: Vec::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.waiting.is_empty() && self.asked.is_empty()
    }

    pub fn found_floods(&self) -> bool {
        !self.found.is_empty()
    }

    /// The floods that it found, if it was looking.
    pub fn into_floods(self) -> Option<Vec<Path>> {
        (!self.goal.is_floods()).then_some(self.found)
    }

    /// Asks about more slices, as long as the link would otherwise run dry.
    pub fn advance(&mut self, host: &Host, table: &mut Table, requests: &mut Requests) -> Result<()> {
        self.drop_what_may_not_cross(host, table)?;
        // A fast link needs thousands of facts in hand. On a slow one, their cells would be sent in vain.
        let enough = ((table.inbox.facts + table.outbox.facts) / 8).clamp(400, 2 * MAX_LIST as u64);
        while self.asked.len() < MAX_QUESTIONS_IN_FLIGHT
            && let Some(next) = self.waiting.peek()
            && (next.is_scout()
                || self.is_due(next, enough, requests.outstanding(table) + table.outbox.backlog() as u64))
            && let Some(slice) = self.waiting.pop()
        {
            self.ask(host, table, requests, slice)?;
        }
        Ok(())
    }

    /// Whether it is time for `next`, with so many facts known to be `in_hand`.
    fn is_due(&self, next: &Slice, enough: u64, in_hand: u64) -> bool {
        let (dividing, moving): (Vec<&Slice>, Vec<_>) =
            self.asked.iter().partition(|asked| asked.method == Method::Divide);
        // What a division brings may have to go first.
        let may_precede =
            |asked: &&Slice| asked.priority.rank < next.priority.rank || next.method == Method::Divide;
        in_hand + moving.iter().map(|slice| slice.size.backlog).sum::<u64>() < enough
            && !dividing.iter().any(may_precede)
    }

    pub fn handle(
        &mut self,
        host: &Host,
        table: &mut Table,
        requests: &mut Requests,
        answer: Message,
    ) -> Result<()> {
        let slice = self.asked.pop_front().ok_or(Failure::OUT_OF_TURN)?;
        let view = host.ledger.store().view()?;
        let (mine, theirs) = match (slice.method, answer) {
            (Method::Divide, Message::Parts { parts, coarse }) => {
                return self.divide(
                    &host.ledger.trust_at(view),
                    &table.salt,
                    &slice,
                    Survey { parts: parts.0, coarse },
                );
            }
            (Method::Sketch, Message::Cells(cells)) => {
                let sketch = Sketch::from_bytes(&cells).ok_or(Failure::Protocol("a sketch is malformed"))?;
                let Some(difference) = Difference::decode(&view, &slice.selection, &self.aside, &sketch)?
                else {
                    self.retry(slice);
                    return Ok(());
                };
                (difference.positions(), difference.theirs)
            }
            (Method::List, Message::Ids(ids)) => {
                let (mine, theirs) = slice.selection.compare(&view, &self.aside, &ids.0)?;
                (mine, theirs.iter().map(|id| id.short().to_be_bytes()).collect())
            }
            (Method::Swap, Message::Ids(lacking)) => {
                let held = lacking.0.iter().filter_map(|id| view.get(id).transpose());
                (held.map(|record| Ok(record?.at)).collect::<Result<_>>()?, Vec::new())
            }
            _ => return Err(Failure::OUT_OF_TURN),
        };
        self.send_and_want(table, requests, mine, theirs)
    }

    fn drop_what_may_not_cross(&mut self, host: &Host, table: &Table) -> Result<()> {
        let (take, give) = self.goal.is_open(host.now);
        let (take, give) = (take && !table.inbox.declined, give && !table.outbox.declined);
        if self.found_floods() && !self.waiting.iter().chain(&self.asked).any(Slice::is_scout) {
            // Without the floods the rest is likely small, and a new round finds it soonest.
            self.waiting.clear();
        }
        if !take || !give {
            self.waiting.retain(|slice| {
                (take && slice.size.theirs * 2 > slice.size.mine)
                    || (give && slice.size.mine * 2 > slice.size.theirs)
            });
        }
        if self.waiting.len() > MAX_WAITING_SLICES {
            return Err(Failure::Protocol("its store divides without end"));
        }
        Ok(())
    }

    fn ask(&mut self, host: &Host, table: &mut Table, requests: &mut Requests, slice: Slice) -> Result<()> {
        let trust = host.ledger.trust()?;
        let selection = slice.selection.clone();
        let path = selection.first_path();
        if self.goal.is_floods() && self.aside.live(&trust)?.iter().all(|flood| !flood.holds(&path)) {
            return Ok(());
        }
        let question = match slice.method {
            Method::Divide => {
                let coarse = selection.children(trust.view())?.is_none();
                Message::Survey { selection, coarse, careful: self.goal.is_careful() }
            }
            Method::Sketch => Message::Slice { selection, cells: slice.cells as u16 },
            Method::List => Message::ListIds(selection),
            Method::Swap => {
                let have = selection.list(trust.view(), &self.aside, MAX_LIST)?;
                // What came along with earlier slices may have left little to ask for.
                if have.len() as u64 > 2 * slice.size.mine + 64 {
                    self.divide_each(&slice);
                    return Ok(());
                }
                let most = self.goal.take(slice.size.backlog).min(2 * MAX_LIST as u64);
                requests.expect(table, slice.size.backlog);
                Message::Swap {
                    selection,
                    have: have.into_iter().map(|(id, _)| id).collect(),
                    most: most as u16,
                }
            }
        };
        table.outgoing.push(question);
        self.asked.push_back(slice);
        Ok(())
    }

    /// A sketch failed: the estimate was low, or it is jammed. Try a larger one once, then go further down.
    fn retry(&mut self, slice: Slice) {
        if !slice.is_retry && slice.cells < Sketch::MAX_CELLS {
            let cells = (slice.cells * 2 + 32).min(Sketch::MAX_CELLS);
            return self.waiting.push(Slice { cells, is_retry: true, ..slice });
        }
        let method = slice.size.method(false);
        if method != Method::Divide {
            return self.waiting.push(Slice { method, ..slice });
        }
        self.divide_each(&slice);
    }

    fn divide_each(&mut self, slice: &Slice) {
        let single = |selection| Slice { selection, method: Method::Divide, ..slice.clone() };
        self.waiting.extend(slice.selection.singles().map(single));
    }

    fn send_and_want(
        &mut self,
        table: &mut Table,
        requests: &mut Requests,
        mut mine: Vec<Position>,
        mut theirs: Vec<Short>,
    ) -> Result<()> {
        mine.truncate(self.goal.give(mine.len() as u64).try_into().unwrap_or(usize::MAX));
        theirs.truncate(self.goal.take(theirs.len() as u64).try_into().unwrap_or(usize::MAX));
        requests.want(table, theirs);
        table.outbox.push(mine, Knowledge::Partial, false)
    }
}
