//! Which of a device's keys is the later one. A restore can bring back any file, `secret.key` too, and any file can be
//! lost. So the evidence is a line in the very file that would be erased, and an old copy of it is still true.

use std::collections::{HashMap, HashSet};

use meetsync::fact::Key;

/// It follows the key, where OpenSSH does not read.
const START: &str = "\n# ";
const UNUSED: &str = "unused";

/// What became of a key that was put aside.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Note {
    /// Unless the device could tell that it is just the key of a request that became void.
    pub was_in_use: bool,
    /// The keys that the device has made while it held this one, oldest first.
    pub later: Vec<Key>,
}

impl Note {
    /// The key in a file, and its note. An earlier release wrote none.
    pub fn split(file: &[u8]) -> (&[u8], Option<Self>) {
        let Some(at) = file.windows(START.len()).position(|bytes| bytes == START.as_bytes()) else {
            return (file, None);
        };
        let line = String::from_utf8_lossy(&file[at + START.len()..]);
        let later = line.split_whitespace().filter_map(|word| word.parse().ok()).collect();
        (&file[..at], Some(Self { was_in_use: !line.starts_with(UNUSED), later }))
    }

    pub fn to_line(&self) -> String {
        let later: String = self.later.iter().map(|key| format!(" {key}")).collect();
        format!("{START}{}, and followed by{later}\n", if self.was_in_use { "used" } else { UNUSED })
    }

    /// Whether the device went on to another request after `key` and kept this one.
    pub fn outlasted(&self, key: &Key) -> bool {
        self.later.contains(key) && self.later.last() != Some(key)
    }

    /// Whether `key` was made after `old`, whose note this is. The note may be from a backup, and stop short of `key`.
    /// The device's other `notes` then lead on.
    pub fn leads_to(&self, old: &Key, key: &Key, notes: &HashMap<Key, Note>) -> bool {
        let (mut seen, mut to_read) =
            (HashSet::from([old]), Vec::from_iter(notes.get(old).into_iter().chain([self])));
        while let Some(note) = to_read.pop() {
            if note.later.contains(key) {
                return true;
            }
            to_read
                .extend(note.later.iter().filter(|one| seen.insert(*one)).filter_map(|one| notes.get(one)));
        }
        false
    }
}
