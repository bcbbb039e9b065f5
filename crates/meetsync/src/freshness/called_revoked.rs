//! An admin or a device that a peer above it has called revoked. Only those count: its thief could as well revoke them.

use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fact::{Key, Role};
use crate::store::{Result, Subtree, busiest_subtree};
use crate::trust::{Grant, Trust};

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum CalledRevoked {
    /// The key's subtree.
    Known(Subtree),
    /// The first bytes of a key that could not be looked up, since a read failed.
    Unread { peer: Subtree, name: [u8; 8] },
    /// All the admins and devices below this key, in place of too many.
    Below(Subtree),
    /// The same at or below the peer of a running meeting. When that ends, it gives way to the keys that are still trusted.
    WhileMeeting { above: Subtree, meeting: u64 },
}

impl CalledRevoked {
    /// So many are remembered.
    pub const MOST: usize = 512;

    /// Of more than `most`, those in the busiest subtree are replaced by that subtree, with the latest of their times. None is dropped.
    pub fn within(most: usize, all: impl Iterator<Item = (Self, Duration)>) -> Vec<(Self, Duration)> {
        let mut all = all.unique_by(|(it, _)| it.clone()).collect_vec();
        while all.len() > most {
            let wider = busiest_subtree(all.iter().map(|(it, _)| it.subtree()));
            let (inside, times): (Vec<_>, Vec<_>) =
                all.extract_if(.., |(it, _)| wider.holds(it.subtree())).unzip();
            let itself = Self::Known(wider.clone());
            let widened = if inside.contains(&itself) { itself } else { Self::Below(wider) };
            all.extend(times.into_iter().max().map(|latest| (widened, latest)));
        }
        all
    }

    /// What has been widened among the names of `peer` lasts only for this meeting, and reaches no higher than that peer.
    pub fn only_during(self, peer: &Subtree, meeting: u64) -> Self {
        let Self::Below(above) = self else { return self };
        Self::WhileMeeting { above: if peer.holds(&above) { above } else { peer.clone() }, meeting }
    }

    /// Whether it ends with this meeting.
    pub fn lasts_for(&self, peer: &Subtree, this: u64) -> bool {
        matches!(self, Self::WhileMeeting { above, meeting } if *meeting == this && peer.holds(above))
    }

    /// A peer's own key stands for all below it.
    pub fn look_up(trust: &Trust, peer: &Subtree, name: &[u8; 8]) -> Result<Vec<Self>> {
        if peer.last().is_some_and(|own| own.0.starts_with(name)) {
            return Ok(vec![Self::Below(peer.clone())]);
        }
        let grants = match trust.view().key_with_prefix(name)? {
            Some(key) if !trust.is_revoked(&key)? => trust.live_grants(&key)?,
            _ => Vec::new(),
        };
        let is_named = |grant: &&Grant| members_below(peer, grant).last().is_some_and(|key| key == grant.key);
        Ok(grants.iter().filter(is_named).map(|grant| Self::Known(grant.subtree())).collect())
    }

    /// The subtree from whose share it takes a place.
    pub fn subtree(&self) -> &Subtree {
        let (Self::Known(subtree)
        | Self::Below(subtree)
        | Self::Unread { peer: subtree, .. }
        | Self::WhileMeeting { above: subtree, .. }) = self;
        subtree
    }

    /// The key, if it is that of `grant` or one above.
    pub fn key_on(&self, grant: &Grant) -> Option<Key> {
        match self {
            Self::Known(subtree) => subtree.last().copied().filter(|_| subtree.holds(&grant.subtree())),
            Self::Unread { peer, name } => members_below(peer, grant).find(|key| key.0.starts_with(name)),
            Self::Below(above) | Self::WhileMeeting { above, .. } => members_below(above, grant).next(),
        }
    }

    /// The key, while it is still trusted there.
    pub fn live_key(&self, trust: &Trust) -> Result<Option<Key>> {
        match self {
            Self::Known(subtree) | Self::Below(subtree) | Self::WhileMeeting { above: subtree, .. } => {
                let key = subtree.last().or(trust.view().roots().first()).copied();
                Ok(trust.is_live(subtree)?.then_some(key).flatten())
            }
            Self::Unread { peer, name } => {
                Self::look_up(trust, peer, name)?.first().map_or(Ok(None), |known| known.live_key(trust))
            }
        }
    }
}

/// The admins and devices below the peer's key, down to `grant`.
fn members_below(peer: &Subtree, grant: &Grant) -> impl Iterator<Item = Key> {
    let members = grant.chain.iter().copied().chain((grant.role != Role::Subkey).then_some(grant.key));
    members.skip_while(|key| peer.last().is_some_and(|own| own != key)).skip(usize::from(!peer.is_empty()))
}
