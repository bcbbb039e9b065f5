//! Collects the facts that a key has signed and that should be signed again under a new chain.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Bound;

use itertools::Itertools;

use super::late_copy;
use crate::device::earlier_keys;
use crate::fact::{Body, Date, Enrollment, Fact, FactId, Key, Notice, Role, Roster, Scope};
use crate::store::address::notices_and_unknown;
use crate::store::{Position, Subtree};
use crate::trust::edited::{self, Edits};
use crate::trust::{Grant, Trust, readmission};
use crate::{CallerError, Error};

/// Besides one fact for each key and team, a plan may have this many: notices, more enrollments of a key, more rosters
/// of a team. Nobody would read more, and a stolen leaver could have its flood copied, and so outlast it.
/// Earlier rosters fill what is left, words on edits may take as much again, and neither is a reason to refuse.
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
    /// The rosters below those, each team's highest first. An admin who is out of range can still put the version in
    /// force in conflict, and one of these then decides. They also show whom an edit dropped.
    earlier_rosters: Vec<(Roster, Date)>,
    /// Its distinct [words on edits](readmission::team_of_word).
    words: Vec<(Body, Date)>,
    /// The kind and the bytes of each, by the live chain under which it is signed.
    said: HashSet<(Subtree, u8, Vec<u8>)>,
    /// Its first word on the [earlier keys](earlier_keys) of each key that it has enrolled.
    moves: HashMap<Key, (Position, Fact)>,
    /// The keys that have such a word, by the chain of each.
    moved: HashSet<(Subtree, Key)>,
    /// The revocations that it has signed notices of, and those of the admins and devices that it has enrolled or
    /// that those rosters list. A revoked key stays behind, so its revocation would stop travelling once the old
    /// chain is cut. A thief could then have the key enrolled again, while a copied roster still lists it.
    revocations: Vec<Fact>,
    /// The keys that its notices revoke, by the chain of each notice.
    noticed: HashSet<(Subtree, Key)>,
    /// What is left of [`MAX_UNLISTED`] for words.
    room: usize,
    /// The teams of which a roster or a word is left out.
    pub cut_short: BTreeSet<Scope>,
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
        let earlier;
        (to_copy.rosters, earlier) = current_rosters(trust, &[grants, cut_off].concat())?;
        for ((one, _), (next, _)) in to_copy.rosters.iter().tuple_windows() {
            if one.team == next.team {
                count_unlisted(1 + next.members.len() / MEMBERS_PER_FACT)?;
            }
        }
        let mut words = BTreeMap::new();
        let mut note_if_word = |fact: &Fact| match fact.body() {
            Body::Unknown { kind, bytes } if readmission::team_of_word(fact.body()).is_some() => {
                words.entry((*kind, bytes.clone())).or_insert(fact.date());
                Some((*kind, bytes.clone()))
            }
            _ => None,
        };
        for chain in grants.iter().map(Grant::subtree).unique() {
            for item in trust.view().items(&notices_and_unknown(&chain), usize::MAX)? {
                let fact = trust.view().read(item.at)?.fact;
                to_copy.noticed.extend(fact.revoked_key().map(|key| (chain.clone(), key)));
                to_copy.said.extend(note_if_word(&fact).map(|(kind, bytes)| (chain.clone(), kind, bytes)));
                to_copy.note_if_move(&chain, item.at, fact);
            }
        }
        for chain in &cut_off_chains {
            for at in trust.view().positions_ever_in(&notices_and_unknown(chain), usize::MAX)? {
                let fact = trust.view().read(at)?.fact;
                revoked.extend(fact.revoked_key());
                note_if_word(&fact);
                to_copy.note_if_move(chain, at, fact);
            }
        }
        revoked.extend(to_copy.noticed.iter().map(|(_, key)| key));
        revoked.extend(to_copy.rosters.iter().flat_map(|(roster, _)| &roster.members));
        to_copy.revocations = revoked.iter().map(|key| trust.revocation(key)).flatten_ok().try_collect()?;
        count_unlisted(to_copy.revocations.len())?;
        to_copy.room = room;
        to_copy.add_earlier_rosters(trust, earlier, revoked)?;
        for ((kind, bytes), date) in words {
            to_copy.add_word(bytes.len() / size_of::<Key>(), Body::Unknown { kind, bytes }, date);
        }
        Ok(to_copy)
    }

    fn note_if_move(&mut self, chain: &Subtree, at: Position, fact: Fact) {
        if let Some(key) = earlier_keys::new_key_in(fact.body())
            && self.enrollments.contains_key(&key)
        {
            self.moved.insert((chain.clone(), key));
            if self.moves.get(&key).is_none_or(|(first, _)| at < *first) {
                self.moves.insert(key, (at, fact));
            }
        }
    }

    /// The word on the earlier keys of `key`, to go with its enrollment under `grant`, unless `signer` has one there.
    /// A false one is left behind, since it would count against the signer's own.
    pub fn word_on_move(&self, trust: &Trust, key: Key, grant: &Grant, signer: &Self) -> Option<Draft> {
        let (_, word) = self.moves.get(&key).filter(|_| !signer.moved.contains(&(grant.subtree(), key)))?;
        earlier_keys::is_true(trust, word).then(|| Draft {
            via: grant.id,
            date: word.date(),
            body: word.body().clone(),
        })
    }

    /// Only if there is room for it, and for the `keys` that it names.
    fn add_word(&mut self, keys: usize, word: Body, date: Date) {
        if let Some(left) = self.room.checked_sub(1 + keys / MEMBERS_PER_FACT) {
            self.room = left;
            self.words.push((word, date));
        } else {
            self.cut_short.extend(readmission::team_of_word(&word));
        }
    }

    /// Each team's previous roster, and as many more as there is room for. With them go the revocations of members
    /// that have not been `looked_up` yet, which must always fit.
    fn add_earlier_rosters(
        &mut self,
        trust: &Trust,
        earlier: Vec<Earlier>,
        mut looked_up: BTreeSet<Key>,
    ) -> Result<(), Error> {
        let (mut room, mut taken_by_rosters) = (self.room, 0);
        for &Earlier { depth, at, .. } in &earlier {
            let (roster, fact) = trust.view().roster_at(at)?;
            let unseen = roster.members.iter().filter(|key| looked_up.insert(**key));
            let revocations: Vec<_> = unseen.map(|key| trust.revocation(key)).flatten_ok().try_collect()?;
            taken_by_rosters += 1 + roster.members.len() / MEMBERS_PER_FACT;
            let Some(left) = room.checked_sub(revocations.len()) else { break };
            if depth > 0 && taken_by_rosters > left {
                break;
            }
            room = left;
            self.revocations.extend(revocations);
            self.earlier_rosters.push((roster, fact.date()));
        }
        self.cut_short.extend(earlier.into_iter().skip(self.earlier_rosters.len()).map(|one| one.team));
        Ok(())
    }

    /// Prepares a leaver's facts for `successor`, under whose key they will lie beside its own. It signs no
    /// version above `highest`.
    pub fn fit_to(
        &mut self,
        trust: &Trust,
        leaver: &Key,
        successor: &Self,
        own: &Key,
        highest: u64,
    ) -> Result<(), Error> {
        let (mut brought_back, mut edits) = (HashSet::new(), Edits::default());
        for team in &self.rosters.iter().map(|(roster, _)| roster.team.clone()).dedup().collect_vec() {
            for removal in trust.undone_removals_by(team, &[*leaver, *own], &mut edits)? {
                brought_back.extend(removal.keys.iter().map(|key| (team.clone(), *key)));
                // One key will have signed the lists with the member and without, which looks like a choice.
                self.add_word(
                    removal.keys.len(),
                    edited::body(team, removal.listed_again_in, &removal.keys),
                    0,
                );
            }
        }
        let too_high =
            self.rosters.iter().chain(&self.earlier_rosters).filter(|(one, _)| one.version > highest);
        self.cut_short.extend(too_high.map(|(one, _)| one.team.clone()));
        self.rosters.retain(|(one, _)| one.version <= highest);
        self.earlier_rosters.retain(|(one, _)| one.version <= highest);
        let its_own = successor.rosters.iter().chain(&successor.earlier_rosters);
        let signed: BTreeSet<_> = its_own.map(|(one, _)| (one.team.clone(), one.version)).collect();
        self.drop_stray_readmissions(&signed, &brought_back);
        Ok(())
    }

    /// A word that members were put back knowingly clears the flag on any later roster of its signer's, and the plan does
    /// not show it. So it goes only with the roster that put them back, which is shown: the leaver's next, if the successor
    /// has `signed` none up to that. And never for one who is flagged as `brought_back`.
    fn drop_stray_readmissions(
        &mut self,
        signed: &BTreeSet<(Scope, u64)>,
        brought_back: &HashSet<(Scope, Key)>,
    ) {
        let all = self.rosters.iter().chain(&self.earlier_rosters);
        let rosters: BTreeMap<_, _> = all.map(|(one, _)| ((one.team.clone(), one.version), one)).collect();
        self.words.retain_mut(|(word, _)| {
            let Some((team, edited, mut keys)) = readmission::contents(word) else { return true };
            keys.retain(|key| !brought_back.contains(&(team.clone(), *key)));
            if keys.is_empty() {
                return false;
            }
            *word = readmission::body(&team, edited, &keys);
            let above = (Bound::Excluded((team.clone(), edited)), Bound::Included((team.clone(), u64::MAX)));
            rosters.range(above.clone()).next().is_some_and(|(_, next)| {
                signed.range(above).next().is_none_or(|(_, version)| *version > next.version)
                    && keys.iter().all(|key| next.lists(key))
            })
        });
    }

    /// The notices and words come first, so that no crash leaves the rest without them. For the same reason a team's
    /// higher versions come before its lower ones.
    pub fn bodies(&self) -> impl Iterator<Item = (Body, Date)> {
        let notices =
            self.revocations.iter().map(|one| (Body::Notice(Notice { revocation: one.clone() }), one.date()));
        let enrollments =
            self.enrollments.values().flatten().map(|(one, date)| (Body::Enrollment(one.clone()), *date));
        let rosters = self.rosters.iter().chain(&self.earlier_rosters);
        let rosters = rosters.sorted_by_key(|(one, _)| (&one.team, Reverse(one.version)));
        notices
            .chain(self.words.iter().cloned())
            .chain(enrollments)
            .chain(rosters.map(|(one, date)| (Body::Roster(one.clone()), *date)))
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
            Body::Unknown { kind, bytes } => Ok(self.said.contains(&(grant.subtree(), *kind, bytes.clone()))),
            _ => Ok(false),
        }
    }
}

/// A roster below the current ones of its team.
struct Earlier {
    /// How many lie between. The least come first, so that one team's long history leaves room for the others.
    depth: usize,
    team: Scope,
    at: Position,
}

type Dated = (Roster, Date);

/// The current rosters, and the earlier ones.
fn current_rosters(trust: &Trust, grants: &[Grant]) -> Result<(Vec<Dated>, Vec<Earlier>), Error> {
    let mut chains_by_team = BTreeMap::<Scope, Vec<Subtree>>::new();
    for grant in grants.iter().filter(|grant| grant.role == Role::Admin) {
        for team in trust.view().teams_with_rosters_in(&grant.subtree(), &grant.scope)? {
            chains_by_team.entry(team?).or_default().push(grant.subtree());
        }
    }
    let (mut rosters, mut earlier) = (Vec::<Dated>::new(), Vec::new());
    for (team, chains) in chains_by_team {
        let mut scans: Vec<_> =
            chains.iter().map(|chain| trust.view().rosters_by(&team, chain)).try_collect()?;
        let latest: Vec<_> = scans.iter_mut().map(|scan| scan.next_listing()).try_collect()?;
        let Some(highest) = latest.iter().flatten().map(|listing| listing.version).max() else { continue };
        // The latest counts even below the version in force, which may be a thief's.
        let in_force = trust.apparent_roster(&team)?.map_or(0, |roster| roster.version);
        let (mut seen, mut copied, mut below) = (HashSet::new(), HashSet::new(), Vec::new());
        for ((scan, mut next), chain) in scans.iter_mut().zip(latest).zip(&chains) {
            let is_live = trust.is_live(chain)?;
            let lowest = if is_live { highest.min(in_force) } else { highest };
            while let Some(listing) = next.filter(|listing| listing.version >= lowest) {
                if seen.insert((listing.version, listing.members)) {
                    let fact = trust.view().read(listing.at)?.fact;
                    if let Some(roster) = fact.as_roster()
                        && !would_undo_a_removal(trust, chain, roster)?
                    {
                        rosters.push((roster.clone(), fact.date()));
                        copied.insert(roster.version);
                    }
                }
                next = scan.next_listing()?;
            }
            while let Some(listing) = next {
                below.push((listing, is_live));
                next = scan.next_listing()?;
            }
        }
        below.sort_by_key(|(listing, is_live)| Reverse((listing.version, *is_live)));
        // A gap under a cut-off chain may be a fallen roster, which dropped a member of those below it. So a copy
        // stops there, unless that would lose a removal. Then it takes all from there down.
        let first = earlier.len();
        let needed = match rosters.iter().rfind(|(one, _)| one.team == team && one.version == highest) {
            Some((latest, _)) => late_copy::highest_needed(trust, &below, latest)?,
            None => None,
        };
        for (listing, is_live) in below {
            if (is_live || Some(listing.version) <= needed || copied.contains(&(listing.version + 1)))
                && seen.insert((listing.version, listing.members))
            {
                copied.insert(listing.version);
                earlier.push(Earlier { depth: earlier.len() - first, team: team.clone(), at: listing.at });
            }
        }
    }
    earlier.sort_by_key(|one| one.depth);
    Ok((rosters, earlier))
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
