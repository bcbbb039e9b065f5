//! Doing a large commit's lookups beforehand, on several threads.
//!
//! A commit is serial, and most of it is searching the runs: for the enrollments that its facts name, and to
//! find that they are new. Runs never change, so that can be done before the lock is taken.

use std::collections::HashMap;
use std::sync::Arc;

use super::error::Result;
use super::filing::lookups;
use super::health::Generation;
use super::index::Absent;
use super::view::{Link, View};
use crate::fact::{Fact, FactId};
use crate::platform::in_parallel;

#[derive(Default)]
pub struct Lookahead {
    pub(super) generation: Generation,
    pub(super) absent: Absent,
    pub(super) links: HashMap<FactId, Arc<Link>>,
}

impl View {
    pub fn look_ahead(&self, facts: &[Fact], threads: usize) -> Result<Lookahead> {
        let mut all = Lookahead {
            generation: self.generation(),
            absent: Absent::about(&self.index),
            links: HashMap::new(),
        };
        for share in in_parallel(threads, facts, |share| self.look_up(share)) {
            let share = share?;
            all.absent.extend(share.absent);
            all.links.extend(share.links);
        }
        Ok(all)
    }

    fn look_up(&self, facts: &[Fact]) -> Result<Lookahead> {
        let mut found = Lookahead::default();
        for fact in facts {
            for entry in lookups(fact) {
                found.absent.try_add(&self.index, &entry)?;
            }
            if let Some(id) = fact.via().filter(|id| *id != self.network) {
                found.links.extend(self.link(&id)?.map(|link| (id, link)));
            }
        }
        Ok(found)
    }
}
