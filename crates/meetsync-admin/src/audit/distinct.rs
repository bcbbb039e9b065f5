//! A set of millions of small values, in little more room than they take.

/// Repeats are removed whenever it is full. A fact that was pending has two records, and that can be most facts.
pub struct Distinct<T>(Vec<T>);

impl<T: Ord> Distinct<T> {
    pub fn expecting(count: usize) -> Self {
        Self(Vec::with_capacity(count + Self::slack(count)))
    }

    pub fn insert(&mut self, value: T) {
        if self.0.len() == self.0.capacity() {
            self.tidy();
            self.0.reserve_exact(Self::slack(self.0.len()));
        }
        self.0.push(value);
    }

    pub fn ascending(mut self) -> Vec<T> {
        self.tidy();
        self.0
    }

    fn tidy(&mut self) {
        self.0.sort_unstable();
        self.0.dedup();
    }

    fn slack(count: usize) -> usize {
        count / 8 + 64
    }
}
