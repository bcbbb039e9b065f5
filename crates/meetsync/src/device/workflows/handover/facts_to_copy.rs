//! Collects the facts that a key has signed and that should be signed again under a new chain. All are copied, since
//! any earlier roster can come back into force in a conflict, and any edit can raise a flag.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use itertools::Itertools;

use crate::Error;
use crate::device::workflows::earlier_keys;
use crate::fact::key_history::KeyHistory;
use crate::fact::limits::{MAX_ENROLLMENT_BYTES, USUAL_REVOCATION_BYTES};
use crate::fact::{Body, Date, Enrollment, Fact, FactId, Key, Notice, Role, RosterEdit, Scope};
use crate::store::{Listing, Position, Subtree};
use crate::trust::{Grant, Trust};

/// More than a fact's header, its signature and its body's counts take.
const BESIDES_BODY_BYTES: usize = 160;

/// A fact to sign. It keeps the date of its original, so that a device which signs it twice makes one fact.
pub struct Draft {
    pub via: FactId,
    pub date: Date,
    pub body: Body,
}

impl Draft {
    /// The most that the fact counts against an allowance, once it is signed.
    pub fn cost_at_most(&self) -> u64 {
        let body = match &self.body {
            Body::Roster(roster) => roster.team.as_str().len() + size_of_val(&roster.members[..]),
            Body::Notice(notice) => notice.revocation.bytes().len(),
            Body::Unknown { bytes, .. } => bytes.len(),
            _ => MAX_ENROLLMENT_BYTES + USUAL_REVOCATION_BYTES,
        };
        (BESIDES_BODY_BYTES + body) as u64
    }
}

#[derive(Default)]
pub struct FactsToCopy {
    /// The distinct enrollments of keys that are not revoked.
    enrollments: BTreeMap<Key, Vec<(Enrollment, Date)>>,
    /// The same, by the key's subtree under each.
    held: HashMap<Subtree, Vec<Enrollment>>,
    /// Each team's distinct rosters, highest version first.
    pub rosters: BTreeMap<Scope, Vec<Listing>>,
    /// The key's distinct edits. An edit without a roster of its version is a thief's, and would be taken to describe
    /// somebody else's roster.
    edits: Vec<Position>,
    /// The hash of each edit, by the chain under which it is signed.
    edited: HashSet<(Subtree, blake3::Hash)>,
    /// The first [key history](earlier_keys) that the key has signed for each key that it has enrolled.
    moves: HashMap<Key, (Position, Fact)>,
    /// The keys that have such a history, by the chain under which it is signed.
    moved: HashSet<(Subtree, Key)>,
    /// The revocations that it has signed notices of, and those of the admins and devices that it has enrolled or
    /// that its rosters list. A revoked key stays behind, so its revocation would stop travelling once the old
    /// chain is cut. A thief could then have the key enrolled again, while a copied roster still lists it.
    revocations: Vec<Fact>,
    /// The keys that its notices revoke, by the chain of each notice.
    noticed: HashSet<(Subtree, Key)>,
    /// How many of these facts are notices, further enrollments of a key, or further lists of a version.
    pub unusual: usize,
}

impl FactsToCopy {
    /// What `author` has signed under the chains of `grants`, whether those are live or not.
    pub fn of(trust: &Trust, author: &Key, grants: &[Grant]) -> Result<Self, Error> {
        let chains: BTreeSet<_> = grants.iter().map(Grant::subtree).collect();
        let mut to_copy = Self::default();
        let mut revoked = to_copy.collect_enrollments(trust, author, &chains)?;
        to_copy.collect_rosters(trust, grants)?;
        let mut distinct_edits = HashSet::new();
        for chain in &chains {
            to_copy.collect_edits(trust, chain, &mut distinct_edits)?;
            to_copy.collect_moves(trust, chain)?;
            for notice in trust.view().facts_of_kind(chain, Notice::KIND)? {
                to_copy.noticed.extend(notice?.1.revoked_key().map(|key| (chain.clone(), key)));
            }
        }
        revoked.extend(to_copy.noticed.iter().map(|(_, key)| key));
        to_copy.unusual += revoked.len();
        let mut looked_up = HashSet::new();
        for listing in to_copy.rosters.values().flatten() {
            for key in trust.view().roster_at(listing.at)?.0.members {
                revoked.extend((looked_up.insert(key) && trust.is_revoked(&key)?).then_some(key));
            }
        }
        to_copy.revocations = revoked.iter().map(|key| trust.revocation(key)).flatten_ok().try_collect()?;
        Ok(to_copy)
    }

    /// Returns the revoked admins and devices that it has enrolled, under any chain.
    fn collect_enrollments(
        &mut self,
        trust: &Trust,
        author: &Key,
        chains: &BTreeSet<Subtree>,
    ) -> Result<BTreeSet<Key>, Error> {
        let mut revoked = BTreeSet::new();
        for record in trust.view().enrollments_by(author)? {
            let fact = record?.fact;
            let Some(enrollment) = fact.as_enrollment().filter(|_| fact.author() == *author) else {
                continue;
            };
            let chain = trust.view().chain_of(&fact)?;
            if trust.is_revoked(&enrollment.key)? {
                revoked.extend((enrollment.role != Role::Subkey).then_some(enrollment.key));
            } else if chains.contains(&chain) {
                self.held.entry(chain.child(enrollment.key)).or_default().push(enrollment.clone());
                let distinct = self.enrollments.entry(enrollment.key).or_default();
                if distinct.iter().all(|(other, _)| other != enrollment) {
                    self.unusual += usize::from(!distinct.is_empty());
                    distinct.push((enrollment.clone(), fact.date()));
                }
            }
        }
        Ok(revoked)
    }

    fn collect_rosters(&mut self, trust: &Trust, grants: &[Grant]) -> Result<(), Error> {
        let admins = grants.iter().filter(|grant| grant.role == Role::Admin);
        for (chain, scope) in admins.map(|grant| (grant.subtree(), &grant.scope)).unique() {
            for team in trust.view().teams_with_rosters_in(&chain, scope)? {
                let team = team?;
                let mut scan = trust.view().rosters_by(&team, &chain)?;
                while let Some(listing) = scan.next_listing()? {
                    self.rosters.entry(team.clone()).or_default().push(listing);
                }
            }
        }
        for listings in self.rosters.values_mut() {
            listings.sort_by_key(|one| (Reverse(one.version), one.members));
            listings.dedup_by_key(|one| (one.version, one.members));
            self.unusual += listings.len() - listings.iter().map(|one| one.version).dedup().count();
        }
        Ok(())
    }

    fn collect_edits(
        &mut self,
        trust: &Trust,
        chain: &Subtree,
        distinct: &mut HashSet<blake3::Hash>,
    ) -> Result<(), Error> {
        for found in trust.view().facts_of_kind(chain, RosterEdit::KIND)? {
            let (at, fact) = found?;
            let (Some(edit), Some(hash)) = (RosterEdit::parse(fact.body()), hash_of(fact.body())) else {
                continue;
            };
            let rosters = self.rosters.get(&edit.team).map_or(&[][..], Vec::as_slice);
            if rosters.binary_search_by_key(&Reverse(edit.version), |one| Reverse(one.version)).is_ok() {
                self.edits.extend(distinct.insert(hash).then_some(at));
            }
            self.edited.insert((chain.clone(), hash));
        }
        Ok(())
    }

    fn collect_moves(&mut self, trust: &Trust, chain: &Subtree) -> Result<(), Error> {
        for kind in KeyHistory::KINDS {
            for found in trust.view().facts_of_kind(chain, kind)? {
                let (at, fact) = found?;
                let key = earlier_keys::new_key_in(fact.body());
                let Some(key) = key.filter(|key| self.enrollments.contains_key(key)) else { continue };
                self.moved.insert((chain.clone(), key));
                if self.moves.get(&key).is_none_or(|(first, _)| at < *first) {
                    self.moves.insert(key, (at, fact));
                }
            }
        }
        Ok(())
    }

    /// The key history of `key`, to go with its enrollment under `grant`, unless `signer` has signed one there. A false
    /// history is not copied, since it would count against the signer's own.
    pub fn word_on_move(&self, trust: &Trust, key: Key, grant: &Grant, signer: &Self) -> Option<Draft> {
        let (_, word) = self.moves.get(&key).filter(|_| !signer.moved.contains(&(grant.subtree(), key)))?;
        earlier_keys::is_true(trust, word).then(|| Draft {
            via: grant.id,
            date: word.date(),
            body: word.body().clone(),
        })
    }

    /// The notices and edits come first, so that no crash leaves the rest without them. For the same reason a team's
    /// higher versions come before its lower ones.
    pub fn bodies(&self, trust: &Trust) -> impl Iterator<Item = Result<(Body, Date), Error>> {
        let read = |at: Position| {
            let fact = trust.view().read(at)?.fact;
            Ok((fact.body().clone(), fact.date()))
        };
        let notices =
            self.revocations.iter().map(|one| (Body::Notice(Notice { revocation: one.clone() }), one.date()));
        let enrollments =
            self.enrollments.values().flatten().map(|(one, date)| (Body::Enrollment(one.clone()), *date));
        notices
            .map(Ok)
            .chain(self.edits.iter().copied().map(read))
            .chain(enrollments.map(Ok))
            .chain(self.rosters.values().flatten().map(|one| one.at).map(read))
    }

    pub fn has_enrolled(&self, key: &Key) -> bool {
        self.enrollments.contains_key(key)
    }

    /// Whether it is signed already under the chain of `grant`, which must be among those that were collected.
    pub fn has(&self, trust: &Trust, grant: &Grant, body: &Body) -> Result<bool, Error> {
        match body {
            Body::Enrollment(one) => {
                Ok(self.held.get(&grant.subtree().child(one.key)).is_some_and(|held| held.contains(one)))
            }
            Body::Roster(roster) => {
                let mut scan = trust.view().rosters_by(&roster.team, &grant.subtree())?;
                scan.skip_down_to(roster.version)?;
                while let Some(listing) = scan.next_listing()?.filter(|one| one.version == roster.version) {
                    if trust.view().read(listing.at)?.fact.as_roster() == Some(roster) {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
            Body::Notice(Notice { revocation }) => {
                Ok(revocation.revoked_key().is_some_and(|key| self.noticed.contains(&(grant.subtree(), key))))
            }
            _ => Ok(hash_of(body).is_some_and(|hash| self.edited.contains(&(grant.subtree(), hash)))),
        }
    }
}

fn hash_of(edit: &Body) -> Option<blake3::Hash> {
    let Body::Unknown { kind: RosterEdit::KIND, bytes } = edit else { return None };
    Some(blake3::hash(bytes))
}
