//! What only Rust can see. The rest is tested from Python and Kotlin, in `tests/`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use meetsync::fact::{FactId, Guardians, Role, SecretKey, Signer};
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Fault, Outcome, Platform, Settings, Side, WhenStale};
use meetsync_testkit::Member;
use meetsync_testkit::network::open_caught_up;

use super::{MAX_QUEUED_BYTES, Meeting, Packets};

fn secret(number: u32) -> SecretKey {
    SecretKey::from_seed(FactId::of(&number.to_le_bytes()).0)
}

/// A root that has enrolled so many keys, and the first of those.
fn pair(keys: u32) -> (Device, Device) {
    let founder = Member::founder(secret(0));
    let open = |identity| {
        let platform = Platform::on(Arc::new(MemoryDisk::default()));
        open_caught_up(platform, &founder, identity, Settings::default())
    };
    let root = open(founder.identity());
    for number in 1..=keys {
        let consent = founder.consent_of(&secret(number), Guardians::default());
        root.enroll(consent, Role::Device, None, WhenStale::SignAnyway).unwrap();
    }
    let chain = root.chain(&secret(1).key()).unwrap();
    (root, open(Member { chain, ..Member::without_chain(secret(1), &founder.charter) }.identity()))
}

fn carry(from: &Meeting, to: &Meeting) -> u64 {
    let packets = std::iter::from_fn(|| from.next_packet()).map(|packet| to.receive(packet)).count();
    to.link_closed();
    packets as u64
}

#[test]
fn small_packets_share_commits() {
    let (root, phone) = pair(1000);
    // The store calls its listeners once for each commit, and a few times more for the meeting itself.
    let commits = Arc::new(AtomicU64::new(0));
    let counter = commits.clone();
    phone.on_change(move || _ = counter.fetch_add(1, Relaxed));

    let sender = Meeting::new(root.meet(Side::Dialer).unwrap(), 20, None);
    let taker = Meeting::new(phone.meet(Side::Listener).unwrap(), 20, None);
    let packets = thread::scope(|scope| {
        scope.spawn(|| carry(&taker, &sender));
        carry(&sender, &taker)
    });
    let report = taker.finish();
    assert_eq!((report.outcome, report.facts_received), (Outcome::Complete, 999));
    let commits = commits.load(Relaxed);
    assert!(commits > 0 && commits * 100 < packets, "{commits} commits for {packets} packets");
}

#[test]
fn finishing_from_another_thread_ends_the_wait() {
    const ANNOUNCEMENT_FRAME_BYTES: usize = 894;
    let meeting = Meeting::new(pair(1).1.meet(Side::Listener).unwrap(), 185, None);
    // A listener announces at once, and then has nothing to say until it hears from the peer.
    let mut announced = 0;
    while announced < ANNOUNCEMENT_FRAME_BYTES {
        announced += meeting.next_packet().unwrap().len();
    }
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(meeting.next_packet(), None));
        assert_eq!(meeting.finish().reason.as_deref(), Some("this side ended it"));
    });
    assert_eq!(meeting.finish().outcome, Outcome::Cut);
}

#[test]
fn a_peer_cannot_fill_memory_while_the_app_is_not_looking() {
    let meeting = Meeting::new(pair(1).1.meet(Side::Listener).unwrap(), 185, None);
    for _ in 0..20 {
        meeting.receive(vec![0; 1 << 20]);
    }
    assert_eq!(meeting.finish().bytes_received, MAX_QUEUED_BYTES as u64);
}

/// Both sides run in turns, and never wait. Each step of the phone finds `piece` more bytes of the root's.
fn phone_cut_after(steps: usize, piece: usize) -> (Meeting, u64) {
    let (root, phone) = pair(50);
    let (mut root, phone) =
        (root.meet(Side::Dialer).unwrap(), Meeting::new(phone.meet(Side::Listener).unwrap(), 185, None));
    let (mut on_air, mut arrived) = (Vec::new(), 0);
    for step in 0..=steps {
        on_air.extend(std::iter::from_fn(|| root.transmit()).flatten());
        let bytes: Vec<u8> =
            on_air.drain(..if step == steps { on_air.len() } else { on_air.len().min(piece) }).collect();
        arrived += bytes.len() as u64;
        phone.receive(bytes);
        if step < steps {
            let mut packets = Packets { meeting: &phone, written: None };
            phone.running.lock().as_mut().unwrap().driver.step(&mut packets);
            packets.written.inspect(|packet| root.receive(packet));
        }
    }
    (phone, arrived)
}

#[test]
fn finishing_in_the_middle_of_a_frame_keeps_all_that_has_arrived() {
    for steps in (1..120).step_by(7) {
        let (phone, arrived) = phone_cut_after(steps, 37);
        let report = phone.finish();
        assert_eq!(report.bytes_received, arrived, "after {steps} steps");
        assert_ne!(report.fault, Some(Fault::Peer), "{report:?}");
    }
}

#[test]
fn a_link_that_goes_is_the_links_fault() {
    let (phone, _) = phone_cut_after(2, 37);
    phone.link_closed();
    assert_eq!(phone.finish().fault, Some(Fault::Link));
}
