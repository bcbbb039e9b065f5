//! Revocations that are kept for later, for many devices at once.

use std::collections::HashMap;

use itertools::Itertools;
use meetsync::fact::{FormatError, Key, SignError};
use meetsync::ticket::Ticket;
use meetsync::{Device, Error};
use serde::{Deserialize, Serialize};

use crate::bundle::{self, Paper};

/// A revocation that is signed, and in force nowhere yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct KeyPaper {
    /// The key that it revokes, with the earlier keys of its device.
    pub key: Key,
    /// As a ticket. Whoever has it can revoke the key, so it is a secret.
    pub paper: String,
}

pub fn papers(device: &Device, keys: &[Key]) -> Result<Vec<KeyPaper>, Error> {
    let earlier = device.plan_revocations(keys)?.earlier_keys;
    let all = keys.iter().copied().chain(earlier.iter().map(|old| old.key)).unique().collect_vec();
    let facts: HashMap<_, _> = all.iter().zip(device.revoke_all_later(&all)?).collect();
    let earlier = earlier.iter().map(|old| (old.of, old.key)).into_group_map();
    let paper = |key: &Key| {
        let covered = [key].into_iter().chain(earlier.get(key).into_iter().flatten());
        let bundle = bundle::encode(&covered.flat_map(|key| facts[key].clone()).collect_vec());
        let bundle = bundle.map_err(|_| SignError::from(FormatError::Oversized("paper")))?;
        Ok(KeyPaper { key: *key, paper: Paper { bundle }.to_text() })
    };
    keys.iter().unique().map(paper).collect()
}
