//! The meetings of one caller take turns to work, so that it gets one thread's time however many it opens.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use meetsync::fact::Key;
use parking_lot::Mutex;

/// How soon a meeting that waits for its turn notices that it was cut.
const LOOK_UP_AFTER: Duration = Duration::from_millis(100);

/// One meeting's place in line. It waits for nobody until it has joined one.
#[derive(Default)]
pub struct Turns {
    line: OnceLock<(Key, Arc<Mutex<()>>)>,
    has_left: AtomicBool,
}

impl Turns {
    /// Joins those of `others` that are meetings with `peer`.
    pub fn join<'a>(&self, peer: Key, others: impl Iterator<Item = &'a Self>) {
        let line = others.filter_map(|other| other.line.get()).find(|(key, _)| *key == peer);
        self.line.get_or_init(|| line.cloned().unwrap_or((peer, Arc::default())));
    }

    /// It will wait no more, or the threads of a caller's cut meetings would pile up.
    pub fn leave(&self) {
        self.has_left.store(true, Relaxed);
    }

    /// Does `work` in its turn, unless it leaves before that comes.
    pub fn take<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        let Some((_, line)) = self.line.get() else { return Some(work()) };
        loop {
            if let Some(_turn) = line.try_lock_for(LOOK_UP_AFTER) {
                return Some(work());
            }
            if self.has_left.load(Relaxed) {
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_meeting_waits_for_those_of_its_own_peer_only() {
        let meetings: [Turns; 3] = Default::default();
        for (meeting, peer) in meetings.iter().zip([1, 1, 2]) {
            meeting.join(Key([peer; 32]), meetings.iter());
            meeting.leave();
        }
        let [first, second, honest] = &meetings;
        assert_eq!(first.take(|| (second.take(|| ()), honest.take(|| ()))), Some((None, Some(()))));
        assert_eq!(second.take(|| ()), Some(()));
    }
}
