//! A device's work must be in proportion to the bytes that cross. The rates are the same however much a device holds.

use meetsync::platform::work::{self, Work};

use super::{Checked, Observer, ensure};

/// A packed revocation has 72 bytes, and up to nine signatures once it is rebuilt.
const BYTES_PER_SIGNATURE: u64 = 8;
const SIGNATURES_IN_REVOCATION: u64 = 9;
const READS_PER_BYTE: u64 = 4;
/// For what is done once for a stored fact, such as admitting one that was pending, marking a slot or passing a dead enrollment.
const READS_PER_STORED_FACT: u64 = 20;

/// One end of one meeting.
#[derive(Default)]
pub struct WorkBudget {
    pub bytes_received: u64,
    /// Of messages that carry facts. The peer pays for those with its airtime.
    pub bytes_served: u64,
    /// How many revocations its calls have put in force that it was not sent.
    pub from_wal: u64,
    done: Work,
    /// The reads that have been put down to stored facts.
    credited: u64,
}

impl WorkBudget {
    pub fn charge<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let (before, result, after) = (work::so_far(), call(), work::so_far());
        self.done.reads += after.reads - before.reads;
        self.done.signatures += after.signatures - before.signatures;
        result
    }
}

impl Observer {
    pub fn settle(&mut self, budget: &mut WorkBudget) -> Checked {
        let WorkBudget { bytes_received, bytes_served, from_wal, done: Work { reads, signatures }, credited } =
            budget;
        // A meeting first tries again what waits in the write-ahead log.
        let of_wal = SIGNATURES_IN_REVOCATION * *from_wal;
        ensure!(
            Work,
            *signatures <= *bytes_received / BYTES_PER_SIGNATURE + of_wal,
            "it checked {signatures} signatures for {bytes_received} bytes"
        );
        let paid = READS_PER_BYTE * (*bytes_received + *bytes_served + HANDSHAKE_BYTES);
        let unpaid = reads.saturating_sub(paid + *credited);
        (*credited, self.reads_credited) = (*credited + unpaid, self.reads_credited + unpaid);
        ensure!(
            Work,
            unpaid == 0
                || self.reads_credited
                    <= READS_PER_STORED_FACT * (self.model.valid.len() + self.pending.len()) as u64,
            "it made {reads} reads for {bytes_received} bytes received and {bytes_served} served, and holds {} facts",
            self.model.valid.len()
        );
        Ok(())
    }
}

/// What opening a meeting is worth.
const HANDSHAKE_BYTES: u64 = 256;
