//! A file is harmed after every kill, on disks that are often full. Only limit C may then cost a revocation.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use fastrand::Rng;
use meetsync::fact::Key;
use meetsync_testkit::disk::Image;

use super::*;

/// More than a record has on either side of its signature's start.
const RECORD_BYTES: usize = 200;
const KILLS: usize = 16;
const AT_A_TIME: usize = 45;

/// Harms one file that can hold a revocation or says where the log ends. Returns the bytes that were hit, if it is left.
fn harm(scene: &Scene, earlier: &[Image; 2], rng: &mut Rng) -> (usize, String, Range<usize>) {
    let kinds = ["facts-", "head", "revocations-", "home-"];
    let files = (0..2).flat_map(|at| scene.disks[at].list().unwrap().into_iter().map(move |name| (at, name)));
    let files = BTreeSet::from_iter(files.filter(|(_, name)| kinds.iter().any(|it| name.starts_with(it))));
    let (folder, name) = rng.choice(files).unwrap();
    let (disk, kind) =
        (&scene.disks[folder], rng.choice(["lost", "old", "flipped", "zeroed", "cut"]).unwrap());
    let used = disk.image()[&name].iter().rposition(|byte| *byte != 0).unwrap_or(0);
    let at = rng.usize(..=used);
    match (kind, earlier[folder].get(&name)) {
        ("old", Some(old)) => disk.corrupt(&name, |bytes| bytes.clone_from(old)),
        ("flipped", _) => {
            disk.corrupt(&name, |bytes| bytes.iter_mut().skip(at).take(1).for_each(|it| *it ^= 1))
        }
        ("zeroed", _) => disk
            .corrupt(&name, |bytes| bytes.iter_mut().skip(at / 512 * 512).take(512).for_each(|it| *it = 0)),
        ("cut", _) => disk.corrupt(&name, |bytes| bytes.truncate(at)),
        _ => disk.remove(&name).unwrap(),
    }
    let hit = match kind {
        "flipped" | "cut" => at..at + 1,
        "zeroed" => at / 512 * 512..at / 512 * 512 + 512,
        _ => 0..0,
    };
    (folder, name, hit)
}

/// The folder, file and offset of each signature of `revocations`, with the revoked key.
fn copies(scene: &Scene, revocations: &[Fact]) -> Vec<(usize, String, usize, Key)> {
    let start = |bytes: &[u8]| usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
    let (mut by_start, mut found) = (vec![Vec::new(); 1 << 16], Vec::new());
    for fact in revocations {
        let signature = &fact.bytes()[fact.bytes().len() - 64..];
        by_start[start(signature)].push((signature, fact.revoked_key().unwrap()));
    }
    for (folder, disk) in scene.disks.iter().enumerate() {
        for (name, bytes) in disk.image() {
            for (at, window) in bytes.windows(64).enumerate() {
                let here = by_start[start(window)].iter().filter(|(signature, _)| *signature == window);
                here.for_each(|(_, key)| found.push((folder, name.clone(), at, *key)));
            }
        }
    }
    found
}

/// Returns how many keys get a yes from witnesses that have not heard, although their revocations were acknowledged.
/// It fails unless each of those has had no sound copy at some time.
fn run(seed: u64, has_room_to_mend: bool) -> usize {
    let (mut scene, mut rng) = (Scene::new(), Rng::with_seed(seed));
    (scene.settings.caps.wal_bytes, scene.settings.caps.name_bytes) = (256 << 10, 64 << 10);
    let (history, revocations) = scene.junk(&scene.net.root, Role::Device, KILLS * AT_A_TIME);
    let mut tablet = Some(scene.full_tablet(&history));
    let (mut acknowledged, mut pasts) = (Vec::new(), Vec::new());
    let (mut spoilt, mut destroyed) = (HashSet::new(), BTreeSet::new());
    for some in revocations.chunks(AT_A_TIME) {
        if let Some(tablet) = tablet.take() {
            acknowledged.extend_from_slice(if tablet.add_facts(some).is_ok() { some } else { &[] });
            while let Ok(true) = tablet.maintain() {}
        }
        pasts.push(scene.disks.each_ref().map(FaultyDisk::image));
        let (folder, name, hit) = harm(&scene, &pasts[rng.usize(..pasts.len())], &mut rng);
        let mut kept = HashSet::new();
        for copy in copies(&scene, &acknowledged) {
            let is_near =
                !hit.is_empty() && hit.start < copy.2 + RECORD_BYTES && copy.2 < hit.end + RECORD_BYTES;
            if (copy.0, &copy.1) == (folder, &name) && is_near {
                spoilt.insert(copy);
            } else if !spoilt.contains(&copy) {
                kept.insert(copy.3);
            }
        }
        destroyed.extend(acknowledged.iter().filter_map(Fact::revoked_key).filter(|key| !kept.contains(key)));

        scene.disks.iter().for_each(FaultyDisk::make_room);
        if has_room_to_mend {
            maintain(&scene.start_on(scene.own_disks()));
        }
        if rng.usize(..3) > 0 {
            _ = scene.disks[0].remove("reserve");
            scene.disks.iter().for_each(|disk| disk.leave_free(0));
        }
        let identity = scene.net.teams[21][4].identity();
        tablet = Device::open(scene.platform(scene.own_disks()), identity, scene.settings.clone()).ok();
    }
    drop(tablet);
    scene.disks.iter().for_each(FaultyDisk::make_room);
    let tablet = scene.start_on(scene.own_disks());
    let answers = scene.comes_to_trust(&tablet, &history, &scene.net.teams[5][3]);
    assert!(answers || !has_room_to_mend, "seed {seed} never answers again");
    let keys = acknowledged.iter().filter_map(Fact::revoked_key);
    let trusted = BTreeSet::from_iter(keys.filter(|key| matches!(tablet.is_trusted(key), Ok(true))));
    assert!(trusted.is_subset(&destroyed), "seed {seed} has forgotten a revocation that always had a copy");
    trusted.len()
}

#[test]
fn a_yes_takes_the_loss_of_every_copy() {
    for seed in 0..3 {
        run(seed, false);
    }
}

#[test]
fn with_room_to_mend_each_harm_none_is_forgotten() {
    assert_eq!([1, 2].map(|seed| run(seed, true)), [0, 0]);
}
