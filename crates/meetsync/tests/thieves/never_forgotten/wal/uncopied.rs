//! Revocations that only the log has raise the alarm if the store is lost, and only then.

use meetsync::Caps;
use meetsync_testkit::disk::Image;

use super::*;

/// A tablet that has not caught up, and has started without its second copy and without room for a new one. The image
/// is of its store before the revocations came. It has yet to get the revocations that are returned.
fn tablet_with_uncopied() -> (Scene, Image, Vec<Fact>) {
    let caps = Caps { wal_bytes: 4096, name_bytes: 68 * 8, ..Caps::default() };
    let scene = Scene { settings: Settings { caps, ..settings() }, ..Scene::new() };
    let (history, junk) = scene.junk(&scene.net.teams[1][0], Role::Device, 300);
    let (more, later) = scene.junk(&scene.net.teams[2][0], Role::Device, 100);
    let identity = scene.net.teams[21][4].identity();
    let tablet = Device::join(scene.platform(scene.own_disks()), identity, scene.settings.clone()).unwrap();
    give(&tablet, &[scene.net.enrollments(), history, more].concat());
    let backup = scene.disks[0].image();
    give(&tablet, &junk);
    maintain(&tablet);
    drop(tablet);
    let second = &scene.disks[1];
    let copies = second.list().unwrap().into_iter().filter(|name| name.starts_with("revocations-"));
    copies.for_each(|name| second.remove(&name).unwrap());
    second.leave_free(0);
    let tablet = scene.start_on(scene.own_disks());
    while let Ok(true) = tablet.maintain() {}
    assert!(!tablet.status().unwrap().caught_up);
    assert!(!is_alarmed(&tablet));
    (scene, backup, later)
}

fn is_alarmed(tablet: &Device) -> bool {
    tablet.read().unwrap().unvouched_subtrees().unwrap().iter().any(|subtree| subtree.is_empty())
}

#[test]
fn a_restart_before_catching_up_raises_no_alarm() {
    let (scene, ..) = tablet_with_uncopied();
    for _ in 0..2 {
        assert!(!is_alarmed(&scene.start_on(scene.own_disks())));
    }
}

#[test]
fn a_wipe_or_a_restore_does() {
    for is_wipe in [false, true] {
        let (scene, backup, _) = tablet_with_uncopied();
        scene.disks[0].restore(if is_wipe { Default::default() } else { backup });
        assert!(is_alarmed(&scene.start_on(scene.own_disks())), "{is_wipe}");
    }
}

#[test]
fn so_does_a_restored_store_that_had_only_the_earlier_ones() {
    let (scene, _, later) = tablet_with_uncopied();
    let (tablet, backup) = (scene.start_on(scene.own_disks()), scene.disks[0].image());
    scene.flood(&tablet, &later);
    assert!(count_held(&tablet, &later) > 0, "the fault is too harsh to test anything");
    while let Ok(true) = tablet.maintain() {}
    assert!(!is_alarmed(&tablet));
    drop(tablet);
    scene.disks[0].restore(backup);
    assert!(is_alarmed(&scene.start_on(scene.own_disks())));
}
