//! A scenario's floods, and what counts as part of each.

use std::ops::Range;

use indexmap::IndexMap;

use super::compile::Compiler;
use crate::ledger::{FactRef, FactSet, Ledger, set_of};
use crate::scenario;
use crate::world::{self, Junk};

pub struct Flood {
    /// What the `flood` event signed. The first is signed by the flooder itself.
    pub facts: Range<FactRef>,
    /// What counts as part of it: all below the flooder's enrollment, but for `revoke` events.
    pub lane: FactSet,
}

impl Flood {
    pub(super) fn new(
        ledger: &Ledger,
        facts: Range<FactRef>,
        revocations: &IndexMap<FactRef, usize>,
    ) -> Self {
        let flooder = ledger[facts.start];
        let mut is_below = vec![false; ledger.end() as usize];
        for fact in 1..ledger.end() {
            let entry = &ledger[fact];
            is_below[fact as usize] =
                is_below[entry.via as usize] || (entry.author, entry.via) == (flooder.author, flooder.via);
        }
        let below: FactSet = (0..ledger.end()).filter(|&fact| is_below[fact as usize]).collect();
        let mut lane = below - revocations.keys().collect::<FactSet>();
        lane.optimize();
        Self { facts, lane }
    }

    /// Whether `fact` is signed by the flooder or below it. Unlike `lane`, that includes `revoke` events.
    pub fn is_above(&self, ledger: &Ledger, fact: FactRef) -> bool {
        let signer = |fact: FactRef| (ledger[fact].author, ledger[fact].via);
        ledger.path(fact).any(|fact| signer(fact) == signer(self.facts.start))
    }

    /// Whether any of the flood's own facts are among `held`.
    pub fn has_reached(&self, held: &FactSet) -> bool {
        !held.is_disjoint(&set_of(self.facts.clone()))
    }
}

impl Compiler<'_> {
    pub(super) fn flood(&mut self, flood: &scenario::Flood) -> Range<FactRef> {
        let by = self.first_enrollment(&flood.by);
        let members = flood.members.as_ref().map(|names| self.list(names));
        let junk = Junk { by, shape: flood.shape, count: flood.count, members };
        world::flood(self.ledger, self.world, &mut self.random, self.now, junk)
    }
}
