//! The latest facts of the kinds that somebody waits for, which a meeting names ahead of a backlog.
//!
//! The lists are only a shortcut to the top of the news. A meeting goes on behind them through all revocations, and
//! compares all heads. Each flush writes their first few to the manifest, and a start adds those that it replays.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::limits::MAX_CHAIN;
use crate::fact::{Date, Fact, Key, Roster};
use crate::store::{Position, Result, Subtree, View};

/// This many of each kind outlast a thinning, and this many a restart.
const KEPT: usize = 256;
const WRITTEN: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount)]
pub(crate) enum NewsKind {
    /// The revocation of a key that has no live enrollment here.
    UnattachedRevocation,
    /// A signer's highest roster for a team, if that or a recent one before it drops a member.
    Removal,
    /// Any other such roster.
    Head,
    /// Of an admin or a device.
    Enrollment,
    RevokedSubkey,
}

const ROSTER_KINDS: [NewsKind; 2] = [NewsKind::Removal, NewsKind::Head];
type Beside = [Option<(usize, u64)>; ROSTER_KINDS.len()];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LatestItem {
    /// The first bytes of the fact's id, or for a revocation of the revoked key.
    pub name: [u8; 8],
    /// It only tells the order of arrival, and is never read.
    pub at: Position,
    date: Date,
    /// The first bytes of each key on the chain from whose share it takes its place, and then zeros.
    path: [[u8; 4]; MAX_CHAIN + 1],
    /// For a roster, a short hash of its team, and its version.
    roster: Option<([u8; 4], u64)>,
}

/// Those of each kind, in order of arrival.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::store) struct LatestItems {
    /// Zeros, which an earlier release reads as its three lists of addresses.
    earlier_lists: [u8; 3],
    lists: [Arc<Vec<LatestItem>>; <NewsKind as strum::EnumCount>::COUNT],
}

impl LatestItem {
    fn new(name: &[u8; 32], fact: &Fact, at: Position, chain: &[Key]) -> Self {
        let path = std::array::from_fn(|level| chain.get(level).map_or([0; 4], |key| key.0.as_chunks().0[0]));
        Self { name: name.as_chunks().0[0], at, date: fact.date(), path, roster: None }
    }

    /// False if its chain is certainly outside `subtree`.
    pub fn may_lie_in(&self, subtree: &[Key]) -> bool {
        subtree.iter().zip(&self.path).all(|(key, step)| key.0.starts_with(step))
    }
}

impl LatestItems {
    /// Those of an earlier release are dropped. It also returns the bytes that follow.
    pub fn take_from_bytes(bytes: &[u8]) -> (Self, &[u8]) {
        postcard::take_from_bytes::<Self>(bytes)
            .ok()
            .filter(|(it, _)| it.earlier_lists == [0; 3])
            .unwrap_or_default()
    }

    /// The few that the manifest keeps.
    pub fn thinned(&self) -> Self {
        Self { lists: self.lists.each_ref().map(|list| Arc::new(first_of(list, WRITTEN))), ..Self::default() }
    }

    fn push(&mut self, kind: NewsKind, item: LatestItem) {
        let list = Arc::make_mut(&mut self.lists[kind as usize]);
        list.push(item);
        if list.len() >= 2 * KEPT {
            *list = first_of(list, KEPT);
        }
    }

    /// For each of [`ROSTER_KINDS`], the place and version of the roster that is of the same chain and team as `item`.
    fn beside(&self, item: &LatestItem) -> Beside {
        ROSTER_KINDS.map(|kind| {
            let (list, (team, _)) = (&self.lists[kind as usize], item.roster?);
            let is_beside = |other: &LatestItem| {
                matches!(other.roster, Some((others, _)) if others == team) && other.path == item.path
            };
            let place = list.iter().rposition(is_beside)?;
            Some((place, list[place].roster?.1))
        })
    }

    /// Replaces the earlier roster of the same chain and team. A removal that it does not undo keeps its place.
    fn push_roster(&mut self, kind: NewsKind, item: LatestItem, beside: Beside) {
        for (list, beside) in ROSTER_KINDS.into_iter().zip(beside) {
            let Some((place, _)) = beside else { continue };
            let earlier = Arc::make_mut(&mut self.lists[list as usize]);
            if (list, kind) == (NewsKind::Removal, NewsKind::Head) {
                earlier[place] = LatestItem { name: item.name, roster: item.roster, ..earlier[place] };
            } else {
                earlier.remove(place);
            }
        }
        self.push(kind, item);
    }
}

/// If nothing is held from `before`, only a first version is known to drop nobody.
fn drops_from(before: Option<&Roster>, roster: &Roster) -> bool {
    before.map_or(roster.version > 1, |before| before.members.iter().any(|key| !roster.lists(key)))
}

fn first_of(list: &[LatestItem], most: usize) -> Vec<LatestItem> {
    if list.len() <= most {
        return list.to_vec();
    }
    in_order(&list.iter().collect_vec()).take(most).sorted_by_key(|item| item.at).copied().collect()
}

/// The latest to arrive take turns with the latest by their signers' dates. Neither would do alone: a signer's clock may be
/// wrong, and at a hub the news that has overtaken a backlog arrives ahead of it.
fn in_order<'a>(items: &[&'a LatestItem]) -> impl Iterator<Item = &'a LatestItem> {
    let by_arrival = (0..items.len()).rev().collect_vec();
    let by_date = by_arrival.iter().copied().sorted_by_key(|place| Reverse(items[*place].date)).collect_vec();
    let [by_arrival, by_date] = [by_arrival, by_date].map(|order| {
        let paths = order.iter().map(|place| &items[*place].path[..]).collect_vec();
        let mut shared = (0..order.len()).collect_vec();
        share(&mut shared, &paths, 0, &mut vec![false; order.len()]);
        shared.into_iter().map(move |number| order[number])
    });
    let mut is_taken = vec![false; items.len()];
    let places = by_arrival.interleave(by_date);
    places.filter(move |place| !std::mem::replace(&mut is_taken[*place], true)).map(|place| items[place])
}

/// Reorders the `numbers` of some `paths`, of which the lowest is the latest. At each level every other place goes to the
/// latest, and the rest to each child in turn. So no subtree can claim all places by being later than its siblings.
fn share(numbers: &mut [usize], paths: &[&[[u8; 4]]], level: usize, is_taken: &mut [bool]) {
    if numbers.len() < 2 || level > MAX_CHAIN {
        return;
    }
    let child = |number: &usize| u32::from_ne_bytes(paths[*number][level]);
    numbers.sort_by_key(child);
    for below in numbers.chunk_by_mut(|a, b| child(a) == child(b)).filter(|below| child(&below[0]) != 0) {
        share(below, paths, level + 1, is_taken);
    }
    let children = numbers.chunk_by(|a, b| child(a) == child(b)).collect_vec();
    if children.len() > 1 {
        let latest = children.iter().map(|below| below.iter().copied()).kmerge();
        let in_turns = children.iter().flat_map(|below| below.iter().copied().enumerate()).sorted_unstable();
        let both = latest.interleave(in_turns.map(|(_, number)| number));
        let shared = both.filter(|number| !std::mem::replace(&mut is_taken[*number], true)).collect_vec();
        shared.iter().for_each(|number| is_taken[*number] = false);
        numbers.copy_from_slice(&shared);
    }
}

impl View {
    /// Those of one kind that are `wanted`, in the order in which to name them. Some may have been cut off since.
    pub(crate) fn latest_items(&self, kind: NewsKind, wanted: impl Fn(&LatestItem) -> bool) -> Vec<[u8; 8]> {
        let items = self.latest_items.lists[kind as usize].iter().filter(|item| wanted(item)).collect_vec();
        in_order(&items).map(|item| item.name).collect()
    }

    /// The removals in that order, but only so many from the subtree of each child of a root.
    pub(crate) fn latest_removals(&self, most_each: usize) -> Vec<[u8; 8]> {
        let items = self.latest_items.lists[NewsKind::Removal as usize].iter().collect_vec();
        let mut counts = hashbrown::HashMap::<_, usize>::new();
        let has_place = |item: &&LatestItem| {
            let count = counts.entry([item.path[0], item.path[1]]).or_default();
            *count += 1;
            *count <= most_each
        };
        in_order(&items).filter(has_place).map(|item| item.name).collect()
    }

    /// Whether a roster is in the lists, and so is known to be held without a read.
    pub(crate) fn is_latest_roster(&self, name: &[u8; 8]) -> bool {
        ROSTER_KINDS
            .iter()
            .any(|kind| self.latest_items.lists[*kind as usize].iter().any(|it| it.name == *name))
    }

    /// Notes an enrollment, or the revocation of the key with this `name`.
    pub(in crate::store) fn note_latest(
        &mut self,
        kind: NewsKind,
        name: &[u8; 32],
        (fact, at): (&Fact, Position),
        chain: &[Key],
    ) {
        self.latest_items.push(kind, LatestItem::new(name, fact, at, chain));
    }

    /// Notes a live roster that is about to be indexed, unless its signer is known to have a higher one.
    pub(in crate::store) fn note_roster(&mut self, fact: &Fact, at: Position, chain: &Subtree) -> Result<()> {
        let Some(roster) = fact.as_roster() else { return Ok(()) };
        let team = blake3::hash(roster.team.as_str().as_bytes()).as_bytes().as_chunks().0[0];
        let item = LatestItem {
            roster: Some((team, roster.version)),
            ..LatestItem::new(&fact.id().0, fact, at, chain)
        };
        let beside = self.latest_items.beside(&item);
        if beside.iter().flatten().any(|(_, version)| *version > roster.version)
            || self.version_by_same_signer(fact, roster.version.checked_add(1))?.is_some()
        {
            return Ok(());
        }
        let before = self.roster_before(fact, roster)?;
        // Its edit would say the same, but does not cross a device that does not keep the team.
        if before.as_ref().is_none_or(|before| before.members != roster.members) {
            self.latest_decisions.membership = Some((at, chain.clone()));
        }
        let kind = if drops_from(before.as_ref(), roster) { NewsKind::Removal } else { NewsKind::Head };
        self.latest_items.push_roster(kind, item, beside);
        Ok(())
    }

    /// Whether a roster lacks a member of `base`, or else of its signer's version before.
    pub(crate) fn drops_a_member(&self, fact: &Fact, base: Option<Position>) -> Result<bool> {
        let Some(roster) = fact.as_roster() else { return Ok(false) };
        let before = match base {
            Some(at) => Some(self.roster_at(at)?.0),
            None => self.roster_before(fact, roster)?,
        };
        Ok(drops_from(before.as_ref(), roster))
    }

    /// The highest version below `roster` that is held of the signer of its `fact`.
    fn roster_before(&self, fact: &Fact, roster: &Roster) -> Result<Option<Roster>> {
        if roster.version <= 1 {
            return Ok(None);
        }
        if let Some(before) = self.version_by_same_signer(fact, Some(roster.version - 1))? {
            return Ok(before.as_roster().cloned());
        }
        let mut scan = self.rosters_by(&roster.team, &self.chain_of(fact)?)?;
        scan.skip_down_to(roster.version - 1)?;
        scan.next_listing()?.map(|before| Ok(self.roster_at(before.at)?.0)).transpose()
    }

    /// Another version of a roster, if the first of that was signed under the same enrollment. That is cheaper than a scan.
    fn version_by_same_signer(&self, fact: &Fact, version: Option<u64>) -> Result<Option<Fact>> {
        let Some((roster, version)) = fact.as_roster().zip(version) else { return Ok(None) };
        let first = self.first_of_version(&roster.team, version)?;
        Ok(first.map(|first| first.fact).filter(|first| first.via() == fact.via()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With one letter for each key on its chain.
    fn item(at: Position, date: Date, chain: &str) -> LatestItem {
        let path = std::array::from_fn(|level| [chain.as_bytes().get(level).copied().unwrap_or(0); 4]);
        LatestItem { name: at.to_be_bytes(), at, date, path, roster: None }
    }

    fn place_of(at: Position, items: &[LatestItem]) -> usize {
        in_order(&items.iter().collect_vec()).position(|item| item.at == at).unwrap()
    }

    #[test]
    fn the_latest_by_arrival_and_the_latest_by_date_come_first() {
        let mut items = (1..100).map(|at| item(at, 1000 + at as Date, "rab")).collect_vec();
        items.insert(0, item(0, 5000, "rcd"));
        items.push(item(100, 0, "ref"));
        assert_eq!([100, 0].map(|at| place_of(at, &items)), [0, 1]);
    }

    #[test]
    fn siblings_that_are_later_in_both_ways_leave_the_others_their_turns() {
        let mut items = vec![item(0, 0, "raz")];
        items.extend((1..400).map(|at| item(at, Date::MAX, ["rab", "rac", "rad"][at as usize % 3])));
        assert!(place_of(0, &items) <= 8);
        assert_eq!(in_order(&items.iter().collect_vec()).unique_by(|item| item.at).count(), items.len());
    }

    #[test]
    fn a_flood_pushes_out_only_its_own() {
        let mut latest = LatestItems::default();
        latest.push(NewsKind::Removal, item(0, 0, "rab"));
        (1..5000).for_each(|at| latest.push(NewsKind::Removal, item(at, Date::MAX, "rac")));
        let written = LatestItems::take_from_bytes(&postcard::to_stdvec(&latest.thinned()).unwrap()).0;
        let list = &written.lists[NewsKind::Removal as usize];
        assert_eq!((list.len(), list[0].at), (WRITTEN, 0));
    }

    #[test]
    fn an_earlier_release_and_this_one_read_each_others_lists_as_empty() {
        type Earlier = [Vec<Vec<u8>>; 3];
        let mut latest = LatestItems::default();
        latest.push(NewsKind::UnattachedRevocation, item(1, 1, "r"));
        let read: Earlier = postcard::from_bytes(&postcard::to_stdvec(&latest).unwrap()).unwrap();
        assert_eq!(read, Earlier::default());
        let earlier: Earlier = [vec![], vec![], vec![vec![0; 200]]];
        let read = LatestItems::take_from_bytes(&postcard::to_stdvec(&earlier).unwrap()).0;
        assert!(read.lists.iter().all(|list| list.is_empty()));
    }
}
