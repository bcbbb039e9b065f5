//! An admin or a device that a peer above it has called revoked. Only those count: its thief could as well revoke them.

use serde::{Deserialize, Serialize};

use crate::fact::{Key, Role};
use crate::store::{Result, Subtree};
use crate::trust::{Grant, Trust};

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum CalledRevoked {
    /// The key's subtree.
    Known(Subtree),
    /// The first bytes of a key that could not be looked up, since a read failed.
    Unread { peer: Subtree, name: [u8; 8] },
}

impl CalledRevoked {
    pub fn look_up(trust: &Trust, peer: &Subtree, name: &[u8; 8]) -> Result<Vec<Self>> {
        let grants = match trust.view().key_with_prefix(name)? {
            Some(key) if !trust.is_revoked(&key)? => trust.live_grants(&key)?,
            _ => Vec::new(),
        };
        let is_named = |grant: &&Grant| members_below(peer, grant).last().is_some_and(|key| key == grant.key);
        Ok(grants.iter().filter(is_named).map(|grant| Self::Known(grant.subtree())).collect())
    }

    /// The subtree from whose share it takes a place.
    pub fn subtree(&self) -> &Subtree {
        let (Self::Known(subtree) | Self::Unread { peer: subtree, .. }) = self;
        subtree
    }

    /// The key, if it is that of `grant` or one above.
    pub fn key_on(&self, grant: &Grant) -> Option<Key> {
        match self {
            Self::Known(subtree) => subtree.last().copied().filter(|_| subtree.holds(&grant.subtree())),
            Self::Unread { peer, name } => members_below(peer, grant).find(|key| key.0.starts_with(name)),
        }
    }

    /// The key, while it is still trusted there.
    pub fn live_key(&self, trust: &Trust) -> Result<Option<Key>> {
        match self {
            Self::Known(subtree) => Ok(trust.is_live(subtree)?.then(|| subtree.last().copied()).flatten()),
            Self::Unread { peer, name } => {
                Self::look_up(trust, peer, name)?.first().map_or(Ok(None), |known| known.live_key(trust))
            }
        }
    }
}

/// The admins and devices below the peer's key, down to `grant`.
fn members_below(peer: &Subtree, grant: &Grant) -> impl Iterator<Item = Key> {
    let members = grant.chain.iter().copied().chain((grant.role != Role::Subkey).then_some(grant.key));
    members.skip_while(|key| peer.last() != Some(key)).skip(1)
}
