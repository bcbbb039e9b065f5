//! What the manifest says about a store that holds less than the whole network.

use serde::{Deserialize, Serialize};

use super::{Result, Store, View};
use crate::fact::FactId;

/// A manifest without it is that of a whole store with no briefing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coverage {
    pub briefing: Option<Briefing>,
}

/// What a key above a new device has agreed on with it, besides all the revoked admins and devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Briefing {
    /// The enrollments that make its teams its own, each with the roster's version from which on that team was agreed.
    pub teams: Vec<(FactId, u64)>,
    /// The revoked subkeys of those teams were agreed too.
    pub has_subkeys: bool,
}

impl Store {
    pub(crate) fn briefing(&self) -> Option<Briefing> {
        self.manifest_cache.read().briefing.clone()
    }

    pub(crate) fn set_briefing(&self, view: &View, briefing: Briefing) -> Result<()> {
        self.update_manifest(view, |manifest| manifest.coverage.briefing = Some(briefing))
    }
}
