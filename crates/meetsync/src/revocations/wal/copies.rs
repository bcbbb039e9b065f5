//! Treats the WAL's files as one. A start reads the union of their records, and finds out whether any record is
//! missing.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use itertools::Itertools;

use super::contents::{Contents, records_of};
use super::file::count;
use super::unstored_revocations::revoked_name;
use crate::fact::NetworkId;
use crate::platform::{Disk, Job, is_a_labs};
use crate::revocations::{Label, NAMES, Name, REVOCATIONS, Reading, WalFile, WalRecord};
use crate::store::{Result, Store, StoreError};

/// A file in the store's folder that says that a WAL has been made. It reveals the loss of all the WAL's files. In
/// either folder it can become a marker, if the disk makes no new file.
const MADE: &str = "home-made";
/// A file that has been unreadable for this long is taken for lost, unless its label says that it has a record's only
/// copy.
const PATIENCE: Duration = Duration::from_secs(60);

pub(super) struct Copies {
    files: Vec<WalFile>,
    /// The label that each file is to have.
    pub label: Label,
    was_made: bool,
    /// What each file held at the start. The records are kept here only until they have been checked.
    seen: Vec<Reading>,
    /// The records that were found have been compared with the counts in the labels.
    is_checked: bool,
    unreadable_since: Option<Duration>,
}

impl Copies {
    /// The first of `disks` is the store's.
    pub fn on(
        disks: impl Iterator<Item = Arc<dyn Disk>>,
        network: NetworkId,
        room: u64,
        reserve: u64,
    ) -> Self {
        let disks = disks.collect_vec();
        let (was_made, seen) = (
            !disks[0].open(MADE).is_err_and(|error| error.kind() == ErrorKind::NotFound),
            disks.iter().map(|_| Reading::default()).collect(),
        );
        let (is_alone, is_labs) = (disks.len() == 1, is_a_labs(&*disks[0]));
        let files = disks
            .into_iter()
            .map(|disk| WalFile::on(disk, network, room, is_alone).leaving(reserve).keeping_holes(is_labs))
            .collect();
        Self { files, label: Label::default(), was_made, seen, is_checked: false, unreadable_since: None }
    }

    pub fn len(&self) -> usize {
        self.files.len()
    }

    pub fn was_last_there(&self) -> bool {
        self.seen.last().is_some_and(|reading| reading.label.is_some())
    }

    pub fn unread(&self) -> usize {
        self.files.iter().filter(|file| !file.is_read()).count()
    }

    /// Adds to `contents` the records of the files that are still unread. It fails while an unreadable file may hold a
    /// record that was not found elsewhere.
    pub fn read(&mut self, contents: &mut Contents, now: Duration) -> Result<()> {
        let mut failure = None;
        for (file, seen) in self.files.iter_mut().zip(&mut self.seen).filter(|(it, _)| !it.is_read()) {
            let mut reading = file.read();
            reading.all().for_each(|record| contents.push(record.clone()));
            failure = failure.or(reading.failure.take().map(|error| unreadable(file, &error)));
            *seen = reading;
        }
        self.take_markers(contents);
        let is_lost = failure.is_some() && now >= *self.unreadable_since.get_or_insert(now) + PATIENCE;
        if !self.is_checked {
            self.check(contents.counts(), failure, is_lost)?;
        }
        self.seen.iter_mut().for_each(Reading::drop_records);
        if is_lost {
            self.give_up_unread();
        }
        Ok(())
    }

    /// Adds what the markers say, unless a file has the revocations themselves.
    fn take_markers(&mut self, contents: &mut Contents) {
        let mut held = None;
        for marked in self.seen.iter_mut().map(|reading| std::mem::take(&mut reading.marked)) {
            self.label.loss.is_alarm |= marked.is_alarm;
            if marked.records.is_empty() && marked.last_missed.is_empty() {
                continue;
            }
            let held: &HashSet<Name> = held.get_or_insert_with(|| {
                let judged = contents.of_kind(REVOCATIONS).filter(|it| !it.is_unjudged());
                judged.filter_map(|it| revoked_name(&it.revocation()?)).collect()
            });
            // A file that has the last of those, or its name, has the earlier ones too.
            let is_named = |name| contents.of_kind(NAMES).any(|it| it.names().contains(name));
            self.label.loss.is_uncopied |=
                marked.last_missed.iter().any(|it| !held.contains(it) && !is_named(it));
            for record in marked.records {
                let names = record.names().iter().filter(|name| !held.contains(*name)).copied().collect_vec();
                records_of(&names, record.origin).for_each(|record| contents.push(record));
            }
        }
    }

    /// Whether some name is neither in any file nor in any marker.
    pub fn has_unmarked(&self) -> bool {
        self.files.iter().all(|file| file.markers.is_short())
    }

    /// Has one marker in each folder hold `names`, which stand for all unstored revocations. `None` stands for the alarm.
    pub fn mark_stand_in(&mut self, names: Option<&[Name]>) {
        for file in &mut self.files {
            if let Err(error) = file.markers.write_stand_in(names, MADE) {
                tracing::debug!(%error, "could not note that it has declined revocations");
            }
        }
        // The marker may have taken that file.
        self.was_made = false;
    }

    /// Compares the records that were found with the counts that the latest labels need.
    fn check(&mut self, counts: [usize; 2], failure: Option<StoreError>, is_lost: bool) -> Result<()> {
        let labels = self.seen.iter().filter_map(|reading| reading.label).collect_vec();
        let edition = labels.iter().map(|label| label.edition).max().unwrap_or(0);
        let is_latest = |reading: &&Reading| reading.label.is_none_or(|label| label.edition == edition);
        let latest = self.seen.iter().filter(is_latest).collect_vec();
        let tallies = [REVOCATIONS, NAMES].map(|kind| Tally::of(&latest, kind));
        let lacks_some = tallies.iter().any(|tally| tally.is_loss);
        let is_unlabelled = self.seen.iter().any(|reading| reading.is_partial && reading.label.is_none());
        let may_lack_some = is_unlabelled || (labels.is_empty() && self.was_made);
        let failure = failure.filter(|_| lacks_some || labels.is_empty() || (is_unlabelled && !is_lost));

        // Each file that could be read gets the whole union and this label, even while another file is still
        // unreadable.
        let own = &mut self.label;
        labels.iter().for_each(|label| own.loss |= label.loss);
        own.edition = edition;
        for ((needed, count), tally) in own.needed.iter_mut().zip(counts).zip(&tallies) {
            let awaited = if failure.is_some() { tally.missing } else { 0 };
            *needed = if *needed > 0 || tally.is_needed { count.saturating_add(awaited) } else { 0 };
        }
        if let Some(error) = failure {
            return Err(error);
        }
        own.loss.is_new |= lacks_some || may_lack_some;
        own.loss.is_alarm |= lacks_some;
        // The count goes down, so an old file must not make up for a loss with a record that the count no longer
        // includes.
        own.edition = edition.saturating_add(tallies.iter().any(|tally| tally.missing > 0).into());
        self.is_checked = true;
        Ok(())
    }

    /// While any record of a kind is needed, the label counts all of that kind. Otherwise an unneeded record could hide
    /// the loss of a needed one.
    pub fn count_all(&mut self, contents: &Contents) {
        for (needed, count) in self.label.needed.iter_mut().zip(contents.counts()) {
            *needed = if *needed > 0 { count.max(*needed) } else { 0 };
        }
    }

    /// Records that the log and the second copy now have all the WAL's revocations.
    pub fn note_stored(&mut self, contents: &Contents) {
        self.label.needed[REVOCATIONS] = 0;
        for file in &mut self.files {
            file.note_stored(contents.records(), contents.counts()[REVOCATIONS]);
        }
    }

    /// Gives up the files that could not be read. The next save replaces them.
    pub fn give_up_unread(&mut self) {
        self.files.iter_mut().filter(|file| !file.is_read()).for_each(WalFile::give_up);
        self.is_checked = true;
    }

    /// Reads each file to find out what it has lost, so that the next save adds that again.
    pub fn scrub(&mut self) {
        for file in self.files.iter_mut().filter(|file| file.is_read()) {
            if file.read().failure.is_some() {
                file.give_up();
            }
        }
    }

    /// Marks as needed the records that were added since the counts were `before`, because the log cannot stand in for
    /// them.
    pub fn note_added(&mut self, before: [usize; 2], contents: &Contents) {
        for ((needed, before), now) in self.label.needed.iter_mut().zip(before).zip(contents.counts()) {
            if now > before {
                *needed = now.max(*needed + now - before);
            }
        }
    }

    pub fn lack_any(&self, all: &[WalRecord]) -> bool {
        self.files.iter().any(|file| file.may_lack_some(all))
    }

    /// Has `round` add to each file the records that it lacks, and returns how many files then have `all`.
    pub fn save<T>(&mut self, all: &[WalRecord], round: impl FnOnce(Vec<Job>) -> T) -> (usize, T) {
        let (label, saved) = (self.label, &AtomicUsize::new(0));
        let save = move |file: &mut WalFile| saved.fetch_add(file.save(label, all).is_ok().into(), Relaxed);
        let result =
            round(self.files.iter_mut().map(|file| Box::new(move || _ = save(file)) as Job).collect());
        // If the store's folder is short too, a stand-in follows.
        if let [first, second] = &mut self.files[..]
            && second.markers.is_short()
            && !first.markers.is_short()
            && let Err(error) = second.markers.write_missed(MADE)
        {
            tracing::debug!(%error, "could not note that the second folder has missed revocations");
        }
        (saved.load(Relaxed), result)
    }

    /// Mends the files that have been read. Returns whether each of them has all the records and all its preallocated
    /// room.
    pub fn mend(&mut self, all: &[WalRecord], store: &Store) -> bool {
        let (mut has_any, mut has_all) = (false, true);
        for file in self.files.iter_mut().filter(|file| file.is_read()) {
            let is_saved = file.mend(self.label, all).is_ok();
            (has_any, has_all) = (has_any || is_saved, (is_saved && file.pad().is_ok()) && has_all);
        }
        if has_any && !self.was_made {
            self.was_made = store.write_note(MADE, &()).is_ok();
        }
        if let Some(second) = self.files.get(1).filter(|_| has_all) {
            _ = second.markers.keep_spare(MADE);
        }
        self.give_back_loans();
        has_all
    }

    /// Gives back the room that the files have borrowed from the disk's reserve, on each volume that then has its
    /// reserve again.
    fn give_back_loans(&self) {
        let loans = self.files.iter().filter_map(WalFile::loan).collect_vec();
        let volumes = loans.chunk_by(|one, other| one.shortfall == other.shortfall);
        let ending =
            volumes.filter(|loans| loans.iter().map(|it| it.frees).sum::<u64>() >= loans[0].shortfall);
        ending.flatten().for_each(|loan| _ = loan.give_back());
    }

    /// Rewrites the files so that they hold only `all`. A file is overwritten in place only while another has all that
    /// must stay.
    pub fn rewrite(&mut self, all: &[WalRecord], are_whole: bool) -> Result<()> {
        let (mut has_twin, mut outcome) = (are_whole && self.len() > 1, Ok(()));
        self.label.edition += 1;
        for file in &mut self.files {
            let rewritten = file.rewrite(self.label, all, all.is_empty() || has_twin);
            has_twin = rewritten.is_ok();
            outcome = outcome.and(rewritten);
        }
        outcome
    }
}

/// How the records of one kind compare with the labels, in the files of one edition.
struct Tally {
    /// A label needs these records, or a crash came before a label could say so.
    is_needed: bool,
    missing: usize,
    /// Some of the missing records may exist nowhere else.
    is_loss: bool,
}

impl Tally {
    fn of(files: &[&Reading], kind: usize) -> Self {
        let needed_by = |file: &Reading| file.label.map(|label| label.needed[kind]);
        let needed = files.iter().filter_map(|file| needed_by(file)).max().unwrap_or(0);
        // A file with an earlier label may hold records beyond that label which the latest label has counted.
        let (last, earlier): (Vec<&Reading>, Vec<_>) =
            files.iter().partition(|it| needed_by(it) == Some(needed));
        let counted = last.iter().flat_map(|file| file.counted());
        let found = count(counted.chain(earlier.iter().flat_map(|file| &file.records)), kind);
        let are_stored = || kind == REVOCATIONS && last.iter().any(|file| file.has_all_unstored());
        Self {
            is_needed: needed > 0 || found < count(files.iter().flat_map(|file| file.all()), kind),
            missing: needed.saturating_sub(found),
            is_loss: found < needed && !are_stored(),
        }
    }
}

fn unreadable(file: &WalFile, error: &StoreError) -> StoreError {
    let why = format!(
        "the file `{}` cannot be read, and may have the only copy of a revocation: {error}. If that lasts, hand the \
         latest revocations in again, and declare so",
        file.name()
    );
    std::io::Error::other(why).into()
}
