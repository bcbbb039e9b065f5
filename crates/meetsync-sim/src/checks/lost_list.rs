//! A device that starts without its list of awaited facts waits for revocations in each subtree that may have been
//! full. That takes a cause, and ends after one period with room.

use std::time::Duration;

use super::Observer;

/// By then maintenance must have tried again to write a list that no disk has taken.
const RETRY_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct LostListWatch {
    /// A copy of the list has been harmed since the last start.
    is_harmed: bool,
    /// When a write has last failed that may have been the list's, unless maintenance has since had time to repeat it.
    unsaved_at: Option<Duration>,
    errors_seen: u64,
    wait: Wait,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Wait {
    #[default]
    None,
    /// Its time need not run yet.
    Begun,
    /// Maintenance has found out in which subtrees to wait.
    Narrowed,
    RunningSince(Duration),
}

impl LostListWatch {
    pub fn note_harm_to(&mut self, file: &str) {
        self.is_harmed |= file.starts_with("awaited");
    }

    /// So many changes of the store's disk have failed by `now`. That can cost the list only if no other disk takes it.
    pub fn note_disk(&mut self, errors: u64, is_only_disk: bool, now: Duration) {
        if std::mem::replace(&mut self.errors_seen, errors) < errors && is_only_disk {
            self.unsaved_at = Some(now);
        }
    }

    pub fn started(&mut self, has_failed_read: bool) {
        let is_harmed = std::mem::take(&mut self.is_harmed);
        if is_harmed || self.unsaved_at.is_some() || has_failed_read || self.may_wait() {
            self.wait = Wait::Begun;
        }
    }

    /// Its only disk has been wiped, and with it every trace of a list.
    pub fn wiped(&mut self) {
        *self = Self { errors_seen: self.errors_seen, ..Self::default() };
    }

    pub fn may_wait(&self) -> bool {
        self.wait != Wait::None
    }
}

impl Observer {
    /// After each call. The period begins anew unless the device has caught up and has room everywhere.
    pub fn review_lost_list(&mut self) {
        let has_room = || !self.is_disk_full && self.accounts.have_all_room(&self.allowances);
        if self.lost_list.may_wait() && !(self.is_confirmed() && !self.is_unreadable && has_room()) {
            self.lost_list.wait = Wait::Begun;
        }
    }

    /// Maintenance has nothing left to do, and no fault has touched that call.
    pub fn rested_with_list(&mut self) {
        let (list, now) = (&mut self.lost_list, self.time.now());
        list.unsaved_at = list.unsaved_at.filter(|at| now < *at + RETRY_AFTER);
        list.wait = match list.wait {
            Wait::Begun => Wait::Narrowed,
            Wait::Narrowed => Wait::RunningSince(now),
            Wait::RunningSince(then) if now >= then + self.period => Wait::None,
            same => same,
        };
        self.review_lost_list();
    }
}
