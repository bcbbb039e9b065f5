//! Gives a store back what it may lack after a start, a repair or a disk that took nothing.

use std::time::Duration;

use crate::device::meet::datagram;
use crate::device::{CallerError, Device, Error};
use crate::fact::Fact;
use crate::ingest::{Intake, Refusal};
use crate::revocations::{Origin, WalRecord};
use crate::store::{Keep, View};
use crate::{meeting, store};

impl Device {
    /// Whether revocations, folder stamps or the device's own chain are waiting for the disk to take them. Nothing
    /// announces that the disk works again, so meanwhile ask [`Device::needs_maintenance`] every ten seconds or so.
    pub fn is_waiting_for_disk(&self) -> bool {
        let ledger = &self.0.ledger;
        self.check_process().is_ok()
            && (ledger.wal.is_behind()
                || self.owed_writes_at().is_some()
                || ledger.lacks_own_chain()
                || ledger.migration_due_at().is_some())
    }

    /// Fails with [`CallerError::UnreadableSector`] while a sector of the log is set aside. The sector's facts come
    /// back if it ever becomes readable, but not once the store has been deleted or replaced. So delete or replace such
    /// a store only if a person says so.
    pub fn check_replaceable(&self) -> Result<(), Error> {
        self.check_process()?;
        if self.store().has_sectors_aside() { Err(CallerError::UnreadableSector.into()) } else { Ok(()) }
    }

    /// Call this on a store that is to replace the store of `old`, and has all its facts. The new store gets the
    /// undecodable records that wait in the old one for lost enrollments, and takes back those that it can decode. It
    /// counts as compacted or repaired if the old store does.
    #[doc(hidden)]
    pub fn carry_over_undecodable(&self, old: &Device) -> Result<(), Error> {
        self.store().carry_over_undecodable(old.store())?;
        Ok(self.0.ledger.has_undecodable_left().map(drop)?)
    }

    /// Call this on a store that is to replace the store of `old`, to give it these facts of the old one. If the new
    /// store keeps no less than the old, it also takes the facts that neither keeps any more, such as the bulletins of
    /// a revoked coordinator.
    #[doc(hidden)]
    pub fn carry_over_facts(&self, old: &Device, facts: &[Fact]) -> Result<(), Error> {
        let (keeps_no_less, mut unkept) = (Keep::covers(self.store().keep(), old.store().keep()), Vec::new());
        for (fact, intake) in facts.iter().zip(self.add_facts(facts)?) {
            match intake {
                Intake::Refused(Refusal::NotKept) if keeps_no_less => unkept.push(fact.clone()),
                Intake::Refused(refusal) => return Err(refusal.into()),
                Intake::Stored | Intake::AlreadyHeld | Intake::Pending => {}
            }
        }
        if !unkept.is_empty() {
            self.0.ledger.take_back(&unkept)?;
        }
        Ok(())
    }

    /// Restores what a new or repaired store may lack: the revocations in the second copy and the write-ahead log,
    /// pending facts that are due, and this device's own chain.
    pub(in crate::device) fn restore_missing(&self) {
        if let Err(error) = self.0.ledger.maintain_second_copy() {
            tracing::error!(%error, "could not check the store against the second copy of the revocations");
        }
        self.0.ledger.migrate();
        if let Err(error) = self.0.ledger.wal.apply(&self.0.ledger) {
            tracing::warn!(%error, "could not yet put the latest revocations in force");
        }
        // Pending facts may be overdue without a marker file: a repair leaves none, a snapshot has none, and the file
        // can be lost.
        let may_have_overdue = !self.store().is_caught_up()
            || self.store().view().is_ok_and(|view| view.was_rebuilt() || view.has_waiting().unwrap_or(true));
        // A long release of pending facts is left to maintenance, so that it does not delay the start.
        if may_have_overdue
            && !self.0.ledger.is_releasing()
            && let Err(error) = self.0.ledger.release_overdue()
        {
            tracing::warn!(%error, "could not release the pending facts that are due");
        }
        self.0.ledger.store_own_chain(&self.0.identity.chain);
        self.retry_unstored();
        if let Err(error) = self.0.ledger.fill_second_copy() {
            tracing::error!(%error, "could not fill the second copy of the revocations");
        }
        self.0.ledger.wal.maintain(&self.0.ledger);
    }

    /// Returns whether a search was due. A search that fails is repeated after the next commit or start.
    pub(in crate::device) fn take_back_undecodable(&self) -> bool {
        self.0.ledger.take_back_undecodable().unwrap_or_else(|error| {
            tracing::warn!(%error, "could not take back the facts that referred to lost enrollments");
            true
        })
    }

    /// The uptime at which to try again with the small files that the disk has not taken.
    fn owed_writes_at(&self) -> Option<Duration> {
        self.0.ledger.stamps().retry_at().into_iter().chain(self.0.ledger.awaited_save_at()).min()
    }

    pub(in crate::device) fn are_owed_writes_due(&self) -> bool {
        self.owed_writes_at().is_some_and(|at| at <= self.clock().uptime())
    }

    pub(super) fn make_owed_writes(&self) {
        self.0.ledger.stamps().retry(self.store());
        self.0.ledger.retry_saving_awaited();
    }

    /// Tries again to store what the disk did not take, and returns whether that got anywhere.
    pub(in crate::device) fn retry_unstored(&self) -> bool {
        let ledger = &self.0.ledger;
        if self.are_owed_writes_due() {
            self.make_owed_writes();
        }
        let has_stored = ledger.retry_own_chain() | ledger.migrate();
        ledger.wal.maintain(ledger) || has_stored
    }
}

pub(in crate::device) fn unpack(view: &View, record: &WalRecord) -> store::Result<Vec<Fact>> {
    match record.origin {
        Origin::Announcement => meeting::unpack_announced(view, &record.bytes),
        Origin::Datagram => datagram::unpack_kept(view, &record.bytes).map(Vec::from_iter),
        _ => Ok(Vec::from_iter(record.revocation())),
    }
}
