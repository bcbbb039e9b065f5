//! The parts of the log that one meeting's peer has filled. A revocation that lies in them is one that the peer holds.

use std::ops::Range;

use parking_lot::Mutex;

use crate::ingest::Delivery;
use crate::store::Position;

/// Other meetings' commits lie between this one's. Revocations cross first, so the first few parts have them.
const MAX_PARTS: usize = 3;

/// A meeting's workers share it.
#[derive(Default)]
pub struct Brought(Mutex<Vec<Range<Position>>>);

impl Brought {
    pub(super) fn add(&self, deliveries: &[Delivery]) {
        let parts = &mut *self.0.lock();
        for stored in deliveries.iter().map(|delivery| &delivery.stored).filter(|it| !it.is_empty()) {
            if let Some(part) = parts.iter_mut().find(|part| part.end == stored.start) {
                part.end = stored.end;
            } else if parts.len() < MAX_PARTS {
                parts.push(stored.clone());
            }
        }
    }

    pub(crate) fn parts(&self) -> Vec<Range<Position>> {
        self.0.lock().clone()
    }
}
