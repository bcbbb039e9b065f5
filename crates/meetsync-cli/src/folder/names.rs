//! Nicknames for keys. They are this device's own notes: nothing signs them, and they are not synced.

use std::collections::BTreeMap;

use meetsync::RequestReview;
use meetsync::fact::Key;
use meetsync::ticket::Nickname;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names(pub BTreeMap<Nickname, Key>);

impl Names {
    pub fn of(&self, key: &Key) -> Option<&Nickname> {
        self.0.iter().find(|(_, named)| *named == key).map(|(name, _)| name)
    }

    /// The key by which the device of a request is known here: the latest that has a nickname, or else its old key.
    pub fn holder(&self, review: &RequestReview) -> Option<Key> {
        review
            .earlier
            .iter()
            .copied()
            .find(|key| self.of(key).is_some())
            .filter(|_| review.inherits)
            .or(review.old)
    }

    /// Gives `key` this nickname. The key loses any other name, and the name is taken from any other key.
    pub fn give(&mut self, name: Nickname, key: Key) {
        self.0.retain(|_, named| *named != key);
        self.0.insert(name, key);
    }

    /// For showing only: calls the device's own key `self`, unless it has a nickname.
    pub fn with_own(mut self, key: Key) -> Self {
        if self.of(&key).is_none() {
            self.0.insert(Nickname::own(), key);
        }
        self
    }

    /// A key as people see it. The digits stay, since two devices may use one name for different keys.
    pub fn label(&self, key: &Key) -> String {
        self.of(key).map_or_else(|| format!("{key:.8}"), |name| format!("{name} ({key:.8})"))
    }

    /// As [`Self::label`], with all the digits.
    pub fn full_label(&self, key: &Key) -> String {
        self.of(key).map_or_else(|| key.to_string(), |name| format!("{key} ({name})"))
    }
}
