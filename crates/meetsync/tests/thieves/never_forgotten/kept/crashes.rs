//! Crashes alone, however many, lose nothing that the write-ahead log has kept, and raise no alarm (bug 302).

use fastrand::Rng;
use itertools::Itertools;
use meetsync::fact::Role;
use meetsync::platform::Disk;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::says_yes;
use crate::tablet::{Room, Tablet};

/// The second disk halts within so many writes of a start, or of a commit.
/// Returns whether the device answers about another team afterwards.
fn answers_after_six_crashes(seed: u64, [early, late]: [usize; 2]) -> bool {
    let mut rng = Rng::with_seed(seed);
    let scene = Tablet { copy: FaultyDisk::new(rng.fork()), ..Tablet::with(Room::Small) };
    let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
    let stolen = (0..20).map(|_| net.enroll(admin, Role::Device)).collect_vec();
    let history = stolen.iter().map(Member::enrollment).collect_vec();
    let revocations = stolen.iter().map(|key| net.revoke(admin, key)).collect_vec();
    drop(scene.set_up(&history));
    let mut kept = Vec::new();
    for _ in 0..6 {
        let fault = if rng.bool() { DiskFault::Kill } else { DiskFault::PowerLoss };
        let (has_room, is_early) = (rng.u8(..4) == 0, rng.u8(..3) == 0);
        if !has_room {
            scene.store.remove("reserve").ok();
            scene.store.leave_free(0);
        }
        if is_early {
            scene.copy.fail_after(rng.usize(..early), fault);
        }
        let tablet = scene.start();
        if !is_early {
            tablet.maintain().ok();
            scene.copy.fail_after(rng.usize(..late), fault);
        }
        let count = rng.usize(1..10);
        let some = rng.choose_multiple(0..stolen.len(), count);
        tablet.add_facts(&some.iter().map(|index| revocations[*index].clone()).collect_vec()).ok();
        kept.extend(some.into_iter().filter(|_| scene.copy.halted().is_none()));
        (0..3).for_each(|_| drop(tablet.maintain()));
        drop(tablet);
        scene.copy.stop_failing();
        scene.disks().into_iter().for_each(|disk| disk.recover_from(fault));
        scene.store.make_room();
    }
    let tablet = scene.start();
    maintain(&tablet);
    (0..2).for_each(|_| scene.meet_witnesses(&tablet, &history));
    assert!(kept.iter().all(|index| !says_yes(&tablet, &stolen[*index])), "a wrong yes in seed {seed}");
    give(&tablet, &revocations);
    says_yes(&tablet, &net.teams[5][3])
}

/// The write-ahead log takes few writes, which the second limits aim at.
#[test]
fn crashes_in_a_row_raise_no_alarm() {
    for writes in [[90, 70], [12, 8]] {
        let seeds = (0..30).chain([779, 794, 817, 850, 228, 323, 347, 749, 945]);
        assert_eq!(seeds.filter(|seed| !answers_after_six_crashes(*seed, writes)).collect_vec(), [0u64; 0]);
    }
}
