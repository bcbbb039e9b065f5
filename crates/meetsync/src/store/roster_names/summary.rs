//! What the second folder's file says about its names of rosters: how many there are, and who was checked against them.

use serde::{Deserialize, Serialize};

use crate::fact::NetworkId;
use crate::store::StoreId;
use crate::store::files::{self, CHECKSUM_BYTES};
use crate::store::head::Head;

pub(super) const FRAMES_AT: u64 = 128;
/// A **fold**, which rewrites the file as one frame, is due when the file has doubled, and has also grown by this much.
const SLACK_BYTES: u64 = 256 << 10;
/// Only a file that cannot be folded grows so far.
pub(super) const MAX_BYTES: u64 = 64 << 20;
/// These stand in place of a store's id.
const UNKNOWN_STORE: StoreId = StoreId::MAX;
const UNPROVEN_STORE: StoreId = StoreId::MAX - 1;

/// The check against the names that a store is due, from the mildest to the strictest. In each, the store awaits the named
/// rosters that it lacks. They differ in whether a missing name opens the gap.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(in crate::store) enum Check {
    Done,
    /// The file has described this store, and nothing shows a loss. No gap opens.
    NamesOnly,
    /// The file no longer says which store it has described. A store that needs no confirming stands in for it.
    UnlessConfirmed,
    /// The file has described another store.
    AfterReplacing,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::store) struct Summary {
    pub(super) network: NetworkId,
    /// The store that was last checked against the names. Any other has taken its place, and may lack what it held.
    pub(super) checked_store: StoreId,
    /// The device has held some roster that no frame names.
    pub has_hole: bool,
    /// Where the frames end, and where they ended after the last fold.
    pub(super) end: u64,
    pub(super) folded_end: u64,
    /// False if release 0.3.0 has written it, which gives up a lost roster after a period.
    pub(super) awaits_for_good: bool,
}

impl Summary {
    /// That of a file without names, against which `store` needs no check.
    pub(super) fn blank(network: NetworkId, store: StoreId) -> Self {
        let (end, folded_end) = (FRAMES_AT, FRAMES_AT);
        Self { network, checked_store: store, has_hole: false, end, folded_end, awaits_for_good: true }
    }

    /// Has `store` await again the rosters that an earlier release has given up.
    pub(super) fn upgrade(&mut self, store: StoreId) {
        if !std::mem::replace(&mut self.awaits_for_good, true) {
            self.demand(store, Check::NamesOnly);
        }
    }

    pub fn check(&self, store: StoreId) -> Check {
        match self.checked_store {
            checked if checked == store => Check::Done,
            UNPROVEN_STORE => Check::NamesOnly,
            UNKNOWN_STORE => Check::UnlessConfirmed,
            _ => Check::AfterReplacing,
        }
    }

    /// Makes `store` due for that check, unless it is due for a stricter one.
    pub(super) fn demand(&mut self, store: StoreId, check: Check) {
        if check > self.check(store) {
            self.checked_store = match check {
                Check::Done => store,
                Check::NamesOnly => UNPROVEN_STORE,
                Check::UnlessConfirmed => UNKNOWN_STORE,
                Check::AfterReplacing => !store,
            };
        }
    }

    pub fn has_doubled(&self) -> bool {
        self.end > 2 * self.folded_end + SLACK_BYTES
    }

    /// All that lies before the frames.
    pub(super) fn behind(&self, head: Option<Head>) -> Vec<u8> {
        let mut bytes = head.map_or(vec![0; Head::BYTES], Head::to_acknowledgement);
        bytes.extend(postcard::to_stdvec(self).expect("a summary always has an encoding"));
        bytes.resize(FRAMES_AT as usize - CHECKSUM_BYTES, 0);
        files::append_checksum(Self::salt(&bytes), &mut bytes, 0);
        bytes
    }

    /// The head's own checksum. A CRC over bytes that end in their own CRC is the same whatever they are, so without this
    /// salt a summary would fit every intact head.
    fn salt(start: &[u8]) -> u64 {
        start[..Head::BYTES].last_chunk().map_or(0, |checksum| u32::from_le_bytes(*checksum).into())
    }

    pub(super) fn read(file: &[u8]) -> Option<Self> {
        let start = file.get(..FRAMES_AT as usize)?;
        let start = files::strip_checksum(Self::salt(start), start)?;
        postcard::from_bytes(&start[Head::BYTES..])
            .ok()
            .filter(|it: &Self| (FRAMES_AT..=MAX_BYTES).contains(&it.end) && it.folded_end <= MAX_BYTES)
    }
}
