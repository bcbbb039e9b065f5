//! Telling the operator of a subtree that nears its allowance.

use serde::{Deserialize, Serialize};

use crate::device::{Device, Error};
use crate::fact::{Date, Key};
use crate::trust::Trust;

/// A subtree holds three quarters of its allowance or more. That accuses nobody: it may be a busy team, whose
/// sponsor should raise its allowance, or a stolen key, which should be revoked. Either ends the warning.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct AllowanceWarning {
    /// The key at the top of the subtree.
    pub key: Key,
    /// What this device's operator has handed in over the allowance is not counted.
    pub used_bytes: u64,
    /// The most that peers can add to it.
    pub allowance_bytes: u64,
    /// How much it has grown since just before this device first warned of it.
    pub grown_bytes: u64,
    /// When that was, in seconds since 1970 by this device's clock.
    #[cfg_attr(feature = "openapi", schema(value_type = u32))]
    pub since: Date,
}

impl Device {
    pub(in crate::device) fn allowance_warnings(
        &self,
        trust: &Trust,
    ) -> Result<Vec<AllowanceWarning>, Error> {
        let mut warnings = Vec::new();
        for watched in self.store().watched() {
            if trust.is_live(&watched.subtree)?
                && let level = self.0.settings.allowances.level(trust.view(), &watched.subtree)?
                && let Some(key) = watched.subtree.last().filter(|_| level.is_nearly_full())
            {
                warnings.push(AllowanceWarning {
                    key: *key,
                    used_bytes: level.used,
                    allowance_bytes: level.allowance,
                    grown_bytes: level.used.saturating_sub(watched.cost),
                    since: watched.since,
                });
            }
        }
        Ok(warnings)
    }
}
