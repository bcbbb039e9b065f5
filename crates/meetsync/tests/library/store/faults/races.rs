//! A fact that arrives in the middle of a question or a snapshot is found either in the store or among what it lacks.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Device, Error, Intake, Need, Platform, Provenance, Side, Staleness, provision};
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, maintain, settings};

use super::support::{Tablet, dock};

/// What a full disk has kept out of the store.
#[derive(Clone, Copy, Debug)]
enum Missing {
    /// The device awaits it by name.
    ImportedRemoval,
    /// It has opened the gap.
    RemovalHeldBack,
    /// It is an unstored revocation.
    Revocation,
}

/// A tablet that lacks the fact that shuts out the fourth member of team 1, and has room again. The peer has that fact.
fn behind(net: &Network, missing: Missing) -> (Tablet<'_>, Device) {
    let team = &net.teams[1];
    let first = net.roster(&team[0], 1, team);
    let tablet = Tablet::new(net, &net.teams[2][0], std::slice::from_ref(&first), settings());
    let news: Fact = match missing {
        Missing::Revocation => team[0].revoke(&team[3]),
        _ => net.roster(&team[0], 2, &team[..3]),
    };
    let (witness, carrier) =
        (net.device(&net.root, std::slice::from_ref(&first)), net.device(&team[0], &[first, news.clone()]));
    dock(&tablet.device, &witness);
    assert!(tablet.device.is_allowed(&team[3].key(), &team[0].scope).unwrap());
    match missing {
        Missing::ImportedRemoval => {
            tablet.store.fill_up();
            assert!(!tablet.device.add_facts(&[news.bytes()]).is_ok_and(|all| all == [Intake::Stored]));
        }
        Missing::RemovalHeldBack => {
            tablet.store.fill_up();
            dock(&tablet.device, &carrier);
        }
        Missing::Revocation => {
            [&tablet.store, &tablet.copy].iter().for_each(|disk| disk.make_read_only());
            assert!(!tablet.device.add_facts(&[news.bytes()]).is_ok_and(|all| all == [Intake::Stored]));
        }
    }
    for disk in [&tablet.store, &tablet.copy] {
        disk.stop_failing();
        disk.make_room();
    }
    if !matches!(missing, Missing::Revocation) {
        dock(&tablet.device, &witness);
    }
    (tablet, carrier)
}

/// Runs `work`, and lets a meeting with `carrier` begin during the read that follows so many others. Returns `None` if
/// `work` makes fewer reads.
fn with_arrival<T>(tablet: &Tablet, carrier: Device, reads: usize, work: impl FnOnce() -> T) -> Option<T> {
    let (device, has_begun, (has_ended, ended)) =
        (tablet.device.clone(), Arc::new(AtomicBool::new(false)), mpsc::channel());
    let begun = has_begun.clone();
    tablet.store.after_reads(reads, move || {
        begun.store(true, Ordering::SeqCst);
        let (is_over, over) = mpsc::channel::<()>();
        thread::spawn(move || {
            dock(&device, &carrier);
            drop((device, is_over));
            has_ended.send(())
        });
        // The read may hold a lock that the meeting needs. The meeting then ends later, which is as valid an order.
        _ = over.recv_timeout(Duration::from_millis(500));
    });
    let result = work();
    tablet.store.after_reads(usize::MAX, || ());
    has_begun.load(Ordering::SeqCst).then(|| ended.recv().map(|()| result).unwrap())
}

#[test]
fn no_question_lets_the_member_in_whichever_of_its_reads_the_fact_overtakes() {
    type Question = fn(&Device, &Network) -> bool;
    let questions: [Question; 3] = [
        |device, net| matches!(device.is_allowed(&net.teams[1][3].key(), &net.teams[1][0].scope), Ok(true)),
        |device, net| {
            device.check_access(&net.teams[1][3].key(), &net.teams[1][0].scope, Need::MemberOrAdmin).is_ok()
        },
        |device, net| {
            device
                .allowed_members(&net.teams[1][0].scope)
                .is_ok_and(|all| all.contains(&net.teams[1][3].key()))
        },
    ];
    let net = Network::new();
    for missing in [Missing::ImportedRemoval, Missing::RemovalHeldBack, Missing::Revocation] {
        for (number, question) in questions.iter().enumerate() {
            for reads in 0.. {
                let (tablet, carrier) = behind(&net, missing);
                tablet.device.release_memory().unwrap();
                let Some(lets_in) = with_arrival(&tablet, carrier, reads, || question(&tablet.device, &net))
                else {
                    assert!(reads > 0, "{missing:?}: question {number} reads nothing");
                    break;
                };
                assert!(!lets_in, "{missing:?}: question {number}, after {reads} reads");
                assert!(!tablet.device.is_allowed(&net.teams[1][3].key(), &net.teams[1][0].scope).unwrap());
            }
        }
    }
}

#[test]
fn no_snapshot_is_attested_without_the_fact_whichever_of_its_reads_that_overtakes() {
    let net = Network::new();
    let (team, newcomer) = (&net.teams[1], net.root.enroll("newcomer", Role::Device, "elsewhere"));
    let is_attested = |snapshot: &MemoryDisk| snapshot.list().unwrap().contains(&"voucher".into());
    for missing in [Missing::ImportedRemoval, Missing::RemovalHeldBack, Missing::Revocation] {
        for reads in 0.. {
            let ((tablet, carrier), snapshot) = (behind(&net, missing), MemoryDisk::default());
            if with_arrival(&tablet, carrier, reads, || tablet.device.snapshot(&snapshot).unwrap()).is_none()
            {
                assert!(reads > 0);
                break;
            }
            if is_attested(&snapshot) {
                let platform = Platform::on(Arc::new(MemoryDisk::default()));
                provision(&platform, Arc::new(snapshot), Provenance::Outside, &settings(), &mut |_, _| {})
                    .unwrap();
                let copy = Device::open(platform, newcomer.identity(), settings()).unwrap();
                let lets_in = copy.trust().unwrap().looks_allowed(&team[3].key(), &team[0].scope).unwrap();
                assert!(!lets_in, "{missing:?}, after {reads} reads");
            }
            let later = MemoryDisk::default();
            tablet.device.snapshot(&later).unwrap();
            assert!(is_attested(&later), "{missing:?}, after {reads} reads");
        }
    }
}

#[test]
fn a_watcher_hears_of_a_revocation_that_the_disk_declines() {
    let net = Network::new();
    let (team, tablet) = (&net.teams[1], Tablet::new(&net, &net.teams[2][0], &[], settings()));
    dock(&tablet.device, &net.device(&net.root, &[]));
    let mut watcher = tablet.device.watch();
    watcher.poll().unwrap();
    assert_eq!(watcher.poll().unwrap().events, []);
    [&tablet.store, &tablet.copy].iter().for_each(|disk| disk.make_read_only());
    _ = tablet.device.add_facts(&[team[0].revoke(&team[3]).bytes()]);
    assert!(tablet.device.must_disconnect(&team[3].key()).unwrap());
    assert_ne!(watcher.poll().unwrap().events, []);
    assert_eq!(watcher.poll().unwrap().events, []);
}

#[test]
fn no_yes_is_given_while_a_hanging_disk_holds_up_what_arrives() {
    let net = Network::new();
    let (team, tablet) = (&net.teams[1], Tablet::new(&net, &net.teams[2][0], &[], settings()));
    dock(&tablet.device, &net.device(&net.root, &[]));
    give(&tablet.device, &[net.roster(&team[0], 1, team)]);
    let ((is_frozen, frozen), (thaw, thawed)) = (mpsc::channel(), mpsc::channel::<()>());
    tablet.store.interrupt_next_index(Some(Box::new(move || _ = is_frozen.send(()).map(|()| thawed.recv()))));
    let ask = || tablet.device.is_trusted(&team[3].key());
    thread::scope(|scope| {
        scope.spawn(|| tablet.device.release_memory());
        frozen.recv().unwrap();
        let meeting = tablet.device.meet(Side::Listener).unwrap();
        assert!(ask().unwrap(), "the disk may only be slow");
        net.clock.advance(Duration::from_secs(10));
        let (answer, status) = (ask(), tablet.device.status().unwrap());
        drop(meeting);
        let without_meeting = ask();
        drop(thaw);
        let why = Staleness::NoRoom { subtree: None };
        assert!(matches!(&answer, Err(Error::Stale(it)) if *it == why), "{answer:?}");
        assert_eq!(status.partly_stale, Some(why));
        assert!(without_meeting.unwrap(), "nothing is arriving");
    });
    maintain(&tablet.device);
    let _meeting = tablet.device.meet(Side::Listener).unwrap();
    assert!(ask().unwrap());
}

#[test]
fn nor_when_that_disk_goes_on_before_what_arrived_has_been_read() {
    let net = Network::new();
    let (team, tablet) = (&net.teams[1], Tablet::new(&net, &net.teams[2][0], &[], settings()));
    dock(&tablet.device, &net.device(&net.root, &[]));
    give(&tablet.device, &[net.roster(&team[0], 1, team)]);
    let ((is_frozen, frozen), (thaw, thawed)) = (mpsc::channel(), mpsc::channel::<()>());
    tablet.store.interrupt_next_index(Some(Box::new(move || _ = is_frozen.send(()).map(|()| thawed.recv()))));
    let ask = || tablet.device.is_trusted(&team[3].key());
    let _held_up = thread::scope(|scope| {
        scope.spawn(|| tablet.device.release_memory());
        frozen.recv().unwrap();
        let meeting = tablet.device.meet(Side::Listener).unwrap();
        net.clock.advance(Duration::from_secs(14));
        drop(thaw);
        meeting
    });
    let answer = ask();
    assert!(matches!(answer, Err(Error::Stale(Staleness::NoRoom { subtree: None }))), "{answer:?}");
    net.clock.advance(Duration::from_secs(10));
    assert!(ask().unwrap(), "a peer that keeps its meeting open stops no answer");
}
