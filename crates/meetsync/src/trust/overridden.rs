//! Conflicts that a higher version has overridden without settling them. The highest version wins all the same,
//! so this changes no verdict. It only keeps the flag up.

use itertools::Itertools;

use super::signers::LiveSigners;
use super::{Conflict, Trust};
use crate::fact::{Key, Scope};
use crate::store::{Listing, Result};

/// A removal that was undone is looked for among this many of a team's latest versions.
const MAX_VERSIONS: usize = 64;

struct SignedList {
    signer: Key,
    members: Vec<Key>,
}

impl Trust<'_> {
    /// A conflict that still needs an admin, in a team whose `latest` conflict is below the version in force.
    pub(super) fn overridden_conflict(&self, latest: Conflict) -> Result<Option<Conflict>> {
        match self.undone_removal(&latest.team)? {
            None if self.is_hidden_by_its_maker(&latest)? => Ok(Some(latest)),
            found => Ok(found),
        }
    }

    /// The highest conflict in which one list dropped a member whom every later roster has listed. An admin who
    /// edits twice while away from another signs such a roster without having seen the removal.
    fn undone_removal(&self, team: &Scope) -> Result<Option<Conflict>> {
        let window = self.window(self.view.rosters(team)?, u64::MAX, MAX_VERSIONS)?;
        let mut versions = window.iter().rev();
        let Some((_, in_force)) = versions.next() else { return Ok(None) };
        let mut next = self.signed_list(&in_force[0])?;
        let (mut always_listed, mut in_conflict) = (next.members.clone(), Vec::new());
        for (version, listings) in versions {
            if listings.len() > 1 {
                in_conflict.push((*version, listings));
                continue;
            }
            // The last roster that both sides shared.
            let shared = self.signed_list(&listings[0])?;
            always_listed.retain(|key| shared.members.binary_search(key).is_ok());
            if always_listed.is_empty() {
                break;
            }
            for (version, listings) in in_conflict.drain(..) {
                let lists: Vec<_> = listings.iter().map(|listing| self.signed_list(listing)).try_collect()?;
                // An edit changes something. Whoever signs one of the lists again has chosen between them.
                if lists.iter().any(|list| list.members == next.members) {
                    break;
                }
                let brought_back = self.dropped_by_others(&lists, &always_listed, &next.signer)?;
                if !brought_back.is_empty() {
                    return Ok(Some(Conflict { brought_back, ..self.conflict(team, version, listings)? }));
                }
            }
            next = shared;
        }
        Ok(None)
    }

    /// Those of `members` that one of the lists lacks. A list by `settler` does not count, since she knew of it.
    fn dropped_by_others(&self, lists: &[SignedList], members: &[Key], settler: &Key) -> Result<Vec<Key>> {
        let lists = lists.iter().filter(|list| list.signer != *settler).collect_vec();
        let mut dropped = Vec::new();
        for key in members {
            if lists.iter().any(|list| list.members.binary_search(key).is_err()) && !self.is_revoked(key)? {
                dropped.push(*key);
            }
        }
        Ok(dropped)
    }

    /// Whether one key signed two of the lists, and nobody outside its subtree has signed a higher version. A root
    /// has nobody above it to do that.
    fn is_hidden_by_its_maker(&self, conflict: &Conflict) -> Result<bool> {
        let makers = conflict.documents.iter().map(|document| document.signer).duplicates();
        let mut makers = makers.filter(|maker| !self.view.roots().contains(maker)).collect_vec();
        let mut signers = LiveSigners::new(self, self.view.rosters(&conflict.team)?);
        while !makers.is_empty()
            && let Some(is_live) = signers.advance()?
        {
            if is_live
                && signers.rosters.next_listing()?.is_some_and(|latest| latest.version > conflict.version)
            {
                makers.retain(|maker| signers.chain().contains(maker));
            }
        }
        Ok(!makers.is_empty())
    }

    fn signed_list(&self, listing: &Listing) -> Result<SignedList> {
        let (roster, fact) = self.view.roster_at(listing.at)?;
        Ok(SignedList { signer: fact.author(), members: roster.members })
    }
}
