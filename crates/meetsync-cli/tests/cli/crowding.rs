//! A stolen admin has as many keys as it cares to make.

use std::io::{Read, Write};
use std::net::TcpStream;

use meetsync::fact::{Role, SecretKey, Signer, file};
use meetsync::meeting::LinkKey;
use meetsync::meeting::wire::{Channel, Message};
use meetsync::{Identity, Side, Standing};
use meetsync_cli::Config;

use crate::harness::{Daemon, Device, eventually};

/// Gets `secret` admitted, says one thing, and leaves its meeting open.
pub fn call(hub: &Daemon, member: &Identity, secret: &SecretKey, message: Message) -> TcpStream {
    let (network, members_secret) = (member.charter.id(), member.members_secret.as_ref().unwrap());
    let link_key = LinkKey::new(secret, network, [7; 32]).unwrap();
    let mut channel = Channel::new(&link_key, network, members_secret, Side::Dialer, [8; 32]);
    let mut stream = TcpStream::connect(&hub.address).unwrap();
    stream.write_all(&channel.write([].into_iter()).unwrap()).unwrap();
    while channel.peer().is_none() {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        channel.read(&byte, &mut Vec::new()).unwrap();
    }
    stream.write_all(&channel.write([message].into_iter()).unwrap()).unwrap();
    stream
}

#[test]
fn a_thief_who_calls_with_many_keys_cuts_only_its_own_meetings() {
    crowd(false);
}

/// Such keys get meetings by the chains that they show, but the store does not know whose they are.
#[test]
fn also_if_its_subtree_is_too_full_for_their_enrollments() {
    crowd(true);
}

fn crowd(is_full: bool) {
    let root = Device::founder();
    let region_allowance_bytes = if is_full { 1 } else { 1 << 20 };
    root.configure(Config {
        max_meetings: 3.try_into().unwrap(),
        region_allowance_bytes,
        ..Config::default()
    });
    let identity = root.folder().identity().unwrap();
    let [honest, sybils @ ..] = [1, 2, 3, 4, 5, 6].map(|seed| SecretKey::from_seed([seed; 32]));
    let stolen = root.as_member().enroll("stolen", Role::Admin, "north");
    let facts = [stolen.enrollment(), root.forge_enrollment(&honest, Role::Device)];
    let hub = root.serve();
    root.client().add_facts(&facts).unwrap();

    let is_meeting = |secret: &SecretKey| {
        root.client().activity().unwrap().meetings.iter().any(|open| open.report.peer == Some(secret.key()))
    };
    let mut calls = vec![call(&hub, &identity, &honest, Message::ShowChain)];
    eventually(|| is_meeting(&honest));
    for sybil in &sybils {
        let chain = [stolen.enrollment(), stolen.recruit_on(0, sybil.clone(), Role::Device).enrollment()];
        calls.push(call(&hub, &identity, sybil, Message::Chain(file::encode(chain).into())));
        eventually(|| is_meeting(sybil));
        let standing = root.client().explain(sybil.key(), None).unwrap().standing;
        assert_eq!(standing == Standing::Trusted, !is_full);
    }
    assert!(is_meeting(&honest));
}
