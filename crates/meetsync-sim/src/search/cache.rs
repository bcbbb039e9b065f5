//! A cache that all trials share. It changes how long a trial takes, and never its result.

use std::collections::HashMap;
use std::hash::Hash;

use parking_lot::Mutex;

/// It forgets everything when it is full. A climb soon fills it again with what is still in use.
pub struct Cache<K, V> {
    capacity_bytes: u64,
    state: Mutex<(HashMap<K, V>, u64)>,
}

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    pub fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, state: Mutex::default() }
    }

    pub fn get(&self, key: &K) -> Option<V> {
        self.state.lock().0.get(key).cloned()
    }

    pub fn insert(&self, key: K, value: V, bytes: u64) {
        let (entries, used_bytes) = &mut *self.state.lock();
        if *used_bytes + bytes > self.capacity_bytes {
            entries.clear();
            *used_bytes = 0;
        }
        *used_bytes += bytes;
        entries.insert(key, value);
    }

    /// `make` also says how many bytes its value takes. It runs without the lock.
    pub fn get_or_make(&self, key: K, make: impl FnOnce() -> (V, u64)) -> V {
        self.get(&key).unwrap_or_else(|| {
            let (value, bytes) = make();
            self.insert(key, value.clone(), bytes);
            value
        })
    }
}
