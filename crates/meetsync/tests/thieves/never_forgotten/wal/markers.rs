//! A file of the write-ahead log that takes no write leaves the keys' names in the names of empty files.

use std::io;

use meetsync::Error;
use meetsync::platform::File;

use super::*;

/// A disk without a free inode, on which files can still be renamed.
struct NoNewFiles(FaultyDisk);

impl Disk for NoNewFiles {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        Err(ErrorKind::StorageFull.into())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.0.sync_names()
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }

    fn mount(&self) -> Option<Vec<u8>> {
        self.0.mount()
    }
}

impl Scene {
    /// No write finds room, whatever the device deletes, as when a snapshot holds all its blocks.
    fn take_no_write(&self, folder: usize) {
        self.disks[folder].fail_writes_after(0, ErrorKind::StorageFull);
    }

    fn tablet(&self, history: &[Fact]) -> Device {
        let identity = self.net.teams[21][4].identity();
        let tablet =
            open_caught_up(self.platform(self.own_disks()), &self.net.root, identity, self.settings.clone());
        give(&tablet, &[&self.net.enrollments(), history].concat());
        tablet
    }

    fn markers(&self) -> usize {
        let names = self.disks.iter().flat_map(|disk| disk.list().unwrap());
        names.filter(|name| name.starts_with("home-") && name.matches('-').count() == 2).count()
    }

    /// What it says of each of `keys` once it has met three witnesses that have not heard.
    fn answers(&self, tablet: &Device, history: &[Fact], keys: &[&Member]) -> Vec<Option<bool>> {
        for witness in [&self.net.teams[22][4], &self.net.teams[8][4], &self.net.teams[21][0]] {
            meet(&self.net.device(witness, history), tablet);
        }
        let answer = |key: &&Member| match tablet.is_trusted(&key.key()) {
            Err(Error::Stale(Staleness::RevocationDeclined { .. })) => None,
            answer => Some(answer.unwrap()),
        };
        keys.iter().map(answer).collect()
    }
}

#[test]
fn revocations_that_no_file_took_are_refused_after_a_kill_and_a_meeting_cures_that() {
    for has_room_at_start in [false, true] {
        let scene = Scene::new();
        let (net, admin) = (&scene.net, &scene.net.teams[1][0]);
        let lost = Vec::from_iter((0..40).map(|_| net.enroll(admin, Role::Device)));
        let history = Vec::from_iter(lost.iter().map(Member::enrollment));
        let revocations = Vec::from_iter(lost.iter().map(|key| net.revoke(admin, key)));
        let (tablet, carrier) = (scene.tablet(&history), net.device(&net.teams[20][4], &history));
        (0..2).for_each(|folder| scene.take_no_write(folder));
        for some in revocations.chunks(5) {
            give(&carrier, some);
            meet(&carrier, &tablet);
        }
        assert_eq!(count_held(&tablet, &revocations), 0, "the fault is too mild to test anything");
        drop(tablet);
        for disk in &scene.disks {
            disk.recover_from(DiskFault::PowerLoss);
        }
        drop(scene.start_on(scene.own_disks()));
        if has_room_at_start {
            scene.disks.iter().for_each(FaultyDisk::stop_failing);
        }
        let tablet = scene.start_on(scene.own_disks());
        scene.make_room(&tablet);
        let keys = Vec::from_iter(lost.iter().chain([admin]));
        assert_eq!(scene.answers(&tablet, &history, &keys), [vec![None; 40], vec![Some(true)]].concat());

        meet(&carrier, &tablet);
        scene.make_room(&tablet);
        let answers = scene.answers(&tablet, &history, &keys);
        assert_eq!((answers, scene.markers()), ([vec![Some(false); 40], vec![Some(true)]].concat(), 0));
    }
}

#[test]
fn a_revocation_that_the_second_folder_missed_is_refused_after_a_wipe() {
    let scene = Scene::new();
    let tablet = scene.tablet(&[]);
    scene.take_no_write(1);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    drop(tablet);
    let keys = [scene.stolen(), &scene.net.teams[1][3]];
    let tablet = scene.start_on(scene.own_disks());
    assert!(is_revoked(&tablet, scene.stolen()) && tablet.status().unwrap().partly_stale.is_none());
    drop(tablet);

    scene.disks[1].stop_failing();
    scene.disks[0].restore(Default::default());
    assert_eq!(scene.answers(&scene.start_on(scene.own_disks()), &[], &keys), [None, Some(true)]);
}

#[test]
fn so_is_one_if_that_folder_made_no_new_file_either() {
    let scene = Scene::new();
    drop(scene.tablet(&[]));
    let [store, second] = scene.disks.clone();
    let tablet = scene.start_on([Arc::new(store), Arc::new(NoNewFiles(second))]);
    scene.take_no_write(1);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    drop(tablet);

    scene.disks[1].stop_failing();
    scene.disks[0].restore(Default::default());
    assert!(
        !scene.comes_to_trust(&scene.start_on(scene.own_disks()), &[], scene.stolen()),
        "it trusts the revoked key"
    );
}

impl Scene {
    /// The tablet takes `facts` while its second folder takes no write and makes no file. Then it is killed.
    fn miss_in_second_folder(&self, history: &[Fact], facts: &[Fact]) {
        drop(self.tablet(history));
        let [store, second] = self.disks.clone();
        let tablet = self.start_on([Arc::new(store), Arc::new(NoNewFiles(second))]);
        self.take_no_write(1);
        assert_eq!(tablet.add_facts(facts).unwrap(), [Intake::Stored]);
        drop(tablet);
        self.disks[1].stop_failing();
    }
}

#[test]
fn that_costs_no_answer_unless_the_store_is_wiped_before_the_folder_is_mended() {
    let scene = Scene::new();
    scene.miss_in_second_folder(&[], &scene.revocation());
    let keys = [scene.stolen(), &scene.net.teams[1][3]];
    for _ in ["mended", "and then wiped"] {
        let tablet = scene.start_on(scene.own_disks());
        scene.make_room(&tablet);
        assert_eq!(scene.answers(&tablet, &[], &keys), [Some(false), Some(true)]);
        drop(tablet);
        scene.disks[0].restore(Default::default());
    }
}

#[test]
fn nor_on_a_device_that_had_not_caught_up() {
    let scene = Scene::new();
    drop(scene.tablet(&[]));
    scene.disks[0].restore(Default::default());
    let wiped = scene.start_on(scene.own_disks());
    give(&wiped, &scene.net.enrollments());
    maintain(&wiped);
    drop(wiped);
    let [store, second] = scene.disks.clone();
    let tablet = scene.start_on([Arc::new(store), Arc::new(NoNewFiles(second))]);
    scene.take_no_write(1);
    for stolen in [scene.stolen(), &scene.net.teams[1][4]] {
        assert_eq!(tablet.add_facts(&[scene.net.revoke(&scene.net.root, stolen)]).unwrap(), [Intake::Stored]);
    }
    drop(tablet);
    scene.disks[1].stop_failing();
    let keys = [scene.stolen(), &scene.net.teams[1][3]];
    assert_eq!(scene.answers(&scene.start_on(scene.own_disks()), &[], &keys), [Some(false), Some(true)]);
}

#[test]
fn a_removal_that_such_a_folder_missed_is_not_forgotten_in_a_wipe() {
    let scene = Scene::new();
    let (net, team) = (&scene.net, &scene.net.teams[2]);
    let first = [net.roster(&team[0], 1, team)];
    scene.miss_in_second_folder(&first, &[net.roster(&team[0], 2, &team[..3])]);
    scene.disks[0].restore(Default::default());
    let tablet = scene.start_on(scene.own_disks());
    scene.answers(&tablet, &first, &[]);
    let answer = tablet.is_allowed(&team[4].key(), &team[0].scope);
    assert!(!matches!(answer, Ok(true)), "it allows the removed member");
}

#[test]
#[should_panic(expected = "it trusts the revoked key")] // Known issue: bug 12852.
fn nor_is_a_revocation_that_a_read_only_folder_missed() {
    let scene = Scene::new();
    let tablet = scene.tablet(&[]);
    let before = scene.disks[1].image();
    scene.take_no_write(1);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    drop(tablet);
    // Not even a name has changed there.
    scene.disks[1].stop_failing();
    scene.disks[1].restore(before);
    scene.disks[0].restore(Default::default());
    let tablet = scene.start_on(scene.own_disks());
    assert!(!scene.comes_to_trust(&tablet, &[], scene.stolen()), "it trusts the revoked key");
}

#[test]
fn without_any_new_file_a_flood_stops_only_its_thiefs_subtree_and_hides_no_other_revocation() {
    let scene = Scene::new();
    let (net, thief) = (&scene.net, &scene.net.teams[2][4]);
    let (history, junk) = scene.junk(thief, Role::Subkey, 100);
    drop(scene.tablet(&history));
    let tablet = scene.start_on(scene.disks.clone().map(|disk| Arc::new(NoNewFiles(disk)) as _));
    (0..2).for_each(|folder| scene.take_no_write(folder));
    scene.flood(&tablet, &junk);
    scene.flood(&tablet, &scene.revocation());
    drop(tablet);

    scene.disks.iter().for_each(FaultyDisk::stop_failing);
    let tablet = scene.start_on(scene.own_disks());
    let keys = [scene.stolen(), thief, &net.teams[2][3], &net.teams[1][3]];
    assert_eq!(scene.answers(&tablet, &history, &keys), [None, None, Some(true), Some(true)]);

    give(&tablet, &[&junk[..], &scene.revocation()].concat());
    tablet.declare_handed_in_again().unwrap();
    drop(tablet);
    let answers = scene.answers(&scene.start_on(scene.own_disks()), &history, &keys);
    assert_eq!(answers, [false, true, true, true].map(Some));
}

#[test]
#[should_panic(expected = "it ends an honest member's connection")] // Known issue: bug 11022.
fn a_stand_in_ends_no_honest_connection_once_all_its_revocations_have_come() {
    let scene = Scene::new();
    let (net, team) = (&scene.net, &scene.net.teams[2]);
    let lost = Vec::from_iter((0..16).map(|_| net.enroll(&team[0], Role::Device)));
    let history = Vec::from_iter(lost.iter().map(Member::enrollment));
    let revocations = Vec::from_iter(lost.iter().map(|key| net.revoke(&team[0], key)));
    drop(scene.tablet(&history));
    let tablet = scene.start_on(scene.disks.clone().map(|disk| Arc::new(NoNewFiles(disk)) as _));
    (0..2).for_each(|folder| scene.take_no_write(folder));
    scene.flood(&tablet, &revocations);
    drop(tablet);

    scene.disks.iter().for_each(FaultyDisk::stop_failing);
    let tablet = scene.start_on(scene.own_disks());
    give(&tablet, &revocations);
    scene.make_room(&tablet);
    assert!(!tablet.must_disconnect(&team[3].key()).unwrap(), "it ends an honest member's connection");
}
