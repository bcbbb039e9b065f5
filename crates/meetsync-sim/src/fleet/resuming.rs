//! Kills and boots that aim at the saved agreements.

use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::scope;

use super::Fleet;
use super::events::Event;
use crate::checks::{Checked, Question};
use crate::world::genesis::TEAMS;

/// Every seed of this kind has them all.
pub const EVENTS: &[Event] = &[
    Fleet::kill_now,
    Fleet::kill_now,
    Fleet::kill_at_rest,
    Fleet::kill_at_rest,
    Fleet::kill_in_note,
    Fleet::boot_at_rest,
];

impl Fleet {
    fn kill_now(&mut self) -> Checked {
        let (index, questions) = (self.running()?, self.all_questions());
        self.nodes[index].kill_and_compare(&questions).map(drop)
    }

    fn kill_at_rest(&mut self) -> Checked {
        let (index, questions) = (self.at_rest()?, self.all_questions());
        self.nodes[index].kill_at_rest(&questions)
    }

    fn boot_at_rest(&mut self) -> Checked {
        let index = self.at_rest()?;
        self.nodes[index].boot_at_rest()
    }

    /// Making a note, writing it and removing it are three steps.
    fn kill_in_note(&mut self) -> Checked {
        let (index, steps) = (self.at_rest()?, self.rng.usize(..4));
        let node = &mut self.nodes[index];
        node.event("kill armed in the note", &format!("after {steps}"));
        node.second_disk.iter().for_each(|disk| disk.fail_after(steps, DiskFault::Kill));
        node.maintain(1)
    }

    /// Any node, once all meetings have ended.
    fn at_rest(&mut self) -> Checked<usize> {
        while !self.links.is_empty() {
            self.step_links()?;
        }
        self.running()
    }

    fn all_questions(&self) -> Vec<Question> {
        let keys = self.generator.actors.iter().rev().take(40).map(|actor| Question::Trusted(actor.key()));
        keys.chain(TEAMS.map(scope).map(Question::Roster)).collect()
    }
}
