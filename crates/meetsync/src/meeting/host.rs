use std::time::Duration;

use super::{FloodWatch, LinkKey};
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
