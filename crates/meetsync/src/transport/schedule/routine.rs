//! The budget for routine tries: those that only pass on ordinary facts, or ask for them. It is the same however many
//! peers there are, so in a team each device dials one peer after another, and facts spread by gossip.

use std::time::Duration;

use super::bucket::Bucket;

/// So many tries can be made at once after a quiet spell.
const BURST: u32 = 16;
/// How many are earned in each longest pause.
const TRIES_PER_PAUSE: u32 = 3;
const SLOWER_ON_LOW_BATTERY: u32 = 6;
/// A device that refuses to answer may borrow so many.
const OVERDRAFT_WHEN_STALE: u64 = 4;

/// Peers that refuse, or are refused, have a separate budget, so that they take no turn from the others.
#[derive(Clone, Copy)]
pub enum Account {
    Admitted,
    Refused,
}

pub struct RoutineBudget {
    buckets: [Bucket; 2],
    usual_pause: Duration,
    low_battery_pause: Duration,
}

impl RoutineBudget {
    /// Even on a low battery, a try is earned in `at_most`.
    pub fn new(longest_pause: Duration, at_most: Duration) -> Self {
        let usual_pause = longest_pause / TRIES_PER_PAUSE;
        Self {
            buckets: [Bucket::full(BURST.into(), usual_pause * BURST); 2],
            usual_pause,
            low_battery_pause: at_most.min(usual_pause * SLOWER_ON_LOW_BATTERY),
        }
    }

    pub fn set_low_battery(&mut self, is_low: bool, now: Duration) {
        let pause = if is_low { self.low_battery_pause } else { self.usual_pause };
        self.buckets.iter_mut().for_each(|bucket| bucket.set_pace(pause * BURST, now));
    }

    pub fn allows_at(&self, account: Account, is_stale: bool) -> Duration {
        self.buckets[account as usize].has_at(1, if is_stale { OVERDRAFT_WHEN_STALE } else { 0 })
    }

    pub fn charge(&mut self, account: Account, now: Duration) {
        self.buckets[account as usize].take(1, now);
    }

    /// A try that turned out to be no more than routine takes the place of one. It leaves some of the overdraft.
    pub fn charge_afterwards(&mut self, now: Duration) {
        if self.buckets[Account::Admitted as usize].has_at(1, OVERDRAFT_WHEN_STALE / 2) <= now {
            self.charge(Account::Admitted, now);
        }
    }

    pub fn refund(&mut self, account: Account) {
        self.buckets[account as usize].give_back(1);
    }
}
