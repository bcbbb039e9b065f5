//! Holds a yes against every revocation that the device ever held, and not only those that it holds now.
//!
//! `RevocationKept` fails a seed as soon as one that is due in the second copy is forgotten. The yeses that are left
//! are known issues, and are counted.

use meetsync::fact::Key;

use super::Node;
use crate::checks::Question;

/// The device has no second copy, or that was damaged.
pub const YES_AFTER_EVERY_COPY: &str = "yes for a key whose revocation was lost with every copy";
/// The store was lost before maintenance had copied a revocation that no call had acknowledged.
pub const YES_BEFORE_COPYING: &str = "yes for a key whose revocation was lost before it was copied";

impl Node {
    /// The device has just answered `question`, and rightly for the facts that it holds.
    pub(super) fn hold_against_its_past(&self, question: &Question) {
        let (Question::Trusted(key), model) = (question, &self.observer.model) else { return };
        let has_fallen = |chain: Vec<Key>| chain.iter().any(|key| self.ever_revoked.contains(key));
        if model.is_trusted(*key) && model.live_grants(*key).all(|grant| has_fallen(grant.chain_to(*key))) {
            let has_sound_copy = self.second_disk.is_some() && !self.was_copy_ever_damaged;
            let what = if has_sound_copy { YES_BEFORE_COPYING } else { YES_AFTER_EVERY_COPY };
            self.event(what, &format!("{key:?}"));
        }
    }
}
