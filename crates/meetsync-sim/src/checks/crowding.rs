//! What a list of subtrees may come to when it outgrows its cap.

use itertools::Itertools;
use meetsync::fact::Key;

use super::Observer;

/// The subtrees that may stand in for `entries` that are more than `cap`: those in which two of them meet.
pub fn crowds(entries: &[Vec<Key>], cap: usize) -> Vec<Vec<Key>> {
    if entries.len() <= cap {
        return Vec::new();
    }
    let shared = |(a, b): (&Vec<Key>, &Vec<Key>)| {
        a.iter().zip(b).take_while(|(a, b)| a == b).map(|(a, _)| *a).collect()
    };
    entries.iter().sorted().tuple_windows().map(shared).unique().collect()
}

/// The distinct `entries`, and their crowds.
pub fn with_crowds(entries: Vec<Vec<Key>>, cap: usize) -> Vec<Vec<Key>> {
    let entries = entries.into_iter().unique().collect_vec();
    [crowds(&entries, cap), entries].concat()
}

impl Observer {
    /// Whether it holds a revoked key with more enrollments than one commit marks. It is no witness until all are.
    pub fn may_lack_marks(&self) -> bool {
        self.model.revoked.iter().any(|key| self.model.grants_of(*key).count() > self.caps.marks_per_commit)
    }
}
