//! A second copy that a lab's devices share keeps revocations as their own would, and none of them changes it.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::Folder;
use meetsync::{Device, Error, Platform, Provenance, Standing, provision};
use meetsync_testkit::{Member, roots};
use tempfile::TempDir;

use crate::support::settings;

/// The root has revoked the first of `stolen`, and taken a snapshot.
struct Fixture {
    folder: TempDir,
    stolen: [Member; 2],
}

impl Fixture {
    fn new() -> Self {
        let stolen = ["first", "second"].map(|name| roots()[0].enroll(name, Role::Device, "n"));
        let fixture = Self { folder: TempDir::new().unwrap(), stolen };
        let source = Device::found(fixture.platform("source"), roots()[0].identity(), settings()).unwrap();
        fixture.revoke(&source, 0);
        source.snapshot(&Folder::lock(&fixture.path("snapshot")).unwrap()).unwrap();
        fixture
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn platform(&self, name: &str) -> Platform {
        Platform::system(&self.path(name)).unwrap()
    }

    fn open(&self, name: &str) -> Device {
        let device = Device::open(self.platform(name), roots()[0].identity(), settings()).unwrap();
        while device.maintain().unwrap() {}
        device
    }

    fn revoke(&self, device: &Device, which: usize) {
        device.add_facts(&[roots()[0].revoke(&self.stolen[which]).bytes()]).unwrap();
        while device.maintain().unwrap() {}
    }

    /// Returns the file that is shared.
    fn share(&self) -> Result<PathBuf, Error> {
        let mut platform = self.platform("store");
        let second_disk = platform.second_disk.take().unwrap();
        let snapshot = Arc::new(Folder::read_only(&self.path("snapshot")).unwrap());
        provision(&platform, snapshot, Provenance::ThisMachine, &settings(), &mut |_, _| {}).unwrap();
        let device = Device::open(platform, roots()[0].identity(), settings()).unwrap();
        device
            .share_second_copy(&Folder::read_only(&self.path("source.revocations")).unwrap(), second_disk)?;
        Ok(self.path(&format!("store.revocations/revocations-{:016x}.shared", device.network().short())))
    }

    fn revoked_after_a_wipe(&self) -> [bool; 2] {
        fs::remove_dir_all(self.path("store")).unwrap();
        let device = self.open("store");
        let standing = |member: &Member| device.trust().unwrap().standing(&member.key()).unwrap();
        self.stolen.each_ref().map(|member| standing(member) == Standing::Revoked)
    }
}

#[test]
fn both_parts_outlast_a_wipe_and_the_shared_one_never_changes() {
    let fixture = Fixture::new();
    let shared = fixture.share().unwrap();
    fs::hard_link(&shared, fixture.path("another's")).unwrap();
    let before = fs::read(&shared).unwrap();
    fixture.revoke(&fixture.open("store"), 1);
    assert!(shared.exists(), "a start has written the copy again");
    assert_eq!(fixture.revoked_after_a_wipe(), [true; 2]);
    assert!(!shared.exists(), "a copy that was written again needs no shared part");
    assert_eq!(fixture.revoked_after_a_wipe(), [true; 2]);
    assert_eq!(fs::read(fixture.path("another's")).unwrap(), before);
}

#[test]
fn either_part_is_written_again_if_it_is_lost() {
    for extension in ["shared", ""] {
        let fixture = Fixture::new();
        let shared = fixture.share().unwrap();
        fixture.revoke(&fixture.open("store"), 1);
        fs::remove_file(shared.with_extension(extension)).unwrap();
        drop(fixture.open("store"));
        assert_eq!(fixture.revoked_after_a_wipe(), [true; 2]);
    }
}

#[test]
fn the_copy_of_another_log_is_refused() {
    let fixture = Fixture::new();
    fixture.revoke(&fixture.open("source"), 1);
    assert!(fixture.share().is_err());
}
