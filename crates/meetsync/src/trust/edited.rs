//! The fact by which an admin says what another's roster listed when she edited it. That roster may be cut off later,
//! and then nothing else shows that she [dropped](super::undone) a key, or that she only kept one that was flagged.
//!
//! It is of a kind that the trust rules do not know, so it changes no verdict, and earlier releases forward it.

use std::collections::{BTreeMap, HashMap};

use super::{Trust, moves, readmission};
use crate::fact::{Body, Fact, Key, Scope};
use crate::store::address::notices_and_unknown;
use crate::store::{Result, Subtree};

pub(super) const KIND: u8 = 7;

/// `version` is that of her own roster. The `keys` are in order.
pub fn body(team: &Scope, version: u64, keys: &[Key]) -> Body {
    Body::Unknown { kind: KIND, bytes: readmission::encode(team, version, keys) }
}

pub fn parse(fact: &Fact) -> Option<(Scope, u64, Vec<Key>)> {
    let Body::Unknown { kind: KIND, bytes } = fact.body() else { return None };
    readmission::decode(bytes)
}

/// The keys, by the version that was signed.
pub type KeysByVersion = BTreeMap<u64, Vec<Key>>;

/// What has been read of these facts. They lie among an admin's notices, and she may sign for many teams.
#[derive(Default)]
pub struct Edits(HashMap<Subtree, Said>);

#[derive(Default)]
struct Said {
    teams: BTreeMap<Scope, KeysByVersion>,
    /// Her first word on each [move](super::moves), which lies there too.
    keys_before: HashMap<Key, Vec<Key>>,
}

impl Edits {
    pub fn of(&mut self, trust: &Trust, signer: &Subtree, team: &Scope) -> Result<Option<&KeysByVersion>> {
        self.read(trust, signer)?;
        Ok(self.0[signer].teams.get(team))
    }

    pub(super) fn read(&mut self, trust: &Trust, signer: &Subtree) -> Result<()> {
        if !self.0.contains_key(signer) {
            let mut said = Said::default();
            let mut items = trust.view().items(&notices_and_unknown(signer), readmission::MAX_READ)?;
            items.sort_by_key(|item| item.at);
            for item in items {
                let fact = trust.view().read(item.at)?.fact;
                if let Some((team, version, keys)) = parse(&fact) {
                    said.teams.entry(team).or_default().entry(version).or_default().extend(keys);
                } else if let Some((new, earlier)) = moves::parse(&fact) {
                    said.keys_before.entry(new).or_insert(earlier);
                }
            }
            self.0.insert(signer.clone(), said);
        }
        Ok(())
    }

    /// As far as `sponsor` has been read.
    pub(super) fn keys_before(&self, sponsor: &Subtree, new: &Key) -> &[Key] {
        self.0.get(sponsor).and_then(|said| said.keys_before.get(new)).map_or(&[], Vec::as_slice)
    }

    /// What the roster from which `signer` made `version` is said to have listed.
    pub fn keys(&mut self, trust: &Trust, signer: &Subtree, team: &Scope, version: u64) -> Result<&[Key]> {
        Ok(self.of(trust, signer, team)?.and_then(|edits| edits.get(&version)).map_or(&[], Vec::as_slice))
    }
}
