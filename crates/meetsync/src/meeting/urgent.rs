//! The short path for the revocations of admins and devices.
//!
//! They are few, so a sketch of them alone fits in the listener's first flight, and whatever backlog there is
//! cannot get in their way. If it does not decode, the other side tries with more cells or with crowded lanes
//! left out, and so on by turns. It need not find everything: the rounds that follow cover these facts too.

use super::list::Short;
use super::message::Message;
use super::sets::{Aside, Difference, Gauge, Selection};
use super::table::Table;
use super::{Failure, Host, Result, flood, rumours};
use crate::store::sums::{Sketch, Sum};
use crate::store::{Path, Position, Section, View};

/// Enough for a dozen revocations, in 352 bytes.
const FIRST_CELLS: usize = 32;
const MAX_CELLS: usize = 1024;
const MAX_ATTEMPTS: u8 = 4;
/// A smaller difference is cheaper to decode than to look for crowded lanes in.
const CROWDED_DIFFERENCE: u64 = 96;
const MAX_NEWS_AT_ONCE: usize = 16;

pub struct Urgent {
    attempts: u8,
    is_settled: bool,
    aside: Aside,
    /// Revocations from here on arrived during the meeting.
    news_from: Position,
}

impl Urgent {
    pub fn new(view: &View) -> Self {
        Self { attempts: 0, is_settled: false, aside: Aside::default(), news_from: view.end() }
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    pub fn begin(&mut self, host: &Host, table: &mut Table) -> Result<()> {
        self.attempt(&host.ledger.store().view()?, table, FIRST_CELLS)
    }

    pub fn on_attempt(
        &mut self,
        host: &Host,
        table: &mut Table,
        aside: Vec<Path>,
        gauge: &Gauge,
        cells: &[u8],
    ) -> Result<()> {
        let theirs = Sketch::from_bytes(cells).filter(|_| !self.is_settled);
        let theirs = theirs.ok_or(Failure::Protocol("a sketch is malformed or out of turn"))?;
        let view = host.ledger.store().view()?;
        self.aside = Aside::from_peer(aside)?;
        let selection = Selection::section(Section::Urgent);
        let mine = selection.gauge(&view, &self.aside, Gauge::ROUGH)?;
        let estimate = mine.backlog(gauge);
        let is_crowded = estimate >= CROWDED_DIFFERENCE && self.aside.extend(flood::crowded(&view)?);
        if !is_crowded && let Some(difference) = Difference::decode(&view, &selection, &self.aside, &theirs)?
        {
            table.outbox.push_urgent(difference.positions())?;
            return self.settle(host, table, difference.theirs);
        }
        // The listener's first attempt was blind, so this is only ever the dialer's.
        let is_first_answer = self.attempts == 0;
        if is_first_answer {
            // A quarter more, since some revocations are large.
            let surplus = if is_crowded { 0 } else { mine.count.saturating_sub(gauge.count) };
            table.outgoing.extend(rumours::tell(host, surplus + surplus / 4)?);
        }
        let cells = match Sketch::cells_for(estimate * 3 / 2).max(theirs.cells() * 3) {
            _ if is_crowded => 2 * FIRST_CELLS,
            // The crowd may be the peer's, and only the peer can name it.
            cells if cells > MAX_CELLS && is_first_answer => FIRST_CELLS,
            cells => cells,
        };
        if cells > MAX_CELLS || self.attempts == MAX_ATTEMPTS {
            return self.settle(host, table, Vec::new());
        }
        self.attempt(&view, table, cells)?;
        table.offers.begin(host, &mut table.outgoing, self.aside.paths(), Section::Urgent)
    }

    pub fn on_want(&mut self, host: &Host, table: &mut Table, ids: &[Short]) -> Result<()> {
        if std::mem::replace(&mut self.is_settled, true) {
            return Err(Failure::OUT_OF_TURN);
        }
        table.crowded = self.aside.paths().to_vec();
        table.outbox.push_urgent(Difference::find(&host.ledger.store().view()?, ids)?)
    }

    /// Revocations that reach this device during a long meeting do not wait for its end.
    pub fn pass_on_news(&mut self, host: &Host, table: &mut Table) -> Result<()> {
        let view = host.ledger.store().view()?;
        if !self.is_settled || view.end() == self.news_from {
            return Ok(());
        }
        let from = std::mem::replace(&mut self.news_from, view.end());
        let mut news = Vec::new();
        for record in view.latest_urgent()?.take(MAX_NEWS_AT_ONCE + 1) {
            match record? {
                record if record.at < from => break,
                record if table.inbox.brought(&record.fact.id()) => {}
                record => news.push(record.at),
            }
        }
        // So many at once are a backlog or a flood, and have a place of their own in the order.
        table.outbox.push_urgent(if news.len() > MAX_NEWS_AT_ONCE { Vec::new() } else { news })
    }

    fn attempt(&mut self, view: &View, table: &mut Table, cells: usize) -> Result<()> {
        self.attempts += 1;
        let selection = Selection::section(Section::Urgent);
        table.outgoing.push(Message::Urgent {
            aside: self.aside.paths().iter().cloned().collect(),
            gauge: selection.gauge(view, &self.aside, Gauge::ROUGH)?,
            cells: selection.sum(view, &self.aside, &Sketch::empty(cells))?.to_bytes().into(),
        });
        Ok(())
    }

    fn settle(&mut self, host: &Host, table: &mut Table, wanted: Vec<Short>) -> Result<()> {
        self.is_settled = true;
        table.crowded = self.aside.paths().to_vec();
        table.outgoing.push(Message::UrgentWant(wanted.into_iter().collect()));
        table.offers.begin(host, &mut table.outgoing, self.aside.paths(), Section::Urgent)
    }
}
