use std::time::Duration;

use super::channel::LinkKey;
use super::flood::FloodWatch;
use crate::store;
use crate::trust::Ledger;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub patience: Duration,
    pub max_flood_facts: u64,
    pub max_flood_airtime: Duration,
}

/// What the device lends to a meeting for the length of one call.
pub struct Host<'a> {
    pub ledger: &'a Ledger,
    pub link_key: &'a LinkKey,
    pub floods: &'a FloodWatch,
    pub limits: Limits,
    pub now: Duration,
}

impl Host<'_> {
    /// How many more facts of floods the device will take.
    pub(super) fn flood_allowance(&self) -> store::Result<u64> {
        self.floods.allowance(self.ledger.store(), self.limits.max_flood_facts)
    }
}
