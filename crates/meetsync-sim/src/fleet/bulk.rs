//! Facts that push meetings off their short path: backlogs, floods, and ids that were ground to collide.

use meetsync::fact::Fact;

use super::Fleet;
use crate::checks::Checked;
use crate::machine::{one_in, pick};
use crate::world::genesis::GENESIS;
use crate::world::genesis::model_of;
use crate::world::pools::{COLLIDING, POOLS, Pool};

impl Fleet {
    pub(super) fn hand_out_pools(&mut self) -> Checked {
        let pools: Vec<&Pool> = (0..self.rng.usize(1..=2)).map(|_| pick(&mut self.rng, &POOLS)).collect();
        let genesis = self.generator.facts.clone();
        for pool in pools {
            self.env.registry.register(&*pool.facts);
            self.hand_out(pool, &genesis)?;
        }
        Ok(())
    }

    /// One node gets it all, or two get halves, which may be equal in number and have nothing in common.
    fn hand_out(&mut self, pool: &'static Pool, genesis: &[Fact]) -> Checked {
        let cut = *pick(&mut self.rng, &[0, 0, 50, pool.facts.len() / 2]);
        for share in [&pool.facts[..cut], &pool.facts[cut..]] {
            let index = self.running()?;
            self.nodes[index].event(pool.name, &share.len().to_string());
            let model = model_of(genesis.iter().chain(share));
            let valid: Vec<&Fact> = genesis.iter().chain(share).filter(|fact| model.holds(fact)).collect();
            self.nodes[index].add(&valid)?;
        }
        if let Some(flooder) = pool.flooder.filter(|_| one_in(&mut self.rng, 2)) {
            let index = self.running()?;
            self.nodes[index].event("flooder revoked", flooder);
            self.nodes[index].add(&self.generator.revocation(GENESIS.member(flooder), None))?;
        }
        Ok(())
    }

    /// They cancel in every sketch, whether one node gets both or two get one each.
    pub(super) fn hand_out_collision(&mut self) -> Checked {
        for member in COLLIDING.iter() {
            self.env.registry.register(&member.chain);
            self.generator.actors.push(member.clone());
            self.generator.facts.extend_from_slice(&member.chain);
            let index = self.running()?;
            self.nodes[index].event("colliding enrollment added", "");
            self.nodes[index].add(&member.chain)?;
        }
        Ok(())
    }
}
