//! Signing facts without a device, and so without asking whether the signer has the right.

use std::sync::Arc;

use meetsync::Identity;
use meetsync::fact::{
    Author, Body, Charter, Consent, Cosignature, Enrollment, Fact, FactId, Guardians, Key, Revocation, Role,
    Roster, SecretKey, Signer,
};

use super::scope;

/// The same name always gives the same key.
pub fn secret(name: &str) -> SecretKey {
    SecretKey::from_seed(blake3::hash(name.as_bytes()).into())
}

pub fn key(name: &str) -> Key {
    secret(name).key()
}

/// Founds a network of `root0`, `root1` and `root2`, any two of which may revoke the third.
pub fn roots() -> [Member; 3] {
    let secrets = ["root0", "root1", "root2"].map(secret);
    let charter = Charter::new(secrets.iter().map(Signer::key), 2).sign(&secrets[0], 0).unwrap();
    secrets.map(|secret| Member { secret, charter: charter.clone(), chain: Vec::new() })
}

/// A key, acting under one enrollment.
#[derive(Clone)]
pub struct Member {
    pub secret: SecretKey,
    pub charter: Fact,
    pub chain: Vec<Fact>,
}

impl Member {
    /// The only root of a network of its own.
    pub fn founder(name: &str) -> Self {
        let charter = Charter::new([key(name)], 0).sign(&secret(name), 0).unwrap();
        Self { secret: secret(name), charter, chain: Vec::new() }
    }

    pub fn key(&self) -> Key {
        self.secret.key()
    }

    /// The charter, for a root.
    pub fn enrollment(&self) -> Fact {
        self.chain.last().unwrap_or(&self.charter).clone()
    }

    pub fn identity(&self) -> Identity {
        Identity {
            signer: Arc::new(self.secret.clone()),
            charter: self.charter.clone(),
            chain: self.chain.clone(),
        }
    }

    pub fn author(&self) -> Author<'_> {
        Author { signer: &self.secret, network: self.network(), via: self.enrollment().id() }
    }

    /// The date is the length of the chain, so that tests can tell one link's from another's.
    pub fn sign(&self, body: Body) -> Fact {
        self.author().sign(self.chain.len() as u32 + 1, body).unwrap()
    }

    pub fn enroll(&self, name: &str, role: Role, path: &str) -> Self {
        self.enroll_guarded(name, role, path, Guardians::default())
    }

    pub fn enroll_guarded(&self, name: &str, role: Role, path: &str, guardians: Guardians) -> Self {
        let secret = secret(name);
        let consent = Consent::sign(&secret, self.network(), self.key(), guardians).unwrap();
        let enrollment = self.sign(Body::Enrollment(Enrollment::new(consent, role, scope(path))));
        Self { secret, charter: self.charter.clone(), chain: [&self.chain[..], &[enrollment]].concat() }
    }

    pub fn revoke(&self, target: &Member) -> Fact {
        self.revoke_with(target, &[])
    }

    pub fn revoke_with(&self, target: &Member, cosigners: &[&Member]) -> Fact {
        let (key, enrollment) = (target.key(), target.enrollment().id());
        let cosign = |by: &&Member| {
            Cosignature::sign(&by.secret, self.network(), self.key(), key, enrollment).unwrap()
        };
        self.sign(Body::Revocation(Revocation::new(key, enrollment, cosigners.iter().map(cosign))))
    }

    pub fn roster(&self, team: &str, version: u64, members: &[&Member]) -> Fact {
        self.sign(Body::Roster(Roster::new(scope(team), version, members.iter().map(|member| member.key()))))
    }

    /// `count` enrollments of new subkeys.
    pub fn subkeys(&self, count: usize) -> Vec<Fact> {
        let enrollment = self.enrollment();
        let path = enrollment.as_enrollment().map_or("", |own| own.scope.as_str());
        (0..count)
            .map(|n| self.enroll(&format!("{}/{n}", self.key()), Role::Subkey, path).enrollment())
            .collect()
    }

    fn network(&self) -> FactId {
        self.charter.id()
    }
}
