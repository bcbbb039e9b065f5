//! A label counts the records that a start must find. No other record makes up for one of those.

use super::*;

const LABELS: std::ops::Range<usize> = 0..128;
const FIRST_RECORD: usize = 4096;

impl Scene {
    /// As if it had been killed between the record and the label.
    fn give_without_label(&self, tablet: Device, facts: &[Fact]) {
        let before = [0, 1].map(|folder| self.disks[folder].image()[&self.wal_in(folder)].clone());
        give(&tablet, facts);
        drop(tablet);
        for (disk, before) in self.disks.iter().zip(before) {
            disk.corrupt(&self.wal_in(0), |bytes| bytes[LABELS].copy_from_slice(&before[LABELS]));
        }
    }

    #[track_caller]
    fn assert_that_its_loss_shows(&self) {
        for (folder, disk) in self.disks.iter().enumerate() {
            let at = self.place_in(folder);
            disk.corrupt(&self.wal_in(folder), |bytes| bytes[at..at + 32].fill(0));
        }
        let tablet = self.start_on(self.own_disks());
        self.make_room(&tablet);
        assert!(!self.comes_to_trust(&tablet, &[], self.stolen()), "a yes for a revoked key");
    }
}

#[test]
fn a_record_that_lands_just_before_a_kill_makes_up_for_no_lost_one() {
    let scene = Scene::new();
    let tablet = scene.full_tablet(&[]);
    give(&tablet, &scene.revocation());
    scene.give_without_label(tablet, &[scene.net.depose(3)]);
    scene.assert_that_its_loss_shows();
}

#[test]
fn the_next_start_counts_that_record_before_it_is_in_force() {
    let scene = Scene::new();
    scene.give_without_label(scene.full_tablet(&[]), &scene.revocation());
    let tablet = scene.start_on(scene.own_disks());
    assert!(is_revoked(&tablet, scene.stolen()));
    drop(tablet);
    scene.assert_that_its_loss_shows();
}

#[test]
fn a_start_that_waits_for_one_file_leaves_the_count_in_the_other() {
    let scene = Scene::new();
    give(&scene.full_tablet(&[]), &scene.revocation());
    let (name, at) = (scene.wal_in(0), scene.place_in(0));
    scene.disks[0].corrupt(&name, |bytes| bytes[at..at + 32].fill(0));
    scene.disks[1].spoil(&name, at);
    drop(scene.start_on(scene.own_disks()));
    scene.disks[1].stop_failing();
    scene.disks[1].remove(&name).unwrap();
    scene.disks[0].stop_failing();
    assert!(
        !scene.comes_to_trust(&scene.start_on(scene.own_disks()), &[], scene.stolen()),
        "a yes for a revoked key"
    );
}

#[test]
fn a_stored_record_that_was_added_again_makes_up_for_no_lost_one() {
    let scene = Scene::new();
    let tablet = scene.full_tablet(&[]);
    give(&tablet, &[scene.net.depose(3)]);
    scene.make_room(&tablet);
    _ = scene.disks[0].remove("reserve");
    scene.disks.iter().for_each(|disk| disk.leave_free(0));
    give(&tablet, &scene.revocation());
    drop(tablet);
    // As if a sync had failed at a start, which was then killed.
    scene.disks[1].corrupt(&scene.wal_in(1), |bytes| {
        let end_of = |at: usize| at + 6 + usize::from(u16::from_le_bytes([bytes[at], bytes[at + 1]]));
        let (stored, end) = (FIRST_RECORD..end_of(FIRST_RECORD), end_of(end_of(FIRST_RECORD)));
        bytes.copy_within(stored, end);
    });
    drop(scene.start_on(scene.own_disks()));
    for disk in &scene.disks {
        disk.corrupt(&scene.wal_in(0), |bytes| bytes[FIRST_RECORD + 30] ^= 1);
    }
    scene.assert_that_its_loss_shows();
}
