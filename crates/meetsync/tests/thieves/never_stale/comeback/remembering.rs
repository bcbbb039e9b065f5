//! What the documents say that a device does not forget.

use std::fs;
use std::path::{Path, PathBuf};

use meetsync::fact::Role;
use meetsync::{Device, Platform};
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, is_revoked, open_caught_up, settings};
use tempfile::TempDir;

use super::support::{assert_no_yes, meet, meet_thief};

#[test]
fn a_device_that_is_not_confirmed_has_still_caught_up_after_a_compaction_and_still_doubts() {
    let net = Network::new();
    let (wiped, stolen, dead) = (net.new_device(&net.teams[0][4]), &net.teams[1][0], &net.teams[2][0]);
    meet_thief(&net, &wiped, stolen, &[]);
    give(&wiped, &[net.revoke(&net.root, dead)]);
    assert!(wiped.compact(&mut |_, _| {}).unwrap().dropped_facts > 0);
    let status = wiped.status().unwrap();
    assert!(status.caught_up && !status.confirmed);

    meet_thief(&net, &wiped, stolen, &[]);
    assert_no_yes(&wiped, stolen);
    meet(&net, &wiped, &net.device(&net.root, &[]));
    assert!(wiped.status().unwrap().confirmed);
}

#[test]
fn no_one_file_that_is_lost_emptied_or_overwritten_makes_a_device_forget_a_revocation() {
    let net = Network::new();
    let (owner, sponsor) = (&net.teams[0][4], &net.teams[1][0]);
    let stolen = [Role::Admin, Role::Device, Role::Subkey].map(|role| net.enroll(sponsor, role));
    let platform = |home: &Path| {
        let Platform { disk, second_disk, .. } = Platform::system(&home.join("store")).unwrap();
        Platform { disk, second_disk, ..net.platform() }
    };
    let folder = || {
        let home = TempDir::new().unwrap();
        let device = open_caught_up(platform(home.path()), &net.root, owner.identity(), settings());
        for key in &stolen {
            give(&device, &[&key.chain[..], &[net.revoke(sponsor, key)]].concat());
        }
        home
    };
    let harms: [fn(&Path) -> std::io::Result<()>; 3] = [
        |file| fs::remove_file(file),
        |file| fs::write(file, []),
        |file| fs::write(file, vec![0xa5; fs::metadata(file)?.len() as usize]),
    ];
    let count = files(folder().path()).len();
    assert!(count > 3);
    for (place, harm) in (0..count).flat_map(|place| harms.map(|harm| (place, harm))) {
        let home = folder();
        let file = &files(home.path())[place];
        harm(file).unwrap();
        let device = Device::open(platform(home.path()), owner.identity(), settings()).unwrap();
        while device.maintain().unwrap() {}
        assert!(stolen.iter().all(|key| is_revoked(&device, key)), "{file:?}");
    }
}

/// Those of the store and of the second copy.
fn files(home: &Path) -> Vec<PathBuf> {
    let inside = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let mut files: Vec<_> = inside(home.into()).flat_map(inside).collect();
    files.sort();
    files
}
