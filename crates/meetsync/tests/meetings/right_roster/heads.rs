//! A device that is far behind answers once it has each admin's highest rosters, and never wrongly.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Body, Fact, FactId, Key, Role, Scope};
use meetsync::meeting::wire::{HeadsMessage, Message, Offer};
use meetsync::platform::work;
use meetsync::{Allowances, Caps, Device, Outcome, Platform, Settings, Side, Staleness, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::{Meeting, both_ways, channel, meet};
use meetsync_testkit::network::{count_held, give, maintain, open_caught_up, settings};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{FaultyDisk, Member, Model, Network};

use crate::same_facts::partial_devices::{caught_up, keeping};
use crate::witnesses::answers::why;

const REGIONS: usize = 8;
const TEAMS: usize = 32;
/// The highest version in the backlog. It is the first without each team's last member.
const TOP: u64 = 200;
/// Long enough for the heads, and for a seventh of the backlog.
const SECONDS: f64 = 1.2;
const NONE: [usize; 0] = [];

type Order = fn([&Device; 2]) -> [&Device; 2];

/// Teams in further regions, so that none is the own team of a device that meets.
struct Scene {
    net: Network,
    coordinators: Vec<Member>,
    /// Each team's admin, and then its devices.
    teams: Vec<Vec<Member>>,
    /// What every device holds: the enrollments, and the first version of each roster.
    past: Vec<Fact>,
    backlog: Vec<Fact>,
}

impl Scene {
    fn new() -> Self {
        let net = Network::new();
        let coordinators = Vec::from_iter((0..REGIONS).map(|r| net.admin(&net.root, &format!("far{r}"))));
        let team = |t: usize| {
            let admin = net.admin(&coordinators[t % REGIONS], &format!("far{}/t{t}", t % REGIONS));
            let devices = Vec::from_iter((0..3).map(|_| net.enroll(&admin, Role::Device)));
            [vec![admin], devices].concat()
        };
        let teams = Vec::from_iter((0..TEAMS).map(team));
        let mut past =
            Vec::from_iter(coordinators.iter().chain(teams.iter().flatten()).map(Member::enrollment));
        past.extend(teams.iter().map(|team| net.roster(&team[0], 1, team)));
        let backlog = (2..=TOP).flat_map(|version| teams.iter().map(move |team| (version, team)));
        let backlog = backlog
            .map(|(version, team)| net.roster(&team[0], version, &team[..if version < TOP { 4 } else { 3 }]));
        Self { backlog: backlog.collect(), net, coordinators, teams, past }
    }

    fn behind(&self, more: &[Fact]) -> Device {
        self.net.device(&self.net.teams[0][1], &[&self.past, more].concat())
    }

    fn ahead(&self, more: &[Fact]) -> Device {
        self.ahead_with(more, settings())
    }

    fn ahead_with(&self, more: &[Fact], settings: Settings) -> Device {
        self.net.device_with(&self.net.teams[1][1], &[&self.past, &self.backlog[..], more].concat(), settings)
    }

    fn meet(&self, order: Order, behind: &Device, ahead: &Device) {
        let [dialer, listener] = order([behind, ahead]);
        self.meet_for(SECONDS, dialer, listener);
    }

    /// The link is cut before the backlog has crossed.
    fn meet_for(&self, seconds: f64, dialer: &Device, listener: &Device) {
        let reports = self.net.meet(dialer, listener, seconds).reports;
        assert!(reports.iter().all(|report| report.millis as f64 > 950.0 * seconds), "{reports:?}");
    }

    fn scope(&self, team: usize) -> &Scope {
        &self.teams[team][0].scope
    }

    fn roster(&self, by: &Member, team: usize, version: u64, size: usize) -> Fact {
        by.roster(self.scope(team).as_str(), version, &Vec::from_iter(&self.teams[team][..size]))
    }

    /// The teams that `device` refuses. Each other answer must be right for all the scene's facts and `more`.
    #[track_caller]
    fn refused(&self, device: &Device, more: &[Fact]) -> Vec<usize> {
        let top = &self.backlog[self.backlog.len() - 2 * TEAMS..];
        let all = self.past.iter().chain(top).chain(more);
        let model = Model::of(&self.net.root.charter, all);
        let is_refused = |team: &usize| {
            let Ok(roster) = device.roster(self.scope(*team)) else { return true };
            assert_eq!(
                roster.map(|it| (it.version, it.members)),
                model.roster(self.scope(*team)),
                "team {team}"
            );
            false
        };
        (0..TEAMS).filter(is_refused).collect()
    }
}

fn with_caps(change: impl FnOnce(&mut Caps)) -> Settings {
    let mut settings = settings();
    change(&mut settings.caps);
    settings
}

fn without_heads() -> Settings {
    with_caps(|caps| caps.heads_from = u64::MAX)
}

#[test]
fn one_short_meeting_gives_every_teams_roster_and_denies_the_removed() {
    let scene = Scene::new();
    both_ways(|order| {
        let (behind, ahead) = (scene.behind(&[]), scene.ahead(&[]));
        scene.meet(order, &behind, &ahead);
        assert_eq!(scene.refused(&behind, &[]), NONE);
        for team in &scene.teams {
            let allowed = [2, 3].map(|place| behind.is_allowed(&team[place].key(), &team[0].scope).unwrap());
            assert_eq!(allowed, [true, false]);
        }
        assert!((200..scene.backlog.len() / 4).contains(&count_held(&behind, &scene.backlog)));
        assert!(behind.status().unwrap().partly_stale.is_some());

        let [dialer, listener] = order([&behind, &ahead]);
        scene.net.meet(dialer, listener, 60.0).assert_both(Outcome::Complete);
    });
}

/// One slice of history and its sketch would take half of it.
#[test]
fn so_does_one_on_a_weak_link() {
    let scene = Scene::new();
    let weak =
        Speed { byte: Duration::from_micros(32), round_trip: Duration::from_millis(120), ..Speed::STANDARD };
    both_ways(|order| {
        let (behind, ahead) = (scene.behind(&[]), scene.ahead(&[]));
        Meeting::over_radio(
            order([&behind, &ahead]),
            weak,
            Duration::from_millis(1400),
            &scene.net.clock,
            || false,
        );
        assert_eq!(scene.refused(&behind, &[]), NONE);
    });
}

#[test]
fn control_without_heads_most_teams_are_refused() {
    let scene = Scene::new();
    let (behind, ahead) = (scene.behind(&[]), scene.ahead_with(&[], without_heads()));
    scene.meet(|pair| pair, &behind, &ahead);
    assert!(scene.refused(&behind, &[]).len() > TEAMS / 2);
}

#[test]
fn a_meeting_that_runs_to_its_end_is_complete_and_no_answer_is_wrong_on_the_way() {
    let scene = Scene::new();
    both_ways(|order| {
        let (behind, ahead) = (scene.behind(&[]), scene.ahead(&[]));
        let [dialer, listener] = order([&behind, &ahead]);
        let is_all_answered = || {
            let versions = (0..TEAMS).filter_map(|team| behind.roster(scene.scope(team)).ok());
            versions.inspect(|roster| assert_eq!(roster.as_ref().unwrap().version, TOP)).count() == TEAMS
        };
        let meeting = scene.net.meet_until(dialer, listener, 60.0, is_all_answered);
        meeting.assert_both(Outcome::Complete).assert_reached_within(20.0);
    });
}

#[test]
fn a_conflict_at_the_top_is_refused_whoever_holds_which_list() {
    let scene = Scene::new();
    let (admin, coordinator) = (|t: usize| &scene.teams[t][0], |t: usize| &scene.coordinators[t]);
    // Team 0 has two lists by one signer, and team 1 by two. In the teams 2 and 3 each side has one of the lists.
    let at_witness = [
        scene.roster(admin(0), 0, TOP + 1, 1),
        scene.roster(admin(0), 0, TOP + 1, 2),
        scene.roster(admin(1), 1, TOP + 1, 1),
        scene.roster(coordinator(1), 1, TOP + 1, 2),
        scene.roster(admin(2), 2, TOP + 1, 1),
        scene.roster(admin(3), 3, TOP + 1, 1),
    ];
    let at_device = [scene.roster(admin(2), 2, TOP + 1, 4), scene.roster(coordinator(3), 3, TOP + 1, 4)];
    both_ways(|order| {
        let (behind, ahead) = (scene.behind(&at_device), scene.ahead(&at_witness));
        // The first moment at which all the heads have come. The rosters below those conflicts come next.
        let (all, by_heads) = ([&at_witness[..], &at_device].concat(), std::cell::OnceCell::new());
        let has_heads = || {
            let answers = |team| behind.roster(scene.scope(team)).is_ok();
            let has_all = count_held(&behind, &at_witness) == at_witness.len() && (4..TEAMS).all(answers);
            has_all.then(|| by_heads.get_or_init(|| scene.refused(&behind, &all))).is_some()
        };
        let (devices, cut) = (order([&behind, &ahead]), Duration::from_secs_f64(SECONDS));
        Meeting::over_radio(devices, Speed::STANDARD, cut, &scene.net.clock, has_heads);
        let refused = by_heads.get().unwrap();
        assert!(!refused.is_empty() && refused.iter().all(|team| *team < 4), "{refused:?}");
        assert!(scene.refused(&behind, &all).iter().all(|team| *team < 4));
    });
}

#[test]
#[should_panic(expected = "it answers without the flag")] // Known issue: bug 12803.
fn a_conflict_below_the_roster_in_force_is_flagged_with_the_answer() {
    let scene = Scene::new();
    let rivals = Vec::from_iter((0..TEAMS).map(|team| scene.roster(&scene.teams[team][0], team, TOP / 2, 2)));
    let (behind, ahead) = (scene.behind(&[]), scene.ahead(&rivals));
    scene.meet_for(SECONDS, &behind, &ahead);
    let is_flagged = |device: &Device, team| {
        !device.conflicts(Some(scene.scope(team)), None, 1).unwrap().conflicts.is_empty()
    };
    assert!((0..TEAMS).all(|team| is_flagged(&ahead, team)));
    let refused = scene.refused(&behind, &rivals);
    assert!(
        (0..TEAMS).all(|team| refused.contains(&team) || is_flagged(&behind, team)),
        "it answers without the flag"
    );
}

#[test]
fn a_later_revocation_uncovers_the_next_head_or_a_conflict() {
    let scene = Scene::new();
    let deputies =
        Vec::from_iter((0..TEAMS).map(|t| scene.net.admin(&scene.teams[t][0], scene.scope(t).as_str())));
    let mut more = Vec::from_iter(deputies.iter().map(Member::enrollment));
    for (team, deputy) in deputies.iter().enumerate() {
        more.push(scene.roster(deputy, team, TOP + 5, 4));
        // Below the deputy's roster, every second team has a conflict.
        more.extend((team % 2 == 0).then(|| scene.roster(&scene.teams[team][0], team, TOP, 1)));
    }
    let (behind, ahead) = (scene.behind(&[]), scene.ahead(&more));
    scene.meet(|pair| pair, &behind, &ahead);
    assert_eq!(scene.refused(&behind, &more), NONE);

    let revocations = Vec::from_iter(deputies.iter().map(|deputy| scene.net.revoke(deputy, deputy)));
    give(&behind, &revocations);
    let refused = scene.refused(&behind, &[more, revocations].concat());
    assert!(refused.len() > TEAMS / 4 && refused.iter().all(|team| team % 2 == 0), "{refused:?}");
}

#[test]
fn a_key_with_two_sponsors_has_a_head_under_each() {
    let scene = Scene::new();
    let mut more = Vec::new();
    let mut fallen = Vec::new();
    for (number, team) in scene.teams.iter().enumerate() {
        let sponsors = [0, 1].map(|_| scene.net.admin(&team[0], team[0].scope.as_str()));
        let first = scene.net.enroll(&sponsors[0], Role::Admin);
        let second = scene.net.enroll_again(&sponsors[1], &first, Role::Admin);
        more.extend(sponsors.iter().chain([&first, &second]).map(Member::enrollment));
        more.extend([scene.roster(&first, number, TOP + 9, 4), scene.roster(&second, number, TOP + 2, 1)]);
        fallen.push(scene.net.revoke(&team[0], &sponsors[0]));
    }
    let own = Vec::from_iter(
        more.iter().filter(|it| it.as_roster().is_none_or(|it| it.version == TOP + 9)).cloned(),
    );
    let (behind, ahead) = (scene.behind(&own), scene.ahead(&more));
    scene.meet(|pair| pair, &behind, &ahead);
    give(&behind, &fallen);
    assert_eq!(scene.refused(&behind, &[more, fallen].concat()), NONE);
}

#[test]
fn the_head_of_a_signer_whom_the_witness_knew_to_be_revoked_gives_no_answer() {
    let scene = Scene::new();
    let [known, unknown] =
        [0, 1].map(|team| scene.net.admin(&scene.teams[team][0], scene.scope(team).as_str()));
    let signed = |admin: &Member, team| [admin.enrollment(), scene.roster(admin, team, TOP + 1, 4)];
    let revocations = [&known, &unknown].map(|admin| scene.net.revoke(admin, admin));
    let (behind, ahead) = (scene.behind(&signed(&known, 0)), scene.ahead(&revocations));
    scene.meet(|pair| pair, &behind, &ahead);
    give(&behind, &signed(&unknown, 1));
    assert_eq!(scene.refused(&behind, &[]), [1]);
    assert_eq!(why(behind.roster(scene.scope(1))), Staleness::EnrolledSince { key: unknown.key() });
}

#[test]
fn a_witness_is_no_witness_for_heads_in_a_subtree_that_is_full_there() {
    let scene = Scene::new();
    let admin = &scene.teams[5][0];
    let allowances = Allowances { team_bytes: 200_000, ..Allowances::default() };
    let ahead = scene.ahead_with(&[], Settings { allowances, ..settings() });
    let fill =
        [(); 20].map(|()| scene.net.sign(admin, Body::Unknown { kind: u8::MAX, bytes: vec![0; 10_000] }));
    ahead.add_facts(&fill).unwrap();
    let behind =
        scene.net.device_with(&scene.net.teams[0][1], &scene.past, Settings { allowances, ..settings() });
    scene.meet(|pair| pair, &behind, &ahead);
    assert_eq!(why(ahead.roster(scene.scope(5))), Staleness::NoRoom { subtree: Some(admin.key()) });
    assert_eq!(scene.refused(&behind, &[]), [5]);
}

#[test]
fn nothing_is_signed_and_no_subkey_is_denied_on_heads() {
    let scene = Scene::new();
    let subkey = scene.net.enroll(&scene.net.teams[2][1], Role::Subkey);
    let behind = scene.net.device(&scene.net.root, &[&scene.past[..], &[subkey.enrollment()]].concat());
    scene.meet(|pair| pair, &behind, &scene.ahead(&[]));
    assert_eq!(scene.refused(&behind, &[]), NONE);
    let lacks_history = |team: &usize| count_held(&behind, &scene.backlog[*team..][..1]) == 0;
    let teams = Vec::from_iter((0..TEAMS).filter(lacks_history));
    let is_refused = |team: &&usize| {
        let scope = scene.scope(**team);
        behind.is_allowed(&subkey.key(), scope).is_err()
            && behind.sign_roster(scope.clone(), None, Vec::new(), WhenStale::Refuse).is_err()
    };
    assert!(teams.iter().filter(is_refused).count() > TEAMS / 2);
}

/// The witness keeps what it has read of each admin from one meeting to the next.
#[test]
fn a_later_meeting_lists_whatever_the_witness_has_got_since() {
    let scene = Scene::new();
    let ahead = scene.ahead(&[]);
    scene.meet(|pair| pair, &scene.behind(&[]), &ahead);
    let [deputy, late] =
        [1, 2].map(|team| scene.net.admin(&scene.teams[team][0], scene.scope(team).as_str()));
    let more = [
        scene.roster(&scene.teams[0][0], 0, TOP + 1, 1),
        deputy.enrollment(),
        scene.roster(&deputy, 1, TOP + 1, 1),
        // It is pending until its signer's enrollment comes.
        scene.roster(&late, 2, TOP + 1, 1),
        late.enrollment(),
        scene.roster(&scene.coordinators[3], 3, TOP + 1, 1),
        scene.roster(&scene.net.root, 4, TOP + 1, 1),
    ];
    for count in 1..=more.len() {
        ahead.add_facts(&more[count - 1..count]).unwrap();
        if count == more.len() {
            ahead.compact(&mut |_, _| ()).unwrap();
        }
        let behind = scene.behind(&[]);
        scene.meet(|pair| pair, &behind, &ahead);
        assert_eq!(scene.refused(&behind, &more[..count]), NONE);
    }
}

#[test]
fn a_killed_app_goes_on_answering_from_heads_and_a_repair_ends_that() {
    let scene = Scene::new();
    let [disk, second] = [(); 2].map(|()| Arc::new(FaultyDisk::default().with_birthmarks()));
    let platform =
        Platform { disk, second_disk: Some(second), is_never_restored: true, ..scene.net.platform() };
    let (identity, settings) = (scene.net.teams[0][1].identity(), with_caps(|caps| caps.note_bytes = 400));
    let device = open_caught_up(platform.clone(), &scene.net.root, identity.clone(), settings.clone());
    give(&device, &[&scene.net.enrollments()[..], &scene.past].concat());
    scene.meet(|pair| pair, &device, &scene.ahead(&[]));
    maintain(&device);
    drop(device);

    let device = Device::open(platform, identity, settings).unwrap();
    assert_eq!(scene.refused(&device, &[]), NONE);
    give(&device, &[scene.net.revoke(&scene.coordinators[0], &scene.teams[0][0])]);
    device.compact(&mut |_, _| ()).unwrap();
    assert_eq!(scene.refused(&device, &[]).len(), TEAMS);
}

#[test]
fn a_partial_device_gets_all_heads_and_a_whole_one_counts_only_those_that_its_witness_keeps() {
    let scene = Scene::new();
    let (kept, is_kept) = (["r0", "far0", "far1", "far2", "far3", "far4", "far5"], |team| team % REGIONS < 6);
    let others = Vec::from_iter((0..TEAMS).filter(|team| !is_kept(*team)));
    let few = |settings: Settings| Settings { caps: Caps { heads_from: 256, ..settings.caps }, ..settings };
    let partial = |member: &Member, depot: &Device| {
        let platform = scene.net.platform();
        let device = Device::join(platform, member.identity(), few(keeping(&kept))).unwrap();
        meet(&device, depot);
        maintain(&device);
        device
    };
    both_ways(|order| {
        let (depot, ahead) =
            (scene.net.device(&scene.net.root, &scene.past), scene.ahead_with(&[], few(settings())));
        let phone = partial(&scene.net.teams[0][2], &depot);
        scene.net.clock.advance(settings().stale_after);
        scene.meet(order, &phone, &ahead);
        assert_eq!(scene.refused(&phone, &[]), NONE);
        assert!(count_held(&phone, &scene.backlog) < scene.backlog.len() / 2);

        let witness = partial(&scene.net.teams[3][2], &ahead);
        let behind = scene.net.device_with(&scene.net.teams[0][1], &scene.past, few(settings()));
        scene.meet(order, &behind, &witness);
        assert_eq!(scene.refused(&behind, &[]), others);
    });
}

#[test]
fn a_phone_that_keeps_one_region_gets_its_heads_first() {
    let scene = Scene::new();
    let more = (0..TEAMS).step_by(REGIONS).flat_map(|t| (0..1000).map(move |_| t));
    let more = Vec::from_iter(more.map(|t| scene.net.roster(&scene.teams[t][0], TOP - 1, &scene.teams[t])));
    let phone = caught_up(
        &scene.net,
        &scene.net.teams[0][2],
        &["r0", "far0"],
        &scene.net.device(&scene.net.root, &scene.past),
    );
    scene.net.clock.advance(settings().stale_after);
    scene.meet_for(2.0, &phone, &scene.ahead(&more));
    assert_eq!(scene.refused(&phone, &[]), NONE);
}

#[test]
fn so_does_one_whose_backlog_is_spread_over_many_small_subtrees() {
    let scene = Scene::new();
    let regions = Vec::from_iter((1..REGIONS).map(|region| format!("far{region}")));
    let kept = Vec::from_iter(regions.iter().map(String::as_str).chain(["r0"]));
    let phone =
        caught_up(&scene.net, &scene.net.teams[0][2], &kept, &scene.net.device(&scene.net.root, &scene.past));
    scene.net.clock.advance(settings().stale_after);
    scene.meet_for(2.0, &phone, &scene.ahead(&[]));
    assert_eq!(scene.refused(&phone, &[]), NONE);
}

/// Within the cap, and beyond it. The thief signs again before each meeting.
#[test]
fn a_thief_who_invents_teams_stops_only_its_own_and_makes_no_later_walk_long() {
    let scene = Scene::new();
    let thief = &scene.teams[0][0];
    let invent = |number: usize| thief.roster(&format!("{}/{number}", thief.scope), 1, &[]);
    let junk = Vec::from_iter((0..400_000).map(invent));
    let ahead = scene.ahead(&[]);
    for junk in [&junk[..20_000], &junk[20_000..]] {
        give(&ahead, junk);
        let behind = scene.behind(&[]);
        scene.meet_for(3.0, &behind, &ahead);
        let refused = scene.refused(&behind, &[]);
        assert!(refused.iter().all(|team| *team == 0), "{refused:?}");
    }
    give(&ahead, &[invent(usize::MAX)]);
    let before = work::so_far().reads;
    index_of(&ahead, &scene.net.root, Offer::default()).expect("it lists its heads");
    assert!(work::so_far().reads - before < 1000, "{}", work::so_far().reads - before);

    let deposed =
        [scene.net.revoke(&scene.coordinators[0], thief), scene.roster(&scene.coordinators[0], 0, 2, 1)];
    give(&ahead, &deposed);
    let behind = scene.behind(&[]);
    scene.meet(|pair| pair, &behind, &ahead);
    assert_eq!(scene.refused(&behind, &deposed), NONE);
}

#[test]
fn a_thief_who_invents_admins_stops_only_its_own_team() {
    let scene = Scene::new();
    let thief = &scene.teams[0][0];
    let puppets = Vec::from_iter((0..150).map(|_| scene.net.admin(thief, thief.scope.as_str())));
    let mut junk = Vec::from_iter(puppets.iter().map(Member::enrollment));
    let behind = scene.behind(&junk);
    for puppet in &puppets {
        junk.extend((0..4).map(|number| puppet.roster(&format!("{}/{number}", thief.scope), 1, &[])));
    }
    let ahead = scene.ahead_with(&junk, with_caps(|caps| caps.listed_heads = 512));
    scene.meet_for(2.0, &behind, &ahead);
    let refused = scene.refused(&behind, &[]);
    assert!(refused.iter().all(|team| *team == 0), "{refused:?}");
}

#[test]
fn an_idle_or_ordinary_meeting_gains_no_bytes() {
    for count in [0, 300, 2000] {
        let [with, without] = [settings(), without_heads()].map(|settings| {
            let net = Network::new();
            let [dialer, listener] = [(0, &net.filler(count)[..]), (1, &[])]
                .map(|(team, facts)| net.device_with(&net.teams[team][1], facts, settings.clone()));
            net.meet(&dialer, &listener, 60.0).assert_both(Outcome::Complete).bytes
        });
        assert_eq!(with, without);
    }
}

/// What `device` answers to a leader that begins to compare heads, and then says `more`.
fn call(
    device: &Device,
    caller: &Member,
    offer: Offer,
    more: Vec<HeadsMessage>,
) -> (Vec<HeadsMessage>, Option<String>) {
    let mut leader = channel(caller, [7; 32], Side::Listener, [8; 32]).offering(offer);
    let (mut session, mut heard) = (device.meet(Side::Dialer).unwrap(), Vec::new());
    for flight in [Vec::new(), vec![HeadsMessage::Begin], more, Vec::new()] {
        while let Some(bytes) = session.transmit() {
            leader.read(&bytes, &mut heard).unwrap();
        }
        session.receive(&leader.write(flight.into_iter().map(Message::Heads)).unwrap());
    }
    let heads =
        heard.into_iter().filter_map(|it| if let Message::Heads(heads) = it { Some(heads) } else { None });
    (heads.collect(), session.finish().reason)
}

fn index_of(device: &Device, caller: &Member, offer: Offer) -> Option<HeadsMessage> {
    call(device, caller, offer, Vec::new()).0.into_iter().find(|it| matches!(it, HeadsMessage::Index(_)))
}

#[test]
fn a_peer_gets_each_list_and_each_head_once_and_only_those_that_were_offered() {
    use HeadsMessage::{Ask, Begin, Listed, Sent, Want};
    let net = Network::new();
    let device = net.device(&net.teams[0][1], &net.filler(100));
    let index = || index_of(&device, &net.root, Offer::default()).unwrap();
    let want = |places: &[u8]| {
        Want(
            0,
            places
                .iter()
                .map(|place| meetsync::meeting::wire::Wanted { place: *place, held: None })
                .collect(),
        )
    };
    let is_taken = |said: Vec<HeadsMessage>| {
        let (_, reason) = call(&device, &net.root, Offer::default(), said);
        !reason.is_some_and(|reason| reason.contains("out of turn"))
    };
    assert!(is_taken(vec![index(), Ask(0), want(&[0, 1]), Sent(0)]));
    for wrong in [
        vec![Begin],
        vec![index()],
        vec![Ask(1)],
        vec![Ask(0), Ask(0)],
        vec![want(&[0])],
        vec![Ask(0), want(&[0, 0])],
        vec![Ask(0), want(&[200])],
        vec![Ask(0), want(&[0]), want(&[1])],
        vec![Listed(9, Default::default())],
        vec![Sent(1)],
    ] {
        assert!(!is_taken([vec![index()], wrong.clone()].concat()), "{wrong:?}");
    }
}

/// The link idles while each side lists its heads, which takes a store of millions of facts a third of a second.
#[test]
fn the_latest_removal_is_in_force_before_any_head_is_listed() {
    let scene = Scene::new();
    let removal = [scene.roster(&scene.teams[9][0], 9, TOP + 1, 2)];
    both_ways(|order| {
        let (behind, ahead) = (scene.behind(&[]), scene.ahead(&[]));
        give(&ahead, &removal);
        let [dialer, listener] = order([&behind, &ahead]);
        let is_held = || count_held(&behind, &removal) == 1;
        scene.net.meet_until(dialer, listener, SECONDS, is_held).assert_reached_within(6.0);
    });
}

/// Every meeting is cut at another moment, and the next goes on from there with another witness.
#[test]
fn no_cut_on_a_weak_link_gives_a_wrong_roster() {
    let scene = Scene::new();
    let weak =
        Speed { byte: Duration::from_micros(32), round_trip: Duration::from_millis(120), ..Speed::STANDARD };
    let deputies = [0, 1].map(|team| scene.net.admin(&scene.teams[team][0], scene.scope(team).as_str()));
    // A revoked signer's head that only the device holds, a new signer's, and a conflict between the two sides.
    let own = [
        deputies[0].enrollment(),
        scene.roster(&deputies[0], 0, TOP + 1, 4),
        scene.roster(&scene.teams[2][0], 2, TOP + 1, 4),
    ];
    let theirs = [
        scene.net.revoke(&scene.teams[0][0], &deputies[0]),
        deputies[1].enrollment(),
        scene.roster(&deputies[1], 1, TOP + 1, 1),
        scene.roster(&scene.coordinators[2], 2, TOP + 1, 1),
    ];
    let all = [&own[..], &theirs].concat();
    let facts = [&scene.past[..], &scene.backlog, &theirs].concat();
    let witnesses = [1, 2].map(|team| scene.net.device(&scene.net.teams[team][1], &facts));
    both_ways(|order| {
        let behind = scene.behind(&own);
        for (millis, witness) in (500..2000).step_by(110).zip(witnesses.iter().cycle()) {
            let (mut packets, limit) = (0, Duration::from_millis(millis));
            Meeting::over_radio(order([&behind, witness]), weak, limit, &scene.net.clock, || {
                packets += 1;
                packets % 4 == 0 && scene.refused(&behind, &all).len() > TEAMS
            });
        }
        assert!(scene.refused(&behind, &all).iter().all(|team| *team == 2));
    });
}

#[test]
fn heads_give_no_yes_once_the_device_has_declined_a_later_removal() {
    let scene = Scene::new();
    let (admin, member) = (&scene.teams[5][0], scene.teams[5][2].key());
    let allowances = Allowances { team_bytes: 200_000, ..Allowances::default() };
    let behind =
        scene.net.device_with(&scene.net.teams[0][1], &scene.past, Settings { allowances, ..settings() });
    scene.meet(|pair| pair, &behind, &scene.ahead(&[]));
    assert!(behind.is_allowed(&member, &admin.scope).unwrap());

    let fill =
        [(); 25].map(|()| scene.net.sign(admin, Body::Unknown { kind: u8::MAX, bytes: vec![0; 10_000] }));
    behind.add_facts(&fill).unwrap();
    // It is longer than what the last of those has left.
    let removal = [admin.roster_on(0, TOP + 1, (0..500_u32).map(|n| Key(FactId::of(&n.to_le_bytes()).0)))];
    scene.net.meet(
        &behind,
        &scene.net.device(&scene.net.teams[2][1], &[&scene.past[..], &removal].concat()),
        1.0,
    );
    assert_eq!(count_held(&behind, &removal), 0);
    assert!(behind.is_allowed(&member, &admin.scope).is_err());
}

/// A backlog below a key that only one side knows to be revoked does not count as one, and must not hide the others'.
#[test]
fn a_backlog_is_noticed_beside_a_larger_one_that_is_cut_off() {
    let scene = Scene::new();
    let thief = scene.net.admin(&scene.net.root, "stolen");
    let junk = (0..12_000).map(|number| thief.roster(&format!("stolen/{number}"), 1, &[]));
    let junk = Vec::from_iter([thief.enrollment()].into_iter().chain(junk));
    let revocation = [thief.enrollment(), scene.net.revoke(&scene.net.root, &thief)];
    for (own, theirs) in [(&revocation[..], &junk[..]), (&junk, &revocation)] {
        both_ways(|order| {
            let (behind, ahead) = (scene.behind(own), scene.ahead(theirs));
            let [dialer, listener] = order([&behind, &ahead]);
            scene.meet_for(2.0, dialer, listener);
            assert_eq!(scene.refused(&behind, &[]), NONE);
        });
    }
}

/// Until the members are settled, no fact beyond a partial peer's scopes is named. These signers lie above those scopes.
#[test]
fn a_phone_gets_a_removal_from_above_its_teams_while_members_are_still_crossing() {
    let scene = Scene::new();
    let kept = Vec::from_iter((0..TEAMS - 1).step_by(4).map(|team| scene.scope(team).as_str()));
    let kept = [&kept[..7], &["r0"]].concat();
    let members = (0..1500).map(|number| scene.net.enroll(&scene.teams[number % TEAMS][0], Role::Device));
    let members = Vec::from_iter(members.map(|member| member.enrollment()));
    let removals =
        [scene.roster(&scene.net.root, 4, TOP + 1, 2), scene.roster(&scene.coordinators[0], 8, TOP + 1, 2)];
    both_ways(|order| {
        let depot = scene.net.device(&scene.net.root, &scene.past);
        let (phone, ahead) =
            (caught_up(&scene.net, &scene.net.teams[0][2], &kept, &depot), scene.ahead(&members));
        give(&ahead, &removals);
        let [dialer, listener] = order([&phone, &ahead]);
        scene.meet_for(1.0, dialer, listener);
        assert!(count_held(&phone, &members) < members.len());
        assert_eq!(count_held(&phone, &removals), removals.len());
    });
}

#[test]
fn a_team_whose_highest_version_is_in_conflict_is_answered_after_two_short_meetings() {
    let scene = Scene::new();
    let conflicts =
        (0..8).flat_map(|team| [1, 2].map(|size| scene.roster(&scene.teams[team][0], team, TOP + 1, size)));
    let conflicts = Vec::from_iter(conflicts);
    both_ways(|order| {
        let (behind, ahead) = (scene.behind(&[]), scene.ahead(&conflicts));
        (0..2).for_each(|_| scene.meet(order, &behind, &ahead));
        assert_eq!(scene.refused(&behind, &conflicts), NONE, "it waits for the backlog");
    });
}
