//! **Key histories**: the facts in which a sponsor passes on the earlier keys of a device that it has enrolled. The
//! trust rules do not know these kinds of fact. So they change no verdict, and earlier releases forward them.

use super::trail::{Step, Trail};
use super::{Body, Key, KeyUse, NetworkId};

/// The kind for a device of release 0.1.0. That release kept its old secrets, so each old key signed for the new key
/// directly.
pub(crate) const DIRECT_KIND: u8 = 8;
pub(crate) const MAX_DIRECT: usize = 5;

/// What a sponsor has said of the keys before one that it enrolled. It is not verified.
pub(crate) enum KeyHistory {
    /// A trail, with a bit for each step whose key the sponsor knows as an admin's. Whoever revokes the key may not
    /// know that, since a cut-off promotion is not passed on.
    Trail(Trail, u8),
    Direct(Key, Vec<Step>),
}

impl KeyHistory {
    pub const KINDS: [u8; 2] = [Trail::KIND, DIRECT_KIND];

    pub fn read(body: &Body) -> Option<Self> {
        match body {
            Body::Unknown { kind: Trail::KIND, bytes } => {
                let (admins, trail) = bytes.split_last()?;
                Some(Self::Trail(Trail::decode(trail)?, *admins))
            }
            Body::Unknown { kind: DIRECT_KIND, bytes } => {
                let (new, steps) = bytes.split_first_chunk()?;
                let (steps, []) = steps.as_chunks() else { return None };
                Some(Self::Direct(
                    Key(*new),
                    steps.iter().take(MAX_DIRECT).map(Step::decode).collect::<Option<_>>()?,
                ))
            }
            _ => None,
        }
    }

    pub fn new_key(&self) -> Key {
        match self {
            Self::Trail(Trail { new, .. }, _) | Self::Direct(new, _) => *new,
        }
    }

    pub fn steps(&self) -> &[Step] {
        match self {
            Self::Trail(Trail { steps, .. }, _) | Self::Direct(_, steps) => steps,
        }
    }

    /// Without the old key's own signature, a stolen sponsor could have any key revoked.
    pub fn proved(&self, network: NetworkId) -> Vec<Step> {
        match self {
            Self::Trail(trail, admins) if trail.holds(network) => {
                let as_known = |(at, step): (usize, &Step)| match admins >> at & 1 {
                    1 => Step { used_as: KeyUse::Admin, ..*step },
                    _ => *step,
                };
                trail.steps.iter().enumerate().map(as_known).collect()
            }
            Self::Trail(..) => Vec::new(),
            Self::Direct(new, steps) => {
                steps.iter().filter(|step| step.proof.is_to(network, *new)).copied().collect()
            }
        }
    }
}
