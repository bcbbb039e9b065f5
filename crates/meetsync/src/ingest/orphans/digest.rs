//! The digest of the revoked keys in their order, for a peer that does not offer their sum ([`View::revoked_digest`]).
//!
//! It is made when the first such peer calls, and kept in parts by the first byte, so a new key costs one part.

use std::collections::{BTreeMap, BTreeSet};

use super::MOST_READ;
use crate::store::{Result, View};
use crate::trust::LogPoint;

pub(super) struct RevokedDigest {
    as_of: LogPoint,
    parts: BTreeMap<u8, [u8; 32]>,
    whole: [u8; 32],
}

impl RevokedDigest {
    /// Brings `kept` up to `view`, unless it is further already, and returns the digest.
    pub fn update(kept: &mut Option<Self>, view: &View) -> Result<[u8; 32]> {
        let all = || BTreeSet::from_iter(0..=u8::MAX);
        let (mut digest, changed) =
            match kept.take().filter(|kept| kept.as_of.generation == view.generation()) {
                Some(digest) if digest.as_of.end >= view.end() => return Ok(kept.insert(digest).whole),
                Some(digest) => match view.revoked_keys(digest.as_of.end..view.end(), MOST_READ)? {
                    new if new.len() == MOST_READ => (digest, all()),
                    new => (digest, new.iter().map(|(_, key)| key.0[0]).collect()),
                },
                None => (Self { as_of: LogPoint::of(view), parts: BTreeMap::new(), whole: [0; 32] }, all()),
            };
        digest.as_of = LogPoint::of(view);
        if !changed.is_empty() {
            digest.hash_again(view, changed)?;
        }
        Ok(kept.insert(digest).whole)
    }

    fn hash_again(&mut self, view: &View, changed: BTreeSet<u8>) -> Result<()> {
        let mut hashers = BTreeMap::<u8, blake3::Hasher>::new();
        view.visit_revoked(changed, |key| _ = hashers.entry(key.0[0]).or_default().update(&key.0))?;
        self.parts.extend(hashers.iter().map(|(first, hasher)| (*first, *hasher.finalize().as_bytes())));
        let mut whole = blake3::Hasher::new_derive_key("meetsync 3 revoked keys");
        self.parts.values().for_each(|part| _ = whole.update(part));
        self.whole = whole.finalize().into();
        Ok(())
    }
}
