//! Looking rosters up by team. They are filed by lane, so that any number in a dead one take one step to pass.

use super::error::{Result, damaged};
use super::filing::version_entry;
use super::health::Health;
use super::index::Scan;
use super::index::entry::{self, Entry, Table};
use super::lane::{Lane, own_lane};
use super::log::{Position, Record};
use super::view::View;
use crate::fact::{Roster, Scope};

const VERSION_BYTES: usize = 8;

/// Moves through a team's rosters: lane by lane, and in each from the highest version down.
pub struct RosterScan<'a> {
    scan: Scan<'a>,
    health: &'a Health,
    team: Entry,
    /// The current lane, as the prefix of its entries.
    lane: Entry,
}

/// A roster, as far as the index knows it.
#[derive(Clone, Copy)]
pub struct Listing {
    pub version: u64,
    /// A hash of the members. Zero in a scan of contested versions.
    pub members: [u8; 32],
    pub at: Position,
}

impl View {
    pub fn rosters(&self, team: &Scope) -> Result<RosterScan<'_>> {
        self.roster_scan(Table::Rosters, team)
    }

    pub fn has_rosters_in(&self, team: &Scope, lane: &Lane) -> Result<bool> {
        Ok(self.index.scan(&Entry::of(Table::Rosters).team(team).bytes(&lane.path().0))?.entry().is_some())
    }

    /// A scan that has entered `lane`, and has no other to go on to.
    pub fn rosters_by(&self, team: &Scope, lane: &Lane) -> Result<RosterScan<'_>> {
        let lane = Entry::of(Table::Rosters).team(team).lane(lane);
        Ok(RosterScan {
            scan: self.index.scan(&lane)?,
            health: &self.shared.health,
            team: lane.clone(),
            lane,
        })
    }

    /// The rosters that were not the first of their version. Of any two in conflict, one is among them.
    pub fn contested_rosters(&self, team: &Scope) -> Result<RosterScan<'_>> {
        self.roster_scan(Table::Contested, team)
    }

    /// The first valid roster that came with the team and version of `roster`, unless a hash was ground to hide it.
    pub fn first_of_version(&self, roster: &Roster) -> Result<Option<Record>> {
        let is_same = |first: &Roster| (&first.team, first.version) == (&roster.team, roster.version);
        let first = self.listed(version_entry(roster))?.next().transpose()?;
        Ok(first.filter(|first| first.fact.as_roster().is_some_and(is_same)))
    }

    /// The teams that have contested rosters, by name, from `first` on.
    pub fn contested_teams(&self, first: &Scope) -> Result<impl Iterator<Item = Result<Scope>> + use<'_>> {
        let mut scan = self.index.scan(&Entry::of(Table::Contested))?;
        scan.skip_to(&Entry::of(Table::Contested).team(first))?;
        Ok(std::iter::from_fn(move || {
            let team = team_at(scan.rest()?.0)?;
            Some(scan.skip_group(team.as_str().len() + 1).map(|()| team))
        }))
    }

    /// The teams that have rosters in `lane` or below it, by name. Only names that begin like `scope` are read.
    pub fn teams_with_rosters_in(
        &self,
        lane: &Lane,
        scope: &Scope,
    ) -> Result<impl Iterator<Item = Result<Scope>> + use<'_>> {
        let mut scan = self.index.scan(&Entry::of(Table::Rosters).bytes(scope.as_str().as_bytes()))?;
        let path = lane.path();
        let mut next = move || {
            while let Some(team) = scan.entry().and_then(|entry| team_at(&entry[1..])) {
                let rosters = Entry::of(Table::Rosters).team(&team);
                let in_lane = rosters.clone().bytes(&path.0);
                scan.skip_to(&in_lane)?;
                let is_signed = scan.entry().is_some_and(|entry| entry.starts_with(&in_lane));
                scan.skip_to(&entry::successor(&rosters))?;
                if is_signed {
                    return Ok(Some(team));
                }
            }
            Ok(None)
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    fn roster_scan(&self, table: Table, team: &Scope) -> Result<RosterScan<'_>> {
        let team = Entry::of(table).team(team);
        Ok(RosterScan {
            scan: self.index.scan(&team)?,
            health: &self.shared.health,
            lane: team.clone().byte(0),
            team,
        })
    }
}

/// The team with which an entry's fields begin.
fn team_at(fields: &[u8]) -> Option<Scope> {
    str::from_utf8(fields.split(|byte| *byte == 0).next()?).ok()?.parse().ok()
}

impl RosterScan<'_> {
    /// Leaves the current lane, and enters the next that has rosters.
    pub fn next_lane(&mut self) -> Result<Option<Lane>> {
        self.scan.skip_to(&entry::successor(&self.lane))?;
        let Some((fields, _)) = self.scan.rest() else { return Ok(None) };
        // Leaving a lane would never get past an entry that is not in it.
        let (lane, own_path) =
            self.health.watch(own_lane(fields).ok_or_else(|| damaged("an index entry is malformed")))?;
        self.lane.0.truncate(self.team.len());
        self.lane.0.extend(own_path);
        Ok(Some(lane))
    }

    /// Passes `lane` with all the lanes below it.
    pub fn skip_all_in(&mut self, lane: &Lane) -> Result<()> {
        self.scan.skip_to(&entry::successor(&self.team.clone().bytes(&lane.path().0)))
    }

    /// Passes the current lane's versions above `version`.
    pub fn skip_down_to(&mut self, version: u64) -> Result<()> {
        match self.listing() {
            Some(listing) if listing.version > version => {
                self.scan.skip_to(&self.lane.clone().descending(version))
            }
            _ => Ok(()),
        }
    }

    /// The current lane's next listing. Repeats of the same members under the same version are passed over.
    pub fn next_listing(&mut self) -> Result<Option<Listing>> {
        let Some(listing) = self.listing() else { return Ok(None) };
        // A step is cheaper than a skip, and nearly always enough.
        self.scan.advance()?;
        let is_repeat = |next: Listing| (next.version, next.members) == (listing.version, listing.members);
        if let Some((fields, _)) = self.scan.rest().filter(|_| self.listing().is_some_and(is_repeat)) {
            self.scan.skip_group(fields.len())?;
        }
        Ok(Some(listing))
    }

    fn listing(&self) -> Option<Listing> {
        let (fields, at) = entry::split(self.scan.entry()?);
        let (version, members) = fields.strip_prefix(&*self.lane)?.split_first_chunk::<VERSION_BYTES>()?;
        Some(Listing {
            version: !u64::from_be_bytes(*version),
            members: members.try_into().unwrap_or_default(),
            at,
        })
    }
}
