//! The network that every seed starts from. It is fixed so that large pools of facts are signed only once.

use std::sync::LazyLock;

use meetsync::fact::{Charter, Fact, Guardians, Role};
use meetsync_testkit::{Member, Model, key, scope};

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

pub static GENESIS: LazyLock<Genesis> = LazyLock::new(Genesis::new);

pub struct Genesis {
    pub charter: Fact,
    /// The roots, the enrolled, and last a stranger whom nobody enrolled.
    pub members: Vec<Member>,
}

impl Genesis {
    fn new() -> Self {
        let mut members = Member::found(ROOTS, 2).to_vec();
        let charter = members[0].charter.clone();
        for (name, sponsor, role, path, guardians) in ENROLLED {
            let sponsor = members.iter().find(|member| member.name == sponsor).expect("sponsors come first");
            let guardians = Guardians::new(guardians.iter().map(|name| key(name)), guardians.len() as u8);
            members.push(sponsor.enroll_on(0, name, role, scope(path), guardians));
        }
        members.push(Member::without_chain("stranger", &charter));
        Self { charter, members }
    }

    pub fn terms(&self) -> &Charter {
        self.charter.as_charter().expect("it is a charter")
    }

    pub fn member(&self, name: &str) -> &Member {
        self.members.iter().find(|member| member.name == name).expect("the name is of a genesis key")
    }
}

/// A key that has no enrollment yet.
pub fn unenrolled(name: &str) -> Member {
    Member::without_chain(name, &GENESIS.charter)
}

/// What follows from `facts` in this network.
pub fn model_of<'a>(facts: impl IntoIterator<Item = &'a Fact>) -> Model {
    Model::of(&GENESIS.charter, facts)
}
