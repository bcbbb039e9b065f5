//! Whom a revocation has reached, and whom it has cut off.

use itertools::Itertools;
use meetsync::fact::{Key, Role, Scope};
use meetsync::{Device, Error, Standing};
use serde::{Deserialize, Serialize};

use crate::{DeviceExt, Inspector, MAX_LIST_ENTRIES, UrgentChoice};

const REVOCATIONS_LISTED: usize = 32;
/// The latest few hundred revocations are searched for those that concern this device.
const REVOCATION_BYTES_READ: usize = 64 << 10;
/// A thief can list a key in any number of teams. Of further ones, only those on the roster count as teammates.
const TEAMS_SEARCHED: usize = 8;

/// Whom one revocation has reached, by this device's own meetings.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Reach {
    /// The revoked key.
    pub key: Key,
    /// The peers that a meeting has shown to hold it, the latest first.
    pub reached: Vec<Reached>,
    /// The revocation's signer, if that would otherwise be yet to meet. It has the revocation, unless it signed it for later.
    #[serde(default)]
    pub unmet_signer: Option<Key>,
    /// The trusted admins and devices of this device's team and the key's teams or region, of which no meeting has shown that.
    /// They may have it from someone else.
    pub yet_to_meet: Vec<Key>,
    /// Those of the same teams that it has cut off, and that are not rescued yet. They get no meeting, so nothing shows whether they have heard.
    pub cut_off: Vec<Key>,
}

/// A peer that a meeting has shown to hold a revocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Reached {
    /// The peer.
    pub key: Key,
    /// How long ago that meeting began.
    pub age_seconds: u64,
}

pub fn reach(device: &Device, key: Option<Key>) -> Result<Vec<Reach>, Error> {
    let keys = key.map_or_else(|| revoked_nearby(device), |key| Ok(vec![key]))?;
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let inspector = device.inspect()?;
    let listed_as: Vec<_> = keys.iter().map(|key| acts_as(&inspector, *key)).try_collect()?;
    drop(inspector);
    let teams = device.trust()?.teams_listing(&listed_as.iter().copied().collect())?;
    let of = |(key, listed)| reach_of(device, key, teams.get(&listed).map_or(&[], Vec::as_slice)).transpose();
    keys.into_iter().zip(listed_as).filter_map(of).take(REVOCATIONS_LISTED).collect()
}

/// A subkey acts for the teams that list its sponsor.
fn acts_as(inspector: &Inspector, key: Key) -> Result<Key, Error> {
    let as_subkey = inspector.placement(&key)?.filter(|placement| placement.role == Role::Subkey);
    Ok(as_subkey.and_then(|mut placement| placement.sponsors.pop()).unwrap_or(key))
}

fn revoked_nearby(device: &Device) -> Result<Vec<Key>, Error> {
    let latest = crate::export::export_chosen(
        device,
        &UrgentChoice { keys: Vec::new(), max_bytes: REVOCATION_BYTES_READ },
    )?;
    let (inspector, mut keys) = (device.inspect()?, Vec::new());
    let own = inspector.scope_of(&device.key())?;
    let own_roster = own.as_ref().map_or(Ok(None), |team| inspector.apparent_roster(team))?;
    for (revocation, key) in latest.facts.iter().zip(latest.revoked) {
        let scopes = own.as_ref().zip(inspector.scope_of(&key)?);
        if revocation.author() == device.key()
            || own_roster.as_ref().is_some_and(|roster| roster.lists(&key))
            || scopes.is_some_and(|(own, theirs)| own.holds(&theirs) || theirs.holds(own))
        {
            keys.push(key);
        }
    }
    Ok(keys)
}

fn reach_of(device: &Device, key: Key, listed_in: &[Scope]) -> Result<Option<Reach>, Error> {
    let Some(peers) = device.reached_by_revocation(&key)? else { return Ok(None) };
    let reached =
        peers.into_iter().map(|(key, age)| Reached { key, age_seconds: age.as_secs() }).collect_vec();
    let (inspector, mut mates) = (device.inspect()?, Vec::new());
    let (searched, others) = listed_in.split_at(listed_in.len().min(TEAMS_SEARCHED));
    let scopes = [inspector.scope_of(&device.key())?, inspector.scope_of(&key)?];
    for team in scopes.iter().flatten().chain(searched).unique() {
        mates.extend(teammates(&inspector, team)?);
    }
    others.iter().map(|team| inspector.apparent_roster(team)).process_results(|rosters| {
        mates.extend(rosters.flatten().flat_map(|roster| roster.members).take(MAX_LIST_ENTRIES));
    })?;
    mates.extend(members_of_region(&inspector, &key)?);
    let (mut yet_to_meet, mut cut_off) = (Vec::new(), Vec::new());
    for &mate in mates.iter().unique().filter(|mate| **mate != device.key()) {
        let Some(placement) = inspector.placement(&mate)?.filter(|placement| placement.role != Role::Subkey)
        else {
            continue;
        };
        match inspector.standing(&mate)? {
            Standing::Trusted if reached.iter().all(|peer| peer.key != mate) => yet_to_meet.push(mate),
            Standing::CutOff if placement.sponsors.contains(&key) => cut_off.push(mate),
            _ => {}
        }
    }
    let cut_off = not_rescued(device, &inspector, cut_off, &mates)?;
    let signer = device.trust()?.revocation(&key)?.map(|revocation| revocation.author());
    let unmet_signer = yet_to_meet.extract_if(.., |mate| Some(*mate) == signer).last();
    Ok(Some(Reach { key, reached, unmet_signer, yet_to_meet, cut_off }))
}

pub fn cut_off(device: &Device, team: &Scope) -> Result<Vec<Key>, Error> {
    let inspector = device.inspect()?;
    let enrolled = inspector.members(team, |enrollment| enrollment.scope == *team, MAX_LIST_ENTRIES)?.keys;
    let mut fallen = Vec::new();
    for key in &enrolled {
        fallen.extend((inspector.standing(key)? == Standing::CutOff).then_some(*key));
    }
    not_rescued(device, &inspector, fallen, &enrolled)
}

/// Those of the keys that have lost trust which have signed for no trusted key among `others`. A label proves nothing,
/// since two keys can have the same.
fn not_rescued(
    device: &Device,
    inspector: &Inspector,
    mut fallen: Vec<Key>,
    others: &[Key],
) -> Result<Vec<Key>, Error> {
    for other in others {
        if !fallen.is_empty() && inspector.standing(other)? == Standing::Trusted {
            let earlier = device.earlier_keys(*other)?;
            fallen.retain(|key| earlier.iter().all(|old| old.key != *key));
        }
    }
    Ok(fallen)
}

/// The keys on a team's roster or enrolled in the team. The roster may have been cut off by the revocation.
fn teammates(inspector: &Inspector, team: &Scope) -> Result<Vec<Key>, Error> {
    let enrolled = match team {
        team if *team == Scope::ALL => inspector.roots().to_vec(),
        team => inspector.members(team, |enrollment| enrollment.scope == *team, MAX_LIST_ENTRIES)?.keys,
    };
    Ok(inspector
        .apparent_roster(team)?
        .into_iter()
        .flat_map(|roster| roster.members)
        .chain(enrolled)
        .collect())
}

/// An admin could act for every team within its scope, so all of those need the news. A root's are too many to list.
fn members_of_region(inspector: &Inspector, revoked: &Key) -> Result<Vec<Key>, Error> {
    match inspector.placement(revoked)? {
        Some(placement) if placement.role == Role::Admin && placement.scope != Scope::ALL => {
            Ok(inspector.members(&placement.scope, |_| true, MAX_LIST_ENTRIES)?.keys)
        }
        _ => Ok(Vec::new()),
    }
}
