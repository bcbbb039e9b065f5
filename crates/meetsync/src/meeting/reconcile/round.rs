//! What both sides keep of a round.

use crate::meeting::flood::{self, LEAST_FLOOD};
use crate::meeting::report::Conclusion;
use crate::meeting::sets::{Aside, Gauge, Selection};
use crate::meeting::table::Table;
use crate::meeting::{Host, Outcome, Result};
use crate::store::sums::{Digest, Sum};
use crate::store::{self, Path, Position, Section, View};

pub struct Round {
    /// The store as it was when the round began.
    pub view: View,
    pub aside: Aside,
    peer_caught_up: bool,
    /// How many facts this meeting had brought by then.
    received: u64,
}

/// What is left to do after a round.
pub struct Remainder {
    /// The floods that are still to cross.
    pub live_floods: Vec<Path>,
    /// Facts came from elsewhere meanwhile, and the peer should have them too.
    pub has_news: bool,
    /// What crossed changed which revocations inside the floods are accepted, so the round proves too little.
    pub is_outdated: bool,
}

impl Round {
    pub fn begin(host: &Host, table: &mut Table, aside: &Aside, peer_caught_up: bool) -> Result<Self> {
        let trust = host.ledger.trust()?;
        table.offers.begin(host, &mut table.outgoing, aside.paths(), Section::Urgent)?;
        table.inbox.limit_to(host, None);
        let aside = aside.keeping_accepted(&trust)?;
        Ok(Self { view: trust.view().clone(), aside, peer_caught_up, received: table.inbox.facts })
    }

    pub fn sum<S: Sum>(&self, empty: &S) -> store::Result<S> {
        Selection::everything().sum(&self.view, &self.aside, empty)
    }

    pub fn gauge(&self) -> store::Result<Gauge> {
        Selection::everything().gauge(&self.view, &self.aside, Gauge::FINE)
    }

    pub fn digest(&self) -> store::Result<Digest> {
        self.sum(&Digest::default())
    }

    /// A device that is catching up for the first time needs everything, floods or not.
    pub fn is_first_catch_up(&self, host: &Host) -> bool {
        !self.peer_caught_up || !host.ledger.store().is_caught_up()
    }

    /// Takes any new floods out of the facts that the peer is `missing`, unless no round could set them aside.
    pub fn sift(&self, host: &Host, missing: &mut Vec<Position>) -> Result<Vec<Path>> {
        if self.is_first_catch_up(host) {
            return Ok(Vec::new());
        }
        Ok(flood::sift(&host.ledger.store().view()?, &self.aside, missing)?)
    }

    pub fn remainder(&self, host: &Host, table: &Table) -> Result<Remainder> {
        let trust = host.ledger.trust()?;
        let arrived = trust.view().len().saturating_sub(self.view.len());
        Ok(Remainder {
            live_floods: self.aside.live(&trust)?,
            has_news: arrived > table.inbox.facts - self.received,
            is_outdated: arrived > 0 && !self.aside.keeping_accepted(&trust)?.keeps_the_same_as(&self.aside),
        })
    }

    /// Acts on digests that agreed. `theirs` gauges each flood as the peer has it.
    pub fn conclude(
        &self,
        host: &Host,
        table: &mut Table,
        theirs: &[Gauge],
        remainder: &Remainder,
    ) -> Result<()> {
        self.view.check()?;
        let floods: Vec<_> = self.aside.paths().iter().cloned().zip(theirs.iter().cloned()).collect();
        // First, so that the device is never fresh without knowing which teams it cannot answer for.
        host.floods.record(host.ledger, table.peer, &floods, host.now)?;
        if !remainder.live_floods.is_empty() {
            // The slack is for honest facts that are still on their way.
            table.inbox.limit_to(host, Some(host.flood_allowance()?.saturating_add(LEAST_FLOOD)));
        }
        let outcome = if remainder.live_floods.is_empty() { Outcome::Complete } else { Outcome::Honest };
        table.conclusion = Some(Conclusion {
            outcome,
            peer_caught_up: self.peer_caught_up,
            generation: self.view.generation(),
        });
        table.offers.begin(host, &mut table.outgoing, &remainder.live_floods, Section::SubkeyRevocations)
    }
}

pub fn whole_imprint(view: &View, table: &Table) -> store::Result<[u8; 16]> {
    Ok(view.sum(&Section::ALL, &Path::default(), &Digest::default())?.imprint(&table.salt))
}

/// Ends a meeting whose two stores had the same digest, floods and all.
pub fn agree(host: &Host, table: &mut Table, peer_caught_up: bool) -> Result<()> {
    let round = Round::begin(host, table, &Aside::default(), peer_caught_up)?;
    table.is_done = true;
    round.conclude(host, table, &[], &round.remainder(host, table)?)
}
