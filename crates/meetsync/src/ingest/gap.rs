//! The **gap**: the device knows that its disk has made it miss facts, and cannot say which.
//!
//! A peer that is told of a full disk holds back all but revocations, and damage can take records that no index names.
//! Any of those facts could be a roster that removes a member. So while a gap is open, the device answers nothing about
//! teams, and tells its peers that it is no witness for them. It still answers about keys.
//!
//! Each [cause](Cause) ends when its source has delivered again. A source may be gone for good, so each cause also ends
//! after one period with room. `journal/decisions/the-gap.md` has the rules that were tried, and the attacks on this
//! one.
//!
//! The gap is kept in a file on both disks. A disk that has no block or inode left can still rename a file. So the
//! causes that cannot be written to the file go into the name of an empty file, the **marker**, which is made in
//! advance.

mod retried;

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::awaited::{ANY_ROSTER, RETRY_AFTER, SAVES_PER_PERIOD, least_time_since};
use super::{LackedRoster, Ledger, LedgerView};
use crate::fact::{FactId, Key, NetworkId, Scope};
use crate::platform::{Clock, Disk};
use crate::store::{Result, StoreError, Subtree, UncomparedHeads, files, write_note};
use crate::trust::Trust;

const FILE: &str = "gap";
/// The marker's name while the file has every cause.
const ALL_SAVED: &str = "gap-saved";
/// The longest name that the usual file systems take.
const MAX_NAME_BYTES: usize = 255;

/// A gap is reported to peers as a missing admin of the whole network, which release 0.2.0 understands too. These
/// keys stand for that admin's chain. Both are weak keys, whose signatures never verify, so nobody can enroll or revoke
/// them. Below a subtree's keys, they stand for any admin in that subtree.
pub(super) const NOT_RECEIVED: Key = Key([0; 32]);
pub(super) const LOST: Key = Key([0xff; 32]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// This peer was told that the disk is full, or the disk has failed at its facts. A later meeting that brings all its facts ends that.
    HeldBackBy(Key),
    /// The disk has declined rosters or admins of an import that cannot be awaited by name. This is a hash of the ids in
    /// that batch, and importing the same batch again ends it. So does [the arrival of each of those facts](retried).
    Import(FactId),
    /// Nothing says what is missing, or who has it.
    #[default]
    Unnamed,
    /// The device has caught up from a witness that lacked something, and has met no better one. It passes that warning
    /// on. Its own answers do not count that witness anyway, so this cause stops none, and a liar gains nothing by it.
    Inherited,
    /// No disk has taken a list that awaited revocations. This opens no gap: the next start awaits them anew.
    LostList,
    /// A partial device waits for a whole witness, and this is a hash of those waits. It opens no gap either: it shows a
    /// start whether its manifest still has them.
    Uncompared([u8; 8]),
}

impl Cause {
    pub(super) fn of_peer(peer: Option<Key>) -> Self {
        peer.map_or(Self::Unnamed, Self::HeldBackBy)
    }

    pub(super) fn is_import(self) -> bool {
        matches!(self, Self::Import(_))
    }

    fn is_uncompared(self) -> bool {
        matches!(self, Self::Uncompared(_))
    }

    fn of_uncompared(waits: &[UncomparedHeads]) -> Option<Self> {
        let hash = blake3::hash(&postcard::to_stdvec(waits).expect("lists of keys can always be packed"));
        (!waits.is_empty()).then(|| Self::Uncompared(hash.as_bytes().as_chunks().0[0]))
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Wait {
    cause: Cause,
    /// The time with room so far, at least.
    waited: Duration,
    /// Whether there was room at the last review.
    is_counting: bool,
    /// The uptime at which it last arose, or zero if that was before the start.
    #[serde(skip)]
    arose_at: Duration,
    /// The rosters and admins of a failed import that have not come since. It is empty if they are not known.
    #[serde(skip)]
    missed: Vec<FactId>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Waits {
    all: Vec<Wait>,
    /// The uptime up to which the time is counted.
    as_of: Duration,
    /// The file then leaves out the missed facts, since the reserve is for revocations.
    #[serde(skip)]
    is_low_on_space: bool,
}

/// The file.
#[derive(Serialize, Deserialize)]
struct Note {
    network: NetworkId,
    waits: Waits,
    /// The missed facts of each wait, in order, or no lists at all. Release 0.3.0 skips this field.
    missed: Vec<Vec<FactId>>,
}

impl Note {
    fn write(disk: &dyn Disk, network: NetworkId, waits: &Waits) -> Result<()> {
        let write = |missed| write_note(disk, FILE, &Self { network, waits: waits.clone(), missed });
        if waits.is_low_on_space || waits.all.iter().all(|wait| wait.missed.is_empty()) {
            return write(Vec::new());
        }
        // The lists must not cost a cause its place on a disk that has room for less.
        write(waits.all.iter().map(|wait| wait.missed.clone()).collect()).or_else(|_| write(Vec::new()))
    }

    /// `None` if the file is missing or damaged.
    fn read(disk: &dyn Disk) -> Option<(NetworkId, Waits)> {
        // The zero is an empty list, for the field that release 0.3.0 has not written.
        let bytes = [files::read_whole(disk, FILE).ok()?, vec![0]].concat();
        let Self { network, mut waits, missed } = postcard::from_bytes(&bytes).ok()?;
        waits.all.iter_mut().zip(missed).for_each(|(wait, missed)| wait.missed = missed);
        Some((network, waits))
    }
}

pub(super) struct Gap {
    /// The store's disk, and the second disk if there is one.
    disks: Vec<Arc<dyn Disk>>,
    network: NetworkId,
    clock: Arc<dyn Clock>,
    most_causes: usize,
    /// The causes that only the marker names, so that they count after a restart.
    for_next_start: Mutex<Vec<Cause>>,
    /// Each [`Cause::Uncompared`] in the markers. Only a start can find several.
    uncompared: Mutex<Vec<Cause>>,
    waits: Mutex<Arc<Waits>>,
    /// The uptime at the start, until the first review. Held while the waits are changed and saved.
    started: Mutex<Option<Duration>>,
    /// The uptime at which to write the file again, if a disk has not taken it.
    save_at: Mutex<Option<Duration>>,
}

impl Gap {
    /// `disks` begins with the store's.
    pub fn read(
        disks: Vec<Arc<dyn Disk>>,
        network: NetworkId,
        clock: Arc<dyn Clock>,
        most_causes: usize,
    ) -> Result<Self> {
        let (mut copies, mut marked, mut has_unreadable) = (Vec::new(), Vec::new(), false);
        let mut markers_of_each = Vec::new();
        for (index, disk) in disks.iter().enumerate() {
            let look = || Ok((markers(&**disk)?, files::is_there(&**disk, FILE)?));
            // A second disk that fails must not keep the device from starting.
            let (markers, has_file) = look()
                .or_else(|error: StoreError| if index == 0 { Err(error) } else { Ok(Default::default()) })?;
            if markers.is_empty() {
                // A start needs no write. If this fails, the next save tries again.
                drop(disk.create(ALL_SAVED));
            }
            marked.extend(markers.iter().filter_map(|name| causes_in(name)).flatten());
            markers_of_each.push(markers);
            match has_file.then(|| Note::read(&**disk)) {
                Some(Some((of, waits))) => copies.extend((of == network).then_some(waits)),
                Some(None) => has_unreadable = true,
                None => {}
            }
        }
        marked.extend((has_unreadable && copies.is_empty()).then_some(Cause::Unnamed));
        let for_next_start = Mutex::new(marked.iter().copied().filter(|it| *it == Cause::LostList).collect());
        let uncompared = marked.extract_if(.., |it| it.is_uncompared()).unique().collect_vec();
        marked.retain(|cause| *cause != Cause::LostList);
        let mut copies = copies.into_iter();
        let first: Waits = copies.next().unwrap_or_default();
        // Either write may have failed. The second copy's time was counted up to another moment.
        let others = copies.flat_map(|copy| copy.all).map(|wait| Wait { is_counting: false, ..wait });
        let all =
            marked.into_iter().map(|cause| Wait::new(cause, Duration::ZERO)).chain(first.all).chain(others);
        let waits = Waits { all: all.unique_by(|wait| wait.cause).collect(), ..first };
        // A folder that was made anew, or put back from a backup, must learn what the other one knows.
        let has_any_wait = !(waits.all.is_empty() && uncompared.is_empty());
        let is_unsaved = has_any_wait && !markers_of_each.iter().all_equal();
        let (save_at, uncompared) = (Mutex::new(is_unsaved.then(|| clock.uptime())), Mutex::new(uncompared));
        let (waits, started) = (Mutex::new(Arc::new(waits)), Mutex::new(Some(clock.uptime())));
        Ok(Self { disks, network, clock, most_causes, for_next_start, uncompared, waits, started, save_at })
    }

    /// Returns once that is durable, or the disks have failed to take it.
    pub fn open(&self, cause: Cause) {
        let (_turn, before) = (self.started.lock(), self.waits());
        let alike = before.all.iter().filter(|wait| wait.cause.is_import() == cause.is_import()).count();
        let most = if cause.is_import() { self.most_imports() } else { self.most_causes };
        let has_place = before.has(cause) || alike < most;
        let cause = if has_place { cause } else { Cause::Unnamed };
        let mut waits = Waits::clone(&before);
        let missed = waits.all.extract_if(.., |old| old.cause == cause).flat_map(|old| old.missed).collect();
        waits.all.push(Wait { missed, ..Wait::new(cause, self.clock.uptime()) });
        // Each acknowledgement of a meeting says the same, and need not cost a write.
        if before.all.iter().any(|old| old.cause == cause && old.waited.is_zero() && !old.is_counting) {
            *self.waits.lock() = Arc::new(waits);
        } else {
            tracing::warn!(?cause, "it may lack rosters that it cannot name");
            self.save(waits);
        }
    }

    /// Each part of an import is a cause, so there are places for as many large imports as for peers. This also bounds
    /// the missed facts of all waits together.
    fn most_imports(&self) -> usize {
        self.most_causes.saturating_pow(2)
    }

    /// Has the gap open for these `causes` if the device restarts before the next call. They stand for names that it knows
    /// and could not save.
    pub fn open_at_next_start(&self, causes: Vec<Cause>) {
        self.mark_as(&self.for_next_start, causes);
    }

    fn mark_as(&self, marked: &Mutex<Vec<Cause>>, causes: Vec<Cause>) {
        let _turn = self.started.lock();
        if *marked.lock() != causes {
            *marked.lock() = causes;
            self.save(Waits::clone(&self.waits()));
        }
    }

    /// Whether the last run has left awaited revocations unsaved. To be asked at the start.
    pub fn tells_of_lost_list(&self) -> bool {
        self.for_next_start.lock().contains(&Cause::LostList)
    }

    fn close(&self, has_ended: impl Fn(&Wait) -> bool) {
        let _turn = self.started.lock();
        let mut waits = Waits::clone(&self.waits());
        if waits.all.extract_if(.., |wait| has_ended(wait)).count() > 0 {
            self.save(waits);
        }
    }

    fn review(&self, is_low_on_space: bool, has_lost_past: bool, period: Duration) {
        let has_room = !is_low_on_space && !has_lost_past;
        let (mut started, before, now) = (self.started.lock(), self.waits(), self.clock.uptime());
        let passed = least_time_since(before.as_of, *started, now);
        let is_due = started.take().is_some() || passed >= period / SAVES_PER_PERIOD;
        let counted = before.all.iter().map(|wait| {
            let waited = wait.waited.saturating_add(passed * u32::from(has_room && wait.is_counting));
            Wait { waited, is_counting: has_room, ..wait.clone() }
        });
        let all = counted.filter(|wait| wait.waited < period).collect_vec();
        let has_changed =
            all.len() < before.all.len() || before.all.iter().any(|wait| wait.is_counting != has_room);
        // An uptime of an earlier boot would be taken off the time that is waited in this one.
        if has_changed || (is_due && has_room && !all.is_empty()) {
            self.save(Waits { all, as_of: now, is_low_on_space });
        }
    }

    fn waits(&self) -> Arc<Waits> {
        self.waits.lock().clone()
    }

    pub fn causes(&self) -> Vec<Cause> {
        self.waits().all.iter().map(|wait| wait.cause).collect()
    }

    pub fn save_at(&self) -> Option<Duration> {
        *self.save_at.lock()
    }

    pub fn retry_saving(&self) {
        let _turn = self.started.lock();
        if self.save_at().is_some() {
            self.save(Waits::clone(&self.waits()));
        }
    }

    fn save(&self, waits: Waits) {
        let waits = Arc::new(waits);
        *self.waits.lock() = waits.clone();
        let written = self.disks.iter().map(|disk| self.write(&**disk, &waits)).fold(Ok(()), Result::and);
        let save_at = written.is_err().then(|| self.clock.uptime() + RETRY_AFTER);
        if let (Err(error), None) = (written, std::mem::replace(&mut *self.save_at.lock(), save_at)) {
            tracing::warn!(%error, "could not save which facts it has missed, and will try again");
        }
    }

    fn write(&self, disk: &dyn Disk, waits: &Waits) -> Result<()> {
        let written = match waits.all[..] {
            [] => files::remove_if_there(disk, FILE),
            _ => Note::write(disk, self.network, waits),
        };
        let mut unsaved = self.for_next_start.lock().clone();
        unsaved.extend(self.uncompared.lock().iter());
        if written.is_err() {
            let saved = Note::read(disk).filter(|(of, _)| *of == self.network);
            let is_saved = |wait: &&Wait| saved.as_ref().is_some_and(|(_, saved)| saved.covers(wait));
            unsaved.extend(waits.all.iter().filter(|wait| !is_saved(wait)).map(|wait| wait.cause));
        }
        if mark(disk, unsaved)? || waits.all.is_empty() {
            disk.sync_names()?;
        }
        written
    }
}

/// Has the marker name the `unsaved` causes. Returns whether it names any, or did so before.
fn mark(disk: &dyn Disk, unsaved: Vec<Cause>) -> Result<bool> {
    let (mut others, name) = (markers(disk)?, marker_name(unsaved.iter().copied().sorted().dedup()));
    let matters = !unsaved.is_empty() || others.iter().any(|old| old != ALL_SAVED);
    let old = others.pop();
    let call_it = |name: String| match &old {
        _ if name.len() > MAX_NAME_BYTES => Err(std::io::ErrorKind::InvalidFilename.into()),
        Some(old) if *old == name => Ok(name),
        Some(old) => disk.rename(old, &name).map(|()| name),
        None => disk.create(&name).map(|_| name),
    };
    let name = match call_it(name) {
        // This cause lasts as long as any, and its name needs little room in the folder.
        Err(_) if !unsaved.iter().all(|cause| cause.is_uncompared()) => {
            let apart = unsaved.iter().copied().filter(|it| *it == Cause::LostList || it.is_uncompared());
            call_it(marker_name([Cause::Unnamed].into_iter().chain(apart.unique())))?
        }
        name => name?,
    };
    // A backup that is copied over the folder brings a second one.
    others.iter().filter(|other| **other != name).try_for_each(|other| disk.remove(other))?;
    Ok(matters)
}

fn marker_name(causes: impl IntoIterator<Item = Cause>) -> String {
    let words = causes.into_iter().map(|cause| match cause {
        Cause::HeldBackBy(peer) => format!("-peer-{peer}"),
        Cause::Import(batch) => format!("-import-{batch}"),
        Cause::Unnamed => "-unnamed".into(),
        Cause::Inherited => "-inherited".into(),
        Cause::LostList => "-list".into(),
        Cause::Uncompared(hash) => format!("-heads-{}", hex::encode(hash)),
    });
    words.reduce(|all, next| all + &next).map_or(ALL_SAVED.into(), |words| format!("{FILE}{words}"))
}

/// `None` if that is not the name of a marker.
fn causes_in(name: &str) -> Option<Vec<Cause>> {
    let (mut words, mut causes) = (name.strip_prefix(FILE)?.strip_prefix('-')?.split('-'), Vec::new());
    while let Some(word) = words.next().filter(|_| name != ALL_SAVED) {
        causes.push(match word {
            "peer" => Cause::HeldBackBy(words.next()?.parse().ok()?),
            "import" => Cause::Import(words.next()?.parse().ok()?),
            "unnamed" => Cause::Unnamed,
            "inherited" => Cause::Inherited,
            "list" => Cause::LostList,
            "heads" => Cause::Uncompared(hex::FromHex::from_hex(words.next()?).ok()?),
            _ => return None,
        });
    }
    Some(causes)
}

/// Whether a file of that name is the gap's marker.
pub(crate) fn is_gap_marker(name: &str) -> bool {
    causes_in(name).is_some()
}

fn markers(disk: &dyn Disk) -> Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| is_gap_marker(name)).collect())
}

impl Wait {
    fn new(cause: Cause, arose_at: Duration) -> Self {
        Self { cause, waited: Duration::ZERO, is_counting: false, arose_at, missed: Vec::new() }
    }
}

impl Waits {
    fn has(&self, cause: Cause) -> bool {
        self.all.iter().any(|wait| wait.cause == cause)
    }

    /// Whether it waits for that cause, and as long.
    fn covers(&self, wait: &Wait) -> bool {
        self.all.iter().any(|old| old.cause == wait.cause && old.waited <= wait.waited)
    }
}

impl LedgerView<'_> {
    /// The cause that stops its answers about teams, if any does. One that no meeting ends comes first.
    pub(crate) fn gap_cause(&self) -> Option<Cause> {
        let own = self.gap.iter().copied().filter(|cause| *cause != Cause::Inherited);
        own.min_by_key(|cause| matches!(cause, Cause::HeldBackBy(_)))
    }

    /// The entry by which its peers hear of the gap.
    pub(super) fn gap_as_lacked(&self) -> Option<LackedRoster> {
        let causes = &self.gap;
        let key = if causes.contains(&Cause::Unnamed) { LOST } else { NOT_RECEIVED };
        (!causes.is_empty()).then(|| (Subtree::from_iter([key]), Scope::ALL, ANY_ROSTER.0, ANY_ROSTER.1))
    }

    /// Whether a device that caught up from this view would lack a roster that this one knows to be missing.
    pub fn knows_of_missing_rosters(&self) -> Result<bool> {
        is_warning(self, &self.lacked_rosters(usize::MAX))
    }
}

impl Ledger {
    /// To be called before `peer` is told that the disk is full.
    pub(crate) fn note_holding_back(&self, peer: &Subtree) {
        self.gap.open(Cause::of_peer(peer.last().copied()));
    }

    /// Records a partial device's `waits` for a whole witness. The manifest alone would not do: it may take no write, and
    /// is lost with a wipe or an old copy of the store.
    pub(crate) fn save_uncompared(&self, waits: Vec<UncomparedHeads>) -> Result<()> {
        self.gap.mark_as(&self.gap.uncompared, Vec::from_iter(Cause::of_uncompared(&waits)));
        if waits == self.store().uncompared_heads() {
            Ok(())
        } else {
            self.store().set_uncompared_heads(waits)
        }
    }

    /// The waits with which a start begins. If the last run had others than the manifest, they may have been about any
    /// heads and any peer.
    pub(crate) fn saved_uncompared(&self) -> Vec<UncomparedHeads> {
        let mut waits = self.store().uncompared_heads();
        let saved = Cause::of_uncompared(&waits);
        if self.store().keep().is_some() && self.gap.uncompared.lock().iter().any(|it| Some(*it) != saved) {
            waits.push(UncomparedHeads::all_of(Subtree::default()));
        }
        waits
    }

    /// A meeting that began at `as_of` has brought all that `peer` holds and both keep. The peer has `lacked` these.
    pub(crate) fn note_all_received(
        &self,
        trust: &Trust,
        peer: Key,
        as_of: Duration,
        lacked: &[LackedRoster],
    ) -> Result<()> {
        let cause = Cause::HeldBackBy(peer);
        // The peer may have lost what it held back. If a gap of any kind counted here, two full disks would wait for
        // each other.
        let has_lost =
            || Ok(lacked.iter().any(|it| it.0[..] == [LOST]) || names_deciding_roster(trust, lacked)?);
        if self.gap.waits().has(cause) && !(has_lost() as Result<bool>)? {
            self.gap.close(|wait| wait.cause == cause && wait.arose_at <= as_of);
        }
        Ok(())
    }

    /// A meeting that began at `as_of` is enough to catch up, and its witness has `lacked` these. To be called before the
    /// store is marked as caught up.
    pub(crate) fn note_full_witness(
        &self,
        trust: &Trust,
        as_of: Duration,
        lacked: &[LackedRoster],
    ) -> Result<()> {
        let is_first = !self.store().is_caught_up();
        if is_first || self.gap.waits().has(Cause::Inherited) {
            match is_warning(trust, lacked)? {
                true if is_first => self.gap.open(Cause::Inherited),
                true => {}
                false => self.gap.close(|wait| wait.cause == Cause::Inherited && wait.arose_at <= as_of),
            }
        }
        Ok(())
    }

    /// The disk has declined nothing of a batch. `hash` gives what [`Cause::Import`] would call it.
    pub(super) fn note_imported(&self, hash: impl FnOnce() -> FactId) {
        if self.gap.causes().iter().any(|cause| cause.is_import()) {
            let cause = Cause::Import(hash());
            self.gap.close(|wait| wait.cause == cause);
        }
    }

    /// Closes the gap because the operator says so.
    pub(super) fn close_gap(&self) {
        self.gap.close(|_| true);
    }

    /// Ends the causes whose facts have come, or that have had room for `period`. The time runs only while a peer could bring what is missing.
    pub(super) fn review_gap(&self, period: Duration) {
        self.review_missed(std::iter::empty());
        if !self.gap.waits().all.is_empty() {
            self.gap.review(self.store().is_low_on_space(), self.has_lost_past(), period);
        }
    }
}

/// Whether a peer's entry stands for its gap.
fn is_gap((chain, ..): &LackedRoster) -> bool {
    matches!(chain[..], [NOT_RECEIVED | LOST])
}

/// Whether a witness that has `lacked` these knows of a missing roster that could decide about any team.
pub(crate) fn is_warning(trust: &Trust, lacked: &[LackedRoster]) -> Result<bool> {
    Ok(lacked.iter().any(is_gap) || names_deciding_roster(trust, lacked)?)
}

/// Whether a disk has lost or declined a roster that would decide here, and is not held. A roster that a full subtree has
/// declined is named without its members, and does not count: a thief can bring that about anywhere.
fn names_deciding_roster(trust: &Trust, lacked: &[LackedRoster]) -> Result<bool> {
    for roster @ (chain, team, version, members) in lacked {
        if chain.len() > 1 && chain.last() == Some(&LOST) && trust.is_live(chain)? {
            return Ok(true);
        }
        if members.is_some()
            && (*version, *members) != ANY_ROSTER
            && trust.view().lacks_too(roster)?
            && trust.is_live(chain)?
            && trust.apparent_roster(team)?.is_none_or(|in_force| in_force.version <= *version)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_markers_name_gives_back_any_mix_of_causes() {
        let all =
            [Cause::HeldBackBy(Key([1; 32])), Cause::Unnamed, Cause::LostList, Cause::Uncompared([2; 8])];
        for causes in all.into_iter().powerset() {
            assert_eq!(causes_in(&marker_name(causes.clone())), Some(causes));
        }
    }
}
