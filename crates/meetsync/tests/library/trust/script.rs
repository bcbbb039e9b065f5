//! Facts as the model writes them, with names for keys and ids, and how they become real ones.

use std::collections::HashMap;

use meetsync::fact::{
    Author, Body, Consent, Cosignature, Enrollment, Fact, FactId, Guardians, Revocation, Role, Roster, Signer,
};
use serde::Deserialize;

use crate::support::{key, roots, scope, secret};

pub const CHARTER: &str = "charter";

/// The names of all the keys that scripts use.
pub fn cast() -> impl Iterator<Item = String> {
    (0..3).map(|n| format!("root{n}")).chain((0..12).map(|n| format!("k{n}")))
}

#[derive(Clone, Debug, Deserialize)]
pub struct Line {
    pub id: String,
    pub author: String,
    pub via: String,
    #[serde(flatten)]
    pub says: Says,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Says {
    Enrollment { key: String, role: Role, scope: String, guardians: Vec<String>, quorum: u8, consent: bool },
    Revocation { key: String, enrollment: String, cosigners: Vec<String> },
    Roster { team: String, version: u64, members: Vec<String> },
}

/// The facts of the lines that have been signed so far.
pub struct Script {
    pub facts: Vec<Fact>,
    ids: HashMap<String, FactId>,
}

impl Script {
    pub fn new() -> Self {
        Self { facts: Vec::new(), ids: HashMap::from([(CHARTER.to_owned(), roots()[0].charter.id())]) }
    }

    pub fn id(&self, name: &str) -> FactId {
        self.ids[name]
    }

    /// A line must come after those that it names.
    pub fn sign(&mut self, line: &Line) -> Fact {
        let (network, signer) = (self.id(CHARTER), secret(&line.author));
        let keys = |names: &[String]| names.iter().map(|name| key(name)).collect::<Vec<_>>();
        let body = match &line.says {
            Says::Enrollment { key: name, role, scope: path, guardians, quorum, consent } => {
                let sponsor = if *consent { signer.key() } else { key("another sponsor") };
                let consent =
                    Consent::sign(&secret(name), network, sponsor, Guardians::new(keys(guardians), *quorum));
                Body::Enrollment(Enrollment::new(consent.unwrap(), *role, scope(path)))
            }
            Says::Revocation { key: name, enrollment, cosigners } => {
                let (target, enrollment) = (key(name), self.id(enrollment));
                let cosign = |by: &String| {
                    Cosignature::sign(&secret(by), network, signer.key(), target, enrollment).unwrap()
                };
                Body::Revocation(Revocation::new(target, enrollment, cosigners.iter().map(cosign)))
            }
            Says::Roster { team, version, members } => {
                Body::Roster(Roster::new(scope(team), *version, keys(members)))
            }
        };
        // The date keeps two lines that say the same from being one fact.
        let date = self.facts.len() as u32;
        let fact = Author { signer: &signer, network, via: self.id(&line.via) }.sign(date, body).unwrap();
        self.ids.insert(line.id.clone(), fact.id());
        self.facts.push(fact.clone());
        fact
    }
}
