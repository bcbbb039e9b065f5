//! A stolen admin has as many keys as it cares to make.

use std::io::{Read, Write};
use std::net::TcpStream;

use meetsync::Identity;
use meetsync::fact::{Fact, Role, SecretKey, Signer};
use meetsync::meeting::wire::{Channel, Message};
use meetsync::meeting::{LinkKey, Side};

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
    let root = Device::founder();
    root.configure(meetsync_cli::Config { max_meetings: 3.try_into().unwrap(), ..Default::default() });
    let identity = root.folder().identity().unwrap();
    let [honest, thief, sybils @ ..] = [1, 2, 3, 4, 5, 6, 7].map(|seed| SecretKey::from_seed([seed; 32]));
    let stolen = root.as_member().recruit_on(0, thief, Role::Admin);
    let enroll = |sybil: &SecretKey| stolen.recruit_on(0, sybil.clone(), Role::Device).enrollment();
    let mut facts: Vec<Fact> = sybils.iter().map(enroll).collect();
    facts.extend([stolen.enrollment(), root.forge_enrollment(&honest, Role::Device)]);
    let hub = root.serve();
    root.client().add_facts(&facts).unwrap();

    let is_meeting = |secret: &SecretKey| {
        root.client().activity().unwrap().meetings.iter().any(|open| open.report.peer == Some(secret.key()))
    };
    let mut calls = Vec::new();
    for caller in [&honest].into_iter().chain(&sybils) {
        calls.push(call(&hub, &identity, caller, Message::ShowChain));
        eventually(|| is_meeting(caller));
    }
    assert!(is_meeting(&honest));
}
