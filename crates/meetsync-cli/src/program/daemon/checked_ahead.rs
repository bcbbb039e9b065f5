//! Fact files that a client has had checked while the one before was being committed. Nothing depends on them: a file
//! that is not here is checked when it is added.

use std::collections::VecDeque;

use meetsync_admin::CheckedFacts;
use meetsync_admin::bundle::{PartHash, part_hash};
use parking_lot::Mutex;

/// The one that is about to be added, and the next.
const MAX_FILES: usize = 2;

#[derive(Default)]
pub struct CheckedAhead(Mutex<VecDeque<(PartHash, CheckedFacts)>>);

impl CheckedAhead {
    pub fn keep(&self, file: &[u8], checked: CheckedFacts) {
        let (hash, mut files) = (part_hash(file), self.0.lock());
        files.truncate(MAX_FILES - 1);
        files.push_front((hash, checked));
    }

    pub fn take(&self, file: &[u8]) -> Option<CheckedFacts> {
        let (hash, mut files) = (part_hash(file), self.0.lock());
        let place = files.iter().position(|(kept, _)| *kept == hash)?;
        files.remove(place).map(|(_, checked)| checked)
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
