//! Version 3 of the protocol, as the first release speaks it.
//!
//! `wire-3.json` was written once, and is never to be edited or made again. Nor may `old_peer` learn anything that
//! release 0.2.0 does not know.
//! If a test here fails, the change would part this release from those in the field. What `docs/protocol.md` lists
//! under "What this implementation chooses" can change without any of them failing.

mod final_revocations;
mod messages;
mod old_peer;
mod opening;
mod packed;
mod recorded;
mod revoked_in;
mod sums;
mod unattached;

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::LazyLock;

use meetsync::Side;
use meetsync::meeting::LinkKey;
use meetsync::meeting::wire::{Channel, Offer};
use meetsync_testkit::{Member, members_secret};
use serde::Serialize;
use serde::de::DeserializeOwned;

const TEXT: &str = include_str!("../wire-3.json");

/// Byte strings by their names.
type Section = BTreeMap<String, Vec<u8>>;

fn frozen(section: &str) -> Section {
    static ALL: LazyLock<BTreeMap<String, BTreeMap<String, String>>> =
        LazyLock::new(|| serde_json::from_str(TEXT).unwrap());
    ALL[section].iter().map(|(name, bytes)| (name.clone(), hex::decode(bytes).unwrap())).collect()
}

fn in_hex(section: Section) -> BTreeMap<String, String> {
    section.into_iter().map(|(name, bytes)| (name, hex::encode(bytes))).collect()
}

#[track_caller]
fn assert_is_frozen(section: &str, today: Section) {
    let (frozen, today) = (in_hex(frozen(section)), in_hex(today));
    for name in frozen.keys().chain(today.keys()) {
        assert_eq!(today.get(name), frozen.get(name), "{section}: {name}");
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

#[track_caller]
fn assert_is_read_and_written_back<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    assert_eq!(encode(&postcard::from_bytes::<T>(bytes).unwrap()), bytes);
}

/// How many variants today's code knows of the enum that follows `before` in a `T`.
fn variants<T: DeserializeOwned>(before: &[u8]) -> u8 {
    // A known number at worst runs out of bytes.
    let is_unknown = |number: &u8| {
        postcard::from_bytes::<T>(&[before, &[*number]].concat()).err()
            == Some(postcard::Error::SerdeDeCustom)
    };
    (0..128).find(is_unknown).unwrap()
}

/// With fixed secrets, and offering only version 3.
fn channel(owner: &Member, side: Side) -> Channel {
    let (network, seed) = (owner.charter.id(), if side == Side::Dialer { 10 } else { 20 });
    let link_key = LinkKey::new(&owner.secret, network, [seed; 32]).unwrap();
    Channel::new(&link_key, network, &members_secret(), side, [seed + 1; 32])
        .offering(Offer { versions: 3..=3, features: 0 })
}

#[test]
fn the_fixture_has_not_been_made_again() {
    let hash = blake3::hash(TEXT.as_bytes()).to_string();
    assert_eq!(hash, "3e0a73dd8b1f75a4e506fd18c38d5daaff8016a557dc595dfa3e4b7820e9a7fc");
}

#[test]
#[ignore = "writes the fixture of a new version, once"]
fn freeze_the_wire_of_this_version() {
    let sections = [
        ("messages", messages::today()),
        ("packed", packed::today()),
        ("opening", opening::today()),
        ("sums", sums::today()),
    ];
    let sections = BTreeMap::from(sections.map(|(name, section)| (name, in_hex(section))));
    let path = super::path_of(&format!("wire-{}.json", Offer::default().versions.end()));
    let mut file = std::fs::File::create_new(path).expect("a version is frozen only once");
    writeln!(file, "{}", serde_json::to_string_pretty(&sections).unwrap()).unwrap();
}
