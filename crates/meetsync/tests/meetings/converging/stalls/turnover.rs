//! Devices revoke their subkeys, and are later retired. One that joins afterwards gets only some of those revocations,
//! so it differs from an older device for good.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, work};
use meetsync::{Caps, Device, Outcome, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

const CACHE: &str = "unattached-cache";
/// How many names an offer has here.
const OFFERED: usize = 512;

struct Node {
    member: Member,
    disk: FaultyDisk,
    device: Option<Device>,
}

impl Node {
    fn new(net: &Network, team: usize, history: &[Fact]) -> Self {
        let (member, disk) = (net.teams[team][4].clone(), FaultyDisk::default());
        drop(net.device_on(Arc::new(disk.clone()), &member, history));
        let mut node = Self { member, disk, device: None };
        node.restart(net);
        node
    }

    fn restart(&mut self, net: &Network) {
        self.restart_with(net, Caps { unattached_per_offer: OFFERED, ..settings().caps });
    }

    fn restart_with(&mut self, net: &Network, caps: Caps) {
        self.device = None;
        self.device =
            Some(net.restart(Arc::new(self.disk.clone()), &self.member, Settings { caps, ..settings() }));
        maintain(self.device());
    }

    fn device(&self) -> &Device {
        self.device.as_ref().unwrap()
    }
}

/// A device with seven revoked subkeys and one that is still in use.
struct Life {
    facts: Vec<Fact>,
    retirement: Fact,
    device: Member,
}

fn life(net: &Network, number: usize) -> Life {
    let admin = &net.teams[number % 20][0];
    let device = net.enroll(admin, Role::Device);
    let (last_subkey, old) =
        (net.enroll(&device, Role::Subkey), (0..7).map(|_| net.enroll(&device, Role::Subkey)));
    let old = old.flat_map(|subkey| [subkey.enrollment(), net.revoke(&device, &subkey)]);
    let facts = [device.enrollment(), last_subkey.enrollment()].into_iter().chain(old).collect();
    Life { facts, retirement: net.revoke(admin, &device), device }
}

struct Scene {
    net: Network,
    /// The first so many are retired.
    lives: Vec<Life>,
    old: Node,
    young: Node,
}

#[derive(Debug)]
struct Cost {
    bytes: u64,
    reads: u64,
}

impl Scene {
    fn new(retired: usize) -> Self {
        Self::of(retired + 3, retired)
    }

    fn of(devices: usize, retired: usize) -> Self {
        let net = Network::new();
        let lives = Vec::from_iter((0..devices).map(|number| life(&net, number)));
        let retirements = lives[..retired].iter().map(|life| life.retirement.clone());
        let history = Vec::from_iter(lives.iter().flat_map(|life| life.facts.clone()).chain(retirements));
        let scene = Self { old: Node::new(&net, 20, &history), young: Node::new(&net, 21, &[]), net, lives };
        for _ in 0..4 {
            scene.meet();
        }
        scene
    }

    /// The reads are those of both sides, and include the maintenance that follows.
    fn meet(&self) -> Cost {
        let before = work::so_far().reads;
        let meeting = self.net.meet(self.young.device(), self.old.device(), 60.0);
        meeting.assert_both(Outcome::Complete);
        [&self.old, &self.young].map(Node::device).into_iter().for_each(maintain);
        Cost { bytes: meeting.bytes, reads: work::so_far().reads - before }
    }

    fn after_restart(&mut self) -> Cost {
        self.old.restart(&self.net);
        self.young.restart(&self.net);
        self.meet()
    }

    /// A subkey of a retired device, whose revocation only the old device holds.
    fn left_behind(&self) -> [Fact; 2] {
        let mut pairs = self.lives.iter().flat_map(|life| life.facts[2..].as_chunks::<2>().0);
        pairs
            .find(|[_, revocation]| count_held(self.young.device(), std::slice::from_ref(revocation)) == 0)
            .unwrap()
            .clone()
    }

    fn revocations_held_by_young(&self) -> usize {
        let revocations =
            self.lives.iter().flat_map(|life| &life.facts).filter(|it| it.as_revocation().is_some());
        count_held(self.young.device(), &Vec::from_iter(revocations.cloned()))
    }
}

#[test]
fn an_idle_meeting_after_a_restart_costs_what_it_does_between_equal_stores() {
    let (mut scene, without_retirements) = (Scene::of(600, 600), Scene::of(600, 0).after_restart());
    let unequal = scene.after_restart();
    let all = scene.lives.iter().flat_map(|life| life.facts.iter().chain([&life.retirement]));
    scene.young = Node::new(&scene.net, 22, &Vec::from_iter(all.cloned()));
    scene.meet();
    let equal = scene.after_restart();
    assert!(unequal.bytes <= without_retirements.bytes * 11 / 10, "{unequal:?}, {without_retirements:?}");
    assert!(unequal.reads <= equal.reads * 3 / 2, "{unequal:?}, {equal:?}");
}

#[test]
fn so_does_one_with_each_of_several_devices_that_joined_at_other_times() {
    let mut scene = Scene::of(400, 100);
    let mut others = Vec::new();
    for (team, retired) in [(22, 100..250), (23, 250..400)] {
        give(
            scene.old.device(),
            &Vec::from_iter(scene.lives[retired].iter().map(|it| it.retirement.clone())),
        );
        others.push(Node::new(&scene.net, team, &[]));
        meet(others.last().unwrap().device(), scene.old.device());
    }
    let mut nodes = [vec![scene.old, scene.young], others].into_iter().flatten().collect::<Vec<_>>();
    let net = &mut scene.net;
    let mut most_bytes = || {
        nodes.iter().map(Node::device).for_each(maintain);
        nodes.iter_mut().for_each(|node| node.restart(net));
        let pairs = itertools::iproduct!(0..4, 0..4).filter(|(one, other)| one != other);
        pairs
            .map(|(one, other)| net.meet(nodes[one].device(), nodes[other].device(), 60.0).bytes)
            .max()
            .unwrap()
    };
    let bytes = Vec::from_iter((0..8).map(|_| most_bytes()));
    assert!(bytes[0] > 10_000 && bytes[7] < 4000, "{bytes:?}");
}

#[test]
fn pages_that_were_heard_before_a_restart_do_not_cross_again() {
    let mut scene = Scene::new(200);
    // In another order, so that the young device offers other keys than the old one.
    let subkeys = scene.lives[..100].iter().flat_map(|life| life.facts[2..].rchunks(2).flatten());
    give(scene.young.device(), &Vec::from_iter(subkeys.cloned()));
    (0..3).for_each(|_| _ = scene.meet());
    let [kept, lost] = [false, true].map(|is_cache_lost| {
        give(scene.old.device(), &scene.net.filler(1));
        if is_cache_lost {
            [&scene.old, &scene.young].iter().for_each(|node| node.disk.remove(CACHE).unwrap());
        }
        scene.after_restart()
    });
    assert!(kept.bytes + 5000 < lost.bytes, "{kept:?}, {lost:?}");
}

#[test]
fn the_reads_for_a_further_retirement_do_not_grow_with_the_earlier_ones() {
    let [few, many] = [200, 800].map(|retired| {
        let scene = Scene::new(retired);
        let reads = scene.lives[retired..].iter().map(|life| {
            let before = work::so_far().reads;
            give(scene.old.device(), std::slice::from_ref(&life.retirement));
            scene.meet();
            work::so_far().reads - before
        });
        // The first may be the first to need the list of dead keys.
        reads.last().unwrap()
    });
    assert!(many < few * 3 / 2, "{few} reads, and then {many}");
}

/// Each of these changes makes a round bring one more revocation.
#[test]
fn a_round_is_spared_only_while_neither_store_has_changed() {
    let mut scene = Scene::new(200);
    let is_brought = |scene: &mut Scene, revocation: Fact| {
        scene.after_restart();
        let is_held = count_held(scene.young.device(), &[revocation]) == 1;
        (0..3).for_each(|_| _ = scene.meet());
        is_held && scene.after_restart().bytes < 4000
    };
    let [enrollment, revocation] = scene.left_behind();
    give(scene.young.device(), &[enrollment]);
    assert!(is_brought(&mut scene, revocation), "of a key whose enrollment has come since");

    let admin = &scene.net.teams[22][0];
    let revocation = scene.net.revoke(admin, &scene.net.enroll(admin, Role::Device));
    give(scene.old.device(), std::slice::from_ref(&revocation));
    assert!(is_brought(&mut scene, revocation), "that the peer has got since");
}

#[test]
fn nor_after_a_cap_was_raised() {
    let mut scene = Scene::new(200);
    let before = scene.revocations_held_by_young();
    scene.old.restart_with(&scene.net, settings().caps);
    scene.young.restart(&scene.net);
    scene.meet();
    assert!(before < 1400 && scene.revocations_held_by_young() > before, "{before}");
}

/// The young device goes back to before its first meeting, and keeps its later cache.
#[test]
fn nor_for_a_store_that_is_older_than_its_cache() {
    let mut scene = Scene::of(200, 200);
    let (before, cache) = (scene.revocations_held_by_young(), scene.young.disk.open(CACHE).unwrap());
    let mut bytes = vec![0; cache.size().unwrap() as usize];
    cache.read_at(&mut bytes, 0).unwrap();
    let retirements =
        scene.lives[..200].iter().flat_map(|it| [it.device.enrollment(), it.retirement.clone()]);
    scene.young = Node::new(&scene.net, 21, &Vec::from_iter(retirements));
    scene.young.disk.create(CACHE).unwrap().write_at(&bytes, 0).unwrap();
    scene.after_restart();
    assert!(before >= OFFERED && scene.revocations_held_by_young() == before);
}

#[test]
fn a_damaged_cache_costs_only_a_round() {
    let mut scene = Scene::new(200);
    let damages: [fn(&mut Vec<u8>); 4] = [
        |bytes| bytes.iter_mut().step_by(37).for_each(|byte| *byte ^= 1),
        |bytes| bytes.fill(0xff),
        |bytes| bytes.fill(0),
        |bytes| bytes.truncate(1),
    ];
    for damage in damages {
        scene.young.disk.corrupt(CACHE, damage);
        let [first, second] = [scene.after_restart(), scene.after_restart()];
        assert!(first.bytes > 4000 && second.bytes < 4000, "{first:?}, {second:?}");
    }
}

/// A meeting that wrote would wait for a disk that hangs, and others would wait for it.
#[test]
fn only_maintenance_writes_the_cache() {
    let mut scene = Scene::new(200);
    scene.young.disk.remove(CACHE).unwrap();
    scene.young.restart(&scene.net);
    meet(scene.young.device(), scene.old.device());
    assert!(scene.young.disk.open(CACHE).is_err() && scene.young.device().needs_maintenance());
    maintain(scene.young.device());
    assert!(scene.young.disk.open(CACHE).is_ok());
}

#[test]
fn a_disk_that_is_nearly_full_gets_no_cache() {
    let mut scene = Scene::new(200);
    scene.young.device = None;
    scene.young.disk.remove(CACHE).unwrap();
    scene.young.restart(&scene.net);
    scene.young.disk.leave_free(settings().disk_reserve_bytes + (256 << 10));
    scene.meet();
    assert!(scene.young.disk.open(CACHE).is_err());
}

/// The old device has not shown that it knows of no other revocations, so its word does not cover later enrollments.
#[test]
fn a_spared_round_gives_no_yes_for_a_key_whose_revocation_stayed_behind() {
    for young_dials in [true, false] {
        let mut scene = Scene::new(0);
        let (net, admin) = (&scene.net, &scene.net.teams[22][0]);
        let keys = Vec::from_iter((0..300).map(|_| net.enroll(admin, Role::Device)));
        give(scene.old.device(), &Vec::from_iter(keys.iter().map(|key| net.revoke(admin, key))));
        (0..3).for_each(|_| _ = scene.meet());
        assert!(scene.after_restart().bytes < 4000);
        let [young, old] = [scene.young.device(), scene.old.device()];
        if !young_dials {
            meet(old, young);
        }
        let stolen = keys.iter().find(|key| !meetsync_testkit::network::is_revoked(young, key)).unwrap();
        give(young, &[stolen.enrollment()]);
        assert!(!matches!(young.is_trusted(&stolen.key()), Ok(true)), "{young_dials}");
    }
}

/// The old device has so many more dead keys, and the young one more revocations than it names.
fn with_dead_keys(dead: usize) -> Scene {
    let scene = Scene::new(200);
    let (net, retired) = (&scene.net, &scene.lives[0].device);
    give(
        scene.old.device(),
        &Vec::from_iter((0..dead).map(|_| net.enroll(retired, Role::Subkey).enrollment())),
    );
    give(scene.young.device(), &Vec::from_iter(scene.lives[..100].iter().flat_map(|it| it.facts.clone())));
    (0..3).for_each(|_| _ = scene.meet());
    scene
}

#[test]
fn nor_does_a_retirement_make_a_device_read_its_many_dead_keys_again() {
    let [few, many] = [0, 9000].map(|dead| {
        let scene = with_dead_keys(dead);
        let before = work::so_far().reads;
        give(scene.old.device(), std::slice::from_ref(&scene.lives[200].retirement));
        scene.meet();
        work::so_far().reads - before
    });
    assert!(many < few * 3 / 2, "{few} reads, and then {many}");
}

#[test]
fn a_device_with_many_dead_keys_is_spared_its_rounds_too() {
    let cost = with_dead_keys(9000).after_restart();
    assert!(cost.bytes < 4000, "the round was repeated: {cost:?}");
}

#[test]
#[should_panic(expected = "the round was repeated")] // Known issue: bug 12301.
fn nor_does_an_everyday_fact_bring_the_round_back() {
    let [without, with] = [0, 600].map(|retired| {
        let scene = Scene::of(600, retired);
        give(scene.old.device(), &scene.net.filler(1));
        scene.meet()
    });
    assert!(with.bytes <= without.bytes * 11 / 10, "the round was repeated: {with:?}, {without:?}");
}
