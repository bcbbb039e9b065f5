//! What happened in a run: a trace for people, counts that show what was reached, and a fingerprint.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Arguments;
use std::hash::{DefaultHasher, Hasher};
use std::rc::Rc;

pub type Counts = BTreeMap<&'static str, u64>;

/// Clones share it.
#[derive(Clone)]
pub struct Recorder {
    trace: bool,
    sums: Rc<RefCell<(Counts, DefaultHasher)>>,
}

impl Recorder {
    pub fn new(trace: bool) -> Self {
        Self { trace, sums: Rc::default() }
    }

    pub fn event(&self, what: &'static str, detail: Arguments) {
        let (counts, fingerprint) = &mut *self.sums.borrow_mut();
        *counts.entry(what).or_default() += 1;
        fingerprint.write(what.as_bytes());
        self.remark(format_args!("{what}: {detail}"));
    }

    /// For what happens too often to be traced.
    pub fn count(&self, what: &'static str) {
        *self.sums.borrow_mut().0.entry(what).or_default() += 1;
    }

    /// Only for the trace.
    pub fn remark(&self, detail: Arguments) {
        if self.trace {
            println!("{detail}");
        }
    }

    pub fn bytes(&self, bytes: &[u8]) {
        self.sums.borrow_mut().1.write(bytes);
    }

    pub fn finish(self) -> (Counts, u64) {
        let (counts, fingerprint) = self.sums.take();
        (counts, fingerprint.finish())
    }
}
