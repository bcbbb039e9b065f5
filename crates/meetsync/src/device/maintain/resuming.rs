//! Lets a killed app go on answering: an idle device saves its agreements in a note, and the next start takes them
//! back.
//!
//! That start must be as if the process had never ended. So the note has a **stamp** of the boot, the folder stamps,
//! the log and all that the device knows itself to lack, and is dropped unless the start finds the same.
//! `ingest/note.rs` keeps the file away while anything arrives, and `journal/decisions/resuming.md` has the reasons.

use std::sync::Arc;
use std::time::Duration;

use crate::device::{Device, Error};
use crate::freshness::{CalledRevoked, UncomparedTimes};
use crate::ingest::{Ledger, Note, Stamp};
use crate::meeting::Agreement;
use crate::platform::Platform;

/// What the last run has left.
pub(in crate::device) struct LeftNote {
    stamp: Stamp,
    agreements: Vec<Agreement>,
    called_revoked: Vec<(CalledRevoked, Duration)>,
    uncompared: UncomparedTimes,
    /// As this start has found them, before it renewed them.
    stamps: [Vec<u8>; 2],
}

impl LeftNote {
    /// Gives `ledger` its note, if the platform can have one.
    pub fn take(platform: &Platform, ledger: &mut Ledger) -> Option<Self> {
        let can_resume = platform.is_never_restored && platform.clock.boot().is_some();
        let (note, left) = Note::take_from(platform.second_disk.clone().filter(|_| can_resume)?);
        ledger.note = Some(note);
        let (stamp, bytes) = left?;
        let (agreements, called_revoked, uncompared) = postcard::from_bytes(&bytes).ok()?;
        Some(Self { stamp, agreements, called_revoked, uncompared, stamps: ledger.stamps().identities()? })
    }
}

/// There is no note while one of these exists. A session shares it with its workers, which may outlive it.
pub(in crate::device) struct OpenMeeting(Device, Duration);

impl OpenMeeting {
    pub fn on(device: &Device) -> Arc<Self> {
        Arc::new(Self(device.clone(), device.0.ledger.begin_intake()))
    }
}

impl Drop for OpenMeeting {
    fn drop(&mut self) {
        // A panic may have come between declining a fact and narrowing the agreements.
        if self.0.check_process().is_ok() && !std::thread::panicking() {
            self.0.0.ledger.end_intake(self.1);
        }
    }
}

impl Device {
    /// To be called once the store has been given all that the second copy and the write-ahead log hold.
    pub(in crate::device) fn resume(&self, left: LeftNote) {
        let Ok(view) = self.store().view() else { return };
        let boots = [self.clock().boot(), self.clock().boot_of_last_process()];
        if boots
            .into_iter()
            .flatten()
            .any(|boot| self.stamp(&left.stamps, boot).ok().flatten() == Some(left.stamp))
            && !self.clock().may_have_expired(&left.stamp)
            && self.make_room_for_agreements().is_ok()
        {
            let mut agreements = self.0.agreements.lock();
            agreements.called_revoked = Arc::new(left.called_revoked);
            agreements.uncompared.resume(left.uncompared);
            for agreement in left.agreements {
                agreements.record(Agreement { generation: view.generation(), ..agreement });
            }
            drop(agreements);
            self.note_rest();
        }
    }

    pub(in crate::device) fn is_note_due(&self) -> bool {
        self.0.ledger.note.as_ref().is_some_and(Note::is_due)
    }

    /// Writes the note, if the device is idle and has no valid one. A failure costs a meeting after the next kill.
    pub(in crate::device) fn note_rest(&self) {
        let Some(note) = &self.0.ledger.note else { return };
        let Some(rest) = note.rest() else { return };
        // The stamp is taken first, so that a repair in between makes it void.
        let stamp = self
            .0
            .ledger
            .stamps()
            .identities()
            .and_then(|stamps| self.stamp(&stamps, self.clock().boot()?).ok()?);
        let Some((stamp, Ok(bytes))) = stamp.map(|stamp| (stamp, self.agreements_to_note())) else {
            return self.0.ledger.remove_note();
        };
        if let Err(error) = note.write(rest, stamp, &bytes) {
            tracing::debug!(%error, "could not write the note at rest");
        }
    }

    /// `None` while the device waits for an independent witness, which it tracks by all its agreements.
    fn stamp(&self, stamps: &[Vec<u8>; 2], boot: Vec<u8>) -> Result<Option<Stamp>, Error> {
        let (ledger, trust) = (&self.0.ledger, self.read()?);
        if !(ledger.stamps().is_vouched_for() && self.store().is_confirmed()) {
            return Ok(None);
        }
        let view = trust.view();
        let log = self.store().checkpoint(view, view.durable_end(), 0)?;
        let facts = (log.lineage, log.end, log.log_checksum, view.len(), view.revoked_digest());
        // A disk that was mounted again may have lost the removal of a note, which is never synced.
        let boot = (Some(boot), Vec::from_iter(ledger.disks().map(|disk| disk.mount())));
        let uncompared = self.0.agreements.lock().uncompared.heads();
        let lacking = (trust.lacked_keys_hash(), trust.all_awaited(), uncompared);
        let all = packed(&(self.key(), boot, stamps, facts, lacking));
        Ok(Some(blake3::derive_key(
            concat!("meetsync: the note at rest of ", env!("CARGO_PKG_VERSION")),
            &all,
        )))
    }

    /// Those that count and fit: the whole ones first, and the newest first among equals. The keys for which they give
    /// no yes follow, whatever their size, or a thief could cost the device its agreements by naming many.
    fn agreements_to_note(&self) -> Result<Vec<u8>, Error> {
        let context = self.answer_context()?;
        let mut best = Vec::from_iter(context.agreements.iter().map(|agreement| &**agreement));
        best.sort_by_key(|agreement| (!agreement.is_whole(), !agreement.is_exhaustive));
        let (mut noted, mut room) = (Vec::<Agreement>::new(), self.0.settings.caps.note_bytes);
        // It has two spans for each kept subtree, and may not fit even when nothing was left out.
        if let Some(first) = best.first().filter(|_| self.store().keep().is_some()) {
            room = room.max(packed(first).len());
        }
        for agreement in best {
            let reduced = (packed(agreement).len() > room).then(|| agreement.reduced_to_heads()).flatten();
            let agreement = reduced.unwrap_or_else(|| agreement.clone());
            if let Some(left) = room.checked_sub(packed(&agreement).len())
                && context.is_valid(&agreement)?
                && !self.0.ledger.has_declined_with_room_since(agreement.as_of)
            {
                room = left;
                noted.push(agreement);
            }
        }
        let mut called_revoked = Vec::new();
        for called @ (key, at) in context.called_revoked.iter() {
            if noted.iter().any(|it| it.as_of <= *at) && key.live_key(&context.trust)?.is_some() {
                called_revoked.push(called);
            }
        }
        Ok(packed(&(noted, called_revoked, context.uncompared.times())))
    }
}

fn packed(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("numbers and lists can always be packed")
}
