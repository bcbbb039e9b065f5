//! Devices that meet the addresses in their config by themselves.

use meetsync_cli::Config;
use meetsync_cli::api::{Answer, Attempt};

use crate::harness::{Daemon, Device, eventually};

fn serve_with_peer(device: &Device, peer: &Daemon) -> Daemon {
    device.configure(Config { peers: vec![peer.address.clone()], ..Config::default() });
    device.serve()
}

pub fn answers(device: &Device, about: &Device, answer: Answer) -> bool {
    device.client().check(about.key().parse().unwrap(), None).is_ok_and(|given| given == answer)
}

#[test]
fn a_revocation_is_passed_down_a_line_of_devices_with_no_command() {
    let root = Device::founder();
    let [near, far, stolen] = [(); 3].map(|()| root.member());
    let far_daemon = far.serve();
    let near_daemon = serve_with_peer(&near, &far_daemon);
    let _root_daemon = serve_with_peer(&root, &near_daemon);
    eventually(|| answers(&far, &stolen, Answer::Trusted) && answers(&root, &stolen, Answer::Trusted));

    root.ok(&["revoke", &stolen.key(), "--yes"]);
    eventually(|| answers(&far, &stolen, Answer::Untrusted));
}

#[test]
fn a_device_backs_off_when_nothing_is_new_but_not_for_a_revocation() {
    let root = Device::founder();
    let [phone, stolen] = [(); 2].map(|()| root.member());
    let phone_daemon = phone.serve();
    let _daemon = serve_with_peer(&root, &phone_daemon);
    let peer = || root.client().peers().unwrap().peers.remove(0);
    let is_pausing = || peer().next_in_ms > Some(10_000);
    eventually(is_pausing);
    assert_eq!(peer().last, Some(Attempt::NothingNew));

    root.ok(&["revoke", &stolen.key(), "--yes"]);
    // A device that took it for ordinary news, or for none, would be seen counting down to its next try.
    eventually(|| {
        let peer = peer();
        let is_waiting = peer.last == Some(Attempt::NothingNew)
            && peer.next_in_ms.is_some_and(|ms| (1..=2000).contains(&ms));
        assert!(
            !is_waiting || answers(&phone, &stolen, Answer::Untrusted),
            "the revocation is waiting its turn"
        );
        answers(&phone, &stolen, Answer::Untrusted)
    });
}

#[test]
fn finding_is_on_only_where_the_config_says_so_and_never_on_loopback() {
    assert!(!Config::default().find_peers);
    let root = Device::founder();
    assert!(
        root.folder().config().unwrap().find_peers && root.member().folder().config().unwrap().find_peers
    );
    let _daemon = root.serve();
    let peers = root.client().peers().unwrap();
    assert!(!peers.finding && peers.peers.is_empty());
}

#[cfg(target_os = "linux")]
#[test]
fn a_device_with_no_peers_goes_to_sleep() {
    let root = Device::founder();
    let daemon = root.serve();
    root.ok(&["console"]);
    root.ok(&["console", "--close"]);
    let wakings = || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", daemon.pid())).unwrap();
        let statuses =
            threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("status")).ok());
        statuses.collect::<String>().lines().filter(|line| line.contains("ctxt_switches")).collect::<String>()
    };
    let sleeps_through = || {
        let before = wakings();
        std::thread::sleep(std::time::Duration::from_secs(6));
        wakings() == before
    };
    assert!((0..10).any(|_| sleeps_through()));
}

#[test]
fn without_an_adapter_it_says_so_and_goes_on_over_the_network() {
    let root = Device::founder();
    let (tablet, log) = (root.member(), root.path("log"));
    let mut serve = root.command(&["serve", "--json", "--listen", "127.0.0.1:0", "--bluetooth"]);
    serve.env("DBUS_SYSTEM_BUS_ADDRESS", format!("unix:path={}", root.path("no-bus")));
    serve.stderr(std::fs::File::create(&log).unwrap());
    let daemon = Daemon::start(serve);
    eventually(|| std::fs::read_to_string(&log).unwrap().contains("going on over the network"));
    tablet.meet(&daemon);
}
