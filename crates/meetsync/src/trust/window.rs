//! Reads a bounded window of a team's live versions, each with the rosters that show whether it is in
//! conflict.

use std::collections::BTreeMap;

use super::Trust;
use super::signers::LiveSigners;
use crate::fact::Scope;
use crate::store::{Listing, Result, RosterScan};

/// The most versions that are held in memory at once.
pub const MAX_WINDOW: usize = 16 * 1024;
/// A window keeps no more lists of one version than this.
pub const MAX_DOCUMENTS: usize = 8;

/// Some of a team's live versions, each with its distinct lists of members.
pub type VersionWindow = BTreeMap<u64, Vec<Listing>>;

impl Trust<'_> {
    /// The `size` highest live versions from `highest` down.
    pub(crate) fn window(&self, scan: RosterScan, highest: u64, size: usize) -> Result<VersionWindow> {
        let (mut window, mut signers) = (VersionWindow::new(), LiveSigners::new(self, scan));
        while let Some(is_live) = signers.advance()? {
            if is_live {
                signers.rosters.skip_down_to(highest)?;
                fill(&mut window, &mut signers.rosters, size)?;
            }
        }
        Ok(window)
    }

    /// The highest roster of each live signer of `team`, if its version is at least `lowest`.
    pub(crate) fn highest_of_each_signer(&self, team: &Scope, lowest: u64) -> Result<Vec<Listing>> {
        let (mut highest, mut signers) = (Vec::new(), LiveSigners::new(self, self.view.rosters(team)?));
        while let Some(is_live) = signers.advance()? {
            if is_live {
                highest.extend(signers.rosters.next_listing()?.filter(|it| it.version >= lowest));
            }
        }
        Ok(highest)
    }
}

/// Adds the listings of the scan's current subtree.
fn fill(window: &mut VersionWindow, scan: &mut RosterScan, size: usize) -> Result<()> {
    while let Some(listing) = scan.next_listing()? {
        if window.len() == size
            && window.first_key_value().is_some_and(|(lowest, _)| listing.version < *lowest)
        {
            break;
        }
        let listings = window.entry(listing.version).or_default();
        if listings.len() == MAX_DOCUMENTS {
            let Some(lower) = listing.version.checked_sub(1) else { break };
            scan.skip_down_to(lower)?;
        } else if listings.iter().all(|known| known.members != listing.members) {
            listings.push(listing);
        }
        if window.len() > size {
            window.pop_first();
        }
    }
    Ok(())
}

/// Where the next window starts, if there can be one.
pub fn below(window: &VersionWindow, size: usize) -> Option<u64> {
    window.keys().next().filter(|_| window.len() == size)?.checked_sub(1)
}
