//! Signs facts without a device, and so without asking whether the signer has the right.
//!
//! Ed25519 is deterministic, so the same calls always give the same bytes. Two facts that say the same differ only
//! by their dates. The methods that end in `_on` take one, and the others use the length of the signer's chain.

use std::sync::Arc;

use meetsync::Identity;
use meetsync::fact::{
    Author, Body, Change, Charter, Consent, Cosignature, Date, Enrollment, Fact, FactId, Guardians, Key,
    MembersSecret, Notice, Revocation, Role, Roster, RosterEdit, Scope, SecretKey, Signer,
};

/// The same name always gives the same key.
pub fn secret(name: &str) -> SecretKey {
    SecretKey::from_seed(FactId::of(name.as_bytes()).0)
}

pub fn key(name: &str) -> Key {
    secret(name).key()
}

pub fn scope(path: &str) -> Scope {
    path.parse().expect("the scope is well-formed")
}

/// That of every network in the tests.
pub fn members_secret() -> MembersSecret {
    MembersSecret::from_bytes([1; 32])
}

/// Founds a network of `root0`, `root1` and `root2`, any two of which may revoke the third.
pub fn roots() -> [Member; 3] {
    Member::found(["root0", "root1", "root2"], 2)
}

/// A key, whether or not it is enrolled. Its name is empty unless it was made from one.
#[derive(Clone)]
pub struct NamedKey {
    pub name: String,
    pub secret: SecretKey,
}

impl NamedKey {
    pub fn new(name: &str) -> Self {
        Self { name: name.to_owned(), secret: secret(name) }
    }

    pub fn key(&self) -> Key {
        self.secret.key()
    }
}

impl From<&str> for NamedKey {
    fn from(name: &str) -> Self {
        Self::new(name)
    }
}

impl From<&String> for NamedKey {
    fn from(name: &String) -> Self {
        Self::new(name)
    }
}

impl From<SecretKey> for NamedKey {
    fn from(secret: SecretKey) -> Self {
        Self { name: String::new(), secret }
    }
}

impl From<&Member> for NamedKey {
    fn from(member: &Member) -> Self {
        Self { name: member.name.clone(), secret: member.secret.clone() }
    }
}

/// A key, acting under one enrollment.
#[derive(Clone)]
pub struct Member {
    pub name: String,
    pub secret: SecretKey,
    pub charter: Fact,
    /// The enrollments from a root down to its own.
    pub chain: Vec<Fact>,
    pub scope: Scope,
}

impl Member {
    /// The roots of a new network, of whom `quorum` may revoke another. The first signs the charter.
    pub fn found<const N: usize>(roots: [impl Into<NamedKey>; N], quorum: u8) -> [Self; N] {
        let roots: [NamedKey; N] = roots.map(Into::into);
        let terms = Charter::new(roots.iter().map(NamedKey::key), quorum, &members_secret());
        let charter = terms.sign(&roots[0].secret, 0).expect("the charter is well-formed");
        roots.map(|root| Self::without_chain(root, &charter))
    }

    /// The only root of a network of its own.
    pub fn founder(key: impl Into<NamedKey>) -> Self {
        let [founder] = Self::found([key], 0);
        founder
    }

    /// A root if the charter names it, and otherwise a stranger who acts as if it did.
    pub fn without_chain(key: impl Into<NamedKey>, charter: &Fact) -> Self {
        let NamedKey { name, secret } = key.into();
        Self { name, secret, charter: charter.clone(), chain: Vec::new(), scope: Scope::ALL }
    }

    pub fn key(&self) -> Key {
        self.secret.key()
    }

    /// The keys from a root down to its own.
    pub fn subtree(&self) -> Vec<Key> {
        self.chain.iter().map(Fact::author).chain([self.key()]).collect()
    }

    /// The charter, for a root.
    pub fn enrollment(&self) -> Fact {
        self.chain.last().unwrap_or(&self.charter).clone()
    }

    /// The id of that enrollment.
    pub fn via(&self) -> FactId {
        self.chain.last().unwrap_or(&self.charter).id()
    }

    /// What that enrollment says. A root has none.
    pub fn terms(&self) -> Option<&Enrollment> {
        self.chain.last()?.as_enrollment()
    }

    pub fn role(&self) -> Role {
        self.terms().map_or(Role::Admin, |terms| terms.role)
    }

    /// Whether it has no chain to show, and needs one.
    pub fn is_stranger(&self) -> bool {
        self.chain.is_empty() && !self.charter_terms().roots.contains(&self.key())
    }

    pub fn identity(&self) -> Identity {
        Identity {
            signer: Arc::new(self.secret.clone()),
            charter: self.charter.clone(),
            chain: self.chain.clone(),
            members_secret: Some(members_secret()),
        }
    }

    pub fn author(&self) -> Author<'_> {
        Author { signer: &self.secret, network: self.charter.id(), via: self.via() }
    }

    pub fn sign(&self, body: Body) -> Fact {
        self.sign_on(self.date(), body)
    }

    pub fn sign_on(&self, date: Date, body: Body) -> Fact {
        self.author().sign(date, body).expect("the body is well-formed")
    }

    /// The consent of `key` to being enrolled by this member.
    pub fn consent_of(&self, key: &SecretKey, guardians: Guardians) -> Consent {
        Consent::sign(key, self.charter.id(), self.key(), guardians).expect("the guardians are well-formed")
    }

    pub fn enroll(&self, name: &str, role: Role, path: &str) -> Self {
        self.enroll_guarded(name, role, path, Guardians::default())
    }

    pub fn enroll_guarded(&self, name: &str, role: Role, path: &str, guardians: Guardians) -> Self {
        self.enroll_on(self.date(), name, role, scope(path), guardians)
    }

    /// Enrolls `key` in this member's own scope, with no guardians.
    pub fn recruit_on(&self, date: Date, key: impl Into<NamedKey>, role: Role) -> Self {
        self.enroll_on(date, key, role, self.scope.clone(), Guardians::default())
    }

    pub fn enroll_on(
        &self,
        date: Date,
        key: impl Into<NamedKey>,
        role: Role,
        scope: Scope,
        guardians: Guardians,
    ) -> Self {
        let key = key.into();
        let terms = Enrollment::new(self.consent_of(&key.secret, guardians), role, scope);
        self.enroll_with(date, key, terms)
    }

    /// Enrolls `member` once more on other terms, under the consent that it gave the first time.
    pub fn amend_on(&self, date: Date, member: &Self, change: impl FnOnce(&mut Enrollment)) -> Self {
        let mut terms = member.terms().expect("it has been enrolled").clone();
        change(&mut terms);
        self.enroll_with(date, member.into(), terms)
    }

    /// `count` enrollments of new subkeys.
    pub fn subkeys(&self, count: usize) -> Vec<Fact> {
        let name = |n| format!("{}/{n}", self.key());
        (0..count).map(|n| self.recruit_on(self.date(), &name(n), Role::Subkey).enrollment()).collect()
    }

    pub fn revoke(&self, target: &Self) -> Fact {
        self.revoke_with(target, &[])
    }

    pub fn revoke_with(&self, target: &Self, cosigners: &[&Self]) -> Fact {
        self.revoke_on(self.date(), target, cosigners)
    }

    pub fn revoke_on(&self, date: Date, target: &Self, cosigners: &[&Self]) -> Fact {
        self.sign_on(date, self.revocation(target, cosigners))
    }

    /// In the form that fits its place beside `target`'s chain, whether or not that is enough.
    pub fn revocation(&self, target: &Self, cosigners: &[&Self]) -> Body {
        let (author, key) = (self.key(), target.key());
        let cosign = |by: &&Self| {
            Cosignature::sign(&by.secret, self.charter.id(), author, key)
                .expect("a key in memory always signs")
        };
        let cosignatures = cosigners.iter().map(cosign);
        Body::Revocation(Revocation::by(author, key, self.charter_terms(), &target.chain, cosignatures))
    }

    pub fn notice(&self, revocation: &Fact) -> Fact {
        self.notice_on(self.date(), revocation)
    }

    pub fn notice_on(&self, date: Date, revocation: &Fact) -> Fact {
        self.sign_on(date, Body::Notice(Notice { revocation: revocation.clone() }))
    }

    pub fn roster(&self, team: &str, version: u64, members: &[&Self]) -> Fact {
        self.sign(Body::Roster(Roster::new(scope(team), version, members.iter().map(|member| member.key()))))
    }

    /// What an admin signs beside her roster of that version, to say whom it adds and drops.
    pub fn edit(&self, team: &str, version: u64, added: &[Key], dropped: &[Key]) -> Fact {
        let added = added.iter().map(|key| (*key, Change::Added));
        let changes = added.chain(dropped.iter().map(|key| (*key, Change::Dropped))).collect();
        let edit = RosterEdit { team: scope(team), version, changes };
        self.sign(edit.bodies().next().expect("it changes something"))
    }

    /// A roster of the team that is its own scope.
    pub fn roster_on(&self, date: Date, version: u64, members: impl IntoIterator<Item = Key>) -> Fact {
        self.sign_on(date, Body::Roster(Roster::new(self.scope.clone(), version, members)))
    }

    fn enroll_with(&self, date: Date, NamedKey { name, secret }: NamedKey, terms: Enrollment) -> Self {
        let scope = terms.scope.clone();
        let chain = [&self.chain[..], &[self.sign_on(date, Body::Enrollment(terms))]].concat();
        Self { name, secret, charter: self.charter.clone(), chain, scope }
    }

    fn charter_terms(&self) -> &Charter {
        self.charter.as_charter().expect("it is a charter")
    }

    fn date(&self) -> Date {
        self.chain.len() as Date + 1
    }
}
