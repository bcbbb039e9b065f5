//! A peer's revocation is in force while an import has the commit lock, and nothing that the device says ignores it.

use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, JoinHandle};

use meetsync::fact::{Fact, Role};
use meetsync::{AccessError, Denial, Device, Error, Event, Need, Outcome, Platform, Side, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, roots};

struct Depot {
    root: Member,
    admin: Member,
    tablet: Member,
    other: Member,
    disks: [FaultyDisk; 2],
    device: Device,
    peer: Device,
}

impl Depot {
    fn new() -> Self {
        let ([root, witness, _], disks) = (roots(), [(); 2].map(|()| FaultyDisk::default()));
        let [own, second] = disks.clone().map(Arc::new);
        let platform = Platform { second_disk: Some(second), ..Platform::on(own) };
        let device = Device::found(platform, root.identity(), settings()).unwrap();
        let peer = open_caught_up(
            Platform::on(Arc::new(FaultyDisk::default())),
            &root,
            witness.identity(),
            settings(),
        );
        let (admin, other) =
            (root.enroll("admin", Role::Admin, "a"), root.enroll("other", Role::Device, "b"));
        let tablet = admin.enroll("tablet", Role::Device, "a");
        give(
            &device,
            &[admin.enrollment(), tablet.enrollment(), other.enrollment(), admin.roster("a", 1, &[&tablet])],
        );
        meet(&device, &peer);
        maintain(&device);
        Self { root, admin, tablet, other, disks, device, peer }
    }

    /// Delivers `revocation` while a transaction is open, and returns once it is in force. `meanwhile` ends before the
    /// transaction does.
    fn held_up<T>(&self, revocation: &Fact, meanwhile: impl FnOnce() -> T) -> T {
        self.held_up_together(vec![vec![revocation.clone()]], meanwhile)
    }

    fn held_up_together<T>(&self, groups: Vec<Vec<Fact>>, meanwhile: impl FnOnce() -> T) -> T {
        let device = self.device.clone();
        let (has_changed, changes) = mpsc::channel();
        self.device.on_change(move || _ = has_changed.send(()));
        let import = self.device.ledger().store().begin_write().unwrap();
        let delivery = thread::spawn(move || device.ledger().deliver(&groups, || ()));
        changes.recv_timeout(std::time::Duration::from_secs(120)).expect("it waits for the import");
        let result = meanwhile();
        assert!(!delivery.is_finished(), "it is acknowledged only after its commit");
        drop(import);
        _ = delivery.join().unwrap();
        result
    }

    fn beside<T: Send + 'static>(&self, work: impl FnOnce(Device) -> T + Send + 'static) -> JoinHandle<T> {
        let device = self.device.clone();
        thread::spawn(move || work(device))
    }

    /// The same, but it returns only once `work` has ended, or waits for the commit lock behind the delivery.
    fn begun<T: Send + 'static>(&self, work: impl FnOnce(Device) -> T + Send + 'static) -> JoinHandle<T> {
        let store = self.device.ledger().store();
        let (before, thread) = (store.waiting_commits(), self.beside(work));
        while !thread.is_finished() && store.waiting_commits() == before {
            thread::yield_now();
        }
        thread
    }

    fn after_power_cut(&self) -> Device {
        let [own, second] = self.disks.each_ref().map(FaultyDisk::durable);
        Device::open(
            Platform { second_disk: Some(second), ..Platform::on(own) },
            self.root.identity(),
            settings(),
        )
        .unwrap()
    }
}

#[test]
fn it_is_in_force_durable_and_reported_once_and_other_keys_are_answered() {
    let depot = Depot::new();
    let (device, key, revocation) = (&depot.device, depot.tablet.key(), depot.admin.revoke(&depot.tablet));
    let mut watcher = device.watch();
    assert!(device.is_trusted(&key).unwrap());
    depot.held_up(&revocation, || {
        assert!(
            !device.is_trusted(&key).unwrap() && !device.is_allowed(&key, &"a".parse().unwrap()).unwrap()
        );
        assert!(device.must_disconnect(&key).unwrap());
        assert!(device.is_trusted(&depot.other.key()).unwrap());
        let event = Event::KeyRevoked { key, by: depot.admin.key(), id: revocation.id() };
        assert_eq!(watcher.poll().unwrap().events, [event]);
        assert!(is_revoked(&depot.after_power_cut(), &depot.tablet));
    });
    assert!(is_revoked(device, &depot.tablet));
    assert!(!watcher.poll().unwrap().events.iter().any(|event| matches!(event, Event::KeyRevoked { .. })));
}

#[test]
fn what_rests_on_the_key_waits_for_the_commit_and_is_not_refused() {
    let depot = Depot::new();
    let tablet = depot.tablet.key();
    assert!(depot.device.roster(&"a".parse().unwrap()).unwrap().is_some());
    let admin = depot.admin.clone();
    let asked = depot.held_up(&depot.root.revoke(&depot.admin), || {
        [
            depot.begun(move |device| device.is_trusted(&tablet).unwrap()),
            depot.begun(|device| device.roster(&"a".parse().unwrap()).unwrap().is_some()),
            depot.begun(move |device| !is_revoked(&device, &admin)),
        ]
    });
    assert_eq!(asked.map(|thread| thread.join().unwrap()), [false; 3]);
}

#[test]
fn it_counts_as_brought_by_the_peer_although_a_question_has_committed_it() {
    let depot = Depot::new();
    let groups = [vec![depot.root.revoke(&depot.admin)]];
    let ((is_ahead, ahead), (go_on, may_go_on)) = (mpsc::channel(), mpsc::channel());
    // The first change is the delivery's own, which waits here before it queues for the lock.
    let pause = Mutex::new(Some(may_go_on));
    depot.device.on_change(move || {
        let first = pause.lock().unwrap().take();
        first.inspect(|may_go_on| _ = is_ahead.send(()).map(|()| may_go_on.recv()));
    });
    let import = depot.device.ledger().store().begin_write().unwrap();
    let delivery = depot.beside(move |device| device.ledger().deliver(&groups, || ()).unwrap());
    ahead.recv().unwrap();
    drop(import);
    assert!(is_revoked(&depot.device, &depot.admin));
    go_on.send(()).unwrap();
    assert_eq!(delivery.join().unwrap()[0].new, 1);
}

/// Those that are ahead share one commit, for which every meeting waits.
#[test]
fn only_one_turns_worth_of_a_large_batch_goes_ahead_and_the_rest_follows() {
    let depot = Depot::new();
    let keys = Vec::from_iter((0..100).map(|n| depot.admin.enroll(&format!("junk {n}"), Role::Device, "a")));
    give(&depot.device, &Vec::from_iter(keys.iter().map(Member::enrollment)));
    let revoked_on = |device: &Device| keys.iter().filter(|it| is_revoked(device, it)).count();
    let groups = keys.iter().map(|it| vec![depot.admin.revoke(it)]).collect();
    assert_eq!(depot.held_up_together(groups, || revoked_on(&depot.after_power_cut())), 8);
    assert_eq!(revoked_on(&depot.device), keys.len());
}

#[test]
fn no_meeting_that_begins_meanwhile_leaves_the_peer_without_it() {
    for side in [Side::Dialer, Side::Listener] {
        let depot = Depot::new();
        let peer = depot.peer.clone();
        let meeting = depot.held_up(&depot.admin.revoke(&depot.tablet), || {
            depot.begun(
                move |device| if side == Side::Dialer { meet(&device, &peer) } else { meet(&peer, &device) },
            )
        });
        assert!(meeting.join().unwrap().iter().all(|report| report.outcome == Outcome::Complete));
        assert!(is_revoked(&depot.peer, &depot.tablet), "as the {side:?}");
    }
}

#[test]
fn the_revoked_key_gets_no_meeting_meanwhile() {
    let depot = Depot::new();
    let platform = Platform::on(Arc::new(FaultyDisk::default()));
    let thief = open_caught_up(platform, &depot.root, depot.tablet.identity(), settings());
    let meeting = depot
        .held_up(&depot.admin.revoke(&depot.tablet), || depot.begun(move |device| meet(&thief, &device)));
    let [_, report] = meeting.join().unwrap();
    assert_eq!((report.outcome, report.facts_sent), (Outcome::Refused, 0));
}

#[test]
fn it_stays_in_force_if_the_disks_fail_before_its_commit() {
    let depot = Depot::new();
    depot.held_up(&depot.admin.revoke(&depot.tablet), || {
        depot.disks.iter().for_each(|disk| disk.make_read_only())
    });
    assert!(!matches!(depot.device.is_trusted(&depot.tablet.key()), Ok(true)));
    depot.disks.iter().for_each(|disk| disk.stop_failing());
    maintain(&depot.device);
    assert!(is_revoked(&depot.device, &depot.tablet) && is_revoked(&depot.after_power_cut(), &depot.tablet));
}

#[test]
fn its_key_is_denied_as_revoked_and_a_live_keys_connection_waits_for_nothing() {
    let depot = Depot::new();
    depot.held_up(&depot.admin.revoke(&depot.tablet), || {
        let denial = depot.device.check_access(&depot.tablet.key(), &"a".parse().unwrap(), Need::Member);
        assert!(matches!(denial, Err(AccessError::Denied(Denial::Revoked))), "{denial:?}");
        let other = depot.other.key();
        let asked = depot.begun(move |device| device.must_disconnect(&other).unwrap());
        assert!(asked.is_finished() && !asked.join().unwrap());
    });
}

#[test]
fn a_device_whose_own_revocation_is_ahead_says_yes_to_nobody() {
    let depot = Depot::new();
    let other = depot.peer.key();
    assert!(depot.device.is_trusted(&other).unwrap());
    let asked =
        depot.held_up(&depot.root.revoke(&depot.root), || depot.begun(move |it| it.is_trusted(&other)));
    assert!(matches!(asked.join().unwrap(), Err(Error::Stale(Staleness::Excluded))));
}
