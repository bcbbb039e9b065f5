//! Reading a team's live versions, a bounded number at a time. A dead lane takes one step, whatever is in it.

use std::collections::BTreeMap;

use super::Trust;
use crate::store::{Lane, Listing, Result, RosterScan};

/// The most versions that are held in memory at once.
pub const MAX_WINDOW: usize = 16 * 1024;
/// A window keeps no more lists of one version than this.
const MAX_DOCUMENTS: usize = 8;

/// Some of a team's live versions, each with its distinct lists of members.
pub type Window = BTreeMap<u64, Vec<Listing>>;

/// Where each lane that a scan enters is cut, if it is. The same scan of the same view enters the same lanes,
/// so only the first of several windows has to look their keys up.
#[derive(Default)]
pub struct Signers(Vec<Option<u8>>);

impl Signers {
    pub fn len(&self) -> usize {
        self.0.len()
    }
}

impl Trust<'_> {
    /// The `size` highest live versions from `highest` down.
    pub(super) fn window(&self, scan: RosterScan, highest: u64, size: usize) -> Result<Window> {
        self.window_with(&mut Signers::default(), scan, highest, size)
    }

    pub(super) fn window_with(
        &self,
        Signers(cuts): &mut Signers,
        mut scan: RosterScan,
        highest: u64,
        size: usize,
    ) -> Result<Window> {
        let (mut window, mut known_live, mut entered) = (Window::new(), Lane::default(), 0);
        while let Some(lane) = scan.next_lane()? {
            if entered == cuts.len() {
                let checked = lane.iter().zip(known_live.iter()).take_while(|(a, b)| a == b).count();
                cuts.push(self.first_revoked(&lane[checked..])?.map(|cut| (checked + cut) as u8));
            }
            match cuts[entered] {
                Some(cut) => scan.skip_all_in(&lane[..=cut.into()].iter().copied().collect())?,
                None => {
                    known_live = lane;
                    scan.skip_down_to(highest)?;
                    fill(&mut window, &mut scan, size)?;
                }
            }
            entered += 1;
        }
        Ok(window)
    }
}

/// Adds the listings of the scan's current lane.
fn fill(window: &mut Window, scan: &mut RosterScan, size: usize) -> Result<()> {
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
pub fn below(window: &Window, size: usize) -> Option<u64> {
    window.keys().next().filter(|_| window.len() == size)?.checked_sub(1)
}
