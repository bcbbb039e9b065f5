//! A case as `verification/proof/cases/generate.ml` prints it. Keys are numbers, and a fact is named by its place in the list.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};

use flate2::read::GzDecoder;
use meetsync::fact::{Role, Scope};
use serde::Deserialize;

pub type KeyNumber = usize;
pub type Place = usize;

#[derive(Deserialize)]
pub struct Case {
    pub seed: u64,
    pub roots: Vec<KeyNumber>,
    pub root_quorum: u8,
    /// The answers are about the keys below this number, and about these teams, in this order.
    pub keys: KeyNumber,
    pub teams: Vec<Scope>,
    pub facts: Vec<Line>,
    /// One device is given every fact, and another only some.
    pub whole: Holding,
    pub part: Holding,
    /// Where each of them agrees with the other.
    pub whole_agrees: Agreed,
    pub part_agrees: Agreed,
    /// Those of the second device, if it compacts and is then given the rest.
    pub compacted_and_completed: Verdicts,
}

impl Case {
    pub fn via(&self, place: Place) -> Option<Place> {
        match self.facts[place] {
            Line::Tree { via, .. } => via,
            Line::Revocation(_) => None,
        }
    }
}

#[derive(Deserialize)]
pub struct Holding {
    pub holds: BTreeSet<Place>,
    pub valid: BTreeSet<Place>,
    pub verdicts: Verdicts,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Verdicts {
    pub live: BTreeSet<Place>,
    pub revoked: BTreeSet<KeyNumber>,
    /// What the accepted facts alone would tell a peer, by a revocation or by a live notice.
    pub revoked_by_the_accepted: BTreeSet<KeyNumber>,
    pub trusted: BTreeSet<KeyNumber>,
    pub teams: Vec<Team>,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct Team {
    /// The version, and its members.
    pub in_force: Option<(u64, BTreeSet<KeyNumber>)>,
    pub conflicts: BTreeSet<u64>,
    pub allowed: BTreeSet<KeyNumber>,
}

/// Whether the peer has the same in all that an answer rests on.
#[derive(Debug, PartialEq, Deserialize)]
pub struct Agreed {
    /// For each trusted key, under each of its live enrollments. A root has none.
    pub grants: BTreeSet<(KeyNumber, Option<Place>, bool)>,
    pub teams: Vec<bool>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Line {
    Tree { author: KeyNumber, via: Option<Place>, says: Says, signed: bool },
    Revocation(Revoking),
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Says {
    Enrollment { consent: Consenting, role: Role, scope: Scope },
    Roster { team: Scope, version: u64, members: Vec<KeyNumber> },
    Notice(Revoking),
    Other,
}

#[derive(Deserialize)]
pub struct Revoking {
    pub author: KeyNumber,
    pub key: KeyNumber,
    pub by: By,
    pub signed: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum By {
    Itself,
    Sponsor(Vec<Consenting>),
    Guardians { own: Consenting, cosigners: Vec<KeyNumber> },
    Roots(Vec<KeyNumber>),
}

#[derive(Deserialize)]
pub struct Consenting {
    pub giver: KeyNumber,
    pub sponsor: KeyNumber,
    pub guardians: Vec<KeyNumber>,
    pub quorum: u8,
}

/// The committed cases, or those in the file that `MEETSYNC_PROOF_CASES` names.
pub fn cases() -> impl Iterator<Item = Case> + Send {
    let bytes = match std::env::var_os("MEETSYNC_PROOF_CASES") {
        Some(path) => std::fs::read(path).unwrap(),
        None => include_bytes!("cases.jsonl.gz").to_vec(),
    };
    let lines = BufReader::new(GzDecoder::new(std::io::Cursor::new(bytes))).lines();
    lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap())
}
