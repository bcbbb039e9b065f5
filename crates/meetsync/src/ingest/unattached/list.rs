//! The list of a device's unattached revocations, and the work that brings it up to date.
//!
//! A thief decides how much work that is, and can add to it at any time. So the work is done in **passes**. Each pass
//! brings the list up to one view, whatever arrives meanwhile. A pass is done in pieces, and whichever thread comes
//! next goes on with it. The list changes only when a pass ends, so it is always the complete list of some view.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashSet;
use itertools::Itertools;

use super::UnattachedOffer;
use super::room::KnownSigners;
use super::table::{Changes, UnattachedTable};
use crate::fact::{Date, Fact, Key, Role};
use crate::platform::work;
use crate::store::{
    DroppedKeys, Generation, Position, Result, Subtree, UnmarkedCursor, UnmarkedSearch, View,
};

const NEWS_AT_ONCE: usize = 16;
/// The reads of one piece of the work.
pub(super) const WHOLE_PIECE: u64 = 8192;

pub(super) struct Unattached {
    pub generation: Generation,
    /// The end of the view whose list this is. `None` before the first pass has ended.
    as_of: Option<Position>,
    searched_to: UnmarkedCursor,
    pub by_key: Arc<UnattachedTable>,
    /// The first bytes of the keys that are left out of it since a refused thief may have planted their revocations, in
    /// ascending order.
    pub planted: Arc<[[u8; 8]]>,
    pub dropped: DroppedKeys,
    /// Each is made when it is first needed.
    pub offer: Option<Arc<UnattachedOffer>>,
    pub digest: Option<[u8; 32]>,
    /// Grows with each change that may alter the offer.
    pub edition: u64,
    /// The signers of the revocations that meetings have taken since and that were not prepaid. Each comes with the end
    /// of the log before it, and whether it is quiet.
    pub taken_since: Vec<(Position, Key, bool)>,
    pub signers: KnownSigners,
    pass: Option<Pass>,
    /// The last stretch of the log that was found to have at most so many revocations, and none of a sponsor. A daemon
    /// asks after every event.
    found_quiet: Cell<Option<(Position, Position, usize)>>,
}

struct Pass {
    view: View,
    /// The work that is left: late enrollments from here on, revocations, and what follows from those.
    enrolled_to: Position,
    unread: Range<Position>,
    search: UnmarkedSearch,
    unchecked: Vec<Key>,
    /// What it has found.
    changes: Changes,
    planted: Vec<[u8; 8]>,
    /// So that the unattached revocations of one sponsor share its chain.
    sponsors: HashSet<Subtree>,
    has_seen_fall: bool,
}

#[derive(Clone)]
pub(super) struct UnattachedRevocation {
    pub revoked_at: Position,
    pub known: Known,
}

/// What places an unattached revocation in the tree.
#[derive(Clone)]
pub(super) enum Known {
    /// The key's first enrollment, which has prepaid the revocation.
    Enrollment(Enrolled),
    /// No enrollment is held, so it counts against whoever signed the revocation, on that date. The flag is the
    /// record's `is_of_member`. The date is in bytes, since padding would cost each unattached revocation 8 more.
    Signer(Key, [u8; size_of::<Date>()], bool),
    /// The same, for a revocation in the room of the quiet ones.
    SignerOfQuiet(Key),
}

/// With the flag first, [`Known`] keeps its tag there, and each unattached revocation takes 8 bytes less.
#[derive(Clone)]
#[repr(C)]
pub(super) struct Enrolled {
    pub is_member: bool,
    /// As much of the revocation's signer as an offer names.
    pub signer: [u8; 8],
    pub sponsor: Subtree,
    pub at: Position,
}

enum Standing {
    Unattached(UnattachedRevocation),
    /// It is quiet, and a refused thief may have planted it.
    Planted,
    Other,
}

impl UnattachedRevocation {
    /// `None` unless `key` is revoked and has no live enrollment. A quiet one that a refused thief may have planted is left out.
    pub fn find(view: &View, key: &Key) -> Result<Option<Self>> {
        Ok(if let Standing::Unattached(found) = Self::look_up(view, key)? { Some(found) } else { None })
    }

    fn look_up(view: &View, key: &Key) -> Result<Standing> {
        if view.is_enrolled(key)? {
            return Ok(Standing::Other);
        }
        let Some(record) = view.revoking(key)? else { return Ok(Standing::Other) };
        let signed = |revocation: &Fact| (revocation.author(), revocation.date());
        let Some((signer, date)) = record.fact.revocation().map(signed) else { return Ok(Standing::Other) };
        let enrolled = view.first_enrollment(key)?.map(|link| Enrolled {
            sponsor: link.chain.clone(),
            at: link.at,
            is_member: link.enrollment().role != Role::Subkey,
            signer: signer.0.as_chunks().0[0],
        });
        let known = match (enrolled, view.is_quiet(&record)?) {
            (Some(enrolled), true) if !view.came_unenrolled(key, &record)? => {
                match was_member_at(view, &signer, record.at)? {
                    true => Known::Enrollment(enrolled),
                    false => return Ok(Standing::Planted),
                }
            }
            (Some(enrolled), false) => Known::Enrollment(enrolled),
            (None, false) => Known::Signer(signer, date.to_be_bytes(), record.is_of_member),
            (_, true) => Known::SignerOfQuiet(signer),
        };
        Ok(Standing::Unattached(Self { revoked_at: record.at, known }))
    }

    pub fn enrolled(&self) -> Option<&Enrolled> {
        if let Known::Enrollment(enrolled) = &self.known { Some(enrolled) } else { None }
    }
}

/// Whether `key` was a root, or a live admin or device by its first enrollment, when the log ended `at` that position.
/// It could then have brought any prepaid revocation in a meeting. No later fact changes this.
fn was_member_at(view: &View, key: &Key, at: Position) -> Result<bool> {
    let subtree = match view.first_enrollment(key)? {
        _ if view.roots().contains(key) => Subtree::from_iter([*key]),
        Some(link) if link.at < at && link.enrollment().role != Role::Subkey => link.subtree(),
        _ => return Ok(false),
    };
    let falls = subtree.iter().map(|above| view.revoked_at(above));
    itertools::process_results(falls, |falls| falls.flatten().all(|fell_at| at < fell_at))
}

impl Unattached {
    /// Starts a list for which all the work is still to be done.
    pub fn new(view: &View, dropped: DroppedKeys) -> Self {
        Self {
            generation: view.generation(),
            as_of: None,
            searched_to: UnmarkedCursor::default(),
            by_key: Arc::default(),
            planted: Arc::default(),
            dropped,
            offer: None,
            digest: None,
            edition: 0,
            taken_since: Vec::new(),
            signers: KnownSigners::default(),
            pass: None,
            found_quiet: Cell::default(),
        }
    }

    pub fn start_again(&mut self) {
        (self.as_of, self.searched_to, self.pass, self.by_key, self.planted) = Default::default();
        (self.offer, self.digest, self.edition) = (None, None, self.edition + 1);
    }

    /// Works for about so many `reads`, and returns whether the list is then that of a view which ends at `wanted` or
    /// later. That takes the rest of the pass that is under way, and at most one more, which is to `latest`.
    pub fn catch_up(&mut self, latest: &View, wanted: Position, reads: u64) -> Result<bool> {
        let until = work::so_far().reads + reads;
        while self.as_of < Some(wanted) {
            // One that fails is dropped, since a later view may no longer have the file that cannot be read.
            let mut pass =
                self.pass.take().map_or_else(|| Pass::new(latest, self.as_of, &self.searched_to), Ok)?;
            while pass.has_work_left() {
                if work::so_far().reads >= until {
                    self.pass = Some(pass);
                    return Ok(false);
                }
                pass.step(&self.by_key)?;
            }
            self.take_in(pass);
        }
        Ok(true)
    }

    /// The end of the view whose list comes next: that of the pass under way, or else `latest`.
    pub fn next_end(&self, latest: &View) -> Position {
        self.pass.as_ref().map_or(latest, |pass| &pass.view).end()
    }

    /// Whether bringing the list up to date may be more work than a meeting does in passing. A meeting can handle `few`
    /// new revocations.
    pub fn is_behind(&self, view: &View, few: usize) -> Result<bool> {
        let (Some(as_of), None) = (self.as_of, &self.pass) else { return Ok(true) };
        if as_of >= view.end() {
            return Ok(false);
        }
        if self.searched_to.entries_left(view) > few as u64 || view.late_enrollments(as_of)?.next().is_some()
        {
            return Ok(true);
        }
        let question = Some((as_of, view.end(), few));
        if self.found_quiet.get() == question {
            return Ok(false);
        }
        let new = view.revoked_keys(as_of..view.end(), few + 1)?;
        for (_, key) in &new {
            if may_sponsor(view, key)? && view.enrollments_by(key)?.next().is_some() {
                return Ok(true);
            }
        }
        self.found_quiet.set(question.filter(|_| new.len() <= few));
        Ok(new.len() > few)
    }

    /// The unattached revocations of `view` that were stored after the list was made.
    pub fn revoked_since(&self, view: &View) -> Result<BTreeMap<Key, UnattachedRevocation>> {
        let mut found = BTreeMap::new();
        for (_, key) in view.revoked_keys(self.as_of.unwrap_or(0)..view.end(), usize::MAX)? {
            if self.by_key.get(&key).is_none() {
                found.extend(
                    UnattachedRevocation::find(view, &key)?
                        .map(|unattached_revocation| (key, unattached_revocation)),
                );
            }
        }
        Ok(found)
    }

    fn take_in(&mut self, pass: Pass) {
        if pass.has_seen_fall || !pass.changes.is_empty() || !pass.planted.is_empty() {
            (self.offer, self.edition) = (None, self.edition + 1);
        }
        if !pass.planted.is_empty() {
            self.planted = self.planted.iter().copied().chain(pass.planted).sorted().dedup().collect();
        }
        if !pass.changes.is_empty() {
            self.digest = None;
            Arc::make_mut(&mut self.by_key).apply(pass.changes);
        }
        self.taken_since.retain(|(after, ..)| *after >= pass.view.end());
        (self.as_of, self.searched_to) = (Some(pass.view.end()), pass.search.end());
    }
}

impl Pass {
    fn new(view: &View, from: Option<Position>, searched_to: &UnmarkedCursor) -> Result<Self> {
        let mut search = UnmarkedSearch::new(view, searched_to)?;
        if from.is_none() {
            search.include_cut_off_markers(view);
        }
        let start = from.unwrap_or(view.end());
        Ok(Self {
            view: view.clone(),
            enrolled_to: start,
            unread: start..view.end(),
            search,
            unchecked: Vec::new(),
            changes: Changes::default(),
            planted: Vec::new(),
            sponsors: HashSet::new(),
            has_seen_fall: false,
        })
    }

    fn has_work_left(&self) -> bool {
        !(self.unchecked.is_empty()
            && self.enrolled_to >= self.view.end()
            && self.unread.is_empty()
            && self.search.is_done())
    }

    fn step(&mut self, listed: &UnattachedTable) -> Result<()> {
        if let Some(key) = self.unchecked.pop() {
            if self.get(listed, &key).is_none() {
                match UnattachedRevocation::look_up(&self.view, &key)? {
                    Standing::Unattached(mut unattached_revocation) => {
                        if let Known::Enrollment(Enrolled { sponsor, .. }) = &mut unattached_revocation.known
                        {
                            *sponsor = self.sponsors.get_or_insert(sponsor.clone()).clone();
                        }
                        self.changes.insert(key, Some(unattached_revocation));
                    }
                    Standing::Planted => self.planted.push(key.0.as_chunks().0[0]),
                    Standing::Other => {}
                }
            }
        } else if self.enrolled_to < self.view.end() {
            self.read_late_enrollment(listed)?;
        } else if !self.unread.is_empty() {
            self.read_revocations(listed)?;
        } else {
            self.unchecked = self.search.go_on(&self.view, NEWS_AT_ONCE)?;
        }
        Ok(())
    }

    fn get<'a>(&'a self, listed: &'a UnattachedTable, key: &Key) -> Option<&'a UnattachedRevocation> {
        self.changes.get(key).map_or_else(|| listed.get(key), Option::as_ref)
    }

    fn read_late_enrollment(&mut self, listed: &UnattachedTable) -> Result<()> {
        let late = self.view.late_enrollments(self.enrolled_to)?.next().transpose()?;
        self.enrolled_to = late.as_ref().map_or(self.view.end(), |record| record.at + 1);
        if let Some(key) =
            late.and_then(|record| record.fact.subject()).filter(|key| listed.get(key).is_some())
        {
            self.changes.insert(key, None);
            // That enrollment may have been cut off since.
            self.unchecked.push(key);
        }
        Ok(())
    }

    fn read_revocations(&mut self, listed: &UnattachedTable) -> Result<()> {
        let new = self.view.revoked_keys(self.unread.clone(), NEWS_AT_ONCE)?;
        for (at, key) in &new {
            if may_sponsor(&self.view, key)? && self.view.is_enrolled(key)? {
                self.unchecked.extend(self.search.include_fall(&self.view, key)?);
                self.has_seen_fall = true;
            }
            // A key is checked again when it gets an enrollment as a member, which prepays its revocation even if the
            // enrollment is cut off.
            if self
                .get(listed, key)
                .is_some_and(|unattached_revocation| unattached_revocation.enrolled().is_none())
            {
                self.changes.insert(*key, None);
                self.unchecked.push(*key);
            }
            self.unread.end = *at;
        }
        if new.len() < NEWS_AT_ONCE {
            self.unread = 0..0;
        }
        Ok(())
    }
}

fn may_sponsor(view: &View, key: &Key) -> Result<bool> {
    // Nearly all revoked keys are subkeys, which the index shows by itself.
    let highest = if view.may_be_member(key)? { view.enrollments(key)?.next().transpose()? } else { None };
    Ok(view.roots().contains(key) || highest.is_some_and(|link| link.enrollment().role != Role::Subkey))
}
