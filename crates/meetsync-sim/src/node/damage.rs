//! What is done to a node's store behind its back.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::{DiskFault, Image};

use super::Node;
use super::wal::is_wal;
use crate::machine::log::segment_named;
use crate::machine::{Corruption, Target, pick};
use crate::world::Destroyed;

impl Node {
    pub fn back_up(&mut self) {
        self.event("backup", "");
        self.backups.push((self.disk.image(), self.observer.promised_of_copy()));
        self.second_backup = self.second_disk.as_ref().map(FaultyDisk::image).unwrap_or_default();
    }

    pub fn corrupt(&mut self, corruption: Corruption) {
        self.corrupt_in(corruption, Target::Anywhere);
    }

    pub fn corrupt_in(&mut self, corruption: Corruption, target: Target) {
        if corruption.needs_stop() || self.rng.bool() {
            self.stop(DiskFault::PowerLoss);
        }
        let images = self.images();
        let before = &images[0];
        let (backup, promised_then) = pick(&mut self.rng, &self.backups).clone();
        if let Some(place) = corruption.apply(target, &self.disk, &backup, &mut self.rng) {
            self.event("corruption", &format!("{corruption:?}, {place}"));
            self.note_corruption(corruption, self.env.registry.destroyed(before, &self.disk.image()));
            self.observer.note_harm_to(if corruption == Corruption::OldDisk { "every file" } else { &place });
            self.harmed_wals[0] |= is_wal(&place) || corruption == Corruption::OldDisk;
            self.note_losses_in_wal(&images, Some(corruption));
            let since = &self.observer.promised() - &promised_then;
            match corruption {
                Corruption::OldDisk => self.observer.may_be_lost.extend(since),
                Corruption::OldFile if place.starts_with("head") => {
                    self.observer
                        .exposed
                        .extend(since.into_iter().chain(self.env.registry.destroyed(before, &backup).facts));
                }
                _ => {}
            }
        }
    }

    /// Tells both judges of what has been done to its disk.
    pub fn note_corruption(&mut self, corruption: Corruption, destroyed: Destroyed) {
        self.observer.corrupted(corruption, destroyed);
        self.record.harmed(corruption.into());
        self.is_corrupted = true;
    }

    /// What it wrote after a corruption is lost too, if it rests on a record that the corruption destroyed.
    pub(super) fn excuse_unattached(&mut self) {
        if !self.observer.lost_anchors.is_empty() {
            let unattached = self.env.registry.unattached(&self.disk.image(), &self.observer.lost_anchors);
            self.observer.may_be_lost.extend(&unattached.facts);
            self.observer.unattached.extend(unattached.facts);
            self.observer.lost_anchors.extend(unattached.anchors);
        }
    }

    /// Whether `fact`, which has just arrived, was in its log before that: as a packed record that had lost its signer
    /// summaries.
    pub fn has_taken_back(&self, fact: &Fact) -> bool {
        let may_be_packed =
            fact.as_roster().is_some() || fact.as_enrollment().is_some_and(|body| body.role == Role::Subkey);
        let image = self.disk.image();
        let log = image.iter().filter(|(name, _)| segment_named(name).is_some());
        let records = log.flat_map(|(_, bytes)| self.env.registry.spot(bytes)).filter(|it| it == fact);
        may_be_packed && self.observer.losses > 0 && records.count() > 1
    }

    /// `place` is a file's name, the word `at`, and an offset.
    pub fn note_bad_sector(&mut self, place: &str) {
        let (name, at) = place.split_once(" at ").expect("it is a place");
        let at = at.parse().expect("it is an offset");
        self.has_had_bad_sector |=
            ["index-", "cards-", "facts-", "manifest"].iter().any(|it| place.starts_with(it));
        self.bad_sectors.push((name.into(), at));
        if is_wal(place) {
            self.harmed_wals[0] = true;
            self.note_losses_in_wal(&self.images(), None);
        }
        self.event("bad sector", place);
    }

    /// A block of the log that stays unreadable is set aside, and the records in it are lost until it is back.
    pub(super) fn excuse_bad_sectors(&mut self) {
        const BLOCK_BYTES: usize = 4096;
        let mut in_log = self.bad_sectors.iter().filter(|(name, _)| segment_named(name).is_some()).peekable();
        if in_log.peek().is_some() && self.disk.open("bad-sectors").is_ok() {
            let before = self.disk.image();
            let mut after = before.clone();
            for (name, at) in in_log {
                after
                    .get_mut(name)
                    .and_then(|file| file.chunks_mut(BLOCK_BYTES).nth(at / BLOCK_BYTES))
                    .into_iter()
                    .for_each(|block| block.fill(0));
            }
            self.observer.set_aside.extend(self.env.registry.destroyed(&before, &after).facts);
        }
    }

    pub fn corrupt_second_copy(&mut self, corruption: Corruption) {
        self.corrupt_second_disk(corruption, Target::Anywhere);
    }

    /// Maintenance must find that after the next start, or within the hour.
    pub fn corrupt_second_disk(&mut self, corruption: Corruption, target: Target) {
        if corruption.needs_stop() {
            self.stop(DiskFault::PowerLoss);
        }
        let (Some(disk), images) = (&self.second_disk, self.images()) else { return };
        if let Some(place) = corruption.apply(target, disk, &self.second_backup, &mut self.rng) {
            self.event("corruption to the second copy", &format!("{corruption:?}, {place}"));
            (self.has_damaged_copy, self.copy_is_due) =
                (true, self.env.time.now() + Duration::from_secs(3601));
            self.was_copy_ever_damaged = true;
            self.record.second_disk_harmed(corruption.into());
            self.harmed_wals[1] |= is_wal(&place);
            self.observer.lost_list.note_harm_to(&place);
            self.observer.gap.may_lack_unnamed |= place.starts_with("awaited") || place.starts_with("gap");
            self.observer.gap.has_lost_names |= place.starts_with("acknowledged");
            self.note_losses_in_wal(&images, Some(corruption));
            self.observer.doubt_second_copy();
            // Both disks are damaged then.
            self.observer.may_be_lost.extend(self.outside_store.drain(..));
        }
    }

    pub fn wipe(&mut self) {
        self.stop(DiskFault::Kill);
        self.event("wipe", "");
        self.disk.restore(Image::new());
        if self.second_disk.is_some() {
            let may_lack_names = self.has_damaged_copy || self.settings.caps != meetsync::Caps::default();
            self.observer.may_await_forgotten(may_lack_names);
        } else {
            self.observer.lost_list.wiped();
        }
        self.observer.replace_store(None);
        self.record.wiped();
        self.is_corrupted = false;
    }
}
