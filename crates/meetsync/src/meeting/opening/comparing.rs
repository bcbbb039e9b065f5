//! Works out from the peer's announcement which markers it lacks. `journal/decisions/bursts.md` has the reasons.
//!
//! Its sketch shows some two dozen unaided. It also confirms or corrects a guess: that the peer lacks this side's
//! latest revocations, and as many as make the two counts add up.

use itertools::Itertools;

use super::crowds;
use super::eager::Announced;
use super::rewind::{Rewind, Step};
use crate::fact::Key;
use crate::meeting::codec::ShortId;
use crate::meeting::limits::{ANNOUNCED_CELLS, MAX_GUESSED_REVOCATIONS};
use crate::meeting::message::Announcement;
use crate::meeting::reconcile::Difference;
use crate::meeting::states::State;
use crate::meeting::{Host, Meeting, Result};
use crate::store::address::Tier;
use crate::store::sums::{Counts, Sketch, Sum};
use crate::store::{Item, KeyFilter, Position, Tally, View};

/// The most guesses that are put to the sketch while going further back.
const MOST_GUESSES: usize = 16;

/// What an announcement says of its sender's markers.
pub(super) struct Summary {
    pub count: u32,
    pub sketch: Sketch,
    /// Only the counts decide which side is behind, so its filter is kept apart.
    pub tally: Option<Tally>,
    pub filter: KeyFilter,
}

pub(super) enum Comparison {
    Decoded(Difference),
    Guessed(Option<Guessed>),
}

/// What the peer lacks, by a guess that its sketch has confirmed.
pub(super) struct Guessed {
    pub marks: Vec<Item>,
    /// How many were enrolled after the first of those revocations.
    pub new_keys: usize,
    pub has_peer_news: bool,
}

/// A comparison that was made before it was needed. It holds while the log ends at the same place.
pub(super) struct Prepared {
    log_end: Position,
    /// `None` if a read has failed, which is left for the reply to report.
    comparison: Option<Comparison>,
}

impl Meeting {
    /// The peer's announcement is whole a quarter of a round trip before the reply may leave, which is time enough to
    /// work out that reply. The caller may be a replay, so this is done once, and only if no other meeting must wait.
    ///
    /// The time that it takes shows how far this device is ahead. So it needs the setting that shows this anyway.
    pub(in crate::meeting) fn compare_ahead(&mut self, host: &Host) {
        if host.long_first_flight
            && !self.common.channel.is_live()
            && matches!(self.state, State::Opening(_) | State::AwaitingChain(_) | State::Exchanging(_))
            && self.common.pipeline.pushed_bytes() == 0
            && let Some(mine) =
                self.common.announcements.announced.as_mut().filter(|mine| mine.prepared.is_none())
            && let Some(theirs) = self.common.announcements.unanswered.as_ref().and_then(Summary::of)
            && !host.share.is_contended()
            && let Some(view) = host.view().ok().filter(View::has_exact_sums)
        {
            mine.prepared =
                Some(Prepared { log_end: view.end(), comparison: theirs.compare(&view, mine).ok() });
        }
    }
}

impl Announced {
    pub fn memory_bytes(&self) -> usize {
        let solved = self.outside().map_or(0, |outside| outside.difference.memory_bytes());
        solved
            + match self.prepared.as_ref().and_then(|prepared| prepared.comparison.as_ref()) {
                Some(Comparison::Decoded(difference)) => difference.memory_bytes(),
                Some(Comparison::Guessed(Some(Guessed { marks, .. }))) => {
                    marks.iter().map(|mark| size_of::<Item>() + mark.address.len()).sum()
                }
                _ => 0,
            }
    }
}

impl Summary {
    pub fn of(announcement: &Announcement) -> Option<Self> {
        let sketch = Sketch::from_bytes(announcement.sketch_cells()?)?;
        let filter = announcement.tally.unwrap_or_default().filter;
        let tally = announcement.tally.map(|tally| Tally { filter: KeyFilter::EMPTY, ..tally });
        Some(Self { count: announcement.count, sketch, tally, filter })
    }

    pub fn compare(&self, view: &View, mine: &mut Announced) -> Result<Comparison> {
        if let Some(Prepared { log_end, comparison: Some(comparison) }) = mine.prepared.take()
            && log_end == view.end()
        {
            return Ok(comparison);
        }
        // Failing takes far longer than decoding.
        if self.surplus(view)?.unsigned_abs() <= ANNOUNCED_CELLS as u64 {
            let marks = Tier::RevokedMembers.span();
            if let Some(difference) = Difference::from_sketch(view, &marks, &self.sketch, &[])? {
                return Ok(Comparison::Decoded(difference));
            }
        }
        self.guess(view, mine, &[]).map(Comparison::Guessed)
    }

    /// Whether the peer's sketch is short, and its tally accounts for all the markers that it has more. The floods are
    /// then probably the same, and a second sketch would only hold up what the peer is sending.
    pub fn seems_only_ahead(&self, view: &View, mine: &Announced) -> bool {
        let shortfall = self.shortfall(view, mine.log_end);
        self.is_short() && shortfall > 0 && self.count.checked_sub(mine.count) == Some(shortfall as u32)
    }

    /// How many more the peer's tally counts than this side had `before` that position.
    pub fn shortfall(&self, view: &View, before: Position) -> usize {
        self.tally.map_or(0, |their| {
            let tallied = view.revoked_beyond(Tally { count: 0, crowded: u8::MAX, ..their }, before).len();
            usize::from(their.count).saturating_sub(tallied)
        })
    }

    /// Adds this side's floods to a short sketch, for the guess that the peer has the same.
    pub fn assume_same_floods(&mut self, view: &View) -> Result<()> {
        if self.is_short() {
            self.sketch.add(&crowds::sketch_of(view, &view.recent_floods()?)?);
        }
        Ok(())
    }

    fn is_short(&self) -> bool {
        self.sketch.cells() < ANNOUNCED_CELLS
    }

    /// Guesses that the peer has revoked `their_news`, and lacks some of the last revocations to come before link-up.
    /// Later ones are mostly the peer's own.
    pub fn guess(&self, view: &View, mine: &Announced, their_news: &[Key]) -> Result<Option<Guessed>> {
        let (surplus, most) =
            (self.surplus(view)? + their_news.len() as i64, MAX_GUESSED_REVOCATIONS as usize);
        // Going back further than the counts suggest takes time, which a flood alone must not cost.
        let furthest = match (mine.tally, self.tally) {
            (Some(own), Some(their)) if (own.since, own.count) > (their.since, their.count) => {
                2 * view.revoked_beyond(their, mine.log_end).len() + 16
            }
            (Some(_), Some(_)) | (Some(Tally { is_flooded: true, .. }), None) => 0,
            _ if surplus > ANNOUNCED_CELLS as i64 => 2 * surplus as usize,
            _ => 0,
        };
        // A burst's admins may cut off more markers than it adds. Restoring those must cost no more than a few times
        // the burst.
        let most_cut_off = (ANNOUNCED_CELLS + 4 * furthest).min(most);
        if surplus > most as i64 || -surplus > most_cut_off as i64 {
            return Ok(None);
        }
        let theirs = their_news.iter().unique().map(|key| Ok(Step::of(view, *key, 0)?.mark));
        let (theirs, mut rewind) =
            (theirs.flatten_ok().collect::<Result<Vec<_>>>()?, Rewind::new(view, mine.log_end)?);
        if surplus > 0 {
            rewind.go_back_to(surplus, most)?;
        }
        let mut guessed = self.confirm(view, &theirs, rewind.undone(), rewind.restored.iter())?;
        if guessed.is_none() && !rewind.restored.is_empty() {
            // The peer may never have had the markers that were cut off, such as those of a thief's flood.
            guessed = self.confirm(view, &theirs, rewind.latest(surplus as usize)?, [].iter())?;
        }
        for _ in 0..MOST_GUESSES {
            if guessed.is_some() || !rewind.go_back_to(surplus, furthest.min(most))? {
                break;
            }
            guessed = self.confirm(view, &theirs, rewind.undone(), rewind.restored.iter())?;
        }
        Ok(guessed)
    }

    /// Tries the guess that the peer lacks the `latest`, and has the markers `theirs` and those that are `cut_off`
    /// here.
    fn confirm<'a>(
        &self,
        view: &View,
        theirs: &[ShortId],
        latest: &[Step],
        cut_off: impl Iterator<Item = &'a ShortId> + Clone,
    ) -> Result<Option<Guessed>> {
        let mut sketch = self.sketch.clone();
        sketch.toggle_all(cut_off.clone().copied().map(u64::from_be_bytes));
        let marks = latest.iter().filter_map(|step| step.mark).chain(theirs.iter().copied()).collect_vec();
        let Some(Difference { mine: marks, missing, .. }) =
            Difference::from_sketch(view, &Tier::RevokedMembers.span(), &sketch, &marks)?
        else {
            return Ok(None);
        };
        let has_peer_news = missing.iter().any(|mark| !cut_off.clone().contains(mark));
        let is_new = |mark: &&Item| latest.last().is_some_and(|first| mark.at > first.at);
        Ok(Some(Guessed { new_keys: marks.iter().filter(is_new).count(), marks, has_peer_news }))
    }

    /// How many more markers this side has.
    fn surplus(&self, view: &View) -> Result<i64> {
        Ok(view.sum(&Tier::RevokedMembers.span(), &Counts::default())?.count as i64 - i64::from(self.count))
    }
}
