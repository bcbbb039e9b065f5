//! The pages of unattached revocations that one device has been sent. A later offer names them only by their tags, also
//! after a restart.

use std::collections::BTreeMap;

type Short = [u8; 8];

/// The keys of each, by its digest as `docs/protocol.md` defines it.
#[derive(Clone, Default)]
pub struct HeardPages(BTreeMap<[u8; 32], Vec<Short>>);

impl HeardPages {
    pub fn note(&mut self, signers: &[Short], keys: &[(Short, u16)]) {
        let mut digest = blake3::Hasher::new_derive_key("meetsync 3 page of orphans");
        for (key, signer) in keys {
            let Some(signer) = signers.get(usize::from(*signer)) else { return };
            digest.update(key).update(signer);
        }
        self.0.insert(digest.finalize().into(), keys.iter().map(|(key, _)| *key).collect());
    }

    /// The keys in those that a meeting with that `salt` has offered by one of these `tags`.
    pub fn offered(&self, salt: [u8; 32], tags: &[Short]) -> impl Iterator<Item = &Short> {
        let is_offered = move |digest: &[u8; 32]| {
            blake3::keyed_hash(&salt, digest).as_bytes().first_chunk().is_some_and(|tag| tags.contains(tag))
        };
        self.0.iter().filter(move |(digest, _)| is_offered(digest)).flat_map(|(_, keys)| keys)
    }
}
