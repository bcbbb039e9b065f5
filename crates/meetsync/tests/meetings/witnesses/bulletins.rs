//! A yes says as of when its key was known to be unrevoked, and a caller can demand that this is recent.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Bulletin, Date, Fact, Role};
use meetsync::platform::Clock;
use meetsync::{AccessError, Denial, Device, Error, Need, Outcome, Platform, Settings, Staleness, WhenStale};
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{Member, Network, VirtualClock};

pub(super) const START: Date = 1_800_000_000;
const HOUR: Date = 3600;
const YEAR: Date = 365 * 24 * HOUR;

/// It read this date when the network's clock began.
struct Calendar(VirtualClock, Date);

impl Clock for Calendar {
    fn uptime(&self) -> Duration {
        self.0.now()
    }

    fn date(&self) -> Date {
        self.1 + self.0.now().as_secs() as Date
    }
}

fn hours(count: u64) -> Duration {
    Duration::from_secs(count * u64::from(HOUR))
}

pub(super) fn device_with(net: &Network, member: &Member, start: Date, settings: Settings) -> Device {
    let platform = Platform { clock: Arc::new(Calendar(net.clock.clone(), start)), ..net.platform() };
    let device = open_caught_up(platform, &net.root, member.identity(), settings);
    give(&device, &net.enrollments());
    device
}

fn device(net: &Network, member: &Member) -> Device {
    device_with(net, member, START, settings())
}

fn meet(net: &Network, one: &Device, other: &Device) {
    net.meet(one, other, 60.0).assert_both(Outcome::Complete);
}

/// A device that has just met a witness.
fn fresh(net: &Network, member: &Member, start: Date, settings: Settings) -> Device {
    let fresh = device_with(net, member, start, settings);
    meet(net, &fresh, &device(net, &net.teams[23][5]));
    fresh
}

fn bulletin(by: &Member, date: Date, listed: &[&Member]) -> Fact {
    by.sign_on(date, Bulletin::new([7; 32], listed.iter().map(|member| member.key())).body())
}

#[track_caller]
fn date_of(device: &Device, member: &Member) -> Option<Date> {
    let answer = device.verdict(&member.key(), None).unwrap();
    assert!(answer.value);
    answer.unrevoked_as_of.map(|cleared| cleared.date)
}

#[track_caller]
fn hours_without_news<T: std::fmt::Debug>(answer: Result<T, Error>) -> Option<u64> {
    match answer {
        Err(Error::Stale(Staleness::NoRecentNews { seconds })) => seconds.map(|seconds| seconds / 3600),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_lone_depot_refuses_a_thief_that_is_its_own_witness_and_serves_an_honest_caller() {
    let net = Network::new();
    let [admin, stolen, honest, ..] = &net.teams[0][..] else { unreachable!() };
    let [coordinator, thief, ana] = [&net.coordinators[0], stolen, honest].map(|it| device(&net, it));
    let depot =
        device_with(&net, &net.teams[1][1], START, Settings { news_within: Some(hours(72)), ..settings() });
    meet(&net, &coordinator, &ana);
    coordinator.sign_bulletins().unwrap();
    [&thief, &depot].into_iter().for_each(|other| meet(&net, &coordinator, other));
    assert_eq!(date_of(&depot, stolen), Some(START));

    give(&ana, &[net.revoke(admin, stolen)]);
    net.clock.advance(hours(168));
    meet(&net, &coordinator, &ana);
    let signed = coordinator.sign_bulletins().unwrap();
    meet(&net, &coordinator, &ana);
    // The new bulletin is of no use to the thief, even if it reaches the depot without the revocation.
    meet(&net, &thief, &depot);
    assert_eq!(hours_without_news(depot.is_trusted(&stolen.key())), Some(168));
    assert!(matches!(depot.status().unwrap().partly_stale, Some(Staleness::NoRecentNews { .. })));
    give(&depot, &signed);
    assert_eq!(hours_without_news(depot.is_trusted(&stolen.key())), None);

    meet(&net, &ana, &depot);
    let cleared = depot.verdict(&honest.key(), None).unwrap().unrevoked_as_of.unwrap();
    assert_eq!(
        (cleared.date, cleared.signer, cleared.bulletin),
        (signed[0].date(), coordinator.key(), signed[0].id())
    );
    assert!(!depot.is_trusted(&stolen.key()).unwrap());
}

#[test]
fn one_is_signed_once_in_a_period_and_dated_by_the_last_meeting() {
    let net = Network::new();
    let (root, peer) = (device(&net, &net.root), device(&net, &net.teams[0][1]));
    let hours_signed =
        || Vec::from_iter(root.sign_bulletins().unwrap().iter().map(|it| (it.date() - START) / HOUR));
    assert_eq!(hours_signed(), [0; 0], "it has met nobody");
    meet(&net, &root, &peer);
    assert_eq!([hours_signed(), hours_signed()], [vec![0], vec![]]);
    net.clock.advance(hours(11));
    meet(&net, &root, &peer);
    net.clock.advance(hours(2));
    assert_eq!(hours_signed(), [0; 0], "its news is not a period newer");
    meet(&net, &root, &peer);
    net.clock.advance(hours(5));
    assert_eq!(hours_signed(), [13]);
}

#[test]
fn only_roots_and_their_admins_sign_or_are_heard() {
    let net = Network::new();
    let roots_device = net.enroll(&net.root, Role::Device);
    for member in [&net.teams[0][0], &net.teams[0][1], &roots_device] {
        let device = device(&net, member);
        give(&device, &[roots_device.enrollment(), bulletin(member, START, &[])]);
        meet(&net, &device, &self::device(&net, &net.root));
        assert_eq!((device.sign_bulletins().unwrap(), date_of(&device, member)), (vec![], None));
    }
    let silent = fresh(&net, &net.root, START, Settings { bulletin_every: None, ..settings() });
    assert_eq!(silent.sign_bulletins().unwrap(), []);
}

#[test]
fn a_key_gets_the_latest_date_from_above_it_that_lists_nobody_on_its_chain() {
    let net = Network::new();
    let (team, beside, elsewhere) = (&net.teams[0], &net.teams[3], &net.teams[1]);
    let subkeys = [&beside[1], &beside[2]].map(|device| net.enroll(device, Role::Subkey));
    let asked = device(&net, &net.teams[5][1]);
    give(&asked, &subkeys.each_ref().map(Member::enrollment));
    meet(&net, &asked, &device(&net, &net.teams[6][1]));
    assert_eq!(date_of(&asked, &team[1]), None);
    let (old, new) = (START - 9 * HOUR, START - HOUR);
    let coordinator = &net.coordinators[0];
    give(&asked, &[bulletin(coordinator, new, &[&team[0], &beside[1]]), bulletin(coordinator, new - 1, &[])]);
    assert_eq!([&team[1], &elsewhere[1]].map(|it| date_of(&asked, it)), [None; 2]);
    give(&asked, &[bulletin(&net.root, old, &[])]);
    for member in [&team[0], &team[1], &beside[1], &subkeys[0], &elsewhere[1], &net.root] {
        assert_eq!(date_of(&asked, member), Some(old));
    }
    for member in [coordinator, &beside[0], &beside[2], &subkeys[1]] {
        assert_eq!(date_of(&asked, member), Some(new));
        assert!(asked.verdict_at_hand(&member.key(), None).is_some(), "the second time it reads nothing");
    }
}

#[test]
fn a_clock_that_is_wrong_by_years_refuses_only_where_an_age_is_demanded() {
    let net = Network::new();
    let team = &net.teams[0];
    for (start, age) in [(START - 5 * YEAR, None), (START + 5 * YEAR, Some(5 * 365 * 24)), (0, None)] {
        let device = fresh(&net, &team[0], start, settings());
        give(&device, &[bulletin(&net.root, START, &[]), net.revoke(&team[0], &team[2])]);
        assert!(device.is_trusted(&team[1].key()).unwrap());
        let demanding = device.with_news_within(hours(72));
        assert_eq!(hours_without_news(demanding.is_trusted(&team[1].key())), age);
        assert_eq!(
            hours_without_news(demanding.with_news_within(Duration::MAX).is_trusted(&team[1].key())),
            age
        );
        let as_admin = demanding.check_access(&team[0].key(), &team[0].scope, Need::MemberOrAdmin);
        assert!(matches!(as_admin, Err(AccessError::NoAnswer(Error::Stale(Staleness::NoRecentNews { .. })))));
        assert!(!demanding.is_trusted(&team[2].key()).unwrap(), "a no needs no bulletin");
        demanding.sign_roster(team[0].scope.clone(), None, vec![team[1].key()], WhenStale::Refuse).unwrap();
    }
}

#[test]
fn one_that_is_dated_ahead_waits_for_its_day_and_holds_up_no_other() {
    let net = Network::new();
    let root = fresh(&net, &net.root, START, settings());
    give(&root, &[bulletin(&net.root, START + 5 * HOUR, &[]), bulletin(&net.root, START + YEAR, &[])]);
    assert_eq!(date_of(&root, &net.teams[0][1]), None);
    assert_eq!(root.sign_bulletins().unwrap().len(), 1);
    assert_eq!(date_of(&root, &net.teams[0][1]), Some(START));
    net.clock.advance(hours(4));
    assert_eq!(date_of(&root, &net.teams[0][1]), Some(START + 5 * HOUR));
}

#[test]
fn a_thief_who_overflows_the_list_takes_the_date_only_from_those_of_her_team_that_get_no_voucher() {
    let net = Network::new();
    let (flooded, honest) = (&net.teams[0], &net.teams[3]);
    let mut small = settings();
    small.caps.bulletin_keys = 8;
    for signer in [&net.root, &net.coordinators[0]] {
        let (signing, asked) =
            (fresh(&net, signer, START, small.clone()), fresh(&net, &net.teams[1][1], START, settings()));
        let puppets = Vec::from_iter((0..20).map(|_| net.enroll(&flooded[0], Role::Device)));
        give(
            &signing,
            &Vec::from_iter(puppets.iter().flat_map(|it| [it.enrollment(), net.revoke(&flooded[0], it)])),
        );
        give(&signing, &Vec::from_iter(honest[1..4].iter().map(|it| net.revoke(&honest[0], it))));
        let signed = signing.sign_bulletins().unwrap();
        assert_eq!(Bulletin::parse(signed[0].body()).unwrap().count(), 4 + Bulletin::NAMES_PER_VOUCHER);
        give(&asked, &signed);
        let have_dates =
            |team: &[Member]| Vec::from_iter(team.iter().map(|it| date_of(&asked, it).is_some()));
        assert_eq!(have_dates(flooded), [true, false, false, false, false, false]);
        assert_eq!(have_dates(honest), [true, false, false, false, true, true]);
    }
}

#[test]
fn a_request_can_carry_the_bulletin_that_its_verifier_lacks() {
    let net = Network::new();
    let team = &net.teams[0];
    let (scope, roster) = (&team[0].scope, [net.roster(&team[0], 1, team)]);
    let depot = fresh(&net, &net.teams[1][1], START, Settings { news_within: Some(hours(72)), ..settings() });
    let ana = device(&net, &team[1]);
    [&depot, &ana].into_iter().for_each(|device| give(device, &roster));
    let request =
        ana.sign_request(depot.key(), depot.challenge().unwrap(), scope, b"blankets", true).unwrap();
    assert_eq!(ana.attach_bulletin(&request).unwrap(), request, "it has none");
    assert!(ana.attach_bulletin(b"junk").is_err());

    give(&ana, &[bulletin(&net.root, START - 99 * HOUR, &[]), bulletin(&net.coordinators[0], START, &[])]);
    let verify = |request: &[u8]| depot.verify_request(request, scope, Need::Member);
    let lacks_news = |request: &[u8]| {
        matches!(
            verify(request),
            Err(AccessError::NoAnswer(Error::Stale(Staleness::NoRecentNews { seconds: None })))
        )
    };
    let with_bulletin = ana.attach_bulletin(&request).unwrap();
    let mut forged = with_bulletin.clone();
    forged[with_bulletin.windows(32).position(|salt| salt == [7; 32]).unwrap()] ^= 1;
    assert!(lacks_news(&request) && lacks_news(&forged));
    assert_eq!(verify(&with_bulletin).unwrap().unrevoked_as_of.unwrap().date, START);
    assert!(matches!(verify(&with_bulletin), Err(AccessError::Denied(Denial::Replayed))));
}

#[test]
fn a_coordinator_that_keeps_one_team_lists_the_thieves_of_all_and_calls_no_other_silent() {
    let net = Network::new();
    let (kept, [admin, stolen, ..]) = (net.teams[0][0].scope.clone(), &net.teams[3][..]) else {
        unreachable!()
    };
    let platform = Platform { clock: Arc::new(Calendar(net.clock.clone(), START)), ..net.platform() };
    let partial = Settings { keep: vec![kept.clone()], ..settings() };
    let coordinator = Device::join(platform, net.coordinators[0].identity(), partial).unwrap();
    let root = device(&net, &net.root);
    give(&root, &[net.revoke(admin, stolen)]);
    net.meet(&coordinator, &root, 60.0);
    let signed = coordinator.sign_bulletins().unwrap();
    assert!(Bulletin::parse(signed[0].body()).unwrap().lists(&stolen.key()));

    let fleet = meetsync_admin::FleetSurvey::new(&coordinator, hours(1)).look(&coordinator).unwrap();
    let teams = fleet.regions.into_iter().flat_map(|region| region.teams).map(|it| it.team);
    assert_eq!(Vec::from_iter(teams), [kept]);
}

/// The root holds no live enrollment of the revoked keys: one is cut off there, and so many more are `unknown`.
fn assert_unattached_are_listed(unknown: usize) {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let mut stolen = Vec::from_iter((0..unknown).map(|_| net.enroll(admin, Role::Device)));
    stolen.push(net.enroll_again(admin, &net.teams[2][4], Role::Device));
    let (root, depot) = (device(&net, &net.root), device(&net, &net.teams[20][4]));
    give(&root, &[net.depose(2)]);
    give(&root, &Vec::from_iter(stolen.iter().map(|one| net.revoke(admin, one))));
    meet(&net, &root, &device(&net, &net.teams[23][5]));
    give(&depot, &Vec::from_iter(stolen.iter().map(Member::enrollment)));
    give(&depot, &root.sign_bulletins().unwrap());
    meet(&net, &depot, &device(&net, &net.teams[23][5]));
    assert!(date_of(&depot, &net.teams[0][4]).is_some());
    assert!(stolen.iter().all(|one| date_of(&depot, one).is_none()), "one is cleared");
}

#[test]
fn a_bulletin_lists_a_revoked_key_whose_live_enrollment_only_others_hold() {
    assert_unattached_are_listed(1);
}

#[test]
fn also_among_more_unattached_revocations_than_it_lists() {
    assert_unattached_are_listed(300);
}

#[test]
fn also_if_their_signer_has_fallen() {
    let net = Network::new();
    let (leaver, successor) = (&net.teams[0][0], &net.teams[3][0]);
    let stolen = Vec::from_iter((0..300).map(|_| net.enroll(leaver, Role::Device)));
    let (root, depot) = (device(&net, &net.root), device(&net, &net.teams[20][4]));
    give(&root, &Vec::from_iter(stolen.iter().map(|one| net.revoke(leaver, one)).chain([net.depose(0)])));
    let handed_over = Vec::from_iter(stolen.iter().map(|one| net.enroll_again(successor, one, Role::Device)));
    let depot = told(&net, depot, &enrollments_of(&handed_over), &signed_by(&net, &root));
    assert!(handed_over.iter().all(|one| date_of(&depot, one).is_none()), "one is cleared");
}

fn enrollments_of(members: &[Member]) -> Vec<Fact> {
    members.iter().map(Member::enrollment).collect()
}

/// Has `admin` enroll and revoke so many devices, and returns those.
pub(super) fn revoke_many(net: &Network, signer: &Device, admin: &Member, count: usize) -> Vec<Member> {
    let members = Vec::from_iter((0..count).map(|_| net.enroll(admin, Role::Device)));
    give(signer, &Vec::from_iter(members.iter().flat_map(|it| [it.enrollment(), net.revoke(admin, it)])));
    members
}

pub(super) fn signed_by(net: &Network, signer: &Device) -> Fact {
    meetsync_testkit::network::maintain(signer);
    net.meet(signer, &device(net, &net.teams[23][5]), 3600.0).assert_both(Outcome::Complete);
    signer.sign_bulletins().unwrap().remove(0)
}

/// The `depot`, fresh, with `facts` and a bulletin, and no word of any revocation.
fn told(net: &Network, depot: Device, facts: &[Fact], bulletin: &Fact) -> Device {
    give(&depot, &[facts, std::slice::from_ref(bulletin)].concat());
    net.meet(&depot, &device(net, &net.teams[23][5]), 3600.0).assert_both(Outcome::Complete);
    depot
}

/// Release 0.2.0 and its successor know no vouchers.
pub(super) fn is_cleared_without_vouchers(bulletin: &Fact, member: &Member) -> bool {
    let read = Bulletin::parse(bulletin.body()).unwrap();
    !member.chain.iter().filter_map(Fact::subject).any(|key| read.lists(&key))
}

#[test]
fn an_admin_with_more_revocations_than_a_bulletin_lists_keeps_the_dates_of_her_members() {
    let net = Network::new();
    let (team, coordinator) = (&net.teams[0], device(&net, &net.coordinators[0]));
    let left = revoke_many(&net, &coordinator, &team[0], 4200);
    let signed = signed_by(&net, &coordinator);
    assert!(signed.bytes().len() < 1000);

    // Her thief may enroll a revoked key again, in any role.
    let again = [
        net.enroll_again(&team[0], &left[0], Role::Admin),
        net.enroll_again(&team[1], &left[1], Role::Subkey),
    ];
    let depot = device(&net, &net.teams[20][4]);
    let depot = told(&net, depot, &[enrollments_of(&left), enrollments_of(&again)].concat(), &signed);
    for honest in team.iter().chain(&net.teams[3]) {
        assert!(depot.with_news_within(hours(72)).is_trusted(&honest.key()).unwrap());
    }
    assert!(
        left.iter().all(|one| date_of(&depot, one).is_none() && !is_cleared_without_vouchers(&signed, one))
    );
}

#[test]
fn a_thiefs_puppets_take_no_voucher_of_another_crowded_team() {
    let net = Network::new();
    let mut small = settings();
    small.caps.bulletin_keys = 32;
    let (honest, thief) = (&net.teams[0], &net.teams[3][0]);
    for revoked_by_thief in [50, 200] {
        let coordinator = device_with(&net, &net.coordinators[0], START, small.clone());
        revoke_many(&net, &coordinator, &honest[0], 40);
        revoke_many(&net, &coordinator, thief, revoked_by_thief);
        give(&coordinator, &Vec::from_iter((0..200).map(|_| net.enroll(thief, Role::Device).enrollment())));
        let signed = signed_by(&net, &coordinator);
        assert!(Bulletin::parse(signed.body()).unwrap().count() <= 64);
        let depot = told(&net, device(&net, &net.teams[20][4]), &[], &signed);
        assert!(honest.iter().all(|member| date_of(&depot, member).is_some()));
    }
}

#[test]
fn a_thiefs_made_up_keys_take_no_place_of_another_region_in_a_roots_bulletin() {
    let (net, mut small) = (Network::new(), settings());
    small.caps.bulletin_keys = 64;
    let (honest, thief, root) = (&net.teams[0], &net.teams[1][0], device_with(&net, &net.root, START, small));
    revoke_many(&net, &root, &honest[0], 55);
    give(&root, &Vec::from_iter((0..100).map(|_| net.revoke(thief, &net.enroll(thief, Role::Device)))));
    let signed = signed_by(&net, &root);
    assert!(honest.iter().all(|member| is_cleared_without_vouchers(&signed, member)));
    assert!(Bulletin::parse(signed.body()).unwrap().count() <= 64 + 16);
}

#[test]
fn a_revoked_thief_keeps_one_share_of_her_regions_bulletin_and_no_thief_swells_another_regions() {
    for (team, falls, most) in [(0, true, 257 + 512), (1, false, 257), (1, true, 257)] {
        let net = Network::new();
        let (thief, coordinator) = (&net.teams[team][0], device(&net, &net.coordinators[0]));
        give(
            &coordinator,
            &Vec::from_iter((0..1000).map(|_| net.revoke(thief, &net.enroll(thief, Role::Device)))),
        );
        give(&coordinator, &Vec::from_iter(falls.then(|| net.depose(team))));
        assert!(Bulletin::parse(signed_by(&net, &coordinator).body()).unwrap().count() <= most);
    }
}
