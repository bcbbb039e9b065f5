//! Searches for the undecodable records, which referred to enrollments that a repair has lost, and records how that
//! search stands.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::lost_rosters::RosterName;
use crate::fact::{Fact, Key, Role, verify_on};
use crate::store::compaction::Keep;
use crate::store::error::Result;
use crate::store::index::schema;
use crate::store::log::{
    HeldEnrollments, Hints, Places, Position, Rebuilt, SignerSummary, UndecodableRecord,
};
use crate::store::view::View;
use crate::store::{Lineage, Store};

/// The file with the latest [`UndecodableSearch`]. If it is lost or old, more is searched.
const NOTE: &str = "remnant-search";
/// Undecodable records that lie closer than this share one place in the list. So a place covers no sector that holds
/// none of them.
const SECTOR_BYTES: u64 = 4096;

/// The state of the search. The first pass follows a repair or a compaction, and reads all the gaps in the log. A later
/// pass reads only the undecodable records that are left, and only when an enrollment has come that one of them needs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UndecodableSearch {
    pub lineage: Lineage,
    /// No enrollment before this position calls for another pass.
    checked_up_to: Position,
    /// What this pass has yet to read.
    unread: Places,
    /// Where this pass has found records that still cannot be decoded.
    left: Places,
    /// The hints that those records wait for, each with how many enrollments or keys fitted it and did not help.
    wanted: BTreeMap<Vec<u8>, usize>,
}

impl UndecodableSearch {
    fn begin(lineage: Lineage, view: &View, unread: Places) -> Self {
        Self { lineage, checked_up_to: view.end, unread, left: Places::new(), wanted: BTreeMap::new() }
    }

    fn of_all_gaps(lineage: Lineage, view: &View) -> Self {
        Self::begin(lineage, view, Places::from([Range { start: 0, end: Position::MAX }]))
    }

    pub fn has_any_left(&self) -> bool {
        !self.left.is_empty()
    }

    /// Whether a step is due. It begins another pass if one is due.
    pub fn is_due(&mut self, view: &View) -> Result<bool> {
        if self.unread.is_empty() && self.has_any_left() && self.checked_up_to < view.end {
            if self.has_news(view)? {
                *self = Self::begin(self.lineage, view, std::mem::take(&mut self.left));
            }
            self.checked_up_to = view.end;
        }
        Ok(!self.unread.is_empty())
    }

    /// Whether an enrollment has come that fits a wanted hint. Another enrollment of the same key does not count, or a
    /// thief could cause passes without end.
    fn has_news(&self, view: &View) -> Result<bool> {
        let mut scan = view.index.scan(&schema::spare_summaries())?;
        scan.skip_to(&schema::spare_summaries().with(self.checked_up_to))?;
        while let Some((fields, _)) = scan.rest() {
            if let Ok(summary) =
                postcard::from_bytes::<SignerSummary>(fields.get(size_of::<Position>()..).unwrap_or_default())
            {
                let (via, member) = Hints::of(&summary);
                if let Some(tried) = self.wanted.get(via)
                    && view.signers_with(via)?.len() > *tried
                {
                    return Ok(true);
                }
                if let Some(tried) = self.wanted.get(member)
                    && view.keys_with(member)?.len() > *tried
                {
                    return Ok(true);
                }
            }
            scan.advance()?;
        }
        Ok(false)
    }

    /// The facts of the next step that are not held, the rosters that still lack a member, and how the search stands
    /// once those facts are held. None is verified.
    pub fn step(&self, view: &View) -> Result<(Vec<Fact>, Vec<RosterName>, Self)> {
        let (mut facts, mut rosters, mut next) = (Vec::new(), Vec::new(), self.clone());
        next.unread = view.log.visit_undecodable(&self.unread, |undecodable_record| {
            match view.log.rebuild(undecodable_record, view)? {
                Rebuilt::Fact(fact) => facts.extend(view.get(&fact.id())?.is_none().then_some(fact)),
                Rebuilt::Wants(hints) => {
                    rosters.extend(names_of(undecodable_record, view)?);
                    add_place(&mut next.left, undecodable_record.place.clone());
                    // An earlier step has seen no more enrollments than this one.
                    hints.into_iter().for_each(|(hint, tried)| _ = next.wanted.entry(hint).or_insert(tried));
                }
            }
            Ok(())
        })?;
        Ok((facts, rosters, next))
    }
}

/// Which roster an undecodable record claims to be, under each admin who could have signed it.
fn names_of(undecodable_record: &UndecodableRecord, view: &View) -> Result<Vec<RosterName>> {
    let Some((via, team, version)) = undecodable_record.as_roster() else { return Ok(Vec::new()) };
    let mut names = Vec::new();
    for signer in view.signers_with(via)? {
        if let Some(admin) = signer.as_enrollment().filter(|it| it.role == Role::Admin)
            && let team = team.unwrap_or(&admin.scope).clone()
            && admin.scope.holds(&team)
        {
            names.push(RosterName {
                chain: view.chain_of(&signer)?.child(admin.key),
                team,
                version,
                members: None,
            });
        }
    }
    Ok(names)
}

fn add_place(places: &mut Places, place: Range<Position>) {
    match places.last_mut() {
        Some(last) if place.start < last.end.saturating_add(SECTOR_BYTES) => {
            last.end = last.end.max(place.end)
        }
        _ => places.push(place),
    }
}

impl View {
    pub fn may_have_undecodable(&self) -> bool {
        self.log.may_have_undecodable()
    }
}

impl Store {
    /// Whether a repair had to do without the index. If not, every lost signer summary was put back, and so only a
    /// thief can have written what looks like an undecodable record.
    pub(crate) fn has_lost_index(&self) -> bool {
        self.manifest_cache.read().losses.has_lost_index
    }

    /// The search as it was last recorded.
    pub(crate) fn undecodable_search(&self) -> Result<UndecodableSearch> {
        // In this order the view is never the older of the two.
        let (lineage, view) = (self.lineage(), self.view()?);
        let noted = self.read_note::<UndecodableSearch>(NOTE).filter(|search| search.lineage == lineage);
        Ok(noted.unwrap_or_else(|| UndecodableSearch::of_all_gaps(lineage, &view)))
    }

    /// Records the search, which only saves work. Call it only once the facts of its steps are durable.
    pub(crate) fn note_undecodable_search(&self, search: &UndecodableSearch) {
        drop(self.write_note(NOTE, search));
    }

    /// Copies the undecodable records of `old` to this store, which is to replace `old` and has all its facts. If this
    /// store lacks the fact of any such record, its log is rewritten to make a gap for those records.
    pub(crate) fn carry_over_undecodable(&self, old: &Store) -> Result<()> {
        if old.carry_undecodable(&old.view()?, &self.view()?, 0, |_, _| Ok(()))? > 0 {
            self.rewrite_log(Keep::AllAndUndecodableOf(old), None, &mut |_, _| ())?;
        }
        if old.view()?.was_rebuilt() { self.mark_rebuilt() } else { Ok(()) }
    }

    /// Gives `write` the undecodable records of `old` whose facts `held` lacks, in the form for a new log that begins
    /// at `start`, with their offset in it. Returns how many bytes they take.
    pub(in crate::store) fn carry_undecodable(
        &self,
        old: &View,
        held: &View,
        start: Position,
        mut write: impl FnMut(&[u8], u64) -> Result<()>,
    ) -> Result<u64> {
        let (mut places, mut len) = (Places::new(), 0);
        if old.may_have_undecodable() {
            let search = self.undecodable_search()?;
            search.left.into_iter().chain(search.unread).sorted_by_key(|place| place.start).for_each(
                |place| {
                    add_place(&mut places, place);
                },
            );
        }
        while !places.is_empty() {
            let mut bytes = Vec::new();
            places = old.log.visit_undecodable(&places, |undecodable_record| {
                match old.log.rebuild(undecodable_record, held)? {
                    Rebuilt::Fact(fact) if held.get(&fact.id())?.is_some() => {}
                    _ => bytes.extend(old.log.carry(
                        undecodable_record,
                        held,
                        start + len + bytes.len() as u64,
                    )?),
                }
                Ok(())
            })?;
            if !bytes.is_empty() {
                write(&bytes, len)?;
            }
            len += bytes.len() as u64;
        }
        Ok(len)
    }

    /// Whether there is an undecodable record that maintenance can take back, or may once the device has caught up.
    pub(in crate::store) fn has_undecodable_to_keep(&self, view: &View) -> Result<bool> {
        let mut search = UndecodableSearch::of_all_gaps(self.lineage(), view);
        while view.may_have_undecodable() && !search.unread.is_empty() {
            let (facts, _, next) = search.step(view)?;
            if next.has_any_left() && !self.is_caught_up() {
                return Ok(true);
            }
            // What a thief has planted, and is never taken, must not put that off for good.
            for fact in verify_on(self.options.verify_threads, view.network(), &facts).iter().flatten() {
                if (self.options.is_authorised)(view, fact)? {
                    return Ok(true);
                }
            }
            search = next;
        }
        Ok(false)
    }
}

impl HeldEnrollments for View {
    fn signers_with(&self, prefix: &[u8]) -> Result<Vec<Fact>> {
        self.listed(schema::signers().starting_with(prefix))?.map_ok(|record| record.fact).collect()
    }

    fn keys_with(&self, prefix: &[u8]) -> Result<Vec<Key>> {
        let records = self.listed(schema::enrollments().starting_with(prefix))?;
        records
            .process_results(|records| records.filter_map(|record| record.fact.subject()).unique().collect())
    }
}
