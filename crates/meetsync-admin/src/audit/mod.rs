//! The audit: everything worked out again from the log alone, and compared with what the device says.
//!
//! It shares no code with the library's trust rules and asks nothing of the index until it has its own answers, so a
//! mistake in either shows as a disagreement.
//!
//! It reads the log twice: to verify it and find the revoked keys, and to judge each fact. What it keeps of the facts is
//! sorted on disk. So its memory grows only with the number of devices and teams.

mod cross_check;
mod facts;
mod numbering;
mod reading;
mod sorting;
mod tables;
mod valid_set;
mod verdicts;

use std::panic::resume_unwind;
use std::thread;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use facts::Facts;
use meetsync::fact::{Key, Scope};
use meetsync::platform::pipeline;
use meetsync::store::Result;
use meetsync::trust::Trust;
use meetsync::{CallerError, Device, Error, Standing};
use numbering::{Number, Numbering};
use reading::LogReader;
use sorting::{Sorted, Sorter};
use tables::{Kind, RosterRow, Says, Tables};
use valid_set::ValidSet;
use verdicts::{KnownKey, Verdicts};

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
    device.trust()?;
    device.ledger().store().notice_replaced_files();
    let trust = device.trust()?;
    let (view, threads) = (trust.view(), device.settings().verify_threads.max(1));
    let mut set = ValidSet::new(device.charter()).ok_or(CallerError::BadCharter)?;
    let (scratch, mut log) = (device.ledger().store().scratch(), LogReader::new(view, threads, progress));

    let mut revoked = Sorter::new(&scratch);
    let mut disagreements =
        log.verify(|fact| set.see(fact).iter().for_each(|key| revoked.insert(&[&key.0])))?;
    let (mut tables, mut revoked_keys) = (Tables::new(&set, &scratch), 0);
    for key in revoked.finish().rows(&[]) {
        let key = Key(key?);
        set.revoke(key);
        tables.add_key(key, Says::Revoked);
        revoked_keys += 1;
    }
    log.judge(&mut set, &scratch, |record, judgement| tables.add(record, judgement))?;

    let (ids, keys, rosters) = (tables.facts.finish(), tables.keys.finish(), tables.live_rosters.finish());
    let facts = Facts::of(&ids, threads)?;
    let (verdicts, listed) =
        side_by_side(|| Verdicts::of(&keys, revoked_keys, &set.chains, &scratch), || view.read_whole_index());
    let (verdicts, listed) = (verdicts?, listed?);
    disagreements.extend(cross_check::index(view, &listed, &facts, &verdicts.marks, threads)?);
    disagreements.extend(cross_check::keys(&trust, &verdicts, threads)?);

    let (mut accepted_digest, mut verdicts_digest) = (facts.live_digest.clone(), blake3::Hasher::new());
    verdicts_digest.update(&verdicts.trusted_keys.to_be_bytes());
    KnownKey::for_each(&keys, |known| match known.standing() {
        Standing::Revoked if known.is_enrolled() => _ = accepted_digest.update(&known.key.0),
        Standing::Trusted => _ = verdicts_digest.update(&known.key.0),
        _ => {}
    })?;
    let (mut teams, mut conflicts) = (0, 0);
    judge_teams(&trust, &tables.teams, &rosters.merged()?, &verdicts, threads, |team| {
        teams += u64::from(!team.digested.is_empty());
        conflicts += team.conflicts;
        verdicts_digest.update(&team.digested);
        disagreements.extend(team.disagreements);
        disagreements.truncate(MAX_DISAGREEMENTS);
    })?;
    disagreements.truncate(MAX_DISAGREEMENTS);
    device.ledger().check_second_copy_soon();
    Ok(Audit {
        facts: facts.valid(),
        enrollments: facts.count(Kind::Enrollment),
        revocations: facts.count(Kind::Revocation),
        rosters: facts.count(Kind::Roster),
        live_facts: facts.live,
        pending_facts: facts.count(Kind::Pending),
        trusted_keys: verdicts.trusted_keys,
        revoked_keys: revoked_keys as u64,
        teams,
        conflicts,
        valid_digest: facts.valid_digest.finalize().to_string(),
        accepted_digest: accepted_digest.finalize().to_string(),
        verdicts_digest: verdicts_digest.finalize().to_string(),
        disagreements,
    })
}

struct JudgedTeam {
    /// Its part of the verdicts' digest. Empty if it has no live roster.
    digested: Vec<u8>,
    conflicts: u64,
    disagreements: Vec<String>,
}

/// Gives `take` each of the `teams`, in the order of their names.
fn judge_teams(
    trust: &Trust,
    teams: &Numbering<Scope>,
    rosters: &Sorted<{ RosterRow::BYTES }>,
    verdicts: &Verdicts,
    threads: usize,
    take: impl FnMut(JudgedTeam),
) -> Result<()> {
    let strangers = cross_check::strangers(verdicts);
    let judge = |number: Number| -> Result<JudgedTeam> {
        let rosters: Vec<_> = rosters.rows(&number.to_be_bytes()).map_ok(RosterRow::parse).try_collect()?;
        let (team, verdict) = (&teams[number], verdicts.team(&rosters, trust.view())?);
        let digested = match rosters[..] {
            [] => Vec::new(),
            _ => postcard::to_stdvec(&(team, &verdict)).map_err(std::io::Error::other)?,
        };
        let disagreements = cross_check::team(trust, team, &verdict, &strangers)?;
        Ok(JudgedTeam { digested, conflicts: verdict.conflicts.len() as u64, disagreements })
    };
    pipeline(threads, teams.ascending(), judge, |judged| {
        judged.process_results(|judged| judged.for_each(take))
    })
}

/// Runs `here` on this thread and `there` on another, or afterwards if the system has none to spare.
fn side_by_side<A, B: Send>(here: impl FnOnce() -> A, there: impl Fn() -> B + Sync) -> (A, B) {
    thread::scope(|scope| {
        let helper = thread::Builder::new().spawn_scoped(scope, &there);
        (here(), helper.map_or_else(|_| there(), |it| it.join().unwrap_or_else(|panic| resume_unwind(panic))))
    })
}
