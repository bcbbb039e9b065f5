//! Tells the facts that are cut off from the others, for a job that asks that of the whole log.
//!
//! In the order of the log the signers take turns at random, and are far too many for the cache of their chains. So one
//! bit is remembered for each of them, until any key is revoked.

use hashbrown::HashMap;
use parking_lot::RwLock;

use crate::fact::{Fact, FactId};
use crate::store::error::Result;
use crate::store::index::schema;
use crate::store::log::Position;
use crate::store::view::View;

/// What fits in 2.2 MB. Further signers have their chains looked up for each fact.
const MAX_SIGNERS: usize = 56 << 10;

#[derive(Default)]
pub(in crate::store) struct CutOffCache(RwLock<Known>);

#[derive(Default)]
struct Known {
    /// The cache is valid for the views whose last revocation lies at this position.
    last_revocation: Option<Position>,
    by_via: HashMap<FactId, bool>,
}

impl CutOffCache {
    fn get(&self, last_revocation: Option<Position>, via: &FactId) -> Option<bool> {
        let known = self.0.read();
        known.by_via.get(via).copied().filter(|_| known.last_revocation == last_revocation)
    }

    fn insert(&self, last_revocation: Option<Position>, via: FactId, is_cut_off: bool) {
        let mut known = self.0.write();
        if known.last_revocation != last_revocation {
            *known = Known { last_revocation, by_via: HashMap::new() };
        }
        if known.by_via.len() < MAX_SIGNERS {
            known.by_via.insert(via, is_cut_off);
        }
    }

    pub fn clear(&self) {
        *self.0.write() = Known::default();
    }
}

impl View {
    /// Returns a test of whether a valid fact has a revoked key on its chain. It is not for a write transaction.
    pub fn is_cut_off(&self) -> Result<impl Fn(&Fact) -> Result<bool>> {
        let last_revocation = self.index.scan(&schema::revoked_members())?.next_position()?;
        let look_up = |fact: &Fact| {
            let via = fact.via().filter(|via| *via != self.network);
            let link = via.map(|via| self.link_in_passing(&via)).transpose()?.flatten();
            let chain = link.map_or_else(|| self.chain_of(fact), |link| Ok(link.subtree()))?;
            Ok(self.first_revoked(&chain)?.is_some())
        };
        Ok(move |fact: &Fact| {
            // Only the charter has several keys that sign under it.
            let Some(via) = fact.via().filter(|via| *via != self.network) else { return look_up(fact) };
            match self.cut_off.get(last_revocation, &via) {
                Some(is_cut_off) => Ok(is_cut_off),
                None => look_up(fact).inspect(|is| self.cut_off.insert(last_revocation, via, *is)),
            }
        })
    }
}
