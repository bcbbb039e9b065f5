//! What waits in the spare is nowhere else, so one fault of its files must not take it.

use meetsync::platform::Disk;
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::network::maintain;

use crate::bulk::says_yes;
use crate::spare::Tablet;
use crate::spare_overflow::{meet_witnesses, start_small};

const SECTOR: usize = 4096;

fn spare_files(disk: &FaultyDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("spare-")).collect()
}

/// A full disk declines so many that the spare has slots, bare keys and a mark. `harms` gets one file as it is and as it
/// was before, and gives what becomes of it in each trial.
fn assert_no_harm_brings_a_key_back(harms: impl Fn(&[u8], &[u8]) -> Vec<Vec<u8>>) {
    let scene = Tablet::new();
    let (keys, enrollments, revocations) = scene.junk();
    let (keys, enrollments) = (&keys[..24], &enrollments[..24]);
    drop(scene.set_up(enrollments));
    let (tablet, old) = (start_small(&scene), scene.copy.image());
    scene.store.fill_up();
    tablet.add_facts(&revocations[..24]).ok();
    drop(tablet);
    scene.store.make_room();
    let (store, copy) = (scene.store.image(), scene.copy.image());
    for name in spare_files(&scene.copy) {
        for (trial, harmed) in harms(&copy[&name], &old[&name]).into_iter().enumerate() {
            scene.store.restore(store.clone());
            scene.copy.restore(copy.clone());
            scene.copy.corrupt(&name, |bytes| bytes.clone_from(&harmed));
            // What the first start has read must outlast it.
            drop(start_small(&scene));
            let tablet = start_small(&scene);
            meet_witnesses(&scene, &tablet, enrollments);
            assert!(keys.iter().all(|key| !says_yes(&tablet, key)), "a yes after harm {trial} to {name}");
            assert!(says_yes(&tablet, &scene.net.teams[5][3]), "a refusal after harm {trial} to {name}");
        }
    }
}

fn changed<'a>(now: &'a [u8], old: &'a [u8]) -> impl Iterator<Item = usize> + 'a {
    (0..now.len()).filter(|at| now[*at] != old[*at])
}

#[test]
fn control_no_harm() {
    assert_no_harm_brings_a_key_back(|now, _| vec![now.to_vec()]);
}

#[test]
fn a_flipped_bit_in_the_spare_brings_no_key_back() {
    assert_no_harm_brings_a_key_back(|now, old| {
        let flipped = |at: usize| [&now[..at], &[now[at] ^ 1], &now[at + 1..]].concat();
        changed(now, old).step_by(151).map(flipped).collect()
    });
}

#[test]
fn nor_does_a_lost_sector() {
    assert_no_harm_brings_a_key_back(|now, old| {
        let sectors: std::collections::BTreeSet<_> = changed(now, old).map(|at| at / SECTOR).collect();
        let without = |sector: usize| {
            let mut bytes = now.to_vec();
            bytes.chunks_mut(SECTOR).nth(sector).unwrap().fill(0);
            bytes
        };
        sectors.into_iter().map(without).collect()
    });
}

#[test]
fn nor_does_a_file_that_is_old_or_cut_short() {
    assert_no_harm_brings_a_key_back(|now, old| vec![old.to_vec(), now[..3000].to_vec(), Vec::new()]);
}

/// The old file has other revocations in the same slots.
#[test]
fn nor_does_one_from_an_earlier_full_disk() {
    for file in 0..2 {
        let scene = Tablet::new();
        let (net, teams) = (&scene.net, &scene.net.teams[1..4]);
        let decline = |member: usize| {
            let tablet = scene.start();
            maintain(&tablet);
            scene.store.fill_up();
            let revocations: Vec<_> = teams.iter().map(|team| net.revoke(&team[0], &team[member])).collect();
            tablet.add_facts(&revocations).ok();
            drop(tablet);
            scene.store.make_room();
            scene.copy.image()
        };
        drop(scene.set_up(&[]));
        let (old, _) = (decline(3), decline(4));
        let name = spare_files(&scene.copy).into_iter().cycle().nth(file).unwrap();
        scene.copy.corrupt(&name, |bytes| bytes.clone_from(&old[&name]));
        scene.store.leave_free(0);
        drop(scene.start());
        scene.store.make_room();
        scene.assert_thief_stays_out(&scene.start());
    }
}
