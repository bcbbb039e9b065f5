//! Finding peers with multicast DNS. The test runs itself again in a network namespace of its own, so that
//! no packet reaches a real network.

#![cfg(target_os = "linux")]

use std::collections::BTreeSet;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::process::{Command, Stdio};

use meetsync_cli::api::Answer;
use rustix::process::Signal;
use socket2::{Domain, Socket, Type};

use crate::harness::{Daemon, Device, eventually};
use crate::peers::answers;

const INSIDE: &str = "MEETSYNC_TEST_IN_NAMESPACE";
const HOST_NAME: &str = "anas-tablet";
const HERE: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const GROUP: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 251);

#[test]
fn devices_on_one_network_find_each_other_without_saying_who_they_are() {
    if std::env::var_os(INSIDE).is_some() {
        return in_namespace();
    }
    let unshared = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "--uts"]);
        command
    };
    let probe = "hostname probe && ip link add name here type veth peer name there && nsenter -t $$ -n true";
    if !unshared().args(["sh", "-c", probe]).output().is_ok_and(|output| output.status.success()) {
        let why = "it needs `unshare`, `nsenter`, `ip` and the right to make network namespaces";
        // Straight to stderr, which the test runner does not hide.
        return writeln!(std::io::stderr(), "SKIPPED the test of multicast DNS: {why}").unwrap();
    }
    let name = std::thread::current().name().unwrap().to_owned();
    let run =
        unshared().arg(std::env::current_exe().unwrap()).args(["--exact", &name]).env(INSIDE, "1").output();
    let printed = String::from_utf8(run.unwrap().stdout).unwrap();
    assert!(printed.contains("ok. 1 passed"), "{printed}");
}

fn in_namespace() {
    assert!(if_addrs::get_if_addrs().unwrap().is_empty(), "this is not a new namespace");
    let root = Device::founder();
    let [phone, stolen, quiet] = [(); 3].map(|()| root.member());
    quiet.configure(Default::default());
    shell(&format!("hostname {HOST_NAME}"));

    // The phone starts with no network, in a second namespace, and joins the root's later.
    let phone_daemon = serve(&phone, &["unshare", "--net"]);
    let there = format!("nsenter -t {} -n", phone_daemon.pid());
    shell(&format!("ip link add name here type veth peer name there netns {}", phone_daemon.pid()));
    shell(&format!("ip address add {HERE}/24 dev here && ip link set here up && ip link set lo up"));
    let mut air = Air::listen();
    let _daemons = (serve(&root, &["env"]), serve(&quiet, &["env"]), stolen.serve());
    shell(&format!("{there} ip link set there up && {there} ip address add 192.0.2.2/24 dev there"));

    eventually(|| answers(&phone, &stolen, Answer::Trusted) && answers(&root, &stolen, Answer::Trusted));
    root.ok(&["revoke", &stolen.key(), "--yes"]);
    eventually(|| answers(&phone, &stolen, Answer::Untrusted));
    eventually(|| air.names().len() == 2);

    shell(&format!("{there} ip -4 address flush dev there && {there} ip address add 192.0.2.3/24 dev there"));
    let knows_new_address =
        || root.client().peers().unwrap().peers.iter().any(|peer| peer.address.starts_with("192.0.2.3:"));
    eventually(knows_new_address);
    eventually(|| air.names().len() == 3);
    phone_daemon.signal(Signal::TERM);
    eventually(|| !knows_new_address());

    assert_eq!(air.names().len(), 3, "one for the root, one for each of the phone's addresses, and no other");
    assert!(quiet.client().past_meetings().unwrap().meetings.is_empty());
    for digits in [root.key(), phone.key(), root.client().status().unwrap().device.network.to_string()] {
        assert!(!air.carried(&digits.as_bytes()[..8]) && !air.carried(&hex::decode(&digits[..8]).unwrap()));
    }
    assert!(!air.carried(HOST_NAME.as_bytes()));
}

fn serve(device: &Device, wrapper: &[&str]) -> Daemon {
    let serve = device.command(&["serve", "--json", "--listen", "0.0.0.0:0", "--log", "error"]);
    let mut command = Command::new(wrapper[0]);
    command.args(&wrapper[1..]).arg(serve.get_program()).args(serve.get_args()).stdin(Stdio::null());
    Daemon::start(command)
}

#[track_caller]
fn shell(line: &str) {
    assert!(Command::new("sh").args(["-c", line]).status().unwrap().success(), "{line}");
}

/// All that an eavesdropper on the network has heard.
struct Air {
    socket: UdpSocket,
    heard: Vec<u8>,
}

impl Air {
    fn listen() -> Self {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None).unwrap();
        socket.set_reuse_address(true).unwrap();
        // Bound to the group, it takes no packet that is meant for one daemon alone.
        socket.bind(&SocketAddr::from((GROUP, 5353)).into()).unwrap();
        socket.join_multicast_v4(&GROUP, &HERE).unwrap();
        Self { socket: socket.into(), heard: Vec::new() }
    }

    /// The labels of 16 hex digits, each behind its length.
    fn names(&mut self) -> BTreeSet<&[u8]> {
        let mut packet = [0; 9000];
        while let Ok(length) = self.socket.recv(&mut packet) {
            self.heard.extend(&packet[..length]);
        }
        let labels = self.heard.windows(17).filter_map(|window| window.strip_prefix(&[16]));
        labels.filter(|label| label.iter().all(u8::is_ascii_hexdigit)).collect()
    }

    fn carried(&self, bytes: &[u8]) -> bool {
        self.heard.windows(bytes.len()).any(|window| window == bytes)
    }
}
