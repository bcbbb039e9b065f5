//! Collects the facts that a key has signed and that should be signed again under a new chain.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use itertools::Itertools;

use crate::fact::{Body, Date, Enrollment, Fact, FactId, Key, Notice, Role, Roster, Scope};
use crate::store::Subtree;
use crate::store::address::notices_and_unknown;
use crate::trust::{Grant, Trust};
use crate::{CallerError, Error};

/// Besides one fact for each key and team, a plan may have this many: notices, more enrollments of a key, more rosters
/// of a team. Nobody would read more, and a stolen leaver could have its flood copied, and so outlast it.
const MAX_UNLISTED: usize = 4096;
/// This many members of a roster take as much space as a usual fact.
const MEMBERS_PER_FACT: usize = 8;

/// A fact to sign. It keeps the date of its original, so that a device which signs it twice makes one fact.
pub struct Draft {
    pub via: FactId,
    pub date: Date,
    pub body: Body,
}

#[derive(Default)]
pub struct FactsToCopy {
    /// The distinct live enrollments of keys that are not revoked.
    enrollments: BTreeMap<Key, Vec<(Enrollment, Date)>>,
    /// The same, by the key's subtree under each.
    held: HashMap<Subtree, Vec<Enrollment>>,
    /// For each team, its latest live roster, and any others down to the version in force.
    rosters: Vec<(Roster, Date)>,
    /// The revocations that it has signed notices of, and those of the admins and devices that it has enrolled or
    /// that those rosters list. A revoked key stays behind, so its revocation would stop travelling once the old
    /// chain is cut. A thief could then have the key enrolled again, while a copied roster still lists it.
    revocations: Vec<Fact>,
    /// The keys that its notices revoke, by the chain of each notice.
    noticed: HashSet<(Subtree, Key)>,
}

impl FactsToCopy {
    /// This device's own. Rosters and notices are looked for only under `grants`. What it signed under those that
    /// are `cut_off` counts as if it were live.
    pub fn own(trust: &Trust, author: &Key, grants: &[Grant], cut_off: &[Grant]) -> Result<Self, Error> {
        Self::of(trust, author, grants, cut_off, usize::MAX)
    }

    /// The same for a leaver, whose key may have been stolen.
    pub fn of_leaver(trust: &Trust, leaver: &Key, grants: &[Grant]) -> Result<Self, Error> {
        Self::of(trust, leaver, grants, &[], MAX_UNLISTED)
    }

    fn of(
        trust: &Trust,
        author: &Key,
        grants: &[Grant],
        cut_off: &[Grant],
        mut room: usize,
    ) -> Result<Self, Error> {
        let cut_off_chains: BTreeSet<_> = cut_off.iter().map(Grant::subtree).collect();
        let (mut to_copy, mut revoked) = (Self::default(), BTreeSet::new());
        let mut count_unlisted = |facts: usize| {
            room.checked_sub(facts)
                .map(|left| room = left)
                .ok_or(Error::Caller(CallerError::TooMuchToTakeOver))
        };
        for record in trust.view().enrollments_by(author)? {
            let fact = record?.fact;
            let Some(enrollment) = fact.as_enrollment().filter(|_| fact.author() == *author) else {
                continue;
            };
            let chain = trust.view().chain_of(&fact)?;
            if trust.is_revoked(&enrollment.key)? {
                revoked.extend((enrollment.role != Role::Subkey).then_some(enrollment.key));
            } else if trust.is_live(&chain)? || cut_off_chains.contains(&chain) {
                to_copy.held.entry(chain.child(enrollment.key)).or_default().push(enrollment.clone());
                let distinct = to_copy.enrollments.entry(enrollment.key).or_default();
                if distinct.iter().all(|(other, _)| other != enrollment) {
                    count_unlisted(usize::from(!distinct.is_empty()))?;
                    distinct.push((enrollment.clone(), fact.date()));
                }
            }
        }
        to_copy.rosters = current_rosters(trust, &[grants, cut_off].concat())?;
        for ((one, _), (next, _)) in to_copy.rosters.iter().tuple_windows() {
            if one.team == next.team {
                count_unlisted(1 + next.members.len() / MEMBERS_PER_FACT)?;
            }
        }
        for chain in grants.iter().map(Grant::subtree).unique() {
            for item in trust.view().items(&notices_and_unknown(&chain), usize::MAX)? {
                to_copy
                    .noticed
                    .extend(trust.view().read(item.at)?.fact.revoked_key().map(|key| (chain.clone(), key)));
            }
        }
        for chain in &cut_off_chains {
            for at in trust.view().positions_ever_in(&notices_and_unknown(chain), usize::MAX)? {
                revoked.extend(trust.view().read(at)?.fact.revoked_key());
            }
        }
        revoked.extend(to_copy.noticed.iter().map(|(_, key)| key));
        revoked.extend(to_copy.rosters.iter().flat_map(|(roster, _)| &roster.members));
        to_copy.revocations = revoked.iter().map(|key| trust.revocation(key)).flatten_ok().try_collect()?;
        count_unlisted(to_copy.revocations.len())?;
        Ok(to_copy)
    }

    /// The notices come first, so that no crash leaves the rest without them.
    pub fn bodies(&self) -> impl Iterator<Item = (Body, Date)> {
        let notices =
            self.revocations.iter().map(|one| (Body::Notice(Notice { revocation: one.clone() }), one.date()));
        let enrollments =
            self.enrollments.values().flatten().map(|(one, date)| (Body::Enrollment(one.clone()), *date));
        notices
            .chain(enrollments)
            .chain(self.rosters.iter().map(|(one, date)| (Body::Roster(one.clone()), *date)))
    }

    /// Whether it is signed already under the chain of `grant`.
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
            _ => Ok(false),
        }
    }
}

fn current_rosters(trust: &Trust, grants: &[Grant]) -> Result<Vec<(Roster, Date)>, Error> {
    let mut chains_by_team = BTreeMap::<Scope, Vec<Subtree>>::new();
    for grant in grants.iter().filter(|grant| grant.role == Role::Admin) {
        for team in trust.view().teams_with_rosters_in(&grant.subtree(), &grant.scope)? {
            chains_by_team.entry(team?).or_default().push(grant.subtree());
        }
    }
    let mut rosters = Vec::new();
    for (team, chains) in chains_by_team {
        let mut scans: Vec<_> =
            chains.iter().map(|chain| trust.view().rosters_by(&team, chain)).try_collect()?;
        let latest: Vec<_> = scans.iter_mut().map(|scan| scan.next_listing()).try_collect()?;
        let Some(highest) = latest.iter().flatten().map(|listing| listing.version).max() else { continue };
        // The latest counts even below the version in force, which may be a thief's.
        let in_force = trust.apparent_roster(&team)?.map_or(0, |roster| roster.version);
        let mut seen = HashSet::new();
        for ((scan, mut next), chain) in scans.iter_mut().zip(latest).zip(&chains) {
            // Under a chain that is cut off, the older ones would only bring back members who were dropped.
            let lowest = if trust.is_live(chain)? { highest.min(in_force) } else { highest };
            while let Some(listing) = next.filter(|listing| listing.version >= lowest) {
                if seen.insert((listing.version, listing.members)) {
                    let fact = trust.view().read(listing.at)?.fact;
                    if let Some(roster) = fact.as_roster()
                        && !would_undo_a_removal(trust, chain, roster)?
                    {
                        rosters.push((roster.clone(), fact.date()));
                    }
                }
                next = scan.next_listing()?;
            }
        }
    }
    Ok(rosters)
}

/// Whether a roster under a cut-off `chain` lists a key that a later one, which fell with it, had dropped. Whoever
/// revoked the leaver was not shown that the key would come back. It is copied all the same if it drops a member of
/// the roster in force, or the leaver's thief could undo that removal by signing anything.
fn would_undo_a_removal(trust: &Trust, chain: &Subtree, roster: &Roster) -> Result<bool, Error> {
    let Some(leaver) = trust.first_revoked(chain)?.map(|at| chain[at]) else { return Ok(false) };
    let in_force = trust.apparent_roster(&roster.team)?.map(|one| one.members).unwrap_or_default();
    if in_force.iter().any(|key| !roster.lists(key)) {
        return Ok(false);
    }
    let mut scan = trust.view().rosters(&roster.team)?;
    while let Some(signer) = scan.next_chain()? {
        // Any other key that is revoked was a thief's.
        if signer.contains(&leaver)
            && trust.is_live(&signer.iter().copied().filter(|key| *key != leaver).collect::<Subtree>())?
            && let Some(last) = scan.next_listing()?.filter(|last| last.version > roster.version)
        {
            let (last, _) = trust.view().roster_at(last.at)?;
            if roster.members.iter().any(|key| !last.lists(key) && !in_force.contains(key)) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
