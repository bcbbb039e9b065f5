//! Finds the leaver's [key histories](earlier_keys) that a successor has yet to copy. A history can arrive after the
//! enrollment to which it belongs was taken over.

use std::collections::HashMap;

use itertools::Itertools;

use super::chains::Chains;
use crate::device::workflows::earlier_keys;
use crate::device::{Device, Error};
use crate::fact::key_history::KeyHistory;
use crate::fact::{Fact, Key, Role};
use crate::store::Subtree;
use crate::trust::Trust;

impl Device {
    /// The keys that were taken over from `leaver` without the key histories that the leaver signed for them.
    #[doc(hidden)]
    pub fn taken_over_without_key_history(&self, leaver: &Key) -> Result<Vec<Key>, Error> {
        let trust = self.trust()?;
        let chains = trust.live_grants(leaver)?.iter().map(|grant| grant.subtree()).unique().collect_vec();
        let (mut by_successor, mut found) = (HashMap::new(), Vec::new());
        for (key, word) in first_words(&trust, &chains)? {
            let mut grants = trust.live_grants(&key)?.into_iter();
            if trust.is_revoked(&key)?
                || !grants.any(|grant| grant.chain.last() == Some(leaver) && grant.role != Role::Subkey)
            {
                continue;
            }
            let handed =
                Chains::of(&trust, &key)?.handed(&trust)?.into_iter().map(|grants| grants[0].chain.clone());
            let successors = handed.filter(|chain| !chain.contains(leaver)).collect_vec();
            for chain in &successors {
                if !by_successor.contains_key(chain) {
                    by_successor.insert(chain.clone(), first_words(&trust, std::slice::from_ref(chain))?);
                }
            }
            if !successors.is_empty()
                && successors.iter().all(|chain| !by_successor[chain].contains_key(&key))
                && earlier_keys::is_true(&trust, &word)
            {
                found.push(key);
            }
        }
        Ok(found)
    }
}

/// For each key, the first key history to have arrived under any of `chains`. That is the one that is copied.
fn first_words(trust: &Trust, chains: &[Subtree]) -> Result<HashMap<Key, Fact>, Error> {
    let (mut found, mut words) = (Vec::new(), HashMap::new());
    for (chain, kind) in chains.iter().cartesian_product(KeyHistory::KINDS) {
        trust.view().facts_of_kind(chain, kind)?.process_results(|facts| found.extend(facts))?;
    }
    for (_, fact) in found.into_iter().sorted_by_key(|(at, _)| *at) {
        if let Some(key) = earlier_keys::new_key_in(fact.body()) {
            words.entry(key).or_insert(fact);
        }
    }
    Ok(words)
}
