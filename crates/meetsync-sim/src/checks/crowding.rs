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
    /// Whether it may rightly not vouch for everything, although it is confirmed.
    pub fn may_not_vouch(&self) -> bool {
        self.maybe_unmarked().next().is_some() || self.may_have_alarm || self.trusts_declined()
    }

    pub(super) fn trusts_declined(&self) -> bool {
        self.maybe_doubted.iter().any(|key| self.model.is_trusted(*key))
    }

    /// The revoked keys with more enrollments than one commit gives markers to.
    pub fn maybe_unmarked(&self) -> impl Iterator<Item = Key> {
        let is_crowded = |key: &Key| self.model.grants_of(*key).count() > self.caps.markers_per_commit;
        self.model.revoked.iter().copied().filter(is_crowded)
    }

    /// The subtrees of revoked keys for which its sums may be behind, until maintenance has run.
    pub fn maybe_in_backlog(&self) -> Vec<Vec<Key>> {
        const SPANS_EACH: usize = 4;
        let of_key = |key: &Key| self.model.grants_of(*key).map(|grant| grant.chain_to(*key)).collect_vec();
        let cut_off = self.model.revoked.iter().flat_map(of_key).collect_vec();
        let is_crowded = SPANS_EACH * cut_off.len() > self.caps.retiring_spans;
        if is_crowded { cut_off } else { self.maybe_unmarked().flat_map(|key| of_key(&key)).collect() }
    }

    /// The keys that it still trusts although it has declined their revocations, unless an alarm stands for those.
    pub fn surely_declined(&self) -> Vec<Key> {
        let is_sure = |key: &Key| !self.may_have_alarm && self.model.is_trusted(*key);
        self.doubted.iter().copied().filter(is_sure).collect()
    }
}
