//! Commits that come while the disk is busy share its next syncs, and none is seen or acknowledged before them.

use std::io;
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, File};
use meetsync::{Device, Platform, Provenance, Settings, provision};
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, roots};
use parking_lot::{Condvar, Mutex};

const CROWD: usize = 20;

#[derive(Clone, Copy, Default, PartialEq)]
enum Gate {
    #[default]
    Open,
    Shut,
    /// A sync of the log is waiting.
    Reached,
    FailsOnce,
}

/// A disk, or a file of the log on it, whose syncs of the log can be held up.
#[derive(Clone, Default)]
struct Gated<T>(T, Arc<(Mutex<Gate>, Condvar)>);

impl Disk for Gated<FaultyDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = self.0.open(name)?;
        Ok(if name.starts_with("facts") { Arc::new(Gated(file, self.1.clone())) } else { file })
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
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
}

impl File for Gated<Arc<dyn File>> {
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
        let (mut gate, moved) = (self.1.0.lock(), &self.1.1);
        if *gate == Gate::Shut {
            *gate = Gate::Reached;
            moved.notify_all();
            moved.wait_while(&mut gate, |gate| *gate == Gate::Reached);
        }
        if std::mem::take(&mut *gate) == Gate::FailsOnce {
            Err(io::ErrorKind::Other.into())
        } else {
            self.0.sync()
        }
    }
}

struct Depot {
    root: Member,
    members: Vec<Member>,
    disk: Gated<FaultyDisk>,
    second: FaultyDisk,
    device: Device,
}

impl Depot {
    fn new() -> Self {
        let ([root, ..], disk, second) = (roots(), Gated::<FaultyDisk>::default(), FaultyDisk::default());
        let platform =
            Platform { second_disk: Some(Arc::new(second.clone())), ..Platform::on(Arc::new(disk.clone())) };
        let device = Device::found(platform, root.identity(), settings()).unwrap();
        let members: Vec<_> = (0..CROWD).map(|n| root.enroll(&format!("m{n}"), Role::Device, "n")).collect();
        give(&device, &members.iter().map(Member::enrollment).collect::<Vec<_>>());
        maintain(&device);
        Self { root, members, disk, second, device }
    }

    fn set(&self, gate: Gate) {
        *self.disk.1.0.lock() = gate;
        self.disk.1.1.notify_all();
    }

    /// Returns once `work` has led to a sync of the log, which is then waiting.
    fn hold_up<T>(&self, work: impl FnOnce() -> T) -> T {
        self.set(Gate::Shut);
        let started = work();
        self.disk.1.1.wait_while(&mut self.disk.1.0.lock(), |gate| *gate == Gate::Shut);
        started
    }

    /// Returns once the fact is staged. The thread says whether it was acknowledged.
    fn deliver(&self, fact: &Fact) -> JoinHandle<bool> {
        let (device, groups) = (self.device.clone(), [vec![fact.clone()]]);
        let thread = thread::spawn(move || {
            device.ledger().deliver(&groups, || ()).is_ok_and(|done| done[0].obstacle.is_none())
        });
        let store = self.device.ledger().store();
        while store.begin_shared_write(|| ()).unwrap().get(&fact.id()).unwrap().is_none() {
            thread::yield_now();
        }
        thread
    }

    fn after_power_cut(&self) -> Device {
        let platform =
            Platform { second_disk: Some(self.second.durable()), ..Platform::on(self.disk.0.durable()) };
        Device::open(platform, self.root.identity(), settings()).unwrap()
    }

    fn without_log(&self, disk: Arc<dyn Disk>) -> Device {
        disk.remove("facts-000000000000").unwrap();
        let platform = Platform { second_disk: Some(self.second.durable()), ..Platform::on(disk) };
        let device = Device::open(platform, self.root.identity(), settings()).unwrap();
        maintain(&device);
        device
    }

    /// An admin's enrollment, and then facts that are valid only after that.
    fn team(&self, name: &str) -> Vec<Fact> {
        let admin = self.root.enroll(name, Role::Admin, name);
        [vec![admin.enrollment()], admin.subkeys(CROWD)].concat()
    }

    fn revocations(&self) -> Vec<Fact> {
        self.members.iter().map(|member| self.root.revoke(member)).collect()
    }

    /// Delivers each fact on its own thread, all while the first is being synced. Returns how many were acknowledged.
    fn crowd(&self, facts: &[Fact], then: Gate) -> usize {
        self.disk.0.reset_usage();
        let mut threads = vec![self.hold_up(|| self.deliver(&facts[0]))];
        threads.extend(facts[1..].iter().map(|fact| self.deliver(fact)));
        assert_eq!(count_held(&self.device, facts), 0);
        assert!(!threads.iter().any(JoinHandle::is_finished));
        self.set(then);
        threads.into_iter().map(|thread| usize::from(thread.join().unwrap())).sum()
    }
}

#[test]
fn a_crowd_shares_one_sync_of_the_log_and_one_of_the_head() {
    let depot = Depot::new();
    let facts = depot.team("a");
    assert_eq!(depot.crowd(&facts, Gate::Open), facts.len());
    assert_eq!(depot.disk.0.usage().syncs, 2 + 2);
    assert_eq!(count_held(&depot.after_power_cut(), &facts), facts.len());
}

#[test]
fn a_crowd_of_carriers_shares_those_and_one_of_the_wal() {
    let depot = Depot::new();
    let facts = [&depot.team("a")[..1], &depot.revocations()].concat();
    assert_eq!(depot.crowd(&facts, Gate::Open), facts.len());
    assert_eq!(depot.disk.0.usage().syncs, 2 + 3);
    assert_eq!(count_held(&depot.after_power_cut(), &facts), facts.len());
}

#[test]
fn a_failed_commit_takes_along_those_that_were_built_on_it_but_no_revocation() {
    let depot = Depot::new();
    let (failed, other) = (depot.team("a"), depot.team("b"));
    // One caller brings the very fact that is being synced.
    let facts = [&failed[..1], &failed, &depot.revocations()].concat();
    assert_eq!(depot.crowd(&facts, Gate::FailsOnce), 0);
    assert_eq!(count_held(&depot.device, &failed), 0);
    // These get the same positions.
    give(&depot.device, &other);
    for device in [depot.device.clone(), depot.after_power_cut()] {
        assert!(depot.members.iter().all(|member| is_revoked(&device, member)));
        assert_eq!([&failed, &other].map(|facts| count_held(&device, facts)), [0, other.len()]);
        give(&device, &failed);
    }
}

#[test]
fn a_revocation_does_not_wait_for_the_wals_draining() {
    let depot = Depot::new();
    let (revocations, device) = (depot.revocations(), depot.device.clone());
    // So only the write-ahead log has the first.
    depot.set(Gate::FailsOnce);
    device.add_facts(&revocations[..1]).unwrap();
    let draining = depot.hold_up(|| thread::spawn(move || maintain(&device)));
    assert!(revocations[1..].iter().all(|fact| depot.deliver(fact).join().unwrap()));
    assert_eq!(count_held(&depot.device, &revocations), CROWD);
    depot.set(Gate::Open);
    draining.join().unwrap();
    let view = depot.device.ledger().store().view().unwrap();
    assert_eq!(view.durable_end(), view.end());
    assert_eq!(count_held(&depot.after_power_cut(), &revocations), CROWD);
}

#[test]
fn a_revocation_that_the_second_copy_has_not_taken_is_not_seen_before_it_is_in_two_files() {
    let depot = Depot::new();
    depot.second.fail_writes_after(0, io::ErrorKind::StorageFull);
    let (when_seen, key) = (Arc::new(OnceLock::new()), depot.members[0].key());
    let (device, disk, image) = (depot.device.clone(), depot.disk.0.clone(), when_seen.clone());
    depot.device.on_change(move || {
        if device.trust().unwrap().is_revoked(&key).unwrap() {
            image.get_or_init(|| disk.durable());
        }
    });
    depot.device.add_facts(&[&depot.team("a")[0], &depot.revocations()[0]]).unwrap();
    assert!(is_revoked(&depot.without_log(when_seen.wait().clone()), &depot.members[0]));
}

#[test]
fn a_commit_behind_the_logs_tail_leaves_a_second_copy_that_the_next_start_accepts() {
    let depot = Depot::new();
    let revocations = depot.revocations();
    depot.set(Gate::FailsOnce);
    depot.device.add_facts(&revocations[..1]).unwrap();
    give(&depot.device, &[&depot.team("a"), &revocations[1..]].concat());
    let copy = |disk: &FaultyDisk| disk.image().into_iter().find(|(name, _)| name.starts_with("revocations"));
    let second = FaultyDisk::holding(depot.second.image());
    let platform =
        Platform { second_disk: Some(Arc::new(second.clone())), ..Platform::on(depot.disk.0.durable()) };
    maintain(&Device::open(platform, depot.root.identity(), settings()).unwrap());
    assert!(copy(&second) == copy(&depot.second), "the start wrote the whole copy again");
}

#[test]
fn a_revocation_on_a_full_disk_just_after_a_compaction_does_not_pass_for_a_loss() {
    let depot = Depot::new();
    let revocations = depot.revocations();
    give(&depot.device, &[&depot.members[0].subkeys(1), &revocations[..1]].concat());
    // The second copy has yet to be written again.
    depot.device.ledger().store().compact(&|_| false, &mut |_, _| ()).unwrap();
    depot.disk.0.fill_up();
    depot.device.ledger().add(&revocations[1..2]).unwrap();
    while let Ok(true) = depot.device.maintain() {}
    let device = depot.after_power_cut();
    assert!(is_revoked(&device, &depot.members[1]));
    assert!(device.status().unwrap().confirmed);
}

#[test]
fn a_snapshots_revocations_outlast_the_log_although_the_second_disk_was_full() {
    provision_beside_a_full_disk_and_lose_the_log(Provenance::Outside);
}

#[test]
fn a_shared_snapshots_revocations_do_too() {
    provision_beside_a_full_disk_and_lose_the_log(Provenance::ThisMachine);
}

fn provision_beside_a_full_disk_and_lose_the_log(provenance: Provenance) {
    let (depot, snapshot, disk) = (Depot::new(), Arc::new(FaultyDisk::default()), FaultyDisk::default());
    give(&depot.device, &depot.revocations());
    depot.device.snapshot(&*snapshot).unwrap();
    depot.second.restore(Default::default());
    depot.second.leave_free(0);
    let platform = Platform {
        second_disk: Some(Arc::new(depot.second.clone())),
        ..Platform::on(Arc::new(disk.clone()))
    };
    provision(&platform, snapshot, provenance, &settings(), &mut |_, _| ()).unwrap();
    let device = Device::open(platform, depot.root.identity(), settings()).unwrap();
    while let Ok(true) = device.maintain() {}
    assert!(is_revoked(&device, &depot.members[0]));
    depot.second.make_room();
    assert!(is_revoked(&depot.without_log(disk.durable()), &depot.members[0]), "it has forgotten them");
}

/// Commits of every kind race with each other and with flushes, merges and the write-ahead log's draining.
#[test]
fn a_fault_under_load_loses_nothing_that_was_acknowledged() {
    let [root, ..] = roots();
    let deliveries_of = |team: usize| -> Vec<Vec<Vec<Fact>>> {
        let admin = root.enroll(&format!("t{team}"), Role::Admin, "n");
        let members: Vec<_> =
            (0..12).map(|n| admin.enroll(&format!("t{team}m{n}"), Role::Device, "n")).collect();
        let each = members.chunks(2).flat_map(|pair| {
            let [a, b] = [0, 1].map(|n| (vec![pair[n].enrollment()], vec![admin.revoke(&pair[n])]));
            [vec![a.0], vec![a.1, b.0], vec![b.1]]
        });
        [vec![vec![admin.enrollment()]]].into_iter().chain(each).collect()
    };
    let teams: Vec<_> = (0..8).map(deliveries_of).collect();
    let settings = Settings { flush_after_facts: 20, ..settings() };
    for (seed, fault) in
        itertools::iproduct!(0..40, [DiskFault::PowerLoss, DiskFault::Kill, DiskFault::Error])
    {
        let [disk, second] =
            [(); 2].map(|()| FaultyDisk::new(fastrand::Rng::with_seed(seed)).with_birthmarks());
        let platform =
            Platform { second_disk: Some(Arc::new(second.clone())), ..Platform::on(Arc::new(disk.clone())) };
        let device = Device::found(platform.clone(), root.identity(), settings.clone()).unwrap();
        disk.fail_after(seed as usize * 11, fault);
        let is_taken = |groups: &&Vec<Vec<Fact>>| {
            device.ledger().deliver(groups, || ()).is_ok_and(|all| all.iter().all(|it| it.obstacle.is_none()))
        };
        let acknowledged: Vec<Fact> = thread::scope(|scope| {
            let bring =
                |team: &Vec<_>| Vec::from_iter(team.iter().take_while(is_taken).flatten().flatten().cloned());
            let peers: Vec<_> = teams.iter().map(|team| scope.spawn(move || bring(team))).collect();
            while !peers.iter().all(|peer| peer.is_finished()) {
                _ = device.maintain();
            }
            peers.into_iter().flat_map(|peer| peer.join().unwrap()).collect()
        });
        drop(device);
        for disk in [disk, second] {
            disk.stop_failing();
            disk.recover_from(if fault == DiskFault::Kill { fault } else { DiskFault::PowerLoss });
        }
        let device = Device::open(platform, root.identity(), settings.clone()).unwrap();
        assert_eq!(count_held(&device, &acknowledged), acknowledged.len(), "{fault:?}, seed {seed}");
        assert!(device.status().unwrap().confirmed, "{fault:?}, seed {seed}");
    }
}

/// A daemon asks once after each commit, and a request for its status may ask at the same moment.
#[test]
fn all_who_ask_at_once_hear_that_a_commit_has_left_work() {
    let depot = Depot::new();
    depot.device.add_facts(&[depot.team("a"), depot.revocations()].concat()).unwrap();
    assert!(depot.device.needs_maintenance());
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| assert!((0..5000).all(|_| depot.device.needs_maintenance())));
        }
    });
}
