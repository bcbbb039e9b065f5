//! Rations one kind of **round**, in which every peer is dialed at once.
//!
//! A thief can sign urgent news without end. So each round is charged to the subtree that the news came from, and to
//! all above it. Past a subtree's quota for a day, the pause before each further round doubles, from one second: an
//! honest burst is a little late, and an endless one gets 17 rounds more. No one key's rounds count against news from
//! outside its subtree.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;

use super::DAY;
use crate::store::Subtree;

const FIRST_PAUSE: Duration = Duration::from_secs(1);

pub struct Rounds {
    /// For the whole network, for one root's subtree, and so on down. The last holds for all that are deeper.
    quotas: &'static [usize],
    /// Those of the last day, oldest first.
    past: VecDeque<(Duration, Subtree)>,
    /// Only the earliest is kept, since a round carries all the news that there is.
    owed: Option<(Duration, Subtree)>,
}

impl Rounds {
    pub fn new(quotas: &'static [usize]) -> Self {
        Self { quotas, past: VecDeque::new(), owed: None }
    }

    /// Asks for a round at `earliest`, for news from `source`.
    pub fn ask(&mut self, source: Subtree, earliest: Duration) {
        if self.due().is_some_and(|due| due <= earliest) {
            return;
        }
        self.past.retain(|(at, _)| *at + DAY > earliest);
        let at =
            (0..=source.len()).map(|depth| self.allowed_at(&source, depth)).fold(earliest, Duration::max);
        if self.due().is_none_or(|due| at < due) {
            self.owed = Some((at, source));
        }
    }

    pub fn due(&self) -> Option<Duration> {
        self.owed.as_ref().map(|(at, _)| *at)
    }

    /// Whether a round begins now.
    pub fn begin(&mut self, now: Duration) -> bool {
        let Some((_, source)) = self.owed.take_if(|(at, _)| *at <= now) else { return false };
        self.past.push_back((now, source));
        true
    }

    pub fn cancel(&mut self) {
        self.owed = None;
    }

    /// When the subtree at `depth` on the chain of `source` can have its next round.
    fn allowed_at(&self, source: &Subtree, depth: usize) -> Duration {
        let quota = self.quotas[depth.min(self.quotas.len() - 1)];
        let mut counted =
            self.past.iter().filter(|(_, chain)| chain.starts_with(&source[..depth])).collect_vec();
        // The rounds are counted by key and not by branch, since a stolen key may have several sponsors.
        let others =
            counted.iter().flat_map(|(_, chain)| chain.iter().unique()).filter(|key| !source.contains(key));
        if let Some((busiest, _)) =
            others.copied().counts().into_iter().max_by_key(|(key, count)| (*count, *key))
        {
            counted.retain(|(_, chain)| !chain.contains(&busiest));
        }
        let Some(excess) = counted.len().checked_sub(quota) else { return Duration::ZERO };
        let pause = FIRST_PAUSE * 2u32.saturating_pow(excess as u32);
        counted.last().map_or(Duration::ZERO, |(at, _)| *at + pause.min(DAY))
    }
}
