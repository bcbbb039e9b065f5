//! Reads the highest rosters of the admins in one subtree, with a bounded amount of work. The admins at each level take
//! turns, so a thief uses up only her own share.

use std::collections::VecDeque;

use crate::fact::{Key, Role};
use crate::store::address::{self, Span, Tier};
use crate::store::{Item, Result, Subtree, View};

/// An admin with one team takes this many steps.
const STEPS_PER_TEAM: usize = 4;

pub struct Highest {
    /// For each live admin and team: her highest roster, and the next if she has one. Also how many have the highest version.
    pub teams: Vec<(Vec<Item>, usize)>,
    pub is_whole: bool,
}

/// What is left to read below an admin.
enum Left {
    Rosters(Subtree, Span),
    /// With the last one that was read, who may have several enrollments.
    Deputies(Subtree, Span, Option<Key>),
    Below(VecDeque<Left>),
}

impl Highest {
    pub fn below(view: &View, top: &Subtree, most_teams: usize) -> Result<Self> {
        let (mut left, mut teams) = (Left::of(view, top)?, Vec::new());
        for _ in 0..most_teams.saturating_mul(STEPS_PER_TEAM) {
            if left.is_empty() || teams.len() == most_teams {
                break;
            }
            step(view, &mut left, &mut teams)?;
        }
        Ok(Self { teams, is_whole: left.is_empty() })
    }

    /// The highest rosters, each with a rival of the same version.
    pub fn heads(&self) -> impl Iterator<Item = &Item> {
        self.teams.iter().flat_map(|(rosters, heads)| &rosters[..*heads])
    }
}

impl Left {
    fn of(view: &View, admin: &Subtree) -> Result<VecDeque<Self>> {
        let parts = [
            Self::Rosters(admin.clone(), address::all_rosters(admin)),
            Self::Deputies(admin.clone(), Tier::Members.slots(admin, Role::Admin), None),
        ];
        Ok(if view.first_revoked(admin)?.is_none() { parts.into() } else { VecDeque::new() })
    }
}

/// Reads one team or one deputy of the part whose turn it is.
fn step(view: &View, left: &mut VecDeque<Left>, teams: &mut Vec<(Vec<Item>, usize)>) -> Result<()> {
    match left.pop_front() {
        Some(Left::Rosters(admin, span)) => {
            let mut highest = view.items(&span, 2)?;
            let Some(first) = highest.first() else { return Ok(()) };
            let of_team = address::rosters_beside(&admin, &first.address);
            // The version follows the team.
            let of_version = first.address[..of_team.start.len() + size_of::<u64>()].to_vec();
            highest.retain(|item| of_team.contains(&item.address));
            let heads = highest.iter().filter(|item| item.address.starts_with(&of_version)).count();
            teams.push((highest, heads));
            left.push_back(Left::Rosters(admin, of_team.end..span.end));
        }
        Some(Left::Deputies(admin, span, last)) => {
            let Some(item) = view.items(&span, 1)?.pop() else { return Ok(()) };
            let key = view.read(item.at)?.fact.subject();
            if let Some(key) = key.filter(|key| Some(*key) != last) {
                left.push_back(Left::Below(Left::of(view, &admin.child(key))?));
            }
            left.push_back(Left::Deputies(admin, [item.address, vec![0]].concat()..span.end, key));
        }
        Some(Left::Below(mut below)) => {
            step(view, &mut below, teams)?;
            left.extend((!below.is_empty()).then_some(Left::Below(below)));
        }
        None => {}
    }
    Ok(())
}
