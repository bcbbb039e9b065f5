use std::fmt;

use zeroize::Zeroizing;

use super::Fact;

/// 32 random bytes that the founder makes, and that every root, admin and device is given once it is enrolled.
///
/// Meetings are keyed with it, which hides a device from outsiders. It grants nothing: no verdict depends on
/// it, and whoever steals a device has it too.
#[derive(Clone)]
pub struct MembersSecret(Zeroizing<[u8; 32]>);

impl MembersSecret {
    /// A new secret must come from a secure source of randomness.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes.into())
    }

    /// `None` unless `bytes` are the secret of this charter's network.
    pub fn checked(bytes: &[u8], charter: &Fact) -> Option<Self> {
        let secret = Self::from_bytes(bytes.try_into().ok()?);
        charter.as_charter()?.commits_to(&secret).then_some(secret)
    }

    /// For keeping it, or handing it to a member. Never use it as a key itself.
    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    /// A key for one use, which `context` names.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn derive(&self, context: &str) -> Zeroizing<[u8; 32]> {
        blake3::derive_key(context, self.expose()).into()
    }

    /// The hash of the secret that the charter carries. By it a new member can tell the real secret from a
    /// forgery, whoever brings it.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn commitment(&self) -> [u8; 32] {
        *self.derive("meetsync 2 members' secret commitment")
    }
}

impl PartialEq for MembersSecret {
    fn eq(&self, other: &Self) -> bool {
        self.commitment() == other.commitment()
    }
}

impl Eq for MembersSecret {}

impl fmt::Debug for MembersSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MembersSecret(..)")
    }
}
