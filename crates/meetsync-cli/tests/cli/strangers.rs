//! A call in which no key is proved is not a meeting, whatever it sounds like.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

use crate::harness::*;
use crate::watching::page;

/// Passes a meeting on, and returns all that the dialer said.
fn record(dialer: &Device, hub: &Daemon) -> Vec<u8> {
    let tap = TcpListener::bind("127.0.0.1:0").unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            assert_eq!(dialer.ok(&["meet", &tap.local_addr().unwrap().to_string()])["outcome"], "complete")
        });
        let (mut near, mut far) = (tap.accept().unwrap().0, TcpStream::connect(&hub.address).unwrap());
        let (mut replies, mut back) = (far.try_clone().unwrap(), near.try_clone().unwrap());
        scope.spawn(move || io::copy(&mut replies, &mut back).and_then(|_| back.shutdown(Shutdown::Write)));
        let (mut said, mut piece) = (Vec::new(), [0; 4096]);
        while let Ok(length @ 1..) = near.read(&mut piece) {
            said.extend(&piece[..length]);
            far.write_all(&piece[..length]).unwrap();
        }
        far.shutdown(Shutdown::Write).unwrap();
        said
    })
}

/// The daemon may hang up at any point.
fn call(hub: &Daemon, bytes: &[u8]) {
    let mut stream = TcpStream::connect(&hub.address).unwrap();
    let _ = stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write));
    let _ = stream.read_to_end(&mut Vec::new());
}

#[test]
fn replays_and_strangers_are_neither_listed_nor_counted_nor_logged_as_meetings() {
    let root = Device::founder();
    let (phone, log) = (root.member(), root.path("log"));
    let mut serve = root.command(&["serve", "--json", "--listen", "127.0.0.1:0", "--log", "debug"]);
    serve.stderr(File::create(&log).unwrap());
    let hub = Daemon::start(serve);
    let recording = record(&phone, &hub);
    let logged = |what: &str| fs::read_to_string(&log).unwrap().matches(what).count();
    eventually(|| logged(" met ") == 1);
    let phone_key = format!("{:.8}", phone.key());
    let mentions = logged(&phone_key);
    let meeting_metrics = || {
        let metrics = page(&root, "/v1/metrics");
        metrics
            .lines()
            .filter(|line| line.starts_with("meetsync_meeting"))
            .map(String::from)
            .collect::<Vec<_>>()
    };
    let before = meeting_metrics();

    // Some of these end between the first frame and the second, which cannot be replayed.
    let replays: Vec<_> = (1..=8).map(|eighths| &recording[..recording.len() * eighths / 8]).collect();
    replays.iter().for_each(|replay| call(&hub, replay));
    call(&hub, &[7; 4096]);
    let other_network = Device::founder();
    assert!(other_network.plain(&["meet", &hub.address]).stdout.starts_with("No meeting"));
    let elsewhere = other_network.serve();
    assert!(root.expect(NO, &["meet", &elsewhere.address])["peer"].is_null());

    let calls = replays.len() + 3;
    eventually(|| logged("no key was proved") == calls);
    assert!(page(&root, "/v1/metrics").contains(&format!("\nmeetsync_unproved_calls_total {calls}\n")));
    assert_eq!(meeting_metrics(), before);
    assert_eq!(root.client().past_meetings().unwrap().meetings.len(), 1);
    assert_eq!((logged(" met "), logged("meeting failed"), logged(&phone_key)), (1, 0, mentions));
}

#[test]
fn a_call_to_a_silent_address_is_not_a_meeting_under_way() {
    let root = Device::founder();
    let (_daemon, silent) = (root.serve(), TcpListener::bind("127.0.0.1:0").unwrap());
    thread::scope(|scope| {
        scope.spawn(|| root.expect(NO, &["meet", &silent.local_addr().unwrap().to_string()]));
        let mut link = silent.accept().unwrap().0;
        link.read_exact(&mut [0]).unwrap();
        for _ in 0..20 {
            assert!(root.client().activity().unwrap().meetings.is_empty());
        }
    });
}
