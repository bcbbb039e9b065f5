//! Joins the revocation write-ahead log (the WAL) to the ledger. It gives the WAL what that needs, and forwards the
//! commonest calls to it.

use itertools::Itertools;

use super::wal::{WalHost, has_only_unattached};
use super::{Circumstances, FolderStamps, Name, WalRecord};
use crate::fact::{Fact, Key, Verified, VerifyError};
use crate::ingest::Ledger;
use crate::store::{Result, Store, View};

impl WalHost for Ledger {
    fn store(&self) -> &Store {
        Ledger::store(self)
    }

    fn stamps(&self) -> &FolderStamps {
        Ledger::stamps(self)
    }

    fn is_proved(&self, fact: &Fact) -> bool {
        Ledger::is_proved(self, fact)
    }

    fn verify(&self, facts: &[Fact]) -> Vec<Result<Verified, VerifyError>> {
        Ledger::verify(self, facts)
    }

    fn check_migrated(&self) -> Result<()> {
        Ledger::check_migrated(self)
    }

    fn copy_new_revocations(&self) {
        Ledger::copy_new_revocations(self)
    }

    fn is_copied(&self, view: &View) -> Result<bool> {
        Ledger::is_copied(self, view)
    }

    fn unpack(&self, view: &View, record: &WalRecord) -> Result<Vec<Fact>> {
        (self.options.unpack)(view, record)
    }

    fn commit_records(&self, some: &[(Fact, WalRecord)], copies: usize) -> Result<()> {
        let facts = some.iter().map(|(fact, _)| fact.clone()).collect_vec();
        let known = some.iter().map(|(fact, record)| (fact.id(), Circumstances::in_wal(record.origin)));
        let builder = self.readmit_with(&self.verify(&facts).into_iter().flatten().collect_vec(), known)?;
        // An unjudged record does not count as a copy, since it has no effect in a store that has lost the key's
        // enrollment.
        if some.iter().any(|(_, record)| record.is_unjudged()) {
            builder.commit_through_wal(drop)
        } else {
            builder.commit_with(copies)
        }
    }
}

impl Ledger {
    pub(crate) fn check_wal(&self, view: &View) -> Result<()> {
        self.wal.check(self, view)
    }

    pub(crate) fn check_kept(&self) -> Result<()> {
        self.wal.check_kept(self.store())
    }

    pub(crate) fn has_unstored(&self) -> bool {
        self.wal.has_unstored(self.store())
    }

    /// Whether the WAL has noted an unstored revocation of the key with this name. It needs no store, and says nothing
    /// about the key's standing.
    pub(crate) fn has_kept_name(&self, name: &Name) -> bool {
        self.wal.has_unstored_revocation(name)
    }

    /// The caller must not hold the commit lock.
    pub(crate) fn settle_ahead(&self) -> Result<()> {
        self.wal.settle_ahead(self)
    }

    pub fn unapplied_revocation(&self, key: &Key) -> Option<Fact> {
        self.wal.unapplied_revocation(key)
    }

    pub fn unapplied_revocations(&self, most: usize) -> Vec<Fact> {
        self.wal.unapplied_revocations(most)
    }

    pub(crate) fn check_alarm(&self) -> Result<()> {
        let why =
            "it has lost revocations, and only swaps those until they are declared to be handed in again";
        if self.wal.is_alarm() { Err(std::io::Error::other(why).into()) } else { Ok(()) }
    }

    /// Writes the log and the second copy at once, for a commit that one of the WAL's files lacks. Returns whether both
    /// now have it.
    pub(crate) fn write_log_and_second_copy(&self) -> bool {
        let write = || {
            let view = self.store().view()?;
            self.store().write_tail()?;
            self.copy_new_revocations();
            self.is_copied(&view)
        };
        write().unwrap_or(false)
    }

    /// Turns `cursor` into the form that a caller gets, which outlasts a restart.
    pub fn lasting_cursor(&self, cursor: u64) -> u64 {
        self.settle_cursors();
        self.store().view().and_then(|view| view.lasting_cursor(cursor)).ok().flatten().unwrap_or(cursor)
    }

    /// Writes the log's tail if the disk has room, since a restart changes the positions there.
    pub fn settle_cursors(&self) {
        let settle = || -> Result<()> {
            let (store, view) = (self.store(), self.store().view()?);
            // A start keeps whole commits beyond the log head, so the head need not be written.
            let has_tail = view.durable_end() < view.end();
            if !has_tail || (store.is_low_on_space() && has_only_unattached(&view)?) {
                Ok(())
            } else {
                store.write_tail()
            }
        };
        _ = settle();
    }
}
