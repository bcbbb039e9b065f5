//! **Scrubbing**: maintenance reads the whole store, one part each hour, to find damage that no question would run
//! into.
//!
//! Otherwise such damage would go unnoticed until a second fault took the last copy, or until the peers that hold the
//! facts were gone.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

use crate::device::Device;
use crate::fact::{Date, Key};
use crate::store::{Result, StoreError, View};

/// The file that records where the next part begins, and the date of the last part. A device may never stay up for a
/// whole pass.
const NOTE: &str = "scrubbed";
/// The first part is not read right after the start, when a meeting is most likely.
const FIRST_AFTER: Duration = Duration::from_secs(10 * 60);
/// The delay on a device that has read no part for a day, and so may never stay up for long.
const FIRST_IF_OVERDUE: Duration = Duration::from_secs(10);
const OVERDUE_SECONDS: Date = 24 * 60 * 60;
const EVERY: Duration = Duration::from_secs(60 * 60);
/// One start in this many ignores a recent date of the last part. The clock may stand still or keep jumping back, and a
/// device that never stays up for an hour would then read no part at all.
const STARTS_PER_DOUBT: u64 = 16;
const PROBE_EVERY: Duration = Duration::from_secs(10);
const PARTS: u64 = 24;
const LEAST_RECORDS: u64 = 4096;

pub(in crate::device) struct Scrubbing(Mutex<Plan>);

#[derive(Clone, Copy)]
struct Plan {
    /// The uptime at which the next part is due.
    due_at: Duration,
    /// The uptime from which the sectors of a failed read may be probed again.
    probe_at: Duration,
    /// Where the next part begins. This takes precedence over the file, which a full disk may not have taken.
    cursor: Option<u64>,
    /// The uptime of the start. It is cleared once the file has been read to see whether a part is overdue.
    started_at: Option<Duration>,
}

impl Scrubbing {
    /// The key brings the first part forward by up to 255 s. Devices that share a processor, and started
    /// together, would otherwise all read at once and hold up their meetings.
    pub fn starting_at(uptime: Duration, key: Key) -> Self {
        let due_at = uptime + FIRST_AFTER - Duration::from_secs(key.0[0].into());
        Self(Plan { due_at, probe_at: uptime + PROBE_EVERY, cursor: None, started_at: Some(uptime) }.into())
    }
}

impl Device {
    /// Nothing announces that a check of the store, the second copy or the write-ahead log has come due. So ask
    /// [`Device::needs_maintenance`] again after this long, even if nothing changes. It is an hour at most.
    pub fn next_check_in(&self) -> Duration {
        /// A check that is due already may have to wait for a repair, and the caller must not spin meanwhile.
        const SOONEST: Duration = Duration::from_secs(10);
        if self.check_process().is_err() {
            return EVERY;
        }
        if self.store().has_suspects() {
            return PROBE_EVERY;
        }
        let (now, scrub_at) = (self.clock().uptime(), self.scrub_plan().due_at);
        // If the check of the second copy is overdue, it has failed, and another timer retries it.
        let copy_at = self.0.ledger.second_copy_check_at().filter(|at| *at > now);
        let first = copy_at.into_iter().chain(self.0.ledger.wal.check_at()).fold(scrub_at, Duration::min);
        first.saturating_sub(now).clamp(SOONEST, EVERY)
    }

    fn scrub_plan(&self) -> MutexGuard<'_, Plan> {
        let mut plan = self.0.scrubbing.0.lock();
        if let Some(started_at) = plan.started_at.take() {
            let joined = self.0.identity.chain.last().unwrap_or(self.charter()).date();
            let is_old = |date| self.clock().date().abs_diff(date) >= OVERDUE_SECONDS;
            let last = self.store().read_note::<(u64, Date)>(NOTE).map(|(_, last)| last);
            // The number is drawn anew at each start, so that one of a series of short runs reads a part.
            let lot = self.store().random_number();
            if is_old(joined) && last.is_none_or(is_old) {
                plan.due_at = started_at + FIRST_IF_OVERDUE + Duration::from_secs(lot % 256);
            } else if let Some(age) = last.and_then(|last| self.clock().date().checked_sub(last))
                && !lot.is_multiple_of(STARTS_PER_DOUBT)
            {
                // A restart does not bring the next part forward, so devices that start together keep their hours apart.
                let rest_of_the_hour = EVERY.saturating_sub(Duration::from_secs(age.into()));
                plan.due_at = plan.due_at.max(started_at + rest_of_the_hour);
            }
        }
        plan
    }

    pub(in crate::device) fn is_scrub_due(&self) -> bool {
        let (now, Plan { due_at, probe_at, .. }) = (self.clock().uptime(), *self.scrub_plan());
        (now >= due_at && self.store().view().is_ok()) || (now >= probe_at && self.store().has_suspects())
    }

    fn probe_if_due(&self) -> bool {
        let (now, mut plan) = (self.clock().uptime(), self.scrub_plan());
        if now < plan.probe_at || !self.store().has_suspects() {
            return false;
        }
        plan.probe_at = now + PROBE_EVERY;
        drop(plan);
        self.store().probe_suspects();
        true
    }

    /// Reads the next part if it is due, and returns whether it was. Damage then makes a repair due.
    pub(in crate::device) fn scrub(&self) -> bool {
        self.probe_if_due() | self.scrub_if_due()
    }

    fn scrub_if_due(&self) -> bool {
        let (now, Ok(view)) = (self.clock().uptime(), self.store().view()) else { return false };
        let mut plan = self.scrub_plan();
        if now < plan.due_at {
            return false;
        }
        plan.due_at = now + EVERY;
        let cursor = plan.cursor;
        drop(plan);
        self.0.ledger.wal.scrub();
        let cursor = cursor.or_else(|| self.store().read_note(NOTE)).unwrap_or(0);
        let read = || self.store().right_of_way().as_bulk(|| read_part(&view, cursor));
        let scrubbed = self.store().check_sectors_aside().and_then(|()| read()).and_then(|next| {
            self.scrub_plan().cursor = Some(next);
            if next == cursor { Ok(()) } else { self.store().write_note(NOTE, &(next, self.clock().date())) }
        });
        match scrubbed {
            Ok(()) | Err(StoreError::Damaged(_)) => {}
            Err(error) => tracing::warn!(%error, "could not scrub the store, and will try again in an hour"),
        }
        true
    }
}

/// Reads one part, and returns the cursor of the next. The last part includes the index.
fn read_part(view: &View, cursor: u64) -> Result<u64> {
    let records = view.len().div_ceil(PARTS).max(LEAST_RECORDS) as usize;
    let (_, next) = view.page(view.position_of(cursor)?.unwrap_or(0), records, |_| Ok(false))?;
    if next < view.end() { view.cursor_at(next) } else { view.read_whole_index().map(|_| 0) }
}
