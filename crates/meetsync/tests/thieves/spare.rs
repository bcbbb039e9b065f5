//! Revocations that come while the store is damaged or full wait in the spare, whatever happens next.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Device, DiskError, Error, Fault, Intake, Outcome, Platform, Refusal, Settings, Staleness};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, is_revoked, maintain, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::bulk::{device, dock, says_yes};

pub struct Tablet {
    pub net: Network,
    pub store: FaultyDisk,
    pub copy: FaultyDisk,
}

impl Tablet {
    pub fn new() -> Self {
        Self { net: Network::new(), store: FaultyDisk::default(), copy: FaultyDisk::default() }
    }

    pub fn platform(&self, store: Arc<dyn Disk>, copy: Arc<dyn Disk>) -> Platform {
        Platform { disk: store, second_disk: Some(copy), ..self.net.platform() }
    }

    pub fn set_up(&self, history: &[Fact]) -> Device {
        let platform = self.platform(Arc::new(self.store.clone()), Arc::new(self.copy.clone()));
        let tablet = open_caught_up(platform, &self.net.root, self.net.teams[21][4].identity(), settings());
        give(&tablet, &[&self.net.enrollments(), history].concat());
        tablet
    }

    pub fn start_on(&self, store: Arc<dyn Disk>, copy: Arc<dyn Disk>) -> Device {
        Device::open(self.platform(store, copy), self.net.teams[21][4].identity(), settings()).unwrap()
    }

    pub fn start(&self) -> Device {
        self.start_on(Arc::new(self.store.clone()), Arc::new(self.copy.clone()))
    }

    /// It starts without the files whose names begin so, and has yet to be repaired.
    pub fn damaged(&self, lost: &str) -> Device {
        drop(self.set_up(&self.net.filler(300)));
        let names = self.store.list().unwrap().into_iter().filter(|name| name.starts_with(lost));
        names.for_each(|name| self.store.remove(&name).unwrap());
        let tablet = self.start();
        assert!(matches!(tablet.status(), Err(Error::Disk(DiskError::Damaged(_)))));
        tablet
    }

    pub fn stolen(&self) -> &Member {
        &self.net.teams[1][4]
    }

    pub fn revocation(&self) -> [Fact; 1] {
        [self.net.revoke(&self.net.teams[1][0], self.stolen())]
    }

    pub fn carrier(&self) -> Device {
        device(&self.net, &self.net.teams[20][4], &self.revocation())
    }

    /// Two honest witnesses that have not heard do not make it say yes, before its maintenance or after.
    #[track_caller]
    pub fn assert_thief_stays_out(&self, tablet: &Device) {
        maintain(tablet);
        for witness in [&self.net.teams[22][4], &self.net.teams[8][4], &self.net.teams[21][0]] {
            meet(&device(&self.net, witness, &[]), tablet);
            assert!(!says_yes(tablet, self.stolen()));
        }
        maintain(tablet);
        assert!(is_revoked(tablet, self.stolen()) && says_yes(tablet, &self.net.teams[5][3]));
        assert!(!tablet.is_waiting_for_disk());
    }

    /// The enrollments and the revocations of more subkeys of a thief than the spare holds.
    pub fn junk(&self) -> (Vec<Member>, Vec<Fact>, Vec<Fact>) {
        let thief = &self.net.teams[0][4];
        let keys: Vec<Member> = (0..300).map(|_| self.net.enroll(thief, Role::Subkey)).collect();
        let (enrollments, revocations) =
            keys.iter().map(|key| (key.enrollment(), self.net.revoke(thief, key))).unzip();
        (keys, enrollments, revocations)
    }
}

#[test]
fn the_operators_revocation_is_acknowledged_during_a_repair_and_outlasts_a_power_loss() {
    let scene = Tablet::new();
    assert_eq!(scene.damaged("index-").add_facts(&scene.revocation()).unwrap(), [Intake::Stored]);
    scene.assert_thief_stays_out(&scene.start_on(scene.store.durable(), scene.copy.durable()));
}

#[test]
fn and_the_loss_of_either_file_beside_the_store() {
    for lost in 0..2 {
        let scene = Tablet::new();
        scene.damaged("index-").add_facts(&scene.revocation()).unwrap();
        scene.copy.remove(&scene.copy.list().unwrap()[lost]).unwrap();
        scene.assert_thief_stays_out(&scene.start());
    }
}

#[test]
fn the_device_answers_nothing_until_its_store_has_taken_that() {
    let scene = Tablet::new();
    let tablet = scene.damaged("index-");
    tablet.add_facts(&scene.revocation()).unwrap();
    let (watcher, stolen) = (tablet.clone(), scene.stolen().key());
    tablet.on_change(move || {
        assert!(watcher.trust().ok().is_none_or(|trust| trust.is_revoked(&stolen).unwrap()))
    });
    scene.assert_thief_stays_out(&tablet);
}

#[test]
fn other_facts_are_refused_during_a_repair_but_a_revocation_among_them_is_kept() {
    let scene = Tablet::new();
    let tablet = scene.damaged("index-");
    let refused = tablet.add_facts(&[&scene.revocation()[..], &scene.net.filler(1)].concat());
    assert!(matches!(refused, Err(Error::Disk(DiskError::Damaged(_)))));
    scene.assert_thief_stays_out(&tablet);
}

/// With the log lost, the announcement names an enrollment that only a later meeting brings back.
#[test]
fn a_carriers_announcement_is_taken_during_a_repair() {
    for (lost, restarts) in itertools::iproduct!(["index-", "facts-"], [false, true]) {
        both_ways(|order| {
            let scene = Tablet::new();
            let (tablet, carrier) = (scene.damaged(lost), scene.carrier());
            let [dialer, listener] = order([&tablet, &carrier]);
            let reports = meet(dialer, listener);
            assert!(reports.iter().all(|report| report.outcome == Outcome::Cut && !report.witnessed));
            assert!(reports.iter().any(|report| report.fault == Some(Fault::Disk)));
            scene.assert_thief_stays_out(&if restarts { scene.start() } else { tablet });
        });
    }
}

#[test]
fn the_thief_that_brings_its_enrollment_back_is_no_witness() {
    let scene = Tablet::new();
    let tablet = scene.damaged("facts-");
    meet(&scene.carrier(), &tablet);
    maintain(&tablet);
    meet(&device(&scene.net, scene.stolen(), &[]), &tablet);
    assert!(!tablet.status().unwrap().caught_up);
}

#[test]
fn a_datagram_is_taken_during_a_repair() {
    let scene = Tablet::new();
    let datagram = scene.carrier().datagram(&scene.stolen().key(), 200).unwrap().unwrap();
    scene.damaged("index-").hear_datagram(&datagram).unwrap_err();
    scene.assert_thief_stays_out(&scene.start());
}

#[test]
fn a_strangers_revocation_that_came_during_a_repair_is_not_stored() {
    let scene = Tablet::new();
    let (net, tablet) = (&scene.net, scene.damaged("index-"));
    let stranger = net.enroll(&net.teams[0][0], Role::Device);
    let news = [stranger.enrollment(), net.revoke(&net.teams[0][0], &stranger)];
    meet(&device(net, &net.teams[0][0], &news), &tablet);
    maintain(&tablet);
    assert!(!is_revoked(&tablet, &stranger) && !tablet.is_waiting_for_disk());
}

#[test]
fn a_declined_revocation_outlasts_a_wipe_and_a_crash_at_any_write_while_it_is_stored() {
    let scene = Tablet { copy: FaultyDisk::default().recording_crashes(), ..Tablet::new() };
    let tablet = scene.set_up(&[]);
    scene.store.fill_up();
    scene.copy.leave_free(0);
    assert_eq!(tablet.add_facts(&scene.revocation()).unwrap(), [Intake::Refused(Refusal::DiskFull)]);
    scene.copy.crashes();
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    maintain(&tablet);
    for copy in scene.copy.crashes() {
        assert!(is_revoked(&scene.start_on(Arc::new(FaultyDisk::default()), copy), scene.stolen()));
    }
}

#[test]
fn maintenance_falls_due_until_both_disks_have_taken_it() {
    let scene = Tablet::new();
    let tablet = scene.set_up(&[]);
    [&scene.store, &scene.copy].into_iter().for_each(|disk| disk.fail_writes_after(0, ErrorKind::Other));
    tablet.add_facts(&scene.revocation()).unwrap_err();
    maintain(&tablet);
    assert!(tablet.is_waiting_for_disk() && !tablet.needs_maintenance());

    scene.copy.stop_failing();
    scene.net.clock.advance(Duration::from_secs(10));
    assert!(tablet.needs_maintenance());
    maintain(&tablet);
    scene.store.stop_failing();
    scene.assert_thief_stays_out(&scene.start());
}

#[test]
fn a_thiefs_junk_pushes_no_other_revocation_out_and_stops_no_answer_outside_its_subtree() {
    let scene = Tablet::new();
    let (net, (keys, enrollments, junk)) = (&scene.net, scene.junk());
    let tablet = scene.set_up(&enrollments);
    scene.store.fill_up();
    scene.copy.leave_free(0);
    for revocations in [&junk[..], &scene.revocation(), &junk] {
        tablet.add_facts(revocations).ok();
    }
    drop(tablet);

    let tablet = scene.start();
    dock(&device(net, &net.teams[22][4], &enrollments), &tablet);
    assert!(keys.iter().chain([scene.stolen()]).all(|key| !says_yes(&tablet, key)));
    assert!(says_yes(&tablet, &net.teams[0][3]) && says_yes(&tablet, &net.teams[1][3]));

    // It still knows the keys of those that it has dropped.
    [&scene.store, &scene.copy].into_iter().for_each(FaultyDisk::make_room);
    maintain(&tablet);
    let answer = tablet.is_trusted(&keys[299].key());
    assert!(matches!(answer, Err(Error::Stale(Staleness::RevocationDeclined { .. }))));
    scene.assert_thief_stays_out(&tablet);
    assert!(keys.iter().all(|key| !says_yes(&tablet, key)));
}

#[test]
fn more_declined_revocations_than_the_spare_holds_outlast_a_restart() {
    let scene = Tablet::new();
    let (net, (keys, enrollments, revocations)) = (&scene.net, scene.junk());
    let tablet = scene.set_up(&enrollments);
    scene.store.fill_up();
    tablet.add_facts(&revocations).ok();
    drop(tablet);
    scene.store.make_room();
    let tablet = scene.start();
    for witness in [&net.teams[22][4], &net.teams[8][4]] {
        dock(&device(net, witness, &enrollments), &tablet);
    }
    assert!(keys.iter().all(|key| !says_yes(&tablet, key)), "a yes for a revoked key");
}

#[test]
fn a_damaged_slot_counts_as_a_loss() {
    let scene = Tablet::new();
    let (tablet, revocation) = (scene.set_up(&[]), scene.revocation());
    scene.store.fill_up();
    assert_eq!(tablet.add_facts(&revocation).unwrap(), [Intake::Refused(Refusal::DiskFull)]);
    for (name, bytes) in scene.copy.image().into_iter().filter(|(name, _)| name.starts_with("spare-")) {
        let at = bytes.windows(64).position(|window| window == revocation[0].signature().0).unwrap();
        scene.copy.corrupt(&name, |bytes| bytes[at] ^= 1);
    }
    scene.store.make_room();
    assert!(!scene.start().status().unwrap().caught_up);

    // Witnesses that have not heard cannot make up for it.
    let (net, tablet) = (&scene.net, scene.start());
    for witness in [&net.teams[22][4], &net.teams[8][4]] {
        dock(&device(net, witness, &[]), &tablet);
    }
    assert!(!says_yes(&tablet, scene.stolen()));
    give(&tablet, &revocation);
    tablet.declare_handed_in_again().unwrap();
    scene.assert_thief_stays_out(&tablet);
}

#[test]
fn so_does_one_in_the_only_file() {
    let scene = Tablet::new();
    let (tablet, revocation) = (scene.set_up(&[]), scene.revocation());
    scene.store.fill_up();
    assert_eq!(tablet.add_facts(&revocation).unwrap(), [Intake::Refused(Refusal::DiskFull)]);
    let mut image = scene.copy.image();
    let ((twin, _), (name, bytes)) = (image.pop_last().unwrap(), image.pop_last().unwrap());
    let at = bytes.windows(64).position(|window| window == revocation[0].signature().0).unwrap();
    scene.copy.remove(&twin).unwrap();
    scene.copy.corrupt(&name, |bytes| bytes[at] ^= 1);
    scene.store.make_room();
    assert!(!scene.start().status().unwrap().caught_up);
}

/// The twin has missed all writes since an earlier revocation waited in the same slot, or since before that.
fn assert_damage_shows_beside_a_twin_that_is_behind(holds_earlier: bool) {
    let scene = Tablet::new();
    let (net, tablet, revocation) = (&scene.net, scene.set_up(&[]), scene.revocation());
    let twin = || scene.copy.image().pop_last().unwrap();
    let empty = twin();
    scene.store.fill_up();
    assert_eq!(tablet.add_facts(&[net.depose(2)]).unwrap(), [Intake::Refused(Refusal::DiskFull)]);
    let (twin, behind) = if holds_earlier { twin() } else { empty };
    scene.store.make_room();
    maintain(&tablet);
    scene.store.fail_writes_after(0, ErrorKind::Other);
    tablet.add_facts(&revocation).unwrap_err();
    drop(tablet);
    scene.copy.corrupt(&twin, |bytes| bytes.clone_from(&behind));
    scene.copy.corrupt(twin.strip_suffix("-twin").unwrap(), |bytes| {
        let at = bytes.windows(64).position(|window| window == revocation[0].signature().0).unwrap();
        bytes[at] ^= 1;
    });
    scene.store.stop_failing();
    assert!(!scene.start().status().unwrap().caught_up, "it notices no loss");
}

#[test]
fn control_so_does_one_whose_twin_is_behind_and_empty() {
    assert_damage_shows_beside_a_twin_that_is_behind(false);
}

#[test]
fn and_one_whose_twin_still_holds_an_earlier_revocation() {
    assert_damage_shows_beside_a_twin_that_is_behind(true);
}

fn assert_it_answers_despite_a_bad_sector(name_ends: &str, is_removed: bool) {
    let scene = Tablet::new();
    drop(scene.set_up(&[]));
    let name = scene.copy.image().pop_last().unwrap().0.replace("-twin", name_ends);
    scene.copy.spoil(&name, 0);
    if is_removed {
        scene.copy.remove(&name).unwrap();
        scene.copy.stop_failing();
    }
    let tablet = scene.start();
    (0..10).for_each(|_| drop(tablet.maintain()));
    meet(&device(&scene.net, &scene.net.teams[22][4], &[]), &tablet);
    assert!(says_yes(&tablet, &scene.net.teams[5][3]), "it answers nothing");
}

#[test]
fn control_removing_a_file_of_the_spare_cures_its_bad_sector() {
    ["", "-twin"].into_iter().for_each(|name_ends| assert_it_answers_despite_a_bad_sector(name_ends, true));
}

#[test]
fn a_bad_sector_of_the_spare_stops_no_answer() {
    assert_it_answers_despite_a_bad_sector("", false);
}

#[test]
fn a_bad_sector_of_the_spares_twin_stops_no_answer() {
    assert_it_answers_despite_a_bad_sector("-twin", false);
}

/// The copy is read and written a megabyte at a time.
#[test]
fn thousands_of_subkeys_revocations_that_a_store_held_before_it_had_a_copy_outlast_wipes() {
    let scene = Tablet::new();
    let (net, owner) = (&scene.net, &scene.net.teams[0][4]);
    let keys: Vec<Member> = (0..6000).map(|_| net.enroll(owner, Role::Subkey)).collect();
    let history: Vec<Fact> = keys.iter().flat_map(|key| [key.enrollment(), net.revoke(owner, key)]).collect();
    drop(net.device_on(Arc::new(scene.store.clone()), &net.teams[21][4], &history));
    maintain(&scene.start());
    let size = || scene.copy.image().values().map(Vec::len).sum::<usize>();
    let before = size();
    for _ in 0..2 {
        scene.store.restore(Default::default());
        let wiped = scene.start();
        assert!(keys.iter().all(|key| is_revoked(&wiped, key)));
        maintain(&wiped);
        assert!(size() < before + before / 50, "they were copied a second time");
    }
}

#[test]
fn an_old_store_beside_a_copy_that_has_dropped_some_has_to_catch_up_again() {
    let scene = Tablet::new();
    let (_, enrollments, junk) = scene.junk();
    let start = || {
        let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
        let settings = Settings { max_second_copy_bytes: 20_000, ..settings() };
        Device::open(platform, scene.net.teams[21][4].identity(), settings).unwrap()
    };
    drop(scene.set_up(&[&enrollments[..], &junk[..200]].concat()));
    let old = scene.store.image();
    give(&start(), &junk[200..]);
    assert!(start().status().unwrap().caught_up);
    scene.store.restore(old);
    assert!(!start().status().unwrap().caught_up);
}

#[test]
fn a_snapshots_revocations_are_copied_before_provisioning_ends() {
    let (scene, snapshot) = (Tablet::new(), Arc::new(FaultyDisk::default()));
    scene.carrier().snapshot(&*snapshot).unwrap();
    let platform = scene.platform(Arc::new(FaultyDisk::default()), Arc::new(scene.copy.clone()));
    meetsync::provision(&platform, snapshot, meetsync::Provenance::ThisMachine, &settings(), &mut |_, _| {})
        .unwrap();
    assert!(is_revoked(&scene.start(), scene.stolen()));
}

#[test]
fn a_device_with_no_room_for_its_own_chain_keeps_the_revocation_that_shuts_it_out() {
    let scene = Tablet::new();
    let (net, admin) = (&scene.net, &scene.net.teams[21][0]);
    let platform = scene.platform(Arc::new(scene.store.clone()), Arc::new(scene.copy.clone()));
    Device::open(platform, net.root.identity(), settings()).unwrap();
    scene.store.fill_up();
    meet(&scene.start(), &device(net, &net.teams[20][4], &[net.depose(21)]));
    scene.store.make_room();
    assert!(is_revoked(&scene.start(), admin));
}
