//! Reads that fail or take long. They excuse a call that fails, and nothing else.

use std::io::ErrorKind;
use std::time::Duration;

use meetsync::Device;
use meetsync_testkit::disk::Outage;

use super::Fleet;
use crate::checks::Checked;
use crate::machine::{Corruption, pick, up_to_bits};

impl Fleet {
    pub(super) fn fail_reads(&mut self) -> Checked {
        let index = self.rng.usize(..self.nodes.len());
        self.fail_reads_on(index);
        Ok(())
    }

    /// Jobs are a small part of all reads, so this aims at them. Half the time there is damage to repair.
    pub(super) fn fail_reads_in_a_job(&mut self) -> Checked {
        let index = self.running()?;
        if self.rng.bool() {
            self.nodes[index]
                .corrupt(*pick(&mut self.rng, &[Corruption::FlippedBit, Corruption::MissingFile]));
            self.nodes[index].start(Device::open)?;
        } else {
            self.nodes[index].add(&self.generator.anything())?;
        }
        self.fail_reads_on(index);
        self.nodes[index].maintain(3)
    }

    pub(super) fn slow_reads(&mut self) -> Checked {
        let (index, delay) = (self.rng.usize(..self.nodes.len()), self.any_delay());
        self.disturb_reads(index, delay, None);
        Ok(())
    }

    pub(super) fn spoil_any_sector(&mut self) -> Checked {
        let index = self.rng.usize(..self.nodes.len());
        let node = &mut self.nodes[index];
        if let Some(place) = node.disk.spoil_any_sector(&mut self.rng) {
            node.note_bad_sector(&place);
        }
        Ok(())
    }

    fn fail_reads_on(&mut self, index: usize) {
        let (delay, error) = match self.rng.bool() {
            true => (self.any_delay(), ErrorKind::TimedOut),
            false => (Duration::ZERO, ErrorKind::Other),
        };
        self.disturb_reads(index, delay, Some(error));
    }

    /// Up to half a minute.
    fn any_delay(&mut self) -> Duration {
        Duration::from_millis(up_to_bits(&mut self.rng, 15) as u64)
    }

    fn disturb_reads(&mut self, index: usize, delay: Duration, error: Option<ErrorKind>) {
        let (after, reads) = (up_to_bits(&mut self.rng, 8) - 1, up_to_bits(&mut self.rng, 6));
        let node = &self.nodes[index];
        node.event("reads disturbed", &format!("{reads} after {after}, taking {delay:?}, with {error:?}"));
        node.disk.disturb_reads(Outage { after, reads, delay, error, clock: self.env.time.clone() });
    }
}
