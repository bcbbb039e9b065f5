//! Sends revocations without a connection: each in one datagram, for any radio that can broadcast a hundred
//! bytes.
//!
//! A datagram counts as a peer's revocation, so it is verified and is taken only if its key is trusted or cut
//! off. It is not a meeting, and makes no agreement.

mod broadcast;
mod news;
mod packing;
mod pieces;
mod sealing;

use std::collections::{HashMap, VecDeque};

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::device::{CallerError, Device, DiskError, Error};
use crate::fact::{Fact, Key};
use crate::ingest::{Obstacle, Refusal};
use crate::store::{self, Subtree, View};
use crate::trust::Standing;

pub use broadcast::Broadcast;
use packing::{PackedRevocation, UnpackOutcome};
use pieces::{Piece, Unfinished};

/// What came of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(tag = "result", rename_all = "snake_case")]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub enum Heard {
    /// The key was trusted or cut off, and its revocation is now durable and in force.
    Revoked {
        /// The key that it revokes.
        key: Key,
    },
    /// It is a valid revocation of a key that was revoked already.
    AlreadyRevoked {
        /// The key that it revokes.
        key: Key,
    },
    /// It names an enrollment that is not held, or its key is neither trusted nor cut off here. It changed nothing.
    UnknownKey,
    /// A holder of the members' secret made it, but it is no valid revocation. It changed nothing.
    Invalid,
    /// It is damaged or from another network, or this device lacks the members' secret. It changed nothing.
    Unreadable,
    /// It is only a piece of a long revocation, and has revoked nothing. A broadcast joins the pieces that it hears.
    Piece,
}

/// Packed revocations that were heard and verified, and that suit a datagram better than the one stored for
/// their key.
///
/// A store keeps only a key's first revocation, and a thief can get there first with one that fits no
/// datagram. There is at most one substitute for each [recently revoked](View::recently_revoked) key, in
/// memory only.
#[derive(Default)]
pub(in crate::device) struct Substitutes(Mutex<HashMap<Key, Vec<u8>>>);

impl Substitutes {
    fn get(&self, key: &Key) -> Option<Vec<u8>> {
        self.0.lock().get(key).cloned()
    }
}

/// The revocation in a datagram that was kept, if the store has the enrollment that it names.
pub(in crate::device) fn unpack_kept(view: &View, bytes: &[u8]) -> store::Result<Option<Fact>> {
    Ok(match packing::unpack(view, bytes)? {
        UnpackOutcome::Revocation(_, revocation, _) => Some(revocation),
        UnpackOutcome::UnknownEnrollment | UnpackOutcome::Malformed => None,
    })
}

impl Device {
    /// The revocation of `key` as a datagram. Every call gives other bytes.
    ///
    /// It is the whole revocation wherever that fits, which usually takes 235 bytes, since a receiver may know the key
    /// by another enrollment than this device does. Otherwise it is a short form of 106 bytes, or 171 with a cosigner.
    /// It is `None` if that needs more than `max_bytes` too, or if the device lacks the members' secret.
    ///
    /// To let the library choose what to send and when, use [`Device::broadcast`].
    pub fn datagram(&self, key: &Key, max_bytes: usize) -> Result<Option<Vec<u8>>, Error> {
        let forms = self.forms_to_repeat(self.trust()?.view(), key, true, max_bytes)?;
        let single = forms.into_iter().find_map(|pieces| pieces.into_iter().exactly_one().ok());
        single.map_or(Ok(None), |bytes| self.seal_datagram(&bytes))
    }

    /// The places of the unattached revocations among the latest revocations, of which it reads more than a QR code
    /// holds.
    pub(crate) fn latest_unattached(view: &View) -> store::Result<Vec<Subtree>> {
        let keys = view.latest_revocations()?.take(16).filter_map_ok(|record| record.fact.revoked_key());
        keys.map(|key| news::place_of_unattached(view, &key?)).flatten_ok().collect()
    }

    /// The best form of the revocation that fits one datagram, if any does.
    fn best_form(&self, view: &View, key: &Key, max_bytes: usize) -> Result<Vec<u8>, Error> {
        let rank =
            |packed: &PackedRevocation| (packed.bytes.len() > sealing::room_in(max_bytes), packed.rank());
        let best = self.packed_revocations(view, key)?.into_iter().min_by_key(rank);
        Ok(best.ok_or(CallerError::NotRevoked(*key))?.bytes)
    }

    /// The forms to broadcast. A short form names one enrollment, and a receiver may know the key by another, so the
    /// revocation sometimes `goes_whole`. Pieces never take the place of a single datagram, which is likelier to
    /// arrive, and which release 0.2.0 can read.
    fn forms_to_repeat(
        &self,
        view: &View,
        key: &Key,
        goes_whole: bool,
        max_bytes: usize,
    ) -> Result<Vec<VecDeque<Vec<u8>>>, Error> {
        let (best, room) = (self.best_form(view, key, max_bytes)?, sealing::room_in(max_bytes));
        let revocation = if goes_whole { unpack_kept(view, &best)? } else { None };
        let whole = revocation.map(|it| pieces::cut(packing::whole(&it).bytes, room)).unwrap_or_default();
        let best = pieces::cut(best, room);
        Ok(match (best.len(), whole.len()) {
            (_, 0) => vec![best],
            (1, 2..) => vec![best, whole],
            _ => vec![whole],
        })
    }

    fn seal_datagram(&self, bytes: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let Some(secret) = self.members_secret() else { return Ok(None) };
        Ok(sealing::seal(secret, bytes, self.seed()?))
    }

    /// Takes whatever a radio has received. It costs at most nine signature checks, and none unless a holder of the
    /// members' secret made it. It never makes the device fresh.
    pub fn hear_datagram(&self, datagram: &[u8]) -> Result<Heard, Error> {
        self.hear_joining(datagram, &mut Unfinished::default())
    }

    fn hear_joining(&self, datagram: &[u8], unfinished: &mut Unfinished) -> Result<Heard, Error> {
        self.check_process()?;
        let Some(mut bytes) = self.members_secret().and_then(|secret| sealing::open(secret, datagram)) else {
            return Ok(Heard::Unreadable);
        };
        if let Some(piece) = Piece::read(&bytes) {
            let Some(joined) = unfinished.add(piece) else { return Ok(Heard::Piece) };
            bytes = joined;
        }
        self.0.ledger.without_note(|| self.hear_or_keep(bytes))
    }

    fn hear_or_keep(&self, bytes: Vec<u8>) -> Result<Heard, Error> {
        self.hear_opened(bytes.clone()).inspect_err(|error| {
            // If the disk is only full, the revocation itself has been kept already.
            if matches!(error, Error::Disk(DiskError::Damaged(_) | DiskError::Io(_))) {
                self.0.ledger.keep_packed(crate::revocations::Origin::Datagram, &bytes);
            }
        })
    }

    fn hear_opened(&self, bytes: Vec<u8>) -> Result<Heard, Error> {
        let trust = self.trust()?;
        let (key, revocation, packed) = match packing::unpack(trust.view(), &bytes)? {
            UnpackOutcome::Revocation(key, revocation, packed) => (key, revocation, packed),
            UnpackOutcome::UnknownEnrollment => return Ok(Heard::UnknownKey),
            UnpackOutcome::Malformed => return Ok(Heard::Invalid),
        };
        let heard = match trust.revocation(&key)? {
            None if trust.looks_trusted(&key)? => self.hear_first(key, revocation.clone())?,
            None if trust.standing(&key)? == Standing::CutOff => {
                self.hear_unattached(key, &revocation, trust.looks_trusted(&revocation.author())?)?
            }
            None => Heard::UnknownKey,
            Some(stored) => {
                let is_known = stored == revocation || self.0.substitutes.get(&key) == Some(bytes);
                let is_valid = is_known || self.0.ledger.check(trust.view(), &revocation)?.is_ok();
                if is_valid { Heard::AlreadyRevoked { key } } else { Heard::Invalid }
            }
        };
        if let Heard::Revoked { .. } | Heard::AlreadyRevoked { .. } = heard {
            self.0.ledger.check_kept()?;
            self.keep_if_better(key, &revocation, packed)?;
        }
        Ok(heard)
    }

    fn hear_first(&self, key: Key, revocation: Fact) -> Result<Heard, Error> {
        let delivery =
            self.0.ledger.deliver(&[vec![revocation]], || {})?.pop().expect("each group has a delivery");
        match delivery.obstacle {
            Some(Obstacle::Refused(Refusal::DiskFull)) => Err(Error::Disk(DiskError::Full)),
            Some(_) => Ok(Heard::Invalid),
            None if delivery.new > 0 => Ok(Heard::Revoked { key }),
            // A meeting has revoked it, or cut it off, in the meantime.
            None if self.trust()?.is_revoked(&key)? => Ok(Heard::AlreadyRevoked { key }),
            None => Ok(Heard::UnknownKey),
        }
    }

    /// Takes the revocation of a cut-off key, since a second sponsor can bring that key back, as in a handover. A
    /// signer that is not trusted may be a revoked thief, and gets only the room that it would get by calling.
    fn hear_unattached(&self, key: Key, revocation: &Fact, is_signer_trusted: bool) -> Result<Heard, Error> {
        let (ledger, facts) = (&self.0.ledger, std::slice::from_ref(revocation));
        let taken = match is_signer_trusted {
            true => ledger.take_unattached(facts, &|| {})?,
            false => ledger.take_revocations_of_cut_off(facts, &|| {})?,
        };
        match self.trust()?.revocation(&key)? {
            _ if taken.is_disk_full => Err(Error::Disk(DiskError::Full)),
            Some(stored) if stored == *revocation => Ok(Heard::Revoked { key }),
            Some(_) => Ok(Heard::AlreadyRevoked { key }),
            None => Ok(Heard::Invalid),
        }
    }

    fn keep_if_better(&self, key: Key, revocation: &Fact, as_heard: PackedRevocation) -> Result<(), Error> {
        let view = self.store().view()?;
        let best = std::cmp::min_by_key(as_heard, packing::pack(&view, revocation)?, PackedRevocation::rank);
        if self.packed_revocations(&view, &key)?.iter().all(|known| best.rank() < known.rank()) {
            let recent = view.recently_revoked()?;
            let mut substitutes = self.0.substitutes.0.lock();
            substitutes.insert(key, best.bytes);
            substitutes.retain(|key, _| recent.contains(key));
        }
        Ok(())
    }

    /// The revocation of `key`, and its substitute if it has one.
    fn packed_revocations(&self, view: &View, key: &Key) -> Result<Vec<PackedRevocation>, Error> {
        let held = view.revocation(key)?.or_else(|| self.0.ledger.unapplied_revocation(key));
        let mut all = vec![packing::pack(view, &held.ok_or(CallerError::NotRevoked(*key))?)?];
        if let Some(bytes) = self.0.substitutes.get(key)
            && let UnpackOutcome::Revocation(_, _, substitute) = packing::unpack(view, &bytes)?
        {
            all.push(substitute);
        }
        Ok(all)
    }
}
