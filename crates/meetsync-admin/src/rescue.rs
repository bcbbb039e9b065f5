//! Bringing a cut-off device back under a fresh key.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use meetsync::fact::{Basis, Key, Scope};
use meetsync::history::{Gap, Holdings, Lookup};
use meetsync::store::Subtree;
use meetsync::trust::Trust;
use meetsync::{Device, Error};

/// A thief can ask for any number. Past this many, the key counts as dropped, so that the admin decides.
const MAX_LATER_KEYS: usize = 16;

/// A roster for an admin to look at, and sign if it is right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct SuccessorRoster {
    /// The team's name.
    pub team: Scope,
    /// The roster that this was made from: sign it with [`Device::edit_roster`].
    pub basis: Basis,
    /// The roster in force, with the new key in place of the old, and without revoked keys.
    pub members: Vec<Key>,
    /// Whether the old key was in the roster in force, or in the last one signed by a key above it, and is known not to have been dropped.
    pub was_listed: bool,
    /// Whether the device was taken off the roster, under any of its keys, even by an admin who has fallen since. Only an admin can say that it belongs.
    /// If she does, confirm the new key with [`Device::edit_roster_confirming`], or that removal may stay flagged as undone.
    #[serde(default)]
    pub was_dropped: bool,
    /// Whether this device may lack the facts of such a removal. Only an admin can then say that it belongs.
    #[serde(default)]
    pub may_be_dropped: bool,
    /// Trusted keys that only such a last roster lists. A thief may have signed it, so they are not carried over.
    pub not_carried_over: Vec<Key>,
}

pub fn successor_roster(device: &Device, team: Scope, old: Key, new: Key) -> Result<SuccessorRoster, Error> {
    let held = Holdings::of(device.ledger().store());
    let trust = device.trust()?;
    let roster = trust.apparent_roster(&team)?;
    let is_in_force = roster.as_ref().is_some_and(|roster| roster.lists(&old));
    let in_force = roster.map(|roster| roster.members).unwrap_or_default();
    let fallen = fallen_members(&trust, &team, &old)?;
    let had_place = is_in_force || fallen.contains(&old);
    let (was_listed, was_dropped, may_be_dropped) = match is_in_force && trust.looks_trusted(&old)? {
        true => (true, false, false),
        false => match removal(device, &held, &trust, &team, old, new)? {
            // Such a device is stale, and so signs only if a person accepts that it may have missed a roster.
            Lookup::Absent(_) | Lookup::Unknown(Gap::NotCaughtUp) => (had_place, false, false),
            Lookup::Found => (false, true, false),
            Lookup::Unknown(_) => (false, false, had_place),
        },
    };
    let mut members = vec![new];
    for key in in_force.into_iter().filter(|key| ![old, new].contains(key)) {
        // An unknown key's enrollment may just not have come yet, nor a cut-off key's copy from a handover. Until it
        // has, being listed lets neither in.
        members.extend((!trust.is_revoked(&key)?).then_some(key));
    }
    members.sort();
    let mut not_carried_over = Vec::new();
    for key in fallen.into_iter().filter(|key| *key != old && !members.contains(key)) {
        not_carried_over.extend(trust.looks_trusted(&key)?.then_some(key));
    }
    let basis = trust.roster_to_edit(&team)?.basis;
    Ok(SuccessorRoster { team, basis, members, was_listed, was_dropped, may_be_dropped, not_carried_over })
}

/// A device that has not heard of one rescue asks for the next with the same `old` key, so its later keys count too.
fn removal(
    device: &Device,
    held: &Holdings,
    trust: &Trust,
    team: &Scope,
    old: Key,
    new: Key,
) -> Result<Lookup, Error> {
    let later = device.later_keys_ever(old)?.keys;
    if later.len() > MAX_LATER_KEYS {
        return Ok(Lookup::Found);
    }
    let earlier = device.earlier_keys(old)?.into_iter().map(|one| one.key);
    Ok(trust.removal(
        held,
        team,
        &old,
        &earlier.chain([old]).chain(later).filter(|key| *key != new).collect_vec(),
    )?)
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
