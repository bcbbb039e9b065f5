//! What peers have said that they or the device lack, which is cause for two refusals.

use meetsync::Staleness;
use meetsync::fact::{Key, Scope};
use meetsync::meeting::wire::{Message, NewsMessage};
use meetsync_testkit::Model;

use super::Question;

#[derive(Clone, Default)]
pub struct Warnings {
    /// A peer, and the first bytes of a key that it has called revoked.
    revoked: Vec<(Key, [u8; 8])>,
    lacked: Vec<(Scope, u64)>,
}

impl Warnings {
    pub fn hear(&mut self, peer: Key, message: &Message) {
        match message {
            Message::Revoked(names) | Message::News(NewsMessage::RevokedBelow(names)) => {
                self.revoked.extend(names.0.iter().map(|name| (peer, *name)))
            }
            Message::Lacks(rosters) => {
                self.lacked.extend(rosters.0.iter().map(|(_, team, version, _)| (team.clone(), *version)))
            }
            _ => {}
        }
    }

    /// Whether `why` names a key that a peer above it has called revoked, or a witness has lacked a later roster of the team.
    pub fn explain(&self, held: &Model, question: &Question, why: &Staleness) -> bool {
        let Staleness::NotAgreed { subtree } = why else { return false };
        let is_called_revoked = |key: Key| {
            let is_above = |peer: &Key| *peer != key && held.member_chains(key).any(|it| it.contains(peer));
            self.revoked.iter().any(|(peer, name)| key.0.starts_with(name) && is_above(peer))
        };
        let is_later = |(team, version): &(Scope, u64)| {
            question.team() == Some(team)
                && held.roster(team).is_none_or(|(in_force, _)| in_force <= *version)
        };
        subtree.is_some_and(is_called_revoked) || self.lacked.iter().any(is_later)
    }
}
