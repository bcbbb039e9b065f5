use std::time::Duration;

use super::channel::LinkKey;
use crate::ingest::Ledger;
use crate::store::{self, View};

/// What the device lends to a meeting for the length of one call.
pub struct Host<'a> {
    pub ledger: &'a Ledger,
    pub link_key: &'a LinkKey,
    /// How long a meeting may go without moving a fact.
    pub idle_timeout: Duration,
    pub now: Duration,
}

impl Host<'_> {
    pub(super) fn view(&self) -> store::Result<View> {
        self.ledger.store().view()
    }

    /// Whether a peer may count on agreeing with `view`.
    pub(super) fn vouches_for(&self, view: &View) -> bool {
        self.ledger.store().is_confirmed() && view.has_all_marks()
    }
}
