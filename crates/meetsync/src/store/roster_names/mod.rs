//! The second folder keeps the **names** of the highest rosters that the device has held.
//!
//! A store that is wiped, restored or damaged can then say which rosters it lacks, so that no older roster answers in
//! their place. The names follow that folder's copy of the log head, which every commit syncs anyway.
//! `journal/decisions/roster-names.md` has the reasons.

mod file;
mod names;
mod summary;
mod uniting;

pub(crate) use file::NAMES_MISSING;
pub use file::SecondHead;
pub(super) use summary::{Check, Summary};
pub(super) use uniting::NamesFile;

use super::error::Result;
use super::log::Record;
use super::recovery::lost_rosters::visit_highest;
use super::{Position, RosterName, Store, StoreId, View, unfinished};
pub(super) use names::NAMES_PER_TEAM;
use names::Names;

const UNREAD: &str = "the second folder's file `acknowledged` cannot be read";

/// What the second folder says of the rosters that the device has held.
pub(crate) struct HeldRosters {
    /// Each live signer's highest few for each team, from the highest version down.
    pub names: Vec<RosterName>,
    /// The store has lost facts, and there may be rosters among them that have no name.
    pub may_have_lost_unnamed: bool,
}

impl Store {
    /// The named rosters against which the store must be checked. `None` if the store is known to hold all of them.
    pub(crate) fn rosters_to_check(&self, view: &View) -> Result<Option<HeldRosters>> {
        let Some(second) = &self.options.second_head else { return Ok(None) };
        let check = self.due_check().ok_or_else(|| std::io::Error::other(UNREAD))?;
        if check == Check::Done && self.is_caught_up() {
            return Ok(None);
        }
        let read = |only_inherited| -> Result<_> {
            let mut names = Names::new(view);
            let is_whole = second.read_into(&mut names, only_inherited)?;
            // A store that has taken another's place may be confirmed, and so has no other sign of that loss.
            if check == Check::AfterReplacing && !self.has_had_loss() && names.lacks_cut_off()? {
                self.update_manifest(view, |manifest| manifest.losses.has_had_any = true)?;
            }
            names.finish().map(|(names, has_unnamed)| (names, has_unnamed, is_whole))
        };
        let (names, has_unnamed, is_whole) = match read(false)? {
            // A store that needed no repair has all the rosters that it has named itself.
            (_, true, _) if view.has_revocations_of(0) => read(true)?,
            all => all,
        };
        let has_loss = self.has_unmended_loss()
            || match check {
                Check::Done | Check::NamesOnly => false,
                Check::UnlessConfirmed => !self.needs_no_confirming(),
                Check::AfterReplacing => true,
            };
        Ok(Some(HeldRosters { names, may_have_lost_unnamed: has_loss && (has_unnamed || !is_whole) }))
    }

    /// Records that the store has been checked. Each named roster that it lacks must be durably awaited by now.
    pub(crate) fn note_rosters_checked(&self) {
        let Some((second, check)) = self.options.second_head.as_ref().zip(self.due_check()) else { return };
        if check != Check::Done {
            second.note_checked(self.lineage().store);
        }
        unfinished::note_tried(&*self.disk);
        second.fold_if_needed();
    }

    /// `None` while the second folder's file cannot be read.
    fn due_check(&self) -> Option<Check> {
        let (_, summary) = self.options.second_head.as_ref()?.summary()?;
        Some(summary.check(self.lineage().store))
    }

    /// Whether the second folder names every roster that `store` has had before `end`.
    pub(super) fn has_named_rosters(&self, store: StoreId, end: Position) -> bool {
        // A start that has found damage may not have opened the file yet.
        let second = self.options.second_head.as_ref().inspect(|second| drop(second.open(store)));
        second.and_then(|second| second.summary()).is_some_and(|(head, summary)| {
            !summary.has_hole && head.is_some_and(|head| head.store == store && head.end >= end)
        })
    }

    /// Names the rosters of a `view` that has just been loaded. No commit has named those that lie beyond the second
    /// folder's head.
    pub(super) fn name_loaded_rosters(&self, view: &View, store: StoreId) {
        let Some(second) = &self.options.second_head else { return };
        drop(second.open(store));
        let Some((head, _)) = second.summary() else { return };
        let named_end =
            head.filter(|head| head.store == store && head.end <= view.end).map_or(0, |it| it.end);
        if (named_end < view.indexed || view.last_roster.is_some_and(|at| at >= named_end))
            && let Err(error) = view.names_in_index().and_then(|names| second.add(names, Names::new(view)))
        {
            tracing::warn!(%error, "could not name the store's rosters in the second folder");
            second.note_hole();
        }
        if view.len() > 0 {
            second.write_first_summary();
        }
    }

    pub(super) fn are_names_due(&self) -> bool {
        self.options.second_head.as_ref().is_some_and(|second| second.is_fold_due())
    }

    /// Drops the names that higher ones have replaced, and fills a hole from the index.
    pub(super) fn fold_names(&self) -> Result<()> {
        let view = self.view()?;
        let Some(second) = self.options.second_head.as_ref().filter(|it| it.take_due_fold()) else {
            return Ok(());
        };
        // While a loss has yet to be looked into, the hole is the only sign that a roster may be missing.
        let is_settled = !self.has_unmended_loss()
            && self.due_check() == Some(Check::Done)
            && self.is_continuity_settled();
        let folded = match second.summary() {
            Some((_, summary)) if summary.has_hole && is_settled => {
                view.names_in_index().and_then(|names| second.fold(names, Some(view.end)))
            }
            Some((_, summary)) if summary.has_doubled() => second.fold(Names::new(&view), None),
            _ => Ok(()),
        };
        // The store works without its second folder.
        folded.unwrap_or_else(|error| tracing::warn!(%error, "could not fold the names of rosters"));
        Ok(())
    }
}

impl View {
    fn names_in_index(&self) -> Result<Names<'_>> {
        let mut names = Names::new(self);
        self.context.health.watch(visit_highest(&self.index, |name| names.add(name))).map(|()| names)
    }

    /// The names of the valid rosters among `records`.
    pub(super) fn names_of<'r>(&self, records: impl Iterator<Item = &'r Record>) -> Result<Vec<RosterName>> {
        let rosters = records.filter(|record| !record.pending && record.fact.as_roster().is_some());
        let name =
            |Record { fact, .. }: &Record| self.chain_of(fact).map(|chain| RosterName::of(fact, &chain));
        rosters.filter_map(|record| name(record).transpose()).collect()
    }
}
