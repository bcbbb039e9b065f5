//! Which teams a device can answer for, and how old that knowledge is.

use itertools::Itertools;
use meetsync::fact::{Basis, Key, Scope};
use meetsync::{Device, Error, InForce, RosterToEdit, Staleness};
use serde::{Deserialize, Serialize};

use crate::{Conflict, DeviceExt, Inspector, KeySummary, MAX_LIST_ENTRIES};

const TEAMS_LISTED: usize = 24;
const SETTLED_CONFLICTS: usize = 4;
/// A key that nobody can have.
const NOBODY: Key = Key([0; 32]);

/// The oldest agreement that an answer rests on. The answer says nothing of what has been signed since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Agreed {
    /// The peer with which it was reached. A no for a revoked or cut-off key has none: it rests on the revocation.
    pub witness: Option<Key>,
    /// How long ago that meeting began. Without a witness, the last meeting that counted.
    pub age_seconds: u64,
}

impl<T> From<&meetsync::Answer<T>> for Agreed {
    fn from(answer: &meetsync::Answer<T>) -> Self {
        Self { witness: answer.witness, age_seconds: answer.age_seconds }
    }
}

/// Which teams a device can answer for.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Coverage {
    /// Set if the device answers for every team. What it knows of each is then no older than this.
    pub all_teams: Option<Agreed>,
    /// Its own team, then those below it, then the others.
    pub teams: Vec<TeamCoverage>,
    /// Whether there may be more teams than are listed.
    pub more_teams: bool,
}

/// Whether the device would say which roster of a team is in force. Exactly one of `agreed` and `stale` is set.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct TeamCoverage {
    /// The team's name.
    pub team: Scope,
    /// What its answer would rest on.
    pub agreed: Option<Agreed>,
    /// Why it would refuse.
    pub stale: Option<Staleness>,
    /// Set if the roster is agreed, and a question about one of its members, or about a trusted key that it does not list,
    /// would be refused all the same.
    #[serde(default)]
    pub member_stale: Option<Staleness>,
}

/// A team's roster, with who each member is.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct TeamView {
    /// The team's name.
    pub team: Scope,
    /// Set if the device would refuse to say which roster is in force. All the rest may then be out of date.
    pub stale: Option<Staleness>,
    /// Set if the roster is agreed, and a question about one of its members, or about a trusted key that it does not list,
    /// would be refused all the same.
    #[serde(default)]
    pub member_stale: Option<Staleness>,
    /// Otherwise, what its answer would rest on.
    pub agreed: Option<Agreed>,
    /// The one in force, if any.
    pub roster: Option<InForce>,
    /// One for each member of the roster.
    pub members: Vec<KeySummary>,
    /// Highest version first: those above the roster in force, or else the first few.
    pub conflicts: Vec<Conflict>,
    /// More lists may be in conflict above the roster than are given, so any member may have been dropped unseen.
    #[serde(default)]
    pub has_more_lists: bool,
    /// Names the roster and the conflicts above it. Give it back with an edit.
    pub basis: Basis,
}

pub fn coverage(device: &Device) -> Result<Coverage, Error> {
    let inspector = device.inspect()?;
    let own = inspector.scope_of(&device.key())?.unwrap_or_default();
    let (near, _) = inspector.search_teams(own.as_str(), TEAMS_LISTED)?;
    let (any, is_all) = inspector.search_teams("", TEAMS_LISTED)?;
    let near = near.into_iter().filter(|team| own.holds(team));
    // A team whose first roster is yet to come is still this device's own.
    let own = (own != Scope::ALL).then(|| own.clone());
    let names = own.into_iter().chain(near).chain(any).unique().collect_vec();
    let more_teams = !is_all || names.len() > TEAMS_LISTED;
    let teams: Vec<_> =
        names.into_iter().take(TEAMS_LISTED).map(|team| team_coverage(device, team)).try_collect()?;
    // Bulletins clear keys one by one, so nothing shows that a team which was not looked at has a recent one.
    let may_refuse =
        teams.iter().any(|team| team.member_stale.is_some()) || (more_teams && demands_news(device));
    let all_teams = agreed_on_everything(device)?.filter(|_| !may_refuse);
    Ok(Coverage { all_teams, teams, more_teams })
}

fn demands_news(device: &Device) -> bool {
    device.settings().news_within.is_some()
}

pub fn team_view(device: &Device, team: Scope) -> Result<TeamView, Error> {
    let TeamCoverage { team, stale, agreed, member_stale } = team_coverage(device, team)?;
    let inspector = device.inspect()?;
    let RosterToEdit { in_force: roster, basis, .. } = inspector.roster_to_edit(&team)?;
    let members = inspector.summaries(roster.as_ref().map_or(&[], |roster| &roster.members))?;
    let is_open = |one: &Conflict| Some(one.version) > roster.as_ref().map(|roster| roster.version);
    let mut conflicts = inspector.conflicts(&team, SETTLED_CONFLICTS)?;
    if conflicts.len() == SETTLED_CONFLICTS && conflicts.iter().all(is_open) {
        conflicts = inspector.conflicts(&team, RosterToEdit::MAX_VERSIONS + 1)?;
        conflicts.retain(is_open);
    }
    let has_more_lists = conflicts.len() > RosterToEdit::MAX_VERSIONS
        || conflicts.iter().any(|one| is_open(one) && one.documents.len() == Conflict::MAX_DOCUMENTS);
    conflicts.truncate(RosterToEdit::MAX_VERSIONS);
    Ok(TeamView { team, stale, member_stale, agreed, roster, members, conflicts, has_more_lists, basis })
}

fn team_coverage(device: &Device, team: Scope) -> Result<TeamCoverage, Error> {
    Ok(match device.roster_in_force(&team) {
        Err(Error::Stale(why)) => TeamCoverage { team, agreed: None, stale: Some(why), member_stale: None },
        answer => {
            let (agreed, member_stale) = (Some(Agreed::from(&answer?)), first_refusal(device, &team)?);
            TeamCoverage { team, agreed, stale: None, member_stale }
        }
    })
}

/// The roster can be agreed while a member's own enrollment is not, as just after it was signed. And no roster
/// needs a bulletin. A no needs more than a yes: the key may be a subkey of any member, whose scope may not be kept.
fn first_refusal(device: &Device, team: &Scope) -> Result<Option<Staleness>, Error> {
    if !demands_news(device) && device.status()?.partly_stale.is_none() {
        return Ok(None);
    }
    let inspector = device.inspect()?;
    let members = match inspector.apparent_roster(team)? {
        Some(roster) => roster.members,
        None => keys_without_roster(device, &inspector, team)?,
    };
    let above = inspector.placement(&device.key())?.map(|own| own.sponsors).unwrap_or_default();
    // One key stands for all that are off the roster.
    let outsider = above.into_iter().chain([device.key()]).find(|key| !members.contains(key));
    for key in members.iter().chain(&outsider) {
        match device.verdict(key, Some(team)) {
            Err(Error::Stale(why)) => return Ok(Some(why)),
            answer => _ = answer?,
        }
    }
    Ok(None)
}

/// The keys that people will ask about where no roster is in force, as after the fall of a team's only admin.
fn keys_without_roster(device: &Device, inspector: &Inspector, team: &Scope) -> Result<Vec<Key>, Error> {
    let keep = device.keep();
    if !keep.is_empty() && !keep.iter().any(|kept| kept.holds(team)) {
        // Enrollments that are cut off do not travel, so the members may be unknown here.
        return Ok(vec![NOBODY]);
    }
    Ok(inspector.members(team, |one| one.scope == *team, MAX_LIST_ENTRIES)?.keys)
}

fn agreed_on_everything(device: &Device) -> Result<Option<Agreed>, Error> {
    if device.status()?.partly_stale.is_some() {
        return Ok(None);
    }
    // The no for an unknown key rests on the last complete meeting.
    match device.verdict(&NOBODY, None) {
        Err(Error::Stale(_)) => Ok(None),
        answer => Ok(Some(Agreed::from(&answer?))),
    }
}
