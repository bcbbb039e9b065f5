//! Every roster of a team that the store holds, live or cut off, and what each changed.

use std::collections::BTreeMap;

use itertools::Itertools;
use meetsync::fact::{Date, FactId, Key, Scope};
use meetsync::store::Listing;
use meetsync::trust::Trust;
use meetsync::{Device, Error};
use serde::{Deserialize, Serialize};

const MAX_VERSIONS: usize = 1000;
/// A stolen admin can sign any number for one version. Live and cut-off ones are counted apart.
const MAX_ROSTERS_OF_A_VERSION: usize = 16;
/// A page ends with the version that brings its additions and removals to this many.
const MAX_CHANGES: usize = 65_536;

/// A page of a team's history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct RosterHistory {
    /// The highest version first. A version has one entry for each signer and list of members.
    pub rosters: Vec<PastRoster>,
    /// The versions that have more rosters than are listed.
    pub crowded_versions: Vec<u64>,
    /// The version with which the next page starts, unless this is the last.
    pub next: Option<u64>,
}

/// One signed list of a team's members.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct PastRoster {
    /// Its version.
    pub version: u64,
    /// What it counts for now.
    pub state: RosterState,
    /// The fact.
    pub id: FactId,
    /// Its author.
    pub signer: Key,
    /// As its signer claims. A thief can choose any.
    pub date: Date,
    /// How many keys it lists.
    pub member_count: u32,
    /// The roster that it is compared with, of the version just below, if that is held. Of several, it is the signer's own,
    /// or else one that is live or cut off as this one is.
    pub previous: Option<FactId>,
    /// The keys that it lists and `previous` does not.
    pub added: Vec<Key>,
    /// The keys that `previous` lists and it does not.
    pub removed: Vec<Key>,
    /// All its members, if the version just below is not held. What its signer changed is then not known, so `added` and
    /// `removed` are empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listed: Option<Vec<Key>>,
}

/// What a roster counts for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum RosterState {
    /// It decides who may act for the team.
    InForce,
    /// It is live, and a higher version is in force.
    Superseded,
    /// A live roster of the same version lists other members, so neither counts.
    InConflict,
    /// Its signer, or a key above that, is revoked.
    CutOff,
}

struct Held {
    listing: Listing,
    signer: Key,
    is_live: bool,
}

#[derive(Default)]
struct Version {
    rosters: Vec<Held>,
    is_crowded: bool,
}

pub fn roster_history(
    device: &Device,
    team: &Scope,
    from: Option<u64>,
    limit: usize,
) -> Result<RosterHistory, Error> {
    let (trust, limit) = (device.trust()?, limit.clamp(1, MAX_VERSIONS));
    // The version below the page is read too, for the last comparison.
    let versions = highest_versions(&trust, team, from.unwrap_or(u64::MAX), limit + 1)?;
    let versions = versions.into_iter().rev().collect_vec();
    let in_force = trust.apparent_roster(team)?.map(|roster| roster.version);
    let (mut page, mut changes) =
        (RosterHistory { rosters: Vec::new(), crowded_versions: Vec::new(), next: None }, 0);
    for (place, (version, Version { rosters, is_crowded })) in versions.iter().enumerate() {
        if place == limit || changes >= MAX_CHANGES {
            page.next = Some(*version);
            break;
        }
        let live_state = if in_force == Some(*version) {
            RosterState::InForce
        } else if (*is_crowded || rosters.len() > 1) && trust.is_in_conflict(team, *version)? {
            RosterState::InConflict
        } else {
            RosterState::Superseded
        };
        let lower = versions
            .get(place + 1)
            .filter(|(lower, _)| lower + 1 == *version)
            .map_or(&[][..], |(_, lower)| &lower.rosters);
        // A signer with a standing deputy above it signs each list under two chains.
        let rosters = rosters.iter().sorted_by_key(|held| !held.is_live);
        for held in rosters.unique_by(|held| (held.signer, held.listing.members)) {
            let state = if held.is_live { live_state } else { RosterState::CutOff };
            let roster = compare(&trust, held, state, lower)?;
            changes += roster.added.len() + roster.removed.len() + roster.listed.as_ref().map_or(0, Vec::len);
            page.rosters.push(roster);
        }
        page.crowded_versions.extend(is_crowded.then_some(*version));
    }
    Ok(page)
}

fn compare(trust: &Trust, held: &Held, state: RosterState, lower: &[Held]) -> Result<PastRoster, Error> {
    let (roster, fact) = trust.view().roster_at(held.listing.at)?;
    let previous = lower.iter().min_by_key(|old| (old.signer != held.signer, old.is_live != held.is_live));
    let previous = previous.map(|old| trust.view().roster_at(old.listing.at)).transpose()?;
    let is_known = previous.is_some() || roster.version <= 1;
    let before = previous.as_ref().map_or(&[][..], |(old, _)| &old.members);
    let only_in = |one: &[Key], other: &[Key]| {
        one.iter().filter(|key| other.binary_search(key).is_err()).copied().collect()
    };
    Ok(PastRoster {
        version: roster.version,
        state,
        id: fact.id(),
        signer: fact.author(),
        date: fact.date(),
        member_count: roster.members.len() as u32,
        previous: previous.as_ref().map(|(_, fact)| fact.id()),
        added: if is_known { only_in(&roster.members, before) } else { Vec::new() },
        removed: only_in(before, &roster.members),
        listed: (!is_known).then_some(roster.members),
    })
}

/// The `size` highest versions from `highest` down. It reads only the index.
fn highest_versions(
    trust: &Trust,
    team: &Scope,
    highest: u64,
    size: usize,
) -> Result<BTreeMap<u64, Version>, Error> {
    let (mut scan, mut versions) = (trust.view().rosters(team)?, BTreeMap::<u64, Version>::new());
    while let Some(chain) = scan.next_chain()? {
        let (Some(&signer), is_live) = (chain.last(), trust.is_live(&chain)?) else { continue };
        scan.skip_down_to(highest)?;
        while let Some(listing) = scan.next_listing()? {
            if versions.len() == size
                && versions.keys().next().is_some_and(|lowest| listing.version < *lowest)
            {
                break;
            }
            let version = versions.entry(listing.version).or_default();
            if version.rosters.iter().filter(|held| held.is_live == is_live).count()
                < MAX_ROSTERS_OF_A_VERSION
            {
                version.rosters.push(Held { listing, signer, is_live });
            } else {
                version.is_crowded = true;
                let Some(lower) = listing.version.checked_sub(1) else { break };
                scan.skip_down_to(lower)?;
            }
            if versions.len() > size {
                versions.pop_first();
            }
        }
    }
    Ok(versions)
}
