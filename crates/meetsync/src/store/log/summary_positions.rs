//! Remembers where each key's signer summary is in the log. Packing a roster needs that for every member, and the index
//! takes several reads to find it.

use hashbrown::HashMap;
use parking_lot::RwLock;

use super::Position;
use crate::fact::Key;

/// What fits in 2.5 MB. Teams take turns at random, so a cache of fewer than all members would mostly miss.
const MAX_KEYS: usize = 56 << 10;

fn position(&[a, b, c, d, e]: &[u8; 5]) -> Position {
    Position::from_le_bytes([a, b, c, d, e, 0, 0, 0])
}

#[derive(Default)]
pub struct SummaryPositions(RwLock<HashMap<Key, [u8; 5]>>);

impl SummaryPositions {
    pub fn of(&self, keys: &[Key]) -> Vec<Option<Position>> {
        let known = self.0.read();
        keys.iter().map(|key| known.get(key).map(position)).collect()
    }

    pub fn extend(&self, summaries: impl IntoIterator<Item = (Key, Position)>) {
        // Each roster that is read reports its members, who are nearly always known. Taking the lock to write them again
        // would make the threads of an import wait for each other.
        let (mut known, mut summaries) = (None, summaries.into_iter().peekable());
        if summaries.peek().is_some() {
            let known = self.0.read();
            while summaries.next_if(|(key, summary)| known.get(key).map(position) == Some(*summary)).is_some()
            {
            }
        }
        for (key, summary) in summaries {
            let known = known.get_or_insert_with(|| self.0.write());
            if known.len() >= MAX_KEYS {
                known.clear();
            }
            if let [low @ .., 0, 0, 0] = summary.to_le_bytes() {
                known.insert(key, low);
            }
        }
    }

    pub fn clear(&self) {
        *self.0.write() = HashMap::new();
    }
}
