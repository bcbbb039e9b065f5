//! Revocations with no connection: by command, and between daemons that share nothing but a radio channel.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use meetsync::Standing;
use meetsync_cli::Config;

use crate::harness::{Daemon, Device, NO, STALE, eventually, terminal, text};

/// A root, a stolen tablet, and so many others. All know of the tablet.
fn fleet<const N: usize>() -> (Device, String, [Device; N]) {
    let root = Device::founder();
    let (tablet, others) = (root.member().key(), [(); N].map(|()| root.member()));
    let daemon = root.serve();
    others.iter().for_each(|other| other.meet(&daemon));
    (root, tablet, others)
}

fn serve_on(device: &Device, kiss_port: String) -> Daemon {
    device.configure(Config { kiss_port, kiss_every: Duration::from_millis(20), ..Config::default() });
    device.serve()
}

/// A daemon, and the TCP port of its modem.
fn serve_with_modem(device: &Device) -> (Daemon, TcpListener) {
    let modem = TcpListener::bind("127.0.0.1:0").unwrap();
    (serve_on(device, modem.local_addr().unwrap().to_string()), modem)
}

fn accept(modem: &TcpListener) -> TcpStream {
    modem.set_nonblocking(true).unwrap();
    let mut daemon = None;
    eventually(|| {
        daemon = modem.accept().ok();
        daemon.is_some()
    });
    let (stream, _) = daemon.unwrap();
    stream.set_nonblocking(false).unwrap();
    stream
}

/// One hears what the other sends. A KISS frame is the same in both directions.
fn in_range(mut sender: impl Read + Send + 'static, mut hearer: impl Write + Send + 'static) {
    std::thread::spawn(move || std::io::copy(&mut sender, &mut hearer));
}

fn is_revoked(device: &Device, key: &str) -> bool {
    device.client().explain(key.parse().unwrap(), None).unwrap().standing == Standing::Revoked
}

#[test]
fn a_datagram_is_made_and_heard_by_command() {
    let (root, tablet, [phone]) = fleet();
    assert_eq!(root.error(&["datagram", "make", &tablet]), "not_found");
    root.ok(&["revoke", &tablet, "--yes"]);
    assert_eq!(root.error(&["datagram", "make", &tablet, "--max-bytes", "105"]), "too_large");
    let datagram = text(&root.ok(&["datagram", "make", &tablet, "--max-bytes", "124"])["datagram"]);

    let _daemon = phone.serve();
    assert_eq!(phone.error(&["datagram", "hear", "no hex"]), "usage");
    assert_eq!(phone.expect(NO, &["datagram", "hear", &datagram[2..]])["result"], "unreadable");
    assert_eq!(Device::founder().expect(NO, &["datagram", "hear", &datagram])["result"], "unreadable");
    assert_eq!(phone.ok(&["datagram", "hear", &datagram])["result"], "revoked");
    assert_eq!(phone.ok(&["datagram", "hear", &datagram])["result"], "already_revoked");
    assert!(is_revoked(&phone, &tablet));
    phone.expect(STALE, &["check", &root.key()]);
}

#[test]
fn a_relay_on_a_serial_modem_passes_a_revocation_on_to_one_that_is_out_of_range() {
    let (root, tablet, [relay, far]) = fleet();
    let (serial_device, mut relays_modem): (File, File) = terminal("");
    let path = std::fs::read_link(format!("/proc/self/fd/{}", serial_device.as_raw_fd())).unwrap();
    let _relay = serve_on(&relay, path.to_str().unwrap().into());
    let [(_root, roots_modem), (_far, fars_modem)] = [&root, &far].map(serve_with_modem);
    let is_raw = || rustix::termios::tcgetattr(&serial_device).unwrap().input_speed() == 9600;
    eventually(is_raw);
    relays_modem.write_all(b"cmd: noise \xc0\xdb\xc0\x00\x9a").unwrap();
    in_range(accept(&roots_modem), relays_modem.try_clone().unwrap());
    in_range(relays_modem, accept(&fars_modem));

    root.ok(&["revoke", &tablet, "--yes"]);
    eventually(|| is_revoked(&far, &tablet));
    assert!(is_revoked(&relay, &tablet));
    far.expect(STALE, &["check", &root.key()]);
}

#[test]
fn news_from_before_the_start_is_repeated_until_a_modem_that_went_away_carries_it() {
    let (root, tablet, [phone]) = fleet();
    root.ok(&["revoke", &tablet, "--yes"]);
    let [(_root, roots_modem), (_phone, phones_modem)] = [&root, &phone].map(serve_with_modem);
    let mut lost = [0; 2];
    accept(&roots_modem).read_exact(&mut lost).unwrap();
    assert_eq!(lost, [0xc0, 0]);
    assert!(!is_revoked(&phone, &tablet));

    in_range(accept(&roots_modem), accept(&phones_modem));
    eventually(|| is_revoked(&phone, &tablet));
}

/// The lengths of the first so many frames, as they go on the air.
fn frame_lengths(modem: TcpStream, count: usize) -> Vec<usize> {
    let frames = BufReader::new(modem).split(0xc0).map(Result::unwrap).filter(|frame| !frame.is_empty());
    // Neither the KISS command nor an escape is sent.
    frames.take(count).map(|frame| frame[1..].iter().filter(|byte| **byte != 0xdb).count()).collect()
}

#[test]
fn no_frame_is_longer_than_the_setting_with_its_header() {
    // The short form has 106 bytes, and the header 16.
    for (kiss_max_bytes, fits) in [(122, true), (121, false)] {
        let (root, tablet, []) = fleet();
        root.ok(&["revoke", &tablet, "--yes"]);
        let modem = TcpListener::bind("127.0.0.1:0").unwrap();
        let (kiss_port, kiss_every) = (modem.local_addr().unwrap().to_string(), Duration::from_millis(10));
        root.configure(Config { kiss_port, kiss_every, kiss_max_bytes, ..Config::default() });
        let _daemon = root.serve();
        let lengths = frame_lengths(accept(&modem), 10);
        assert!(lengths.len() == 10 && lengths.iter().all(|length| *length <= kiss_max_bytes), "{lengths:?}");
        assert_eq!(lengths[0] == 122, fits);
    }
}

/// The place of the longer frame shows where in its repeats the revocation is.
#[test]
fn the_repeats_begin_anew_when_the_link_to_the_modem_has_failed() {
    let (root, tablet, []) = fleet();
    root.ok(&["revoke", &tablet, "--yes"]);
    let (_daemon, modem) = serve_with_modem(&root);
    let lost = frame_lengths(accept(&modem), 6);
    assert_eq!(frame_lengths(accept(&modem), 6), lost, "the fifth goes whole, and the others do not");
}
