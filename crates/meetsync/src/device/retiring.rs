//! Ends a key that this device had before it moved, was promoted or was rescued. If that key stayed trusted and its
//! secret stayed here, revoking the device's present key would not keep its thief out.

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Device, Error};
use crate::fact::{Author, Body, Fact, Key, NetworkId, Notice, Proof, Revocation, Role, Signer};
use crate::ingest::Ledger;
use crate::store::{self, read_note, write_note};
use crate::trust::{Standing, Trust};

const FILE: &str = "retiring";

/// The revocations that old keys have signed of themselves, until peers have vouched for the store. That may be an old
/// copy, from before the key became an admin's. Nobody can sign them again, so they are kept on both disks.
pub(super) struct HeldBack(Mutex<Vec<Held>>);

#[derive(Clone, Serialize, Deserialize)]
struct Held {
    key: Key,
    /// The revocation and its notice, which is empty if the present key was not trusted.
    facts: [Vec<u8>; 2],
    first_witness: Option<Key>,
}

impl HeldBack {
    pub fn read(ledger: &Ledger) -> Self {
        let notes = ledger.disks().filter_map(|disk| read_note::<(NetworkId, Vec<Held>)>(disk, FILE));
        let copies = notes.filter(|(network, _)| *network == ledger.network()).flat_map(|(_, held)| held);
        let copies = copies.collect_vec();
        let held = copies.iter().unique_by(|one| one.key).cloned().collect_vec();
        if copies.len() < held.len() * ledger.disks().count() {
            // A disk that takes no copy now must not stop the start.
            let _ = save(ledger, &held);
        }
        Self(Mutex::new(held))
    }
}

/// One copy will do, or a second disk that has failed would keep the old secret from being erased.
fn save(ledger: &Ledger, held: &[Held]) -> store::Result<()> {
    ledger
        .disks()
        .map(|disk| write_note(disk, FILE, &(ledger.network(), held)))
        .reduce(Result::or)
        .unwrap_or(Ok(()))
}

/// A revocation does not show that: whoever made an invitation can revoke the key that answers it.
fn is_or_was_enrolled(trust: &Trust, key: &Key) -> Result<bool, Error> {
    Ok(trust.best_grant(key)?.is_some())
}

impl Device {
    /// Ends `old`, an earlier key of this device, and says whether its secret is now to be erased. Call it after
    /// facts have come, and at each start, until it says so. It says no until the present key is known to be
    /// enrolled, even if it has fallen since, and for a root that is not revoked, which nothing can replace.
    ///
    /// A device's or a subkey's old key revokes itself, if its `signer` is given, and its subkeys fall with it. An
    /// admin's is never revoked, since its teams would fall. Nor is a key of which the store may not know everything.
    /// Those stay trusted, but nobody can sign with them once the secret is gone.
    ///
    /// The revocation is signed at once, but takes effect only when meetings with two peers, or one with a root, have
    /// run to their ends, and have not shown the key to be an admin's.
    pub fn retire(&self, old: &Key, signer: Option<&dyn Signer>) -> Result<bool, Error> {
        // An app names its earlier keys only here. And once `old` is erased, no start could note this.
        self.doubt_earlier_confirmation(*old)?;
        let trust = self.trust()?;
        Ok(is_or_was_enrolled(&trust, &self.key())? && self.end_key(&trust, old, signer)?)
    }

    /// The same, but also while a request is open, for a caller who knows that `old` has not vouched for that.
    /// The key of the credentials is then kept, and so is one that a later request can still entrust.
    #[doc(hidden)]
    pub fn retire_unused(&self, old: &Key, signer: Option<&dyn Signer>) -> Result<bool, Error> {
        self.doubt_earlier_confirmation(*old)?;
        let (trust, in_credentials) = (self.trust()?, self.0.identity.chain.last().and_then(Fact::subject));
        if in_credentials.is_some_and(|key| key != *old) && trust.standing(old)? != Standing::Unknown {
            return self.end_key(&trust, old, signer);
        }
        self.retire(old, signer)
    }

    fn end_key(&self, trust: &Trust, old: &Key, signer: Option<&dyn Signer>) -> Result<bool, Error> {
        let own = self.key();
        if *old == own {
            return Ok(false);
        }
        if trust.is_revoked(old)? {
            return Ok(true);
        }
        if self.charter().as_charter().is_some_and(|charter| charter.roots.contains(old)) {
            return Ok(false);
        }
        if let Some(signer) = signer.filter(|signer| signer.key() == *old)
            && !trust.best_grant(&own)?.is_some_and(|grant| grant.chain.contains(old))
            && self.was_no_admin(trust, old)?
        {
            let (network, date) = (self.network(), self.clock().date());
            let body = Body::Revocation(Revocation { key: *old, proof: Proof::Itself });
            let revocation = Author { signer, network, via: network }.sign(date, body)?;
            let notice = self.notice_if_trusted(trust, &revocation)?;
            let mut held = self.0.held_back.0.lock();
            held.retain(|one| one.key != *old);
            let facts =
                [Some(revocation), notice].map(|fact| fact.map_or(Vec::new(), |fact| fact.bytes().to_vec()));
            held.push(Held { key: *old, facts, first_witness: None });
            save(&self.0.ledger, &held)?;
            drop(held);
            self.release_held_back()?;
        }
        Ok(true)
    }

    fn notice_if_trusted(&self, trust: &Trust, revocation: &Fact) -> Result<Option<Fact>, Error> {
        let body = Body::Notice(Notice { revocation: revocation.clone() });
        trust.live_grant(&self.key())?.map(|grant| self.sign(grant.id, body)).transpose()
    }

    /// Puts in force a revocation that another device has [entrusted](crate::ticket::WholeRequest::entrusted) to this
    /// one. It gets a notice, since it would not travel while its key is cut off or unknown, and either can change.
    #[doc(hidden)]
    pub fn release_entrusted(&self, revocation: &Fact) -> Result<(), Error> {
        let notice = self.notice_if_trusted(&self.trust()?, revocation)?;
        self.keep_with(revocation.clone(), notice).map(drop)
    }

    /// For a store that is to replace that of `old`. The secrets are erased, so nothing could sign these again.
    #[doc(hidden)]
    pub fn carry_over_held_back(&self, old: &Device) -> Result<(), Error> {
        let theirs = old.0.held_back.0.lock().clone();
        if !theirs.is_empty() {
            save(&self.0.ledger, &theirs)?;
            *self.0.held_back.0.lock() = theirs;
        }
        Ok(())
    }

    /// Call it when a peer has vouched for the whole store. One peer is not enough, since the first is most often the
    /// key's own sponsor, and a promotion by another has gone around it. But a root may be the only other device.
    pub(super) fn release_held_back(&self) -> Result<(), Error> {
        let mut held = self.0.held_back.0.lock();
        if held.is_empty() {
            return Ok(());
        }
        let (trust, kept) = (self.trust()?, self.0.agreements.lock().kept.clone());
        let whole =
            kept.iter().filter(|one| one.is_exhaustive && one.generation == trust.view().generation());
        for witness in whole.filter_map(|one| one.witness.last()) {
            let is_root = trust.view().roots().contains(witness);
            for at in (0..held.len()).rev() {
                match held[at].first_witness {
                    Some(first) if first == *witness => continue,
                    None if !is_root => held[at].first_witness = Some(*witness),
                    _ => {
                        let facts: Vec<_> =
                            held[at].facts.iter().flat_map(|bytes| Fact::decode(bytes)).collect();
                        self.keep_if_no_admin(&held[at].key, &facts)?;
                        held.remove(at);
                    }
                }
                save(&self.0.ledger, &held)?;
            }
        }
        Ok(())
    }

    /// It looks afresh, since the meeting that vouched for the store may have brought a promotion.
    fn keep_if_no_admin(&self, old: &Key, facts: &[Fact]) -> Result<(), Error> {
        let trust = self.trust()?;
        if !trust.is_revoked(old)? && self.was_no_admin(&trust, old)? {
            match facts {
                [revocation] => self.release_entrusted(revocation)?,
                both => drop(self.keep_all(both)?),
            }
        }
        Ok(())
    }

    /// Whether a team may hang from `key`, a key of this device's: it is known as an admin's, or the store may not know
    /// all about it. A request to replace such a key must [say so](crate::ticket::WholeRequest::mark_as_admins).
    pub fn may_have_been_admin(&self, key: &Key) -> Result<bool, Error> {
        let trust = self.trust()?;
        Ok(self.may_have_forgotten(key)?
            || trust.view().roots().contains(key)
            || !self.was_no_admin(&trust, key)?)
    }

    /// Whether `key` may have had another store, and this one has not heard enough since its start to make up for that.
    #[doc(hidden)]
    pub fn may_have_forgotten(&self, key: &Key) -> Result<bool, Error> {
        Ok(!self.store().is_made_with(key) && !self.has_heard_two_or_a_root(&self.trust()?))
    }

    /// As [`Self::release_held_back`] wants, but since the start.
    fn has_heard_two_or_a_root(&self, trust: &Trust) -> bool {
        let (view, kept) = (trust.view(), self.0.agreements.lock().kept.clone());
        let whole = kept.iter().filter(|one| one.is_exhaustive && one.generation == view.generation());
        let witnesses: Vec<_> = whole.filter_map(|one| one.witness.last()).collect();
        witnesses.iter().any(|witness| view.roots().contains(witness) || *witness != witnesses[0])
    }

    /// Enrollments that are cut off count too, since a handover's copies may be on their way.
    fn was_no_admin(&self, trust: &Trust, key: &Key) -> Result<bool, Error> {
        let knows_its_past = self.store().is_caught_up() || self.store().is_made_with(key);
        let highest = trust.view().enrollments(key)?.next().transpose()?;
        Ok(knows_its_past && highest.is_some_and(|link| link.enrollment().role != Role::Admin))
    }
}
