//! Decides when to send samples of the subtrees that are full at the peer, in which no search takes place.

use super::Outbox;
use super::full::FullSubtrees;
use crate::meeting::limits::MAX_NAMED_SUBTREES;
use crate::meeting::{Host, Result};
use crate::store::Subtree;

#[derive(Default)]
pub struct Unsought {
    subtrees: Vec<Subtree>,
    /// Of how many it has seen whether they are full here too, and then queued the latest revoked keys.
    sampled: usize,
    /// Of how many the latest rosters have been queued.
    queued: usize,
}

impl Unsought {
    /// Notes a subtree that is left out as full, if it is so at the peer.
    pub fn note_left_out(&mut self, full: &FullSubtrees, subtree: &Subtree) {
        if full.at_peer(subtree).or_else(|| full.declined_around(subtree)) == Some(subtree)
            && self.subtrees.len() < MAX_NAMED_SUBTREES
            && !self.subtrees.contains(subtree)
        {
            self.subtrees.push(subtree.clone());
        }
    }

    pub fn is_all_queued(&self) -> bool {
        self.queued == self.subtrees.len()
    }

    /// Queues the latest revoked keys of those that are full on both sides.
    pub fn queue_first(&mut self, host: &Host, full: &FullSubtrees, outbox: &mut Outbox) -> Result<()> {
        for subtree in &self.subtrees[std::mem::replace(&mut self.sampled, self.subtrees.len())..] {
            if full.on_both_sides(subtree).is_some() {
                outbox.push_unsought_revoked(&host.view()?, full, subtree)?;
            }
        }
        Ok(())
    }

    /// Queues the latest rosters, and the latest revoked keys of the other subtrees.
    pub fn queue_rest(&mut self, host: &Host, full: &FullSubtrees, outbox: &mut Outbox) -> Result<()> {
        for subtree in &self.subtrees[std::mem::replace(&mut self.queued, self.subtrees.len())..] {
            outbox.push_unsought(&host.view()?, subtree)?;
            if full.on_both_sides(subtree).is_none() {
                outbox.push_unsought_revoked(&host.view()?, full, subtree)?;
            }
        }
        Ok(())
    }
}
