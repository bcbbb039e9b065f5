//! Does a large commit's index lookups beforehand, on several threads.
//!
//! A commit runs on one thread, and spends most of its time searching the sorted tables: for the enrollments
//! that its facts name, and to confirm that the facts are new. The tables never change, so this can be done
//! before the lock is taken.

use std::collections::HashMap;
use std::sync::Arc;

use super::error::Result;
use super::health::Generation;
use super::indexer::lookups;
use super::view::{EnrollmentLink, View};
use crate::fact::{FactId, Verified};

pub struct Prefetch {
    pub(super) generation: Generation,
    pub(super) links: Arc<HashMap<FactId, Arc<EnrollmentLink>>>,
}

impl Prefetch {
    /// Adds what was found in the same view or a later one.
    pub fn merge(mut self, other: Self) -> Self {
        if self.generation != other.generation {
            return other;
        }
        Arc::make_mut(&mut self.links).extend(Arc::unwrap_or_clone(other.links));
        self
    }
}

impl View {
    pub fn prefetch<'a>(&self, facts: impl IntoIterator<Item = &'a Verified>) -> Result<Prefetch> {
        let mut links = HashMap::new();
        for fact in facts {
            for entry in lookups(fact) {
                self.index.prefetch(&entry)?;
            }
            if let Some(id) = fact.via().filter(|id| *id != self.network) {
                links.extend(self.link(&id)?.map(|link| (id, link)));
            }
        }
        Ok(Prefetch { generation: self.generation(), links: links.into() })
    }
}
