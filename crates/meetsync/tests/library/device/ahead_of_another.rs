//! A peer's revocation goes ahead of a commit that revokes the same key.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use meetsync::fact::Role;
use meetsync::{Device, Event, Platform};
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, roots};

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
