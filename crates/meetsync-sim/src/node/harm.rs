//! What is done to a node's store behind its back.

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
                        .extend(since.into_iter().chain(self.stage.notary.destroyed(&before, backup)));
                }
                _ => {}
            }
            self.is_injured = true;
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
