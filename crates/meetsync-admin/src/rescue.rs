//! Bringing a cut-off device back under a fresh key.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use meetsync::fact::{Basis, Key, Scope};
use meetsync::store::Subtree;
use meetsync::trust::Trust;
use meetsync::{Device, Error, Standing};

/// A roster for an admin to look at, and sign if it is right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct SuccessorRoster {
    /// The team's name.
    pub team: Scope,
    /// The roster that this was made from: sign it with [`Device::edit_roster`].
    pub basis: Basis,
    /// The roster in force, with the new key in place of the old, and without revoked and cut-off keys.
    pub members: Vec<Key>,
    /// Whether the old key was in the roster in force, or in the last one signed by a key above it.
    pub was_listed: bool,
    /// Trusted keys that only such a last roster lists. A thief may have signed it, so they are not carried over.
    pub not_carried_over: Vec<Key>,
}

pub fn successor_roster(device: &Device, team: Scope, old: Key, new: Key) -> Result<SuccessorRoster, Error> {
    let trust = device.trust()?;
    let in_force = trust.apparent_roster(&team)?.map(|roster| roster.members).unwrap_or_default();
    let fallen = fallen_members(&trust, &team, &old)?;
    let was_listed = in_force.contains(&old) || fallen.contains(&old);
    let mut members = vec![new];
    for key in in_force.into_iter().filter(|key| ![old, new].contains(key)) {
        // An unknown key's enrollment may just not have come yet.
        members.extend(matches!(trust.standing(&key)?, Standing::Trusted | Standing::Unknown).then_some(key));
    }
    members.sort();
    let mut not_carried_over = Vec::new();
    for key in fallen.into_iter().filter(|key| *key != old && !members.contains(key)) {
        not_carried_over.extend(trust.looks_trusted(&key)?.then_some(key));
    }
    let basis = trust.roster_to_edit(&team)?.basis;
    Ok(SuccessorRoster { team, basis, members, was_listed, not_carried_over })
}

/// The members of the last roster by each key on the cut-off part of `key`'s chain.
fn fallen_members(trust: &Trust, team: &Scope, key: &Key) -> Result<Vec<Key>, Error> {
    let Some(grant) = trust.best_grant(key)? else { return Ok(Vec::new()) };
    let chain = grant.chain.child(*key);
    let mut members = Vec::new();
    for last in trust.first_revoked(&chain)?.unwrap_or(chain.len())..chain.len() {
        let chain: Subtree = chain[..=last].iter().copied().collect();
        if let Some(listing) = trust.view().rosters_by(team, &chain)?.next_listing()? {
            let fact = trust.view().read(listing.at)?.fact;
            members.extend(fact.as_roster().iter().flat_map(|roster| &roster.members));
        }
    }
    Ok(members.into_iter().sorted().dedup().collect())
}
