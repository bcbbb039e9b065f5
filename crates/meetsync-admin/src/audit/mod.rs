//! The audit: everything worked out again from the log alone, and compared with what the device says.
//!
//! It shares no code with the library's trust rules and asks nothing of the index until it has its own answers, so a
//! mistake in either shows as a disagreement.
//!
//! It reads the log four times: to verify it, for the facts that others are signed under, for the ids, and for the keys
//! and teams. So it never keeps more than about 45 bytes for each fact.

mod cross_check;
mod distinct;
mod facts;
mod numbering;
mod valid_set;
mod verdicts;

use std::collections::HashSet;
use std::panic::resume_unwind;
use std::thread;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use facts::{Facts, Kind};
use meetsync::fact;
use meetsync::store::{Position, Record, Records, Result, View};
use meetsync::{CallerError, Device, Error, Standing};
use valid_set::ValidSet;
use verdicts::Verdicts;

/// So many bytes of facts are verified at a time.
const BATCH_BYTES: usize = 1 << 20;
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
    let (log, mut disagreements) = verify_log(view, threads, &mut set, progress)?;
    log.records().try_for_each(|record| set.offer(&record?, view))?;

    let facts = Facts::of(&set, &log)?;
    disagreements.extend(cross_check::index(view, &facts, threads)?);
    let (counted, accepted_digest) = summarize_facts(facts);

    let verdicts = Verdicts::of(&set, &log, &counted)?;
    disagreements.extend(cross_check::keys(&trust, &set, &verdicts, threads)?);
    disagreements.extend(cross_check::teams(&trust, &verdicts, threads)?);
    disagreements.truncate(MAX_DISAGREEMENTS);
    device.ledger().check_second_copy_soon();
    let counted = Audit { disagreements, revoked_keys: set.revoked.len() as u64, ..counted };
    Ok(summarize_verdicts(counted, accepted_digest, &verdicts, view)?)
}

/// The log, without the records that should never have been stored.
struct WellSigned<'a> {
    view: &'a View,
    forged: HashSet<Position>,
    /// How many were not stored as pending.
    in_force: usize,
}

impl WellSigned<'_> {
    fn records(&self) -> impl Iterator<Item = Result<Record>> {
        self.view.records().filter_ok(|record| !self.forged.contains(&record.at))
    }
}

/// Shows every well-signed fact to `set`, and tells of the others.
fn verify_log<'a>(
    view: &'a View,
    threads: usize,
    set: &mut ValidSet,
    progress: &mut dyn FnMut(u64, u64),
) -> Result<(WellSigned<'a>, Vec<String>)> {
    let (mut records, network) = (view.records(), set.network);
    let (mut log, mut disagreements) = (WellSigned { view, forged: HashSet::new(), in_force: 0 }, Vec::new());
    let mut batch = next_batch(&mut records)?;
    while !batch.is_empty() {
        let done = records.position();
        // While one batch is verified, this thread reads the one after.
        let facts = batch.iter().map(|record| record.fact.clone()).collect_vec();
        let verify = || {
            let checks = fact::verify_on(threads, network, &facts).into_iter().enumerate();
            checks.filter_map(|(place, check)| Some((place, check.err()?))).collect_vec()
        };
        let (next, failures) = side_by_side(|| next_batch(&mut records), verify);
        for (place, error) in failures {
            log.forged.insert(batch[place].at);
            disagreements.push(format!("the stored fact {} is {error}", batch[place].fact.id()));
        }
        for record in batch.iter().filter(|record| !log.forged.contains(&record.at)) {
            set.see(&record.fact);
            log.in_force += usize::from(!record.pending);
        }
        disagreements.truncate(MAX_DISAGREEMENTS);
        batch = next?;
        progress(done, view.end());
    }
    Ok((log, disagreements))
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

/// What the ids alone tell, and the accepted digest so far.
fn summarize_facts(facts: Facts) -> (Audit, blake3::Hasher) {
    let (mut valid_digest, mut accepted_digest) = (blake3::Hasher::new(), blake3::Hasher::new());
    for row in facts.valid() {
        valid_digest.update(&row.id.0);
        if row.is_live {
            accepted_digest.update(&row.id.0);
        }
    }
    let counted = Audit {
        facts: facts.valid().count() as u64,
        enrollments: facts.count(Kind::Enrollment),
        revocations: facts.count(Kind::Revocation),
        rosters: facts.count(Kind::Roster),
        live_facts: facts.valid().filter(|row| row.is_live).count() as u64,
        pending_facts: facts.count(Kind::Pending),
        valid_digest: valid_digest.finalize().to_string(),
        trusted_keys: 0,
        revoked_keys: 0,
        teams: 0,
        conflicts: 0,
        accepted_digest: String::new(),
        verdicts_digest: String::new(),
        disagreements: Vec::new(),
    };
    (counted, accepted_digest)
}

fn summarize_verdicts(
    counted: Audit,
    mut accepted_digest: blake3::Hasher,
    verdicts: &Verdicts,
    view: &View,
) -> Result<Audit> {
    let with = |standing| verdicts.keys().filter(move |known| verdicts.standing(known) == standing);
    for known in with(Standing::Revoked).filter(|known| known.is_enrolled()) {
        accepted_digest.update(&known.key.0);
    }

    let (mut verdicts_digest, trusted_keys) = (blake3::Hasher::new(), with(Standing::Trusted).count() as u64);
    verdicts_digest.update(&trusted_keys.to_be_bytes());
    for known in with(Standing::Trusted) {
        verdicts_digest.update(&known.key.0);
    }
    let (mut teams, mut conflicts) = (0, 0);
    for team in verdicts.teams.ascending() {
        let verdict = verdicts.team(team, view)?;
        if verdict.in_force.is_some() || !verdict.conflicts.is_empty() {
            teams += 1;
            conflicts += verdict.conflicts.len() as u64;
            let bytes =
                postcard::to_stdvec(&(&verdicts.teams[team], verdict)).map_err(std::io::Error::other)?;
            verdicts_digest.update(&bytes);
        }
    }

    Ok(Audit {
        trusted_keys,
        teams,
        conflicts,
        accepted_digest: accepted_digest.finalize().to_string(),
        verdicts_digest: verdicts_digest.finalize().to_string(),
        ..counted
    })
}

/// Runs `here` on this thread and `there` on another.
fn side_by_side<A, B: Send>(here: impl FnOnce() -> A, there: impl FnOnce() -> B + Send) -> (A, B) {
    thread::scope(|scope| {
        let there = scope.spawn(there);
        (here(), there.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}
