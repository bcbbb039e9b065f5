//! Which index entries a record gets. Commits, start-up and repair all index through here.

use std::sync::Arc;

use super::address::{self, Tier};
use super::error::Result;
use super::index::entry::{Entry, ID_BYTES, Posting, State, Table};
use super::log::{Position, Record};
use super::subtree::Subtree;
use super::view::View;
use crate::fact::{Body, Enrollment, Fact, Revocation, Role, Roster};

const LATE_ENROLLMENTS_KEPT: usize = 16;

impl View {
    /// The last few enrollments from `since` on that came after their keys' revocations.
    pub fn late_enrollments(&self, since: Position) -> impl Iterator<Item = Result<Record>> {
        self.late_enrollments.iter().take_while(move |at| **at >= since).map(|at| self.read(*at))
    }

    /// Indexes the record that comes next in the log. It must be readable already.
    pub(super) fn file(&mut self, record: &Record) -> Result<()> {
        let fact = &record.fact;
        let mut missing = self.missing(fact)?;
        if record.pending && missing.is_empty() {
            // An old segment has brought back what it lacked. It must be filed, to be found overdue.
            missing.extend(fact.names().find(|id| *id != self.network));
        }
        for missing in &missing {
            self.index.insert(Entry::waiting(missing).id(&fact.id()).bytes(&fact.author().0), record.at);
        }
        if !record.pending && missing.is_empty() {
            self.file_valid(fact, record.at)?;
        }
        self.end = record.end();
        self.unsealed += 1;
        Ok(())
    }

    /// Adds an entry of [`Table::Items`], and keeps the sums in step.
    pub(super) fn post(&mut self, address: &[u8], posting: Posting) {
        self.index.insert(posting.entry(address), posting.at);
        Arc::make_mut(&mut self.totals[Tier::of(address) as usize]).post(&posting);
        Arc::make_mut(&mut self.usage).post(address, &posting);
    }

    fn file_valid(&mut self, fact: &Fact, at: Position) -> Result<()> {
        let (chain, cost) = (self.chain_of(fact)?, self.cost_of(fact)?);
        match fact.body() {
            Body::Charter(_) | Body::Unknown { .. } => {}
            Body::Enrollment(enrollment) => self.file_enrollment(fact, enrollment, &chain, at)?,
            Body::Revocation(revocation) => self.file_revocation(revocation, at)?,
            Body::Roster(roster) => {
                self.roster_entries(roster, &chain)?
                    .into_iter()
                    .for_each(|entry| self.index.insert(entry, at));
            }
        }
        let state = if self.first_revoked(&chain)?.is_some() { State::CutOff } else { State::Live };
        self.post(&address::of_fact(&chain, fact), Posting { id: fact.id(), state, cost, at });
        self.index.insert(id_entry(fact), at);
        Ok(())
    }

    fn file_enrollment(
        &mut self,
        fact: &Fact,
        body: &Enrollment,
        chain: &Subtree,
        at: Position,
    ) -> Result<()> {
        let by_key = Entry::of(Table::Keys).key(&body.key).byte(body.role as u8);
        // This groups a key's enrollments by chain, exactly. All the roots have one `via`, so it takes their key.
        let by_key = match self.named_link(&fact.via())? {
            Some(via) => by_key.position(via.at),
            None => by_key.position(Position::MAX).bytes(&fact.author().0),
        };
        self.index.insert(by_key, at);
        self.index.insert(
            Entry::of(Table::Children).key(&fact.author()).byte((body.role == Role::Subkey).into()),
            at,
        );
        if body.role == Role::Admin {
            self.index.insert(Entry::of(Table::Admins).team(&body.scope).chain(&chain.child(body.key)), at);
        }
        if self.is_revoked(&body.key)? {
            self.mark(chain, body.role, &body.key, at)?;
            let late = Arc::make_mut(&mut self.late_enrollments);
            late.push_front(at);
            late.truncate(LATE_ENROLLMENTS_KEPT);
            if body.role != Role::Subkey {
                self.index.insert(Entry::of(Table::RevokedMembers).descending(at), at);
            }
            if body.role == Role::Admin {
                self.index.insert(Entry::of(Table::RevokedAdmins).bytes(&body.key.0), at);
            }
        }
        Ok(())
    }

    fn file_revocation(&mut self, body: &Revocation, at: Position) -> Result<()> {
        let is_first = !self.is_revoked(&body.key)?;
        self.index.insert(Entry::of(Table::Revocations).key(&body.key), at);
        if is_first {
            let marks_member = self.note_revoked(body, at)?;
            if marks_member {
                self.index.insert(Entry::of(Table::Latest).descending(at), at);
            }
            // Live or not: a thief can hide its live slot behind any number of dead ones.
            let highest = self.distinct_enrollments(&body.key)?.next().transpose()?;
            if self.roots.contains(&body.key)
                || highest.is_some_and(|link| link.enrollment().role != Role::Subkey)
            {
                self.index.insert(Entry::of(Table::RevokedMembers).descending(at), at);
            }
            // A key that only begins like an admin's gets an entry too, which is harmless: it is revoked.
            let as_admin = Entry::of(Table::Keys).key(&body.key).byte(Role::Admin as u8);
            if self.index.scan(&as_admin)?.entry().is_some() {
                self.index.insert(Entry::of(Table::RevokedAdmins).bytes(&body.key.0), at);
            }
        }
        Ok(())
    }

    fn roster_entries(&self, roster: &Roster, chain: &Subtree) -> Result<Vec<Entry>> {
        let in_table = |table| Entry::of(table).team(&roster.team).chain(chain).descending(roster.version);
        let version = version_entry(roster);
        let contested = self.index.scan(&version)?.entry().is_some();
        let listing = in_table(Table::Rosters).bytes(&roster.members_hash());
        Ok(vec![listing, if contested { in_table(Table::Contested) } else { version }])
    }
}

/// The entries that are searched for when `fact` is added.
pub(super) fn lookups(fact: &Fact) -> impl Iterator<Item = Entry> {
    let key = fact.subject().map(|key| Entry::of(Table::Revocations).key(&key));
    [id_entry(fact)].into_iter().chain(key).chain(fact.as_roster().map(version_entry))
}

fn id_entry(fact: &Fact) -> Entry {
    Entry::of(Table::Ids).bytes(&fact.id().0[..ID_BYTES])
}

pub(super) fn version_entry(roster: &Roster) -> Entry {
    let hash = blake3::hash(&Entry::of(Table::Versions).team(&roster.team).descending(roster.version));
    Entry::of(Table::Versions).bytes(&hash.as_bytes()[..ID_BYTES])
}
