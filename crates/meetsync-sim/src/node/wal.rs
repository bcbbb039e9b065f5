//! When a revocation may be kept out of force, and what the device must then do.
//!
//! A disk that is merely full is no reason, since the write-ahead log has its room in advance. It takes a write-ahead
//! log that is missing, harmed or made small, or a disk that fails. The revocation is then **unstored**.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, FactId, Key};
use meetsync::platform::Disk;
use meetsync::{Device, Error, Staleness, WalFile, WalRecord};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::Image;

use super::Node;
use crate::checks::{Checked, ensure};
use crate::machine::Corruption;
use crate::machine::log::Log;
use crate::world::genesis::GENESIS;

/// A larger one has room for all but a [flood](Node::note_flood).
const SMALL_WAL_BYTES: usize = 64 << 10;
/// Around a revocation.
const FRAME_BYTES_AT_MOST: usize = 16;
/// The last name needs room for the longest frame.
const SPARE_BYTES: usize = 12;
/// In a record of its own.
const NAME_BYTES_AT_MOST: usize = 18;

pub fn is_wal(file: &str) -> bool {
    file.starts_with("home-") && !file.starts_with("home-made") && !file.contains(".new")
}

fn without_zeros(bytes: &[u8]) -> &[u8] {
    let end = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 8);
    &bytes[..end.min(bytes.len())]
}

fn has_wal(disk: &FaultyDisk) -> bool {
    disk.list().is_ok_and(|names| names.iter().any(|name| is_wal(name)))
}

fn wal_records(images: &[Image]) -> Vec<WalRecord> {
    let read = |image: &Image| {
        let disk = Arc::new(FaultyDisk::holding(image.clone()));
        WalFile::on(disk, GENESIS.charter.id(), 0, false).read().records
    };
    images.iter().flat_map(read).collect()
}

/// The revocations that count whatever the store holds, with their keys.
fn judged_in_wal(images: &[Image]) -> BTreeMap<FactId, Key> {
    let judged = wal_records(images).into_iter().filter(|record| !record.is_unjudged());
    judged
        .filter_map(|it| it.revocation())
        .filter_map(|fact| Some((fact.id(), fact.revoked_key()?)))
        .collect()
}

impl Node {
    /// It may be handed revocations of `keys` in the next call.
    pub fn offer(&mut self, keys: impl IntoIterator<Item = Key>) {
        self.on_offer = (keys.into_iter().collect(), self.fault_count());
    }

    /// These may be in its write-ahead log and not in its store: it could not judge them, or a provisioning failed to
    /// store them.
    pub fn may_keep_revocations(&mut self, keys: &[Key]) {
        self.observer.may_be_in_wal.extend(keys);
        self.may_doubt(keys);
        // An announcement that has no room leaves no name, so the device must catch up again.
        if !keys.is_empty() && self.has_small_wal() {
            self.observer.allow_lapse();
        }
    }

    pub fn revocations_of(&self, keys: &[Key]) -> Vec<Fact> {
        self.env.registry.revocations_of(&keys.iter().copied().collect())
    }

    pub(super) fn may_doubt(&mut self, keys: &[Key]) {
        self.observer.maybe_doubted.extend(keys);
        if self.device.is_some() && self.observer.is_unreadable {
            self.note_given_during_damage(keys);
        }
        let of_stored = if !keys.is_empty() && self.has_small_wal() { self.names_of_stored() } else { 0 };
        self.observer.may_have_alarm |= self.may_lack_room_for_names(of_stored);
    }

    /// The revocations of `keys` came while its store could take none.
    pub(super) fn note_given_during_damage(&mut self, keys: &[Key]) {
        if !keys.is_empty() && self.has_small_wal() {
            self.record.may_have_left_unstored(keys);
            if self.may_lack_room_for_names(0) {
                self.record.may_have_dropped_names();
            }
        }
    }

    /// How many names in its write-ahead log stand in for revocations that a damaged second copy could not take.
    fn names_of_stored(&self) -> usize {
        if !self.was_copy_ever_damaged {
            return 0;
        }
        let records = wal_records(&self.images());
        let names = BTreeSet::from_iter(records.iter().flat_map(WalRecord::names));
        let stored = self.observer.model.revoked.difference(&self.observer.maybe_doubted);
        stored.filter(|key| key.0.first_chunk().is_some_and(|name| names.contains(name))).count()
    }

    /// Whether there may be no room for the names of the keys whose revocations may be unstored, `beside` that many
    /// others.
    pub(super) fn may_lack_room_for_names(&self, beside: usize) -> bool {
        let (names, room) = (self.observer.maybe_doubted.len(), self.settings.caps.name_bytes);
        names > 0 && (names + beside) * NAME_BYTES_AT_MOST + SPARE_BYTES > room
    }

    pub(super) fn has_small_wal(&self) -> bool {
        self.settings.caps.wal_bytes < SMALL_WAL_BYTES
    }

    /// A call that brought `facts` has failed. A key's share of the write-ahead log shrinks with its depth, and beyond
    /// that share only names are kept.
    pub(super) fn note_flood(&mut self, facts: &[Fact]) {
        let revocations = Vec::from_iter(facts.iter().filter_map(Fact::revocation));
        let charge = |fact: &&Fact| {
            let grant = fact.revoked_key().and_then(|key| self.observer.model.grants_of(key).next());
            (fact.bytes().len() + FRAME_BYTES_AT_MOST) * grant.map_or(1, |grant| grant.above.len() + 1)
        };
        // A device with a small reserve has a small write-ahead log.
        let room =
            self.settings.caps.wal_bytes.min((self.settings.disk_reserve_bytes as usize / 2).max(128 << 10));
        let in_wal = self.in_wal(&self.images());
        let held = self.observer.model.valid.values().filter_map(Fact::revocation);
        let held = held.filter(|fact| in_wal.contains(&fact.id()));
        let all = revocations.iter().copied().chain(held).unique_by(|fact| fact.id());
        let too_much = all.map(|fact| charge(&fact)).sum::<usize>().saturating_sub(room);
        if too_much > 0 {
            let is_trusted =
                |fact: &&&Fact| fact.revoked_key().is_some_and(|key| self.observer.model.is_trusted(key));
            let least = revocations.iter().filter(is_trusted).map(charge).min();
            // An earlier flood counts only while it is out of force, and one that comes again only once.
            let again = revocations.iter().filter_map(|it| it.revoked_key()).collect();
            let earlier = (&self.beyond_share - &again).difference(&self.observer.model.revoked).count();
            self.most_beyond_share =
                self.most_beyond_share.min(earlier) + least.map_or(0, |least| too_much.div_ceil(least));
            self.beyond_share.extend(revocations.iter().filter_map(|it| it.revoked_key()));
        }
    }

    /// The last call has brought the revocations of `keys`.
    pub(super) fn note_failed_writes(&mut self, keys: &[Key]) {
        let failed = self.disk.failures() - self.disk.failed_reads();
        if std::mem::replace(&mut self.failed_writes_seen, failed) < failed {
            self.unwritten.extend(keys);
        }
    }

    /// It is about to start, and has lost the revocations that were only in its memory.
    pub(super) fn note_never_written(&mut self) {
        let keys = &std::mem::take(&mut self.unwritten) - &self.observer.model.revoked;
        if !keys.is_empty() {
            let records = wal_records(&self.images());
            let written = records.iter().filter_map(|record| record.revocation()?.revoked_key()).collect();
            self.never_written.extend(&keys - &written);
        }
    }

    /// A disk that is merely full keeps no revocation of a trusted key out of force, but for as many as pass their share.
    pub fn check_taken_on_full_disk(&self) -> Checked {
        let unstored = self.observer.doubted.difference(&self.observer.model.revoked);
        let (of_floods, others): (Vec<&Key>, Vec<_>) =
            unstored.partition(|key| self.beyond_share.contains(key));
        for (device, key) in self.device.iter().cartesian_product(&of_floods) {
            let is_trusted = self.disk.undisturbed(|| device.is_trusted(key)).unwrap_or(false);
            ensure!(RevocationDeclined, !is_trusted, "{} says yes about {key:?}", self.name());
        }
        let Some(key) = others.first().or(of_floods.get(self.most_beyond_share)) else { return Ok(()) };
        let is_merely_full = !self.has_small_wal()
            && !self.is_corrupted
            && !self.observer.is_unreadable
            && self.observer.losses == 0
            && !self.harmed_wals[0]
            && !self.was_copy_ever_damaged
            && self.disks().all(|disk| disk.failures() == 0 && has_wal(disk));
        ensure!(
            RevocationDeclined,
            !is_merely_full,
            "{} is only full, and still trusts {key:?}",
            self.name()
        );
        Ok(())
    }

    /// One file of the write-ahead log has been harmed. If the other cannot stand in, nobody knows whose revocations
    /// are gone.
    pub(super) fn review_alarm(&mut self) {
        self.has_died_in_second_disk |= self.second_disk.as_ref().is_some_and(|disk| disk.halted().is_some());
        let may_be_behind = self.disk.has_failed() || self.observer.losses > 0 || !has_wal(&self.disk);
        self.observer.may_have_alarm |= match self.harmed_wals {
            [true, _] if self.second_disk.is_none() || self.was_copy_ever_damaged => true,
            [true, _] if self.has_died_in_second_disk => true,
            [_, true] => may_be_behind || self.is_corrupted || self.has_died_taking,
            _ => false,
        };
    }

    /// Its disks were as `before`, and one has just been corrupted or got a bad sector. What is now in no write-ahead
    /// log and not in the log may be lost (limit C), unless one flipped bit is all that it has ever suffered.
    pub(super) fn note_losses_in_wal(&mut self, before: &[Image], corruption: Option<Corruption>) {
        self.harms += 1;
        let registry = &self.env.registry;
        let now = self.images();
        // A record is lost with any of its bytes, so only a file that was never harmed is sure to stand in.
        let sound = Vec::from_iter(
            now.iter()
                .zip(self.harmed_wals)
                .filter(|(_, is_harmed)| !is_harmed)
                .map(|(image, _)| image.clone()),
        );
        let mut lost = &self.in_wal(before) - &self.in_wal(&sound);
        // An unjudged record stands in only beside an enrollment of its key, which earlier harm to the store may have taken.
        if self.harms > 1 && (self.observer.was_corrupted || self.observer.losses > 0) {
            let [was_judged, is_judged] = [before, &sound].map(judged_in_wal);
            let log = LazyCell::new(|| Log::of(&now[0], Some(registry)).records());
            let is_enrolled =
                |key: Key| log.iter().any(|it| it.fact.as_enrollment().is_some_and(|terms| terms.key == key));
            let bare =
                was_judged.iter().filter(|(id, key)| !is_judged.contains_key(id) && !is_enrolled(**key));
            lost.extend(bare.map(|(id, _)| id));
        }
        if !lost.is_empty() && (self.harms, corruption) != (1, Some(Corruption::FlippedBit)) {
            // After a failed write, a record in the log may be part of a commit that was never made.
            if self.disk.errors() == 0 {
                Log::of(&now[0], Some(registry))
                    .records()
                    .iter()
                    .for_each(|it| _ = lost.remove(&it.fact.id()));
            }
            self.observer.lost_in_wal.extend(lost);
            self.observer.may_have_old_wal |=
                matches!(corruption, Some(Corruption::OldFile | Corruption::OldDisk));
            self.observer.has_spoilt_wal |= corruption.is_some();
        }
    }

    fn in_wal(&self, images: &[Image]) -> BTreeSet<FactId> {
        let files = images.iter().flatten().filter(|(name, _)| is_wal(name));
        files
            .flat_map(|(_, bytes)| self.env.registry.spot(without_zeros(bytes)))
            .map(|fact| fact.id())
            .collect()
    }

    pub(super) fn images(&self) -> Vec<Image> {
        self.disks().map(FaultyDisk::image).collect()
    }

    /// A restart forgets no unstored revocation that a sound second disk has had the chance to note.
    pub(super) fn carry_over_doubts(&mut self) {
        let is_kept = self.second_disk.is_some() && !self.was_copy_ever_damaged;
        let observer = &mut self.observer;
        observer.doubted.retain(|key| is_kept && !observer.model.revoked.contains(key));
    }

    /// Maintenance has nothing left to do, on a sound disk.
    pub(super) fn expect_wal_in_force(&mut self) -> Checked {
        if self.observer.is_unreadable || self.has_small_wal() {
            return Ok(());
        }
        let observer = &self.observer;
        let unstored =
            observer.doubted.difference(&observer.model.revoked).find(|key| !self.beyond_share.contains(key));
        let is_lost = observer.may_have_alarm || (self.second_disk.is_none() && observer.losses > 0);
        ensure!(
            RevocationDeclined,
            unstored.is_none() || is_lost,
            "{} never stores {unstored:?}",
            self.name()
        );
        let observer = &mut self.observer;
        observer.maybe_doubted.retain(|key| !observer.model.revoked.contains(key));
        Ok(())
    }

    /// What only an operator can do: hand in again the revocations that could not be written and that no member holds
    /// (limit A), and end an alarm (limit C). Says whether either may have been needed.
    pub fn hand_in_again(&mut self, held_by_members: &BTreeSet<Key>) -> Checked<bool> {
        let mut keys = &self.observer.maybe_doubted - &self.observer.model.revoked;
        if !self.observer.may_have_alarm {
            // A damaged store cannot judge a stranger's flood, so its write-ahead log may have kept only the names.
            let has_only_name = |key: &Key| {
                let answer = self.device.as_ref().map(|device| device.is_trusted(key));
                self.observer.was_corrupted
                    && matches!(answer, Some(Err(Error::Stale(Staleness::RevocationDeclined { key: named }))) if named == *key)
            };
            keys.retain(|key| {
                let is_unwritten = self.beyond_share.contains(key) || self.never_written.contains(key);
                !held_by_members.contains(key) && (self.has_small_wal() || is_unwritten || has_only_name(key))
            });
        }
        let too_many = self.too_many_to_name();
        let must_declare = self.observer.may_have_alarm || !too_many.is_empty();
        keys.extend(too_many);
        let is_needed = !keys.is_empty() || must_declare;
        if !keys.is_empty() {
            self.event("revocations handed in again", "");
            self.add(&self.env.registry.revocations_of(&keys))?;
        }
        if must_declare {
            self.event("declared handed in again", "");
            self.observer.gap.may_be_forgotten();
            self.record.declared_handed_in();
            if let Some(Ok(_)) = self.call(Device::declare_handed_in_again)? {
                (self.observer.may_have_alarm, self.harmed_wals) = Default::default();
            }
        }
        Ok(is_needed)
    }

    /// A period has passed since all held the same facts. Promise 10 allows an operator for a lost roster that nobody has
    /// replaced. The declaration would end other waits too, so it must not have any of those.
    pub fn give_up_lost_rosters(&mut self, teams: &[meetsync::fact::Scope]) -> Checked {
        let Some(device) = &self.device else { return Ok(()) };
        // For each team that waits, whether it is for a lost roster.
        let waits = Vec::from_iter(teams.iter().filter_map(|team| match device.roster(team) {
            Err(Error::Stale(Staleness::FactAwaited { signer, .. })) => {
                Some(self.observer.may_have_lost_latest(team, signer))
            }
            Err(Error::Stale(Staleness::FactsMissed { .. })) => Some(false),
            _ => None,
        }));
        // The declaration would make it forget the names of unstored revocations too.
        let is_declined =
            |key| matches!(device.is_trusted(key), Err(Error::Stale(Staleness::RevocationDeclined { .. })));
        let lacks_revocations = || self.observer.maybe_doubted.iter().any(is_declined);
        let are_all_lost = !waits.is_empty() && !waits.contains(&false);
        if are_all_lost && !lacks_revocations() && self.too_many_to_name().is_empty() {
            self.event("lost rosters given up", "");
            self.observer.gap.may_be_forgotten();
            self.record.declared_handed_in();
            self.call(Device::declare_handed_in_again)?;
        }
        Ok(())
    }

    /// The revoked keys of a sponsor below which it still waits, if they are more than it can name. Promise 10 allows an
    /// operator for that wait, and for no other.
    pub fn too_many_to_name(&self) -> BTreeSet<Key> {
        let why = self.device.as_ref().and_then(|device| device.status().ok()?.partly_stale);
        // A refusal that names a team is for a lost roster.
        let Some(Staleness::FactAwaited { signer, team: None, .. }) = why else { return BTreeSet::new() };
        let keys = self.env.registry.revoked_keys_of(signer);
        let are_too_many =
            keys.len() > self.settings.caps.named_keys && self.observer.may_await_too_many_below(signer);
        if are_too_many { keys } else { BTreeSet::new() }
    }
}
