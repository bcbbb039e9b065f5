//! No single damaged, lost or outdated file brings a stolen key back.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Device, DiskError, Error, Outcome, Platform, Provenance, Settings, Standing, provision};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet;
use meetsync_testkit::{FaultyDisk, Member, roots};
use parking_lot::Mutex;

use crate::support::tamper::{self, Image};
use crate::support::{Phone, settings};

fn empty() -> Arc<dyn Disk> {
    Arc::new(MemoryDisk::default())
}

/// A phone that has revoked a tablet of its team.
struct Fixture {
    owner: Member,
    stolen: Member,
    store_before: Image,
    store: Image,
    copy: Image,
    revocation: Fact,
}

impl Fixture {
    fn new() -> Self {
        let admin = roots()[0].enroll("admin", Role::Admin, "n");
        let [owner, stolen] = ["owner", "stolen"].map(|name| admin.enroll(name, Role::Device, "n"));
        let (copy, revocation) = (empty(), admin.revoke(&stolen));
        let phone = Phone::with_copy(Phone::caught_up(&owner).disk, copy.clone(), &owner, settings());
        let phone = phone.holding(&[stolen.chain.clone(), owner.subkeys(5)].concat());
        let store_before = tamper::contents(&*phone.disk);
        let phone = phone.holding(std::slice::from_ref(&revocation));
        phone.tidy();
        let (store, copy) = (tamper::contents(&*phone.disk), tamper::contents(&*copy));
        Self { owner, stolen, store_before, store, copy, revocation }
    }

    fn open(&self, store: Arc<dyn Disk>, copy: Arc<dyn Disk>) -> Phone {
        Phone::with_copy(store, copy, &self.owner, settings())
    }

    /// It claims to have caught up, and forgets being told of its revocation.
    fn thief(&self) -> Phone {
        Phone::caught_up(&self.stolen)
    }

    /// Whether the thief gets a yes by meeting the phone, at once or after any piece of maintenance.
    fn thief_gets_back_in(&self, phone: &Phone) -> bool {
        _ = phone.audit(&mut |_, _| {});
        loop {
            if phone.trust().is_ok() && meet(&self.thief(), phone)[1].outcome != Outcome::Refused {
                return true;
            }
            assert!(!matches!(phone.is_trusted(&self.stolen.key()), Ok(true)));
            if !phone.maintain().unwrap() {
                assert_eq!(phone.standing(self.stolen.key()), Standing::Revoked);
                return false;
            }
        }
    }
}

/// The image with one file missing, cut short, or with one bit flipped.
fn spoilt(image: &Image) -> impl Iterator<Item = Arc<dyn Disk>> {
    image.iter().filter(|(_, bytes)| !bytes.is_empty()).flat_map(move |(name, bytes)| {
        let with = move |spoil: &dyn Fn(&dyn Disk)| {
            let disk = tamper::disk_with(image.clone());
            spoil(&*disk);
            disk
        };
        let offsets = (0..bytes.len()).rev().step_by(bytes.len().div_ceil(16));
        let cut = move |at| with(&|disk| disk.open(name).unwrap().truncate(at as u64).unwrap());
        let flipped = move |at| with(&|disk| tamper::flip_bit(disk, name, at));
        let spoilt = move |at| with(&|disk| tamper::spoil_byte(disk, name, at));
        offsets
            .flat_map(move |at| [cut(at), flipped(at), spoilt(at)])
            .chain([with(&|disk| disk.remove(name).unwrap())])
    })
}

#[test]
fn a_thief_cannot_undo_its_revocation_after_damage_a_wipe_or_an_old_copy_of_the_store() {
    let fixture = Fixture::new();
    let hit = tamper::disk_with(fixture.store.clone());
    let (segment, offset) = tamper::locate(&*hit, &fixture.revocation);
    tamper::spoil_byte(&*hit, &segment, offset + 150);
    for store in [hit, empty(), tamper::disk_with(fixture.store_before.clone())] {
        let unguarded = Phone::on(tamper::without_wal(&*store), &fixture.owner, settings());
        assert!(fixture.thief_gets_back_in(&unguarded), "the fault is too mild to test anything");
        let phone = fixture.open(store, tamper::disk_with(fixture.copy.clone()));
        assert!(!fixture.thief_gets_back_in(&phone));
        assert!(!phone.restart().status().unwrap().caught_up, "it may have lost more than it got back");
    }
    for store in spoilt(&fixture.store) {
        assert!(!fixture.thief_gets_back_in(&fixture.open(store, tamper::disk_with(fixture.copy.clone()))));
    }
}

/// The stated limit: with both put back, nothing on the device tells of the revocation.
#[test]
fn an_old_copy_of_the_whole_disk_trusts_the_thief_until_an_honest_meeting() {
    let fixture = Fixture::new();
    let phone = fixture.open(tamper::disk_with(fixture.store_before.clone()), empty());
    assert!(fixture.thief_gets_back_in(&phone));
    meet(
        &phone,
        &Phone::caught_up(&roots()[0])
            .holding(&[&fixture.stolen.chain[..], std::slice::from_ref(&fixture.revocation)].concat()),
    );
    assert!(!phone.is_trusted(&fixture.stolen.key()).unwrap());
}

#[test]
fn a_copy_that_is_lost_or_damaged_is_made_again_from_the_store() {
    let fixture = Fixture::new();
    for copy in spoilt(&fixture.copy) {
        let phone = fixture.open(tamper::disk_with(fixture.store.clone()), copy.clone());
        assert!(!fixture.thief_gets_back_in(&phone) && phone.status().unwrap().caught_up);
        assert!(!fixture.thief_gets_back_in(&fixture.open(empty(), copy)));
    }
    // Without an audit, and whether it goes while the device is down or up.
    let other = roots()[0].enroll("other", Role::Device, "n");
    for is_running in [false, true] {
        let copy = if is_running { tamper::disk_with(fixture.copy.clone()) } else { empty() };
        let phone = fixture.open(tamper::disk_with(fixture.store.clone()), copy.clone());
        copy.list().unwrap().iter().for_each(|name| copy.remove(name).unwrap());
        let phone = phone.holding(&[other.enrollment(), roots()[0].revoke(&other)]);
        assert_eq!(fixture.open(empty(), tamper::copy_of(&*copy)).standing(other.key()), Standing::Revoked);
        phone.tidy();
        assert!(!fixture.thief_gets_back_in(&fixture.open(empty(), copy)));
    }
}

#[test]
fn a_revocation_is_durable_on_the_second_disk_before_it_is_in_force_or_acknowledged() {
    let fixture = Fixture::new();
    let (copy, other) = (
        FaultyDisk::holding(fixture.copy.clone()).recording_crashes(),
        roots()[0].enroll("other", Role::Device, "n"),
    );
    let phone =
        fixture.open(tamper::disk_with(fixture.store.clone()), Arc::new(copy.clone())).holding(&other.chain);
    phone.tidy();
    let (seen, (device, disk, key)) =
        (Arc::new(Mutex::new(None)), (Device::clone(&phone), copy.clone(), other.key()));
    copy.crashes();
    let told = seen.clone();
    phone.on_change(move || {
        told.lock().get_or_insert((device.trust().unwrap().standing(&key).unwrap(), disk.durable()));
    });
    let phone = phone.holding(&[roots()[0].revoke(&other)]);
    let (standing, durable_then) = seen.lock().clone().unwrap();
    assert_eq!([standing, fixture.open(empty(), durable_then).standing(other.key())], [Standing::Revoked; 2]);
    assert_eq!(fixture.open(empty(), copy.durable()).standing(other.key()), Standing::Revoked);

    // After a crash in between, the next start finishes the job.
    for crashed in copy.crashes() {
        fixture.open(tamper::copy_of(&*phone.disk), crashed.clone());
        assert_eq!(fixture.open(empty(), crashed).standing(other.key()), Standing::Revoked);
    }
}

#[test]
fn a_key_that_was_revoked_as_a_subkey_is_copied_before_and_after_it_turns_out_to_be_a_device() {
    let (copy, [root, other, _]) = (empty(), roots());
    let [subkey, device] =
        [(&root, Role::Subkey), (&other, Role::Device)].map(|(by, role)| by.enroll("both", role, "n"));
    let phone = Phone::with_copy(empty(), copy.clone(), &root, settings());
    let wiped =
        || Phone::with_copy(empty(), tamper::copy_of(&*copy), &root, settings()).standing(device.key());
    let phone = phone.holding(&[subkey.enrollment(), root.revoke(&subkey)]);
    assert_eq!(wiped(), Standing::Revoked);
    phone.holding(&device.chain);
    assert_eq!(wiped(), Standing::Revoked);
}

#[test]
fn a_sound_disk_is_at_no_moment_of_a_repair_said_to_have_failed() {
    let fixture = Fixture::new();
    let hit = tamper::disk_with(fixture.store.clone());
    let (segment, offset) = tamper::locate(&*hit, &fixture.revocation);
    tamper::spoil_byte(&*hit, &segment, offset + 150);
    let phone = fixture.open(hit, tamper::disk_with(fixture.copy.clone()));
    _ = phone.audit(&mut |_, _| {});
    let (device, errors) = (Device::clone(&phone), Arc::new(Mutex::new(Vec::new())));
    let seen = errors.clone();
    // This also runs between the repair and the look at the second copy.
    phone.on_change(move || seen.lock().extend(device.trust().err()));
    phone.tidy();
    let errors = errors.lock();
    assert!(
        !errors.is_empty() && errors.iter().all(|error| matches!(error, Error::Disk(DiskError::Damaged(_)))),
        "{errors:?}"
    );
}

#[test]
fn a_device_that_cannot_read_the_copy_neither_answers_nor_meets() {
    let fixture = Fixture::new();
    let copy = FaultyDisk::holding(fixture.copy.clone());
    copy.time_out(0, usize::MAX);
    let phone = fixture.open(tamper::disk_with(fixture.store_before.clone()), Arc::new(copy.clone()));
    let [of_thief, own] = meet(&fixture.thief(), &phone);
    assert_eq!((own.outcome, own.fault, own.peer), (Outcome::Cut, Some(meetsync::Fault::Disk), None));
    assert_eq!((of_thief.facts_received, of_thief.witnessed), (0, false));
    assert!(matches!(phone.is_trusted(&fixture.stolen.key()), Err(Error::Disk(DiskError::Io(_)))));
    while phone.maintain().is_ok_and(|worked| worked) {}
    assert!(phone.trust().is_err() && !phone.needs_maintenance());
    copy.stop_failing();
    assert!(!fixture.thief_gets_back_in(&phone));
}

#[test]
fn a_wiped_device_does_not_catch_up_from_the_thiefs_snapshot() {
    let fixture = Fixture::new();
    for (source, is_honest) in [(&fixture.thief(), false), (&Phone::caught_up(&roots()[0]), true)] {
        let (snapshot, copy) = (empty(), tamper::disk_with(fixture.copy.clone()));
        source.snapshot(&*snapshot).unwrap();
        let platform = Platform { second_disk: Some(copy.clone()), ..Platform::on(empty()) };
        provision(&platform, snapshot, Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
        let phone = fixture.open(platform.disk, copy);
        assert_eq!(phone.status().unwrap().caught_up, is_honest);
        assert!(!fixture.thief_gets_back_in(&phone));
    }
}

/// New devices of `sponsor`, and the facts that enroll and revoke them.
fn revoked_devices(sponsor: &Member, count: usize) -> (Vec<Member>, Vec<Fact>) {
    let enroll = |n| sponsor.enroll(&format!("{}/{n}", sponsor.key()), Role::Device, "n");
    let devices = (0..count).map(enroll).collect_vec();
    let facts = devices.iter().flat_map(|device| [device.enrollment(), sponsor.revoke(device)]).collect();
    (devices, facts)
}

/// The files of the copy itself. The write-ahead log, the acknowledgement and the marker of the gap lie beside them,
/// and never change their sizes.
fn files_of(disk: &dyn Disk) -> impl Iterator<Item = (String, Vec<u8>)> + use<> {
    tamper::contents(disk).into_iter().filter(|(name, _)| {
        !name.starts_with("home-") && !["acknowledged", "gap-saved", "names-kept"].contains(&&**name)
    })
}

fn file_of(disk: &dyn Disk) -> (String, Vec<u8>) {
    files_of(disk).exactly_one().ok().unwrap()
}

fn size(disk: &dyn Disk) -> u64 {
    files_of(disk).map(|(_, bytes)| bytes.len() as u64).sum()
}

#[test]
fn junk_revocations_push_no_real_ones_out_and_take_only_their_own_room() {
    let [root, ..] = roots();
    let region = root.enroll("region", Role::Admin, "n");
    let [admin, thief] = ["admin", "thief"].map(|name| region.enroll(name, Role::Admin, "n"));
    let [teammate, deep] =
        [(&thief, "teammate"), (&admin, "deep")].map(|(by, name)| by.enroll(name, Role::Admin, "n"));
    let copy = empty();
    let phone = Phone::with_copy(empty(), copy.clone(), &root, Settings::default());
    let ((mut real, early), (late_devices, late)) = (revoked_devices(&admin, 20), revoked_devices(&deep, 20));
    let mut phone = phone.holding(&[&deep.chain[..], &teammate.chain, &early].concat());
    let own_junk = revoked_devices(&thief, 1200).1;
    for (n, own_junk) in own_junk.chunks(60).enumerate() {
        let puppet = thief.enroll(&format!("puppet{n}"), Role::Admin, "n");
        phone = phone.holding(&[&puppet.chain[..], &revoked_devices(&puppet, 30).1, own_junk].concat());
        if n == 20 {
            phone = phone.holding(&[&late[..], &[region.revoke(&teammate)]].concat());
        }
    }
    real.extend(late_devices.into_iter().chain([teammate]));
    let wiped = Phone::with_copy(empty(), tamper::copy_of(&*copy), &root, Settings::default());
    assert!(real.iter().all(|member| wiped.standing(member.key()) == Standing::Revoked));
    phone.tidy();
    let held = phone.arrivals(0, usize::MAX).unwrap().facts;
    let bytes: usize = held.iter().filter_map(Fact::revocation).map(|it| it.bytes().len()).sum();
    assert!(size(&*copy) < bytes as u64 * 11 / 10, "it has more than each revocation once");
}

#[test]
fn maintenance_keeps_what_arrives_while_it_fills_the_copy() {
    let [root, ..] = roots();
    let [admin, thief] = ["admin", "thief"].map(|name| root.enroll(name, Role::Admin, "n"));
    let copy = empty();
    let phone = Phone::with_copy(empty(), copy.clone(), &root, Settings::default());
    let phone = phone.holding(&[admin.enrollment(), thief.enrollment()]);
    let ((real, facts), junk) = (revoked_devices(&admin, 60), revoked_devices(&thief, 1500).1);
    for (facts, junk) in facts.chunks(20).zip(junk.chunks(500)) {
        phone.tidy();
        junk.chunks(20).for_each(|some| drop(phone.add(some)));
        assert!(phone.needs_maintenance(), "a commit has waited for the copy");
        std::thread::scope(|scope| {
            scope.spawn(|| phone.tidy());
            facts.chunks(2).for_each(|pair| drop(phone.add(pair)));
        });
    }
    assert!(survive_a_wipe(&*copy, &real));
    phone.tidy();
    assert!(survive_a_wipe(&*tamper::without_wal(&*copy), &real));
}

#[test]
fn ten_thousand_revocations_fit_and_a_start_reads_none_of_them() {
    let [root, ..] = roots();
    let admins = (0..50).map(|n| root.enroll(&format!("admin{n}"), Role::Admin, "n")).collect_vec();
    let facts = admins
        .iter()
        .flat_map(|admin| [admin.chain.clone(), revoked_devices(admin, 200).1].concat())
        .collect_vec();
    let (store, copy) = (Phone::with(&root, Settings::default()).holding(&facts).disk, FaultyDisk::default());
    let open = |store| Phone::with_copy(store, Arc::new(copy.clone()), &root, Settings::default());
    open(store.clone()).tidy();

    copy.reset_usage();
    let phone = open(store);
    assert!(copy.usage().bytes_read < size(&copy) / 15, "a start read more than the last batch");
    let before = tamper::contents(&copy);
    assert!(phone.maintain().unwrap() && !phone.maintain().unwrap());
    assert!(!phone.needs_maintenance(), "only the checks of the copy and the home are due");
    assert!(tamper::contents(&copy) == before);
    assert_eq!(open(empty()).sound_audit().revoked_keys, 10_000);
}

/// It may have a second sponsor, of which this device has not heard yet.
#[test]
fn the_revocation_of_a_key_that_is_cut_off_already_is_copied_too() {
    let (copy, [root, other, _]) = (empty(), roots());
    let admin = root.enroll("admin", Role::Admin, "n");
    let [stolen, elsewhere] = [&admin, &other].map(|by| by.enroll("stolen", Role::Device, "n"));
    let facts = [&stolen.chain[..], &[root.revoke(&admin), root.revoke(&stolen)]].concat();
    Phone::with_copy(empty(), copy.clone(), &root, settings()).holding(&facts);
    let wiped = Phone::with_copy(empty(), copy, &root, settings()).holding(&elsewhere.chain);
    assert_eq!(wiped.standing(stolen.key()), Standing::Revoked);
}

const HOUR: Duration = Duration::from_secs(60 * 60);

/// As an app does it: only when the device asks for it.
fn maintain_if_asked(phone: &Phone) {
    while phone.needs_maintenance() {
        phone.maintain().unwrap();
    }
}

fn survive_a_wipe(copy: &dyn Disk, devices: &[Member]) -> bool {
    let wiped = Phone::with_copy(empty(), tamper::copy_of(copy), &roots()[0], settings());
    devices.iter().all(|device| wiped.standing(device.key()) == Standing::Revoked)
}

/// A start reads only the last batch, and nothing else reads the copy until it is needed.
#[test]
fn a_flipped_bit_anywhere_in_the_copy_is_mended_after_a_restart_or_within_an_hour() {
    let ([root, ..], copy) = (roots(), empty());
    let (devices, facts) = revoked_devices(&root, 3);
    let phone = Phone::with_copy(Phone::caught_up(&root).disk, copy.clone(), &root, settings());
    let phone = facts.chunks(2).fold(phone, Phone::holding);
    phone.tidy();
    let (name, sound) = file_of(&*copy);
    let mut harmful = 0;
    for (offset, restarts) in (0..sound.len()).cartesian_product([true, false]) {
        let copy = tamper::copy_of(&*copy);
        let phone = Phone::with_copy(tamper::copy_of(&*phone.disk), copy.clone(), &root, settings());
        maintain_if_asked(&phone);
        tamper::flip_bit(&*copy, &name, offset);
        harmful += usize::from(!survive_a_wipe(&*tamper::without_wal(&*copy), &devices));
        let damaged = tamper::contents(&*copy);

        phone.wait(if restarts { Duration::ZERO } else { HOUR });
        let phone = if restarts { phone.restart() } else { phone };
        maintain_if_asked(&phone);
        assert!(tamper::contents(&*copy) != damaged, "the bit at {offset} went unseen");
        assert!(
            survive_a_wipe(&*tamper::without_wal(&*copy), &devices),
            "the bit at {offset} was not mended"
        );
        assert!(phone.status().unwrap().caught_up);
    }
    assert!(harmful > sound.len(), "the fault is too mild to test anything");
}

#[test]
fn the_copy_is_checked_every_hour_and_a_sound_one_is_left_alone() {
    let ([root, ..], copy) = (roots(), FaultyDisk::default());
    // More than is copied in one go.
    let (devices, facts) = revoked_devices(&root, 600);
    let phone = Phone::with_copy(empty(), Arc::new(copy.clone()), &root, Settings::default()).holding(&facts);
    maintain_if_asked(&phone);
    let name = file_of(&copy).0;
    for offset in [100, 50_000, 100_000] {
        let sound = tamper::contents(&copy);
        phone.wait(HOUR);
        maintain_if_asked(&phone);
        assert!(tamper::contents(&copy) == sound);

        tamper::flip_bit(&copy, &name, offset);
        copy.reset_usage();
        phone.wait(HOUR - Duration::from_secs(1));
        maintain_if_asked(&phone);
        assert_eq!(copy.usage().bytes_read, 0);
        phone.wait(Duration::from_secs(1));
        maintain_if_asked(&phone);
        assert!(survive_a_wipe(&copy, &devices));
    }
}

#[test]
fn a_crash_while_the_copy_is_mended_is_made_up_for_after_the_next_start() {
    let ([root, ..], copy) = (roots(), empty());
    let (devices, facts) = revoked_devices(&root, 600);
    let open = |store, copy| Phone::with_copy(store, copy, &root, Settings::default());
    let (most, last) = facts.split_at(facts.len() - 2);
    let phone = open(empty(), copy.clone()).holding(most).holding(last);
    phone.tidy();
    let (name, bytes) = file_of(&*copy);
    // A start does not read the oldest, and the mending comes to it last.
    let oldest = bytes.windows(facts[1].bytes().len()).position(|window| window == facts[1].bytes()).unwrap();
    tamper::flip_bit(&*copy, &name, oldest);
    let survive_a_wipe = |copy: &dyn Disk, devices| survive_a_wipe(&*tamper::without_wal(copy), devices);
    assert!(!survive_a_wipe(&*copy, &devices));
    let copy = FaultyDisk::holding(tamper::contents(&*copy)).recording_crashes();
    maintain_if_asked(&open(tamper::copy_of(&*phone.disk), Arc::new(copy.clone())));
    for crashed in copy.crashes() {
        assert!(survive_a_wipe(&*crashed, &devices[1..]));
        maintain_if_asked(&open(tamper::copy_of(&*phone.disk), crashed.clone()));
        assert!(survive_a_wipe(&*crashed, &devices));
    }
}

/// After a compaction or a wipe, no enrollment is left to show that the key was a device's.
#[test]
fn the_revocation_of_a_cut_off_key_is_copied_again_although_its_enrollment_is_gone() {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let stolen = [admin.enroll("tablet", Role::Device, "n"), admin];
    let facts = [&stolen[0].chain[..], &stolen.each_ref().map(|member| root.revoke(member))].concat();
    for is_wiped in [false, true] {
        let copy = empty();
        let phone = Phone::with_copy(empty(), copy.clone(), &root, settings()).holding(&facts);
        phone.compact(&mut |_, _| {}).unwrap();
        let phone =
            Phone::with_copy(if is_wiped { empty() } else { phone.disk }, copy.clone(), &root, settings());
        let junk = stolen[1].roster("n", 1, &[]);
        // A later compaction must not forget it either.
        let phone = phone.holding(&[stolen[1].enrollment(), junk]);
        assert_eq!(phone.compact(&mut |_, _| {}).unwrap().dropped_facts, 1);
        maintain_if_asked(&phone);
        for copy in spoilt(&tamper::contents(&*copy)) {
            maintain_if_asked(&Phone::with_copy(
                tamper::copy_of(&*phone.disk),
                copy.clone(),
                &root,
                settings(),
            ));
            assert!(survive_a_wipe(&*copy, &stolen), "wiped: {is_wiped}");
        }
    }
}

/// A rewrite looks up every key in the copy, so a peer that could have it tried again and again would pay for none of it.
#[test]
fn beside_a_bad_sector_new_revocations_are_copied_without_trying_the_rewrite_again() {
    let ([root, ..], copy) = (roots(), FaultyDisk::default());
    let (devices, facts) = revoked_devices(&root, 310);
    let (old, new) = facts.split_at(600);
    let disk = FaultyDisk::default();
    let phone = Phone::with_copy(Arc::new(disk.clone()), Arc::new(copy.clone()), &root, Settings::default());
    let phone = phone.holding(old);
    phone.tidy();
    let (segment, offset) = tamper::locate(&disk, &old[301]);
    disk.spoil(&segment, offset);
    phone.release_memory().unwrap();
    // With a byte too many, the file is not as it was left, and is due to be rewritten.
    let name = file_of(&copy).0;
    copy.open(&name).unwrap().write_at(&[0], size(&copy)).unwrap();

    let mut phone = phone.holding(&new[..2]);
    assert!(phone.needs_maintenance());
    while phone.maintain().is_ok_and(|worked| worked) {}
    for (n, news) in new.chunks(2).enumerate().skip(1) {
        copy.reset_usage();
        phone = phone.holding(news);
        drop(phone.needs_maintenance().then(|| phone.maintain()));
        assert!(copy.usage().bytes_read < 1000, "it read {} bytes of the copy", copy.usage().bytes_read);
        assert!(!phone.needs_maintenance());
        assert!(survive_a_wipe(&copy, &devices[..=300 + n]));
    }

    disk.stop_failing();
    phone.wait(Duration::from_secs(60));
    let phone = phone.holding(&root.subkeys(1));
    assert!(phone.needs_maintenance());
    maintain_if_asked(&phone);
    assert!(survive_a_wipe(&copy, &devices));
    let whole = size(&copy);
    copy.restore(files_of(&copy).collect());
    copy.reset_usage();
    phone.restart();
    assert!(copy.usage().bytes_read < whole, "the copy was not rewritten, so a start read all of it");
}

#[test]
fn two_repairs_of_one_old_store_are_not_taken_for_the_same() {
    let fixture = Fixture::new();
    let (copy, store) = (tamper::disk_with(fixture.copy.clone()), tamper::disk_with(fixture.store.clone()));
    let backup = tamper::copy_of(&*store);
    let (segment, offset) = tamper::locate(&*store, &fixture.stolen.enrollment());
    tamper::spoil_byte(&*store, &segment, offset);
    assert!(!fixture.thief_gets_back_in(&fixture.open(store, copy.clone())));

    backup.remove(&segment).unwrap();
    assert!(!fixture.thief_gets_back_in(&fixture.open(backup, copy)));
}

#[test]
fn maintenance_rests_while_the_copy_cannot_be_written() {
    let (root, copy) = (roots()[0].clone(), FaultyDisk::default());
    let facts = root.subkeys(2);
    let phone = Phone::with_copy(empty(), Arc::new(copy.clone()), &root, Settings::default());
    let phone = phone.holding(&facts[..1]);
    copy.list().unwrap().iter().for_each(|name| copy.remove(name).unwrap());
    copy.fail_writes_after(0, std::io::ErrorKind::StorageFull);
    let phone = phone.restart();
    assert!((0..100).any(|_| phone.maintain().is_err()), "the copy does not fail");
    // The first new fact since the start makes the list of unattached revocations due.
    let phone = phone.holding(&facts[1..]);
    let calls = (0..100).take_while(|_| phone.needs_maintenance()).map(|_| phone.maintain()).collect_vec();
    assert!(calls.len() < 100, "it spins");
    assert!(calls.iter().any(Result::is_err), "the copy no longer fails");
}

#[test]
fn one_short_run_mends_damage_in_any_piece_of_the_copy() {
    let fixture = Fixture::new();
    let (store, copy) = (tamper::disk_with(fixture.store.clone()), tamper::disk_with(fixture.copy.clone()));
    for number in 0..100 {
        let lost = roots()[0].enroll(&format!("lost {number}"), Role::Device, "n");
        fixture.open(store.clone(), copy.clone()).holding(&[lost.enrollment(), roots()[0].revoke(&lost)]);
    }
    fixture.open(store.clone(), copy.clone()).tidy();
    let image = tamper::contents(&*copy);
    let (name, bytes) = image.iter().find(|(name, _)| name.starts_with("revocations-")).unwrap();
    let mut in_pieces = settings();
    in_pieces.caps.copy_check_bytes = bytes.len() / 8;

    let [whole, put_off] = [settings(), in_pieces.clone()].map(|settings| {
        let copy = Arc::new(FaultyDisk::holding(image.clone()));
        let phone = Phone::with_copy(tamper::copy_of(&*store), copy.clone(), &fixture.owner, settings);
        phone.ledger().put_off_copy_check();
        copy.reads_during(|| phone.tidy())
    });
    assert!(put_off * 4 < whole, "{put_off} reads, and {whole} for the whole file");

    let runs: [fn(&Phone); 4] = [
        Phone::tidy,
        |phone| {
            let wait = phone.ledger().put_off_copy_check().unwrap();
            phone.tidy();
            phone.wait(wait.min(Duration::from_secs(2)));
            while phone.needs_maintenance() {
                phone.maintain().unwrap();
            }
        },
        |phone| {
            phone.ledger().put_off_copy_check().unwrap();
            phone.ledger().finish_copy_check();
        },
        |phone| {
            phone.ledger().put_off_copy_check().unwrap();
            phone.audit(&mut |_, _| {}).unwrap();
            phone.tidy();
        },
    ];
    for (at, (number, run)) in
        (0..bytes.len()).step_by(bytes.len() / 20).cartesian_product(runs.iter().enumerate())
    {
        let (store, copy) = (tamper::copy_of(&*store), tamper::disk_with(image.clone()));
        tamper::spoil_byte(&*copy, name, at);
        let damaged = tamper::contents(&*copy).remove(name).unwrap();
        run(&Phone::with_copy(store.clone(), copy.clone(), &fixture.owner, in_pieces.clone()));
        assert!(!tamper::contents(&*copy)[name].starts_with(&damaged), "run {number} missed byte {at}");
        let revoked =
            |store| fixture.open(store, tamper::without_wal(&*copy)).trust().unwrap().view().revoked_digest();
        assert_eq!(revoked(empty()), revoked(store));
    }
}
