//! The audit: everything worked out again from the log alone, and compared with what the device says.
//!
//! It shares no code with the library's trust rules and asks nothing of the index until it has its own answers, so a
//! mistake in either shows as a disagreement. It keeps about 120 bytes for each fact.

mod cross_check;
mod numbering;
mod valid_set;
mod verdicts;

use std::panic::resume_unwind;
use std::thread;

use serde::{Deserialize, Serialize};

use meetsync::fact::{self, FactId};
use meetsync::store::{Record, Records, Result, View};
use meetsync::{CallerError, Device, Error};
use valid_set::{Says, ValidSet};
use verdicts::Verdicts;

/// So many bytes of facts are verified at a time.
const BATCH_BYTES: usize = 4 << 20;
const MAX_DISAGREEMENTS: usize = 32;

/// What an audit found. Digests are in hex, and do not depend on the order in which facts came.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[cfg_attr(not(feature = "exhaustive"), non_exhaustive)]
pub struct Audit {
    /// Valid facts. The charter is among them, and among the live.
    pub facts: u64,
    /// How many of them are enrollments.
    pub enrollments: u64,
    /// How many are revocations.
    pub revocations: u64,
    /// How many are rosters.
    pub rosters: u64,
    /// These are the facts of the tree that are accepted. No revocation is among them.
    pub live_facts: u64,
    /// Facts that wait for their `via`.
    pub pending_facts: u64,
    /// Roots and enrolled keys that are neither revoked nor cut off.
    pub trusted_keys: u64,
    /// Keys of which a valid revocation is held.
    pub revoked_keys: u64,
    /// Teams that have a live roster.
    pub teams: u64,
    /// Roster versions in conflict.
    pub conflicts: u64,
    /// Of all valid facts. Those that are cut off do not travel, so two devices can differ in it for good.
    pub valid_digest: String,
    /// Of the accepted facts, and the revoked keys among those that they enroll. Equal after a complete meeting.
    pub accepted_digest: String,
    /// Of the trusted keys, and each team's roster in force, conflicts and allowed keys.
    pub verdicts_digest: String,
    /// The first few things that the device has wrong. If there are any, its answers must not be relied on.
    pub disagreements: Vec<String>,
}

impl Audit {
    /// Whether the device had nothing wrong.
    pub fn is_sound(&self) -> bool {
        self.disagreements.is_empty()
    }
}

pub fn audit(device: &Device, progress: &mut dyn FnMut(u64, u64)) -> Result<Audit, Error> {
    let trust = device.trust()?;
    let (view, threads) = (trust.view(), device.settings().verify_threads.max(1));
    let mut set = ValidSet::new(device.charter()).ok_or(CallerError::BadCharter)?;
    let mut disagreements = read_log(view, device.network(), threads, &mut set, progress)?;
    let verdicts = Verdicts::of(&set);
    let (audit, in_index) = side_by_side(
        || summarize(&set, &verdicts, view),
        || cross_check::index(view, &set, &verdicts, threads),
    );
    disagreements.extend(in_index?);
    disagreements.extend(cross_check::keys(&trust, &set, &verdicts, threads)?);
    disagreements.extend(cross_check::teams(&trust, &set, &verdicts, threads)?);
    disagreements.truncate(MAX_DISAGREEMENTS);
    device.ledger().check_second_copy_soon();
    Ok(Audit { disagreements, ..audit? })
}

/// Offers every well-signed record to `set`, and tells of those that should never have been stored.
fn read_log(
    view: &View,
    network: FactId,
    threads: usize,
    set: &mut ValidSet,
    progress: &mut dyn FnMut(u64, u64),
) -> Result<Vec<String>> {
    let mut records = view.records();
    let mut disagreements = Vec::new();
    let mut batch = next_batch(&mut records)?;
    let mut verified: Vec<Record> = Vec::new();
    while !(batch.is_empty() && verified.is_empty()) {
        let done = records.position();
        // While one batch is verified, this thread judges the one before and reads the one after.
        let facts: Vec<_> = batch.iter().map(|record| record.fact.clone()).collect();
        let judge_and_read = || {
            verified.drain(..).try_for_each(|record| set.offer(record, view))?;
            next_batch(&mut records)
        };
        let (next, checks) = side_by_side(judge_and_read, || fact::verify_on(threads, network, &facts));
        for (record, check) in std::mem::replace(&mut batch, next?).into_iter().zip(checks) {
            match check {
                Ok(_) => verified.push(record),
                Err(error) => disagreements.push(format!("the stored fact {} is {error}", record.fact.id())),
            }
        }
        disagreements.truncate(MAX_DISAGREEMENTS);
        progress(done, view.end());
    }
    Ok(disagreements)
}

fn next_batch(records: &mut Records) -> Result<Vec<Record>> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < BATCH_BYTES
        && let Some(record) = records.next().transpose()?
    {
        bytes += record.fact.bytes().len();
        batch.push(record);
    }
    Ok(batch)
}

fn summarize(set: &ValidSet, verdicts: &Verdicts, view: &View) -> Result<Audit> {
    let count = |flags: &[bool]| flags.iter().filter(|flag| **flag).count() as u64;
    let saying = |is: fn(&Says) -> bool| set.rows.iter().filter(|row| is(&row.says)).count() as u64;
    let (mut valid_digest, mut accepted_digest) = (blake3::Hasher::new(), blake3::Hasher::new());
    for fact in set.ids.ascending() {
        valid_digest.update(&set.ids[fact].0);
        if verdicts.live[fact as usize] {
            accepted_digest.update(&set.ids[fact].0);
        }
    }
    for key in
        set.keys.ascending().filter(|key| verdicts.revoked[*key as usize] && verdicts.enrolled[*key as usize])
    {
        accepted_digest.update(&set.keys[key].0);
    }

    let mut verdicts_digest = blake3::Hasher::new();
    verdicts_digest.update(&count(&verdicts.trusted).to_be_bytes());
    for key in set.keys.ascending().filter(|key| verdicts.trusted[*key as usize]) {
        verdicts_digest.update(&set.keys[key].0);
    }
    let (mut teams, mut conflicts) = (0, 0);
    for team in set.teams.ascending() {
        let verdict = verdicts.team(set, team, view)?;
        if verdict.in_force.is_some() || !verdict.conflicts.is_empty() {
            teams += 1;
            conflicts += verdict.conflicts.len() as u64;
            let bytes = postcard::to_stdvec(&(&set.teams[team], verdict)).map_err(std::io::Error::other)?;
            verdicts_digest.update(&bytes);
        }
    }

    Ok(Audit {
        facts: set.rows.len() as u64,
        enrollments: saying(|says| matches!(says, Says::Enrollment { .. })),
        revocations: saying(|says| matches!(says, Says::Revocation { .. })),
        rosters: saying(|says| matches!(says, Says::Roster)),
        live_facts: count(&verdicts.live),
        pending_facts: set.pending_count() as u64,
        trusted_keys: count(&verdicts.trusted),
        revoked_keys: count(&verdicts.revoked),
        teams,
        conflicts,
        valid_digest: valid_digest.finalize().to_string(),
        accepted_digest: accepted_digest.finalize().to_string(),
        verdicts_digest: verdicts_digest.finalize().to_string(),
        disagreements: Vec::new(),
    })
}

/// Runs `here` on this thread and `there` on another.
fn side_by_side<A, B: Send>(here: impl FnOnce() -> A, there: impl FnOnce() -> B + Send) -> (A, B) {
    thread::scope(|scope| {
        let there = scope.spawn(there);
        (here(), there.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}
