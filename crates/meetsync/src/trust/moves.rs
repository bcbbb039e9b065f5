//! Which keys were one device's, by their sponsors' words. A removal is [undone](super::undone) also if the device comes
//! back under a new key.
//!
//! The words are not verified here. They can only raise a flag, as whoever signs a team's rosters can anyway.

use std::collections::HashMap;

use itertools::Itertools;

use super::Trust;
use super::edited::Edits;
use super::signers::LiveSigners;
use crate::fact::{Body, Fact, Key, Scope};
use crate::store::{Result, Subtree};

pub const KIND: u8 = 8;
/// A key, its signature, and whether it was an admin's.
pub const NAMED_BYTES: usize = 32 + 64 + 1;
/// Only a thief gives a team more signers, or a device more earlier keys, than this.
const MAX_FOLLOWED: usize = 32;

/// The new key of which `fact` speaks, and the keys that its device had before.
pub fn parse(fact: &Fact) -> Option<(Key, Vec<Key>)> {
    let Body::Unknown { kind: KIND, bytes } = fact.body() else { return None };
    let (new, named) = bytes.split_first_chunk()?;
    let earlier = named.chunks_exact(NAMED_BYTES).filter_map(|one| one.first_chunk().copied().map(Key));
    Some((Key(*new), earlier.take(MAX_FOLLOWED).collect()))
}

/// For each earlier key, the keys that followed it.
#[derive(Default)]
pub struct Moves(HashMap<Key, Vec<Key>>);

impl Moves {
    /// Those that led to one of `keys`, as the team's live signers, the `others` and the earlier keys' sponsors have said.
    pub fn to(
        trust: &Trust,
        team: &Scope,
        keys: &[Key],
        others: &[Subtree],
        edits: &mut Edits,
    ) -> Result<Self> {
        let (mut signers, mut sponsors) = (LiveSigners::new(trust, trust.view().rosters(team)?), Vec::new());
        while sponsors.len() < MAX_FOLLOWED
            && let Some(is_live) = signers.advance()?
        {
            sponsors.extend(is_live.then(|| signers.chain().clone()));
        }
        sponsors.extend(others.iter().unique().take(MAX_FOLLOWED).cloned());
        sponsors.iter().try_for_each(|sponsor| edits.read(trust, sponsor))?;
        let mut moves = Self::default();
        for key in keys {
            let (mut found, mut searched) = (vec![*key], 0);
            while let Some(&later) = found.get(searched) {
                // A word must count whether or not its sponsor has signed a roster yet, or a flag would come late.
                if searched > 0
                    && sponsors.len() < 3 * MAX_FOLLOWED
                    && let Some(grant) = trust.best_grant(&later)?
                    && !grant.chain.is_empty()
                    && !sponsors.contains(&grant.chain)
                {
                    edits.read(trust, &grant.chain)?;
                    sponsors.push(grant.chain);
                }
                searched += 1;
                for earlier in sponsors.iter().flat_map(|sponsor| edits.keys_before(sponsor, &later)) {
                    if found.len() <= MAX_FOLLOWED && !found.contains(earlier) {
                        found.push(*earlier);
                        moves.0.entry(*earlier).or_default().push(*key);
                    }
                }
            }
        }
        Ok(moves)
    }

    pub fn new_keys(&self) -> impl Iterator<Item = Key> {
        self.0.values().flatten().copied().sorted().dedup()
    }

    /// The `keys` and those that followed them, in order.
    pub fn with_later(&self, keys: &[Key]) -> Vec<Key> {
        let later = keys.iter().filter_map(|key| self.0.get(key)).flatten();
        keys.iter().chain(later).copied().sorted().dedup().collect()
    }
}
