//! A token bucket that says when it will have enough, so that nobody polls it.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bucket {
    capacity: u64,
    /// How long it takes to fill when it is empty.
    fills_in: Duration,
    full_at: Duration,
}

impl Bucket {
    pub fn full(capacity: u64, fills_in: Duration) -> Self {
        Self { capacity: capacity.max(1), fills_in, full_at: Duration::ZERO }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn spent(&self, now: Duration) -> u64 {
        (self.full_at.saturating_sub(now).div_duration_f64(self.fills_in) * self.capacity as f64).round()
            as u64
    }

    pub fn left(&self, now: Duration) -> u64 {
        self.capacity.saturating_sub(self.spent(now))
    }

    /// When it has `tokens`, if `overdraft` may be taken beyond what it holds.
    pub fn has_at(&self, tokens: u64, overdraft: u64) -> Duration {
        (self.full_at + self.time_for(tokens)).saturating_sub(self.fills_in + self.time_for(overdraft))
    }

    pub fn take(&mut self, tokens: u64, now: Duration) {
        self.full_at = self.full_at.max(now) + self.time_for(tokens);
    }

    pub fn give_back(&mut self, tokens: u64) {
        self.full_at = self.full_at.saturating_sub(self.time_for(tokens));
    }

    /// It keeps the tokens that it has.
    pub fn set_pace(&mut self, fills_in: Duration, now: Duration) {
        self.full_at =
            now + fills_in.mul_f64(self.full_at.saturating_sub(now).div_duration_f64(self.fills_in));
        self.fills_in = fills_in;
    }

    fn time_for(&self, tokens: u64) -> Duration {
        self.fills_in.mul_f64(tokens as f64 / self.capacity as f64)
    }
}
