//! The library's own loop, over real streams.

use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use meetsync::fact::Role;
use meetsync::platform::work;
use meetsync::transport::{Driver, Hint, Next};
use meetsync::{Device, Fault, Outcome, Report, Side};
use meetsync_testkit::Member;
use meetsync_testkit::link::meet;

use crate::support::Phone;

const FACTS: usize = 300;

/// A root, and a device that lacks `FACTS` of its facts.
fn pair() -> (Phone, Phone) {
    let root = Member::founder("root");
    let tablet = root.enroll("tablet", Role::Device, "north");
    let ahead = Phone::caught_up(&root).holding(&[tablet.enrollment()]).holding(&tablet.subkeys(FACTS));
    (ahead, Phone::of(&tablet))
}

fn driver(device: &Device, side: Side) -> Driver {
    Driver::new(device.meet(side).unwrap(), None)
}

fn sockets() -> [UnixStream; 2] {
    let sockets = <[_; 2]>::from(UnixStream::pair().unwrap());
    sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    sockets
}

fn summary(report: &Report) -> (Outcome, usize) {
    (report.outcome, report.facts_received as usize)
}

#[test]
fn a_meeting_runs_over_a_socket() {
    let ((ahead, behind), [near, far]) = (pair(), sockets());
    let (dialer, listener) = (driver(&ahead, Side::Dialer), driver(&behind, Side::Listener));
    let dialer = thread::spawn(move || dialer.run(near, |_| {}));
    let mut seen = 0;
    let report = listener.run(far, |session| seen = session.report().facts_received);
    assert_eq!((summary(&report), seen), ((Outcome::Complete, FACTS), FACTS as u64));
    assert_eq!(dialer.join().unwrap().outcome, Outcome::Complete);
}

#[test]
fn the_thread_that_serves_the_link_checks_none_of_the_facts() {
    let ((ahead, behind), [near, far]) = (pair(), sockets());
    let (dialer, listener) = (driver(&ahead, Side::Dialer), driver(&behind, Side::Listener));
    let dialer = thread::spawn(move || dialer.run(near, |_| {}));
    let before = work::so_far().signatures;
    assert_eq!(summary(&listener.run(far, |_| {})), (Outcome::Complete, FACTS));
    assert_eq!(work::so_far().signatures, before);
    dialer.join().unwrap();
}

#[test]
fn a_cut_meeting_says_why() {
    let ((device, _), [near, far]) = (pair(), sockets());
    let limited = Driver::new(device.meet(Side::Dialer).unwrap(), Some(Duration::ZERO));
    assert_eq!(limited.run(&near, |_| {}).reason.unwrap(), "its time was up");
    drop(far);
    let report = driver(&device, Side::Dialer).run(&near, |_| {});
    assert_eq!((report.reason.as_deref(), report.fault), (Some("the link went down"), Some(Fault::Link)));

    let mut listener = device.meet(Side::Listener).unwrap();
    listener.receive(&[7; 100_000]);
    assert_eq!(listener.finish().fault, Some(Fault::Peer));
}

#[test]
fn a_partial_meeting_that_the_link_has_ended_says_so() {
    let net = meetsync_testkit::Network::new();
    let admin = &net.teams[0][0];
    let (ahead, behind) = (net.device(admin, &admin.subkeys(5000)), net.device(&net.teams[1][3], &[]));
    let ([near, far], dialer) = (sockets(), driver(&ahead, Side::Dialer));
    let dialer = thread::spawn(move || dialer.run(near, |_| {}));
    let report = driver(&behind, Side::Listener).run(&far, |session| {
        if session.report().outcome == Outcome::Partial {
            far.shutdown(std::net::Shutdown::Both).ok();
        }
    });
    assert_eq!((report.outcome, &report.unsettled[..]), (Outcome::Partial, &[admin.key()][..]));
    assert_eq!((report.reason.as_deref(), report.fault), (Some("the link went down"), Some(Fault::Link)));
    dialer.join().unwrap();
}

#[test]
fn a_meeting_that_is_cut_for_its_memory_ends_though_the_link_stays_up() {
    let net = meetsync_testkit::Network::new();
    let mut settings = meetsync_testkit::network::settings();
    settings.meeting_memory_bytes = 1;
    let (device, [near, _far]) = (net.device_with(&net.teams[0][3], &[], settings), sockets());
    // The device's clock stands still, so nothing else would end it.
    assert_eq!(driver(&device, Side::Dialer).run(near, |_| {}).fault, Some(Fault::Limit));
}

#[test]
fn a_full_disk_is_not_blamed_on_the_link() {
    let (net, disk) =
        (meetsync_testkit::Network::new(), std::sync::Arc::<meetsync_testkit::FaultyDisk>::default());
    let full = net.device_on(disk.clone(), &net.teams[0][3], &[]);
    let (ahead, [near, far]) = (net.device(&net.teams[1][3], &net.filler(20)), sockets());
    disk.fill_up();
    let (dialer, listener) = (driver(&ahead, Side::Dialer), driver(&full, Side::Listener));
    let dialer = thread::spawn(move || dialer.run(near, |_| {}));
    for report in [listener.run(far, |_| {}), dialer.join().unwrap()] {
        assert_eq!((report.outcome, report.fault), (Outcome::Cut, Some(Fault::Disk)), "{:?}", report.reason);
    }
}

#[tokio::test]
async fn a_meeting_runs_over_a_narrow_stream_of_tokios() {
    let ((ahead, behind), (near, far)) = (pair(), tokio::io::duplex(20));
    // Each end closes when it is done. The other may still have something to say, and must not wait for room.
    let run = async |driver: Driver, stream| driver.run_async(stream, |_| {}).await.unwrap().0;
    let (sent, received) =
        tokio::join!(run(driver(&ahead, Side::Dialer), near), run(driver(&behind, Side::Listener), far));
    assert_eq!((summary(&sent), summary(&received)), ((Outcome::Complete, 0), (Outcome::Complete, FACTS)));
}

#[tokio::test]
async fn dropping_the_future_ends_the_meeting_and_lets_go_of_the_stream() {
    use tokio::io::AsyncReadExt;
    let ((device, _), (near, mut far)) = (pair(), tokio::io::duplex(20));
    tokio::select! {
        _ = driver(&device, Side::Dialer).run_async(near, |_| {}) => panic!("nobody has answered"),
        _ = far.read_u8() => {}
    }
    // The device's clock stands still, so nothing else would end it.
    far.read_to_end(&mut Vec::new()).await.unwrap();
}

#[test]
fn a_beacon_shows_a_revocation_until_the_two_have_met() {
    let root = Member::founder("root");
    let [phone, stolen] = ["phone", "stolen"].map(|name| root.enroll(name, Role::Device, "north"));
    let admin = Phone::caught_up(&root).holding(&[phone.enrollment(), stolen.enrollment()]);
    let phone = Phone::of(&phone);
    let schedule = |device: &Device| {
        let mut schedule = device.schedule(Duration::from_secs(300)).unwrap();
        schedule.update(device.holdings().unwrap());
        schedule.advertise(None);
        schedule
    };
    let hint = |hearer: &Device, advertiser: &Device| {
        let Next::Advertise { beacon } = schedule(advertiser).next_task() else { panic!("it is silent") };
        schedule(hearer).heard("address", beacon.as_deref()).unwrap()
    };
    assert_eq!(hint(&phone, &admin), Hint::Same);
    admin.add(&[root.revoke(&stolen)]);
    assert_eq!([hint(&phone, &admin), hint(&admin, &phone)], [Hint::Ahead, Hint::Behind]);
    meet(&phone, &admin);
    assert_eq!(hint(&phone, &admin), Hint::Same);
}

#[test]
fn a_meeting_that_is_cut_at_its_byte_limit_reports_just_that() {
    for limit in (0..12).map(|step| step * step * step * 19) {
        for has_more in [false, true] {
            let ((ahead, behind), [near, far]) = (pair(), sockets());
            let [own, peer] = if has_more { [&ahead, &behind] } else { [&behind, &ahead] };
            let listener = driver(peer, Side::Listener);
            let listener = thread::spawn(move || listener.run(far, |_| {}));
            let report = driver(own, Side::Dialer).with_byte_limit(Some(limit)).run(near, |_| {});
            assert_eq!((report.outcome, report.bytes_sent + report.bytes_received), (Outcome::Cut, limit));
            assert_eq!(listener.join().unwrap().outcome, Outcome::Cut);
        }
    }
}
