//! However many call at once, each one's announcement is read.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::{Fact, Role};

use crate::crowds::allow_many_links;
use crate::harness::{Daemon, Device, eventually};

/// What a carrier says before it has heard anything.
fn first_words(carrier: &Device) -> Vec<u8> {
    let tap = TcpListener::bind("127.0.0.1:0").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| carrier.client().meet(tap.local_addr().unwrap(), None).unwrap());
        let (mut link, mut said) = (tap.accept().unwrap().0, Vec::new());
        link.shutdown(Shutdown::Write).unwrap();
        link.read_to_end(&mut said).unwrap();
        said
    })
}

/// The calls of so many carriers, each with a revocation that none before it has.
fn depot_and_calls(carriers: usize) -> (Device, Daemon, Vec<(Fact, Vec<u8>)>) {
    let depot = Device::founder();
    let (root, carrier) = (depot.as_member(), depot.member());
    let (daemon, _carrying) = (depot.serve(), carrier.serve());
    let stolen =
        (0..carriers).map(|number| root.enroll(&number.to_string(), Role::Device, "north")).collect_vec();
    depot.client().add_facts(&stolen.iter().map(|one| one.enrollment()).collect_vec()).unwrap();
    carrier.meet(&daemon);
    let call = |revocation: Fact| {
        carrier.client().add_facts(std::slice::from_ref(&revocation)).unwrap();
        (revocation, first_words(&carrier))
    };
    let calls = stolen.iter().map(|one| call(root.revoke(one))).collect();
    (depot, daemon, calls)
}

fn is_in_force(depot: &Device, revocation: &Fact) -> bool {
    depot.client().explain(revocation.revoked_key().unwrap(), None).unwrap().standing == Standing::Revoked
}

fn connect(daemon: &Daemon, callers: usize) -> Vec<TcpStream> {
    (0..callers).map(|_| TcpStream::connect(&daemon.address).unwrap()).collect()
}

#[test]
fn carriers_whose_links_all_come_up_before_any_is_heard() {
    let (depot, daemon, calls) = depot_and_calls(200);
    let mut links = connect(&daemon, calls.len());
    for (link, (_, said)) in links.iter_mut().zip(&calls) {
        link.write_all(said).unwrap();
    }
    eventually(|| calls.iter().all(|(revocation, _)| is_in_force(&depot, revocation)));
}

#[test]
fn a_carrier_that_drives_on_while_every_place_is_held() {
    let (depot, daemon, calls) = depot_and_calls(1);
    let (revocation, said) = &calls[0];
    let mut crowd = connect(&daemon, 200);
    crowd.iter_mut().for_each(|link| link.write_all(&said[..1]).unwrap());
    connect(&daemon, 1)[0].write_all(said).unwrap();
    eventually(|| is_in_force(&depot, revocation));
}

#[test]
fn carriers_that_are_still_speaking_while_a_crowd_takes_turns() {
    allow_many_links();
    let (depot, daemon, mut calls) = depot_and_calls(4);
    let (_, replayed) = calls.remove(0);
    let say = |bytes: &[u8]| {
        let mut link = TcpStream::connect(&daemon.address).unwrap();
        link.write_all(bytes).unwrap();
        link
    };
    // Two come before the crowd, and one within it.
    let mut slow = vec![(say(&[]), 0), (say(&calls[1].1[..500]), 500)];
    let mut crowd = (0..100).map(|_| say(&replayed)).collect_vec();
    slow.push((say(&calls[2].1[..500]), 500));
    crowd.extend((0..456).map(|_| say(&replayed)));
    // Each is answered once it has a place, so by then the places have gone round.
    crowd.iter_mut().for_each(|link| link.read_exact(&mut [0]).unwrap());
    for ((link, sent), (_, said)) in slow.iter_mut().zip(&calls) {
        link.write_all(&said[*sent..]).unwrap();
    }
    eventually(|| calls.iter().all(|(revocation, _)| is_in_force(&depot, revocation)));
}

#[test]
fn past_the_limit_callers_are_hung_up_on() {
    let depot = Device::founder();
    let serve = depot.command(&["serve", "--json", "--listen", "127.0.0.1:0"]);
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", r#"ulimit -n 400; exec "$@""#, "sh"]).arg(serve.get_program()).args(serve.get_args());
    limited.envs(serve.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let daemon = Daemon::start(limited);
    let links = connect(&daemon, 300);
    let is_open = |mut link: &TcpStream| {
        link.set_nonblocking(true).unwrap();
        link.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    // Callers get half of the files.
    eventually(|| links.iter().filter(|link| is_open(link)).count() == 200);
}
