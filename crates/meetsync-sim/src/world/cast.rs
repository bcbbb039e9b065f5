//! The network that every seed starts from. It is fixed so that large pools of facts are signed only once.

use std::sync::{Arc, LazyLock};

use meetsync::Identity;
use meetsync::fact::{
    Author, Body, Charter, Consent, Cosignature, Enrollment, Fact, FactId, Guardians, Key, MembersSecret,
    Notice, Revocation, Role, Scope, SecretKey, Signer,
};

const ROOTS: [&str; 3] = ["root-0", "root-1", "root-2"];

/// Name, sponsor, role, scope, and guardians, all of whom must agree.
const ENROLLED: [(&str, &str, Role, &str, &[&str]); 12] = [
    ("north", "root-0", Role::Admin, "north", &["root-1", "root-2"]),
    ("south", "root-1", Role::Admin, "south", &["root-0"]),
    ("admin-a", "north", Role::Admin, "north/a", &["standby-a", "admin-b"]),
    ("standby-a", "north", Role::Admin, "north/a", &[]),
    ("admin-b", "north", Role::Admin, "north/b", &["south"]),
    ("admin-c", "south", Role::Admin, "south/c", &[]),
    ("phone-a1", "admin-a", Role::Device, "north/a", &[]),
    ("phone-a2", "admin-a", Role::Device, "north/a", &["phone-a1"]),
    ("phone-b1", "admin-b", Role::Device, "north/b", &[]),
    ("phone-c1", "admin-c", Role::Device, "south/c", &[]),
    ("phone-c2", "admin-c", Role::Device, "south/c", &[]),
    ("subkey-a1", "phone-a1", Role::Subkey, "north/a", &[]),
];

pub const TEAMS: [&str; 4] = ["north/a", "north/b", "south/c", "north/ab"];

pub static CAST: LazyLock<Cast> = LazyLock::new(Cast::new);

pub struct Cast {
    pub charter: Fact,
    /// The roots, the enrolled, and last a stranger whom nobody enrolled.
    pub members: Vec<Member>,
}

/// A key, with one way for it to act.
#[derive(Clone)]
pub struct Member {
    pub name: String,
    pub secret: Arc<SecretKey>,
    pub chain: Vec<Fact>,
}

impl Cast {
    fn new() -> Self {
        let mut members = ROOTS.map(Member::named).to_vec();
        let charter = Charter::new(members.iter().map(Member::key), 2, &members_secret());
        let charter = charter.sign(&*members[0].secret, 0).expect("the charter is well-formed");
        for (name, sponsor, role, path, guardians) in ENROLLED {
            let sponsor = members.iter().find(|member| member.name == sponsor).expect("sponsors come first");
            let keys = guardians.iter().map(|name| Member::named(name).key());
            let guardians = Guardians::new(keys, guardians.len() as u8);
            members.push(sponsor.enroll_in(charter.id(), &Member::named(name), role, scope(path), guardians));
        }
        members.push(Member::named("stranger"));
        Self { charter, members }
    }

    pub fn terms(&self) -> &Charter {
        self.charter.as_charter().expect("it is a charter")
    }

    pub fn member(&self, name: &str) -> &Member {
        self.members.iter().find(|member| member.name == name).expect("the name is in the cast")
    }
}

impl Member {
    /// A key that has no enrollment yet, unless it is a root.
    pub fn named(name: &str) -> Self {
        let secret = Arc::new(SecretKey::from_seed(FactId::of(name.as_bytes()).0));
        Self { name: name.to_owned(), secret, chain: Vec::new() }
    }

    pub fn key(&self) -> Key {
        self.secret.key()
    }

    /// The id of the enrollment that it acts under.
    pub fn via(&self) -> FactId {
        self.chain.last().unwrap_or(&CAST.charter).id()
    }

    /// From a root down to its own.
    pub fn keys(&self) -> Vec<Key> {
        self.chain.iter().map(Fact::author).chain([self.key()]).collect()
    }

    pub fn enrollment(&self) -> Option<&Enrollment> {
        self.chain.last()?.as_enrollment()
    }

    /// Whether it has no chain to show, and needs one.
    pub fn is_stranger(&self) -> bool {
        self.chain.is_empty() && !ROOTS.contains(&self.name.as_str())
    }

    pub fn role(&self) -> Role {
        self.enrollment().map_or(Role::Admin, |enrollment| enrollment.role)
    }

    pub fn scope(&self) -> Scope {
        self.enrollment().map_or(Scope::ALL, |enrollment| enrollment.scope.clone())
    }

    pub fn identity(&self) -> Identity {
        Identity {
            signer: self.secret.clone(),
            charter: CAST.charter.clone(),
            chain: self.chain.clone(),
            members_secret: Some(members_secret()),
        }
    }

    /// Signs anything at all, whether or not it has the right.
    pub fn sign(&self, date: u32, body: Body) -> Fact {
        self.sign_in(CAST.charter.id(), date, body)
    }

    /// `other`, as enrolled by this member.
    pub fn enroll(&self, other: &Member, role: Role, scope: Scope, guardians: Guardians) -> Member {
        self.enroll_in(CAST.charter.id(), other, role, scope, guardians)
    }

    /// `other` again, on other terms and under the consent that it gave this member.
    pub fn enroll_again(&self, other: &Member, date: u32, change: impl FnOnce(&mut Enrollment)) -> Member {
        let mut terms = other.enrollment().expect("it has been enrolled").clone();
        change(&mut terms);
        let fact = self.sign(date, Body::Enrollment(terms));
        Member { chain: self.chain.iter().cloned().chain([fact]).collect(), ..other.clone() }
    }

    /// In the form that fits its place beside `target`'s chain, whether or not that is enough.
    pub fn revoke(&self, date: u32, target: &Member, cosigners: &[&Member]) -> Fact {
        let cosign = |cosigner: &&Member| {
            Cosignature::sign(&*cosigner.secret, CAST.charter.id(), self.key(), target.key())
                .expect("a key in memory always signs")
        };
        let cosignatures = cosigners.iter().map(cosign);
        let body = Revocation::by(self.key(), target.key(), CAST.terms(), &target.chain, cosignatures);
        self.sign(date, Body::Revocation(body))
    }

    pub fn notice(&self, date: u32, revocation: &Fact) -> Fact {
        self.sign(date, Body::Notice(Notice { revocation: revocation.clone() }))
    }

    fn enroll_in(&self, network: FactId, other: &Member, role: Role, scope: Scope, by: Guardians) -> Member {
        let consent =
            Consent::sign(&*other.secret, network, self.key(), by).expect("the guardians are sound");
        let fact = self.sign_in(network, 0, Body::Enrollment(Enrollment::new(consent, role, scope)));
        Member { chain: self.chain.iter().cloned().chain([fact]).collect(), ..other.clone() }
    }

    fn sign_in(&self, network: FactId, date: u32, body: Body) -> Fact {
        let via = self.chain.last().map_or(network, Fact::id);
        Author { signer: &*self.secret, network, via }.sign(date, body).expect("the body is well-formed")
    }
}

pub fn members_secret() -> MembersSecret {
    MembersSecret::from_bytes([1; 32])
}

pub fn scope(path: &str) -> Scope {
    path.parse().expect("the simulator's scopes are well-formed")
}
