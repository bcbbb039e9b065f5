//! What is done to a node's store behind its back.

use super::Node;
use crate::checks::Witness;
use crate::machine::{Failure, Image, Injury, pick};

impl Node {
    pub fn back_up(&mut self) {
        self.event("backup", "");
        self.backups.push((self.disk.image(), self.witness.promised()));
    }

    pub fn injure(&mut self, injury: Injury) {
        if injury.needs_stop() || self.dice.bool() {
            self.stop(Failure::PowerLoss);
        }
        let before = self.disk.image();
        let (backup, promised_then) = pick(&mut self.dice, &self.backups);
        if let Some(place) = injury.inflict(&self.disk, backup, &mut self.dice) {
            self.event("injury", &format!("{injury:?}, {place}"));
            self.witness.injured(injury, self.stage.notary.destroyed(&before, &self.disk.image()));
            let since = &self.witness.promised() - promised_then;
            match injury {
                Injury::OldDisk => self.witness.doomed.extend(since),
                Injury::OldFile if place.starts_with("head") => {
                    self.witness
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
        self.adopt(Witness::new(false), false);
    }

    /// Takes on the promises of another store.
    pub fn adopt(&mut self, mut witness: Witness, is_injured: bool) {
        (witness.changes, witness.losses) = (self.witness.changes + 1, self.witness.losses + 1);
        witness.read_through_next();
        (self.witness, self.is_injured) = (witness, is_injured);
    }
}
