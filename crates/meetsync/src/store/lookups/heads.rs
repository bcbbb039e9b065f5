//! Looks up **roster heads**. A chain's head for a team is the highest version that the chain has signed for that team.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;

use itertools::Itertools;

use super::by_team::team_at;
use crate::fact::{Fact, Key, Role, Roster, Scope};
use crate::store::address::{self, Address, Tier};
use crate::store::error::{Result, damaged};
use crate::store::index::entry::successor;
use crate::store::index::schema;
use crate::store::{Item, Position, Subtree, View};

/// The highest version that the last key of `chain` has signed for `team`.
#[derive(Clone, Debug)]
pub struct RosterHead {
    pub chain: Subtree,
    pub team: Scope,
    pub version: u64,
    /// The hash of its list. `None` if the chain has signed several lists under this version.
    pub members: Option<[u8; 32]>,
    /// A roster of this version, and one with another list if there is any. Two are enough to show a conflict.
    rosters: (Position, Option<Position>),
}

/// Where the latest live rosters lie, of those that a view has indexed since its store was opened.
#[derive(Clone, Default)]
pub(in crate::store) struct RecentRosters {
    positions: Arc<VecDeque<Position>>,
    /// No roster from this position on has been dropped from the list.
    whole_from: Position,
}

impl RecentRosters {
    /// After more rosters than this, a meeting with a partial device looks up each signer's heads again, which is then
    /// about as quick.
    const MOST: usize = 2048;

    pub fn push(&mut self, at: Position) {
        let positions = Arc::make_mut(&mut self.positions);
        if positions.len() == Self::MOST {
            self.whole_from = positions.pop_front().map_or(0, |oldest| oldest + 1);
        }
        positions.push_back(at);
    }
}

impl RosterHead {
    /// Where the chain's rosters for the team begin.
    pub fn address(&self) -> Address {
        address::rosters(&self.chain, &self.team, u64::MAX).start
    }

    /// What a fingerprint of `heads` covers.
    pub(crate) fn bytes_of<'a>(heads: impl Iterator<Item = &'a Self>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(256);
        for head in heads {
            head.chain.write_own_path(&mut bytes);
            bytes.extend_from_slice(head.team.as_str().as_bytes());
            bytes.push(0);
            bytes.extend(head.version.to_be_bytes());
            bytes.extend(head.members.unwrap_or_default());
        }
        bytes
    }

    /// What a peer needs in order to have this head too.
    pub fn items(&self, view: &View) -> Result<Vec<Item>> {
        let item = |at| {
            let fact = view.read(at)?.fact;
            Ok(Item { id: fact.id(), address: address::of_fact(&self.chain, &fact), at })
        };
        [self.rosters.0].into_iter().chain(self.rosters.1).map(item).collect()
    }
}

impl View {
    /// The head of `chain` for `team`. It takes one seek, however many versions there are. The chain may be cut off.
    pub fn head(&self, chain: &Subtree, team: &Scope) -> Result<Option<RosterHead>> {
        let mut scan = self.rosters_by(team, chain)?;
        let Some(first) = scan.next_listing()? else { return Ok(None) };
        let second = scan.next_listing()?.filter(|next| next.version == first.version);
        let members = match second {
            Some(_) => None,
            None => Some(self.roster_at(first.at)?.0.members_hash()),
        };
        let rosters = (first.at, second.map(|second| second.at));
        Ok(Some(RosterHead {
            chain: chain.clone(),
            team: team.clone(),
            version: first.version,
            members,
            rosters,
        }))
    }

    /// Where the rosters lie that have come live since an earlier view of this generation had that `end`. `None` if they
    /// are too many, or that view is a later one.
    pub(crate) fn rosters_since(&self, end: Position) -> Option<impl DoubleEndedIterator<Item = Position>> {
        let RecentRosters { positions, whole_from } = &self.recent_rosters;
        let since = positions.range(positions.partition_point(|at| *at < end)..).copied();
        (*whole_from..=self.end()).contains(&end).then_some(since)
    }

    /// The head that takes the place of `old`, now that its chain has also signed the roster `at`, if any does.
    pub(crate) fn head_with(
        &self,
        old: &RosterHead,
        roster: &Roster,
        at: Position,
    ) -> Result<Option<RosterHead>> {
        Ok(match roster.version.cmp(&old.version) {
            Ordering::Less => None,
            Ordering::Equal => self.head(&old.chain, &old.team)?,
            Ordering::Greater => Some(RosterHead {
                version: roster.version,
                members: Some(roster.members_hash()),
                rosters: (at, None),
                ..old.clone()
            }),
        })
    }

    /// Whether a valid `fact` is a roster that would become its chain's head, or give that a second list.
    pub(crate) fn is_new_head(&self, fact: &Fact) -> Result<bool> {
        let Some(roster) = fact.as_roster() else { return Ok(false) };
        Ok(self.head(&self.chain_of(fact)?, &roster.team)?.is_none_or(|head| {
            let is_second_list = || head.members.is_some_and(|held| held != roster.members_hash());
            head.version < roster.version || (head.version == roster.version && is_second_list())
        }))
    }

    /// Where a roster of exactly this version lies.
    pub fn roster_by(&self, chain: &Subtree, team: &Scope, version: u64) -> Result<Option<Position>> {
        let mut scan = self.rosters_by(team, chain)?;
        scan.skip_down_to(version)?;
        Ok(scan.next_listing()?.filter(|listing| listing.version == version).map(|listing| listing.at))
    }

    /// The first teams, by name, for which the last key of `chain` has signed a roster.
    pub(crate) fn teams_signed_by(&self, chain: &Subtree, most: usize) -> Result<Vec<Scope>> {
        let rosters = schema::items().with(&address::all_rosters(chain).start);
        let (mut scan, mut teams) = (self.index.scan(&rosters)?, Vec::new());
        while let Some((fields, _)) = scan.rest().filter(|_| teams.len() < most) {
            let team = team_at(fields).ok_or_else(|| damaged("an index entry is malformed"));
            let team = self.context.health.watch(team)?;
            scan.skip_to(&successor(&[&rosters[..], team.as_str().as_bytes(), &[0]].concat()))?;
            teams.push(team);
        }
        Ok(teams)
    }

    /// The keys that the last key of the live `chain` has enrolled as admins, revoked or not. `None` if there are more
    /// such enrollments than `most`.
    pub(crate) fn admins_enrolled_by(&self, chain: &Subtree, most: usize) -> Result<Option<Vec<Key>>> {
        let slots = self.items(&Tier::Members.slots(chain, Role::Admin), most + 1)?;
        if slots.len() > most {
            return Ok(None);
        }
        let keys = slots.iter().map(|slot| Ok(self.read(slot.at)?.fact.subject()));
        keys.flatten_ok().collect::<Result<_>>().map(Some)
    }
}
