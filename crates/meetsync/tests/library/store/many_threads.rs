//! The power is cut while carriers, an operator, maintenance, snapshots and compactions all work on one device. Whichever
//! one file is then harmed, no key is trusted again whose revocation was acknowledged or listed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use fastrand::Rng;
use meetsync::fact::{Fact, Key, Role};
use meetsync::platform::{Disk, File, MemoryDisk};
use meetsync::{Caps, Device, Intake, Platform, Settings};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::{DiskFault, Image};
use meetsync_testkit::link::sessions;
use meetsync_testkit::network::{count_held, give, maintain, open_caught_up};
use meetsync_testkit::{FaultyDisk, Member, roots};
use parking_lot::{Mutex, RwLock};

const MOST_CUTS: usize = 100;

/// Each has a few groups of facts.
type Deliveries = Vec<Vec<Vec<Fact>>>;
/// With the milliseconds between its runs.
type Job = (u64, fn(&Device));

/// A disk, or a file on it, whose syncs take a while. All that share the lock can be stopped at one moment.
#[derive(Clone)]
struct Slow<T>(T, Arc<RwLock<()>>);

impl<T> Slow<T> {
    fn sync_by(&self, sync: impl FnOnce(&T) -> io::Result<()>) -> io::Result<()> {
        thread::sleep(Duration::from_micros(fastrand::u64(..1000)));
        let _powered = self.1.read();
        sync(&self.0)
    }
}

impl Disk for Slow<FaultyDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Slow(self.0.open(name)?, self.1.clone())))
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Slow(self.0.create(name)?, self.1.clone())))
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
        self.sync_by(Disk::sync_names)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for Slow<Arc<dyn File>> {
    fn birthmark(&self) -> io::Result<Option<Vec<u8>>> {
        self.0.birthmark()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_by(|file| file.sync())
    }
}

/// What a power cut would leave, and what the device had told anyone by then.
struct Cut {
    images: [Image; 2],
    acknowledged: Vec<Fact>,
    listed: Vec<Key>,
    /// Neither a new manifest nor the old one could be written. The repair that follows may have the device catch up.
    has_halted: bool,
}

#[derive(Clone, Copy, Debug)]
enum Trouble {
    None,
    /// On the store's disk, or the second.
    Errors(usize),
    FullDisks,
    Repairs,
}

fn settings() -> Settings {
    let caps =
        Caps { wal_bytes: 128 << 10, name_bytes: 128 << 10, stored_filter_bytes: 32, ..Caps::default() };
    Settings {
        flush_after_facts: 25,
        verify_threads: 2,
        disk_reserve_bytes: 8192,
        caps,
        ..Settings::default()
    }
}

/// Some have revocations alone, some other facts alone, and some both.
fn deliveries(root: &Member, team: usize) -> Deliveries {
    let scope = format!("n/t{team}");
    let admin = root.enroll(&scope, Role::Admin, &scope);
    let mut all = vec![vec![vec![admin.enrollment()]]];
    for version in 1..8 {
        let [a, b] =
            ["a", "b"].map(|name| admin.enroll(&format!("{scope}{name}{version}"), Role::Device, &scope));
        all.push(vec![vec![a.enrollment()], a.subkeys(2), vec![admin.roster(&scope, version, &[&a])]]);
        all.push(vec![vec![admin.revoke(&a)], vec![b.enrollment()]]);
        all.push(vec![vec![admin.revoke(&b)]]);
    }
    all
}

fn durable_image(disk: &FaultyDisk) -> Image {
    let disk = disk.durable();
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(&mut bytes, 0).unwrap();
        (name, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

fn cuts_under_load(root: &Member, teams: &[Deliveries], rng: &mut Rng, trouble: Trouble) -> Vec<Cut> {
    let power = Arc::new(RwLock::new(()));
    let disks = [(); 2].map(|()| FaultyDisk::new(rng.fork()).with_birthmarks());
    let [disk, second] = disks.clone().map(|disk| Arc::new(Slow(disk, power.clone())));
    let platform = Platform { second_disk: Some(second), ..Platform::on(disk) };
    let device = &Device::found(platform, root.identity(), settings()).unwrap();
    maintain(device);
    let keys: Vec<Key> = teams.iter().flatten().flatten().flatten().filter_map(Fact::revoked_key).collect();
    let (acknowledged, busy) = (&Mutex::new(Vec::new()), &AtomicUsize::new(2 * teams.len()));
    let (store, mut cuts) = (device.ledger().store(), Vec::new());
    thread::scope(|scope| {
        // Two bring the same facts, so that one finds them held.
        for (number, team) in teams.iter().chain(teams).enumerate() {
            let is_taken = move |groups: &[Vec<Fact>]| match number {
                0 => device
                    .add_facts(&groups.concat())
                    .is_ok_and(|all| all.iter().all(|it| matches!(it, Intake::Stored | Intake::AlreadyHeld))),
                _ => device
                    .ledger()
                    .deliver(groups, || ())
                    .is_ok_and(|all| all.iter().all(|it| it.obstacle.is_none())),
            };
            scope.spawn(move || {
                for groups in team {
                    while !is_taken(groups) {
                        thread::sleep(Duration::from_millis(2));
                    }
                    acknowledged.lock().extend(groups.concat());
                    thread::sleep(Duration::from_millis(fastrand::u64(..20)));
                }
                busy.fetch_sub(1, Relaxed);
            });
        }
        let jobs: [Job; 5] = [
            (1, |device| drop(device.maintain())),
            (1, |device| drop(device.maintain())),
            (10, |device| device.ledger().check_second_copy_soon()),
            (50, |device| drop(device.snapshot(&MemoryDisk::default()))),
            (100, |device| drop(device.compact(&mut |_, _| ()))),
        ];
        for (pause, job) in jobs {
            scope.spawn(move || {
                while busy.load(Relaxed) > 0 {
                    thread::sleep(Duration::from_millis(pause));
                    job(device);
                }
            });
        }
        while busy.load(Relaxed) > 0 {
            thread::sleep(Duration::from_millis(rng.u64(..10)));
            let acknowledged = acknowledged.lock().clone();
            let trust = device.trust().ok();
            let is_listed = |key: &Key| trust.as_ref().is_some_and(|it| it.is_revoked(key).unwrap_or(false));
            let off = power.write();
            let images = disks.each_ref().map(durable_image);
            drop(off);
            let has_halted = store.view().is_err() || !store.is_confirmed();
            let listed = keys.iter().copied().filter(is_listed).collect();
            cuts.push(Cut { images, acknowledged, listed, has_halted });
            match (trouble, rng.u8(..24)) {
                (Trouble::Errors(side), 0..4) => disks[side].fail_after(0, DiskFault::Error),
                (Trouble::FullDisks, 0..4) => {
                    disks.iter().for_each(|disk| disk.leave_free(rng.u64(..3) * 5000))
                }
                (Trouble::FullDisks, 4..12) => disks.iter().for_each(FaultyDisk::make_room),
                (Trouble::Repairs, 0) if cuts.len() < MOST_CUTS => {
                    let table = disks[0].list().unwrap().into_iter().find(|it| it.starts_with("index"));
                    table.iter().for_each(|name| disks[0].corrupt(name, |bytes| bytes.fill(0)));
                }
                _ => {}
            }
            if cuts.len() > MOST_CUTS {
                cuts.remove(rng.usize(..MOST_CUTS));
            }
        }
    });
    disks.iter().for_each(FaultyDisk::stop_failing);
    mend(device);
    if cuts.iter().any(|cut| cut.has_halted) && !matches!(trouble, Trouble::Repairs) {
        let cause = store.repaired();
        assert!(
            cause.as_ref().is_some_and(|it| it.ends_with("could not be undone")),
            "{trouble:?}, {cause:?}"
        );
    }
    assert_eq!(device.audit(&mut |_, _| ()).unwrap().disagreements, [""; 0]);
    assert!(keys.iter().all(|key| device.trust().unwrap().is_revoked(key).unwrap()));
    cuts
}

/// The call that finds damage fails.
fn mend(device: &Device) {
    for _ in 0..3 {
        _ = device.audit(&mut |_, _| ());
        while let Ok(true) = device.maintain() {}
    }
}

fn restart(root: &Member, images: [Image; 2]) -> Device {
    let [disk, second] = images.map(|image| Arc::new(FaultyDisk::holding(image)));
    let platform = Platform { second_disk: Some(second), ..Platform::on(disk) };
    Device::open(platform, root.identity(), Settings { verify_threads: 1, ..settings() }).unwrap()
}

fn teams(root: &Member) -> Vec<Deliveries> {
    (0..5).map(|team| deliveries(root, team)).collect()
}

#[test]
fn nothing_that_was_told_is_lost_to_a_power_cut_and_one_file() {
    let ([root, ..], mut rng) = (roots(), Rng::with_seed(0));
    for trouble in [Trouble::None, Trouble::Errors(0), Trouble::Errors(1), Trouble::FullDisks] {
        let cuts = cuts_under_load(&root, &teams(&root), &mut rng, trouble);
        for (number, Cut { images, acknowledged, listed, has_halted }) in cuts.iter().enumerate() {
            let device = restart(&root, images.clone());
            maintain(&device);
            // A compaction drops the subkeys of revoked devices.
            let is_lasting = |it: &&Fact| it.as_enrollment().is_none_or(|it| it.role != Role::Subkey);
            let lasting = Vec::from_iter(acknowledged.iter().filter(is_lasting).cloned());
            assert_eq!(count_held(&device, &lasting), lasting.len(), "{trouble:?}");
            assert!(device.status().unwrap().confirmed || *has_halted, "{trouble:?}");
            assert_eq!(device.audit(&mut |_, _| ()).unwrap().disagreements, [""; 0], "{trouble:?}");

            let log = images[0].keys().rfind(|name| name.starts_with("facts")).unwrap();
            let side = rng.usize(..2);
            for (side, name) in [(0, log), (side, rng.choice(images[side].keys()).unwrap())] {
                let mut images = images.clone();
                match (rng.u8(..3), cuts[rng.usize(..=number)].images[side].get(name)) {
                    (0, Some(old)) => _ = images[side].insert(name.clone(), old.clone()),
                    (1, _) => {
                        images[side].get_mut(name).unwrap().iter_mut().rev().take(600).for_each(|it| *it = 0)
                    }
                    _ => _ = images[side].remove(name),
                }
                let device = restart(&root, images);
                mend(&device);
                let trust = device.trust().unwrap();
                let mut told = acknowledged.iter().filter_map(Fact::revoked_key).chain(listed.clone());
                assert!(told.all(|key| trust.is_revoked(&key).unwrap()), "{trouble:?}, {name}");
            }
        }
    }
}

#[test]
fn repairs_in_their_midst_hold_up_nobody_for_good_and_lose_no_revocation() {
    let [root, ..] = roots();
    cuts_under_load(&root, &teams(&root), &mut Rng::with_seed(0), Trouble::Repairs);
}

/// The end of a compaction fails the meetings that are under way, whose revocations then go to the write-ahead log.
#[test]
fn a_compaction_beside_meetings_fails_no_question() {
    let ([root, witness, _], power) = (roots(), Arc::new(RwLock::new(())));
    let [own, second] = [(); 2].map(|()| Arc::new(Slow(FaultyDisk::default(), power.clone())));
    let platform = Platform { second_disk: Some(second), ..Platform::on(own) };
    let device = Device::found(platform, root.identity(), Settings::default()).unwrap();
    let platform = Platform::on(Arc::<MemoryDisk>::default());
    let peer = open_caught_up(platform, &root, witness.identity(), Settings::default());
    for round in 0..20 {
        let keys = Vec::from_iter((0..5).map(|n| root.enroll(&format!("{round}/{n}"), Role::Device, "n")));
        let enrollments = Vec::from_iter(keys.iter().map(Member::enrollment));
        // The subkey gives the compaction something to drop.
        give(&device, &[&enrollments[..], &keys[0].subkeys(1)].concat());
        give(&device, &[root.revoke(&keys[0])]);
        give(&peer, &enrollments);
        // These meetings begin before the compaction, and bring their revocations after it.
        let begun = Vec::from_iter(keys[1..].iter().map(|key| {
            give(&peer, &[root.revoke(key)]);
            sessions([&peer, &device])
        }));
        device.compact(&mut |_, _| ()).unwrap();
        thread::scope(|scope| {
            let meeting = scope.spawn(|| {
                for mut sides in begun {
                    for side in [0, 1].repeat(4) {
                        let bytes = Vec::from_iter(std::iter::from_fn(|| sides[side].transmit()).flatten());
                        sides[1 - side].receive(&bytes);
                    }
                }
            });
            while !meeting.is_finished() {
                assert!(!device.must_disconnect(&root.key()).unwrap());
                thread::sleep(Duration::from_micros(100));
            }
        });
    }
}
