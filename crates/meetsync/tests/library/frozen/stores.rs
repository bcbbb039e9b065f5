//! The stores that releases wrote, one folder for each format. None is to be edited or made again once it is released.
//!
//! `cargo test -p meetsync --test library -- --ignored freeze_a_store` writes that of the present `STORE_FORMAT`.

use std::io::{Read, Write};
use std::sync::Arc;

use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use meetsync::fact::{Body, Fact, Guardians, Role};
use meetsync::platform::{Disk, Folder, MemoryDisk};
use meetsync::store::Subtree;
use meetsync::{
    Allowances, Device, DiskError, Error, Platform, Provenance, STORE_FORMAT, Settings, Standing, provision,
};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{Member, key, roots};

use super::path_of;
use crate::support::tamper::{self, Image};
use crate::support::{Phone, settings};

pub const FIRST_FORMAT: u32 = 12;
/// The formats whose index and log are made anew.
pub const CONVERTED: std::ops::Range<u32> = FIRST_FORMAT..14;
/// So many of the story's facts lie in a closed segment.
pub const CLOSED_FACTS: usize = 12;
/// In the order of the forms of their revocations: by a sponsor, from further up, by the key, by guardians, by
/// roots, and in a notice. The last has lost its enrollment to a compaction.
pub const REVOKED: [&str; 7] = ["stolen", "tablet", "retired", "guarded", "root2", "junk", "gone"];

/// The first three facts of the story, and an enrollment that a compaction has dropped from among them.
fn prologue() -> ([Fact; 3], Fact) {
    let [root, ..] = roots();
    let former = root.enroll("former", Role::Admin, "s");
    let gone = former.enroll("gone", Role::Device, "s");
    ([former.enrollment(), root.revoke(&gone), root.revoke(&former)], gone.enrollment())
}

/// The valid facts of every frozen store, and then the one that is pending there with what it waits for.
pub fn story() -> (Vec<Fact>, [Fact; 2]) {
    let [root, other, third] = roots();
    let [admin, stolen] = ["admin", "stolen"].map(|name| root.enroll(name, Role::Admin, "n"));
    let [phone, tablet, retired, courier, late] =
        ["phone", "tablet", "retired", "courier", "late"].map(|name| admin.enroll(name, Role::Device, "n"));
    let guarded =
        root.enroll_guarded("guarded", Role::Admin, "s", Guardians::new([admin.key(), phone.key()], 2));
    let [junk, twice] = ["junk", "twice"].map(|name| stolen.enroll(name, Role::Device, "n"));
    let mut facts = [&admin, &stolen, &phone, &tablet, &retired, &guarded, &junk, &twice]
        .map(Member::enrollment)
        .to_vec();
    facts.splice(..0, prologue().0);
    facts.extend([&phone, &tablet, &junk].iter().flat_map(|device| device.subkeys(2)));
    facts.extend([
        other.enroll("twice", Role::Device, "n").enrollment(),
        admin.roster("n", 1, &[&phone, &tablet]),
        stolen.roster("n", 2, &[&junk]),
        root.revoke(&stolen),
        root.revoke(&tablet),
        retired.revoke(&retired),
        admin.revoke_with(&guarded, &[&phone]),
        root.revoke_with(&third, &[&other]),
        root.notice(&root.revoke(&junk)),
        phone.sign(Body::Unknown { kind: 200, bytes: vec![7; 20] }),
        tablet.sign(Body::Unknown { kind: 200, bytes: vec![7; 20] }),
    ]);
    (facts, [courier.notice(&admin.revoke(&late)), courier.enrollment()])
}

/// A device has room for one subkey. Its second is excess.
fn tight() -> Settings {
    Settings { allowances: Allowances { device_bytes: 700, ..Allowances::default() }, ..settings() }
}

/// Has several runs, a closed segment, facts that no run covers, a pending one, excess, a compaction, a second copy,
/// and a write-ahead log.
#[test]
#[ignore = "writes the fixture of a new format, once"]
fn freeze_a_store_of_this_format() {
    let ((facts, [pending, _]), copy) = (story(), Arc::new(MemoryDisk::default()));
    let root = &roots()[0];
    let mut phone =
        Phone::with_copy(Phone::caught_up(root).disk, copy.clone(), root, tight()).pending(&pending);
    let (kept, dropped) = prologue();
    phone = phone.holding(&kept).holding(&[dropped]);
    phone.compact(&mut |_, _| {}).unwrap();
    for (n, batch) in facts.chunks(6).enumerate() {
        phone.tidy();
        if n * 6 == CLOSED_FACTS {
            phone.snapshot(&MemoryDisk::default()).unwrap();
        }
        phone = phone.holding(batch);
    }
    freeze("store", &*phone.disk);
    freeze("second-copy", &*copy);
}

pub fn freeze(name: &str, disk: &dyn Disk) {
    let folder = path_of(&format!("{name}-{STORE_FORMAT}"));
    _ = std::fs::remove_dir_all(&folder);
    std::fs::create_dir(&folder).unwrap();
    for (name, bytes) in tamper::contents(disk).into_iter().filter(|(name, _)| name != "reserve") {
        // Most of a write-ahead log is zeros.
        if is_wal(&name) {
            let file = std::fs::File::create(folder.join(name + ".gz")).unwrap();
            GzEncoder::new(file, Default::default()).write_all(&bytes).unwrap();
        } else {
            std::fs::write(folder.join(name), bytes).unwrap();
        }
    }
}

pub fn image_in(folder: &str) -> Image {
    let unzip = |(name, bytes): (String, Vec<u8>)| {
        let Some(name) = name.strip_suffix(".gz") else { return (name, bytes) };
        let mut unzipped = Vec::new();
        GzDecoder::new(&bytes[..]).read_to_end(&mut unzipped).unwrap();
        (name.to_owned(), unzipped)
    };
    let folder = Folder::read_only(&path_of(folder)).expect("every format has a fixture");
    tamper::contents(&folder).into_iter().map(unzip).collect()
}

pub fn frozen(format: u32) -> Image {
    image_in(&format!("store-{format}"))
}

fn is_wal(name: &str) -> bool {
    name.starts_with("home-")
}

pub fn frozen_copy(format: u32) -> Arc<dyn Disk> {
    tamper::disk_with(image_in(&format!("second-copy-{format}")))
}

fn cost_of_all(phone: &Phone) -> u64 {
    phone.trust().unwrap().view().cost_of_subtree(&Subtree::default()).unwrap()
}

/// Without maintenance, so that a repair cannot stand in for reading it.
#[test]
fn the_store_of_every_format_opens() {
    let ((facts, [pending, awaited]), root) = (story(), &roots()[0]);
    let today = Phone::with(root, tight()).holding(&facts).pending(&pending);
    assert!(cost_of_all(&today) < cost_of_all(&Phone::of(root).holding(&facts)), "the story has no excess");
    for format in FIRST_FORMAT..=STORE_FORMAT {
        let phone =
            Phone::with_copy(tamper::disk_with(frozen(format)), frozen_copy(format), root, settings());
        let status = phone.status().unwrap();
        assert!(status.caught_up && status.confirmed);
        assert_eq!((phone.sound_audit(), cost_of_all(&phone)), (today.sound_audit(), cost_of_all(&today)));
        assert_eq!(phone.arrivals(0, usize::MAX).unwrap().facts, facts);
        assert_eq!(["phone", "twice"].map(|name| phone.standing(key(name))), [Standing::Trusted; 2]);
        assert_eq!(REVOKED.map(|name| phone.standing(key(name))), [Standing::Revoked; 7]);
        let phone = phone.holding(std::slice::from_ref(&awaited)).restart();
        assert_eq!(phone.standing(key("late")), Standing::Revoked);
        assert!(phone.status().unwrap().caught_up);
    }
}

#[test]
fn the_second_copy_of_every_format_restores_a_wiped_store() {
    for format in FIRST_FORMAT..=STORE_FORMAT {
        let open = |store, copy| Phone::with_copy(store, copy, &roots()[0], settings());
        let made_anew: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        open(tamper::disk_with(frozen(format)), made_anew.clone()).tidy();
        for copy in [frozen_copy(format), made_anew] {
            let wiped = open(Arc::new(MemoryDisk::default()), copy);
            assert_eq!(REVOKED.map(|name| wiped.standing(key(name))), [Standing::Revoked; 7]);
        }
    }
    let copy = frozen_copy(STORE_FORMAT);
    Phone::with_copy(tamper::disk_with(frozen(STORE_FORMAT)), copy.clone(), &roots()[0], settings()).tidy();
    let [before, after] =
        [frozen_copy(STORE_FORMAT), copy].map(|it| tamper::contents(&*tamper::without_wal(&*it)));
    assert!(before.iter().all(|(name, bytes)| after[name].starts_with(bytes)), "it was taken for damaged");
}

/// An earlier release left some revocations out of its copy. Here it has left out all.
#[test]
fn the_start_that_converts_a_store_fills_its_second_copy() {
    for format in FIRST_FORMAT..STORE_FORMAT {
        let copy: Arc<dyn Disk> = Arc::new(MemoryDisk::default());
        let open = |store| Phone::with_copy(store, copy.clone(), &roots()[0], settings());
        drop(open(tamper::disk_with(frozen(format))));
        let wiped = open(Arc::new(MemoryDisk::default()));
        assert_eq!(REVOKED.map(|name| wiped.standing(key(name))), [Standing::Revoked; 7]);
    }
}

/// The newest fixture, with another format in its manifest, and other bytes after the header.
fn relabelled(format: u32) -> Image {
    let mut image = frozen(STORE_FORMAT);
    let manifest = image.get_mut("manifest").unwrap();
    manifest.truncate(manifest.len() - 4);
    manifest[0] = format as u8;
    manifest.extend([0xff; 9]);
    manifest.extend(crc32fast::hash(&[&[0; 8], &manifest[..]].concat()).to_le_bytes());
    image
}

#[test]
fn the_store_of_a_later_release_is_refused_and_left_alone() {
    let (later, disk) = (STORE_FORMAT + 1, tamper::disk_with(relabelled(STORE_FORMAT + 1)));
    let opened = Device::open(Platform::on(disk.clone()), roots()[0].identity(), settings());
    assert!(matches!(opened, Err(Error::Disk(DiskError::FormatTooNew(format))) if format == later));
    assert!(tamper::contents(&*disk) == relabelled(later));
}

#[test]
fn an_old_store_with_a_damaged_fact_is_repaired_and_has_not_caught_up() {
    let (facts, disk) = (story().0, tamper::disk_with(frozen(FIRST_FORMAT)));
    let (segment, offset) = tamper::locate(&*disk, &facts[11]);
    tamper::spoil_byte(&*disk, &segment, offset);
    let phone = Phone::on(disk, &roots()[0], settings());
    assert!(matches!(phone.audit(&mut |_, _| {}), Err(Error::Disk(DiskError::Damaged(_)))));
    phone.tidy();
    let status = phone.status().unwrap();
    assert_eq!((status.caught_up, status.facts), (false, facts.len() as u64));
}

/// A snapshot is a store's closed files and a charter.
pub fn old_snapshot() -> Image {
    let mut image = frozen(FIRST_FORMAT);
    image.insert("charter".into(), stamped(roots()[0].charter.bytes()));
    image
}

pub fn stamped(bytes: &[u8]) -> Vec<u8> {
    [bytes, &crc32fast::hash(&[&[0; 8], bytes].concat()).to_le_bytes()].concat()
}

#[test]
fn the_facts_of_an_old_snapshot_can_be_taken() {
    let image = old_snapshot();
    let platform = Platform::on(Arc::new(MemoryDisk::default()));
    provision(&platform, tamper::disk_with(image), Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
    assert_eq!(
        Phone::on(platform.disk, &roots()[0], settings()).sound_audit().facts,
        1 + CLOSED_FACTS as u64
    );
}

/// An index of format 14 has no entries by kind. They must be there from the first start, and once only after a flush.
#[test]
fn the_facts_of_every_format_are_found_by_their_kind() {
    let root = &roots()[0];
    let admin = root.enroll("admin", Role::Admin, "n");
    let signers = ["phone", "tablet"].map(|name| [root.key(), admin.key(), key(name)].into_iter().collect());
    for format in FIRST_FORMAT..=STORE_FORMAT {
        let mut phone = Phone::on(tamper::disk_with(frozen(format)), root, settings());
        for _ in 0..3 {
            let view = phone.trust().unwrap().view().clone();
            let found = |signer: &Subtree| view.facts_of_kind(signer, 200).unwrap().count();
            assert_eq!(signers.each_ref().map(found), [1, 1], "format {format}");
            drop(view);
            phone.ledger().store().release_memory().unwrap();
            phone = phone.restart();
        }
    }
}

#[test]
fn the_store_of_every_format_has_the_same_revoked_keys_and_unattached_revocations_as_with_a_new_index() {
    for format in FIRST_FORMAT..=STORE_FORMAT {
        let [migrated, rebuilt] = [false, true].map(|has_lost_index| {
            let disk = tamper::disk_with(frozen(format));
            if has_lost_index {
                tamper::remove_index(&*disk);
            }
            let phone = Phone::on(disk, &roots()[0], settings());
            phone.tidy();
            let unattached = phone.ledger().unattached_to_carry(usize::MAX).unwrap();
            let mut unattached: Vec<_> = unattached.iter().map(|fact| fact.revoked_key()).collect();
            unattached.sort();
            (phone.trust().unwrap().view().revoked_digest(), unattached)
        });
        assert!(!migrated.1.is_empty() && migrated == rebuilt, "format {format}");
    }
}
