//! Does a commit's lookups beforehand, with no lock, and so on any thread.
//!
//! A commit would spend most of its time searching the sorted tables: for the enrollments that its facts name, for
//! their members' cards, and to confirm that the facts are new. What is found there stays true, whatever is committed
//! meanwhile. What is not found is looked up again, and each table then remembers that it lacks it.

use std::sync::Arc;

use hashbrown::HashMap;

use super::Store;
use super::address;
use super::error::Result;
use super::health::Generation;
use super::index::schema;
use super::log::MAX_PACKED_MEMBERS;
use super::view::{EnrollmentLink, View};
use crate::fact::{Body, Fact, FactId, Key, Verified};

pub(super) type Links = HashMap<FactId, Arc<EnrollmentLink>>;

pub struct Prefetch {
    pub(super) generation: Generation,
    pub(super) links: Arc<Links>,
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

impl Store {
    /// Also returns held facts whose signatures `facts` may repeat. Anyone may have made `facts`, so each gets only a
    /// few lookups.
    pub fn prefetch(&self, facts: &[Fact]) -> Result<(Prefetch, Vec<Verified>)> {
        let is_all_verified = self.unchecked_from().is_none();
        let (view, mut links, mut held) = (self.view()?, Links::with_capacity(facts.len()), Vec::new());
        for fact in facts {
            let related = match view.get(&fact.id())? {
                Some(same) => Some(same.fact),
                None => view.prefetch_new(fact, &mut links)?,
            };
            held.extend(related.filter(|_| is_all_verified).map(Verified::read_back));
        }
        Ok((Prefetch { generation: view.generation(), links: links.into() }, held))
    }
}

impl View {
    /// For a revocation, it returns an enrollment of its key.
    fn prefetch_new(&self, fact: &Fact, links: &mut Links) -> Result<Option<Fact>> {
        if let Some(id) = fact.via().filter(|id| *id != self.network && !links.contains_key(id)) {
            links.extend(self.link(&id)?.map(|link| (id, link)));
        }
        if let Some(key) = fact.subject() {
            self.index.prefetch(&schema::revocations().with(&key))?;
        }
        if let Body::Roster(roster) = fact.body() {
            self.index.prefetch(&schema::versions().with((&roster.team, roster.version)))?;
            if roster.members.len() <= MAX_PACKED_MEMBERS
                && fact.via().is_some_and(|via| links.contains_key(&via))
            {
                self.cards_of(&roster.members)?;
            }
        }
        fact.revoked_key().map_or(Ok(None), |key| self.prefetch_mark(&key, links))
    }

    fn prefetch_mark(&self, key: &Key, links: &mut Links) -> Result<Option<Fact>> {
        let record = self.index.find(&schema::enrollments().with(key), |at| self.read(at).map(Some))?;
        let Some(link) = record.map_or(Ok(None), |record| self.link_from(record))? else { return Ok(None) };
        links.extend(link.above.clone().map(|above| (above.fact.id(), above)));
        self.index.prefetch(&schema::ids().with(&address::mark_id(
            &link.chain,
            link.enrollment().role,
            key,
        )))?;
        Ok(Some(link.fact.clone()))
    }
}
