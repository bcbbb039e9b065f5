//! A key above a full subtree is believed for one period, also against a later witness that holds too little to know.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Clock, Disk};
use meetsync::{Caps, Device, Error, Platform, Settings, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, VirtualClock};

use super::partial::gate;
use super::stage::{DEVICE_BYTES, Node, REGION_BYTES, TEAM_BYTES, junk, raise};
use crate::same_facts::partial_devices::keeping;

fn full_region(net: &Network) -> Vec<Fact> {
    [3, 6, 9].map(|team| junk(net, &net.teams[team][0], REGION_BYTES / 3)).concat()
}

/// A phone that has heard from `speaker` that its region is full, that speaker's device, and a teammate that has not heard.
fn told_by<'a>(net: &'a Network, speaker: &'a Member) -> (Device, Node<'a>, Device) {
    let (root, depot) = (Node::of(net, &net.root, &[]), Node::of(net, speaker, &full_region(net)));
    let [phone, teammate] = [3, 4].map(|at| gate(net, &net.teams[0][at], "r0/t0", &root));
    meet(&phone, &depot);
    net.clock.advance(Duration::from_secs(1));
    meet(&phone, &teammate);
    (phone, depot, teammate)
}

fn answers(net: &Network, phone: &Device) -> bool {
    match phone.roster(&net.teams[0][0].scope) {
        Err(Error::Stale(Staleness::NoRoom { .. })) => false,
        answer => answer.map(|_| true).unwrap(),
    }
}

#[test]
fn a_key_beside_the_region_is_not_believed() {
    let net = Network::new();
    assert!(answers(&net, &told_by(&net, &net.coordinators[1]).0));
}

#[test]
fn the_word_lasts_for_one_period() {
    let net = Network::new();
    let (phone, _, teammate) = told_by(&net, &net.coordinators[0]);
    for (wait, expected) in
        [(settings().stale_after - Duration::from_secs(2), false), (Duration::from_secs(1), true)]
    {
        net.clock.advance(wait);
        meet(&phone, &teammate);
        assert_eq!(answers(&net, &phone), expected);
    }
}

#[test]
fn the_same_key_can_take_it_back() {
    let net = Network::new();
    let (phone, depot, _) = told_by(&net, &net.root);
    assert!(!answers(&net, &phone));
    give(&depot, &[raise(&net.root, &net.coordinators[0])]);
    meet(&phone, &depot);
    assert!(answers(&net, &phone));
}

#[test]
fn a_phone_that_has_been_told_is_no_witness_for_those_teams() {
    let net = Network::new();
    let (phone, depot, teammate) = told_by(&net, &net.root);
    net.clock.advance(settings().stale_after);
    meet(&phone, &depot);
    net.clock.advance(Duration::from_secs(1));
    meet(&phone, &teammate);
    assert!(!answers(&net, &phone));
    assert!(
        teammate.roster(&net.teams[0][0].scope).is_err(),
        "it answers on the word of a phone that would not"
    );
}

#[test]
fn phones_of_keys_above_a_full_team_do_not_renew_each_others_report() {
    let net = Network::new();
    let (root, team) = (Node::of(&net, &net.root, &[]), &net.teams[0][0].scope);
    let phones = [&net.teams[0][0], &net.coordinators[0]].map(|it| {
        let phone = Device::join(net.platform(), it.identity(), keeping(&["r0/t0"])).unwrap();
        meet(&phone, &Node::new(&net, 16, &[]));
        phone
    });
    give(&root, &junk(&net, &net.teams[0][0], 2 * TEAM_BYTES));
    meet(&phones[1], &root);
    for quarter in 1..=5 {
        net.clock.advance(settings().stale_after / 4);
        phones.iter().for_each(maintain);
        meet(&phones[0], &phones[1]);
        assert!(phones.iter().all(|it| it.roster(team).is_ok()) == (quarter >= 4), "{quarter}");
    }
}

#[test]
fn a_thief_who_calls_her_own_subtree_full_spoils_a_phones_word_only_in_her_scope() {
    for (place, bytes, is_own_answered) in [(2, 2 * DEVICE_BYTES, true), (0, 2 * TEAM_BYTES, false)] {
        let net = Network::new();
        let (thief, root) = (&net.teams[0][place], Node::of(&net, &net.root, &[]));
        let [phone, teammate] = [3, 4].map(|at| gate(&net, &net.teams[0][at], "r0", &root));
        let liar = Node::of(&net, thief, &[]);
        liar.hear(&junk(&net, thief, bytes));
        net.clock.advance(settings().stale_after);
        meet(&phone, &liar);
        meet(&phone, &teammate);
        assert_eq!(
            [0, 3].map(|team| teammate.roster(&net.teams[team][0].scope).is_ok()),
            [is_own_answered, true]
        );
    }
}

struct OneBoot(VirtualClock);

impl Clock for OneBoot {
    fn uptime(&self) -> Duration {
        self.0.uptime()
    }

    fn date(&self) -> u32 {
        self.0.date()
    }

    fn boot(&self) -> Option<Vec<u8>> {
        Some(Vec::new())
    }

    fn may_have_expired(&self, _: &[u8; 32]) -> bool {
        false
    }
}

#[test]
fn it_outlasts_a_kill_although_the_note_at_rest_has_room_for_only_one_agreement() {
    let net = Network::new();
    let [disk, second] = [(); 2].map(|()| Arc::new(FaultyDisk::default().with_birthmarks()));
    let clock = Arc::new(OneBoot(net.clock.clone()));
    let platform =
        Platform { disk, second_disk: Some(second), is_never_restored: true, clock, ..net.platform() };
    let small = Settings { caps: Caps { note_bytes: 1, ..settings().caps }, ..keeping(&["r0/t0"]) };
    let (identity, depot) = (net.teams[0][3].identity(), Node::of(&net, &net.root, &[]));
    let phone = Device::join(platform.clone(), identity.clone(), small.clone()).unwrap();
    let teammate = gate(&net, &net.teams[0][4], "r0/t0", &depot);
    give(&depot, &full_region(&net));
    meet(&phone, &depot);
    net.clock.advance(Duration::from_secs(1));
    meet(&phone, &teammate);
    maintain(&phone);
    drop(phone);
    let phone = Device::open(platform, identity, small).unwrap();
    assert!(phone.is_trusted(&net.teams[0][1].key()).unwrap() && !answers(&net, &phone));
}

#[test]
fn it_outlasts_more_witnesses_than_a_device_remembers() {
    let net = Network::new();
    let others = Vec::from_iter((0..settings().caps.agreements).map(|_| net.enroll(&net.root, Role::Device)));
    let (phone, _, teammate) = told_by(&net, &net.root);
    for other in &others {
        net.clock.advance(Duration::from_millis(1));
        meet(&phone, &Node::of(&net, other, &other.chain));
    }
    net.clock.advance(Duration::from_millis(1));
    meet(&teammate, &phone);
    assert!(!answers(&net, &phone));
}

#[test]
fn it_outlasts_a_restart_with_no_note_at_rest() {
    let net = Network::new();
    let (identity, depot) = (net.teams[0][3].identity(), Node::of(&net, &net.root, &[]));
    let [disk, second] = [(); 2].map(|()| Arc::new(FaultyDisk::default()));
    let platform = Platform { disk, second_disk: Some(second), ..net.platform() };
    let phone = Device::join(platform.clone(), identity.clone(), keeping(&["r0/t0"])).unwrap();
    let teammate = gate(&net, &net.teams[0][4], "r0/t0", &depot);
    give(&depot, &full_region(&net));
    meet(&phone, &depot);
    maintain(&phone);
    drop(phone);
    let phone = Device::open(platform, identity, keeping(&["r0/t0"])).unwrap();
    meet(&phone, &teammate);
    assert!(!answers(&net, &phone), "it has forgotten");
}

/// A phone that has heard from the root that its region is full, with the platform to start it on.
fn restartable(net: &Network, root: &Device) -> (Device, Platform, Arc<FaultyDisk>) {
    let disk = Arc::new(FaultyDisk::default());
    let platform = Platform { disk: disk.clone(), ..net.platform() };
    let phone = Device::join(platform.clone(), net.teams[0][3].identity(), keeping(&["r0/t0"])).unwrap();
    give(root, &full_region(net));
    meet(&phone, root);
    (phone, platform, disk)
}

#[test]
fn restarts_neither_shorten_nor_prolong_it() {
    let net = Network::new();
    let root = Node::of(&net, &net.root, &[]);
    let teammate = gate(&net, &net.teams[0][4], "r0/t0", &root);
    let (mut phone, platform, _) = restartable(&net, &root);
    for quarter in 1..=4 {
        net.clock.advance(settings().stale_after / 4);
        drop(phone);
        phone = Device::open(platform.clone(), net.teams[0][3].identity(), keeping(&["r0/t0"])).unwrap();
        meet(&phone, &teammate);
        assert_eq!(answers(&net, &phone), quarter == 4);
    }
}

#[test]
fn a_repeated_word_lasts_a_period_from_its_last_time_and_is_seldom_written() {
    let net = Network::new();
    let root = Node::of(&net, &net.root, &[]);
    let teammate = gate(&net, &net.teams[0][4], "r0/t0", &root);
    let (phone, platform, disk) = restartable(&net, &root);
    net.clock.advance(settings().stale_after / 2);
    meet(&phone, &root);
    let saved = || {
        let file = disk.open("awaited").unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(&mut bytes, 0).unwrap();
        bytes
    };
    let before = saved();
    for _ in 0..3 {
        net.clock.advance(Duration::from_secs(1));
        meet(&phone, &root);
    }
    assert_eq!(saved(), before);
    drop(phone);
    net.clock.advance(settings().stale_after - Duration::from_secs(1));
    let phone = Device::open(platform, net.teams[0][3].identity(), keeping(&["r0/t0"])).unwrap();
    meet(&phone, &teammate);
    assert!(!answers(&net, &phone));
}

#[test]
fn a_tablet_that_calls_its_own_subtree_full_stops_no_team() {
    let net = Network::new();
    let (tablet, root) = (&net.teams[0][2], Node::of(&net, &net.root, &[]));
    let (phone, thief) = (gate(&net, &net.teams[0][3], "r0/t0", &root), Node::of(&net, tablet, &[]));
    thief.hear(&junk(&net, tablet, 2 * DEVICE_BYTES));
    meet(&phone, &thief);
    assert!(answers(&net, &phone));
}
