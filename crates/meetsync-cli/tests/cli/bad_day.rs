//! A depot with more callers than places, and with more heavy calls than turns.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Barrier, mpsc};
use std::thread;

use itertools::Itertools;
use meetsync::fact::{Fact, Role, file};
use meetsync::platform::MemoryDisk;
use meetsync::transport::Driver;
use meetsync::{Identity, Outcome, Platform, Settings, Side, Standing};
use meetsync_cli::Config;

use crate::crowds::allow_many_links;
use crate::harness::Device;

/// More than the one meeting and the 512 places for new callers. None goes on until the depot has admitted each.
#[test]
fn no_caller_of_a_crowd_is_cut_for_another() {
    const CALLERS: usize = 526;
    allow_many_links();
    let depot = Device::founder();
    depot.configure(Config { max_meetings: 1.try_into().unwrap(), ..Config::default() });
    let (root, members_secret) = (depot.as_member(), depot.folder().identity().unwrap().members_secret);
    let (daemon, phone) = (depot.serve(), root.enroll("phone", Role::Device, "north"));
    let lost = (0..8).map(|number| root.enroll(&number.to_string(), Role::Device, "north")).collect_vec();
    let enrollments = lost.iter().chain([&phone]).map(|one| one.enrollment()).collect_vec();
    let revocations = lost.iter().map(|one| root.revoke(one));
    depot.client().add_facts(&enrollments.iter().cloned().chain(revocations).collect_vec()).unwrap();

    let [all_ready, all_admitted] = [(); 2].map(|()| Barrier::new(CALLERS));
    let call = || {
        let identity = Identity { members_secret: members_secret.clone(), ..phone.identity() };
        let platform = Platform::on(Arc::<MemoryDisk>::default());
        let caller = meetsync::Device::join(platform, identity, Settings::default()).unwrap();
        all_ready.wait();
        let (link, mut all_admitted) = (TcpStream::connect(&daemon.address).unwrap(), Some(&all_admitted));
        let mut was_admitted = false;
        link.set_nonblocking(true).unwrap();
        let report = Driver::new(caller.meet(Side::Dialer).unwrap(), None).run(link, |session| {
            // By its next step it has sent what the depot needs to admit it.
            all_admitted
                .take_if(|_| std::mem::replace(&mut was_admitted, session.is_admitted()))
                .map(Barrier::wait);
        });
        all_admitted.map(Barrier::wait);
        assert_eq!(report.outcome, Outcome::Complete, "{report:?}");
        assert!(
            lost.iter().all(|one| caller.trust().unwrap().standing(&one.key()).unwrap() == Standing::Revoked)
        );
    };
    thread::scope(|scope| (0..CALLERS).for_each(|_| drop(scope.spawn(call))));
}

fn request(depot: &Device, head: &str) -> UnixStream {
    let mut client = UnixStream::connect(depot.folder().socket()).unwrap();
    write!(client, "{head}\r\nHost: depot\r\nConnection: close\r\n\r\n").unwrap();
    client
}

fn is_ok(mut client: UnixStream) -> bool {
    let mut reply = Vec::new();
    client.read_to_end(&mut reply).unwrap();
    reply.starts_with(b"HTTP/1.1 200")
}

#[test]
fn heavy_calls_take_turns_and_clients_that_stall_hold_up_nobody() {
    let depot = Device::founder();
    let (root, daemon) = (depot.as_member(), depot.serve());
    let tablets =
        (0..600).map(|number| root.enroll(&number.to_string(), Role::Device, "north")).collect_vec();
    depot.client().add_facts(&tablets.iter().map(|one| one.enrollment()).collect_vec()).unwrap();

    let without_body = |head| (0..8).map(|_| request(&depot, head)).collect_vec();
    let _stalled = [
        "GET /v1/export HTTP/1.1\r\nContent-Length: 2",
        "POST /v1/facts HTTP/1.1\r\nContent-Length: 9999999",
    ]
    .map(without_body);
    let unread = (0..100).map(|_| request(&depot, "GET /v1/export HTTP/1.1")).collect_vec();
    depot.client().add_facts(&[root.revoke(&tablets[0])]).unwrap();
    assert!(is_ok(request(&depot, "GET /v1/export HTTP/1.1")));
    // A thread of the pool outlives its call by 10 s.
    if let Ok(threads) = std::fs::read_dir(format!("/proc/{}/task", daemon.pid())) {
        assert!(threads.count() < 30);
    }
    assert!(unread.into_iter().all(is_ok));
}

/// The pages are 75 MB in all, so the last clients are refused once the others have left theirs unread for 30 s.
#[test]
fn large_pages_of_arrivals_count_as_heavy_and_hold_up_no_usual_page() {
    let depot = Device::founder();
    let (root, _daemon) = (depot.as_member(), depot.serve());
    let tablets = (0..8000).map(|number| root.enroll(&number.to_string(), Role::Device, "north"));
    depot.client().add_facts(&tablets.map(|one| one.enrollment()).collect_vec()).unwrap();

    let (sender, replies) = mpsc::channel();
    for _ in 0..140 {
        let (mut client, sender) = (request(&depot, "GET /v1/arrivals?limit=65536 HTTP/1.1"), sender.clone());
        thread::spawn(move || {
            let mut status = [0; 12];
            let is_sent = client.read_exact(&mut status).is_ok() && &status == b"HTTP/1.1 200";
            _ = sender.send((is_sent, client));
        });
    }
    drop(sender);
    let unread = replies.iter().take_while(|(is_sent, _)| *is_sent).collect_vec();
    assert!((100..140).contains(&unread.len()), "{} pages are held at once", unread.len());
    for other in ["GET /v1/arrivals HTTP/1.1", "GET /v1/export HTTP/1.1"] {
        assert!(is_ok(request(&depot, other)), "{other}");
    }
}

/// The stalled uploads lose their room after 30 s, and are told so. None has been when the revocation is in.
#[test]
fn a_small_body_in_chunks_does_not_wait_for_large_ones_and_a_large_one_arrives_whole() {
    let depot = Device::founder();
    let (root, _daemon) = (depot.as_member(), depot.serve());
    let tablets =
        (0..600).map(|number| root.enroll(&number.to_string(), Role::Device, "north")).collect_vec();
    let post_in_chunks = |facts: Vec<Fact>| {
        let head =
            "POST /v1/facts HTTP/1.1\r\nContent-Type: application/octet-stream\r\nTransfer-Encoding: chunked";
        let mut client = request(&depot, head);
        for chunk in file::encode(facts).chunks(100).chain([&[][..]]) {
            client
                .write_all(&[format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat())
                .unwrap();
        }
        assert!(is_ok(client));
    };
    post_in_chunks(tablets.iter().map(|one| one.enrollment()).collect());
    assert_eq!(depot.client().status().unwrap().device.facts, 601);

    // The daemon asks for a body once it has room for it.
    let stalled = [(); 2].map(|()| {
        let head = "POST /v1/facts HTTP/1.1\r\nContent-Length: 9999999\r\nExpect: 100-continue";
        let mut client = request(&depot, head);
        client.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
        client.set_nonblocking(true).unwrap();
        client
    });
    post_in_chunks(vec![root.revoke(&tablets[0])]);
    assert!(stalled.into_iter().all(|mut client| client.read(&mut [0]).is_err()), "it has waited for them");
}
