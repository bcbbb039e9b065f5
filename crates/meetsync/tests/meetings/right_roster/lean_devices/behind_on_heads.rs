//! A phone neither answers nor vouches where heads have passed it by, until it has had a witness's again.

use meetsync::fact::{Fact, Role};
use meetsync::{Caps, Device, Obstacle, Outcome, Platform, Settings, Staleness};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::same_facts::partial_devices::{keeping, reconcile};
use crate::witnesses::answers::why;

pub fn listing(listed_heads: usize, settings: Settings) -> Settings {
    Settings { caps: Caps { listed_heads, ..settings.caps }, ..settings }
}

/// A device that keeps the region `r0`.
pub struct Phone {
    pub device: Device,
    platform: Platform,
    disk: FaultyDisk,
    member: Member,
    settings: Settings,
}

impl Phone {
    pub fn join(net: &Network, place: usize, settings: Settings, depot: &Device) -> Self {
        let (member, disk) = (net.teams[0][place].clone(), FaultyDisk::default());
        let platform = Platform { disk: std::sync::Arc::new(disk.clone()), ..net.platform() };
        let device = Device::join(platform.clone(), member.identity(), settings.clone()).unwrap();
        reconcile([&device, depot]);
        Self { device, platform, disk, member, settings }
    }

    pub fn restart(self) -> Self {
        drop(self.device);
        let device =
            Device::open(self.platform.clone(), self.member.identity(), self.settings.clone()).unwrap();
        Self { device, ..self }
    }

    pub fn version(&self, admin: &Member) -> Option<u64> {
        self.device.roster(&admin.scope).ok().map(|roster| roster.expect("it has one").version)
    }
}

pub fn further_teams(admin: &Member, count: usize) -> Vec<Fact> {
    (0..count).map(|it| admin.roster(&format!("{}/{it}", admin.scope), 1, &[])).collect()
}

/// Two phones, and a depot with a deputy's removal. Her team and another are then too large to list, so it does not travel.
struct Crowded {
    net: Network,
    depot: Device,
    phones: [Phone; 2],
}

impl Crowded {
    fn new() -> Self {
        let net = Network::new();
        let (team, other) = (&net.teams[1], &net.teams[2]);
        let first = [net.roster(&team[0], 1, team), net.roster(&net.teams[3][0], 1, &[])];
        let depot = net.device_with(&net.root, &first, listing(256, settings()));
        let deputy = net.enroll(&team[0], Role::Admin);
        give(&depot, &[deputy.enrollment(), net.roster(&net.teams[5][0], 1, &[])]);
        let phones = [1, 2].map(|place| Phone::join(&net, place, listing(256, keeping(&["r0"])), &depot));
        assert_eq!(phones[0].version(&team[0]), Some(1));
        give(&depot, &[further_teams(&team[0], 200), further_teams(&other[0], 200)].concat());
        give(&depot, &[net.roster(&deputy, 2, &team[..3])]);
        Self { net, depot, phones }
    }

    /// Without the other team, the deputy's fits the list again.
    fn make_room(net: &Network, devices: &[&Device]) {
        devices.iter().for_each(|device| give(device, &[net.depose(2)]));
    }
}

#[test]
fn a_subtree_that_was_too_large_to_list_stays_refused_until_a_witness_has_listed_it() {
    both_ways(|order| {
        for is_restarted in [false, true] {
            let Crowded { net, depot, mut phones } = Crowded::new();
            let admin = &net.teams[1][0];
            phones.iter().for_each(|phone| reconcile(order([&phone.device, &depot])));
            assert_eq!(why(phones[0].device.roster(&admin.scope)), Staleness::NotKept);

            Crowded::make_room(&net, &[&depot, &phones[0].device, &phones[1].device]);
            if is_restarted {
                phones.iter().for_each(|phone| _ = phone.device.compact(&mut |_, _| ()).unwrap());
                phones = phones.map(Phone::restart);
            }
            let [phone, other] = &phones;
            for _ in 0..2 {
                reconcile(order([&phone.device, &other.device]));
                assert_eq!(why(phone.device.roster(&admin.scope)), Staleness::NotAgreed { subtree: None });
                assert_eq!(phone.version(&net.teams[5][0]), Some(1));
            }

            reconcile(order([&other.device, &depot]));
            reconcile(order([&phone.device, &other.device]));
            assert_eq!(phone.version(admin), Some(2));
            // It is a witness there again itself.
            let [phone, restarted] = phones.map(Phone::restart);
            reconcile(order([&phone.device, &restarted.device]));
            assert_eq!(restarted.version(admin), Some(2));
        }
    });
}

#[test]
fn a_meeting_is_not_finished_while_the_disk_has_not_taken_where_the_phone_is_behind() {
    let Crowded { net, depot, phones: [phone, other] } = Crowded::new();
    // It gets what makes its list too long from its operator, so the meeting has nothing else to write.
    let heads = [1, 2].map(|team| further_teams(&net.teams[team][0], 200)).concat();
    phone.device.add_facts(&heads).unwrap();
    phone.disk.leave_free(0);
    let [report, _] = meet(&phone.device, &depot);
    assert_eq!((report.outcome, report.obstacle), (Outcome::Cut, Some(Obstacle::Disk)));

    phone.disk.make_room();
    reconcile([&other.device, &depot]);
    Crowded::make_room(&net, &[&phone.device, &other.device]);
    phone.device.compact(&mut |_, _| ()).unwrap();
    let phone = phone.restart();
    meet(&other.device, &phone.device);
    assert_eq!(other.version(&net.teams[1][0]), None);
}

#[test]
fn a_region_that_had_no_room_stays_refused_after_a_compaction() {
    let net = Network::new();
    let admins = Vec::from_iter((0..40).map(|it| net.admin(&net.coordinators[1], &format!("r1/x{it}"))));
    // With many pages, a phone does not even ask for those in which it has no room.
    let paged = Settings { caps: Caps { heads_per_page: 2, ..settings().caps }, ..settings() };
    let depot = net.device_with(&net.root, &Vec::from_iter(admins.iter().map(Member::enrollment)), paged);
    let mut small = keeping(&["r0"]);
    (small.allowances.region_bytes, small.caps.assumed_network_mb) = (1_000_000, 1);
    let phones = [1, 2].map(|place| Phone::join(&net, place, small.clone(), &depot));
    let members = net.teams[..6].concat();
    let sign =
        |version| give(&depot, &Vec::from_iter(admins.iter().map(|it| net.roster(it, version, &members))));
    let mut versions = 1..100;
    while !matches!(
        phones[0].device.roster(&admins[0].scope),
        Err(meetsync::Error::Stale(Staleness::NoRoom { .. }))
    ) {
        sign(versions.next().unwrap());
        phones.iter().for_each(|phone| _ = meet(&phone.device, &depot));
    }
    sign(100);
    for phone in &phones {
        meet(&phone.device, &depot);
        phone.device.compact(&mut |_, _| ()).unwrap();
    }
    meet(&phones[0].device, &phones[1].device);
    assert!(admins.iter().all(|admin| matches!(phones[0].version(admin), None | Some(100))));
    assert_eq!(phones[0].device.roster(&net.teams[2][0].scope).unwrap(), None);

    reconcile([&phones[0].device, &depot]);
    assert!(admins.iter().all(|admin| phones[0].version(admin) == Some(100)));
}

/// Each of them is an only child, and so has the whole even share of the one above.
#[test]
fn a_line_of_stolen_admins_uses_up_only_its_own_part_of_the_list() {
    let net = Network::new();
    let admins = Vec::from_iter((0..200).map(|it| net.admin(&net.coordinators[1], &format!("r1/x{it}"))));
    let honest = Vec::from_iter(admins.iter().flat_map(|it| [it.enrollment(), net.roster(it, 1, &[])]));
    let depot = net.device_with(&net.root, &honest, listing(1100, settings()));
    let line =
        std::iter::successors(Some(net.admin(&net.root, "stolen")), |it| Some(net.enroll(it, Role::Admin)));
    line.take(4)
        .for_each(|thief| give(&depot, &[vec![thief.enrollment()], further_teams(&thief, 270)].concat()));
    let phone = Phone::join(&net, 1, listing(1100, keeping(&["r0"])), &depot);
    assert!(admins.iter().all(|admin| phone.version(admin) == Some(1)));
}

#[test]
fn a_network_that_is_a_little_too_large_to_list_is_refused_only_in_part_and_says_why() {
    let net = Network::new();
    let coordinators = Vec::from_iter((0..10).map(|it| net.admin(&net.root, &format!("region-{it}"))));
    let team = |by: &Member, it| net.admin(by, &format!("{}/{it}", by.scope));
    let admins = Vec::from_iter(coordinators.iter().flat_map(|by| (0..50).map(move |it| team(by, it))));
    let facts = coordinators.iter().chain(&admins).map(Member::enrollment);
    let facts = Vec::from_iter(facts.chain(admins.iter().map(|it| net.roster(it, 1, &[]))));
    let depot = net.device_with(&net.root, &facts, listing(950, settings()));
    let phone = Phone::join(&net, 1, listing(950, keeping(&["r0"])), &depot);
    let refused = Vec::from_iter(admins.iter().filter(|admin| phone.version(admin).is_none()));
    assert!((1..=150).contains(&refused.len()), "{}", refused.len());
    assert!(refused.iter().all(|admin| why(phone.device.roster(&admin.scope)) == Staleness::NotKept));

    // That names the cure.
    let Phone { device, platform, member, .. } = phone;
    drop(device);
    let wider = listing(950, keeping(&["r0", refused[0].scope.as_str()]));
    let device = Device::open(platform, member.identity(), wider).unwrap();
    reconcile([&device, &depot]);
    assert!(device.roster(&refused[0].scope).is_ok());
}
