//! The daemon as a process: its folder, its sockets and its end.

use std::fs::{self, Permissions};
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use meetsync::Outcome;
use rustix::process::Signal;

use crate::harness::*;

#[test]
fn a_second_process_on_the_folder_is_refused() {
    let root = Device::founder();
    let _daemon = root.serve();
    assert_eq!(root.error(&["serve", "--listen", "127.0.0.1:0"]), "in_use");
    assert_eq!(root.error(&["provision", &root.path("snapshot")]), "in_use");
    assert!(root.ok(&["status"])["listen"].is_string(), "the first one lost its socket");
}

#[test]
fn commands_with_no_daemon_take_turns() {
    let root = Device::founder();
    std::thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| root.ok(&["roster", "sign", "team", "--empty", "--even-if-stale"]));
        }
    });
    assert_eq!(root.ok(&["status"])["facts"], 7);
}

#[test]
fn only_the_owner_can_read_the_key_or_reach_the_api() {
    let root = Device::founder();
    assert_eq!(mode(&root.dir), 0o700);
    fs::set_permissions(&root.dir, Permissions::from_mode(0o755)).unwrap();
    let daemon = root.serve();
    assert_eq!(["", "secret.key", "api.sock"].map(|name| mode(&root.dir.join(name))), [0o700, 0o600, 0o600]);

    drop(daemon);
    fs::set_permissions(root.dir.join("secret.key"), Permissions::from_mode(0o640)).unwrap();
    assert!(root.plain(&["status"]).stderr.contains("chmod 600"));
}

#[test]
#[cfg(target_os = "linux")]
fn a_folder_may_be_deeper_than_a_socket_address_is_long() {
    let mut root = Device::new();
    root.dir.push("deep".repeat(40));
    root.ok(&["found"]);
    let _daemon = root.serve();
    assert!(root.ok(&["status"])["listen"].is_string());
}

#[test]
fn a_signal_ends_it_cleanly_with_a_meeting_under_way() {
    let root = Device::founder();
    let silent_peer = TcpListener::bind("127.0.0.1:0").unwrap();
    for signal in [Signal::TERM, Signal::INT] {
        let (daemon, mut client, address) = (root.serve(), root.client(), silent_peer.local_addr().unwrap());
        let meeting = std::thread::spawn(move || client.meet(address, None));
        let (mut link, _) = silent_peer.accept().unwrap();
        link.read_exact(&mut [0]).expect("the daemon has begun its handshake");
        assert!(daemon.signal(signal).success());
        assert_eq!(meeting.join().unwrap().unwrap().outcome, Outcome::Cut);
        assert!(!root.folder().socket().exists());
    }
}

#[test]
fn a_meeting_with_a_silent_peer_ends_at_the_limit_or_the_idle_timeout() {
    let root = Device::founder();
    root.configure(meetsync_cli::Config { idle_timeout: Duration::from_millis(300), ..Default::default() });
    let silent_peer = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_peer.local_addr().unwrap().to_string();
    assert_eq!(root.expect(NO, &["meet", &address, "--limit", "0s"])["reason"], "its time was up");
    assert_eq!(root.expect(NO, &["meet", &address])["outcome"], "cut");
}

#[test]
fn strangers_who_hold_connections_open_keep_nobody_out() {
    let root = Device::founder();
    let (phone, hub) = (root.member(), root.serve());
    let _strangers: Vec<_> = (0..400).map(|_| TcpStream::connect(&hub.address).unwrap()).collect();
    phone.meet(&hub);
}

#[test]
fn many_meetings_at_once_all_complete() {
    let root = Device::founder();
    let phones: Vec<_> = (0..8).map(|_| root.member()).collect();
    let hub = root.serve();
    root.client()
        .add_facts(&(0..3000).map(|version| root.forge_roster(version)).collect::<Vec<_>>())
        .unwrap();
    std::thread::scope(|scope| {
        for phone in &phones {
            scope.spawn(|| phone.meet(&hub));
        }
    });
    let audit = root.ok(&["audit"]);
    assert!(phones.iter().all(|phone| phone.ok(&["audit"]) == audit));
}

#[test]
fn a_terminal_that_closes_does_not_end_it() {
    let root = Device::founder();
    let daemon = root.serve();
    let pid = rustix::process::Pid::from_raw(daemon.pid() as i32).unwrap();
    rustix::process::kill_process(pid, Signal::HUP).unwrap();
    root.client().status().unwrap();
    assert!(daemon.signal(Signal::TERM).success());
}
