//! The list of declined rosters and admins.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use meetsync::fact::{Fact, Scope};
use meetsync::platform::Clock;
use meetsync::{Device, Outcome, Platform, Settings, Staleness, provision_fresh_key};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, VirtualClock};

use super::stage::{DEVICE_BYTES, Node, junk, roster, unless_refused};

/// A stolen tablet fills its own subtree, and then sends one group: a fact that does not fit, and `hostage`.
fn shows(net: &Network, thief: &Member, victim: &Node, hostage: &[Fact]) {
    victim.hear(&junk(net, thief, 2 * DEVICE_BYTES));
    let group = [&junk(net, thief, 30_000)[..], hostage].concat();
    victim.ledger().deliver(&[group], || ()).unwrap();
}

/// How many teams of the other regions it refuses about, when the thief is revoked and it has restarted and met a peer.
fn teams_silenced_by_a_revoked_tablet(hostage: impl Fn(&Network) -> Vec<Fact>) -> usize {
    let net = Network::new();
    let thief = &net.teams[0][5];
    let [mut victim, friend] = [16, 17].map(|team| Node::new(&net, team, &[]));
    shows(&net, thief, &victim, &hostage(&net));
    give(&victim, &[net.revoke(&net.teams[0][0], thief)]);
    victim.restart();
    assert_eq!(victim.meet(&friend), Outcome::Complete);
    let elsewhere =
        net.teams.iter().map(|team| &team[0].scope).filter(|team| !team.as_str().starts_with("r0"));
    elsewhere.filter(|team| victim.version(team).is_none()).count()
}

#[test]
fn control_a_tablets_own_junk_silences_no_other_region() {
    assert_eq!(teams_silenced_by_a_revoked_tablet(|_| Vec::new()), 0);
}

/// The enrollment is honest and new, and the victim has room for it.
#[test]
fn a_tablet_cannot_silence_another_region_by_putting_an_enrollment_behind_its_junk() {
    assert_eq!(teams_silenced_by_a_revoked_tablet(|net| vec![net.admin(&net.root, "r1").enrollment()]), 0);
}

/// Its uptime runs from its last boot, and its date is whatever it is set to.
struct Settable(VirtualClock, AtomicU32, Mutex<Duration>);

impl Clock for Settable {
    fn uptime(&self) -> Duration {
        self.0.uptime() - *self.2.lock().unwrap()
    }

    fn date(&self) -> u32 {
        self.1.load(Ordering::Relaxed)
    }
}

/// A device whose disk was full for one meeting, and whose friend never had what it declined then.
struct OnceFull<'a> {
    net: &'a Network,
    platform: Platform,
    clock: Arc<Settable>,
    friend: Device,
}

impl<'a> OnceFull<'a> {
    const RESERVE: u64 = 8 << 20;

    fn new(net: &'a Network, history: &[Fact], declined: &[Fact]) -> Self {
        let (disk, clock) =
            (Arc::<FaultyDisk>::default(), Arc::new(Settable(net.clock.clone(), 0.into(), Mutex::default())));
        drop(net.device_on(disk.clone(), &net.teams[16][4], history));
        let platform = Platform { disk: disk.clone(), clock: clock.clone(), ..net.platform() };
        let scene = Self { net, platform, clock, friend: net.device(&net.teams[17][4], history) };
        let device = scene.start();
        disk.leave_free(Self::RESERVE - 1);
        meet(&device, &net.device(&net.teams[23][4], declined));
        disk.make_room();
        scene
    }

    fn start(&self) -> Device {
        let settings = Settings { disk_reserve_bytes: Self::RESERVE, ..settings() };
        Device::open(self.platform.clone(), self.net.teams[16][4].identity(), settings).unwrap()
    }

    fn version_after_meeting(&self, device: &Device, date: u32, team: &Scope) -> Option<u64> {
        self.clock.1.store(date, Ordering::Relaxed);
        assert_eq!(meet(device, &self.friend)[0].outcome, Outcome::Complete);
        unless_refused(device.roster(team)).map(|roster| roster.map_or(0, |roster| roster.version))
    }
}

/// It is switched on for twelve hours a day. The enrollment's only copy is lost, and the team signs new rosters.
fn days_of_refusal(date_at_boot: impl Fn(u32) -> u32) -> usize {
    const SHIFT: u32 = 12 * 3600;
    let net = Network::new();
    let admin = &net.teams[1][0];
    let scene = OnceFull::new(&net, &[], &[net.admin(&net.root, "r1").enrollment()]);
    let refuses_on = |day: &u32| {
        give(&scene.friend, &[roster(admin, u64::from(*day) + 1, &[], 0)]);
        let device = scene.start();
        let versions = [0, SHIFT].map(|since_boot| {
            let version = scene.version_after_meeting(&device, date_at_boot(*day) + since_boot, &admin.scope);
            net.clock.advance(Duration::from_secs(SHIFT.into()));
            version
        });
        versions == [None; 2]
    };
    (0..30).filter(refuses_on).count()
}

#[test]
fn control_with_a_true_date_a_lost_enrollment_is_given_up_after_a_day() {
    assert_eq!(days_of_refusal(|day| day * 86_400), 1);
}

#[test]
fn a_device_whose_date_starts_again_at_each_boot_gives_up_a_lost_enrollment_too() {
    let days = days_of_refusal(|_| 0);
    assert!(days <= 3, "it refused on {days} of 30 days");
}

/// The uptime after its last meeting of each day must count too, however seldom its maintenance runs.
#[test]
fn so_does_one_that_is_switched_on_each_morning_and_meets_only_then() {
    for hours_between in [1, 12] {
        let net = Network::new();
        let scene = OnceFull::new(&net, &[], &[net.admin(&net.root, "r1").enrollment()]);
        let refuses_on = |day: &u32| {
            *scene.clock.2.lock().unwrap() = net.clock.uptime();
            let device = scene.start();
            let version = scene.version_after_meeting(&device, day * 86_400, &net.teams[1][0].scope);
            for _ in 0..12 / hours_between {
                net.clock.advance(Duration::from_secs(3600 * hours_between));
                maintain(&device);
            }
            version.is_none()
        };
        assert_eq!((0..30).filter(refuses_on).count(), 2, "every {hours_between} hours");
    }
}

#[test]
fn setting_the_date_does_not_bring_back_the_roster_before_a_declined_one() {
    let net = Network::new();
    let admin = &net.teams[1][0];
    let scene = OnceFull::new(&net, &[roster(admin, 7, &[], 0)], &[roster(admin, 8, &[], 0)]);
    let device = scene.start();
    let versions = [0, 1_800_000_000].map(|date| scene.version_after_meeting(&device, date, &admin.scope));
    assert_eq!(versions, [None; 2]);
}

/// The gap stops the answers about all teams, and would hide what the list does.
fn end_the_gap(device: &Device) {
    device.declare_handed_in_again().unwrap();
}

#[test]
fn a_device_is_no_witness_for_a_team_whose_later_roster_it_awaits() {
    for (is_dialer, is_still_full) in itertools::iproduct!([true, false], [true, false]) {
        let net = Network::new();
        let (team, other) = (&net.teams[0], &net.teams[3][0].scope);
        let [first, removal] =
            [(1, 6), (2, 5)].map(|(version, listed)| [net.roster(&team[0], version, &team[..listed])]);
        let [depot, gate, earlier] = [16, 17, 18].map(|at| Node::new(&net, at, &first));
        earlier.hear(&first);
        depot.fill_disk();
        depot.hear(&removal);
        end_the_gap(&depot);
        if !is_still_full {
            depot.disk.leave_free(1 << 30);
        }
        for node in [&gate, &earlier] {
            _ = if is_dialer { depot.meet(node) } else { node.meet(&depot) };
        }
        assert_eq!((gate.allows(&team[5].key(), &team[0].scope), gate.version(other)), (None, Some(0)));
        // It could be a liar, so it spoils only its own word.
        assert_eq!(earlier.version(&team[0].scope), Some(1));
        let says_so = |node: &Node| node.status().unwrap().partly_stale.is_some();
        assert!(says_so(&gate) && !says_so(&earlier));
        give(&gate, &removal);
        assert_eq!(gate.version(&team[0].scope), Some(2));
        assert!(!says_so(&gate));
    }
}

/// The version that a gate answers with on the word of a depot whose disk has `declined` some facts.
fn version_by_word_of_full_depot(net: &Network, held: &[Fact], declined: &[Fact]) -> Option<u64> {
    let [depot, gate] = [16, 17].map(|at| Node::new(net, at, held));
    depot.fill_disk();
    depot.hear(&[held, declined].concat());
    end_the_gap(&depot);
    gate.meet(&depot);
    gate.version(&net.teams[0][0].scope)
}

#[test]
fn nor_if_that_roster_lies_below_a_conflict() {
    let net = Network::new();
    let roster = |(version, listed)| net.roster(&net.teams[0][0], version, &net.teams[0][..listed]);
    assert_eq!(
        version_by_word_of_full_depot(&net, &[(2, 6), (4, 3), (4, 4)].map(roster), &[roster((3, 5))]),
        None
    );
}

#[test]
fn nor_if_it_awaits_the_enrollment_of_that_rosters_signer() {
    let net = Network::new();
    let (team, deputy) = (&net.teams[0], net.enroll(&net.teams[0][0], meetsync::fact::Role::Admin));
    let declined = [deputy.enrollment(), net.roster(&deputy, 2, &team[..5])];
    assert_eq!(
        version_by_word_of_full_depot(&net, &[net.roster(&team[0], 1, team)], &declined),
        None,
        "it answers"
    );
}

#[test]
fn nor_if_that_roster_is_its_signers_second_of_the_version_in_force() {
    let net = Network::new();
    let roster = |(version, listed)| net.roster(&net.teams[0][0], version, &net.teams[0][..listed]);
    let version = version_by_word_of_full_depot(&net, &[(1, 3), (2, 6)].map(roster), &[roster((2, 5))]);
    assert_eq!(version, None, "it answers");
}

#[test]
fn a_handover_is_stale_while_the_device_or_its_witness_awaits_a_roster_of_the_leaver() {
    let net = Network::new();
    let (leaver, other) = (&net.teams[0][0], &net.teams[3][0]);
    let removal = [net.roster(leaver, 1, &net.teams[0][..5])];
    let [depot, gate] = [16, 17].map(|at| Node::new(&net, at, &[]));
    depot.fill_disk();
    depot.hear(&removal);
    end_the_gap(&depot);
    depot.disk.leave_free(1 << 30);
    gate.meet(&depot);
    let stale =
        |of: &Member| [&depot, &gate].map(|it| it.handover_progress(&of.key()).unwrap().preview.stale);
    assert!(matches!(
        stale(leaver),
        [Some(Staleness::FactAwaited { .. }), Some(Staleness::NotAgreed { .. })]
    ));
    assert_eq!(stale(other), [None, None]);
    give(&depot, &removal);
    gate.meet(&depot);
    assert_eq!(stale(leaver), [None, None]);
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Snapshot,
    Bundle,
    Meeting,
}

/// Two new gates catch up from a root whose disk has declined a removal. Whether one allows that member at once, after
/// meeting the root, and after meeting the other.
fn allows_after_catching_up(source: Source) -> [Option<bool>; 3] {
    let net = Network::new();
    let team = &net.teams[0];
    let held = [net.enrollments(), vec![net.roster(&team[0], 1, team)]].concat();
    let root = Node::of(&net, &net.root, &held);
    root.fill_disk();
    root.hear(&[net.roster(&team[0], 2, &team[..5])]);
    root.disk.make_room();
    let [gate, other] = [17, 18].map(|at| {
        let (platform, member) = (net.platform(), &net.teams[at][4]);
        if source == Source::Snapshot {
            let snapshot = Arc::<FaultyDisk>::default();
            root.snapshot(&*snapshot).unwrap();
            provision_fresh_key(&platform, snapshot, member.key(), &settings(), &mut |_, _| {}).unwrap();
        }
        let start = if source == Source::Snapshot { Device::open } else { Device::join };
        let gate = start(platform, member.identity(), settings()).unwrap();
        if source == Source::Bundle {
            let [exported, imported] = [&*root, &gate].map(|device| device.start_bundle().unwrap());
            give(&gate, &held);
            if let Some(attestation) = root.vouch_for_bundle(&exported, &[0; 32]).unwrap() {
                gate.catch_up_from_bundle(&imported, &[0; 32], &attestation).unwrap();
            }
        } else if source == Source::Meeting {
            meet(&gate, &root);
        }
        // The root attests neither a snapshot nor a bundle.
        assert_eq!(gate.status().unwrap().caught_up, source == Source::Meeting);
        gate
    });
    [None, Some(&*root), Some(&other)].map(|peer| {
        _ = peer.map(|peer| meet(&gate, peer));
        unless_refused(gate.is_allowed(&team[5].key(), &team[0].scope))
    })
}

#[test]
fn nor_does_its_snapshot_or_bundle_give_a_yes() {
    for source in [Source::Snapshot, Source::Bundle] {
        let answers = allows_after_catching_up(source);
        assert_eq!(answers[..2], [None; 2]);
        assert_eq!(answers, allows_after_catching_up(Source::Meeting));
    }
}

#[test]
fn nor_does_the_word_of_a_device_that_has_caught_up_from_it() {
    assert_eq!(allows_after_catching_up(Source::Meeting)[2], None, "limit B");
}
