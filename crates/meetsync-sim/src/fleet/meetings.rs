//! Starting meetings, and running all that are open side by side.

use std::time::Duration;

use super::Fleet;
use crate::checks::Checked;
use crate::link::liar::Lie;
use crate::link::{Link, LinkFaults};
use crate::machine::{pick, up_to_bits};

const MAX_OPEN_LINKS: usize = 5;

impl Fleet {
    pub(super) fn meet(&mut self) -> Checked {
        self.meet_anyone(LinkFaults::default())
    }

    pub(super) fn meet_on_bad_link(&mut self) -> Checked {
        let most = if self.has_bulk { 600_000 } else { 6000 };
        let after = self.rng.usize(..most);
        let silence = Duration::from_secs(up_to_bits(&mut self.rng, 7) as u64);
        let faults = match self.rng.u8(..6) {
            0 => LinkFaults { stall: Some((after / 2, silence)), ..LinkFaults::default() },
            1 => LinkFaults { dribbles: true, ..LinkFaults::default() },
            _ => LinkFaults { cut_after_bytes: Some(after), ..LinkFaults::default() },
        };
        self.meet_anyone(faults)
    }

    pub(super) fn meet_liar(&mut self) -> Checked {
        let lie = *pick(&mut self.rng, &Lie::ALL);
        let mut material = Vec::new();
        if matches!(lie, Lie::Plant | Lie::Pry | Lie::Endless | Lie::Repeat) {
            material.extend(self.generator.anything().iter().map(|fact| fact.bytes().to_vec()));
            material.extend((0..6).map(|_| pick(&mut self.rng, &self.generator.facts).bytes().to_vec()));
            material.extend([self.generator.forgery(), self.generator.forgery()]);
        }
        self.meet_anyone(LinkFaults { lie, material, ..LinkFaults::default() })
    }

    pub(super) fn replay(&mut self) -> Checked {
        if self.recordings.is_empty() {
            return Ok(());
        }
        pick(&mut self.rng, &self.recordings).play(&mut self.nodes)
    }

    fn meet_anyone(&mut self, faults: LinkFaults) -> Checked {
        let pair = [self.running()?, self.running()?];
        self.start_meeting(pair, faults)
    }

    pub(super) fn start_meeting(&mut self, pair: [usize; 2], faults: LinkFaults) -> Checked {
        if pair[0] != pair[1] && self.links.len() < MAX_OPEN_LINKS {
            let link = self.connect(pair, faults)?;
            self.links.extend(link);
        }
        Ok(())
    }

    pub(super) fn connect(&mut self, pair: [usize; 2], faults: LinkFaults) -> Checked<Option<Link>> {
        Link::open(&mut self.nodes, pair, faults, &self.env, self.rng.fork())
    }

    /// VirtualClock jumps ahead only when every link is waiting, so that none is starved by another.
    pub(super) fn step_links(&mut self) -> Checked {
        let mut moved = self.links.is_empty();
        for link in &mut self.links {
            moved |= link.step(&mut self.nodes)?;
        }
        for link in self.links.extract_if(.., |link| !link.is_open()) {
            self.recordings.extend(link.recordings());
        }
        self.pass_step(moved);
        Ok(())
    }

    pub(super) fn pass_step(&mut self, moved: bool) {
        self.env.time.advance(Duration::from_millis(if moved { self.rng.u64(..20) } else { 1000 }));
    }
}
