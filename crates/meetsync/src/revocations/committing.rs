//! Orders the syncs of a commit into two **rounds**. The syncs of one round run side by side.
//!
//! | the commit has | first round | second round |
//! | --- | --- | --- |
//! | no revocation | the log | the log head, in both folders |
//! | only new revocations | the log, both WAL files, the store's stamp | the log head, the second copy, the second stamp |
//! | revocations and more | the log, the store's stamp | the log head in both folders, the second copy, the second stamp |
//!
//! A commit of only new revocations is in force after the first round. The WAL is the revocation write-ahead log.
//! `journal/decisions/syncs.md` argues for each sync that is left out, and for the order of the others.

use std::sync::Arc;

use itertools::Itertools;

use super::second_copy::appending::Copying;
use super::{Origin, Stake, WalRecord};
use crate::fact::{Fact, Key, Role};
use crate::ingest::Ledger;
use crate::store::{Commit, Result, StoreError, View};

/// The records for the WAL: one for each key that a commit is the first to revoke.
pub(crate) type NewRecords = Vec<(WalRecord, Stake)>;

/// Makes `commit` durable and visible. With `needs_share`, a commit of nothing but revocations is declined if they have
/// no room in the WAL. If the commit fails after the WAL has taken its revocations, `on_failure` gets their records.
pub(crate) fn write(
    ledger: &Ledger,
    commit: &mut Commit,
    needs_share: bool,
    on_failure: impl FnOnce(NewRecords),
) -> Result<()> {
    if commit.facts().all(|fact| fact.revoked_key().is_none()) {
        let shows_revoked_member = commit.facts().filter_map(Fact::as_enrollment).any(|enrollment| {
            enrollment.role != Role::Subkey && commit.view().is_revoked(&enrollment.key).unwrap_or(false)
        });
        commit.finish_with(0)?;
        if shows_revoked_member {
            ledger.copy_soon();
        }
        return Ok(());
    }
    let before = ledger.store().view()?;
    if commit.facts().all(|fact| fact.via().is_none())
        && let new = new_records(&before, commit, needs_share)?
        && new.len() == commit.facts().count()
    {
        let logged = ledger.wal.bring_first(ledger, &new, || commit.try_append());
        if let Some((copies, logged)) =
            logged.map(|(copies, appended)| (copies, commit.log_with(copies, appended)))
        {
            if let Err(error) = logged {
                ledger.stamps().finish();
                on_failure(new);
                return Err(error);
            }
            commit.publish();
            ledger.store().changed();
            follow_wal(ledger, commit.view());
            _ = copies < 2 && ledger.write_log_and_second_copy();
            // The WAL is mended only now, since its syncs would otherwise hold up the second round.
            ledger.wal.mend_soon();
            ledger.store().notify();
            return Ok(());
        }
        if needs_share {
            return Err(StoreError::Full);
        }
    }
    write_log_first(ledger, commit, &before)
}

/// Runs the second round, for revocations that are already in force. The WAL's maintenance does whatever this leaves
/// undone.
fn follow_wal(ledger: &Ledger, view: &View) {
    let mut copying = ledger.try_copying(view);
    let copy = copying.as_mut().map(Copying::job);
    ledger.stamps().second_round(Vec::from_iter(copy), || ledger.store().try_to_catch_up_head());
    copying.into_iter().for_each(|copying| copying.end(true));
}

fn write_log_first(ledger: &Ledger, commit: &mut Commit, before: &View) -> Result<()> {
    let (store, after) = (ledger.store(), Arc::clone(commit.view()));
    let new = new_revocations(before, commit)?;
    let appended = ledger.stamps().first_round(store, Vec::new(), commit.wait_for_log());
    // The second copy's checkpoint must not be ahead of the log on disk, so the copy cannot be written in the first
    // round.
    let mut copying = (appended.is_ok() && !new.is_empty()).then(|| ledger.try_copying(&after)).flatten();
    let copy = copying.as_mut().map(Copying::job);
    let confirmed = ledger.stamps().second_round(Vec::from_iter(copy), || appended?.confirm());
    let is_copied = new.is_empty() || copying.as_ref().is_some_and(Copying::is_copied);
    // The log has these revocations already, so a key that cannot be looked up must not keep them out of the WAL.
    let with_stake = |(key, record)| (record, Stake::of(before, &key).unwrap_or(Stake::CutOff));
    // The revocations get their second copy before the commit is visible, since any caller may then list or acknowledge
    // them.
    let (mut in_wal, mut appending) = (None, None);
    if confirmed.is_ok() && !is_copied {
        let new: NewRecords = new.into_iter().map(with_stake).collect();
        let copies = ledger.wal.bring(&new);
        if copies.is_none() && ledger.second_copy.is_some() {
            appending = ledger.try_appending(&new);
            if appending.is_none() {
                ledger.wal.keep_names_of_stored(&new);
            }
        }
        in_wal = Some((copies >= Some(2) || appending.is_some(), new));
    }
    if confirmed.is_ok() {
        commit.publish();
    }
    drop(appending);
    copying.into_iter().for_each(|copying| copying.end(confirmed.is_ok()));
    confirmed?;
    store.changed();
    if let Some((is_in_second_folder, new)) = in_wal {
        if !is_in_second_folder {
            ledger.copy_now(&new);
        }
        store.notify();
    }
    Ok(())
}

/// The WAL's records for a commit. A further revocation of a key that is already revoked gets one only with
/// `needs_share`.
fn new_records(before: &View, commit: &Commit, needs_share: bool) -> Result<NewRecords> {
    let with_stake = |(key, record)| Stake::of(before, &key).map(|stake| (record, stake));
    let mut new: NewRecords = new_revocations(before, commit)?.into_iter().map(with_stake).try_collect()?;
    for fact in commit.facts().filter(|_| needs_share) {
        if let Some(key) = fact.revoked_key()
            && (before.is_revoked(&key)? || commit.view().revocation(&key)?.as_ref() != Some(fact))
        {
            new.push((WalRecord::of(Origin::Committed(before.durable_end()), fact), Stake::Operator));
        }
    }
    Ok(new)
}

fn new_revocations(before: &View, commit: &Commit) -> Result<Vec<(Key, WalRecord)>> {
    let (after, durable, mut new) = (commit.view(), before.durable_end(), Vec::new());
    for record in commit.records() {
        if let Some((key, revocation)) = record.fact.revoked_key().zip(record.fact.revocation())
            && !before.is_revoked(&key)?
            && after.revocation(&key)?.as_ref() == Some(revocation)
        {
            let origin = match record.fact.via() {
                Some(_) => Origin::Judged(durable),
                None if record.pending && after.came_unenrolled(&key, record)? => {
                    Origin::QuietAndUnenrolled(durable)
                }
                None if record.pending => Origin::Quiet(durable),
                None => Origin::Committed(durable),
            };
            new.push((key, WalRecord::of(origin, revocation)));
        }
    }
    Ok(new)
}
