//! A full disk declines the enrollments of revoked keys, and so never gets their markers. Each meeting brings the same
//! ones again, and a short one may end before those of the keys that it trusts. So while they come, it surveys those
//! keys.
//!
//! This is only a shortcut, and no meeting waits for it.

use super::probing::ProbingContext;
use super::survey::{Purpose, Survey};
use crate::meeting::Result;
use crate::meeting::codec::ShortId;
use crate::store::Subtree;

/// The names of this many keys take about half the bytes of a revocation with its enrollment.
const KEYS_PER_DECLINED: usize = 16;

pub struct FullDiskSurvey {
    survey: Survey,
    /// How many keys it may still ask about.
    credit: usize,
}

impl FullDiskSurvey {
    pub fn new(peer: &Subtree, salt: &[u8; 32]) -> Self {
        Self { survey: Survey::new(peer, Purpose::FullDisk, salt), credit: 0 }
    }

    pub fn note_declined(&mut self, revocations: usize) {
        if revocations > 0 && self.survey.is_empty() {
            self.survey.add(&Subtree::default());
        }
        self.credit = self.credit.saturating_add(revocations * KEYS_PER_DECLINED);
    }

    /// The keys to ask about now, which may be none.
    pub fn next(
        &mut self,
        ProbingContext { host, progress, outbox, .. }: &ProbingContext,
    ) -> Result<Vec<ShortId>> {
        let steps = host.caps().survey_keys;
        if self.credit < steps || self.survey.is_done() || !outbox.has_room_for_probe() {
            return Ok(Vec::new());
        }
        self.credit -= steps;
        self.survey.pass_over_agreed(progress);
        Ok(self.survey.take_keys(&host.view()?, host.surveys, steps)?)
    }

    pub fn memory_bytes(&self) -> usize {
        self.survey.memory_bytes()
    }
}
