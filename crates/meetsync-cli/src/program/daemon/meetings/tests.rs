use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::channel;

use meetsync::device::WhenStale;
use meetsync::fact::{Charter, Consent, Guardians, MembersSecret, Role, SecretKey, Signer};
use meetsync::meeting::{Outcome, Side};
use meetsync::platform::MemoryDisk;
use meetsync::store::Subtree;
use meetsync::{Device, Identity, Platform, Settings};

use super::{Link, Meetings};

/// The dialer's end, then the listener's.
fn connection() -> [Arc<Link>; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let dialed = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    [(dialed, Side::Dialer), (listener.accept().unwrap().0, Side::Listener)].map(|(stream, side)| {
        stream.set_nonblocking(true).unwrap();
        Arc::new(Link::new(stream, String::new(), side))
    })
}

fn two_roots() -> [Device; 2] {
    let roots = [1, 2].map(|seed| Arc::new(SecretKey::from_seed([seed; 32])));
    let secret = MembersSecret::from_bytes([1; 32]);
    let charter = Charter::new(roots.iter().map(|root| root.key()), 1, &secret).sign(&*roots[0], 0).unwrap();
    roots.map(|signer| {
        let identity = Identity {
            signer,
            charter: charter.clone(),
            chain: Vec::new(),
            members_secret: Some(secret.clone()),
        };
        Device::found(Platform::on(Arc::new(MemoryDisk::default())), identity, Settings::default()).unwrap()
    })
}

#[test]
fn a_callers_facts_are_taken_in_its_turn() {
    let ([caller, hub], [dialed, called], [_, beside]) = (two_roots(), connection(), connection());
    let new_key = SecretKey::from_seed([3; 32]);
    let consent = Consent::sign(&new_key, caller.network(), caller.key(), Guardians::default()).unwrap();
    caller.enroll(consent, Role::Device, None, WhenStale::SignAnyway).unwrap();

    // Another call of the same key, which gives up when it has to wait.
    let meetings = Meetings::new(8.try_into().unwrap());
    meetings.admit(&beside, &Subtree::default(), caller.key());
    beside.turns.leave();
    let ((tell, had_to_wait), device) = (channel(), hub.clone());
    let before = hub.arrivals(0, 10).unwrap().facts.len();
    hub.on_change(move || {
        if device.arrivals(0, 10).unwrap().facts.len() > before {
            tell.send(beside.turns.take(|| ()).is_none()).ok();
        }
    });

    let report = std::thread::scope(|scope| {
        scope.spawn(|| dialed.carry(caller.meet(Side::Dialer).unwrap(), None, |_| None));
        called.carry(hub.meet(Side::Listener).unwrap(), None, |key| {
            meetings.admit(&called, &Subtree::default(), key);
            None
        })
    });
    assert_eq!((report.outcome, had_to_wait.try_recv()), (Outcome::Complete, Ok(true)));
}

#[test]
fn nothing_is_made_for_a_caller_out_of_its_turn() {
    let ([caller, hub], [waiting, working]) = (two_roots(), connection());
    let meetings = Meetings::new(8.try_into().unwrap());
    for link in [&working, &waiting] {
        meetings.admit(link, &Subtree::default(), caller.key());
    }
    waiting.turns.leave();
    // As a dialer it has something to say at once.
    let session = hub.meet(Side::Dialer).unwrap();
    let report = working.turns.take(|| waiting.carry(session, Some(Default::default()), |_| None)).unwrap();
    assert_eq!(report.bytes_sent, 0);
}
