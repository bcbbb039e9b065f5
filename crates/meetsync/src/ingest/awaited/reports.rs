//! Ends the waits for revocations that rest only on peers' reports, once those peers have shown what they meant.
//!
//! A peer that has too many revoked keys to name says only in which subtree they lie, and a liar could say the same. The
//! device waits there for one period. It also fetches the revocations, and keeps each one or awaits it
//! without a time limit. Once it has done that for all of a peer's, that peer's report adds nothing.
//!
//! A peer can lose markers and keep their revocations, as after a wipe. So a search ends only the report of the very
//! markers that it has gone through, which their version shows. Any other report ends by time.

use std::collections::{BTreeSet, HashSet};

use super::{Awaited, Evidence, Kind, Ledger, Name};
use crate::fact::{FactId, Key};
use crate::store::address::{Spans, Tier};
use crate::store::{Result, Subtree, View};

/// The most reports that an entry remembers. With more it ends only by time.
const MAX_REPORTS: usize = 16;
/// So many finished searches are remembered. One that is forgotten is only repeated.
const MAX_SHOWN: usize = 1024;

/// What an entry for revocations stands for.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) enum Ground {
    #[default]
    Unknown,
    /// Only these peers' reports of these subtrees, each with the version of its markers there.
    Reports(BTreeSet<(Key, (Subtree, [u8; 16]))>),
    /// Verified revocations below more sponsors than the list has places for.
    TooManySponsors,
}

impl Ground {
    /// The entry now stands for `other` too.
    pub fn add(&mut self, other: Self) {
        match (&mut *self, other) {
            (Self::Reports(reports), Self::Reports(more)) if reports.union(&more).count() <= MAX_REPORTS => {
                reports.extend(more)
            }
            (Self::TooManySponsors, _) => {}
            _ => *self = Self::Unknown,
        }
    }
}

/// The revocations that it would be no use to fetch into a full subtree, besides those that are held.
#[derive(Default)]
pub(crate) struct Unwanted {
    /// The keys that are awaited without a time limit.
    names: HashSet<Name>,
    /// The markers of the subtrees in which all keys are.
    pub lasting: Spans,
    /// The markers of the subtrees in which the list has no place for another sponsor.
    pub without_place: Spans,
}

impl Unwanted {
    pub fn has(&self, view: &View, name: &Name) -> Result<bool> {
        Ok(self.names.contains(name) || view.revoking_any(name)?.next().transpose()?.is_some())
    }
}

impl Ledger {
    pub(crate) fn unwanted_revocations(&self) -> Unwanted {
        let (list, mut unwanted) = (self.awaited.list.lock().clone(), Unwanted::default());
        for fact in &list.facts {
            let markers = || Tier::MARKERS.map(|tier| tier.subtree(&fact.chain));
            match (&fact.kind, fact.evidence()) {
                (Kind::Revocations { names: Some(names), .. }, Evidence::Lasting) => {
                    unwanted.names.extend(names)
                }
                (_, Evidence::Lasting) => unwanted.lasting.extend(markers()),
                _ if fact.ground == Ground::TooManySponsors => unwanted.without_place.extend(markers()),
                _ => {}
            }
        }
        unwanted
    }

    /// Whether `peer` has shown all its revoked keys in `subtree` when its markers there had this `version`.
    pub(crate) fn has_shown(&self, peer: &Subtree, subtree: &Subtree, version: &[u8; 16]) -> bool {
        self.name_of_search(peer, subtree, version)
            .is_some_and(|name| self.awaited.shown.lock().contains(&name))
    }

    /// Each revocation that `peer` has in these subtrees is now held, or awaited without a time limit.
    pub(crate) fn note_shown(&self, peer: &Subtree, shown: &[(Subtree, [u8; 16])]) {
        let Some(key) = peer.last().filter(|_| !shown.is_empty()) else { return };
        self.end_reports(*key, shown);
        for name in shown.iter().filter_map(|(subtree, version)| self.name_of_search(peer, subtree, version))
        {
            let all = &mut *self.awaited.shown.lock();
            all.retain(|other| *other != name);
            all.push_front(name);
            all.truncate(MAX_SHOWN);
        }
    }

    /// A repair may lose what a search has brought, and a partial store may come to keep more than it was shown.
    fn name_of_search(&self, peer: &Subtree, subtree: &Subtree, version: &[u8; 16]) -> Option<FactId> {
        let view = self.store().view().ok().filter(|view| view.keep().is_none())?;
        Some(FactId::of(&postcard::to_stdvec(&(view.generation(), peer, subtree, version)).ok()?))
    }

    /// Forgets the reports by `peer` of the markers that it has `shown`.
    fn end_reports(&self, peer: Key, shown: &[(Subtree, [u8; 16])]) {
        let has_reports = |fact: &Awaited| matches!(fact.ground, Ground::Reports(_));
        if !self.awaited.list.lock().facts.iter().any(has_reports) {
            return;
        }
        // A subtree that is cut off has no markers to show, and its keys may come back under a successor.
        let view = self.store().view();
        let is_live =
            |it: &Subtree| view.as_ref().is_ok_and(|view| matches!(view.first_revoked(it), Ok(None)));
        self.awaited.change(|list| {
            list.facts.retain_mut(|fact| {
                let Ground::Reports(reports) = &mut fact.ground else { return true };
                reports.retain(|(by, it)| !(*by == peer && shown.contains(it) && is_live(&it.0)));
                !reports.is_empty()
            })
        });
    }
}
