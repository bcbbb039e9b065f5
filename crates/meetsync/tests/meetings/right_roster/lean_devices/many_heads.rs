//! A phone gives a whole device's answer or refuses, however many heads differ, and whatever a thief adds to them.

use std::sync::Barrier;
use std::time::Duration;

use meetsync::fact::{Fact, Key, Role, Scope};
use meetsync::platform::work;
use meetsync::{Caps, Device, Obstacle, Outcome, Settings, Side};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{Member, Network};

use crate::same_facts::partial_devices::{caught_up, keeping, reconcile};

/// Names that share little with their neighbours, as real ones do.
fn place(number: usize) -> String {
    const FIRST: [&str; 10] =
        ["ash", "birch", "cold", "deep", "fair", "glen", "high", "mill", "salt", "stone"];
    const LAST: [&str; 7] = ["borough", "bridge", "church", "field", "haven", "mouth", "stead"];
    const TRADES: [&str; 3] = ["medical-team", "search-and-rescue", "water-supply"];
    format!("{}{}-{number}-{}", FIRST[number % 10], LAST[number % 7], TRADES[number % 3])
}

struct Team {
    admin: Member,
    deputy: Member,
    member: Member,
}

impl Team {
    /// With its facts. The admin has had a volunteers' admin, who is revoked, and the deputy has signed version 2.
    fn found(net: &Network, coordinator: &Member, number: usize) -> (Self, Vec<Fact>) {
        let admin = net.admin(coordinator, &format!("{}/{}", coordinator.scope, place(number)));
        let [deputy, former] = [(); 2].map(|()| net.enroll(&admin, Role::Admin));
        let member = net.enroll(&admin, Role::Device);
        let mut facts = Vec::from_iter([&admin, &deputy, &former, &member].map(Member::enrollment));
        let all = [admin.clone(), deputy.clone(), member.clone()];
        facts.extend([
            net.revoke(&admin, &former),
            net.roster(&admin, 1, &all),
            net.roster(&deputy, 2, &all),
        ]);
        (Self { admin, deputy, member }, facts)
    }

    fn removal(&self, net: &Network, version: u64) -> Fact {
        let signer = if version.is_multiple_of(2) { &self.deputy } else { &self.admin };
        net.roster(signer, version, &[self.admin.clone(), self.deputy.clone()])
    }

    /// `None` is a refusal.
    fn answers(&self, device: &Device) -> (Option<u64>, Option<bool>) {
        let version = device.roster(&self.admin.scope).ok().map(|roster| roster.unwrap().version);
        (version, device.is_allowed(&self.member.key(), &self.admin.scope).ok())
    }
}

/// Fifty regions, of which one has 1,030 teams, and so lies beyond its even share. The others have 30 each.
fn large_network(net: &Network) -> (Vec<Team>, Vec<Fact>) {
    let coordinators = Vec::from_iter((0..50).map(|it| net.admin(&net.root, &format!("region-{it}"))));
    let mut facts = Vec::from_iter(coordinators.iter().map(Member::enrollment));
    let teams = Vec::from_iter((0..2500).map(|number| {
        let (team, own) =
            Team::found(net, &coordinators[if number < 1500 { number % 50 } else { 0 }], number);
        facts.extend(own);
        team
    }));
    (teams, facts)
}

#[test]
fn a_phone_follows_its_whole_twin_when_a_thousand_of_2500_rosters_change_at_once() {
    let net = Network::new();
    let (teams, facts) = large_network(&net);
    let depot = net.device(&net.root, &facts);
    let twin = net.new_device(&net.teams[0][2]);
    let [phone, driver] =
        [(0, "r0"), (2, "r2")].map(|(team, kept)| caught_up(&net, &net.teams[team][1], &[kept], &depot));
    let assert_like_twin = |device: &Device| {
        for team in &teams {
            let (version, is_allowed) = team.answers(&twin);
            assert!(version.is_some() && is_allowed.is_some());
            // A denial would need the subkeys of that team's members.
            assert_eq!(team.answers(device), (version, is_allowed.filter(|it| *it)), "{}", team.admin.scope);
        }
    };
    meet(&twin, &depot);
    assert_like_twin(&phone);
    // First the changes are spread evenly, and then the large region has only a few of them.
    let changes: [(u64, &dyn Fn(usize) -> bool); 2] =
        [(3, &|it| it % 5 < 2), (4, &|it| if it < 1500 { it % 3 > 0 && it % 50 > 0 } else { it % 50 == 0 })];
    for (version, has_changed) in changes {
        let changed = teams.iter().enumerate().filter(|(number, _)| has_changed(*number));
        let removals = Vec::from_iter(changed.map(|(_, team)| team.removal(&net, version)));
        assert_eq!(removals.len(), 1000);
        give(&depot, &removals);
        meet(&twin, &depot);
        // The driver gets them from the phone alone.
        for (device, witness) in [(&phone, &depot), (&driver, &phone)] {
            reconcile(if version.is_multiple_of(2) { [device, witness] } else { [witness, device] });
            assert_like_twin(device);
        }
    }
}

/// A stolen team admin in the region whose coordinator's key sorts first, and so many honest teams in each other region.
struct Theft {
    net: Network,
    thief: Member,
    depot: Device,
    honest: Vec<(Member, Scope)>,
}

impl Theft {
    fn new(teams: usize) -> Self {
        let net = Network::new();
        let first = net.coordinators.iter().min_by_key(|it| it.key()).unwrap();
        let thief =
            net.teams.iter().map(|team| &team[0]).find(|it| first.scope.holds(&it.scope)).unwrap().clone();
        let others = net.coordinators.iter().filter(|it| it.key() != first.key());
        let name = |by: &Member, number| format!("{}/{}", by.scope, place(number)).parse().unwrap();
        let honest =
            Vec::from_iter(others.flat_map(|by| (0..teams).map(move |it| (by.clone(), name(by, it)))));
        let depot = net.device(&net.root, &[]);
        let theft = Self { net, thief, depot, honest };
        give(&theft.depot, &theft.honest_rosters(1));
        theft
    }

    fn honest_rosters(&self, version: u64) -> Vec<Fact> {
        self.honest.iter().map(|(by, team)| by.roster(team.as_str(), version, &[by])).collect()
    }

    fn at_home(&self, place: usize) -> Member {
        let (net, scope) = (&self.net, format!("home/{place}").parse().unwrap());
        net.enroll_key(&net.root, net.new_key(), Role::Device, scope, Default::default())
    }

    fn phone(&self) -> Device {
        caught_up(&self.net, &self.at_home(0), &["home"], &self.depot)
    }

    /// One roster each for so many teams below the thief's own, with long names and so many made-up members.
    fn flood(&self, teams: usize, members: usize) -> Vec<Fact> {
        let roster = |number: usize| {
            let made_up = |it: usize| Key(*blake3::hash(format!("{number} {it}").as_bytes()).as_bytes());
            let team = format!("{}/{number}-{}", self.thief.scope, "x".repeat(100));
            let thief = Member { scope: team.parse().unwrap(), ..self.thief.clone() };
            thief.roster_on(Default::default(), 1, (0..members).map(made_up))
        };
        (0..teams).map(roster).collect()
    }

    fn versions(&self, device: &Device) -> Vec<Option<u64>> {
        self.honest.iter().map(|(_, team)| device.roster(team).ok().map(|it| it.unwrap().version)).collect()
    }
}

#[test]
fn a_thiefs_teams_keep_no_other_regions_rosters_from_a_phone() {
    both_ways(|order| {
        let theft = Theft::new(1200);
        let phone = theft.phone();
        let changed = Vec::from_iter(theft.honest_rosters(2).into_iter().step_by(12));
        give(&theft.depot, &[theft.flood(1600, 0), changed.clone()].concat());
        reconcile(order([&phone, &theft.depot]));
        assert_eq!(count_held(&phone, &changed), changed.len());
        assert!(theft.versions(&phone).iter().all(Option::is_some));
    });
}

/// With 768 heads all pages are listed at once, and with more they are asked for one by one.
#[test]
fn no_honest_team_waits_behind_a_page_of_a_thiefs() {
    for count in [768, 1000] {
        let theft = Theft::new(100);
        let phone = theft.phone();
        give(&theft.depot, &theft.flood(count, 300));
        theft.net.clock.advance(settings().stale_after + Duration::from_secs(1));
        let meeting = theft.net.meet(&phone, &theft.depot, 3.0);
        assert_eq!(meeting.reports[0].outcome, Outcome::Cut);
        assert!(theft.versions(&phone).iter().all(|it| *it == Some(1)), "{count}");
    }
}

#[test]
fn a_meeting_names_the_subtree_of_a_head_that_has_not_come() {
    both_ways(|order| {
        let net = Network::new();
        // It queues one fact at a time, and so does not serve all that is wanted.
        let caps = Caps { queued_facts: 1, named_removals: 1, ..settings().caps };
        let depot = net.device_with(&net.root, &[], Settings { caps, ..settings() });
        let phone = Device::join(net.platform(), net.teams[0][1].identity(), keeping(&["r0"])).unwrap();
        while !phone.status().unwrap().caught_up {
            meet(&phone, &depot);
        }
        let by = &net.coordinators[1];
        let heads = Vec::from_iter((0..20).map(|it| by.roster(&format!("r1/x{it}"), 1, &[])));
        give(&depot, &heads);
        let [dialer, listener] = order([&phone, &depot]);
        let report = &meet(dialer, listener)[usize::from(dialer.key() != phone.key())];
        assert!(count_held(&phone, &heads) < heads.len());
        assert_eq!((report.obstacle, &report.unsettled[..]), (Some(Obstacle::RostersLeft), &[by.key()][..]));
    });
}

#[test]
fn a_flood_that_no_short_meeting_finishes_keeps_no_phone_from_being_a_witness_elsewhere() {
    let theft = Theft::new(20);
    let Theft { net, depot, .. } = &theft;
    give(depot, &theft.flood(1500, 300));
    let phones = [0, 1].map(|place| {
        let phone =
            Device::join(net.platform(), theft.at_home(place).identity(), keeping(&["home"])).unwrap();
        (0..4).for_each(|_| assert_eq!(net.meet(&phone, depot, 3.0).reports[0].outcome, Outcome::Cut));
        phone
    });
    net.clock.advance(settings().stale_after + Duration::from_secs(1));
    meet(&phones[0], &phones[1]);
    assert!(theft.versions(&phones[0]).iter().all(|it| *it == Some(1)));
    assert!(phones[0].roster(&theft.thief.scope).is_err());
}

/// The reads that one meeting costs the `depot`.
fn reads_of_depot(phone: &Device, depot: &Device) -> u64 {
    let (mut caller, mut called) = (phone.meet(Side::Dialer).unwrap(), depot.meet(Side::Listener).unwrap());
    let mut reads = 0;
    while !(caller.is_over() && called.is_over()) {
        let flight = caller.transmit();
        let before = work::so_far().reads;
        flight.inspect(|bytes| called.receive(bytes));
        let reply = called.transmit();
        reads += work::so_far().reads - before;
        reply.inspect(|bytes| caller.receive(bytes));
    }
    reads
}

#[test]
fn callers_at_the_same_time_share_one_list_of_heads() {
    let net = Network::new();
    let admins = (0..2000).map(|it| net.admin(&net.coordinators[1], &format!("r1/x{it}")));
    let facts = Vec::from_iter(admins.flat_map(|it| [it.enrollment(), net.roster(&it, 1, &[])]));
    let depot = net.device(&net.root, &facts);
    let phones = Vec::from_iter((1..6).map(|it| caught_up(&net, &net.teams[0][it], &["r0"], &depot)));
    let reads_with = |phones: &[Device]| {
        let news = [net.enroll(&net.coordinators[1], Role::Admin).enrollment()];
        phones.iter().chain([&depot]).for_each(|device| give(device, &news));
        let (depot, gate) = (&depot, &Barrier::new(phones.len()));
        std::thread::scope(|scope| {
            let call = |phone| scope.spawn(move || (gate.wait(), reads_of_depot(phone, depot)).1);
            let calls = Vec::from_iter(phones.iter().map(call));
            // A turn ends only as the clock goes on. Otherwise those who wait for the list would keep theirs from its maker.
            while !calls.iter().all(|call| call.is_finished()) {
                std::thread::sleep(Duration::from_millis(50));
                net.clock.advance(Duration::from_millis(1));
            }
            calls.into_iter().map(|it| it.join().unwrap()).sum::<u64>()
        })
    };
    let (all, one) = (reads_with(&phones), reads_with(&phones[..1]));
    assert!(one > 2000 && all < 2 * one, "{all}, {one}");
}
