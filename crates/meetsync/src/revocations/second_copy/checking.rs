//! The search for damage in the second copy.
//!
//! All of the file is read after each start, since a device may never stay up for long, and then each hour. That is done a
//! piece at a time, so that no commit waits for all of it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use super::{CopyOwner, CopyState, SecondCopy, tags};
use crate::store::{Result, Store};

const EVERY: Duration = Duration::from_secs(60 * 60);
/// How long the check at a start may be put off, which is enough for a first meeting. Until the check, damage to the
/// copy and a wipe of the store can together lose a revocation.
const PUT_OFF_BY: Duration = Duration::from_secs(2);

impl SecondCopy {
    /// The uptime at which the copy is next to be checked.
    pub fn check_at(&self) -> Duration {
        Duration::from_secs(self.check_at.load(Ordering::Relaxed))
    }

    pub(super) fn is_check_due(&self) -> bool {
        self.clock.uptime() >= self.check_at()
    }

    fn check_in(&self, time: Duration) {
        self.check_at.store((self.clock.uptime() + time).as_secs(), Ordering::Relaxed);
    }

    /// Has maintenance check all of the copy now.
    pub fn check_soon(&self) {
        let mut state = self.state.lock();
        state.checked_from = None;
        self.check_at.store(0, Ordering::Relaxed);
    }

    /// Puts off the check that follows a start, unless the whole file fits one `piece`. Returns for how long at most.
    pub fn put_off_check(&self, piece: usize) -> Option<Duration> {
        let state = self.state.try_lock()?;
        (self.check_at().is_zero() && state.file.size() > piece as u64).then(|| {
            self.is_check_put_off.store(true, Ordering::Relaxed);
            self.check_in(PUT_OFF_BY);
            PUT_OFF_BY
        })
    }

    /// Makes a check due again if it was put off and has not ended. Returns whether there is such a check.
    pub fn resume_check(&self) -> bool {
        let is_put_off = self.is_check_put_off.load(Ordering::Relaxed);
        if is_put_off {
            self.check_at.store(0, Ordering::Relaxed);
        }
        is_put_off
    }

    /// Reads one piece. If that is damaged, the file is written afresh.
    pub(super) fn check(&self, store: &Store, owner: &dyn CopyOwner, state: &mut CopyState) -> Result<()> {
        if !state.needs_rewrite {
            let end = state.checked_from.unwrap_or(state.file.size());
            let start = end.saturating_sub(store.view()?.caps().copy_check_bytes as u64);
            match state.file_to_read(store).intact_back_to(start, end)? {
                Some(0) => {
                    if let Err(error) = tags::add_if_lacking(&mut state.file, store) {
                        tracing::debug!(%error, "the second copy keeps its earlier format for now");
                    }
                }
                Some(start) => {
                    state.checked_from = Some(start);
                    return Ok(());
                }
                None => {
                    tracing::warn!("the second copy of the revocations is damaged, and is written again");
                    (state.needs_rewrite, state.unread_before) =
                        (true, self.copied_up_to.load(Ordering::Acquire));
                }
            }
        }
        state.checked_from = None;
        self.is_check_put_off.store(false, Ordering::Relaxed);
        owner.note_checked();
        self.check_in(EVERY);
        Ok(())
    }
}
