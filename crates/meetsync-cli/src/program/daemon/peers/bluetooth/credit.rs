//! Flow control over GATT, which has none of its own.

use super::{Error, Result};

const WINDOW_BYTES: usize = 8192;
const UNIT_BYTES: usize = 64;
/// Owing this much, a side sends a packet even if it has no data for it.
const DUE_AT_BYTES: usize = 2048;

/// All in bytes of data.
pub struct Credit {
    own: usize,
    peers: usize,
    owed: usize,
}

impl Default for Credit {
    fn default() -> Self {
        Self { own: WINDOW_BYTES, peers: WINDOW_BYTES, owed: 0 }
    }
}

impl Credit {
    pub fn room(&self) -> usize {
        self.own
    }

    pub fn is_due(&self) -> bool {
        self.owed >= DUE_AT_BYTES
    }

    /// Notes a packet with `len` bytes, for which there is room, and gives its first byte.
    pub fn send(&mut self, len: usize) -> u8 {
        let units = self.owed / UNIT_BYTES;
        self.own -= len;
        self.owed -= units * UNIT_BYTES;
        self.peers += units * UNIT_BYTES;
        units as u8
    }

    pub fn receive(&mut self, granted: u8, len: usize) -> Result<()> {
        // Whatever the peer grants, no more than a window may queue in BlueZ.
        self.own = WINDOW_BYTES.min(self.own + usize::from(granted) * UNIT_BYTES);
        self.peers = self.peers.checked_sub(len).ok_or(Error::Overrun)?;
        Ok(())
    }

    pub fn handed_over(&mut self, len: usize) {
        self.owed += len;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credit_comes_back_in_whole_units_for_what_was_handed_over() {
        let (mut sender, mut receiver) = (Credit::default(), Credit::default());
        receiver.receive(sender.send(2100), 2100).unwrap();
        assert!(!receiver.is_due());
        receiver.handed_over(2100);
        assert!(receiver.is_due());
        sender.receive(receiver.send(0), 0).unwrap();
        assert_eq!((sender.room(), receiver.is_due()), (WINDOW_BYTES - 2100 % 64, false));
    }

    #[test]
    fn a_peer_can_neither_overrun_its_credit_nor_widen_the_window() {
        let mut credit = Credit::default();
        credit.receive(255, WINDOW_BYTES).unwrap();
        assert_eq!(credit.room(), WINDOW_BYTES);
        assert!(credit.receive(0, 1).is_err());
    }
}
