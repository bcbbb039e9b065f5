//! Which index entries a record gets. Commits, start-up and repair all index through here.

use std::sync::Arc;

use super::error::Result;
use super::index::entry::{Entry, ID_BYTES, Table};
use super::lane::{Lane, Path, Section};
use super::log::{Position, Record};
use super::view::{Link, View};
use crate::fact::{Body, Enrollment, Fact, Key, Revocation, Role, Roster};

/// In [`Table::Keys`], the byte after the key. Enrollments have their role added to theirs.
pub(super) const REVOKED: u8 = 0;
pub(super) const ENROLLED: u8 = 1;

impl View {
    /// Indexes the record that comes next in the log.
    pub(super) fn file(&mut self, record: &Record) -> Result<()> {
        let fact = &record.fact;
        let mut missing = self.missing(fact)?;
        if record.pending && missing.is_empty() {
            // An old segment has brought back what it lacked. It must be filed, to be found overdue.
            missing.extend(fact.names().find(|id| *id != self.network));
        }
        let entries = if record.pending || !missing.is_empty() {
            missing
                .iter()
                .map(|missing| Entry::waiting(missing).id(&fact.id()).bytes(&fact.author().0))
                .collect()
        } else {
            let entries = self.entries(fact)?;
            Arc::make_mut(&mut self.totals).insert(&fact.id());
            entries
        };
        entries.into_iter().for_each(|entry| self.index.insert(entry, record.at));
        self.end = record.end();
        self.unsealed += 1;
        Ok(())
    }

    /// Where a valid fact is filed.
    pub fn section_of(&self, fact: &Fact) -> Result<Section> {
        Ok(match fact.as_revocation() {
            Some(revocation) => revocation_section(self.named_link(&revocation.enrollment)?.as_deref()),
            None => Section::Rest,
        })
    }

    fn entries(&self, fact: &Fact) -> Result<Vec<Entry>> {
        let lane = self.lane_of(fact)?;
        let mut entries = match fact.body() {
            Body::Charter(_) | Body::Unknown { .. } => Vec::new(),
            Body::Enrollment(enrollment) => self.enrollment_entries(fact, enrollment, &lane)?,
            Body::Revocation(revocation) => self.revocation_entries(fact, revocation, &lane)?,
            Body::Roster(roster) => self.roster_entries(roster, &lane)?,
        };
        entries.extend(self.revoked_admin_entry(fact)?);
        entries.push(Entry::filed(self.section_of(fact)?, &Path::of(&lane, &fact.id())));
        entries.push(id_entry(fact));
        Ok(entries)
    }

    fn enrollment_entries(&self, fact: &Fact, enrollment: &Enrollment, lane: &Lane) -> Result<Vec<Entry>> {
        let by_key = Entry::of(Table::Keys).key(&enrollment.key).byte(ENROLLED + enrollment.role as u8);
        // This groups a key's enrollments by chain, exactly. All the roots have one `via`, so it takes their key.
        let mut entries = vec![match self.named_link(&fact.via())? {
            Some(via) => by_key.position(via.at),
            None => by_key.position(Position::MAX).bytes(&fact.author().0),
        }];
        if let Some(earlier) = self.enrollments(&enrollment.key)?.next().transpose()? {
            entries.extend(bridges(&enrollment.key, lane, &earlier.lane));
        }
        Ok(entries)
    }

    fn revocation_entries(&self, fact: &Fact, revocation: &Revocation, lane: &Lane) -> Result<Vec<Entry>> {
        let target = self.named_link(&revocation.enrollment)?;
        let mut entries = vec![Entry::of(Table::Keys).key(&revocation.key).byte(REVOKED).id(&fact.id())];
        entries.extend(target.iter().flat_map(|target| bridges(&revocation.key, lane, &target.lane)));
        let section = revocation_section(target.as_deref());
        let seniority = target.map_or(0, |target| target.at + 1);
        entries.extend(
            lane.iter().map(|key| Entry::targets(key, section, *key == fact.author()).position(seniority)),
        );
        if section == Section::Urgent {
            entries.push(Entry::of(Table::Latest).descending(self.end));
        }
        Ok(entries)
    }

    /// A revocation counts against all of a key's enrollments, so the one that it names does not settle this.
    fn revoked_admin_entry(&self, fact: &Fact) -> Result<Option<Entry>> {
        let (key, is_both) = match fact.body() {
            Body::Enrollment(Enrollment { key, role: Role::Admin, .. }) => {
                (key, self.revocations(key)?.next().transpose()?.is_some())
            }
            Body::Revocation(Revocation { key, .. }) => {
                // A key that only begins like an admin's gets an entry too, which is harmless: it is revoked.
                let as_admin = Entry::of(Table::Keys).key(key).byte(ENROLLED + Role::Admin as u8);
                (key, self.index.scan(&as_admin)?.entry().is_some())
            }
            _ => return Ok(None),
        };
        Ok(is_both.then(|| Entry::of(Table::RevokedAdmins).bytes(&key.0)))
    }

    fn roster_entries(&self, roster: &Roster, lane: &Lane) -> Result<Vec<Entry>> {
        let in_table = |table| Entry::of(table).team(&roster.team).lane(lane).descending(roster.version);
        let version = version_entry(roster);
        let contested = self.index.scan(&version)?.entry().is_some();
        let listing = in_table(Table::Rosters).bytes(&roster.members_hash());
        Ok(vec![listing, if contested { in_table(Table::Contested) } else { version }])
    }
}

/// The entries that are searched for when `fact` is added.
pub(super) fn lookups(fact: &Fact) -> impl Iterator<Item = Entry> {
    let key = fact.as_enrollment().map(|enrollment| Entry::of(Table::Keys).key(&enrollment.key));
    [id_entry(fact)].into_iter().chain(key).chain(fact.as_roster().map(version_entry))
}

fn id_entry(fact: &Fact) -> Entry {
    Entry::of(Table::Ids).bytes(&fact.id().0[..ID_BYTES])
}

pub(super) fn version_entry(roster: &Roster) -> Entry {
    let hash = blake3::hash(&Entry::of(Table::Versions).team(&roster.team).descending(roster.version));
    Entry::of(Table::Versions).bytes(&hash.as_bytes()[..ID_BYTES])
}

fn revocation_section(target: Option<&Link>) -> Section {
    match target.map(|target| target.enrollment().role) {
        Some(Role::Subkey) => Section::SubkeyRevocations,
        _ => Section::Urgent,
    }
}

/// Ties a new fact about `key` to an earlier one. These ties connect all the facts about a key, so if some
/// lie inside a lane and some outside, then one tie crosses its edge.
fn bridges(key: &Key, lane: &Lane, other: &Lane) -> Vec<Entry> {
    let fork = lane.iter().zip(other.iter()).take_while(|(a, b)| a == b).count();
    let ends = [lane, other].into_iter().filter(|lane| lane.len() > fork);
    ends.map(|lane| Entry::of(Table::Bridges).byte(fork as u8).lane(lane).bytes(&key.0)).collect()
}
