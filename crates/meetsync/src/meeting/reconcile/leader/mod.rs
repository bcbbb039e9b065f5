//! The listener's part: it runs rounds until one proves that nothing is left.

mod attempt;

use std::cmp::Reverse;

use itertools::Itertools;

use super::descent::{Budget, Descent, Goal};
use super::requests::Requests;
use super::round::{Remainder, Round, agree, whole_imprint};
use crate::meeting::flood::is_plausible;
use crate::meeting::message::{Message, Open, Opened, Proposal};
use crate::meeting::sets::{Aside, Difference, Gauge};
use crate::meeting::table::Table;
use crate::meeting::transfer::Knowledge;
use crate::meeting::{Failure, Host, Result};
use crate::store::Path;
use attempt::{Attempt, Decoding};

/// Honest devices need a handful, even with several floods between them.
const MAX_ROUNDS: u32 = 24;
/// News that keeps coming is left for the next meeting.
const MAX_ROUNDS_FOR_NEWS: u32 = 3;

#[derive(Default)]
pub struct Leader {
    phase: Phase,
    /// The floods found in this meeting.
    found: Aside,
    /// Those that the first round set aside, some at the dialer's suggestion.
    suggested: Vec<Path>,
    /// Hints that this side found to be no floods, or too wide.
    rejected: Vec<Path>,
    requests: Requests,
    rounds: u32,
    rounds_for_news: u32,
    /// Rounds in a row whose digests did not account for what the cheap sums found.
    misled: u32,
    has_drained: bool,
    /// `Cells` messages that are on their way for the round.
    pieces: u8,
}

#[derive(Default)]
enum Phase {
    /// The dialer has yet to answer an `Open`.
    Opening,
    /// More cells are on their way.
    Decoding(Box<Attempt>),
    /// The difference is crossing.
    Settling {
        attempt: Box<Attempt>,
        difference: Difference,
    },
    /// The difference is crossing but for floods that were found in it, which a new round will set aside.
    Sifted,
    Descending(Box<Descent>),
    Closing {
        attempt: Box<Attempt>,
        remainder: Remainder,
        last: bool,
    },
    /// Nothing more is expected, also after a step that failed.
    #[default]
    Done,
}

impl Leader {
    pub fn begin(host: &Host, table: &mut Table) -> Result<Self> {
        let mut leader = Self::default();
        leader.phase = leader.open(host, table)?;
        Ok(leader)
    }

    pub fn handle(&mut self, host: &Host, table: &mut Table, message: Message) -> Result<()> {
        self.phase = match (message, std::mem::take(&mut self.phase)) {
            (Message::Served, phase) if self.requests.served(table) => phase,
            (Message::Agreed { caught_up }, Phase::Opening) => {
                agree(host, table, caught_up).map(|()| Phase::Done)?
            }
            (Message::Opened(theirs), Phase::Opening) => self.on_opened(host, table, theirs)?,
            (Message::Cells(more), Phase::Decoding(mut attempt)) => {
                if more.is_empty() {
                    return Err(Failure::Protocol("it sends no cells where some are due"));
                }
                self.pieces -= 1;
                attempt.theirs.cells.extend_from_slice(&more);
                self.decode(host, table, attempt)?
            }
            (Message::Cells(_), phase) if self.pieces > 0 => {
                self.pieces -= 1;
                phase
            }
            (Message::Withheld(floods), Phase::Settling { .. } | Phase::Sifted) => {
                self.found.extend(Aside::from_peer(floods.0)?.paths().iter().cloned());
                Phase::Sifted
            }
            (Message::Closed { again, allowance }, Phase::Closing { attempt, remainder, last }) => {
                table.is_done = last && !again;
                self.go_on(host, table, *attempt, remainder, again, allowance)?
            }
            (answer, Phase::Descending(mut descent)) => {
                descent.handle(host, table, &mut self.requests, answer)?;
                Phase::Descending(descent)
            }
            _ => return Err(Failure::OUT_OF_TURN),
        };
        Ok(())
    }

    /// Takes all the steps that the transfers have made room for.
    pub fn advance(&mut self, host: &Host, table: &mut Table) -> Result<()> {
        self.phase = match std::mem::take(&mut self.phase) {
            Phase::Settling { attempt, difference } if self.is_settled(table) => {
                self.verify(host, table, attempt, &difference)?
            }
            Phase::Sifted if self.is_settled(table) => self.open(host, table)?,
            phase => phase,
        };
        // That may have begun a descent, which has asked nothing yet.
        self.phase = match std::mem::take(&mut self.phase) {
            Phase::Descending(descent) => self.advance_descent(host, table, descent)?,
            phase => phase,
        };
        Ok(())
    }

    fn is_settled(&self, table: &Table) -> bool {
        self.requests.is_empty()
            && table.inbox.is_settled()
            && table.outbox.is_settled()
            && table.offers.is_settled()
    }

    fn open(&mut self, host: &Host, table: &mut Table) -> Result<Phase> {
        self.rounds += 1;
        if self.rounds > MAX_ROUNDS {
            return Err(Failure::GaveUp("the two stores would not come to agree"));
        }
        let view = host.ledger.store().view()?;
        let mut floods = self.found.clone();
        for hint in self
            .suggested
            .iter()
            .cloned()
            .chain(host.floods.remembered())
            .filter(|hint| !self.rejected.contains(hint))
            .sorted_by_key(|hint| Reverse(hint.0.len()))
        {
            // Narrowest first, and none may swallow another: a wide one is the likelier to be a lie.
            let swallows = floods.paths().iter().any(|narrower| hint.holds(narrower));
            floods.extend((!swallows).then_some(hint));
        }
        let propose = |path: &Path| {
            let insist = self.found.paths().contains(path);
            Ok(Proposal { path: path.clone(), gauge: Gauge::under(&view, path)?, insist })
        };
        table.outgoing.push(Message::Open(Open {
            caught_up: table.can_vouch(host),
            gauge: Gauge::under(&view, &Path::default())?,
            floods: floods.paths().iter().map(propose).collect::<Result<_>>()?,
            imprint: whole_imprint(&view, table)?,
        }));
        Ok(Phase::Opening)
    }

    fn on_opened(&mut self, host: &Host, table: &mut Table, theirs: Opened) -> Result<Phase> {
        let aside = Aside::from_peer(theirs.floods.0.iter().map(|(path, _)| path.clone()).collect())?;
        (table.peer_facts, self.pieces) = (theirs.gauge.count, theirs.pieces);
        if self.rounds == 1 {
            self.suggested = aside.paths().to_vec();
        }
        let round = Round::begin(host, table, &aside, theirs.caught_up)?;
        let (trust, rejected_before) = (host.ledger.trust()?, self.rejected.len());
        for (path, gauge) in theirs.floods.0.iter().filter(|(path, _)| !self.found.paths().contains(path)) {
            // To a device with no history every lane would be plausible.
            if round.is_first_catch_up(host)
                || !is_plausible(&trust, path, &Gauge::under(trust.view(), path)?, gauge)?
            {
                self.rejected.push(path.clone());
            }
        }
        if self.rejected.len() > rejected_before {
            return self.open(host, table);
        }
        self.decode(host, table, Box::new(Attempt::new(round, theirs)?))
    }

    fn decode(&mut self, host: &Host, table: &mut Table, attempt: Box<Attempt>) -> Result<Phase> {
        match attempt.decode()? {
            Decoding::Found(difference) => self.settle(host, table, attempt, difference),
            Decoding::Incomplete if self.pieces > 0 => Ok(Phase::Decoding(attempt)),
            Decoding::Incomplete if let Some((from, to)) = attempt.more_cells() => {
                table.outgoing.push(Message::MoreCells { from, to });
                self.pieces = 1;
                Ok(Phase::Decoding(attempt))
            }
            Decoding::Incomplete | Decoding::Hopeless => descend(host, &attempt, false),
        }
    }

    fn settle(
        &mut self,
        host: &Host,
        table: &mut Table,
        attempt: Box<Attempt>,
        difference: Difference,
    ) -> Result<Phase> {
        let (round, now) = (&attempt.round, host.ledger.store().view()?);
        self.requests.want(table, difference.to_want(&round.view, &round.aside, &now)?);
        let mut missing = difference.positions();
        let floods = round.sift(host, &mut missing)?;
        table.outbox.push(missing, Knowledge::Exact, false)?;
        if floods.is_empty() {
            return Ok(Phase::Settling { attempt, difference });
        }
        self.found.extend(floods);
        Ok(Phase::Sifted)
    }

    /// Only the digests can close a round.
    fn verify(
        &mut self,
        host: &Host,
        table: &mut Table,
        attempt: Box<Attempt>,
        difference: &Difference,
    ) -> Result<Phase> {
        if table.has_declined() {
            return Ok(hang_up(table));
        }
        let view = host.ledger.store().view()?;
        if !attempt.is_explained_by(difference, &view, &table.salt)? {
            self.misled += 1;
            // Once may be chance, or a collision that has been resolved by what crossed.
            return if self.misled > 1 { descend(host, &attempt, true) } else { self.open(host, table) };
        }
        self.misled = 0;
        let remainder = attempt.round.remainder(host, table)?;
        if remainder.is_outdated {
            return self.open(host, table);
        }
        let floods = attempt.round.aside.paths().iter().map(|path| Gauge::under(&view, path));
        let last = !remainder.has_news && (remainder.live_floods.is_empty() || self.has_drained);
        table.outgoing.push(Message::Close { floods: floods.collect::<Result<_, _>>()?, last });
        attempt.round.conclude(host, table, &attempt.their_floods(), &remainder)?;
        Ok(Phase::Closing { attempt, remainder, last })
    }

    /// What follows a closed round: the floods, or another round for news, or the end.
    fn go_on(
        &mut self,
        host: &Host,
        table: &mut Table,
        attempt: Attempt,
        remainder: Remainder,
        again: bool,
        allowance: u64,
    ) -> Result<Phase> {
        if table.is_done {
            return Ok(Phase::Done);
        }
        if !remainder.live_floods.is_empty() && !std::mem::replace(&mut self.has_drained, true) {
            let until = (!attempt.round.is_first_catch_up(host))
                .then(|| host.now.saturating_add(host.limits.max_flood_airtime));
            let goal = Goal::Floods(Budget { may_take: host.flood_allowance()?, may_give: allowance, until });
            let floods =
                attempt.theirs.floods.0.iter().filter(|(path, _)| remainder.live_floods.contains(path));
            return Ok(Phase::Descending(Box::new(Descent::of_floods(&attempt.round, floods, goal)?)));
        }
        self.rounds_for_news += 1;
        let has_news = (again || remainder.has_news) && self.rounds_for_news <= MAX_ROUNDS_FOR_NEWS;
        if has_news { self.open(host, table) } else { Ok(hang_up(table)) }
    }

    fn advance_descent(
        &mut self,
        host: &Host,
        table: &mut Table,
        mut descent: Box<Descent>,
    ) -> Result<Phase> {
        descent.advance(host, table, &mut self.requests)?;
        if !descent.is_finished() || !(descent.found_floods() || self.is_settled(table)) {
            return Ok(Phase::Descending(descent));
        }
        if table.has_declined() {
            return Ok(hang_up(table));
        }
        match descent.into_floods() {
            Some(found) => drop(self.found.extend(found)),
            // The floods have crossed, or as much of them as may: the dialer can tell which still differ.
            None => self.found = Aside::default(),
        }
        self.open(host, table)
    }
}

fn descend(host: &Host, attempt: &Attempt, careful: bool) -> Result<Phase> {
    let goal = Goal::Backlog { careful, is_first_catch_up: attempt.round.is_first_catch_up(host) };
    Ok(Phase::Descending(Box::new(Descent::of_backlog(&attempt.round, &attempt.theirs.sections, goal)?)))
}

fn hang_up(table: &mut Table) -> Phase {
    table.hang_up();
    Phase::Done
}
