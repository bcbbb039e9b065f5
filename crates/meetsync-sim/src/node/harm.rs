//! What is done to a node's store behind its back.

use std::time::Duration;

use super::Node;
use crate::machine::{Failure, Image, Injury, pick};

impl Node {
    pub fn back_up(&mut self) {
        self.event("backup", "");
        self.backups.push((self.disk.image(), self.observer.promised()));
    }

    pub fn injure(&mut self, injury: Injury) {
        if injury.needs_stop() || self.dice.bool() {
            self.stop(Failure::PowerLoss);
        }
        let before = self.disk.image();
        let (backup, promised_then) = pick(&mut self.dice, &self.backups);
        if let Some(place) = injury.inflict(&self.disk, backup, &mut self.dice) {
            self.event("injury", &format!("{injury:?}, {place}"));
            self.observer.injured(injury, self.stage.notary.destroyed(&before, &self.disk.image()));
            let since = &self.observer.promised() - promised_then;
            match injury {
                Injury::OldDisk => self.observer.doomed.extend(since),
                Injury::OldFile if place.starts_with("head") => {
                    self.observer
                        .exposed
                        .extend(since.into_iter().chain(self.stage.notary.destroyed(&before, backup).facts));
                }
                _ => {}
            }
            self.is_injured = true;
        }
    }

    /// What it wrote after an injury is lost too, if it rests on a record that the injury destroyed.
    pub(super) fn doom_orphans(&mut self) {
        if !self.observer.doomed_anchors.is_empty() {
            let orphans = self.stage.notary.orphans(&self.disk.image(), &self.observer.doomed_anchors);
            self.observer.doomed.extend(orphans.facts);
            self.observer.doomed_anchors.extend(orphans.anchors);
        }
    }

    /// Maintenance must find that after the next start, or within the hour.
    pub fn injure_second_copy(&mut self, injury: Injury) {
        if injury.needs_stop() {
            self.stop(Failure::PowerLoss);
        }
        let Some(disk) = &self.second_disk else { return };
        if let Some(place) = injury.inflict(disk, &Image::new(), &mut self.dice) {
            self.event("injury to the second copy", &format!("{injury:?}, {place}"));
            (self.has_damaged_copy, self.copy_is_due) =
                (true, self.stage.time.now() + Duration::from_secs(3601));
            self.observer.doubt_second_copy();
        }
    }

    pub fn wipe(&mut self) {
        self.stop(Failure::Kill);
        self.event("wipe", "");
        self.disk.restore(Image::new());
        self.observer.replace_store(None);
        self.is_injured = false;
    }
}
