//! What only Rust can see. The rest is tested from Python and Kotlin, in `tests/`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use meetsync::fact::{Charter, Consent, Fact, FactId, Guardians, MembersSecret, Role, SecretKey, Signer};
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Identity, Outcome, Platform, Settings, Side, WhenStale};

use super::{MAX_QUEUED_BYTES, Meeting};

fn secret(number: u32) -> SecretKey {
    SecretKey::from_seed(FactId::of(&number.to_le_bytes()).0)
}

fn members_secret() -> MembersSecret {
    MembersSecret::from_bytes([1; 32])
}

fn device(number: u32, charter: &Fact, chain: Vec<Fact>) -> Device {
    let identity = |number, chain| Identity {
        signer: Arc::new(secret(number)),
        charter: charter.clone(),
        chain,
        members_secret: Some(members_secret()),
    };
    // Only a root can found, so the device takes over the root's store.
    let platform = Platform::on(Arc::new(MemoryDisk::default()));
    Device::found(platform.clone(), identity(0, Vec::new()), Settings::default()).unwrap();
    Device::open(platform, identity(number, chain), Settings::default()).unwrap()
}

/// A root that has enrolled so many keys, and the first of those.
fn pair(keys: u32) -> (Device, Device) {
    let charter = Charter::new([secret(0).key()], 0, &members_secret()).sign(&secret(0), 0).unwrap();
    let root = device(0, &charter, Vec::new());
    for number in 1..=keys {
        let consent = Consent::sign(&secret(number), charter.id(), root.key(), Guardians::default()).unwrap();
        root.enroll(consent, Role::Device, None, WhenStale::SignAnyway).unwrap();
    }
    let phone = device(1, &charter, root.chain(&secret(1).key()).unwrap());
    (root, phone)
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
