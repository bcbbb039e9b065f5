//! A key that a peer above it has reported as revoked. Only such reports count, since that peer's thief could as well
//! revoke the key.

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
    /// All the keys below this one, in place of too many.
    Below(Subtree),
    /// The same at or below the peer of a running meeting. When the meeting ends, this is replaced by the keys that are
    /// still trusted.
    WhileMeeting { above: Subtree, meeting: u64 },
    /// The subkeys, or else the admins and devices, that `sponsor` has enrolled, since a peer has revoked keys among those that
    /// this device may lack. While that `meeting` runs, it can still take this back.
    Children { sponsor: Subtree, are_subkeys: bool, meeting: Option<u64> },
}

impl CalledRevoked {
    /// This many are remembered.
    pub const MOST: usize = 512;

    /// If there are more than `most`, those in the busiest subtree are replaced by that subtree, with the latest of
    /// their times. None is dropped.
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

    /// Whether this meeting can still take it back.
    pub fn is_open_in(&self, this: u64) -> bool {
        matches!(self, Self::Children { meeting, .. } if *meeting == Some(this))
    }

    /// The chains below `peer` on which the key that begins with `name` is still trusted.
    pub fn look_up(trust: &Trust, peer: &Subtree, name: &[u8; 8]) -> Result<Vec<Self>> {
        let grants = match trust.view().key_with_prefix(name)? {
            Some(key) if !trust.is_revoked(&key)? => trust.live_grants(&key)?,
            _ => Vec::new(),
        };
        let is_named = |grant: &&Grant| keys_below(peer, grant).last().is_some_and(|key| key == grant.key);
        Ok(grants.iter().filter(is_named).map(|grant| Self::Known(grant.subtree())).collect())
    }

    /// The subtree from whose share it takes a place.
    pub fn subtree(&self) -> &Subtree {
        let (Self::Known(subtree)
        | Self::Below(subtree)
        | Self::Children { sponsor: subtree, .. }
        | Self::Unread { peer: subtree, .. }
        | Self::WhileMeeting { above: subtree, .. }) = self;
        subtree
    }

    /// The key, if it is that of `grant` or one above.
    pub fn key_on(&self, grant: &Grant) -> Option<Key> {
        match self {
            Self::Known(subtree) => subtree.last().copied().filter(|_| subtree.holds(&grant.subtree())),
            Self::Unread { peer, name } => keys_below(peer, grant).find(|key| key.0.starts_with(name)),
            Self::Below(above) | Self::WhileMeeting { above, .. } => keys_below(above, grant).next(),
            Self::Children { sponsor, are_subkeys, .. } => keys_below(sponsor, grant)
                .next()
                .filter(|child| *are_subkeys == (*child == grant.key && grant.role == Role::Subkey)),
        }
    }

    /// Whether it stands for `key`, which has these live `grants`. A revocation ends a key under all its sponsors.
    pub fn is_about(&self, key: &Key, grants: &[Grant]) -> bool {
        let is_below = |above| grants.iter().any(|grant| keys_below(above, grant).any(|it| it == *key));
        match self {
            Self::Known(subtree) => subtree.last() == Some(key),
            Self::Unread { peer, name } => key.0.starts_with(name) && is_below(peer),
            Self::Below(above) | Self::WhileMeeting { above, .. } => is_below(above),
            Self::Children { .. } => grants.iter().any(|grant| self.key_on(grant) == Some(*key)),
        }
    }

    /// The key, while it is still trusted there. One that was named may be trusted under any sponsor.
    pub fn live_key(&self, trust: &Trust) -> Result<Option<Key>> {
        match self {
            Self::Known(subtree) if !trust.is_live(subtree)? => match subtree.last() {
                Some(key) => Ok(trust.looks_trusted(key)?.then_some(*key)),
                None => Ok(None),
            },
            Self::Known(subtree)
            | Self::Below(subtree)
            | Self::Children { sponsor: subtree, .. }
            | Self::WhileMeeting { above: subtree, .. } => {
                let key = subtree.last().or(trust.view().roots().first()).copied();
                Ok(trust.is_live(subtree)?.then_some(key).flatten())
            }
            Self::Unread { peer, name } => {
                Self::look_up(trust, peer, name)?.first().map_or(Ok(None), |known| known.live_key(trust))
            }
        }
    }
}

/// The keys below the peer's, down to `grant`.
fn keys_below(peer: &Subtree, grant: &Grant) -> impl Iterator<Item = Key> {
    let keys = grant.chain.iter().copied().chain([grant.key]);
    keys.skip_while(|key| peer.last().is_some_and(|own| own != key)).skip(usize::from(!peer.is_empty()))
}
