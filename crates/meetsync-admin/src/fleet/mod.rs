//! What headquarters can see of its fleet, from the facts that it holds and the dates that their signers claim.

mod tally;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Date, FactId, Key, Scope};
use meetsync::trust::Trust;
use meetsync::{Device, Error, Staleness};
use serde::{Deserialize, Serialize};

use tally::{Member, Tally};

/// Only a stolen admin gives a region more teams than this, or a root's thief more coordinators.
const MAX_LISTED: usize = 4096;
const GROWING_LISTED: usize = 10;

/// The fleet as one device has heard of it. Every date is in seconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Fleet {
    /// This device's date.
    pub now: u32,
    /// A fact is **recent** if it is dated from then on.
    pub since: u32,
    /// Set if this device knows that it may lack facts. It may also lack some without knowing.
    pub stale: Option<Staleness>,
    /// How many facts are left out since they are dated over an hour ahead. If many are, this device's date is wrong.
    pub dated_ahead: u64,
    /// By name.
    pub regions: Vec<Region>,
    /// The ten live subtrees with the most bytes of recent facts, the most first. A device that keeps only some scopes lists
    /// only subtrees in those.
    pub growing: Vec<Growth>,
}

/// The first segment of a scope, with all below it. The empty one has the roots.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Region {
    /// Its name.
    pub region: Scope,
    /// The trusted keys that may sign its bulletins, the one with the latest first.
    pub signers: Vec<BulletinSigner>,
    /// By name. A device that keeps only some scopes lists only the teams in those.
    pub teams: Vec<TeamActivity>,
    /// The teams whose keys are all revoked or cut off, by name. They are not among `teams`.
    #[serde(default)]
    pub cut_off: Vec<Scope>,
    /// Whether it has had a coordinator, and each of them is revoked or cut off.
    #[serde(default)]
    pub coordinator_cut_off: bool,
    /// Whether it has over 4,096 signers or teams. Those whose keys are nearest to a root are listed.
    pub has_more: bool,
}

/// A root, or an admin that a root has enrolled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct BulletinSigner {
    /// Its key.
    pub key: Key,
    /// Its latest, if one is held.
    pub bulletin: Option<LatestBulletin>,
}

/// One bulletin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct LatestBulletin {
    /// The fact.
    pub id: FactId,
    /// By its signer's clock.
    pub date: u32,
    /// How many keys it lists, and four more for each member of a crowded team that it vouches for.
    pub listed: u64,
}

/// A team: the trusted admins and devices that are enrolled in one scope.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct TeamActivity {
    /// That scope.
    pub team: Scope,
    /// The latest date of a fact that one of those keys has signed, other than a subkey's revocation.
    pub last_signed: Option<u32>,
    /// The earliest date of their enrollments.
    pub enrolled: u32,
    /// Whether neither date is recent. The team may only have had nothing to sign.
    pub silent: bool,
    /// Whether it has had an admin, and each of them is revoked or cut off.
    #[serde(default)]
    pub admin_cut_off: bool,
}

/// What the trusted keys of a subtree have lately signed. For a root or a region's admin, its teams are left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Growth {
    /// The key at its top.
    pub key: Key,
    /// That key's scope.
    pub scope: Scope,
    /// How many recent facts it has.
    pub facts: u64,
    /// What they take in the log.
    pub bytes: u64,
    /// The admin or device in it that, with its subkeys, has signed the most of that.
    pub busiest: Key,
    /// How much that is.
    pub busiest_bytes: u64,
}

/// Works out the [`Fleet`]. The first look reads the whole log, and each later one only what has come since.
///
/// What counts as recent is fixed when the survey is made, so make a new one every few minutes.
pub struct FleetSurvey(Tally);

impl FleetSurvey {
    /// A survey in which the last `period` is recent.
    pub fn new(device: &Device, period: Duration) -> Self {
        let now = device.date();
        Self(Tally::new(now.saturating_sub(period.as_secs().try_into().unwrap_or(Date::MAX))))
    }

    /// It works when the device is stale.
    pub fn look(&mut self, device: &Device) -> Result<Fleet, Error> {
        let (status, trust, now) = (device.status()?, device.trust()?, device.date());
        let tally = &mut self.0;
        tally.catch_up(trust.view(), now)?;
        let (mut trusted, mut fallen) = tally.trusted_and_fallen(&trust)?;
        // The teams that a stolen admin makes up must not take the places of those beside it.
        trusted.sort_by_key(|member| member.depth);
        fallen.sort_by_key(|member| member.depth);
        Ok(Fleet {
            now,
            since: tally.since(),
            // A partial device always has that reason, and lists only what it keeps.
            stale: status.stale.or(status.partly_stale).filter(|why| *why != Staleness::NotKept),
            dated_ahead: tally.dated_ahead(),
            regions: regions(&trust, tally, &trusted, &fallen, now)?,
            growing: growing(&trust, tally, &trusted),
        })
    }
}

/// Where a subtree's facts are not kept, it would seem to sign less than it does.
fn is_kept(trust: &Trust, scope: &Scope) -> bool {
    trust.view().keep().is_none_or(|keep| keep.holds(scope))
}

fn regions(
    trust: &Trust,
    tally: &Tally,
    trusted: &[&Member],
    fallen: &[&Member],
    now: Date,
) -> Result<Vec<Region>, Error> {
    let mut regions = BTreeMap::<&str, (Region, BTreeMap<&Scope, TeamActivity>)>::new();
    for member in trusted {
        let (_, top) = tally.top_of(member);
        let (region, teams) = regions.entry(top.region()).or_default();
        if member.signs_bulletins && region.signers.len() < MAX_LISTED {
            let bulletin =
                trust.newest_bulletin(&tally.chain_of(member), now)?.map(|signed| LatestBulletin {
                    id: signed.clearance.bulletin,
                    date: signed.clearance.date,
                    listed: signed.bulletin.count() as u64,
                });
            region.signers.push(BulletinSigner { key: member.key, bulletin });
        } else {
            region.has_more |= member.signs_bulletins;
        }
        let is_team = member.is_in_team && is_kept(trust, &member.scope);
        if is_team && (teams.len() < MAX_LISTED || teams.contains_key(&member.scope)) {
            let new = || TeamActivity {
                team: member.scope.clone(),
                enrolled: Date::MAX,
                ..TeamActivity::default()
            };
            teams.entry(&member.scope).or_insert_with(new);
        } else {
            region.has_more |= is_team;
        }
    }
    // This takes in a region's admins too, if they have enrolled devices in the region's own scope.
    for member in trusted {
        let (_, top) = tally.top_of(member);
        if let Some(team) = regions.get_mut(top.region()).and_then(|(_, teams)| teams.get_mut(&member.scope))
        {
            team.last_signed = team.last_signed.max(member.last_signed);
            team.enrolled = team.enrolled.min(member.enrolled);
            team.silent = team.last_signed.unwrap_or(0).max(team.enrolled) < tally.since();
        }
    }
    let live_tops = trusted.iter().map(|member| tally.top_of(member).1);
    let live_teams: HashSet<_> = trusted.iter().filter(|one| one.is_in_team).map(|one| &one.scope).collect();
    let led: HashSet<_> = live_tops.filter(|top| top.leads_teams).map(|top| top.region()).collect();
    let with_admin: HashSet<_> = trusted.iter().filter(|one| one.is_admin).map(|one| &one.scope).collect();
    let mut cut_off = BTreeSet::new();
    for member in fallen {
        let (_, top) = tally.top_of(member);
        // A revoked root's thief can have made up any number of regions.
        if regions.len() >= MAX_LISTED && !regions.contains_key(top.region()) {
            continue;
        }
        let (region, teams) = regions.entry(top.region()).or_default();
        region.coordinator_cut_off |= top.leads_teams && !led.contains(top.region());
        if let Some(team) = teams.get_mut(&member.scope) {
            team.admin_cut_off |= member.is_admin && !with_admin.contains(&member.scope);
        }
        let is_lost =
            member.is_in_team && is_kept(trust, &member.scope) && !live_teams.contains(&member.scope);
        if is_lost && cut_off.insert(&member.scope) {
            // Live teams are counted apart, since a stolen admin can make up any number of those.
            let has_room = region.cut_off.len() < MAX_LISTED;
            region.cut_off.extend(has_room.then(|| member.scope.clone()));
            region.has_more |= !has_room;
        }
    }
    let finish = |(name, (region, teams)): (&str, (Region, BTreeMap<_, _>))| {
        let by_date =
            region.signers.into_iter().sorted_by_key(|signer| Reverse(signer.bulletin.map(|it| it.date)));
        Region {
            region: name.parse().expect("the first segment of a scope is one"),
            signers: by_date.unique_by(|signer| signer.key).collect(),
            teams: teams.into_values().collect(),
            cut_off: region.cut_off.into_iter().sorted().collect(),
            ..region
        }
    };
    Ok(regions.into_iter().map(finish).collect())
}

fn growing(trust: &Trust, tally: &Tally, trusted: &[&Member]) -> Vec<Growth> {
    let mut subtrees = BTreeMap::new();
    for member in trusted.iter().filter(|member| member.recent_facts > 0) {
        let (key, top) = tally.top_of(member);
        let growth = subtrees.entry(key).or_insert_with(|| Growth {
            scope: top.scope.clone(),
            key,
            facts: 0,
            bytes: 0,
            busiest: key,
            busiest_bytes: 0,
        });
        growth.facts += u64::from(member.recent_facts);
        growth.bytes += member.recent_bytes;
        if member.recent_bytes > growth.busiest_bytes {
            (growth.busiest, growth.busiest_bytes) = (member.key, member.recent_bytes);
        }
    }
    subtrees
        .into_values()
        .filter(|it| is_kept(trust, &it.scope))
        .k_smallest_by_key(GROWING_LISTED, |it| (Reverse(it.bytes), it.key))
        .collect()
}
