//! Bringing a cut-off device back under a fresh key.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use meetsync::fact::{Basis, Key, Scope};
use meetsync::store::{Listing, Record, Subtree};
use meetsync::trust::Trust;
use meetsync::{Device, Error};

/// A thief can sign any number. Past this many, the key counts as dropped, so that the admin decides.
const MAX_ROSTERS_READ: usize = 16_384;
/// Likewise for the keys that it has asked for.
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
    /// Whether the old key was in the roster in force, or in the last one signed by a key above it, and has not been dropped.
    pub was_listed: bool,
    /// Whether a roster left the old key, or a later one of its device, out after another had listed it. Only an admin can say that it belongs.
    #[serde(default)]
    pub was_dropped: bool,
    /// Trusted keys that only such a last roster lists. A thief may have signed it, so they are not carried over.
    pub not_carried_over: Vec<Key>,
}

pub fn successor_roster(device: &Device, team: Scope, old: Key, new: Key) -> Result<SuccessorRoster, Error> {
    let trust = device.trust()?;
    let roster = trust.apparent_roster(&team)?;
    let is_in_force = roster.as_ref().is_some_and(|roster| roster.lists(&old));
    let in_force = roster.map(|roster| roster.members).unwrap_or_default();
    let fallen = fallen_members(&trust, &team, &old)?;
    let was_dropped = was_dropped(&trust, &team, &old, is_in_force, device)?
        || (!is_in_force && was_dropped_under_a_later_key(&trust, &team, old, new, device)?);
    let was_listed = (is_in_force || fallen.contains(&old)) && !was_dropped;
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
    Ok(SuccessorRoster { team, basis, members, was_listed, was_dropped, not_carried_over })
}

/// Whether a roster, live or fallen, lacks `key` although one of that version or a lower one lists it. That the roster
/// in force lists a cut-off key clears nothing: a teammate's rescue carries it over from below a fallen removal.
fn was_dropped(
    trust: &Trust,
    team: &Scope,
    key: &Key,
    is_in_force: bool,
    device: &Device,
) -> Result<bool, Error> {
    if is_in_force && trust.looks_trusted(key)? {
        return Ok(false);
    }
    let (view, fall) = (trust.view(), fall_of(trust, key)?);
    let (mut first_listed, mut last_left_out, mut is_listed_live, mut last_since_fall) =
        (None, None, false, None);
    let (mut held_before_fall, mut first_since_fall, mut first_noted) = (None, u64::MAX, None);
    let (noted, mut are_dated_later) = (device.signed_past_a_fall(), true);
    let (mut rosters, mut read) = (view.rosters(team)?, 0);
    while let Some(chain) = rosters.next_chain()? {
        let is_live = trust.is_live(&chain)?;
        while let Some(Listing { version, at, .. }) = rosters.next_listing()? {
            read += 1;
            if read > MAX_ROSTERS_READ {
                return Ok(true);
            }
            let fact = view.read(at)?.fact;
            if fact.as_roster().is_some_and(|roster| roster.members.contains(key)) {
                first_listed = Some(version.min(first_listed.unwrap_or(version)));
                is_listed_live |= is_live;
                if fall.as_ref().is_some_and(|fall| at < fall.at) {
                    held_before_fall = held_before_fall.max(Some(version));
                }
            } else if let Some(fall) =
                fall.as_ref().filter(|fall| fact.author() == device.key() && at > fall.at)
            {
                are_dated_later &= fact.date() >= fall.fact.date();
                last_since_fall = last_since_fall.max(Some(version));
                first_since_fall = first_since_fall.min(version);
                if noted.contains(&fact.id()) {
                    first_noted = Some(version.min(first_noted.unwrap_or(version)));
                }
            } else {
                last_left_out = last_left_out.max(Some(version));
            }
        }
    }
    // What this device has signed since the fall, such as the rescue of a teammate, did not build on a fallen roster.
    // But a wiped or restored store gets the revocation back before its own earlier rosters. So the first of them
    // must have been signed by this very store, or be dated after the fall and too low to have followed the listing.
    let is_since_fall = held_before_fall.is_some_and(|listed| {
        (first_since_fall <= listed && are_dated_later) || first_noted == Some(first_since_fall)
    });
    let last_left_out = last_left_out.max(last_since_fall.filter(|_| is_listed_live || !is_since_fall));
    Ok(first_listed.is_some() && first_listed <= last_left_out)
}

/// A device that has not heard of one rescue asks for the next with the same `old` key.
fn was_dropped_under_a_later_key(
    trust: &Trust,
    team: &Scope,
    old: Key,
    new: Key,
    device: &Device,
) -> Result<bool, Error> {
    let (later, roster) = (device.later_keys_ever(old)?.keys, trust.apparent_roster(team)?);
    if later.len() > MAX_LATER_KEYS {
        return Ok(true);
    }
    for key in later.iter().filter(|key| **key != new) {
        let is_in_force = roster.as_ref().is_some_and(|roster| roster.lists(key));
        if was_dropped(trust, team, key, is_in_force, device)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The revocation that cut `key` off, if a key above it is revoked.
fn fall_of(trust: &Trust, key: &Key) -> Result<Option<Record>, Error> {
    let Some(grant) = trust.best_grant(key)? else { return Ok(None) };
    let Some(revoked) = trust.first_revoked(&grant.chain)? else { return Ok(None) };
    Ok(trust.view().revoking(&grant.chain[revoked])?)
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
