//! Holds a yes against every revocation that the device ever held, and not only those that it holds now.
//!
//! Such a yes fails the seed, unless every copy may have been lost. No device can tell that, so those are only counted.

use meetsync::fact::Key;

use super::Node;
use crate::checks::{Checked, Question, ensure};

/// The device has no second copy, or that was damaged.
pub const YES_AFTER_EVERY_COPY: &str = "yes for a key whose revocation was lost with every copy";

impl Node {
    /// The device has just answered `question`, and rightly for the facts that it holds.
    pub(super) fn hold_against_its_past(&self, question: &Question) -> Checked {
        let (Question::Trusted(key), model) = (question, &self.observer.model) else { return Ok(()) };
        let has_fallen = |chain: Vec<Key>| chain.iter().any(|key| self.ever_revoked.contains(key));
        if model.is_trusted(*key) && model.live_grants(*key).all(|grant| has_fallen(grant.chain_to(*key))) {
            let has_sound_copy = self.second_disk.is_some() && !self.was_copy_ever_damaged;
            ensure!(RevocationKept, !has_sound_copy, "it trusts {key:?}, whose revocation it once held");
            self.event(YES_AFTER_EVERY_COPY, &format!("{key:?}"));
        }
        Ok(())
    }
}
