//! What a device has come to hold, and when, as its feed tells it.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meetsync::fact::FactId;
use parking_lot::{Condvar, Mutex};

use crate::bench::phone::Phone;

/// A fact that a device has acknowledged shows in its feed at once, so this is only for a very busy machine.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Feed {
    seen: Mutex<Seen>,
    grew: Condvar,
}

#[derive(Default)]
struct Seen {
    order: Vec<FactId>,
    at: HashMap<FactId, Instant>,
}

impl Feed {
    /// On a thread that does nothing else, and ends when the device does.
    pub fn follow(phone: &Phone) -> Result<Arc<Self>> {
        let (feed, mut client) = (Arc::new(Self::default()), phone.client.clone());
        let (shared, mut cursor) = (feed.clone(), client.status()?.device.cursor);
        thread::spawn(move || {
            while let Ok(page) = client.arrivals(cursor, PATIENCE) {
                let (at, mut seen) = (Instant::now(), shared.seen.lock());
                seen.at.extend(page.ids.iter().map(|id| (*id, at)));
                seen.order.extend(page.ids);
                cursor = page.next;
                shared.grew.notify_all();
            }
        });
        Ok(feed)
    }

    /// All but the first `count` facts.
    pub fn after(&self, count: usize) -> Vec<FactId> {
        self.seen.lock().order[count..].to_vec()
    }

    /// When the last of `facts` came. It is an error if one never does.
    pub fn last_of(&self, facts: impl IntoIterator<Item = FactId>) -> Result<Option<Instant>> {
        let (mut seen, mut last) = (self.seen.lock(), None);
        for fact in facts {
            self.grew.wait_while_for(&mut seen, |seen| !seen.at.contains_key(&fact), PATIENCE);
            ensure!(seen.at.contains_key(&fact), "a meeting was complete, but a device lacks {fact}");
            last = last.max(seen.at.get(&fact).copied());
        }
        Ok(last)
    }
}
