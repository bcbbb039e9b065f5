//! The revoked subkeys that a partial device names to a device that keeps other scopes.
//!
//! A subkey may have one sponsor in the scopes of each device. Neither device then reconciles the other's enrollment or
//! marker, and the revocation is not unattached. So such keys are named along with the unattached revocations, but with
//! [`NO_SIGNER`]: the peer takes only the revocations of keys of which it has an enrollment. Taking all of them would
//! fill its room for unattached revocations.
//!
//! Only the latest are named to a peer that can cross-check the others. For any other peer they go in pages, and if they
//! are too many for those, each meeting draws some of the rest.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;

use super::offer::NAMED_FIRST;
use super::pages::{self, NAMES_IN_PAGE, Page};
use super::{Ledger, MOST_READ, Offered, draw_markers, salted_lot};
use crate::fact::Key;
use crate::store::address::Tier;
use crate::store::sums::Digest;
use crate::store::{Item, Position, Result, StoreError, View};
use crate::trust::LogPoint;

pub(super) const NO_SIGNER: [u8; 8] = [0; 8];
/// One meeting names this many of the keys that have no place in the pages, in 2.5 KB.
pub(super) const DRAWN_ANEW: usize = 256;

#[derive(Clone, Default)]
pub(crate) struct RevokedSubkeys {
    /// The latest. If there are no `pages`, these are all that are named.
    pub first: Vec<Offered>,
    pub pages: Vec<Page>,
    pub keys: BTreeSet<[u8; 8]>,
    /// The markers of those keys, in order, if others may have been left out.
    chosen_markers: Option<Vec<Position>>,
    /// A fingerprint of the markers that they were chosen from, and the pages that there was room for.
    made_for: ([u8; 16], usize),
}

/// The first bytes of all the keys that are enrolled as subkeys, in ascending order.
#[derive(Clone, Default)]
pub(crate) struct Subkeys {
    pub revoked: Arc<[[u8; 8]]>,
    pub unrevoked: Arc<[[u8; 8]]>,
}

impl Ledger {
    pub(crate) fn subkeys(&self) -> Result<Subkeys> {
        let (view, mut kept) = (self.store().view()?, self.unattached.all_subkeys.lock());
        if let Some((_, subkeys)) = kept.as_ref().filter(|(as_of, _)| *as_of == LogPoint::of(&view)) {
            return Ok(subkeys.clone());
        }
        let (mut revoked, mut unrevoked) = (Vec::new(), Vec::new());
        view.visit_subkeys(|key, is_revoked| {
            if is_revoked { &mut revoked } else { &mut unrevoked }.push(key)
        })?;
        let subkeys = Subkeys { revoked: revoked.into(), unrevoked: unrevoked.into() };
        *kept = Some((LogPoint::of(&view), subkeys.clone()));
        Ok(subkeys)
    }

    /// Calls `pause` between pieces of the work, with no lock held.
    pub(crate) fn revoked_subkeys(
        &self,
        most_pages: usize,
        salt: &[u8; 32],
        pause: &dyn Fn(),
    ) -> Result<Arc<RevokedSubkeys>> {
        let view = self.store().view()?;
        let mut named = self.chosen_subkeys(&view, most_pages, pause)?;
        if let Some(chosen) = named.chosen_markers.as_ref().filter(|_| most_pages > 0) {
            let lot = |mark: &Item| chosen.binary_search(&mark.at).is_err().then(|| salted_lot(salt, mark));
            let others = draw(&view, DRAWN_ANEW, lot, pause)?.into_iter().map(|(_, name)| name);
            let RevokedSubkeys { first, keys, .. } = Arc::make_mut(&mut named);
            first.extend(others.filter(|name| keys.insert(name.key)));
        }
        Ok(named)
    }

    fn chosen_subkeys(
        &self,
        view: &View,
        most_pages: usize,
        pause: &dyn Fn(),
    ) -> Result<Arc<RevokedSubkeys>> {
        let marks = view.sum(&Tier::RevokedSubkeys.span(), &Digest::default())?.fingerprint(&[0; 32]);
        let made_for = (marks, most_pages);
        if let Some(kept) = self.unattached.subkeys.lock().clone().filter(|kept| kept.made_for == made_for) {
            return Ok(kept);
        }
        let most = NAMED_FIRST.max(most_pages * NAMES_IN_PAGE / 2);
        let drawn = draw(view, most, |mark| Some(!mark.at), pause)?;
        // The latest can all be one thief's. So they take turns with a draw that is shared down the tree.
        let in_turns = latest(view)?.into_iter().interleave(drawn.iter().map(|(_, name)| *name));
        let names = in_turns.unique_by(|name| name.key).take(most).collect_vec();
        let (first, others) = names.split_at(names.len().min(NAMED_FIRST));
        let pages = pages::cut_to_fit(others, most_pages);
        let paged = pages.iter().flat_map(|page| page.names.iter());
        let keys: BTreeSet<_> = paged.chain(first).map(|name| name.key).collect();
        let marks = drawn.iter().filter(|(_, name)| keys.contains(&name.key)).map(|(at, _)| *at);
        let chosen_markers = Some(marks.sorted().collect_vec())
            .filter(|marks| drawn.len() == most || marks.len() < drawn.len());
        let named = Arc::new(RevokedSubkeys { first: first.to_vec(), pages, keys, chosen_markers, made_for });
        *self.unattached.subkeys.lock() = Some(named.clone());
        Ok(named)
    }
}

fn latest(view: &View) -> Result<Vec<Offered>> {
    let mut latest = Vec::new();
    for (_, key) in view.revoked_keys(0..view.end(), MOST_READ)? {
        latest.extend((!view.may_be_member(&key)? && view.is_enrolled(&key)?).then(|| name(key)));
    }
    Ok(latest)
}

fn draw(
    view: &View,
    most: usize,
    lot: impl Fn(&Item) -> Option<u64>,
    pause: &dyn Fn(),
) -> Result<Vec<(Position, Offered)>> {
    let go_on = || {
        pause();
        Ok::<_, StoreError>(())
    };
    let mut drawn = Vec::new();
    for some in draw_markers(view, &[Tier::RevokedSubkeys], most, lot, go_on)?.chunks(MOST_READ) {
        for at in some {
            drawn.extend(view.read(*at)?.fact.subject().map(|key| (*at, name(key))));
        }
        pause();
    }
    Ok(drawn)
}

fn name(key: Key) -> Offered {
    Offered { key: key.0.as_chunks().0[0], signer: NO_SIGNER }
}
