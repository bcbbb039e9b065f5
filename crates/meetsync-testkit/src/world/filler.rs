//! The everyday facts that fill a world, and that `churn` goes on making.

use std::collections::HashSet;

use meetsync::fact::{Date, Kind, Role};
use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Random, Team};
use crate::catalog::{Catalog, EnrollmentTerms, Entry, FactRef, ListRef, Revoking, Says};

pub const ZIPF_EXPONENT: f64 = 0.6;

pub struct Filler {
    teams: Vec<Activity>,
    /// How likely each team is to make the next fact. `None` if all are left alone.
    busyness: Option<WeightedIndex<f64>>,
    /// The subkeys enrolled by churn and not yet revoked, with their teams.
    new_subkeys: Vec<(usize, FactRef)>,
}

/// Where a team's filler has got to.
struct Activity {
    version: u64,
    members: ListRef,
    /// Those in the world that are not yet revoked.
    subkeys: Vec<FactRef>,
}

impl Filler {
    pub(super) fn new(teams: &[Team]) -> Self {
        let idle = |team: &Team| Activity { version: 0, members: team.everyone, subkeys: Vec::new() };
        let mut filler =
            Self { teams: teams.iter().map(idle).collect(), busyness: None, new_subkeys: Vec::new() };
        filler.leave_alone(&HashSet::new());
        filler
    }

    /// From now on these teams get no filler.
    pub fn leave_alone(&mut self, teams: &HashSet<u32>) {
        let weight =
            |team: u32| if teams.contains(&team) { 0.0 } else { f64::from(team + 1).powf(-ZIPF_EXPONENT) };
        self.busyness = WeightedIndex::new((0..self.teams.len() as u32).map(weight)).ok();
    }

    /// The subkeys that churn has enrolled so far will never be revoked.
    pub fn forget_new_subkeys(&mut self) {
        self.new_subkeys.clear();
    }

    pub(super) fn versions(&self) -> impl Iterator<Item = u64> {
        self.teams.iter().map(|team| team.version)
    }

    /// The world's filler, one fact for each date. It begins with a roster for every team.
    pub(super) fn history(
        &mut self,
        catalog: &mut Catalog,
        teams: &[Team],
        random: &mut Random,
        dates: &[Date],
        roster_changes: u32,
    ) {
        let (first, rest) = dates.split_at(teams.len());
        for (number, &date) in first.iter().enumerate() {
            self.teams[number].roster(catalog, &teams[number], date);
        }
        for (kind, &date) in mix(random, dates.len(), first.len()).into_iter().zip(rest) {
            let Some(number) = self.draw_team(random) else { return };
            let activity = &mut self.teams[number];
            if kind == Kind::Roster {
                if roster_changes > 0 {
                    activity.members =
                        replace_members(catalog, activity.members, roster_changes, teams, random);
                }
                activity.roster(catalog, &teams[number], date);
            } else if kind == Kind::Revocation
                && let Some(subkey) = take_any(&mut activity.subkeys, random)
            {
                revoke(catalog, subkey, date);
            } else {
                activity.subkeys.push(enroll_subkey(catalog, &teams[number], random, date));
            }
        }
    }

    /// New filler, one fact for each date, with the number of its team. Each roster replaces `roster_changes`
    /// members of the one before.
    pub fn churn(
        &mut self,
        catalog: &mut Catalog,
        teams: &[Team],
        random: &mut Random,
        dates: &[Date],
        roster_changes: u32,
    ) -> Vec<(usize, FactRef)> {
        let mut made = Vec::new();
        for (kind, &date) in mix(random, dates.len(), 0).into_iter().zip(dates) {
            let Some(number) = self.draw_team(random) else { break };
            made.push(if kind == Kind::Roster {
                let activity = &mut self.teams[number];
                activity.members = match roster_changes {
                    0 => teams[number].everyone,
                    _ => replace_members(catalog, activity.members, roster_changes, teams, random),
                };
                (number, activity.roster(catalog, &teams[number], date))
            } else if kind == Kind::Revocation
                && let Some((number, subkey)) = self.take_subkey(number, random)
            {
                (number, revoke(catalog, subkey, date))
            } else {
                let subkey = (number, enroll_subkey(catalog, &teams[number], random, date));
                self.new_subkeys.push(subkey);
                subkey
            });
        }
        made
    }

    fn draw_team(&self, random: &mut Random) -> Option<usize> {
        self.busyness.as_ref().map(|busyness| random.sample(busyness))
    }

    /// As often a new subkey, of any team, as one of the world, of this team.
    fn take_subkey(&mut self, team: usize, random: &mut Random) -> Option<(usize, FactRef)> {
        let old = &mut self.teams[team].subkeys;
        if old.is_empty() || (!self.new_subkeys.is_empty() && random.random()) {
            take_any(&mut self.new_subkeys, random)
        } else {
            take_any(old, random).map(|subkey| (team, subkey))
        }
    }
}

impl Activity {
    fn roster(&mut self, catalog: &mut Catalog, team: &Team, date: Date) -> FactRef {
        self.version += 1;
        let says = Says::Roster { team: team.scope, version: self.version, members: self.members };
        catalog.push(team.devices[0].signs(date, says))
    }
}

/// The kinds of `count` facts, shuffled, less the `rosters_made` already.
fn mix(random: &mut Random, count: usize, rosters_made: usize) -> Vec<Kind> {
    // Starting the pattern anywhere keeps the shares right over many small churns too.
    let offset = random.random_range(0..10_u32) as usize;
    let mut kinds: Vec<Kind> = (offset..offset + count)
        .map(|position| match position % 10 {
            0 => Kind::Revocation,
            1 | 4 | 7 => Kind::Roster,
            _ => Kind::Enrollment,
        })
        .collect();
    let mut made = 0..rosters_made;
    kinds.retain(|&kind| kind != Kind::Roster || made.next().is_none());
    kinds.shuffle(random);
    kinds
}

fn enroll_subkey(catalog: &mut Catalog, team: &Team, random: &mut Random, date: Date) -> FactRef {
    let sponsor = team.devices[random.random_range(0..team.devices.len())];
    let grant = EnrollmentTerms::unguarded(catalog.new_key(), Role::Subkey, team.scope);
    sponsor.enrolls(catalog, date, grant).enrollment
}

/// Has a sponsor revoke the key that it enrolled, with no notice.
pub fn revoke(catalog: &mut Catalog, enrollment: FactRef, date: Date) -> FactRef {
    let entry = catalog[enrollment];
    let Says::Enrollment(EnrollmentTerms { key, .. }) = entry.says else {
        unreachable!("only enrollments are revoked")
    };
    catalog.push(Entry::revocation(
        entry.author,
        date,
        Revoking { key, enrollment, cosigners: ListRef::EMPTY },
    ))
}

/// Newcomers are drawn from the whole fleet, so that nobody could guess them.
fn replace_members(
    catalog: &mut Catalog,
    list: ListRef,
    count: u32,
    teams: &[Team],
    random: &mut Random,
) -> ListRef {
    let mut members = catalog[list].to_vec();
    members.shuffle(random);
    for place in 0..members.len().min(count as usize) {
        let newcomer = teams.choose(random).and_then(|team| team.devices.choose(random));
        if let Some(newcomer) = newcomer.filter(|newcomer| !members.contains(&newcomer.key)) {
            members[place] = newcomer.key;
        }
    }
    catalog.list(members)
}

fn take_any<T>(items: &mut Vec<T>, random: &mut Random) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(random.random_range(0..items.len())))
}
