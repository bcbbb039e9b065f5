//! The dialer's part: it answers what the listener asks, and keeps nothing but the current round.

use std::time::Duration;

use serde_bytes::ByteBuf;

use super::MAX_SKETCHED;
use super::round::{Round, agree, whole_imprint};
use crate::fact::FactId;
use crate::meeting::flood::is_plausible;
use crate::meeting::list::{List, MAX_LIST};
use crate::meeting::message::{Message, Open, Opened, Proposal};
use crate::meeting::sets::{Aside, Difference, Gauge, Selection};
use crate::meeting::table::Table;
use crate::meeting::transfer::Knowledge;
use crate::meeting::{Failure, Host, Result};
use crate::store::sums::{Sketch, Sum};
use crate::store::{Path, Section, View};

/// What to send when the size of the difference cannot be told. The listener can ask for more.
const BLIND_CELLS: usize = 560;
/// Cells come in pieces, and the listener goes ahead as soon as it has enough. The spare ones then cross
/// while its answer is on the way and the link would be idle, so a generous margin costs next to nothing.
const PIECE_CELLS: usize = 48;

#[derive(Default)]
pub struct Follower {
    /// An `Open` that waits for the urgent revocations to be settled.
    opening: Option<Open>,
    round: Option<Round>,
    /// Whether the listener has gone beyond the round's own sketch.
    is_slicing: bool,
    floods_began: Option<Duration>,
}

impl Follower {
    pub fn handle(&mut self, host: &Host, table: &mut Table, message: Message) -> Result<()> {
        if let Message::Open(open) = message {
            self.opening = Some(open);
            return Ok(());
        }
        let round = self.round.as_ref().ok_or(Failure::OUT_OF_TURN)?;
        let (view, aside) = (host.ledger.store().view()?, &round.aside);
        self.is_slicing |= !matches!(message, Message::MoreCells { .. } | Message::Want(_));
        let answer = match message {
            Message::MoreCells { from, to } => {
                let cells = round.sum(&Sketch::empty(to.into()))?.to_bytes();
                Message::Cells(
                    cells.get(usize::from(from) * Sketch::CELL_BYTES..).unwrap_or_default().to_vec().into(),
                )
            }
            Message::Slice { selection, cells } if selection.is_modest() => {
                Message::Cells(selection.sum(&view, aside, &Sketch::empty(cells.into()))?.to_bytes().into())
            }
            Message::Survey { selection, coarse, careful } if selection.is_modest() => {
                survey(&view, aside, &selection, coarse, careful.then_some(&table.salt))?
            }
            Message::ListIds(selection) if selection.is_modest() => {
                Message::Ids(selection.list(&view, aside, MAX_LIST)?.into_iter().map(|(id, _)| id).collect())
            }
            Message::Swap { selection, have, most } if selection.is_modest() => {
                swap(&view, aside, table, &selection, &have.0, most)?
            }
            Message::Want(ids) => {
                let mut wanted = Difference::find(&view, &ids.0)?;
                if self.is_slicing {
                    return table.outbox.push(wanted, Knowledge::Partial, true);
                }
                let floods = round.sift(host, &mut wanted)?;
                table.outgoing.extend((!floods.is_empty()).then_some(Message::Withheld(List(floods))));
                return table.outbox.push(wanted, Knowledge::Exact, true);
            }
            Message::Close { floods, last } => self.close(host, table, &floods.0, last)?,
            _ => return Err(Failure::Protocol("a message is oversized or out of turn")),
        };
        table.outgoing.push(answer);
        Ok(())
    }

    pub fn advance(&mut self, host: &Host, table: &mut Table) -> Result<()> {
        let is_overdue = |began: Duration| host.now.saturating_sub(began) > host.limits.max_flood_airtime;
        if self.floods_began.is_some_and(is_overdue) {
            table.hang_up();
        } else if let Some(open) = self.opening.take() {
            self.open(host, table, &open)?;
        }
        Ok(())
    }

    fn open(&mut self, host: &Host, table: &mut Table, open: &Open) -> Result<()> {
        table.peer_facts = open.gauge.count;
        let view = host.ledger.store().view()?;
        if whole_imprint(&view, table)? == open.imprint {
            table.outgoing.push(Message::Agreed { caught_up: table.can_vouch(host) });
            return agree(host, table, open.caught_up);
        }
        self.floods_began = None;
        // Only in the first round, so that the listener can be rid of them by opening another.
        let own = if self.round.is_none() {
            [host.floods.remembered(), table.crowded.clone()].concat()
        } else {
            Vec::new()
        };
        let (aside, estimate) = choose_aside(host, &open.gauge, &open.floods.0, own)?;
        let round = Round::begin(host, table, &aside, open.caught_up)?;
        let (first, all) = match estimate {
            None => (PIECE_CELLS, BLIND_CELLS),
            Some(0) => (0, 0),
            Some(estimate) if estimate > MAX_SKETCHED => (0, 0),
            Some(estimate) => (estimate as usize + 16, Sketch::cells_for(estimate * 7 / 5)),
        };
        let cells = round.sum(&Sketch::empty(all))?.to_bytes();
        let (first, pieces) = cells.split_at(cells.len().min(first * Sketch::CELL_BYTES));
        let pieces = pieces.chunks(PIECE_CELLS.max(all / 12) * Sketch::CELL_BYTES);
        let floods = aside.paths().iter().map(|path| Ok((path.clone(), Gauge::under(&round.view, path)?)));
        let [a, b, c] = Section::ALL
            .map(|section| Selection::section(section).gauge(&round.view, &round.aside, Gauge::ROUGH));
        table.outgoing.push(Message::Opened(Opened {
            caught_up: table.can_vouch(host),
            floods: floods.collect::<Result<_>>()?,
            gauge: round.gauge()?,
            sections: [a?, b?, c?],
            imprint: round.digest()?.imprint(&table.salt),
            cells: first.to_vec().into(),
            pieces: pieces.len() as u8,
        }));
        table.outgoing.extend(pieces.map(|piece| Message::Cells(piece.to_vec().into())));
        (self.round, self.is_slicing) = (Some(round), false);
        Ok(())
    }

    /// The listener has compared the digests. It could as well lie about its own, so its word is enough.
    fn close(&mut self, host: &Host, table: &mut Table, floods: &[Gauge], last: bool) -> Result<Message> {
        // A group may well be awaited: revocations that came since the round are passed on right behind this.
        let is_whole = !table.inbox.declined;
        let round = self.round.as_ref().filter(|round| is_whole && round.aside.paths().len() == floods.len());
        let round = round.ok_or(Failure::Protocol("it closed a round that is not finished"))?;
        let remainder = round.remainder(host, table)?;
        if !remainder.is_outdated {
            round.conclude(host, table, floods, &remainder)?;
        }
        let allowance = host.flood_allowance()?;
        if !remainder.live_floods.is_empty() {
            self.floods_began = host.ledger.store().is_caught_up().then_some(host.now);
        }
        let again = remainder.has_news || remainder.is_outdated;
        table.is_done = last && !again;
        Ok(Message::Closed { again, allowance })
    }
}

/// Which floods to leave out of a round, and the size of the difference outside them if that can be told.
fn choose_aside(
    host: &Host,
    theirs: &Gauge,
    proposals: &[Proposal],
    own: Vec<Path>,
) -> Result<(Aside, Option<u64>)> {
    Aside::from_peer(proposals.iter().map(|proposal| proposal.path.clone()).collect())?;
    let trust = host.ledger.trust()?;
    let (mut mine, mut theirs) = (Gauge::under(trust.view(), &Path::default())?, theirs.clone());
    let mut aside = Aside::default();
    for Proposal { path, gauge, insist } in proposals {
        let held = Gauge::under(trust.view(), path)?;
        if *insist || is_plausible(&trust, path, &held, gauge)? {
            (mine, theirs) = (mine.without(&held), theirs.without(gauge));
            aside.extend([path.clone()]);
        }
    }
    let estimate = mine.difference(&theirs);
    let is_new = |path: &Path| proposals.iter().all(|proposal| proposal.path != *path);
    let adds_own = estimate > MAX_SKETCHED && aside.extend(own.into_iter().filter(is_new));
    Ok((aside, (!adds_own).then_some(estimate)))
}

fn survey(
    view: &View,
    aside: &Aside,
    selection: &Selection,
    coarse: bool,
    salt: Option<&[u8; 32]>,
) -> Result<Message> {
    let (parts, coarse) = selection.divide(view, aside, coarse, salt)?;
    let base = selection.first_path();
    let parts = parts.into_iter().map(|(path, gauge)| (ByteBuf::from(&path.0[base.0.len()..]), gauge));
    Ok(Message::Parts { parts: parts.collect(), coarse })
}

fn swap(
    view: &View,
    aside: &Aside,
    table: &mut Table,
    selection: &Selection,
    have: &[FactId],
    most: u16,
) -> Result<Message> {
    let (mut missing, lacking) = selection.compare(view, aside, have)?;
    missing.truncate(most.into());
    table.outbox.push(missing, Knowledge::Partial, true)?;
    Ok(Message::Ids(List(lacking)))
}
