//! One file of the spare stands in for the other only if it has all that the last write left.

use std::io::ErrorKind;

use meetsync::{Device, DiskError, Error};
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{give, maintain};

use crate::bulk::says_yes;
use crate::spare::Tablet;
use crate::spare_overflow::meet_witnesses;

const SECTOR: usize = 4096;
/// Behind the table of 257 flags and the mark's slot.
const IN_FIRST_ENTRY: usize = 257 * 8 + 1312 + 50;

/// The first file, and the twin.
fn names(scene: &Tablet) -> [String; 2] {
    let twin = scene.copy.image().pop_last().unwrap().0;
    [twin.replace("-twin", ""), twin]
}

/// The stolen key's revocation waits in both files, in a slot that has held another. Returns the files as they were then.
fn decline_after_another(scene: &Tablet) -> [Vec<u8>; 2] {
    let tablet = scene.set_up(&[]);
    scene.store.fill_up();
    tablet.add_facts(&[scene.net.depose(2)]).unwrap();
    let earlier = names(scene).map(|name| scene.copy.image()[&name].clone());
    scene.store.make_room();
    maintain(&tablet);
    scene.store.fail_writes_after(0, ErrorKind::Other);
    tablet.add_facts(&scene.revocation()).unwrap_err();
    drop(tablet);
    scene.store.stop_failing();
    earlier
}

#[track_caller]
fn assert_refuses_until_handed_in_again(scene: &Tablet, tablet: &Device) {
    meet_witnesses(scene, tablet, &[]);
    assert!(!says_yes(tablet, scene.stolen()), "a yes for a revoked key");
    give(tablet, &scene.revocation());
    tablet.declare_handed_in_again().unwrap();
    scene.assert_thief_stays_out(tablet);
}

#[test]
fn witnesses_cannot_make_up_for_damage_beside_a_file_that_is_behind() {
    for (behind, loses_table) in itertools::iproduct!(0..2, [false, true]) {
        let scene = Tablet::new();
        let (earlier, names) = (decline_after_another(&scene), names(&scene));
        scene.copy.corrupt(&names[behind], |bytes| bytes.clone_from(&earlier[behind]));
        scene.copy.corrupt(&names[1 - behind], |bytes| {
            if loses_table { bytes[..SECTOR].fill(0) } else { bytes[IN_FIRST_ENTRY] ^= 1 }
        });
        drop(scene.start());
        assert_refuses_until_handed_in_again(&scene, &scene.start());
    }
}

#[test]
fn a_bad_sector_in_either_file_costs_nothing_that_waits_there() {
    for (file, place) in itertools::iproduct!(0..2, 0..4) {
        let scene = Tablet::new();
        // The second stamp is the last that is not zero, since no key is barred.
        let size = decline_after_another(&scene)[0].iter().rposition(|byte| *byte != 0).unwrap() + 1;
        scene.copy.spoil(&names(&scene)[file], [0, SECTOR, size - 1, size / SECTOR * SECTOR - 1][place]);
        scene.store.leave_free(0);
        scene.copy.leave_free(0);
        drop(scene.start());
        scene.store.make_room();
        scene.copy.make_room();
        scene.assert_thief_stays_out(&scene.start());
    }
}

/// Bug 380. A crash has come between the two files, and the sector is one of the small slots, which are not in use.
#[test]
fn nor_does_one_that_holds_nothing_beside_a_twin_that_is_behind() {
    let scene = Tablet::new();
    let (earlier, [first, twin]) = (decline_after_another(&scene), names(&scene));
    scene.copy.corrupt(&twin, |bytes| bytes.clone_from(&earlier[1]));
    scene.copy.spoil(&first, 100 * SECTOR);
    scene.assert_thief_stays_out(&scene.start());
}

/// The other file is old, or has lost its table.
#[test]
fn it_waits_for_a_bad_sector_that_has_the_only_copy() {
    for (bad, is_old) in itertools::iproduct!(0..2, [false, true]) {
        let scene = Tablet::new();
        let (earlier, names) = (decline_after_another(&scene), names(&scene));
        scene.copy.corrupt(&names[1 - bad], |bytes| {
            if is_old { bytes.clone_from(&earlier[1 - bad]) } else { bytes[..SECTOR].fill(0) }
        });
        scene.copy.spoil(&names[bad], 0);
        let tablet = scene.start();
        (0..10).for_each(|_| drop(tablet.maintain()));
        let error = tablet.is_trusted(&scene.stolen().key()).unwrap_err();
        assert!(matches!(error, Error::Disk(DiskError::Io(_))) && error.to_string().contains(&names[bad]));
        scene.copy.stop_failing();
        scene.assert_thief_stays_out(&tablet);
    }
}

/// Whether the twin is behind or not.
#[test]
fn a_power_loss_at_any_write_leaves_no_mark() {
    for is_behind in [false, true] {
        let scene = Tablet { copy: FaultyDisk::default().recording_crashes(), ..Tablet::new() };
        let (earlier, [_, twin]) = (decline_after_another(&scene), names(&scene));
        if is_behind {
            scene.copy.corrupt(&twin, |bytes| bytes.clone_from(&earlier[1]));
        }
        scene.copy.crashes();
        let (store, tablet) = (scene.store.image(), scene.start());
        scene.store.fill_up();
        tablet.add_facts(&[scene.net.depose(3)]).unwrap();
        for copy in scene.copy.crashes() {
            let store = std::sync::Arc::new(FaultyDisk::holding(store.clone()));
            scene.assert_thief_stays_out(&scene.start_on(store, copy));
        }
    }
}

/// It may have landed all the same, and the writes after it succeed.
#[test]
fn nor_does_one_failed_write_beside_a_twin_that_is_behind() {
    for step in 0.. {
        let scene = Tablet::new();
        let (tablet, (twin, empty)) = (scene.set_up(&[]), scene.copy.image().pop_last().unwrap());
        scene.store.fill_up();
        scene.copy.fail_after(step, DiskFault::Error);
        tablet.add_facts(&scene.revocation()).unwrap();
        drop(tablet);
        if !scene.copy.has_failed() {
            break;
        }
        [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::stop_failing);
        scene.copy.corrupt(&twin, |bytes| bytes.clone_from(&empty));
        let tablet = scene.start();
        give(&tablet, &scene.revocation());
        scene.assert_thief_stays_out(&tablet);
    }
}
