//! What an edit of a roster starts from.

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;

use crate::fact::{Basis, Key, Roster, Scope};
use crate::store::{Result, RosterScan, Subtree};
use crate::trust::signers::LiveSigners;
use crate::trust::{InForce, Trust};

/// Only a thief gives a team more signers than this, and they stay in the store once it is revoked.
const MAX_SIGNERS: usize = 4096;

/// A team's roster at one moment, for [`Device::edit_roster`](crate::Device::edit_roster).
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct RosterToEdit {
    /// The highest live version that is not in conflict.
    pub in_force: Option<InForce>,
    /// Whether higher versions are in conflict. An edit then undoes their changes, so show those to a person first.
    pub is_in_conflict: bool,
    /// Names both, so that the edit is signed only while they stand.
    pub basis: Basis,
}

impl RosterToEdit {
    /// No admin is shown more versions in conflict than this, and the basis covers as many.
    #[doc(hidden)]
    pub const MAX_VERSIONS: usize = 64;
}

impl Trust<'_> {
    /// The basis covers versions and members, but not who signed them: a handover's copy changes nothing.
    pub fn roster_to_edit(&self, team: &Scope) -> Result<RosterToEdit> {
        let in_force = self.apparent_roster(team)?;
        let version = in_force.as_ref().map(|roster| roster.version);
        let members = in_force.iter().flat_map(|roster| &roster.members).collect_vec();
        let mut in_conflict = Vec::new();
        for (higher, listings) in
            self.window(self.view().rosters(team)?, u64::MAX, RosterToEdit::MAX_VERSIONS)?
        {
            if Some(higher) > version {
                // A listing's own code for its members depends on which roster of that version came first.
                let lists = listings.iter().map(|listing| Ok(self.view().roster_at(listing.at)?.0.members));
                in_conflict.push((higher, lists.collect::<Result<BTreeSet<_>>>()?));
            }
        }
        let basis = Basis::of(&(team, version, members, &in_conflict));
        Ok(RosterToEdit { in_force, is_in_conflict: !in_conflict.is_empty(), basis })
    }

    /// The highest version up to `most` of any roster that is held, even one that is cut off.
    pub(crate) fn highest_version_held(&self, team: &Scope, most: u64) -> Result<Option<u64>> {
        let (mut scan, mut highest) = (self.view().rosters(team)?, None);
        for _ in 0..MAX_SIGNERS {
            if scan.next_chain()?.is_none() {
                break;
            }
            scan.skip_down_to(most)?;
            highest = highest.max(scan.next_listing()?.map(|listing| listing.version));
        }
        Ok(highest)
    }

    /// Whether `roster` lists a key that the last live roster of another key than `signer` lacks, unless that key has
    /// signed the same. A lower version counts, since a later conflict can put it in force. So does every signer,
    /// since a thief can have an admin of its own making sign one in between.
    pub(crate) fn adds_to_anothers_roster(&self, roster: &Roster, signer: &Key) -> Result<bool> {
        let mut signers = LiveSigners::new(self, self.view().rosters(&roster.team)?);
        while let Some(is_live) = signers.advance()? {
            if is_live
                && signers.chain().last() != Some(signer)
                && let Some(last) = signers.rosters.next_listing()?
            {
                let (theirs, _) = self.view().roster_at(last.at)?;
                if roster.members.iter().any(|key| theirs.members.binary_search(key).is_err())
                    && !self.is_signed_under(signers.chain(), roster)?
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether this very `roster` is signed under `chain` too.
    fn is_signed_under(&self, chain: &Subtree, roster: &Roster) -> Result<bool> {
        let mut scan = self.view().rosters_by(&roster.team, chain)?;
        scan.skip_down_to(roster.version)?;
        let Some(one) = scan.next_listing()? else { return Ok(false) };
        Ok(self.view().roster_at(one.at)?.0 == *roster)
    }

    /// Those of `keys` that the roster in force does not list, though another roster of the team does: a live one, or
    /// any by `own`. This reads all the team's rosters. The result also has each unlisted key that an edit has dropped,
    /// even if that edit is cut off.
    pub fn dropped_from(&self, team: &Scope, keys: &[Key], own: &Key) -> Result<Vec<Key>> {
        let in_force = self.apparent_roster(team)?;
        let is_out = |key: &&Key| !in_force.as_ref().is_some_and(|roster| roster.lists(key));
        let (mut unseen, mut dropped) = (keys.iter().filter(is_out).collect::<HashSet<_>>(), Vec::new());
        let mut read_all = |scan: &mut RosterScan| -> Result<()> {
            while !unseen.is_empty()
                && let Some(listing) = scan.next_listing()?
            {
                let fact = self.view().read(listing.at)?.fact;
                let members = fact.as_roster().into_iter().flat_map(|roster| &roster.members);
                dropped.extend(members.filter_map(|key| unseen.take(key)).copied());
            }
            Ok(())
        };
        for grant in self.all_grants(own)?.take(self.view().caps().enrollments_read) {
            read_all(&mut self.view().rosters_by(team, &grant?.subtree())?)?;
        }
        let mut signers = LiveSigners::new(self, self.view().rosters(team)?);
        while let Some(is_live) = signers.advance()? {
            if is_live {
                read_all(&mut signers.rosters)?;
            }
        }
        for key in unseen {
            dropped.extend(self.was_ever_dropped(team, key)?.then_some(*key));
        }
        Ok(dropped)
    }

    /// Whether `key` has itself signed a live roster of that version, and none higher.
    pub(crate) fn has_signed_version(&self, key: &Key, team: &Scope, version: u64) -> Result<bool> {
        for grant in self.all_grants(key)?.take(self.view().caps().enrollments_read) {
            let chain = grant?.subtree();
            let latest = self.view().rosters_by(team, &chain)?.next_listing()?;
            if latest.is_some_and(|listing| listing.version == version) && self.is_live(&chain)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
