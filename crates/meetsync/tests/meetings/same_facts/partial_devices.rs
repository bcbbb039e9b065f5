//! A device that keeps only some scopes answers as a whole one would, or refuses.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::MemoryDisk;
use meetsync::ticket::Invitation;
use meetsync::{
    CallerError, Caps, Device, Error, Intake, Outcome, Platform, Provenance, Refusal, Settings, Staleness,
    WhenStale,
};
use meetsync_testkit::link::{both_ways, meet, sessions};
use meetsync_testkit::network::{count_held, give, is_revoked, settings};
use meetsync_testkit::{Member, Network, scope};

use crate::witnesses::answers::why;

/// Teams 0 and 3 are in the region `r0`, and teams 1 and 4 in `r1`.
pub fn keeping(scopes: &[&str]) -> Settings {
    Settings { keep: scopes.iter().map(|it| scope(it)).collect(), ..settings() }
}

fn join(net: &Network, member: &Member, scopes: &[&str]) -> Device {
    Device::join(net.platform(), member.identity(), keeping(scopes)).unwrap()
}

pub fn caught_up(net: &Network, member: &Member, scopes: &[&str], depot: &Device) -> Device {
    let device = join(net, member, scopes);
    reconcile([&device, depot]);
    assert!(device.status().unwrap().confirmed);
    device
}

#[track_caller]
pub fn reconcile([dialer, listener]: [&Device; 2]) {
    for report in meet(dialer, listener) {
        assert!(report.outcome == Outcome::Partial && report.unsettled.is_empty(), "{report:?}");
    }
}

/// All but each signer's highest roster for each team.
pub fn without_heads(facts: &[Fact]) -> Vec<Fact> {
    let place =
        |fact: &Fact| fact.as_roster().map(|it| ((fact.via(), fact.author(), it.team.clone()), it.version));
    let is_outdone =
        |(chain, version)| facts.iter().filter_map(place).any(|it| it.0 == chain && it.1 > version);
    facts.iter().filter(|fact| place(fact).is_none_or(is_outdone)).cloned().collect()
}

#[test]
fn one_meeting_brings_all_members_its_scope_and_the_heads_and_nothing_else() {
    both_ways(|order| {
        for kept in ["r0", "r0/t0"] {
            let net = Network::new();
            let (team, other) = (&net.teams[0], &net.teams[4]);
            let (own, foreign) = (net.filler_in(0..1, 300), net.filler_in(1..3, 300));
            let depot = net.device(&net.root, &[&own[..], &foreign].concat());
            let by_root = net.root.roster("r0/t0", 1 << 50, &[&team[1]]);
            give(&depot, &[by_root, net.revoke(&other[0], &other[2])]);
            let phone = join(&net, &team[2], &[kept]);
            reconcile(order([&phone, &depot]));

            let held = [&own, &foreign, &without_heads(&foreign)].map(|facts| count_held(&phone, facts));
            assert_eq!(held, [own.len(), 2, 0]);
            let allowed = |member: &Member| phone.is_allowed(&member.key(), &team[0].scope).unwrap();
            assert_eq!([&team[1], &team[2], &other[1]].map(allowed), [true, false, false]);
            assert_eq!([1, 2].map(|place| phone.is_trusted(&other[place].key()).unwrap()), [true, false]);
            assert_eq!(phone.roster(&other[0].scope).unwrap(), None);
            let status = phone.status().unwrap();
            assert!(status.confirmed && status.answers_own_team);
            assert_eq!((status.keep, status.partly_stale), (vec![scope(kept)], Some(Staleness::NotKept)));
        }
    });
}

#[test]
fn it_denies_no_key_that_may_be_a_subkey_elsewhere() {
    let net = Network::new();
    let (team, other, fallen) = (&net.teams[0], &net.teams[1], &net.teams[3]);
    let depot = net.device(&net.root, &[net.roster(&team[0], 1, &other[1..2])]);
    let unknown = net.enroll(&other[1], Role::Subkey);
    let [unlisted, cut_off] =
        [&team[3], &fallen[1]].map(|key| net.enroll_again(&other[1], key, Role::Subkey));
    give(&depot, &[&unknown, &unlisted, &cut_off].map(Member::enrollment));
    let phone = caught_up(&net, &team[2], &["r0"], &depot);
    give(&depot, &[net.depose(3)]);
    reconcile([&phone, &depot]);
    for key in [unknown.key(), unlisted.key(), cut_off.key()] {
        assert_eq!(why(phone.is_allowed(&key, &team[0].scope)), Staleness::NotKept);
    }
}

#[test]
fn it_denies_an_unlisted_key_while_the_roster_lists_a_revoked_one() {
    let net = Network::new();
    let (team, stolen) = (&net.teams[0], [net.admin(&net.root, "r0/t0")]);
    let facts = [stolen[0].enrollment(), net.roster(&team[0], 1, &stolen), net.revoke(&net.root, &stolen[0])];
    let phone = caught_up(&net, &team[2], &["r0"], &net.device(&net.root, &facts));
    assert!(!phone.is_allowed(&team[3].key(), &team[0].scope).unwrap());
}

#[test]
fn a_witness_that_holds_a_revocation_in_another_scope_gives_no_yes_for_its_key() {
    both_ways(|order| {
        let net = Network::new();
        let (stolen, depot, phone) = revoked_elsewhere(&net);
        reconcile(order([&phone, &depot]));
        give(&phone, &[stolen.enrollment()]);
        assert_eq!(why(phone.is_trusted(&stolen.key())), Staleness::EnrolledSince { key: stolen.key() });
        reconcile(order([&phone, &depot]));
        assert!(!phone.is_trusted(&stolen.key()).unwrap());
    });
}

#[test]
#[should_panic(expected = "limit H")] // Known issue: bug 1320.
fn a_key_that_was_revoked_in_a_scope_that_no_witness_keeps_gets_no_yes() {
    let net = Network::new();
    let (stolen, depot, phone) = revoked_elsewhere(&net);
    let mate = caught_up(&net, &net.teams[0][3], &["r0"], &depot);
    give(&phone, &[stolen.enrollment()]);
    reconcile([&phone, &mate]);
    assert!(!phone.is_trusted(&stolen.key()).unwrap_or(false), "limit H");
}

/// A subkey that is revoked in `r1` and then enrolled in `r0`, a depot that knows the first, and a phone that keeps `r0`.
fn revoked_elsewhere(net: &Network) -> (Member, Device, Device) {
    let (team, other) = (&net.teams[0], &net.teams[1][1]);
    let subkey = net.enroll(other, Role::Subkey);
    let depot = net.device(&net.root, &[subkey.enrollment(), net.revoke(other, &subkey)]);
    let phone = caught_up(net, &team[2], &["r0"], &depot);
    (net.enroll_again(&team[1], &subkey, Role::Subkey), depot, phone)
}

#[test]
fn a_new_admin_stops_no_answer_unless_a_witness_may_have_had_her_rosters() {
    for has_depot_told_of_her in [false, true] {
        let net = Network::new();
        let team = &net.teams[0];
        let depot = net.device(&net.root, &[net.roster(&team[0], 1, team)]);
        let phone = caught_up(&net, &team[2], &["r0"], &depot);
        let admin = net.admin(&net.root, "r0/t0");
        give(&depot, &[admin.enrollment(), net.roster(&admin, 2, &team[..3])]);
        if !has_depot_told_of_her {
            give(&phone, &[admin.enrollment()]);
            assert!(phone.is_allowed(&team[3].key(), &team[0].scope).unwrap());
        }
        net.clock.advance(settings().stale_after);
        for hundredths in 1..60 {
            net.meet(&phone, &depot, f64::from(hundredths) / 100.0);
            assert!(!phone.is_allowed(&team[3].key(), &team[0].scope).unwrap_or(false));
        }
    }
}

#[test]
fn it_is_a_witness_only_for_what_it_keeps() {
    both_ways(|order| {
        let net = Network::new();
        let (team, depot) = (&net.teams[0], net.device(&net.root, &[]));
        let phone = caught_up(&net, &team[1], &["r0"], &depot);
        for (scopes, catches_up) in
            [(&["r0/t0"][..], true), (&["r0"], true), (&["r0", "r1/t1"], false), (&[], false)]
        {
            let new = join(&net, &team[2], scopes);
            reconcile(order([&new, &phone]));
            assert_eq!(new.status().unwrap().caught_up, catches_up, "{scopes:?}");
        }
        reconcile(order([&depot, &phone]));
        assert_eq!(depot.roster(&team[0].scope).unwrap(), None);
        assert!(matches!(why(depot.roster(&net.teams[1][0].scope)), Staleness::NotAgreed { .. }));
    });
}

#[test]
fn an_idle_meeting_costs_what_it_does_between_whole_devices_and_a_kibibyte_more_between_regions() {
    both_ways(|order| {
        let net = Network::new();
        let history = net.filler(1500);
        let (depot, driver) = net.pair(&history);
        let usual = net.meet(&depot, &driver, 3.0).bytes;
        let [phone, mate, neighbour, stranger] =
            [(0, 1, "r0/t0"), (0, 2, "r0/t0"), (3, 1, "r0"), (1, 1, "r1")]
                .map(|(team, place, kept)| caught_up(&net, &net.teams[team][place], &[kept], &depot));
        // Until its second witness, any new device also says whose word it repeats.
        [&phone, &mate, &neighbour, &stranger].into_iter().for_each(|new| reconcile([new, &driver]));
        for peer in [&driver, &mate, &neighbour, &stranger] {
            let [dialer, listener] = order([&phone, peer]);
            let meeting = net.meet(dialer, listener, 3.0);
            meeting.assert_both(Outcome::Partial);
            assert!(meeting.reports.iter().all(|report| report.witnessed));
            // One frame more, if the leader has to hear first what the follower keeps.
            // If each lacks the other's scope, they also name their revoked subkeys.
            let names = if peer.key() == stranger.key() { 1024 } else { 0 };
            // The heads take one fingerprint, and the word that they are the same.
            // A phone that has revoked a subkey also sends one digest.
            assert!(meeting.bytes <= usual + 32 + 24 + 21 + names, "{} bytes against {usual}", meeting.bytes);
        }
    });
}

#[test]
fn it_refuses_what_it_would_not_pass_on_and_carries_any_revocation() {
    both_ways(|order| {
        let net = Network::new();
        let other = &net.teams[1];
        let (subkey, recruit) = (net.enroll(&other[1], Role::Subkey), net.enroll(&other[0], Role::Device));
        let depot = net.device(&net.root, &[subkey.enrollment()]);
        let [phone, next] =
            [(0, "r0"), (2, "r2")].map(|(team, kept)| caught_up(&net, &net.teams[team][1], &[kept], &depot));
        let not_kept = || Intake::Refused(Refusal::NotKept);
        let early = net.enroll(&recruit, Role::Subkey).enrollment();
        let facts = [net.roster(&other[0], 1, other), subkey.enrollment(), early.clone()];
        assert_eq!(phone.add_facts(&facts).unwrap(), [not_kept(), not_kept(), not_kept()]);
        assert_eq!(phone.add_facts(&[early, recruit.enrollment()]).unwrap(), [not_kept(), Intake::Stored]);

        give(&phone, &[other[1].notice(&net.revoke(&other[1], &subkey)), net.revoke(&other[0], &other[2])]);
        reconcile(order([&phone, &next]));
        reconcile(order([&next, &depot]));
        assert!(is_revoked(&depot, &subkey) && is_revoked(&depot, &other[2]));
    });
}

#[test]
fn it_can_be_widened_and_then_catches_up_again_but_never_narrowed() {
    let net = Network::new();
    let (own, other, platform) = (&net.teams[0][1], &net.teams[1], net.platform());
    let depot = net.device(&net.teams[5][1], &[net.roster(&other[0], 7, other)]);
    reconcile([&Device::join(platform.clone(), own.identity(), keeping(&["r0"])).unwrap(), &depot]);
    let open = |scopes: &[&str]| Device::open(platform.clone(), own.identity(), keeping(scopes));
    let is_refused = |scopes: &[&str]| matches!(open(scopes), Err(Error::Caller(CallerError::KeepsMore(_))));
    assert!(is_refused(&["r0/t0"]) && is_refused(&["r1"]));
    assert!(matches!(open(&["r0"; 9]), Err(Error::Caller(CallerError::TooManyScopes))));
    let status = open(&[]).unwrap().status().unwrap();
    assert!(status.caught_up && status.keep == [scope("r0")]);

    let wider = open(&["r0", "r1/t1"]).unwrap();
    assert!(!wider.status().unwrap().caught_up);
    reconcile([&wider, &depot]);
    assert_eq!(wider.roster(&other[0].scope).unwrap().unwrap().version, 7);
    drop(wider);
    assert_eq!(meet(&open(&[""]).unwrap(), &depot)[0].outcome, Outcome::Complete);
    assert!(is_refused(&["r0", "r1/t1"]));
}

#[test]
fn a_snapshot_gives_it_only_its_scope_and_its_own_catches_nobody_up() {
    let net = Network::new();
    let (own, foreign) = (net.filler_in(0..1, 100), net.filler_in(1..3, 100));
    // Each revocation lies before the enrollment of its key.
    let depot = net.device(&net.root, &own.iter().chain(&foreign).rev().cloned().collect::<Vec<_>>());
    let provisioned = |from: &Device, scopes: &[&str]| {
        let (snapshot, platform): (_, Platform) = (Arc::new(MemoryDisk::default()), net.platform());
        from.snapshot(&*snapshot).unwrap();
        meetsync::provision(&platform, snapshot, Provenance::ThisMachine, &keeping(scopes), &mut |_, _| ())
            .unwrap();
        let device = Device::open(platform, net.teams[0][1].identity(), settings()).unwrap();
        assert!(!device.status().unwrap().caught_up && device.keep() == keeping(scopes).keep);
        assert_eq!([&own, &without_heads(&foreign)].map(|facts| count_held(&device, facts)), [own.len(), 0]);
        device
    };
    let phone = provisioned(&depot, &["r0"]);
    reconcile([&phone, &depot]);
    assert!(phone.status().unwrap().confirmed);
    for scopes in [&[][..], &["r0"], &["r0/t0"]] {
        provisioned(&phone, scopes);
    }
}

#[test]
fn a_snapshot_does_not_hand_on_its_sources_own_subtree() {
    let net = Network::new();
    let visitor = &net.teams[1][1];
    let subkey = net.enroll(visitor, Role::Subkey);
    // Only the subkey's own store holds that enrollment.
    for (owner, intake) in [(visitor, Intake::Refused(Refusal::NotKept)), (&subkey, Intake::AlreadyHeld)] {
        let (source, depot) = (join(&net, owner, &["r0"]), net.device(&net.root, &[subkey.enrollment()]));
        assert_eq!(source.add_facts(&[subkey.enrollment()]).unwrap(), [intake]);
        let (snapshot, platform) = (Arc::new(MemoryDisk::default()), net.platform());
        source.snapshot(&*snapshot).unwrap();
        meetsync::provision(&platform, snapshot, Provenance::ThisMachine, &keeping(&["r0"]), &mut |_, _| ())
            .unwrap();
        let phone = Device::open(platform, net.teams[0][1].identity(), settings()).unwrap();
        give(&phone, &[net.revoke(visitor, &subkey)]);
        reconcile([&phone, &depot]);
        assert!(is_revoked(&depot, &subkey));
    }
}

#[test]
fn in_a_scope_that_it_does_not_keep_it_only_revokes() {
    let net = Network::new();
    let (team, heir) = (&net.teams[0], net.admin(&net.root, "r0"));
    let subkey = net.enroll(&team[0], Role::Subkey);
    let depot = net.device(&net.root, &[heir.enrollment(), subkey.enrollment()]);
    let [admin, successor] =
        [(&team[0], "r1"), (&heir, "r0/t0")].map(|(it, kept)| caught_up(&net, it, &[kept], &depot));
    let unkept = |error| match error {
        Some(Error::Caller(CallerError::OwnScopeNotKept(own))) => own,
        other => panic!("{other:?}"),
    };
    let (leaver, invitation) = (net.coordinators[0].key(), successor.invite(Default::default()).unwrap());
    let before = admin.status().unwrap().facts;
    for error in [
        admin.sign_roster(scope("r0/t0"), None, Vec::new(), WhenStale::SignAnyway).err(),
        admin.raise_allowance(&team[1].key(), 100, WhenStale::Refuse).err(),
        admin.consent_to_successor(&leaver, &invitation, WhenStale::Refuse, || true).err(),
    ] {
        assert_eq!(unkept(error), team[0].scope);
    }
    assert_eq!(admin.status().unwrap().facts, before);
    assert_eq!(unkept(successor.plan_takeover(&team[0].key()).err()), heir.scope);

    admin.revoke(&admin.plan_revocation(team[1].key()).unwrap(), Vec::new()).unwrap();
    give(&admin, &[net.revoke(&team[0], &subkey)]);
    reconcile([&admin, &depot]);
    assert!(is_revoked(&depot, &team[1]) && is_revoked(&depot, &subkey));
}

#[test]
fn a_successor_takes_over_only_if_it_keeps_all_of_the_leavers_and_the_team_follows() {
    let net = Network::new();
    let (leaver, team, heir) = (&net.coordinators[0], &net.teams[0], net.admin(&net.root, "r0"));
    let rosters = [net.roster(&team[0], 1, team), leaver.roster("r0/office", 1, &[&team[0]])];
    let depot = net.device(&net.root, &[&heir.chain[..], &rosters].concat());
    let [admin, phone, too_narrow] =
        [&team[0], &team[1], &heir].map(|it| caught_up(&net, it, &["r0/t0"], &depot));
    let invitation = Invitation::new(&heir.charter, &heir.secret, Default::default()).unwrap();
    admin.consent_to_successor(&leaver.key(), &invitation, WhenStale::Refuse, || true).unwrap();
    reconcile([&admin, &depot]);
    assert_eq!(why(too_narrow.plan_takeover(&leaver.key())), Staleness::NotKept);

    let successor = caught_up(&net, &heir, &["r0"], &depot);
    let plan = successor.plan_takeover(&leaver.key()).unwrap();
    successor.take_over(&leaver.key(), &[team[0].key()], plan.basis).unwrap();
    reconcile([&admin, &successor]);
    assert!(admin.follow_handovers().unwrap() > 0);
    give(&admin, &[net.revoke(&net.root, leaver)]);
    reconcile([&admin, &depot]);
    reconcile([&phone, &depot]);
    assert!(phone.is_allowed(&team[2].key(), &team[0].scope).unwrap());
    reconcile([&successor, &depot]);
    assert!(depot.is_allowed(&team[0].key(), &scope("r0/office")).unwrap());
}

#[test]
fn its_allowances_are_those_of_the_largest_network() {
    let net = Network::new();
    let team = &net.teams[0];
    let subkeys: Vec<Fact> = team[1].subkeys(4);
    let mut lowered = settings();
    lowered.allowances.device_bytes = 1000;
    let (history, source) = (net.filler_in(1..3, 3000), net.device(&team[1], &subkeys));
    let whole = net.device_with(&team[2], &history, lowered.clone());
    let phone =
        Device::join(net.platform(), team[3].identity(), Settings { keep: vec![scope("r0/t0")], ..lowered });
    for device in [&whole, &phone.unwrap()] {
        meet(device, &source);
        assert_eq!(count_held(device, &subkeys), subkeys.len());
    }
}

#[test]
fn a_coordinator_with_too_many_keys_in_the_scope_is_kept_whole_and_nobody_else() {
    both_ways(|order| {
        let net = Network::new();
        let (team, caps) = (&net.teams[0], Caps { kept_keys: 8, ..settings().caps });
        let puppets: Vec<Member> = (0..20).map(|_| net.admin(&net.coordinators[0], "r0/t0")).collect();
        let (region, foreign) = (net.filler_in(3..4, 20), net.filler_in(1..3, 20));
        let depot =
            net.device_with(&net.root, &[&region[..], &foreign].concat(), Settings { caps, ..settings() });
        for (version, puppet) in (1..).zip(&puppets) {
            give(&depot, &[puppet.enrollment(), net.roster(puppet, version, team)]);
        }
        let phone =
            Device::join(net.platform(), team[1].identity(), Settings { caps, ..keeping(&["r0/t0"]) })
                .unwrap();
        reconcile(order([&phone, &depot]));
        assert_eq!(phone.roster(&team[0].scope).unwrap().unwrap().version, 20);
        assert_eq!(
            [&region, &without_heads(&foreign)].map(|facts| count_held(&phone, facts)),
            [region.len(), 0]
        );
    });
}

#[test]
fn it_keeps_what_a_member_has_signed_as_a_subkey_of_its_sponsor() {
    both_ways(|order| {
        let net = Network::new();
        let (team, sponsor) = (&net.teams[0], &net.coordinators[0]);
        let (twin, other) =
            (net.enroll_again(sponsor, &team[0], Role::Subkey), net.enroll(sponsor, Role::Subkey));
        let kept = [twin.enrollment(), twin.notice(&net.revoke(&team[0], &team[2]))];
        let depot = net.device(&net.root, &[&kept[..], &[other.enrollment()]].concat());
        let phone = join(&net, &team[1], &["r0/t0"]);
        let [dialer, listener] = order([&phone, &depot]);
        meet(dialer, listener);

        assert_eq!((count_held(&phone, &kept), phone.status().unwrap().confirmed), (2, true));
        assert_eq!([0, 2].map(|place| phone.is_trusted(&team[place].key()).unwrap()), [true, false]);
        assert_eq!(count_held(&phone, &[other.enrollment()]), 0);
        assert_eq!(why(phone.is_trusted(&other.key())), Staleness::NotKept);
    });
}

#[test]
fn hundreds_of_admins_do_not_make_a_kept_team_unkept() {
    let net = Network::new();
    let (team, depot) = (&net.teams[0], net.device(&net.root, &[]));
    // Nobody has so many that its whole subtree is kept.
    for _ in 0..20 {
        let deputy = net.admin(&net.coordinators[0], "r0");
        let puppets = (0..14).map(|_| net.admin(&deputy, "r0/t0").enrollment());
        give(&depot, &Vec::from_iter(puppets.chain([deputy.enrollment()])));
    }
    let phone = caught_up(&net, &team[1], &["r0/t0"], &depot);
    assert_eq!(phone.roster(&team[0].scope).unwrap(), None);

    let latest = net.admin(&net.coordinators[0], "r0/t0");
    give(&depot, &[latest.enrollment(), net.roster(&latest, 7, team)]);
    give(&phone, &[latest.enrollment()]);
    assert!(matches!(why(phone.roster(&team[0].scope)), Staleness::NotAgreed { .. }));
    reconcile([&phone, &depot]);
    assert_eq!(phone.roster(&team[0].scope).unwrap().unwrap().version, 7);
}

/// Lets the two meet, and calls `meanwhile` after that `turn`. Neither may name a subtree as unsettled.
fn assert_settled_despite(devices: [&Device; 2], at_turn: usize, meanwhile: impl Fn()) {
    let mut ends = sessions(devices);
    for turn in 0..100 {
        while let Some(bytes) = ends[turn % 2].transmit() {
            ends[1 - turn % 2].receive(&bytes);
        }
        if turn == at_turn {
            meanwhile();
        }
    }
    for report in ends.map(|end| end.finish()) {
        assert!(report.outcome == Outcome::Partial && report.unsettled.is_empty(), "{at_turn}: {report:?}");
    }
}

#[test]
fn a_new_admin_that_reaches_the_caller_during_a_meeting_leaves_nothing_unsettled() {
    for arrives_at in 0..8 {
        let net = Network::new();
        let depot = net.device(&net.root, &[]);
        let phone = caught_up(&net, &net.teams[0][2], &["r0"], &depot);
        give(&depot, &net.filler(50));
        assert_settled_despite([&phone, &depot], arrives_at, || {
            give(&phone, &[net.admin(&net.root, "r0/t0").enrollment()])
        });
    }
}

#[test]
fn nor_does_one_that_reaches_either_side_or_both_whoever_calls() {
    let net = Network::new();
    let admin = [net.admin(&net.root, "r0/t0").enrollment()];
    for (arrives_at, reached, news) in itertools::iproduct!(0..6, [0..1, 1..2, 0..2], [0, 50]) {
        both_ways(|order| {
            let depot = net.device(&net.root, &[]);
            let phone = caught_up(&net, &net.teams[0][2], &["r0"], &depot);
            give(&depot, &net.filler(news));
            assert_settled_despite(order([&phone, &depot]), arrives_at, || {
                [&phone, &depot][reached.clone()].iter().for_each(|device| give(device, &admin))
            });
        });
    }
}

#[test]
fn nor_does_an_admin_that_falls_at_the_listener_among_many_others() {
    let net = Network::new();
    let admins =
        Vec::from_iter((0..301).map(|n| net.admin(&net.root, if n == 150 { "r0/t0" } else { "r1/x" })));
    let enrollments = Vec::from_iter(admins.iter().map(|admin| admin.enrollment()));
    let revocations = Vec::from_iter(admins.iter().map(|admin| net.revoke(&net.root, admin)));
    let news = [&enrollments[..], &revocations].concat();
    for arrives_at in 0..8 {
        let depot = net.device(&net.root, &[]);
        let phone = caught_up(&net, &net.teams[0][2], &["r0"], &depot);
        give(&phone, &enrollments[150..151]);
        assert_settled_despite([&phone, &depot], arrives_at, || give(&depot, &news));
        assert!(phone.roster(&net.teams[0][0].scope).is_ok(), "it refuses after turn {arrives_at}");
    }
}

#[test]
fn a_new_admin_that_reaches_only_the_caller_during_a_meeting_stops_no_answer() {
    let net = Network::new();
    let admin = [net.admin(&net.root, "r0/t0").enrollment()];
    for arrives_at in 0..8 {
        let depot = net.device(&net.root, &[]);
        let phone = caught_up(&net, &net.teams[0][2], &["r0"], &depot);
        net.clock.advance(settings().stale_after);
        give(&depot, &net.filler(50));
        assert_settled_despite([&phone, &depot], arrives_at, || give(&phone, &admin));
        assert!(phone.roster(&net.teams[0][0].scope).is_ok(), "it refuses after turn {arrives_at}");
    }
}
