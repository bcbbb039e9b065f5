//! Removals that a higher version has undone. A roster does not name the one that it was made from, so whoever lists
//! a dropped member again is taken not to have seen the removal, unless her own facts show that she had.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use itertools::Itertools;

use super::edited::Edits;
use super::moves::Moves;
use super::signers::LiveSigners;
use super::{Conflict, InForce, Trust, readmission};
use crate::fact::{Key, Scope};
use crate::store::{Listing, Result, Subtree};

/// A team's history is read so many versions at a time.
const VERSIONS_AT_ONCE: usize = 2048;
/// Only a thief gives one version more signers than this.
const MAX_SIGNERS: usize = 16;

/// The rosters of one version, each with its chain. No key is there twice with one list.
type Rosters = Vec<(Subtree, Listing)>;

/// A team's rosters from the version `highest` down. One that lists a key is read as listing the keys that followed it.
struct History<'a> {
    team: &'a Scope,
    highest: u64,
    moves: &'a Moves,
}

/// One live version, as it was read.
struct Version {
    number: u64,
    rosters: Rosters,
    /// The members that each of them lists.
    lists: Vec<Vec<Key>>,
    /// The keys that its signers [say](super::edited) they dropped.
    dropped: Vec<Key>,
    /// Those that they say they only kept.
    kept: Vec<Key>,
}

/// The version from which on a member is always listed.
struct Comeback {
    version: u64,
    signers: Vec<Subtree>,
    /// These came back earlier, in a roster that is cut off. So they were not its signers' choice.
    kept: Vec<Key>,
}

/// A member who was dropped, and is listed again.
struct Undone {
    key: Key,
    dropped_in: u64,
    comeback: Rc<Comeback>,
}

/// Members whom one version dropped, and one other lists again.
pub(crate) struct UndoneRemoval {
    pub listed_again_in: u64,
    /// In order.
    pub keys: Vec<Key>,
}

impl Trust<'_> {
    /// The highest version that dropped members whom the roster in force lists, as a conflict.
    pub(super) fn undone_removal(&self, team: &Scope, edits: &mut Edits) -> Result<Option<Conflict>> {
        let Some(in_force) = self.apparent_roster(team)? else { return Ok(None) };
        // Most teams' later versions are all one admin's. They are read only if there is something to confirm.
        let mut search =
            |skips| self.undone(team, in_force.version, in_force.members.clone(), None, skips, edits);
        let undone = if search(true)?.is_empty() { Vec::new() } else { search(false)? };
        let Some(&Undone { dropped_in, .. }) = undone.first() else { return Ok(None) };
        let listings = self.window(self.view.rosters(team)?, dropped_in, 1)?.into_values().concat();
        let conflict = self.conflict(team, dropped_in, &listings)?;
        Ok(Some(Conflict { brought_back: undone.iter().map(|one| one.key).sorted().collect(), ..conflict }))
    }

    /// The flagged removals that one of `signers` has undone.
    pub(crate) fn undone_removals_by(
        &self,
        team: &Scope,
        signers: &[Key],
        edits: &mut Edits,
    ) -> Result<Vec<UndoneRemoval>> {
        let Some(in_force) = self.apparent_roster(team)? else { return Ok(Vec::new()) };
        let mut keys = BTreeMap::<_, Vec<Key>>::new();
        for one in self.undone(team, in_force.version, in_force.members, None, false, edits)? {
            if one.comeback.signers.iter().filter_map(|chain| chain.last()).any(|key| signers.contains(key)) {
                keys.entry((one.dropped_in, one.comeback.version)).or_default().push(one.key);
            }
        }
        let removals = keys.into_iter().map(|((_, listed_again_in), keys)| UndoneRemoval {
            listed_again_in,
            keys: keys.into_iter().sorted().collect(),
        });
        Ok(removals.collect())
    }

    /// Those of `members` who would be flagged as brought back, if `signer` added them to the roster in force.
    pub(crate) fn would_bring_back(
        &self,
        team: &Scope,
        in_force: &InForce,
        signer: &Subtree,
        members: &[Key],
    ) -> Result<Vec<Key>> {
        let added = members.iter().copied().filter(|key| !in_force.lists(key)).collect_vec();
        if added.is_empty() || signer.last() == Some(&in_force.signer) {
            return Ok(Vec::new());
        }
        let comeback = Comeback { version: u64::MAX, signers: vec![signer.clone()], kept: Vec::new() };
        let undone =
            self.undone(team, in_force.version, added, Some(comeback), false, &mut Edits::default())?;
        Ok(undone.iter().map(|one| one.key).sorted().dedup().collect())
    }

    /// The members of the roster in force of whom `signer` must [say](super::edited) so, if it makes `members` of it.
    pub(crate) fn to_note_as_edited(
        &self,
        team: &Scope,
        in_force: &InForce,
        signer: &Subtree,
        members: &[Key],
    ) -> Result<Vec<Key>> {
        // Its own roster, or one from above, is not cut off without the new one.
        if signer.contains(&in_force.signer) {
            return Ok(Vec::new());
        }
        let flagged =
            self.undone_removal(team, &mut Edits::default())?.map(|one| one.brought_back).unwrap_or_default();
        let members: HashSet<_> = members.iter().collect();
        Ok(in_force
            .members
            .iter()
            .copied()
            .filter(|key| !members.contains(key) || lists(&flagged, key))
            .collect())
    }

    /// Those of the `listed` keys that were dropped, and then those whose devices were, under an earlier key. Each search
    /// stands alone, so that no word on a move can hide a removal. The highest removals come first.
    fn undone(
        &self,
        team: &Scope,
        highest: u64,
        listed: Vec<Key>,
        comeback: Option<Comeback>,
        skips: bool,
        edits: &mut Edits,
    ) -> Result<Vec<Undone>> {
        // The sponsor of a key that is being added may sign a roster later, and her word then counts.
        let mut sponsors = Vec::new();
        for key in listed.iter().filter(|_| comeback.is_some()) {
            sponsors.extend(self.live_grant(key)?.map(|grant| grant.chain).filter(|chain| !chain.is_empty()));
        }
        let (moves, comeback) = (Moves::to(self, team, &listed, &sponsors, edits)?, comeback.map(Rc::new));
        let no_moves = Moves::default();
        let mut search = |listed, moves| {
            self.follow_down(&History { team, highest, moves }, listed, comeback.clone(), skips, edits)
        };
        let mut undone = search(listed.clone(), &no_moves)?;
        let moved = moves.new_keys().filter(|key| undone.iter().all(|one| one.key != *key)).collect_vec();
        undone.extend(search(moved, &moves)?);
        undone.sort_by_key(|one| Reverse(one.dropped_in));
        Ok(undone)
    }

    /// Follows each of the `listed` keys down the history, to the last roster that dropped it.
    /// With `skips`, the highest versions that one key alone has signed count as one, so it may find too many.
    fn follow_down(
        &self,
        &History { team, highest, moves }: &History,
        mut listed: Vec<Key>,
        mut comeback: Option<Rc<Comeback>>,
        mut skips: bool,
        edits: &mut Edits,
    ) -> Result<Vec<Undone>> {
        let mut above = None::<Version>;
        let (mut lacking, mut undone) = (Vec::<(Key, Rc<Comeback>)>::new(), Vec::new());
        // The list of the lowest version so far that is not in conflict.
        let mut settling_list = None;
        let mut kept = HashSet::new();
        let mut versions = self.versions_down_from(team, highest).peekable();
        while !(listed.is_empty() && lacking.is_empty()) {
            let next = versions.next().transpose()?;
            if let (Some((number, these)), Some(Ok((_, lower)))) = (&next, versions.peek()) {
                skips &= these.len() == 1 && lower.iter().all(|(chain, _)| chain.last() == these[0].0.last());
                if skips && lower.len() == 1 && edits.keys(self, &these[0].0, team, *number)?.is_empty() {
                    continue;
                }
                skips = false;
            }
            let version = next
                .map(|(number, rosters)| self.read_version(team, number, rosters, moves, edits))
                .transpose()?;
            if let Some(above) = above.take().filter(|_| !lacking.is_empty()) {
                // No move counts here: whoever rescues a fallen team leaves out those who have yet to come.
                let cut_off = self.cut_off_list_before(team, &above, version.as_ref())?;
                let was_dropped = |(key, _): &mut (Key, _)| {
                    lists(&above.dropped, key)
                        || lists(&cut_off, key)
                        || version.as_ref().is_some_and(|base| above.drops(key, base))
                };
                let dropped = lacking.extract_if(.., was_dropped);
                undone.extend(dropped.map(|(key, comeback)| Undone {
                    key,
                    dropped_in: above.number,
                    comeback,
                }));
            }
            let Some(version) = version else { break };
            if let Some(comeback) = &comeback {
                let gone = listed.extract_if(.., |key| version.lists.iter().any(|list| !lists(list, key)));
                // An edit changes something. Whoever signs one of the lists in conflict again has chosen it.
                let is_chosen = settling_list.as_ref().is_some_and(|list| version.lists.contains(list));
                lacking.extend(gone.filter(|_| !is_chosen).map(|key| (key, comeback.clone())));
            }
            // The word may be in a version that has another list too, and so lies below the comeback.
            kept.extend(lacking.iter().map(|(key, _)| *key).filter(|key| lists(&version.kept, key)));
            lacking.retain(|(key, comeback)| {
                kept.contains(key) || lists(&comeback.kept, key) || !version.lacks_by(key, &comeback.signers)
            });
            comeback = Some(Rc::new(version.as_comeback()));
            settling_list = version.lists.iter().all_equal_value().ok().cloned().or(settling_list);
            above = Some(version);
        }
        self.without_the_intended(team, undone, moves)
    }

    /// Leaves out the revoked keys, and those that their admin has said she put back knowingly.
    fn without_the_intended(
        &self,
        team: &Scope,
        mut undone: Vec<Undone>,
        moves: &Moves,
    ) -> Result<Vec<Undone>> {
        let signers = undone.iter().flat_map(|one| &one.comeback.signers).unique().cloned().collect_vec();
        for signer in signers {
            readmission::visit(self, &signer, team, |edited, keys| {
                let keys = &moves.with_later(keys);
                undone.retain(|Undone { key, dropped_in, comeback }| {
                    let had_seen = (*dropped_in..comeback.version).contains(&edited) && lists(keys, key);
                    !(had_seen && comeback.signers.contains(&signer))
                })
            })?;
        }
        undone.into_iter().map(|one| Ok((!self.is_revoked(&one.key)?).then_some(one))).flatten_ok().collect()
    }

    /// The members of the version just before `version`, if that is cut off and still held. It may have been edited.
    fn cut_off_list_before(
        &self,
        team: &Scope,
        version: &Version,
        live: Option<&Version>,
    ) -> Result<Vec<Key>> {
        let before =
            version.number.checked_sub(1).filter(|before| live.is_none_or(|one| one.number < *before));
        let held = before.map(|before| self.view.first_of_version(team, before)).transpose()?.flatten();
        Ok(held.and_then(|held| Some(held.fact.as_roster()?.members.clone())).unwrap_or_default())
    }

    fn read_version(
        &self,
        team: &Scope,
        number: u64,
        rosters: Rosters,
        moves: &Moves,
        edits: &mut Edits,
    ) -> Result<Version> {
        let (mut all, mut dropped, mut kept) = (Vec::new(), Vec::new(), Vec::new());
        for (chain, listing) in &rosters {
            let members = moves.with_later(&self.view.roster_at(listing.at)?.0.members);
            for key in &moves.with_later(edits.keys(self, chain, team, number)?) {
                if lists(&members, key) { &mut kept } else { &mut dropped }.push(*key);
            }
            all.push(members);
        }
        dropped.sort();
        kept.sort();
        Ok(Version { number, rosters, lists: all, dropped, kept })
    }

    fn versions_down_from(&self, team: &Scope, highest: u64) -> impl Iterator<Item = Result<(u64, Rosters)>> {
        let mut top = Some(highest);
        let pages = std::iter::from_fn(move || {
            let page = self.page_of_versions(team, top.take()?);
            if let Some(page) = page.as_ref().ok().filter(|page| page.len() == VERSIONS_AT_ONCE) {
                top = page.keys().next().and_then(|lowest| lowest.checked_sub(1));
            }
            Some(page.map(|page| page.into_iter().rev()))
        });
        pages.flatten_ok()
    }

    /// As [`Trust::window`], but it keeps every signer of a list.
    fn page_of_versions(&self, team: &Scope, highest: u64) -> Result<BTreeMap<u64, Rosters>> {
        let (mut page, mut signers) = (BTreeMap::new(), LiveSigners::new(self, self.view.rosters(team)?));
        while let Some(is_live) = signers.advance()? {
            signers.rosters.skip_down_to(highest)?;
            while is_live && let Some(listing) = signers.rosters.next_listing()? {
                if page.len() == VERSIONS_AT_ONCE && page.keys().next() > Some(&listing.version) {
                    break;
                }
                let (chain, rosters): (_, &mut Rosters) =
                    (signers.chain(), page.entry(listing.version).or_default());
                let mut alike = rosters.iter().filter(|(_, one)| one.members == listing.members).peekable();
                // Copies of one list must not crowd out another.
                let room = if alike.peek().is_some() { MAX_SIGNERS / 2 } else { MAX_SIGNERS };
                if rosters.len() < room && alike.all(|(other, _)| other.last() != chain.last()) {
                    rosters.push((chain.clone(), listing));
                }
                if page.len() > VERSIONS_AT_ONCE {
                    page.pop_first();
                }
            }
        }
        Ok(page)
    }
}

impl Version {
    fn signed_lists(&self) -> impl Iterator<Item = (Option<&Key>, &Vec<Key>)> {
        self.rosters.iter().map(|(chain, _)| chain.last()).zip(&self.lists)
    }

    /// Whether a list lacks `key`, and was made from one of `base` that has it: its signer's own, if there is one.
    fn drops(&self, key: &Key, base: &Version) -> bool {
        self.signed_lists().filter(|(_, list)| !lists(list, key)).any(|(signer, _)| {
            let has_own = base.signed_lists().any(|(other, _)| other == signer);
            base.signed_lists().any(|(other, list)| (!has_own || other == signer) && lists(list, key))
        })
    }

    fn lacks_by(&self, key: &Key, signers: &[Subtree]) -> bool {
        self.signed_lists().any(|(by, list)| signers.iter().any(|one| one.last() == by) && !lists(list, key))
    }

    fn as_comeback(&self) -> Comeback {
        Comeback {
            version: self.number,
            signers: self.rosters.iter().map(|(chain, _)| chain.clone()).collect(),
            kept: self.kept.clone(),
        }
    }
}

fn lists(members: &[Key], key: &Key) -> bool {
    members.binary_search(key).is_ok()
}
