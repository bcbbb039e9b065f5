//! Working off a large difference: divide it down the tree of lanes until each slice is easy, and move that.
//!
//! Both sides answer from their stores as they are at the moment, so nothing is carried from one slice to the
//! next and a cut loses nothing. Nothing here proves anything either: the round that follows does.

use std::collections::{BTreeMap, BinaryHeap, HashSet, VecDeque};
use std::time::Duration;

use serde_bytes::ByteBuf;

use super::requests::Requests;
use super::round::Round;
use super::selection::MAX_PARTS;
use super::slice::{Method, Part, SKETCHED_FACTS, Size, Slice};
use super::{Difference, Gauge, MAX_LISTED, Selection};
use crate::fact::FactId;
use crate::meeting::exchange::Table;
use crate::meeting::flood::{self, Aside, Evidence, LEAST_FLOOD, Suspicion};
use crate::meeting::message::{Message, Short};
use crate::meeting::transfer::Knowledge;
use crate::meeting::{Failure, Host, Result};
use crate::store::sums::{Sketch, Sum};
use crate::store::{Path, Position, Section, View};

const MAX_QUESTIONS_IN_FLIGHT: usize = 12;
/// An honest tree, taken smallest lane first, never has this many slices waiting.
const MAX_WAITING_SLICES: usize = 16 * 1024;

pub enum Goal {
    /// All but the floods. A careful descent trusts no cheap sum.
    Backlog { careful: bool, is_first_catch_up: bool },
    /// The floods, within what each side will take.
    Floods { may_take: u64, may_give: u64, until: Option<Duration> },
}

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
        let order = match descent.goal {
            // A device that has not caught up answers nothing, and revocations come with their enrollments.
            Goal::Backlog { is_first_catch_up: true, .. } => {
                [Section::Urgent, Section::Rest, Section::SubkeyRevocations]
            }
            _ => Section::ALL,
        };
        for (rank, section) in order.into_iter().enumerate() {
            let selection = Selection::section(section);
            let size = Size::of(
                &selection.gauge(&round.view, &round.aside, Gauge::ROUGH)?,
                &theirs[section as usize],
            );
            let method = if descent.is_careful() || size.backlog >= SKETCHED_FACTS {
                Method::Divide
            } else {
                size.method(true)
            };
            if size.backlog > 0 || descent.is_careful() {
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
            let size = Size::of(&super::round::gauge_of(&round.view, path)?, theirs);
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
        matches!(self.goal, Goal::Backlog { .. }).then_some(self.found)
    }

    /// Asks about more slices, as long as the link would otherwise run dry.
    pub fn advance(&mut self, host: &Host, table: &mut Table, requests: &mut Requests) -> Result<()> {
        self.drop_what_may_not_cross(host, table)?;
        // A fast link needs thousands of facts in hand. On a slow one, their cells would be sent in vain.
        let enough = ((table.inbox.facts + table.outbox.facts) / 8).clamp(400, 2 * MAX_LISTED as u64);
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
            |asked: &&Slice| asked.priority.0 < next.priority.0 || next.method == Method::Divide;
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
        const OUT_OF_TURN: Failure = Failure::Protocol("a message came out of turn");
        let slice = self.asked.pop_front().ok_or(OUT_OF_TURN)?;
        let view = host.ledger.store().view()?;
        let (mine, theirs) = match (slice.method, answer) {
            (Method::Divide, Message::Parts { parts, coarse }) => {
                return self.divide(host, table, &slice, parts.0, coarse);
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
            (Method::List, Message::Ids(ids)) => self.compare(&view, &slice.selection, &ids.0)?,
            (Method::Swap, Message::Ids(lacking)) => {
                let held = lacking.0.iter().filter_map(|id| view.get(id).transpose());
                (held.map(|record| Ok(record?.at)).collect::<Result<_>>()?, Vec::new())
            }
            _ => return Err(OUT_OF_TURN),
        };
        self.send_and_want(table, requests, mine, theirs)
    }

    fn is_careful(&self) -> bool {
        matches!(self.goal, Goal::Backlog { careful: true, .. })
    }

    fn drop_what_may_not_cross(&mut self, host: &Host, table: &Table) -> Result<()> {
        let (mut take, mut give) = (!table.inbox.declined, !table.outbox.declined);
        if let Goal::Floods { may_take, may_give, until } = self.goal {
            let in_time = until.is_none_or(|until| host.now < until);
            (take, give) = (take && in_time && may_take > 0, give && in_time && may_give > 0);
        } else if self.found_floods() && !self.waiting.iter().chain(&self.asked).any(Slice::is_scout) {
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
        let path = selection.paths().next().unwrap_or_default();
        if matches!(self.goal, Goal::Floods { .. })
            && self.aside.live(&trust)?.iter().all(|flood| !flood.holds(&path))
        {
            return Ok(());
        }
        let question = match slice.method {
            Method::Divide => {
                let coarse = selection.children(trust.view())?.is_none();
                Message::Survey { selection, coarse, careful: self.is_careful() }
            }
            Method::Sketch => Message::Slice { selection, cells: slice.cells as u16 },
            Method::List => Message::ListIds(selection),
            Method::Swap => {
                let have = selection.list(trust.view(), &self.aside, MAX_LISTED)?;
                // What came along with earlier slices may have left little to ask for.
                if have.len() as u64 > 2 * slice.size.mine + 64 {
                    self.divide_each(&slice);
                    return Ok(());
                }
                let mut most = 2 * MAX_LISTED as u64;
                if let Goal::Floods { may_take, .. } = &mut self.goal {
                    most = most.min(*may_take);
                    *may_take = may_take.saturating_sub(slice.size.backlog);
                }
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

    fn divide(
        &mut self,
        host: &Host,
        table: &Table,
        slice: &Slice,
        theirs: Vec<(ByteBuf, Gauge)>,
        coarse: bool,
    ) -> Result<()> {
        let trust = host.ledger.trust()?;
        let parent = slice.selection.paths().next().unwrap_or_default();
        let is_sound =
            |(branch, _): &(ByteBuf, Gauge)| !branch.is_empty() && Selection::is_short(&parent.join(branch));
        if theirs.len() > MAX_PARTS || !theirs.iter().all(is_sound) {
            return Err(Failure::Protocol("its store divides in a way that none can"));
        }
        let salt = self.is_careful().then_some(&table.salt);
        let (mine, _) = slice.selection.divide(trust.view(), &self.aside, coarse, salt)?;
        let mut gauges: BTreeMap<Path, [Gauge; 2]> =
            mine.into_iter().map(|(path, mine)| (path, [mine, Gauge::default()])).collect();
        for (branch, gauge) in theirs {
            gauges.entry(parent.join(&branch)).or_default()[1] = gauge;
        }
        let sizes: Vec<(&Path, Size)> =
            gauges.iter().map(|(path, [mine, theirs])| (path, Size::of(mine, theirs))).collect();
        let children =
            if slice.section == Section::Rest { 0 } else { flood::children(trust.view(), &parent)? };
        let Some(judged) = self.judge(&parent, slice.suspicion, &sizes, children) else {
            self.found.push(parent);
            return Ok(());
        };
        let mut parts = Vec::new();
        for ((path, size), suspicion) in sizes.into_iter().zip(judged) {
            if suspicion == Suspicion::Flood {
                self.found.push(path.clone());
                continue;
            }
            let newest_key = path
                .as_lane()
                .and_then(|lane| lane.last().copied())
                .filter(|_| slice.section == Section::Rest && size.backlog > 0);
            let is_cut_off =
                slice.priority.1 || newest_key.map_or(Ok(false), |key| trust.is_revoked(&key))?;
            parts.push(Part { path: path.clone(), size, suspicion, is_cut_off });
        }
        let least_flood = match self.goal {
            Goal::Backlog { is_first_catch_up: false, .. } => SKETCHED_FACTS,
            _ => u64::MAX,
        };
        self.waiting.extend(slice.regroup(parts, !self.is_careful(), least_flood));
        Ok(())
    }

    fn judge(
        &self,
        parent: &Path,
        suspicion: Suspicion,
        sizes: &[(&Path, Size)],
        children: usize,
    ) -> Option<Vec<Suspicion>> {
        let has_room = self.aside.paths().len() + self.found.len() < Aside::MAX_PATHS;
        if matches!(self.goal, Goal::Floods { .. }) || !has_room || self.aside.holds(parent) {
            return Some(vec![Suspicion::Cleared; sizes.len()]);
        }
        let evidence = sizes.iter().map(|&(path, Size { mine, theirs, backlog })| match self.goal {
            _ if self.aside.holds(path) => Evidence::of_held(path, 0),
            // However far it has come, a first catching up is judged as it would have been at its start.
            Goal::Backlog { is_first_catch_up: true, .. } => Evidence::of_held(path, mine.max(theirs)),
            _ => Evidence { path, backlog, shared: mine.min(theirs), size: mine.max(theirs) },
        });
        flood::judge(parent, suspicion, &evidence.collect::<Vec<_>>(), children, LEAST_FLOOD)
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

    /// The facts that only this side has in a selection, and the ids of those that only the dialer has.
    fn compare(
        &self,
        view: &View,
        selection: &Selection,
        theirs: &[FactId],
    ) -> Result<(Vec<Position>, Vec<Short>)> {
        let held = selection.list(view, &self.aside, 2 * MAX_LISTED)?;
        let (mine, listed): (HashSet<_>, HashSet<_>) =
            (held.iter().map(|(id, _)| id).collect(), theirs.iter().collect());
        let only_mine = held.iter().filter(|(id, _)| !listed.contains(id)).map(|(_, at)| *at);
        let only_theirs = theirs.iter().filter(|id| !mine.contains(id)).map(|id| id.short().to_be_bytes());
        Ok((only_mine.collect(), only_theirs.collect()))
    }

    fn send_and_want(
        &mut self,
        table: &mut Table,
        requests: &mut Requests,
        mut mine: Vec<Position>,
        mut theirs: Vec<Short>,
    ) -> Result<()> {
        if let Goal::Floods { may_take, may_give, .. } = &mut self.goal {
            mine.truncate((*may_give).try_into().unwrap_or(usize::MAX));
            theirs.truncate((*may_take).try_into().unwrap_or(usize::MAX));
            *may_give -= mine.len() as u64;
            *may_take -= theirs.len() as u64;
        }
        requests.want(table, theirs);
        if mine.is_empty() { Ok(()) } else { table.outbox.push(mine, Knowledge::Partial, false) }
    }
}
