//! The stores that earlier releases wrote, one folder for each format. None is ever to be edited or made again.
//!
//! After raising `STORE_FORMAT`, add the new one with `cargo test -p meetsync --test library -- --ignored freeze`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use meetsync::device::{Provenance, provision};
use meetsync::fact::{Body, Fact, Role};
use meetsync::platform::{Disk, Folder, MemoryDisk};
use meetsync::trust::Standing;
use meetsync::{Device, Error, Platform, STORE_FORMAT};

use crate::support::tamper::{self, Image};
use crate::support::{CrashingDisk, Member, Phone, key, roots, settings};

const FIRST_FORMAT: u32 = 9;

/// The valid facts of every frozen store, and then the one that is pending there with what it waits for.
fn story() -> (Vec<Fact>, [Fact; 2]) {
    let [root, other, _] = roots();
    let [admin, stolen] = ["admin", "stolen"].map(|name| root.enroll(name, Role::Admin, "n"));
    let [phone, tablet, late] = ["phone", "tablet", "late"].map(|name| admin.enroll(name, Role::Device, "n"));
    let [junk, twice] = ["junk", "twice"].map(|name| stolen.enroll(name, Role::Device, "n"));
    let mut facts = [&admin, &stolen, &phone, &tablet, &junk, &twice].map(Member::enrollment).to_vec();
    facts.extend([&phone, &tablet, &junk].iter().flat_map(|device| device.subkeys(2)));
    facts.extend([
        other.enroll("twice", Role::Device, "n").enrollment(),
        admin.roster("n", 1, &[&phone, &tablet]),
        stolen.roster("n", 2, &[&junk]),
        phone.sign(Body::Unknown { kind: 200, bytes: vec![7; 20] }),
        stolen.revoke(&junk),
        root.revoke(&stolen),
        admin.revoke(&tablet),
    ]);
    (facts, [admin.revoke(&late), late.enrollment()])
}

/// Has several runs, a closed segment, and facts that no run covers.
#[test]
#[ignore = "writes the fixture of a new format, once"]
fn freeze_a_store_of_this_format() {
    let (facts, [pending, _]) = story();
    let mut phone = Phone::caught_up(&roots()[0]);
    phone.add(&[pending]);
    for (n, batch) in facts.chunks(6).enumerate() {
        phone.tidy();
        if n == 2 {
            phone.snapshot(&MemoryDisk::default()).unwrap();
        }
        phone = phone.holding(batch);
    }
    let folder = folder_of(STORE_FORMAT);
    std::fs::create_dir(&folder).unwrap();
    for (name, bytes) in tamper::contents(&*phone.disk).into_iter().filter(|(name, _)| name != "reserve") {
        std::fs::write(folder.join(name), bytes).unwrap();
    }
}

fn folder_of(format: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/library/frozen/store-{format}"))
}

fn frozen(format: u32) -> Image {
    tamper::contents(&Folder::read_only(&folder_of(format)).expect("every format has a fixture"))
}

/// Without maintenance, so that a repair cannot stand in for the conversion.
fn assert_opens_whole(disk: Arc<dyn Disk>) {
    let (facts, [pending, awaited]) = story();
    let phone = Phone::on(disk, &roots()[0], settings());
    let (status, audit) = (phone.status().unwrap(), phone.sound_audit());
    assert!(status.caught_up && status.confirmed);
    assert_eq!(audit, Phone::of(&roots()[0]).holding(&facts).pending(&pending).sound_audit());
    assert_eq!(phone.arrivals(0, usize::MAX).unwrap().facts, facts);
    let standings = ["phone", "twice", "tablet", "stolen"].map(|name| phone.standing(key(name)));
    assert_eq!(standings, [Standing::Trusted, Standing::Trusted, Standing::Revoked, Standing::Revoked]);
    let phone = phone.holding(&[awaited]).restart();
    assert_eq!(phone.standing(key("late")), Standing::Revoked);
    assert!(phone.status().unwrap().caught_up);
}

#[test]
fn the_store_of_every_format_opens() {
    (FIRST_FORMAT..=STORE_FORMAT).for_each(|format| assert_opens_whole(tamper::disk_with(frozen(format))));
}

#[test]
fn a_crash_at_any_point_of_a_conversion_loses_nothing() {
    for format in FIRST_FORMAT..STORE_FORMAT {
        let (before, disk) = (frozen(format), CrashingDisk::holding(frozen(format)));
        Phone::on(Arc::new(disk.clone()), &roots()[0], settings());
        let after = tamper::contents(&disk);
        assert_eq!(u32::from(after["manifest"][0]), STORE_FORMAT);
        for (name, bytes) in &before {
            assert!(!name.starts_with("index-") || !after.contains_key(name), "{name} was kept");
            assert!(!name.starts_with("facts-") || after[name] == *bytes, "{name} was changed");
        }
        disk.crashes().into_iter().for_each(assert_opens_whole);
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
    assert!(matches!(opened, Err(Error::StoreTooNew(format)) if format == later));
    assert!(tamper::contents(&*disk) == relabelled(later));
}

#[test]
fn an_old_store_with_a_damaged_fact_is_repaired_and_has_not_caught_up() {
    let (facts, disk) = (story().0, tamper::disk_with(frozen(FIRST_FORMAT)));
    let (segment, offset) = tamper::locate(&*disk, &facts[6]);
    tamper::flip_bit(&*disk, &segment, offset);
    let phone = Phone::on(disk, &roots()[0], settings());
    phone.tidy();
    let status = phone.status().unwrap();
    assert_eq!((status.caught_up, status.facts), (false, facts.len() as u64));
}

/// A snapshot is a store's closed files and a charter, and the first 12 facts of each fixture are closed.
#[test]
fn the_facts_of_an_old_snapshot_can_be_taken() {
    let (mut image, charter) = (frozen(FIRST_FORMAT), roots()[0].charter.clone());
    let checksum = crc32fast::hash(&[&[0; 8], charter.bytes()].concat());
    image.insert("charter".into(), [charter.bytes(), &checksum.to_le_bytes()].concat());
    let platform = Platform::on(Arc::new(MemoryDisk::default()));
    provision(&platform, tamper::disk_with(image), Provenance::Outside, &settings(), &mut |_, _| {}).unwrap();
    assert_eq!(Phone::on(platform.disk, &roots()[0], settings()).sound_audit().facts, 1 + 12);
}
