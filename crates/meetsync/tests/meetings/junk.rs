//! What a thief signs.

use meetsync::Device;
use meetsync::fact::{Body, Fact, FactId, Key, Role, Roster};
use meetsync_testkit::network::count_held;
use meetsync_testkit::{Member, Network};

/// What an unattached revocation takes on the link: its revocation, its name and the request for it.
pub const UNATTACHED_BYTES: u32 = 240;

/// How many of `junk` a device holds: of the facts that lie in a subtree, and of the revocations, which lie in none.
pub fn count_apart(device: &Device, junk: &[Fact]) -> [usize; 2] {
    let (revocations, others): (Vec<Fact>, Vec<Fact>) =
        junk.iter().cloned().partition(|fact| fact.via().is_none());
    [others, revocations].map(|facts| count_held(device, &facts))
}

pub fn enrollments(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    let role = if by.chain.len() > 2 { Role::Subkey } else { Role::Device };
    (0..count).map(|_| net.enroll(by, role).enrollment()).collect()
}

pub fn revocations(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    let pair = |junk: Member| [junk.enrollment(), net.revoke(by, &junk)];
    let role = if by.chain.len() > 2 { Role::Subkey } else { Role::Device };
    (0..count / 2).flat_map(|_| pair(net.enroll(by, role))).collect()
}

pub fn sybils(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    let subtree = |sybil: Member| {
        [sybil.enrollment()]
            .into_iter()
            .chain((1..20).map(move |_| net.enroll(&sybil, Role::Device).enrollment()))
    };
    (0..count / 20).flat_map(|_| subtree(net.enroll(by, Role::Admin))).collect()
}

pub fn rosters(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    (0..count as u64).map(|version| net.roster(by, 1 << 40 | version, &[])).collect()
}

pub type Shape = fn(&Network, &Member, usize) -> Vec<Fact>;

pub const SHAPES: [Shape; 4] = [enrollments, revocations, sybils, rosters];

/// Rosters of 33 KB that share no member, and so cannot be packed.
pub fn huge_rosters(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    let keys =
        |version: u64| (0..1024).map(move |n: u64| Key(FactId::of(&(version << 10 | n).to_le_bytes()).0));
    let roster = |version| Body::Roster(Roster::new(by.scope.clone(), version, keys(version)));
    (0..count as u64).map(|version| net.sign(by, roster(version))).collect()
}
