//! A peer's revocation goes ahead of another commit.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use meetsync::fact::Role;
use meetsync::{Device, Event, Platform};
use meetsync_testkit::network::{give, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Network, roots};

#[test]
fn the_revocation_that_was_reported_is_stored_too() {
    let ([root, ..], [own, second]) = (roots(), [(); 2].map(|()| Arc::new(FaultyDisk::default())));
    let platform = Platform { second_disk: Some(second), ..Platform::on(own) };
    let device = Device::found(platform, root.identity(), settings()).unwrap();
    let admin = root.enroll("admin", Role::Admin, "a");
    let tablet = admin.enroll("tablet", Role::Device, "a");
    give(&device, &[admin.enrollment(), tablet.enrollment()]);
    maintain(&device);
    let (peers, operators) = (admin.revoke(&tablet), tablet.revoke(&tablet));

    let mut watcher = device.watch();
    let ((is_ahead, ahead), (go_on, may_go_on)) = (mpsc::channel(), mpsc::channel());
    // The first change is the delivery's own, which waits here before it queues for the lock.
    let pause = Mutex::new(Some(may_go_on));
    device.on_change(move || {
        let first = pause.lock().unwrap().take();
        first.inspect(|may_go_on| _ = is_ahead.send(()).map(|()| may_go_on.recv()));
    });
    let import = device.ledger().store().begin_write().unwrap();
    let (taker, groups) = (device.clone(), [vec![peers.clone()]]);
    let delivery = thread::spawn(move || taker.ledger().deliver(&groups, || ()).unwrap());
    ahead.recv().unwrap();
    let event = Event::KeyRevoked { key: tablet.key(), by: admin.key(), id: peers.id() };
    assert_eq!(watcher.poll().unwrap().events, [event]);
    drop(import);
    device.ledger().add(&[operators.bytes()]).unwrap();
    let is_stored = |id| device.ledger().store().view().unwrap().get(&id).unwrap().is_some();
    assert!(is_stored(operators.id()) && !is_stored(peers.id()));
    go_on.send(()).unwrap();
    assert_eq!(delivery.join().unwrap()[0].new, 1);
    assert!(is_stored(peers.id()));
}

#[test]
fn a_question_waits_for_one_that_came_while_it_waited_for_another() {
    let (net, [own, second]) = (Network::new(), [(); 2].map(|()| Arc::new(FaultyDisk::default())));
    let platform = Platform { disk: own, second_disk: Some(second), ..net.platform() };
    let device = open_caught_up(platform, &net.root, net.root.identity(), settings());
    let admins = ["first", "second"].map(|name| net.root.enroll(name, Role::Admin, "a"));
    give(&device, &admins.each_ref().map(|admin| admin.enrollment()));
    net.meet(&device, &net.device(&net.teams[1][0], &[]), 60.0);
    maintain(&device);
    let [first, second] = admins.each_ref().map(|admin| net.root.revoke(admin));

    // Each delivery stops at its first change, which leaves its revocation ahead.
    let ((is_ahead, ahead), paused) = (mpsc::channel(), Arc::new(Mutex::new(())));
    let (pause, ahead, taker) = (paused.lock().unwrap(), Mutex::new(ahead), device.clone());
    let bring_ahead = move |revocation| {
        let (import, taker) = (taker.ledger().store().begin_write().unwrap(), taker.clone());
        let delivery = move || taker.ledger().deliver(&[vec![revocation]], || ()).unwrap();
        thread::Builder::new().name("delivery".into()).spawn(delivery).unwrap();
        ahead.lock().unwrap().recv().unwrap();
        drop(import);
    };
    let (later, bring_ahead) = (Arc::new(Mutex::new(None)), Arc::new(bring_ahead));
    let (due, bring, paused) = (later.clone(), bring_ahead.clone(), paused.clone());
    device.on_change(move || {
        if thread::current().name() == Some("delivery") {
            _ = is_ahead.send(()).map(|()| drop(paused.lock()));
        } else if let Some(revocation) = { due.lock().unwrap().take() } {
            bring(revocation);
        }
    });
    bring_ahead(first);
    *later.lock().unwrap() = Some(second);
    let roster = device.roster(&"a".parse().unwrap());
    assert!(later.lock().unwrap().is_none(), "the second came during the question");
    assert!(matches!(roster, Ok(None)), "{roster:?}");
    drop(pause);
}
