//! Unattached revocations: the revocations of keys that have no live enrollment.
//!
//! No marker stands for an unattached revocation, so no sum shows that a peer lacks it. Yet a live sponsor can enroll
//! its key at any time. So a meeting compares a digest of all revoked keys, and if that differs, each side makes an
//! `offer` of its unattached revocations.
//!
//! A revocation is **prepaid** if the store holds an enrollment of its key, since each enrollment is charged for one
//! revocation. It stays so once a compaction has dropped that. A thief can make any number of unattached revocations. So the offer is capped, and so is the `room` for
//! those that are not prepaid. `journal/bugs/bug-13-revocations-left-behind.md` has the reasons.

mod all_dead_keys;
mod by_signer;
mod cache_file;
mod dead_keys;
mod drawn_markers;
mod fallen_room;
mod fallen_walks;
mod groups;
mod list;
mod offer;
mod pages;
mod revoked_subkeys;
mod room;
mod table;
mod upkeep;
mod vain_rounds;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;

pub(crate) use dead_keys::{Checked, DeadKeys};
pub(crate) use drawn_markers::{draw_markers, salted_lot};
pub(crate) use offer::{Offered, UnattachedOffer};
pub(crate) use pages::{MAX_UNATTACHED_PAGES, NAMES_IN_PAGE, Page};
pub(crate) use revoked_subkeys::RevokedSubkeys;
pub(crate) use upkeep::UnattachedList;
pub(crate) use vain_rounds::RoundInputs;

use super::commit_builder::{AddOutcome, CommitBuilder, FactSource};
use super::{Ledger, Refusal};
use crate::fact::{Fact, Key};
use crate::revocations::{Origin, Stake};
use crate::store::{Position, Result, StoreError, View};
use crate::trust::LogPoint;
use all_dead_keys::AllDeadKeys;
use cache_file::CacheFile;
use dead_keys::{CheckedInVain, VainInquiries};
use list::{Unattached, UnattachedRevocation};
use pages::HeardPages;
use revoked_subkeys::{NO_SIGNER, Subkeys};
use room::Room;
use vain_rounds::VainRounds;

/// With more new revocations than this, going through the index is quicker than reading them.
const MOST_READ: usize = 1024;

/// What is kept between meetings, besides the list. Only the last four follow from the store.
#[derive(Default)]
pub(super) struct UnattachedCache {
    heard: HeardPages,
    vain_rounds: VainRounds,
    /// Keeps those two across a restart.
    file: CacheFile,
    in_vain: VainInquiries,
    checked: CheckedInVain,
    all_dead: Mutex<Option<AllDeadKeys>>,
    dead: Mutex<Option<(LogPoint, Arc<DeadKeys>)>>,
    subkeys: Mutex<Option<Arc<RevokedSubkeys>>>,
    all_subkeys: Mutex<Option<(LogPoint, Subkeys)>>,
}

/// The first bytes of a key whose revocation to ask a peer for. The revocation is prepaid if an enrollment of the key
/// is held.
pub(crate) struct WantedUnattached {
    pub key: [u8; 8],
    pub is_paid: bool,
    /// If the revocation is not prepaid: the highest revoked key on its signer's chain.
    pub below: Option<Key>,
}

/// What came of the unattached revocations that a peer sent.
#[derive(Default)]
pub(crate) struct UnattachedTaken {
    pub new: u64,
    pub new_bytes: u64,
    pub is_disk_full: bool,
    /// A revocation whose signer is not known found no room.
    pub left_strangers: bool,
}

impl Ledger {
    pub(crate) fn vain_inquiries(&self) -> &VainInquiries {
        &self.unattached.in_vain
    }

    pub(crate) fn checked_in_vain(&self) -> &CheckedInVain {
        &self.unattached.checked
    }

    /// At least the first `least` dead keys. Calls `pause` between pieces of the work, with no lock held.
    pub(crate) fn dead_keys(&self, least: usize, pause: &dyn Fn()) -> Result<Arc<DeadKeys>> {
        let kept =
            self.unattached.dead.lock().clone().filter(|(_, dead)| {
                !dead.has_more || dead.unrevoked.len() >= least.saturating_add(dead.moved)
            });
        let view = self.store().view()?;
        // A new list needs few of the records that this reads, so one that cannot be read must not stop it.
        let dead = match kept.and_then(|(as_of, dead)| dead.updated(as_of, &view).ok().flatten()) {
            Some(dead) => dead,
            None => dead_keys::list(&view, least, pause)?.into(),
        };
        *self.unattached.dead.lock() = Some((LogPoint::of(&view), dead.clone()));
        Ok(dead)
    }

    /// The revoked keys of which no enrollment is held, each with its revocation's position, the latest first.
    pub fn unenrolled_unattached(&self) -> Result<Vec<(Position, Key)>> {
        self.unattached_list.with(self.store(), &|| {}, |_, unattached| {
            let unenrolled = unattached
                .by_key
                .iter()
                .filter(|(_, unattached_revocation)| unattached_revocation.enrolled().is_none());
            Ok(unenrolled
                .map(|(key, unattached_revocation)| (unattached_revocation.revoked_at, *key))
                .sorted()
                .rev()
                .collect())
        })
    }

    /// Whether there is room for an unattached revocation of which neither the key nor the signer is known.
    pub(crate) fn has_room_for_strangers(&self, pause: &dyn Fn()) -> Result<bool> {
        self.unattached_list
            .with(self.store(), pause, |view, unattached| Room::new(view, unattached).take(None))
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

    /// The revocations that a meeting offers, in that order, for a bundle. They end at about `max_bytes`.
    pub fn unattached_to_carry(&self, max_bytes: usize) -> Result<Vec<Fact>> {
        let (offer, view) = (self.unattached_list.offer(self.store(), &|| {})?, self.store().view()?);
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

    /// Of the keys that a peer offers, those that are not revoked here, and whose revocations are prepaid or would have
    /// room. Also returns whether a key was left out whose revocation has an unknown signer.
    pub(crate) fn wanted_unattached(
        &self,
        offered: &[Offered],
        pause: &dyn Fn(),
    ) -> Result<(Vec<WantedUnattached>, bool)> {
        self.unattached_list.with(self.store(), pause, |view, unattached| {
            let (mut room, mut wanted, mut left_strangers) = (Room::new(view, unattached), Vec::new(), false);
            // Remembered pages cost a peer no bytes, so what they say of one signer is looked up only once.
            let (mut signers, mut without_room) = (HashMap::new(), HashSet::from([NO_SIGNER]));
            for &Offered { key, signer } in offered {
                if let Some(enrolled) = view.key_with_prefix(&key)? {
                    wanted.extend((!view.is_revoked(&enrolled)?).then_some(WantedUnattached {
                        key,
                        is_paid: true,
                        below: None,
                    }));
                } else if unattached.dropped.has(&key) {
                    let is_lacked = view.revoking_any(&key)?.next().transpose()?.is_none();
                    wanted.extend(is_lacked.then_some(WantedUnattached { key, is_paid: true, below: None }));
                } else if !without_room.contains(&signer)
                    && view.revoking_any(&key)?.next().transpose()?.is_none()
                {
                    let root = view.roots().iter().find(|root| root.0.starts_with(&signer)).copied();
                    let (known, below) = match signers.entry(signer) {
                        Entry::Occupied(known) => *known.get(),
                        Entry::Vacant(new) => {
                            let known = root.or(view.key_with_prefix(&signer)?);
                            let chain = known.map(|key| view.first_subtree(&key)).transpose()?;
                            let chain = chain.flatten().unwrap_or_default();
                            *new.insert((known, view.first_revoked(&chain)?.map(|depth| chain[depth])))
                        }
                    };
                    if room.take(known)? {
                        wanted.push(WantedUnattached { key, is_paid: false, below });
                    } else {
                        without_room.insert(signer);
                        left_strangers |= known.is_none();
                    }
                }
            }
            Ok((wanted, left_strangers))
        })
    }

    /// Stores the valid revocations among `facts` that revoke a key anew, and that are prepaid or have room.
    pub(crate) fn take_unattached(&self, facts: &[Fact], pause: &dyn Fn()) -> Result<UnattachedTaken> {
        self.take_unattached_as(facts, false, pause)
    }

    /// Quiet revocations have a much smaller room of their own. A prepaid revocation needs no room, and is not made
    /// quiet.
    pub(super) fn take_unattached_as(
        &self,
        facts: &[Fact],
        are_quiet: bool,
        pause: &dyn Fn(),
    ) -> Result<UnattachedTaken> {
        let verified: Vec<_> = self.verify(facts).into_iter().flatten().collect();
        let mut of_unknown_keys = Vec::new();
        // The lock keeps other meetings from counting on the same room.
        let taken = self.unattached_list.with(self.store(), pause, |view, unattached| {
            let (mut room, mut taken) = (Room::of(view, unattached, are_quiet), UnattachedTaken::default());
            // Counted before the commit begins, so that no other waits for that.
            room.count()?;
            let mut commit_builder = CommitBuilder::begin(self, verified.iter(), None)?;
            let mut unpaid = Vec::new();
            for fact in &verified {
                let Some(key) = fact.as_revocation().map(|revocation| revocation.key) else { continue };
                if commit_builder.transaction.is_revoked(&key)? {
                    continue;
                }
                let is_unpaid = !unattached.dropped.is_prepaid(view, &key)?;
                if is_unpaid && !room.take(Some(fact.author()))? {
                    taken.left_strangers |= view.first_subtree(&fact.author())?.is_none();
                    continue;
                }
                of_unknown_keys.extend(is_unpaid.then_some(fact));
                commit_builder.quiet.extend((are_quiet && is_unpaid).then(|| fact.id()));
                match commit_builder.admit(fact, FactSource::Peer)? {
                    AddOutcome::New => {
                        unpaid.extend(is_unpaid.then(|| (view.end(), fact.author(), are_quiet)));
                        (taken.new, taken.new_bytes) =
                            (taken.new + 1, taken.new_bytes + fact.bytes().len() as u64)
                    }
                    AddOutcome::Refused(Refusal::DiskFull) => taken.is_disk_full = true,
                    _ => {}
                }
            }
            commit_builder.commit()?;
            // A meeting that is waiting already may get a list from before this.
            unattached.taken_since.extend(unpaid);
            Ok(taken)
        });
        if !taken.as_ref().is_ok_and(|taken| !taken.is_disk_full) {
            self.keep(FactSource::Peer, verified.iter().map(|fact| &**fact));
            let origin = if are_quiet { Origin::QuietAndUnenrolled(0) } else { Origin::Judged(0) };
            self.keep_as(origin, Stake::Unpaid, of_unknown_keys.into_iter());
        }
        match super::delivery::full_if_failed(taken) {
            Err(StoreError::Full) => Ok(UnattachedTaken { is_disk_full: true, ..UnattachedTaken::default() }),
            taken => taken,
        }
    }
}

/// Whether `key` is revoked and has no live enrollment, and no refused thief may have planted that revocation.
pub(crate) fn is_unattached_to_offer(view: &View, key: &Key) -> Result<bool> {
    Ok(UnattachedRevocation::find(view, key)?.is_some())
}

fn digest_of<'a>(in_order: impl Iterator<Item = &'a Key>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("meetsync 3 orphans");
    // The hash works on several KiB side by side, if it is given them at once.
    let mut some = Vec::new();
    for key in in_order {
        some.push(key.0);
        if some.len() == 512 {
            hasher.update(some.as_flattened());
            some.clear();
        }
    }
    hasher.update(some.as_flattened());
    hasher.finalize().into()
}
