//! Names the rosters that damage has destroyed, so that no older roster answers in their place.
//!
//! The old index still lists them. A thief chooses none of the index's bytes, unlike those of a damaged log.

use std::collections::HashSet;
use std::ops::Range;

use crate::fact::subtree::own_chain;
use crate::fact::{Fact, Scope};
use crate::store::error::{Result, damaged};
use crate::store::index::{Index, schema};
use crate::store::log::Position;
use crate::store::lookups::by_team::team_at;
use crate::store::roster_names::NAMES_PER_TEAM;
use crate::store::{Listing, Store, Subtree, View};

/// The first bytes of the hash of a roster's members.
pub(crate) type MembersHint = [u8; Listing::HASH_PREFIX_BYTES];
/// Gets the lost rosters, or `None` for lost records that no index names, which may have been any rosters.
pub(in crate::store) type LossHandler = Box<dyn Fn(Option<Vec<RosterName>>) + Send + Sync>;

/// What is known of a roster without its bytes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct RosterName {
    /// The signer's chain.
    pub chain: Subtree,
    pub team: Scope,
    pub version: u64,
    pub members: Option<MembersHint>,
}

impl RosterName {
    pub fn of(fact: &Fact, chain: &Subtree) -> Option<Self> {
        let (roster, members) = (fact.as_roster()?, fact.members_hash()?.first_chunk().copied());
        Some(Self { chain: chain.clone(), team: roster.team.clone(), version: roster.version, members })
    }

    /// Whether both have the same signer and team.
    pub fn is_beside(&self, other: &Self) -> bool {
        self.chain == other.chain && self.team == other.team
    }

    fn of_entry(fields: &[u8]) -> Option<Self> {
        let (team, chain, rest) = split(fields)?;
        let (version, members) = rest.split_first_chunk()?;
        Some(Self {
            chain,
            team,
            version: !u64::from_be_bytes(*version),
            members: members.first_chunk().copied(),
        })
    }
}

impl Store {
    /// A repair calls `handler` before it gives up the old index, and with the store's locks held.
    pub(crate) fn on_lost_rosters(&self, handler: LossHandler) {
        _ = self.on_lost_rosters.set(handler);
    }

    pub(super) fn report_lost(&self, rosters: Option<Vec<RosterName>>) {
        if let Some(handler) = self.on_lost_rosters.get() {
            handler(rosters);
        }
    }
}

impl View {
    /// Whether the store holds that roster. Without `members`, any roster of that signer and version will do.
    pub(crate) fn has_roster(
        &self,
        chain: &Subtree,
        team: &Scope,
        version: u64,
        members: Option<MembersHint>,
    ) -> Result<bool> {
        let mut scan = self.rosters_by(team, chain)?;
        scan.skip_down_to(version)?;
        let mut next = || scan.next_listing().map(|next| next.filter(|it| it.version == version));
        let Some(first) = next()? else { return Ok(false) };
        // Two lists are a conflict, which no third list changes.
        Ok(members.is_none_or(|members| first.members.starts_with(&members)) || next()?.is_some())
    }
}

/// Visits the rosters of `index` that lie in the ascending places that are `lost`, or below an admin whose enrollment does.
pub(super) fn visit(
    index: &Index,
    lost: &[Range<Position>],
    mut visit: impl FnMut(RosterName),
) -> Result<()> {
    let is_lost = |at| lost.get(lost.partition_point(|it| it.end <= at)).is_some_and(|it| it.contains(&at));
    let malformed = || damaged("an index entry is malformed");
    let (mut admins, mut scan) = (HashSet::new(), index.scan(&schema::admins())?);
    while let Some((fields, at)) = scan.rest() {
        if is_lost(at) {
            admins.extend(split(fields).ok_or_else(malformed)?.1.last().copied());
        }
        scan.advance()?;
    }
    let mut scan = index.scan(&schema::rosters())?;
    while let Some((fields, at)) = scan.rest() {
        if is_lost(at) || !admins.is_empty() {
            let roster = RosterName::of_entry(fields).ok_or_else(malformed)?;
            if is_lost(at) || roster.chain.iter().any(|key| admins.contains(key)) {
                visit(roster);
            }
        }
        scan.advance()?;
    }
    Ok(())
}

/// Visits each signer's highest few rosters for each team.
pub(in crate::store) fn visit_highest(
    index: &Index,
    mut visit: impl FnMut(RosterName) -> Result<()>,
) -> Result<()> {
    let (mut scan, mut last, mut count) = (index.scan(&schema::rosters())?, None::<RosterName>, 0);
    while let Some((fields, _)) = scan.rest() {
        let (roster, (.., rest)) = RosterName::of_entry(fields)
            .zip(split(fields))
            .ok_or_else(|| damaged("an index entry is malformed"))?;
        count = if last.as_ref().is_some_and(|last| last.is_beside(&roster)) { count + 1 } else { 1 };
        scan.skip_group(fields.len() - if count < NAMES_PER_TEAM { 0 } else { rest.len() })?;
        visit(last.insert(roster).clone())?;
    }
    Ok(())
}

/// The scope and the chain with which the fields of a roster's or an admin's entry begin, and the rest.
fn split(fields: &[u8]) -> Option<(Scope, Subtree, &[u8])> {
    let team = team_at(fields)?;
    let rest = fields.get(team.as_str().len() + 1..)?;
    let (chain, path) = own_chain(rest)?;
    Some((team, chain, &rest[path.len()..]))
}
