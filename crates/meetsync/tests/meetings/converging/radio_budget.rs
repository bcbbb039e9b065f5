//! A team of 13 that stays in range, with real meetings as its schedules ask for them, on a virtual clock.

use std::time::Duration;

use meetsync::Device;
use meetsync::fact::{Fact, Role};
use meetsync::transport::{Next, Schedule};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, is_revoked, maintain};
use meetsync_testkit::{Member, Network};

use crate::same_facts::partial_devices::keeping;

const DAY: Duration = Duration::from_secs(24 * 3600);
const FACTS_PER_DAY: u32 = 20_000;

struct Team<'a> {
    net: &'a Network,
    devices: Vec<Device>,
    schedules: Vec<Schedule>,
    /// Summed over the devices, so each meeting counts twice.
    meetings: u64,
    bytes: u64,
}

impl<'a> Team<'a> {
    /// Its first device is an admin's.
    fn new(net: &'a Network) -> Self {
        Self::of(net, net.teams.iter().flatten().take(13).map(|member| net.device(member, &[])).collect())
    }

    fn of(net: &'a Network, devices: Vec<Device>) -> Self {
        let schedules = devices.iter().enumerate().map(|(own, device)| {
            let mut schedule = device.schedule(Duration::from_secs(300)).unwrap();
            (0..devices.len()).filter(|peer| *peer != own).for_each(|peer| schedule.listed(peer.to_string()));
            schedule.update(device.holdings().unwrap());
            schedule
        });
        let mut team = Self { net, schedules: schedules.collect(), devices, meetings: 0, bytes: 0 };
        team.pass(Duration::from_secs(70));
        Self { meetings: 0, bytes: 0, ..team }
    }

    fn give(&mut self, device: usize, facts: &[Fact]) {
        give(&self.devices[device], facts);
        self.update(device);
    }

    fn update(&mut self, device: usize) {
        maintain(&self.devices[device]);
        self.schedules[device].update(self.devices[device].holdings().unwrap());
    }

    fn pass(&mut self, time: Duration) {
        let end = self.net.clock.now() + time;
        loop {
            let wait = (0..self.devices.len()).map(|own| self.step(own)).min().unwrap();
            if wait > end - self.net.clock.now() {
                return self.net.clock.set(end);
            }
            self.net.clock.advance(wait);
        }
    }

    fn step(&mut self, own: usize) -> Duration {
        match self.schedules[own].next_task() {
            Next::Dial { address, .. } => {
                let peer: usize = address.parse().unwrap();
                let [report, _] = meet(&self.devices[own], &self.devices[peer]);
                self.meetings += 2;
                self.bytes += 2 * (report.bytes_sent + report.bytes_received);
                [own, peer].into_iter().for_each(|device| self.update(device));
                self.schedules[own].ended(&address, Some(&report));
                Duration::ZERO
            }
            Next::Wait { time } => time.unwrap(),
            other => panic!("{other:?}"),
        }
    }

    fn holders(&self, fact: &Fact) -> usize {
        self.devices.iter().filter(|device| device.fact(&fact.id()).unwrap().is_some()).count()
    }

    /// Lets facts come singly at the network's rate. Gives the seconds that each took to reach all, sorted.
    fn chatter(&mut self, facts: usize) -> Vec<u64> {
        let (mut under_way, mut took) = (Vec::new(), Vec::new());
        for number in 0..facts {
            let fact = self.net.enroll(&self.net.teams[number % 24][1], Role::Subkey).enrollment();
            self.give(0, std::slice::from_ref(&fact));
            under_way.push((fact, self.net.clock.now()));
            self.pass(DAY / FACTS_PER_DAY);
            let arrived = under_way.extract_if(.., |(fact, _)| self.holders(fact) == self.devices.len());
            took.extend(arrived.map(|(_, since)| (self.net.clock.now() - since).as_secs()));
        }
        took.sort_unstable();
        took
    }
}

#[test]
fn a_day_costs_a_device_at_most_3000_meetings_and_15_megabytes() {
    const FACTS: u64 = 1000;
    let net = Network::new();
    let mut team = Team::new(&net);
    let took = team.chatter(FACTS as usize);
    let [meetings, bytes] =
        [team.meetings, team.bytes].map(|sum| sum * u64::from(FACTS_PER_DAY) / FACTS / 13);
    let (median, longest) = (took[took.len() / 2], took[took.len() - 1]);
    println!(
        "a day: {meetings} meetings, {bytes} bytes; all have a fact after {median} s, at most {longest} s"
    );
    assert!(meetings <= 3000 && bytes <= 15_000_000);
    assert!(took.len() > 850 && longest < 600);
    assert!(
        team.devices.iter().all(|device| device.status().unwrap().fresh_for_seconds > DAY.as_secs() - 300)
    );
}

#[test]
fn what_a_person_has_just_done_reaches_a_busy_team_in_seconds() {
    let net = Network::new();
    let (mut team, members) = (Team::new(&net), &net.teams[0]);
    team.chatter(30);
    let enrollment = net.enroll(&members[0], Role::Device).enrollment();
    team.give(5, std::slice::from_ref(&enrollment));
    team.pass(Duration::from_secs(2));
    assert_eq!(team.holders(&enrollment), 13);

    for kept in (1..=members.len()).rev() {
        team.chatter(2);
        let keys = members[..kept].iter().map(|member| member.key()).collect();
        let roster =
            team.devices[0].sign_roster(members[0].scope.clone(), None, keys, meetsync::WhenStale::Refuse);
        team.update(0);
        team.pass(Duration::from_secs(2));
        assert_eq!(team.holders(&roster.unwrap()), 13);
    }

    let subkey = net.enroll(&members[1], Role::Subkey);
    team.give(1, &[subkey.enrollment()]);
    team.chatter(2);
    team.give(1, &[net.revoke(&members[1], &subkey)]);
    team.pass(Duration::from_secs(2));
    assert!(team.devices.iter().all(|device| is_revoked(device, &subkey)));
}

#[test]
fn a_thief_who_mints_and_revokes_devices_all_day_neither_drains_a_team_nor_delays_a_revocation() {
    const JUNK: u32 = 300;
    let net = Network::new();
    let (mut team, thief) = (Team::new(&net), &net.teams[20][0]);
    for _ in 0..JUNK {
        let minted = net.enroll(thief, Role::Device);
        team.give(3, &[minted.enrollment(), net.revoke(thief, &minted)]);
        team.pass(DAY / JUNK);
    }
    println!("{} meetings, {} bytes", team.meetings / 13, team.bytes / 13);
    assert!(team.meetings / 13 <= 3000 && team.bytes / 13 <= 15_000_000);
    for (by, stolen) in [(&net.teams[21][0], &net.teams[21][1]), (&net.root, thief)] {
        team.give(3, &[net.revoke(by, stolen)]);
        team.pass(Duration::ZERO);
        assert!(team.devices.iter().all(|device| is_revoked(device, stolen)));
    }
}

#[test]
fn a_revocation_that_comes_before_its_enrollment_reaches_the_team_at_once() {
    let net = Network::new();
    let (mut team, admin) = (Team::new(&net), &net.teams[20][0]);
    team.chatter(30);
    let stolen = net.enroll(admin, Role::Device);
    team.devices[1..].iter().for_each(|device| give(device, &[stolen.enrollment()]));
    team.give(0, &[net.revoke(admin, &stolen)]);
    team.pass(Duration::from_millis(1));
    assert!(team.devices.iter().all(|device| is_revoked(device, &stolen)));
}

#[test]
fn a_thiefs_unattached_revocations_get_few_rounds() {
    let net = Network::new();
    let (mut team, thief) = (Team::new(&net), &net.teams[20][0]);
    for _ in 0..100 {
        team.give(0, &[net.revoke(thief, &net.enroll(thief, Role::Device))]);
        team.pass(Duration::from_millis(100));
    }
    // A round of all takes 312. The quota is four, and then the pause doubles.
    assert!(team.meetings <= 10 * 312, "{}", team.meetings);
}

#[test]
fn an_own_revocation_of_a_subkey_gets_its_round_although_anothers_follows_at_once() {
    let net = Network::new();
    let (mut team, other) = (Team::new(&net), &net.teams[20][1]);
    let (stolen, others) = (net.enroll(&net.teams[0][0], Role::Subkey), net.enroll(other, Role::Subkey));
    team.devices.iter().for_each(|device| give(device, &[stolen.enrollment(), others.enrollment()]));
    team.chatter(100);
    let admin = &team.devices[0];
    admin.revoke(&admin.plan_revocation(stolen.key()).unwrap(), Vec::new()).unwrap();
    team.give(0, &[net.revoke(other, &others)]);
    team.pass(Duration::from_secs(2));
    assert!(team.devices.iter().all(|device| is_revoked(device, &stolen)));
}

#[test]
fn peers_that_keep_other_scopes_end_no_rumor() {
    let net = Network::new();
    let phone = |member: &Member| Device::join(net.platform(), member.identity(), keeping(&["r1"])).unwrap();
    let mut devices = vec![net.device(&net.root, &[])];
    devices.extend(net.teams[1].iter().map(phone));
    let mut team = Team::of(&net, devices);
    // Only the hub dials from here on, and facts that no phone keeps use up its routine tries.
    let step_for = |team: &mut Team, seconds| {
        for _ in 0..seconds {
            net.clock.advance(Duration::from_secs(1));
            while team.step(0).is_zero() {}
        }
    };
    for _ in 0..30 {
        team.give(0, &[net.enroll(&net.teams[0][1], Role::Subkey).enrollment()]);
        step_for(&mut team, 3);
    }
    let (news, before) = ([net.enroll(&net.teams[0][0], Role::Device).enrollment()], team.meetings);
    // Nothing is sent to them, as with a roster of another scope.
    team.devices.iter().for_each(|device| give(device, &news));
    team.update(0);
    step_for(&mut team, 7);
    assert!((team.meetings - before) / 2 >= net.teams[1].len() as u64, "some peers are not told");
}

/// The edit that comes with a roster does not cross a phone that keeps another scope.
#[test]
fn a_roster_without_its_edit_is_hurried_if_it_changes_the_members() {
    for is_partial in [true, false] {
        let net = Network::new();
        let (far, hub) = (&net.teams[1], net.device(&net.root, &[]));
        let device = |member: &Member| match is_partial {
            true => Device::join(net.platform(), member.identity(), keeping(&["r0"])).unwrap(),
            false => net.device(member, &[]),
        };
        let mut team = Team::of(&net, net.teams[0].iter().map(device).chain([hub]).collect());
        let mut is_hurried = |version, members| {
            for _ in 0..30 {
                team.give(0, &[net.enroll(&net.teams[0][1], Role::Subkey).enrollment()]);
                team.pass(DAY / FACTS_PER_DAY);
            }
            let roster = net.roster(&far[0], version, &far[..members]);
            meet(&net.device(&far[0], std::slice::from_ref(&roster)), &team.devices[0]);
            team.update(0);
            team.pass(Duration::from_secs(2));
            team.holders(&roster) == team.devices.len()
        };
        let hurried = [(1, 5), (2, 4), (3, 4), (4, 6)].map(|(version, members)| is_hurried(version, members));
        assert_eq!(hurried, [true, true, false, true]);
    }
}
