//! Does a commit's lookups beforehand, with no lock, and so on any thread.
//!
//! A commit would spend most of its time searching the sorted tables: for the enrollments that its facts name, for
//! their members' signer summaries, and to confirm that the facts are new. Tables and records never change, so all that
//! is found here stays true, whatever is committed meanwhile. The commit searches only what has come since.

use std::sync::Arc;

use hashbrown::HashMap;

use super::Store;
use super::error::Result;
use super::health::Generation;
use super::index::{HashPrefix, Probed, schema};
use super::log::{MAX_PACKED_MEMBERS, Position, Record};
use super::view::{EnrollmentLink, View, ViewState};
use crate::fact::{Fact, FactId, Key, Role, Verified};

pub struct Prefetch {
    pub(super) generation: Generation,
    pub(super) looked_up: Arc<LookedUp>,
    pub(super) probed: Arc<Probed>,
}

#[derive(Clone, Default)]
pub(super) struct LookedUp {
    pub links: HashMap<FactId, Arc<EnrollmentLink>>,
    /// The enrollments of keys that are to be revoked, and the versions before new rosters.
    pub records: HashMap<Position, Record>,
    /// The positions of the members' signer summaries, for each roster whose members all have one.
    pub summaries: HashMap<FactId, Vec<Option<Position>>>,
}

impl Prefetch {
    /// Adds what was found in the same view or a later one.
    pub fn merge(mut self, other: Self) -> Self {
        if self.generation != other.generation {
            return other;
        }
        let (all, more) = (Arc::make_mut(&mut self.looked_up), Arc::unwrap_or_clone(other.looked_up));
        all.links.extend(more.links);
        all.records.extend(more.records);
        all.summaries.extend(more.summaries);
        Arc::make_mut(&mut self.probed).extend(Arc::unwrap_or_clone(other.probed));
        self
    }
}

impl Store {
    /// Also returns held facts whose signatures `facts` may repeat. Anyone may have made `facts`, so each gets only a
    /// few lookups.
    pub fn prefetch(&self, facts: &[Fact]) -> Result<(Prefetch, Vec<Verified>)> {
        let is_all_verified = self.unchecked_from().is_none();
        let (prefetch, held) = self.view()?.prefetch(facts)?;
        Ok((prefetch, held.into_iter().filter(|_| is_all_verified).map(Verified::read_back).collect()))
    }
}

impl View {
    pub(super) fn prefetch(mut self, facts: &[Fact]) -> Result<(Prefetch, Vec<Fact>)> {
        self.probe(facts.iter().flat_map(hashes_of).collect())?;
        let may_be_held: Vec<bool> = facts.iter().map(|fact| self.may_hold(fact)).collect::<Result<_>>()?;
        let facts = || facts.iter().zip(may_be_held.iter().copied());
        let ids = facts()
            .filter(|(_, may_be_held)| *may_be_held)
            .map(|(fact, _)| hash(&schema::ids().with(&fact.id())));
        self.probe(ids.collect())?;
        let (found, hashes, held) = Default::default();
        let mut fetcher = Fetcher { view: &self, found, hashes, held };
        facts().try_for_each(|(fact, may_be_held)| fetcher.fetch(fact, may_be_held))?;
        let Fetcher { found, hashes, held, .. } = fetcher;
        self.probe(hashes)?;

        let (generation, probed) = (self.generation(), self.index.probed.take().unwrap_or_default());
        Ok((Prefetch { generation, looked_up: found.into(), probed }, held))
    }

    pub(super) fn probe(&mut self, hashes: Vec<HashPrefix>) -> Result<()> {
        let ViewState { index, context, .. } = &mut **self;
        index.probe(hashes, &context.filters)
    }

    /// Uses `prefetch` for this view's lookups. It must be from this view or an earlier one.
    pub(super) fn use_prefetch(&mut self, prefetch: Option<&Prefetch>) {
        (self.looked_up, self.index.probed) =
            prefetch.map(|it| (it.looked_up.clone(), it.probed.clone())).unzip();
    }
}

struct Fetcher<'a> {
    view: &'a View,
    found: LookedUp,
    /// The hashes to probe for that the facts do not show by themselves.
    hashes: Vec<HashPrefix>,
    held: Vec<Fact>,
}

impl Fetcher<'_> {
    fn fetch(&mut self, fact: &Fact, may_be_held: bool) -> Result<()> {
        if may_be_held && let Some(same) = self.view.get(&fact.id())? {
            self.held.push(fact.clone());
            self.found.records.insert(same.at, Record { fact: fact.clone(), ..same });
            return Ok(());
        }
        // The previous version is read first, since that shows where most of the members' signer summaries are.
        if let Some(roster) = fact.as_roster().filter(|roster| roster.members.len() <= MAX_PACKED_MEMBERS)
            && let Some(before) = self.view.first_of_version(&roster.team, roster.version.wrapping_sub(1))?
            && before.fact.as_roster().is_some_and(|before| before.members.len() <= MAX_PACKED_MEMBERS)
        {
            self.found.records.insert(before.at, before);
        }
        let via = fact.via().filter(|via| *via != self.view.network);
        if let Some(via) = via.map(|via| self.link(via)).transpose()?.flatten()
            && let Some(roster) = fact.as_roster().filter(|roster| roster.members.len() <= MAX_PACKED_MEMBERS)
            && via.enrollment().role == Role::Admin
            && let summaries = self.view.summaries_of(&roster.members)?
            && summaries.iter().all(Option::is_some)
        {
            self.found.summaries.insert(fact.id(), summaries);
        }
        fact.revoked_key().map_or(Ok(()), |key| self.fetch_enrollment(&key))
    }

    fn link(&mut self, id: FactId) -> Result<Option<Arc<EnrollmentLink>>> {
        if let Some(link) = self.found.links.get(&id) {
            return Ok(Some(link.clone()));
        }
        Ok(self.view.link_in_passing(&id)?.inspect(|link| self.keep(link)))
    }

    fn keep(&mut self, link: &Arc<EnrollmentLink>) {
        self.hashes.extend(link.subtree().iter().map(|key| hash(&schema::revocations().with(key))));
        self.found.links.insert(link.fact.id(), link.clone());
    }

    fn fetch_enrollment(&mut self, key: &Key) -> Result<()> {
        let read = |at| self.view.read(at).map(Some);
        let Some(record) = self.view.index.find(&schema::enrollments().with(key), read)? else {
            return Ok(());
        };
        record.fact.via().map(|via| self.link(via)).transpose()?;
        self.held.push(record.fact.clone());
        self.found.records.insert(record.at, record);
        Ok(())
    }
}

/// What is looked up when `fact` is added, besides its id.
fn hashes_of(fact: &Fact) -> impl Iterator<Item = HashPrefix> {
    let hashes = [
        fact.subject().map(|key| hash(&schema::revocations().with(&key))),
        fact.revoked_key().map(|key| hash(&schema::enrollments().with(&key))),
        fact.as_roster().map(|roster| hash(&schema::versions().with((&roster.team, roster.version)))),
    ];
    // The neighbouring versions show whether a roster is the highest, and whether it drops a member.
    let beside = fact.as_roster().into_iter().flat_map(|roster| {
        let versions = [roster.version.wrapping_sub(1), roster.version.wrapping_add(1)];
        versions.map(|version| hash(&schema::versions().with((&roster.team, version))))
    });
    hashes.into_iter().flatten().chain(beside)
}

fn hash(key: &[u8]) -> HashPrefix {
    *key.first_chunk().expect("a key that is looked up by hash has one")
}
