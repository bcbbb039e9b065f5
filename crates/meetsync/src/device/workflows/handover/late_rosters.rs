//! Keeps the rosters of a late copy from undoing a removal, by what they list or by a conflict that they make.

use std::collections::HashMap;

use itertools::Itertools;

use super::facts_to_copy::Draft;
use crate::device::{CallerError, Device, Error};
use crate::fact::{Body, Change, Key, Roster, RosterEdit, Scope};
use crate::trust::{Grant, Trust};

/// Takes out of each roster whomever another admin has dropped since. That removal may have fallen with the leaver, or
/// fall later, and a conflict would then put the copy in force. To leave the roster out would lose her own removals.
pub fn without_the_dropped(trust: &Trust, grant: &Grant, drafts: Vec<Draft>) -> Result<Vec<Draft>, Error> {
    let (mut kept, mut removals) = (Vec::new(), HashMap::new());
    for (team, rosters) in rosters_by_team(&drafts) {
        let keys = rosters.iter().flat_map(|roster| &roster.members).copied().unique().collect_vec();
        removals.insert(team.clone(), trust.removals_of(team, &keys, &grant.key)?);
    }
    for mut draft in drafts {
        if let Body::Roster(roster) = &mut draft.body {
            let (original, removals) = (roster.clone(), &removals[&roster.team]);
            roster.members.retain(|key| !removals.is_undone_by(key, original.version));
            let mut signed = trust.view().rosters_by(&roster.team, &grant.subtree())?;
            signed.skip_down_to(roster.version)?;
            // An earlier late copy has signed it, perhaps without a key that is back since. A second list would be a conflict.
            if let Some(earlier) = signed.next_listing()?.filter(|one| one.version == roster.version)
                && (*roster != original
                    || trust.view().roster_at(earlier.at)?.0.members.iter().all(|key| original.lists(key)))
            {
                continue;
            }
        }
        kept.push(draft);
    }
    Ok(kept)
}

impl Device {
    /// Each new version comes before its team's copies, so that no crash leaves the conflict without it.
    pub(super) fn with_conflicts_settled(
        &self,
        trust: &Trust,
        drafts: Vec<Draft>,
    ) -> Result<Vec<Draft>, Error> {
        let (mut all, mut settling) = (Vec::new(), HashMap::new());
        for (team, copies) in rosters_by_team(&drafts) {
            settling.insert(team.clone(), self.settle(trust, team, &copies)?);
        }
        for draft in drafts {
            if let Body::Roster(roster) = &draft.body {
                let (via, date) = (draft.via, self.0.platform.clock.date());
                all.extend(settling.remove(&roster.team).into_iter().flatten().map(|body| Draft {
                    via,
                    date,
                    body,
                }));
            }
            all.push(draft);
        }
        Ok(all)
    }

    /// An edit and a roster with the changes of both sides, if `copies` would put an earlier roster in force that lists
    /// someone who is out.
    fn settle(&self, trust: &Trust, team: &Scope, copies: &[&Roster]) -> Result<Vec<Body>, Error> {
        let (now, latest) = (trust.apparent_roster(team)?, copies[0]);
        let is_earlier =
            |after: &Roster| after != latest && now.as_ref().is_none_or(|now| now.version != after.version);
        let Some(after) = trust.in_force_with(team, copies)?.filter(is_earlier) else {
            return Ok(Vec::new());
        };
        let mut members: Vec<Key> =
            now.iter().flat_map(|now| &now.members).chain(&latest.members).copied().unique().collect();
        let removals = trust.removals_of(team, &members, &self.key())?;
        members.retain(|key| !removals.is_out(key));
        let dropped = after.members.iter().filter(|key| !members.contains(key));
        let changes = dropped.map(|key| (*key, Change::Dropped)).collect_vec();
        if changes.is_empty() {
            return Ok(Vec::new());
        }
        let above_copies = latest.version.checked_add(1).ok_or(CallerError::NoNextVersion)?;
        let version = self.next_version(trust, team)?.max(above_copies);
        let edit = RosterEdit { team: team.clone(), version, changes };
        Ok(edit.bodies().chain([Body::Roster(Roster::new(team.clone(), version, members))]).collect())
    }
}

/// Highest version first.
fn rosters_by_team(drafts: &[Draft]) -> HashMap<&Scope, Vec<&Roster>> {
    let rosters = drafts.iter().filter_map(|draft| match &draft.body {
        Body::Roster(roster) => Some(roster),
        _ => None,
    });
    rosters.into_group_map_by(|roster| &roster.team)
}
