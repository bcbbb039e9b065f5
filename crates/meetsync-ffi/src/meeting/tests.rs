//! What only Rust can see. The rest is tested from Python and Kotlin, in `tests/`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use meetsync::fact::{FactId, Guardians, Role, SecretKey, Signer};
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Outcome, Platform, Settings, Side, WhenStale};
use meetsync_testkit::Member;
use meetsync_testkit::network::open_caught_up;

use super::{MAX_QUEUED_BYTES, Meeting};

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

    let sender = Meeting::new(root.meet(Side::Dialer).unwrap(), 20);
    let taker = Meeting::new(phone.meet(Side::Listener).unwrap(), 20);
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
    let meeting = Meeting::new(pair(1).1.meet(Side::Listener).unwrap(), 185);
    thread::scope(|scope| {
        scope.spawn(|| assert_eq!(meeting.next_packet(), None));
        assert_eq!(meeting.finish().reason.as_deref(), Some("this side ended it"));
    });
    assert_eq!(meeting.finish().outcome, Outcome::Cut);
}

#[test]
fn a_peer_cannot_fill_memory_while_the_app_is_not_looking() {
    let meeting = Meeting::new(pair(1).1.meet(Side::Listener).unwrap(), 185);
    for _ in 0..20 {
        meeting.receive(vec![0; 1 << 20]);
    }
    assert_eq!(meeting.finish().bytes_received, MAX_QUEUED_BYTES as u64);
}
