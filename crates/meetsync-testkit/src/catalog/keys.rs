//! Every key follows from its name, so nothing secret has to be kept. None of them is fit for real use.

use std::borrow::Cow;
use std::sync::OnceLock;

use indexmap::IndexMap;
use meetsync::fact::{Key, SecretKey, Signer};

use super::FactRef;

/// A key that a scenario can name, or one of the millions that filler and floods make up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct KeyRef(u32);

impl KeyRef {
    pub const ROOTS: [Self; 3] = [Self(0), Self(1), Self(2)];
    const UNNAMED: u32 = 1 << 31;

    pub(super) fn unnamed(enrollment: FactRef) -> Self {
        Self(Self::UNNAMED | enrollment)
    }

    /// That of a key without a name.
    pub(super) fn only_enrollment(self) -> Option<FactRef> {
        self.0.checked_sub(Self::UNNAMED)
    }

    pub fn is_named(self) -> bool {
        self.0 < Self::UNNAMED
    }

    pub fn is_root(self) -> bool {
        Self::ROOTS.contains(&self)
    }
}

pub struct Keys {
    salt: [u8; 32],
    named: IndexMap<String, OnceLock<SecretKey>>,
}

impl Keys {
    pub(super) fn new(salt: &str) -> Self {
        let named = (0..KeyRef::ROOTS.len()).map(|root| (format!("root{root}"), OnceLock::new())).collect();
        Self { salt: blake3::derive_key("meetsync-lab keys", salt.as_bytes()), named }
    }

    /// A new name makes a new key.
    pub fn named(&mut self, name: &str) -> KeyRef {
        let entry = self.named.entry(name.to_owned());
        let key = KeyRef(entry.index() as u32);
        entry.or_default();
        key
    }

    pub fn name(&self, key: KeyRef) -> &str {
        self.named.get_index(key.0 as usize).map_or("a key without a name", |(name, _)| name)
    }

    pub fn secret(&self, key: KeyRef) -> Cow<'_, SecretKey> {
        let derive = |kind: u8, label: &[u8]| {
            let seed = blake3::Hasher::new_keyed(&self.salt).update(&[kind]).update(label).finalize();
            SecretKey::from_seed(seed.into())
        };
        match self.named.get_index(key.0 as usize) {
            Some((name, secret)) => Cow::Borrowed(secret.get_or_init(|| derive(0, name.as_bytes()))),
            None => Cow::Owned(derive(1, &key.0.to_le_bytes())),
        }
    }

    pub fn public(&self, key: KeyRef) -> Key {
        self.secret(key).key()
    }
}
