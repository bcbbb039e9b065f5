//! Crashes alone, however many, lose nothing that the spare has kept, and leave no mark (bug 302).

use fastrand::Rng;
use itertools::Itertools;
use meetsync::fact::Role;
use meetsync::platform::Disk;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{give, maintain};
use meetsync_testkit::{FaultyDisk, Member};

use crate::bulk::says_yes;
use crate::spare::Tablet;
use crate::spare_overflow::{meet_witnesses, start_small};

/// Returns whether the device answers about another team afterwards.
fn answers_after_six_crashes(seed: u64) -> bool {
    let mut rng = Rng::with_seed(seed);
    let scene = Tablet { copy: FaultyDisk::new(rng.fork()), ..Tablet::new() };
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
            scene.copy.fail_after(rng.usize(..90), fault);
        }
        let tablet = start_small(&scene);
        if !is_early {
            tablet.maintain().ok();
            scene.copy.fail_after(rng.usize(..70), fault);
        }
        let count = rng.usize(1..10);
        let some = rng.choose_multiple(0..stolen.len(), count);
        tablet.add_facts(&some.iter().map(|index| revocations[*index].clone()).collect_vec()).ok();
        kept.extend(some.into_iter().filter(|_| scene.copy.halted().is_none()));
        (0..3).for_each(|_| drop(tablet.maintain()));
        drop(tablet);
        scene.copy.stop_failing();
        scene.copy.recover_from(fault);
        scene.store.make_room();
    }
    let tablet = start_small(&scene);
    maintain(&tablet);
    (0..2).for_each(|_| meet_witnesses(&scene, &tablet, &history));
    assert!(kept.iter().all(|index| !says_yes(&tablet, &stolen[*index])), "a wrong yes in seed {seed}");
    give(&tablet, &revocations);
    says_yes(&tablet, &net.teams[5][3])
}

/// Before the fix, those from 228 on left small slots without their head, and the others tore a slot at a start.
#[test]
fn crashes_in_a_row_leave_no_mark() {
    let seeds = (0..30).chain([779, 794, 817, 850, 228, 323, 347, 749, 945]);
    assert_eq!(seeds.filter(|seed| !answers_after_six_crashes(*seed)).collect_vec(), [0u64; 0]);
}
