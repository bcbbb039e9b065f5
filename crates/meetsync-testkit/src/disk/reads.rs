//! Reads that fail or take long, though every byte on the disk is intact.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;

use crate::VirtualClock;

/// A run of reads that go wrong.
pub struct Outage {
    /// How many reads succeed first.
    pub after: usize,
    pub reads: usize,
    /// How long each takes.
    pub delay: Duration,
    /// If `None`, they are only slow.
    pub error: Option<ErrorKind>,
    pub clock: VirtualClock,
}

#[derive(Default)]
pub(super) struct ReadFaults {
    pub outage: Option<Outage>,
    /// Bytes of a file that no read gets, until the faults end.
    pub bad_sector: Option<(String, Range<u64>)>,
    /// A check is reading, and it must see the disk as it is.
    pub are_suspended: bool,
    pub failed: u64,
}

impl ReadFaults {
    /// Counts one read, and delays or fails it if its turn has come.
    pub fn read(&mut self, name: &str, bytes: Range<u64>) -> io::Result<()> {
        if self.are_suspended {
            return Ok(());
        }
        let overlaps = |bad: &Range<u64>| bad.start < bytes.end && bytes.start < bad.end;
        let is_bad = self.bad_sector.as_ref().is_some_and(|(file, bad)| file == name && overlaps(bad));
        let error = self.outage.as_mut().and_then(Outage::read).or(is_bad.then_some(ErrorKind::Other));
        self.failed += u64::from(error.is_some());
        error.map_or(Ok(()), |kind| Err(io::Error::new(kind, "a simulated failed read")))
    }
}

impl Outage {
    fn read(&mut self) -> Option<ErrorKind> {
        if self.after > 0 {
            self.after -= 1;
            return None;
        }
        self.reads = self.reads.checked_sub(1)?;
        self.clock.stall(self.delay);
        self.error
    }
}
