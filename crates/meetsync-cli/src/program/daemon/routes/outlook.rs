//! Whom revocations have reached, and which teams the device can answer for. Both work when stale.

use axum::extract::State;
use itertools::Itertools;
use meetsync::fact::{Key, Role, Scope};
use meetsync::{Device, Error, Staleness, Standing};
use meetsync_admin::{DeviceExt, Inspector, UrgentChoice};
use meetsync_cli::api::{
    Agreed, Coverage, CutOff, Reach, ReachQuery, Reached, Reaches, TeamCoverage, TeamQuery,
};

use super::Shared;
use super::plumbing::{Query, Reply, answer};
use crate::daemon::directory;

const REVOCATIONS_LISTED: usize = 32;
/// The latest few hundred revocations are searched for those that concern this device.
const REVOCATION_BYTES_READ: usize = 64 << 10;
const TEAMS_LISTED: usize = 24;

/// Whom revocations have reached, as far as this device's meetings prove.
#[utoipa::path(get, path = "/v1/reach", params(ReachQuery), responses((status = OK, body = Reaches)))]
pub async fn reach(State(node): Shared, Query(ReachQuery { key }): Query<ReachQuery>) -> Reply {
    answer(node, move |node| {
        let device = &node.device;
        let keys = key.map_or_else(|| revoked_nearby(device), |key| Ok(vec![key]))?;
        let found = keys.into_iter().filter_map(|key| reach_of(device, key).transpose());
        Ok(Reaches { revocations: found.take(REVOCATIONS_LISTED).try_collect()? })
    })
    .await
}

fn revoked_nearby(device: &Device) -> Result<Vec<Key>, Error> {
    let latest =
        device.export_urgent(&UrgentChoice { keys: Vec::new(), max_bytes: REVOCATION_BYTES_READ })?;
    let (inspector, mut keys) = (device.inspect()?, Vec::new());
    let own = scope_of(&inspector, &device.key())?;
    for (revocation, key) in latest.facts.iter().zip(latest.revoked) {
        let scopes = own.as_ref().zip(scope_of(&inspector, &key)?);
        if revocation.author() == device.key()
            || scopes.is_some_and(|(own, theirs)| own.holds(&theirs) || theirs.holds(own))
        {
            keys.push(key);
        }
    }
    Ok(keys)
}

fn reach_of(device: &Device, key: Key) -> Result<Option<Reach>, Error> {
    let Some(peers) = device.reached_by_revocation(&key)? else { return Ok(None) };
    let reached =
        peers.into_iter().map(|(key, age)| Reached { key, age_seconds: age.as_secs() }).collect_vec();
    let (inspector, mut mates) = (device.inspect()?, Vec::new());
    for team in
        [scope_of(&inspector, &device.key())?, scope_of(&inspector, &key)?].into_iter().flatten().dedup()
    {
        mates.extend(teammates(&inspector, &team)?);
    }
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
    Ok(Some(Reach { key, reached, yet_to_meet, cut_off }))
}

/// The cut-off admins and devices of a team that have no trusted new key in it.
#[utoipa::path(get, path = "/v1/cut-off", params(TeamQuery), responses((status = OK, body = CutOff)))]
pub async fn cut_off(State(node): Shared, Query(TeamQuery { team }): Query<TeamQuery>) -> Reply {
    answer(node, move |node| {
        let inspector = node.device.inspect()?;
        let enrolled = directory::members(&inspector, &team, |enrollment| enrollment.scope == team)?.keys;
        let mut fallen = Vec::new();
        for key in &enrolled {
            fallen.extend((inspector.standing(key)? == Standing::CutOff).then_some(*key));
        }
        Ok(CutOff { keys: not_rescued(&node.device, &inspector, fallen, &enrolled)? })
    })
    .await
}

/// Those of `fallen` that have signed for no trusted key among `others`. A label proves nothing: two can have the same.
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

/// Those on a team's roster or enrolled in it. The roster may have fallen with the revoked key.
fn teammates(inspector: &Inspector, team: &Scope) -> Result<Vec<Key>, Error> {
    let enrolled = match team {
        team if *team == Scope::ALL => inspector.roots().to_vec(),
        team => directory::members(inspector, team, |enrollment| enrollment.scope == *team)?.keys,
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
            Ok(directory::members(inspector, &placement.scope, |_| true)?.keys)
        }
        _ => Ok(Vec::new()),
    }
}

fn scope_of(inspector: &Inspector, key: &Key) -> Result<Option<Scope>, Error> {
    Ok(inspector.placement(key)?.map(|placement| placement.scope))
}

/// Which teams the device can answer for, and how old that knowledge is.
#[utoipa::path(get, path = "/v1/coverage", responses((status = OK, body = Coverage)))]
pub async fn coverage(State(node): Shared) -> Reply {
    answer(node, |node| Ok(coverage_of(&node.device)?)).await
}

fn coverage_of(device: &Device) -> Result<Coverage, Error> {
    let inspector = device.inspect()?;
    let own = scope_of(&inspector, &device.key())?.unwrap_or_default();
    let (near, _) = inspector.search_teams(own.as_str(), TEAMS_LISTED)?;
    let (any, is_all) = inspector.search_teams("", TEAMS_LISTED)?;
    let near = near.into_iter().filter(|team| own.holds(team));
    // A team whose first roster is yet to come is still this device's own.
    let own = (own != Scope::ALL).then(|| own.clone());
    let names = own.into_iter().chain(near).chain(any).unique().collect_vec();
    let more_teams = !is_all || names.len() > TEAMS_LISTED;
    let teams = names.into_iter().take(TEAMS_LISTED).map(|team| team_coverage(device, team)).try_collect()?;
    Ok(Coverage { all_teams: agreed_on_everything(device)?, teams, more_teams })
}

pub fn team_coverage(device: &Device, team: Scope) -> Result<TeamCoverage, Error> {
    Ok(match device.roster_in_force(&team) {
        Err(Error::Stale(why)) => TeamCoverage { team, agreed: None, stale: Some(why), member_stale: None },
        answer => {
            let (agreed, member_stale) = (Some(Agreed::from(&answer?)), first_refusal(device, &team)?);
            TeamCoverage { team, agreed, stale: None, member_stale }
        }
    })
}

/// The roster can be agreed while a member's own enrollment is not, as just after it was signed.
fn first_refusal(device: &Device, team: &Scope) -> Result<Option<Staleness>, Error> {
    if device.status()?.partly_stale.is_none() {
        return Ok(None);
    }
    let roster = device.inspect()?.apparent_roster(team)?;
    for member in roster.iter().flat_map(|roster| &roster.members) {
        match device.verdict(member, Some(team)) {
            Err(Error::Stale(why)) => return Ok(Some(why)),
            answer => _ = answer?,
        }
    }
    Ok(None)
}

fn agreed_on_everything(device: &Device) -> Result<Option<Agreed>, Error> {
    if device.status()?.partly_stale.is_some() {
        return Ok(None);
    }
    // The no for a key that nobody can have rests on the last complete meeting.
    match device.verdict(&Key([0; 32]), None) {
        Err(Error::Stale(_)) => Ok(None),
        answer => Ok(Some(Agreed::from(&answer?))),
    }
}
