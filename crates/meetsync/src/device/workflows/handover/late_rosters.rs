//! The rosters of a late copy. No copy takes a live roster's version, so none makes a conflict that the device could
//! foresee. Where the team has changed meanwhile, a new version lists the members on whom both histories agree, and
//! those whom a person has decided to keep.

use std::collections::{BTreeMap, HashMap, HashSet};

use itertools::Itertools;

use super::facts_to_copy::{Draft, FactsToCopy};
use super::{DisputedMember, Drafted, MemberDecision, team_and_version};
use crate::device::{CallerError, Device, Error};
use crate::fact::{Body, Change, FactId, Key, Role, Roster, RosterEdit, Scope};
use crate::history::{Holdings, Lookup, Membership};
use crate::ingest::LedgerView;
use crate::store::Subtree;
use crate::trust::{Grant, Trust};

/// A team with cut-off rosters or edits that have yet to be recovered.
pub struct LateTeam {
    via: FactId,
    latest: Roster,
    /// Another admin's list has the version of `latest`, and nobody has signed past the two.
    is_displaced: bool,
    next_version: u64,
    /// The members of `latest` whose removal may have been cut off.
    doubted: Vec<Key>,
}

impl Device {
    /// Takes out of `drafts` the rosters that cannot be copied, and names the teams that have something to recover.
    pub(super) fn late_teams(
        &self,
        trust: &LedgerView,
        originals: &FactsToCopy,
        grants: &[Grant],
        drafts: &mut Vec<Draft>,
    ) -> Result<BTreeMap<Scope, LateTeam>, Error> {
        let (mut kept, mut teams) = (Vec::new(), BTreeMap::new());
        let versions =
            originals.rosters.iter().flat_map(|(team, all)| all.iter().map(move |one| (team, one.version)));
        let lists = versions.counts();
        for draft in drafts.drain(..) {
            // A version for which this admin signed two lists is withdrawn. Without the dropped members the two lists
            // might be equal, and so come into force.
            if let Body::Roster(Roster { team, version, .. }) = &draft.body
                && (lists[&(team, *version)] > 1 || trust.has_live_version(team, *version)?)
            {
                continue;
            }
            kept.push(draft);
        }
        let drafted = kept.iter().filter_map(|draft| team_and_version(&draft.body)).into_group_map();
        for (team, listings) in &originals.rosters {
            let Some(grant) = grants.iter().find(|grant| grant.may_sign_roster(team)) else { continue };
            let Some(latest) = listings.iter().find(|one| lists[&(team, one.version)] == 1) else { continue };
            let (latest, _) = trust.view().roster_at(latest.at)?;
            let is_displaced = trust.highest_version(team)? == Some(latest.version)
                && trust.has_rival(&latest)?
                && !trust.has_signed_version(&self.key(), team, latest.version)?;
            if (is_displaced || drafted.contains_key(team))
                && let Some(next_version) = self.version_to_settle(trust, team)?
            {
                let (via, next_version) = (grant.id, next_version.max(latest.version.saturating_add(1)));
                teams.insert(
                    team.clone(),
                    LateTeam { via, latest, is_displaced, next_version, doubted: Vec::new() },
                );
            }
        }
        kept.retain(|draft| team_and_version(&draft.body).is_none_or(|(team, _)| teams.contains_key(&team)));
        *drafts = kept;
        Ok(teams)
    }

    /// Adds the teams that have no roster to recover, but list a key that the `drafts` would make trusted again, and
    /// whose removal may have been cut off. A restored store may have lost any such removal.
    pub(super) fn add_teams_of_recovered_keys(
        &self,
        trust: &LedgerView,
        grants: &[Grant],
        drafts: &[Draft],
        teams: &mut BTreeMap<Scope, LateTeam>,
    ) -> Result<(), Error> {
        let enrolled =
            |draft: &Draft| if let Body::Enrollment(one) = &draft.body { Some(one.key) } else { None };
        let recovered: HashSet<Key> = drafts.iter().filter_map(enrolled).collect();
        let (held, is_intact) = (Holdings::of(self.store()), self.store().is_made_with(&self.key()));
        for grant in grants.iter().filter(|grant| grant.role == Role::Admin && !recovered.is_empty()) {
            for team in trust.view().teams_with_rosters_in(&Subtree::default(), &grant.scope)? {
                let team = team?;
                if teams.contains_key(&team) || !grant.may_sign_roster(&team) {
                    continue;
                }
                let Some(now) = trust.apparent_roster(&team)? else { continue };
                let mut doubted = Vec::new();
                for key in now.members.iter().filter(|key| recovered.contains(key)) {
                    if !is_intact || trust.removal(&held, &team, key, &[*key])? == Lookup::Found {
                        doubted.push(*key);
                    }
                }
                if !doubted.is_empty()
                    && let Some(next_version) = self.version_to_settle(trust, &team)?
                {
                    let (via, latest) = (grant.id, Roster::new(team.clone(), now.version, now.members));
                    teams.insert(team, LateTeam { via, latest, is_displaced: false, next_version, doubted });
                }
            }
        }
        Ok(())
    }

    /// `None` if a thief's roster has a higher version than any other could have. The team then waits for the thief's
    /// revocation.
    fn version_to_settle(&self, trust: &LedgerView, team: &Scope) -> Result<Option<u64>, Error> {
        match self.next_version(trust, team) {
            Err(Error::Caller(CallerError::NoNextVersion)) => Ok(None),
            version => version.map(Some),
        }
    }

    /// Adds the new versions. A disputed member whom no decision keeps is in no roster.
    pub(super) fn settle(
        &self,
        trust: &Trust,
        teams: &BTreeMap<Scope, LateTeam>,
        drafts: Vec<Draft>,
        decisions: &[MemberDecision],
    ) -> Result<Drafted, Error> {
        let (copies, drafts): (Vec<_>, _) =
            drafts.into_iter().partition(|one| matches!(one.body, Body::Roster(_)));
        let mut copies = copies.into_iter().into_group_map_by(|one| team_and_version(&one.body).unzip().0);
        let decided: HashMap<_, _> =
            decisions.iter().map(|one| ((&one.team, one.key), one.belongs)).collect();
        let mut all = Drafted { drafts, ..Drafted::default() };
        for (team, LateTeam { via, latest, is_displaced, next_version, doubted }) in teams {
            let now = trust.apparent_roster(team)?;
            let mut memberships = trust.memberships(latest, now.as_ref(), &self.key())?;
            // A restored store may lack a later roster of its own. That one is cut off, so no peer brings it back.
            let is_intact = self.store().is_made_with(&self.key());
            for (key, membership) in
                memberships.iter_mut().filter(|(key, _)| !is_intact || doubted.contains(key))
            {
                if *membership == Membership::Belongs && !trust.is_revoked(key)? {
                    *membership = Membership::Disputed;
                }
            }
            let disputed = memberships.iter().filter(|(_, membership)| *membership == Membership::Disputed);
            let disputed =
                disputed.map(|(key, _)| DisputedMember { team: team.clone(), key: *key }).collect_vec();
            let (members, mut changes) =
                outcome(&memberships, |key| decided.get(&(team, key)) == Some(&true));
            let stays = |key| now.as_ref().is_some_and(|now| now.members.binary_search(&key).is_ok());
            changes.retain(|(key, change)| *change != Change::Replaces(*key) || !stays(*key));

            let mut copies = copies.remove(&Some(team.clone())).unwrap_or_default();
            // A later conflict can put any copy in force, so none lists a key that is out, or lacks one that stays.
            for copy in &mut copies {
                if let Body::Roster(roster) = &mut copy.body {
                    let listed = members.iter().copied().filter(|key| roster.lists(key) || stays(*key));
                    roster.members = listed.collect();
                }
            }

            let copies_suffice = match now.filter(|now| now.version >= latest.version) {
                Some(now) => now.members == members,
                None => latest.members == members && !trust.has_live_version(team, latest.version)?,
            };
            if *is_displaced || !copies_suffice {
                let edit = RosterEdit { team: team.clone(), version: *next_version, changes };
                let roster = Body::Roster(Roster::new(team.clone(), *next_version, members));
                let date = self.0.platform.clock.date();
                all.drafts.extend(edit.bodies().chain([roster]).map(|body| Draft { via: *via, date, body }));
            }
            all.drafts.extend(copies);
            all.disputed.extend(disputed);
        }
        Ok(all)
    }
}

/// The members of the new version, and what its edit says. Only a person's decision is an addition, which would clear
/// the flag of a removal that this device has yet to hear of.
fn outcome(
    memberships: &[(Key, Membership)],
    is_kept: impl Fn(Key) -> bool,
) -> (Vec<Key>, Vec<(Key, Change)>) {
    let change = |&(key, membership): &(Key, Membership)| match membership {
        Membership::Belongs => Some((key, Change::Replaces(key))),
        Membership::Disputed if is_kept(key) => Some((key, Change::Added)),
        Membership::Disputed | Membership::Dropped => Some((key, Change::Dropped)),
        Membership::Replaced => None,
    };
    let changes = memberships.iter().filter_map(change).collect_vec();
    let members = changes.iter().filter(|(_, change)| *change != Change::Dropped).map(|(key, _)| *key);
    (members.collect(), changes)
}

/// Refuses unless each disputed member has just one decision, and nobody else has any.
pub fn require_decided(disputed: &[DisputedMember], decisions: &[MemberDecision]) -> Result<(), CallerError> {
    let mut counts = decisions.iter().counts_by(|one| (&one.team, one.key));
    for DisputedMember { team, key } in disputed {
        if counts.remove(&(team, *key)) != Some(1) {
            return Err(CallerError::Undecided { team: team.clone(), key: *key });
        }
    }
    match counts.into_keys().min() {
        Some((team, key)) => Err(CallerError::NotDisputed { team: team.clone(), key }),
        None => Ok(()),
    }
}
