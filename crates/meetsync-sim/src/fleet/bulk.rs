//! Facts that push meetings off their short path: backlogs, floods, and ids that were ground to collide.

use meetsync::fact::Fact;

use super::Fleet;
use crate::checks::{Checked, Model};
use crate::machine::{one_in, pick};
use crate::world::cast::CAST;
use crate::world::pools::{POOLS, Pool, TWINS};

impl Fleet {
    pub(super) fn hand_out_pools(&mut self) -> Checked {
        let pools: Vec<&Pool> = (0..self.dice.usize(1..=2)).map(|_| pick(&mut self.dice, &POOLS)).collect();
        let cast = self.scribe.facts.clone();
        for pool in pools {
            self.stage.notary.register(&*pool.facts);
            self.hand_out(pool, &cast)?;
        }
        Ok(())
    }

    /// One node gets it all, or two get halves, which may be equal in number and have nothing in common.
    fn hand_out(&mut self, pool: &'static Pool, cast: &[Fact]) -> Checked {
        let cut = *pick(&mut self.dice, &[0, 0, 50, pool.facts.len() / 2]);
        for share in [&pool.facts[..cut], &pool.facts[cut..]] {
            let index = self.running()?;
            self.nodes[index].event(pool.name, &share.len().to_string());
            let model = Model::of(cast.iter().chain(share));
            let valid: Vec<&Fact> = cast.iter().chain(share).filter(|fact| model.holds(fact)).collect();
            self.nodes[index].add(&valid)?;
        }
        if let Some(flooder) = pool.flooder.filter(|_| one_in(&mut self.dice, 2)) {
            let index = self.running()?;
            self.nodes[index].event("flooder revoked", flooder);
            self.nodes[index].add(&self.scribe.revocation(CAST.member(flooder), None))?;
        }
        Ok(())
    }

    /// They cancel in every sketch, whether one node gets both or two get one each.
    pub(super) fn hand_out_twins(&mut self) -> Checked {
        for twin in TWINS.iter() {
            self.stage.notary.register(&twin.chain);
            self.scribe.actors.push(twin.clone());
            self.scribe.facts.extend_from_slice(&twin.chain);
            let index = self.running()?;
            self.nodes[index].event("twin added", "");
            self.nodes[index].add(&twin.chain)?;
        }
        Ok(())
    }
}
