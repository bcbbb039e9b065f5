//! Orphans: the revocations of keys that have no live enrollment.
//!
//! No mark stands for an orphan, so no sum shows that a peer lacks it. Yet a live sponsor can enroll its key at any
//! time. So a meeting compares a `digest` of all revoked keys, and if that differs, each side makes an `offer` of its
//! orphans. A thief can make any number of them, so the offer is capped, and so is the `room` for those that no
//! enrollment has paid for. `journal/bug-13-revocations-left-behind.md` has the reasons.

mod dead_keys;
mod digest;
mod offer;
mod pages;
mod room;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;

pub(crate) use offer::{IN_ALL as ORPHANS_IN_ALL, IN_GROUP as ORPHANS_IN_GROUP, Offered, OrphanOffer};
pub(crate) use pages::{HeardPages, NAMES_IN_PAGE, Page};

use super::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use super::{Ledger, Refusal};
use crate::fact::{Fact, Key, Role};
use crate::store::{Position, Result, StoreError, Subtree, View};
use crate::trust::LogPoint;
use dead_keys::{DeadKeys, VainInquiries};
use digest::RevokedDigest;
use room::Room;

/// With more new revocations than this, going through the index is quicker than reading them.
const MOST_READ: usize = 1024;

/// What is kept between meetings. All but `heard` and `in_vain` follows from the store.
#[derive(Default)]
pub(super) struct OrphanCache {
    digest: Mutex<Option<RevokedDigest>>,
    orphans: Mutex<Option<Orphans>>,
    heard: HeardPages,
    in_vain: VainInquiries,
    dead: Mutex<Option<(LogPoint, Arc<DeadKeys>)>>,
}

struct Orphans {
    as_of: LogPoint,
    by_key: BTreeMap<Key, Orphan>,
    /// Each is made when it is first needed.
    offer: Option<Arc<OrphanOffer>>,
    digest: Option<[u8; 32]>,
}

struct Orphan {
    signer: Key,
    revoked_at: Position,
    /// The key's first enrollment, if any is held. That has paid for the revocation.
    enrolled: Option<Enrolled>,
}

struct Enrolled {
    sponsor: Subtree,
    at: Position,
    is_member: bool,
}

/// The first bytes of a key to ask a peer for. It is paid for if an enrollment of it is held.
pub(crate) struct WantedOrphan {
    pub key: [u8; 8],
    pub is_paid: bool,
}

/// What came of the orphans that a peer sent.
#[derive(Default)]
pub(crate) struct OrphansTaken {
    pub new: u64,
    pub new_bytes: u64,
    pub is_disk_full: bool,
}

impl Ledger {
    /// A digest of the keys that are revoked in `view`, or in a later one.
    pub(crate) fn revoked_digest(&self, view: &View) -> Result<[u8; 32]> {
        RevokedDigest::update(&mut self.orphans.digest.lock(), view)
    }

    /// A digest of those of them that are orphans.
    pub(crate) fn orphans_digest(&self) -> Result<[u8; 32]> {
        self.with_orphans(|_, orphans| {
            Ok(*orphans.digest.get_or_insert_with(|| digest_of(orphans.by_key.keys())))
        })
    }

    pub(crate) fn vain_inquiries(&self) -> &VainInquiries {
        &self.orphans.in_vain
    }

    pub(crate) fn dead_keys(&self) -> Result<Arc<DeadKeys>> {
        let mut kept = self.orphans.dead.lock();
        let view = self.store().view()?;
        let dead = match &*kept {
            // A new list needs few of the records that this reads, so one that cannot be read must not stop it.
            Some((as_of, dead)) if dead.still_hold(*as_of, &view).unwrap_or(false) => dead.clone(),
            _ => dead_keys::list(&view)?.into(),
        };
        Ok(kept.insert((LogPoint::of(&view), dead)).1.clone())
    }

    /// Whether an orphan would be taken of which neither the key nor the signer is known.
    pub(crate) fn has_room_for_strangers(&self) -> Result<bool> {
        self.with_orphans(|view, orphans| Room::new(view, &orphans.by_key).take(None))
    }

    /// Whether no enrollment is held of any of these keys, or of their signers.
    pub(crate) fn knows_none_of(&self, names: &[Offered]) -> Result<bool> {
        let view = self.store().view()?;
        for key in names.iter().flat_map(|name| [name.key, name.signer]).dedup() {
            if view.key_with_prefix(&key)?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(crate) fn heard_pages(&self) -> &HeardPages {
        &self.orphans.heard
    }

    pub(crate) fn offered_orphans(&self) -> Result<Arc<OrphanOffer>> {
        self.with_orphans(|view, orphans| match &orphans.offer {
            Some(offer) => Ok(offer.clone()),
            None => Ok(orphans.offer.insert(offer::choose(view, &orphans.by_key)?.into()).clone()),
        })
    }

    /// The revocations that a meeting offers, in that order, for a bundle. They end at about `max_bytes`.
    pub fn orphans_to_carry(&self, max_bytes: usize) -> Result<Vec<Fact>> {
        let (offer, view) = (self.offered_orphans()?, self.store().view()?);
        let names = offer.first.iter().chain(offer.pages().flat_map(|page| page.names.iter()));
        let (mut facts, mut bytes) = (Vec::new(), 0);
        for key in names.map(|name| name.key).unique() {
            if bytes >= max_bytes {
                break;
            }
            if let Some(record) = view.revoking_any(&key)?.next().transpose()?
                && let Some(revocation) = record.fact.revocation()
            {
                bytes += revocation.bytes().len();
                facts.push(revocation.clone());
            }
        }
        Ok(facts)
    }

    /// Of the keys that a peer offers, those that are not revoked here, and are paid for or would have room.
    pub(crate) fn wanted_orphans(&self, offered: &[Offered]) -> Result<Vec<WantedOrphan>> {
        self.with_orphans(|view, orphans| {
            let (mut room, mut wanted) = (Room::new(view, &orphans.by_key), Vec::new());
            // Remembered pages cost a peer no bytes, so what they say of one signer is looked up only once.
            let (mut signers, mut without_room) = (HashMap::new(), HashSet::new());
            for &Offered { key, signer } in offered {
                if let Some(enrolled) = view.key_with_prefix(&key)? {
                    wanted.extend(
                        (!view.is_revoked(&enrolled)?).then_some(WantedOrphan { key, is_paid: true }),
                    );
                } else if !without_room.contains(&signer)
                    && view.revoking_any(&key)?.next().transpose()?.is_none()
                {
                    let root = view.roots().iter().find(|root| root.0.starts_with(&signer)).copied();
                    let known = match signers.entry(signer) {
                        Entry::Occupied(known) => *known.get(),
                        Entry::Vacant(new) => *new.insert(root.or(view.key_with_prefix(&signer)?)),
                    };
                    if room.take(known)? {
                        wanted.push(WantedOrphan { key, is_paid: false });
                    } else {
                        without_room.insert(signer);
                    }
                }
            }
            Ok(wanted)
        })
    }

    /// Stores the valid revocations among `facts` that revoke a key anew, and are paid for or have room.
    pub(crate) fn take_orphans(&self, facts: &[Fact]) -> Result<OrphansTaken> {
        let verified: Vec<_> = self.verify(facts).into_iter().flatten().collect();
        // The lock keeps other meetings from counting on the same room.
        let taken = self.with_orphans(|view, orphans| {
            let (mut room, mut taken) = (Room::new(view, &orphans.by_key), OrphansTaken::default());
            // Counted before the commit begins, so that no other waits for that.
            room.count()?;
            let mut commit_builder = CommitBuilder::begin(self, verified.iter(), None)?;
            for fact in &verified {
                let Some(key) = fact.as_revocation().map(|revocation| revocation.key) else { continue };
                if commit_builder.transaction.is_revoked(&key)?
                    || (view.first_subtree(&key)?.is_none() && !room.take(Some(fact.author()))?)
                {
                    continue;
                }
                match commit_builder.admit(fact, FactSource::Peer)? {
                    AddOutcome::New => {
                        (taken.new, taken.new_bytes) =
                            (taken.new + 1, taken.new_bytes + fact.bytes().len() as u64)
                    }
                    AddOutcome::Refused(Refusal::DiskFull) => taken.is_disk_full = true,
                    _ => {}
                }
            }
            commit_builder.commit().map(|()| taken)
        });
        if !taken.as_ref().is_ok_and(|taken| !taken.is_disk_full) {
            self.note_declined_orphans(&verified);
        }
        match taken {
            Err(StoreError::Full) => Ok(OrphansTaken { is_disk_full: true, ..OrphansTaken::default() }),
            taken => taken,
        }
    }

    fn with_orphans<T>(&self, work: impl FnOnce(&View, &mut Orphans) -> Result<T>) -> Result<T> {
        let mut kept = self.orphans.orphans.lock();
        let view = self.store().view()?;
        let orphans = match kept.take().filter(|kept| kept.as_of.generation == view.generation()) {
            Some(mut orphans) => orphans.update(&view).map(|()| orphans)?,
            None => {
                let mut orphans = Orphans {
                    as_of: LogPoint::of(&view),
                    by_key: BTreeMap::new(),
                    offer: None,
                    digest: None,
                };
                orphans.add(&view, view.revoked_without_marks()?).map(|()| orphans)?
            }
        };
        work(&view, kept.insert(orphans))
    }
}

impl Orphans {
    fn update(&mut self, view: &View) -> Result<()> {
        let since = std::mem::replace(&mut self.as_of, LogPoint::of(view)).end;
        if since == view.end() {
            return Ok(());
        }
        for enrollment in view.late_enrollments(since)? {
            if let Some(key) = enrollment?.fact.subject()
                && self.by_key.remove(&key).is_some()
            {
                (self.offer, self.digest) = (None, None);
                // That enrollment may have been cut off since.
                self.add(view, [key])?;
            }
        }
        let new = view.revoked_keys(since..view.end(), MOST_READ)?;
        let mut fallen = Vec::new();
        for (_, key) in &new {
            fallen.extend((may_sponsor(view, key)? && view.is_enrolled(key)?).then_some(*key));
        }
        if !fallen.is_empty() || new.len() == MOST_READ {
            self.offer = None;
        }
        match revoked_below(view, fallen)?.filter(|_| new.len() < MOST_READ) {
            Some(below) => self.add(view, new.into_iter().map(|(_, key)| key).chain(below)),
            None => self.add(view, view.revoked_without_marks()?),
        }
    }

    /// Adds those of some revoked keys that have no live enrollment.
    fn add(&mut self, view: &View, keys: impl IntoIterator<Item = Key>) -> Result<()> {
        for key in keys {
            if self.by_key.contains_key(&key) || view.is_enrolled(&key)? {
                continue;
            }
            let Some(record) = view.revoking(&key)? else { continue };
            let Some(signer) = record.fact.revocation().map(Fact::author) else { continue };
            let enrolled = view.first_enrollment(&key)?.map(|link| Enrolled {
                sponsor: link.chain.clone(),
                at: link.at,
                is_member: link.enrollment().role != Role::Subkey,
            });
            self.by_key.insert(key, Orphan { signer, revoked_at: record.at, enrolled });
            (self.offer, self.digest) = (None, None);
        }
        Ok(())
    }
}

fn digest_of<'a>(in_order: impl Iterator<Item = &'a Key>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("meetsync 3 orphans");
    in_order.for_each(|key| _ = hasher.update(&key.0));
    hasher.finalize().into()
}

/// The revoked keys below `sponsors`. `None` if going through the index is quicker.
fn revoked_below(view: &View, mut sponsors: Vec<Key>) -> Result<Option<Vec<Key>>> {
    let (mut seen, mut revoked, mut read) = (BTreeSet::new(), Vec::new(), 0);
    while let Some(sponsor) = sponsors.pop() {
        for record in view.enrollments_by(&sponsor)? {
            read += 1;
            if read > MOST_READ {
                return Ok(None);
            }
            if let Some(key) = record?.fact.subject().filter(|key| seen.insert(*key)) {
                revoked.extend(view.is_revoked(&key)?.then_some(key));
                sponsors.push(key);
            }
        }
    }
    Ok(Some(revoked))
}

fn may_sponsor(view: &View, key: &Key) -> Result<bool> {
    let highest = view.enrollments(key)?.next().transpose()?;
    Ok(view.roots().contains(key) || highest.is_some_and(|link| link.enrollment().role != Role::Subkey))
}
