//! The listener's part: it runs rounds until one proves that nothing is left.

use std::cmp::Reverse;

use itertools::Itertools;

use super::descent::{Budget, Descent, Goal};
use super::requests::Requests;
use super::round::{Remainder, Round, agree, gauge_of, whole_seal};
use super::{Difference, Gauge, MAX_SKETCHED, Selection};
use crate::meeting::exchange::Table;
use crate::meeting::flood::{Aside, is_plausible};
use crate::meeting::message::{Message, Open, Opened, Proposal};
use crate::meeting::transfer::Knowledge;
use crate::meeting::{Failure, Host, Result};
use crate::store::Path;
use crate::store::sums::{Digest, Sketch, Sum};

/// Honest devices need a handful, even with several floods between them.
const MAX_ROUNDS: u32 = 24;
/// News that keeps coming is left for the next meeting.
const MAX_ROUNDS_FOR_NEWS: u32 = 3;

pub struct Leader {
    phase: Phase,
    /// The floods found in this meeting.
    found: Aside,
    /// Those that the first round set aside, some at the dialer's suggestion.
    suggested: Vec<Path>,
    requests: Requests,
    rounds: u32,
    rounds_for_news: u32,
    /// Rounds in a row whose digests did not account for what the cheap sums found.
    misled: u32,
    has_drained: bool,
    /// `Cells` messages that are on their way for the round.
    pieces: u8,
}

enum Phase {
    Opening,
    /// More cells are on their way.
    Decoding(Box<Attempt>),
    /// The difference is crossing.
    Settling {
        attempt: Box<Attempt>,
        difference: Difference,
    },
    Descending(Box<Descent>),
    Closing {
        attempt: Box<Attempt>,
        remainder: Remainder,
        last: bool,
    },
}

/// A round, with the dialer's side of it.
struct Attempt {
    round: Round,
    theirs: Opened,
    /// About how many facts differ, and this side's sketch, if it is of any use.
    estimate: u64,
    sketch: Sketch,
}

impl Leader {
    pub fn begin(host: &Host, table: &mut Table) -> Result<Self> {
        let mut leader = Self {
            phase: Phase::Opening,
            found: Aside::default(),
            suggested: Vec::new(),
            requests: Requests::default(),
            rounds: 0,
            rounds_for_news: 0,
            misled: 0,
            has_drained: false,
            pieces: 0,
        };
        leader.phase = leader.open(host, table)?;
        Ok(leader)
    }

    pub fn handle(&mut self, host: &Host, table: &mut Table, message: Message) -> Result<()> {
        self.phase = match (message, std::mem::replace(&mut self.phase, Phase::Opening)) {
            (Message::Served, phase) if self.requests.served(table) => phase,
            (Message::Agreed { caught_up }, Phase::Opening) if !table.is_done => {
                agree(host, table, caught_up).map(|()| Phase::Opening)?
            }
            (Message::Opened(theirs), Phase::Opening) => self.on_opened(host, table, theirs)?,
            (Message::Cells(more), Phase::Decoding(mut attempt)) if !more.is_empty() => {
                self.pieces -= 1;
                attempt.theirs.cells.extend_from_slice(&more);
                self.decode(host, table, attempt)?
            }
            (Message::Cells(_), phase) if self.pieces > 0 => {
                self.pieces -= 1;
                phase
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

    /// Takes whatever step the transfers have made room for.
    pub fn advance(&mut self, host: &Host, table: &mut Table) -> Result<()> {
        let was_settling = matches!(self.phase, Phase::Settling { .. });
        self.phase = match std::mem::replace(&mut self.phase, Phase::Opening) {
            Phase::Settling { attempt, difference } if self.is_settled(table) => {
                self.verify(host, table, attempt, &difference)?
            }
            Phase::Descending(mut descent) => {
                descent.advance(host, table, &mut self.requests)?;
                if descent.is_finished() && (descent.found_floods() || self.is_settled(table)) {
                    self.after_descent(host, table, *descent)?
                } else {
                    Phase::Descending(descent)
                }
            }
            phase => phase,
        };
        // A descent that has only just begun has asked nothing yet, so no answer would come to wake it.
        if was_settling && matches!(self.phase, Phase::Descending(_)) {
            self.advance(host, table)
        } else {
            Ok(())
        }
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
            .sorted_by_key(|hint| Reverse(hint.0.len()))
        {
            // Narrowest first, and none may swallow another: a wide one is the likelier to be a lie.
            let swallows = floods.paths().iter().any(|narrower| hint.holds(narrower));
            floods.extend((!swallows).then_some(hint));
        }
        let propose = |path: &Path| {
            let insist = self.found.paths().contains(path);
            Ok(Proposal { path: path.clone(), gauge: gauge_of(&view, path)?, insist })
        };
        table.outgoing.push(Message::Open(Open {
            caught_up: host.ledger.store().is_caught_up(),
            gauge: gauge_of(&view, &Path::default())?,
            floods: floods.paths().iter().map(propose).collect::<Result<_>>()?,
            seal: whole_seal(&view, table)?,
        }));
        Ok(Phase::Opening)
    }

    fn on_opened(&mut self, host: &Host, table: &mut Table, theirs: Opened) -> Result<Phase> {
        let aside = Aside::from_peer(theirs.floods.0.iter().map(|(path, _)| path.clone()).collect())?;
        (table.peer_facts, self.pieces) = (theirs.gauge.count, theirs.pieces);
        if self.rounds == 1 {
            self.suggested = aside.paths().to_vec();
        }
        let trust = host.ledger.trust()?;
        for (path, gauge) in theirs.floods.0.iter().filter(|_| self.rounds == 1) {
            if !is_plausible(&trust, path, &gauge_of(trust.view(), path)?, gauge)? {
                // The dialer added it blindly. It sees this side's gauges of all of them in the next round.
                return self.open(host, table);
            }
        }
        let round = Round::begin(host, table, &aside, theirs.caught_up)?;
        let estimate = round.gauge()?.difference(&theirs.gauge);
        let is_of_use = (1..=2 * MAX_SKETCHED).contains(&estimate);
        let sketch = if is_of_use { round.sum(&Sketch::default())? } else { Sketch::empty(0) };
        self.decode(host, table, Box::new(Attempt { round, theirs, estimate, sketch }))
    }

    fn decode(&mut self, host: &Host, table: &mut Table, attempt: Box<Attempt>) -> Result<Phase> {
        let Attempt { ref round, ref theirs, estimate, .. } = *attempt;
        if estimate == 0 {
            return Ok(Phase::Settling { attempt, difference: Difference::default() });
        }
        if estimate > 2 * MAX_SKETCHED {
            return self.descend(host, *attempt, false);
        }
        let sketch = Sketch::from_bytes(&theirs.cells).ok_or(Failure::Protocol("a sketch is malformed"))?;
        if let Some(difference) = Difference::between(
            &round.view,
            &Selection::everything(),
            &round.aside,
            &attempt.sketch,
            &sketch,
        )? {
            table.outbox.push(difference.positions(), Knowledge::Exact, false)?;
            self.requests
                .want(table, difference.to_want(&round.view, &round.aside, &host.ledger.store().view()?)?);
            return Ok(Phase::Settling { attempt, difference });
        }
        if self.pieces > 0 {
            return Ok(Phase::Decoding(attempt));
        }
        let advised = Sketch::cells_for(estimate * 5 / 4);
        // Far more cells than the estimate calls for mean that it was fooled, or that the sketch is jammed.
        if estimate > MAX_SKETCHED || sketch.cells() >= Sketch::MAX_CELLS.min(2 * advised + 64) {
            return self.descend(host, *attempt, false);
        }
        let to = advised.max(sketch.cells() * 3 / 2 + 32).min(Sketch::MAX_CELLS);
        table.outgoing.push(Message::MoreCells { from: sketch.cells() as u16, to: to as u16 });
        self.pieces = 1;
        Ok(Phase::Decoding(attempt))
    }

    fn descend(
        &mut self,
        host: &Host,
        Attempt { round, theirs, .. }: Attempt,
        careful: bool,
    ) -> Result<Phase> {
        let is_first_catch_up = !theirs.caught_up || !host.ledger.store().is_caught_up();
        let goal = Goal::Backlog { careful, is_first_catch_up };
        Ok(Phase::Descending(Box::new(Descent::of_backlog(&round, &theirs.sections, goal)?)))
    }

    /// Only the digests can close a round.
    fn verify(
        &mut self,
        host: &Host,
        table: &mut Table,
        attempt: Box<Attempt>,
        difference: &Difference,
    ) -> Result<Phase> {
        if table.inbox.declined || table.outbox.declined {
            return Ok(hang_up(table));
        }
        let view = host.ledger.store().view()?;
        let (mut digest, mut pushed) = (attempt.round.digest()?, Digest::default());
        difference.mine.iter().for_each(|(id, _)| pushed.insert(id));
        digest.subtract(&pushed);
        for short in &difference.theirs {
            view.with_id_prefix(short)?
                .next()
                .transpose()?
                .inspect(|record| digest.insert(&record.fact.id()));
        }
        if digest.seal(&table.salt) != attempt.theirs.seal {
            self.misled += 1;
            // Once may be chance, or a collision that has been resolved by what crossed.
            return if self.misled > 1 { self.descend(host, *attempt, true) } else { self.open(host, table) };
        }
        self.misled = 0;
        let remainder = attempt.round.remainder(host, table)?;
        if remainder.is_outdated {
            return self.open(host, table);
        }
        let floods = attempt.round.aside.paths().iter().map(|path| gauge_of(&view, path));
        let last = !remainder.has_news && (remainder.live_floods.is_empty() || self.has_drained);
        table.outgoing.push(Message::Close { floods: floods.collect::<Result<_, _>>()?, last });
        let theirs: Vec<Gauge> = attempt.theirs.floods.0.iter().map(|(_, gauge)| gauge.clone()).collect();
        attempt.round.conclude(host, table, &theirs, &remainder)?;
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
            return Ok(Phase::Opening);
        }
        if !remainder.live_floods.is_empty() && !std::mem::replace(&mut self.has_drained, true) {
            let is_first_catch_up = !attempt.theirs.caught_up || !host.ledger.store().is_caught_up();
            let until = (!is_first_catch_up).then(|| host.now.saturating_add(host.limits.max_flood_airtime));
            let goal =
                Goal::Floods(Budget { may_take: host.floods.allowance(host)?, may_give: allowance, until });
            let floods =
                attempt.theirs.floods.0.iter().filter(|(path, _)| remainder.live_floods.contains(path));
            return Ok(Phase::Descending(Box::new(Descent::of_floods(&attempt.round, floods, goal)?)));
        }
        self.rounds_for_news += 1;
        let has_news = (again || remainder.has_news) && self.rounds_for_news <= MAX_ROUNDS_FOR_NEWS;
        if has_news { self.open(host, table) } else { Ok(hang_up(table)) }
    }

    fn after_descent(&mut self, host: &Host, table: &mut Table, descent: Descent) -> Result<Phase> {
        if table.inbox.declined || table.outbox.declined {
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

fn hang_up(table: &mut Table) -> Phase {
    table.outgoing.push(Message::Bye);
    table.is_done = true;
    Phase::Opening
}
