//! Each subtree gets a bounded share of the disk.

use std::sync::Arc;

use meetsync::fact::{Body, Fact, Role};
use meetsync::platform::MemoryDisk;
use meetsync::{Allowances, Device, Error, Event, Outcome, Settings, Staleness, WhenStale};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{TEAMS, count_held, give, held, is_revoked, settings};
use meetsync_testkit::{Member, Network};

use crate::junk::{SHAPES, enrollments, revocations, rosters, sybils};

const SMALL: Allowances = Allowances { device_bytes: 60_000, team_bytes: 200_000, region_bytes: 900_000 };

fn small() -> Settings {
    Settings { allowances: SMALL, ..settings() }
}

fn bytes_held(device: &Device, facts: &[Fact]) -> u64 {
    let held = held(device);
    facts.iter().filter(|fact| held.contains(&fact.id())).map(|fact| fact.bytes().len() as u64).sum()
}

fn warned_of(device: &Device) -> Vec<meetsync::fact::Key> {
    device.status().unwrap().allowances.iter().map(|warning| warning.key).collect()
}

/// A thief once filled every disk by small pieces, and again after each restart.
#[test]
fn a_thief_stays_within_its_allowance_over_any_meetings_restarts_and_keys() {
    let by_device = [enrollments, revocations].map(|shape| (shape, 2, SMALL.device_bytes));
    for (shape, thief, allowance) in
        SHAPES.map(|shape| (shape, 0, SMALL.team_bytes)).into_iter().chain(by_device)
    {
        both_ways(|order| {
            let net = Network::new();
            let (thief, victim) = (&net.teams[0][thief], &net.teams[21][4]);
            let disk = Arc::new(MemoryDisk::default());
            drop(net.device_on(disk.clone(), victim, &[]));
            let (holder, mut junk) = (net.device(thief, &[]), Vec::new());
            for size in [100, 2000, 100, 1000] {
                let (more, honest) = (shape(&net, thief, size), net.filler_in(1..TEAMS, 50));
                give(&holder, &[&more[..], &honest].concat());
                junk.extend(more);
                let victim = net.restart(disk.clone(), victim, small());
                let [dialer, listener] = order([&holder, &victim]);
                let meeting = net.meet(dialer, listener, 30.0);
                assert_eq!(count_held(&victim, &honest), honest.len());
                assert!(bytes_held(&victim, &junk) <= allowance);
                if junk.len() > 100 {
                    meeting.assert_both(Outcome::Partial);
                    assert!(meeting.round_trips < 80.0, "it goes on for {}", meeting.round_trips);
                    assert!(bytes_held(&victim, &junk) > allowance / 3);
                    assert_eq!(
                        (&meeting.reports[0].unsettled, warned_of(&victim)),
                        (&vec![thief.key()], vec![thief.key()])
                    );
                }
            }
            // A device with a full subtree still gives all that it took.
            let (victim, third) = (net.restart(disk, victim, small()), net.device(&net.teams[22][4], &[]));
            net.meet(&third, &victim, 30.0);
            let is_in_force = |fact: &&Fact| {
                fact.as_revocation().is_some_and(|it| {
                    victim.trust().unwrap().revocation(&it.key).unwrap().as_ref() == Some(fact)
                })
            };
            let taken = junk.iter().filter(is_in_force).map(Fact::id).chain(held(&victim));
            assert_eq!(held(&third), taken.collect());
        });
    }
}

/// It says at once which subtrees are full, and a peer that waits for its chain must keep that for later.
#[test]
fn a_device_with_a_full_subtree_meets_a_peer_that_does_not_know_it() {
    both_ways(|order| {
        let net = Network::new();
        let (thief, newcomer) = (&net.teams[0][0], net.enroll(&net.teams[21][0], Role::Device));
        let victim = net.device_with(&newcomer, &[net.revoke(&net.teams[5][0], &net.teams[5][4])], small());
        net.meet(&net.device(thief, &rosters(&net, thief, 4000)), &victim, 30.0)
            .assert_both(Outcome::Partial);

        let peer = net.device(&net.teams[22][4], &[]);
        let [dialer, listener] = order([&peer, &victim]);
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Complete);
    });
}

#[test]
fn what_a_thief_revokes_of_its_own_still_counts_beyond_one_further_allowance_for_an_admin() {
    for (place, role, bound) in
        [(0, Role::Admin, 2 * SMALL.team_bytes), (2, Role::Subkey, SMALL.device_bytes)]
    {
        let net = Network::new();
        let thief = &net.teams[0][place];
        let (holder, victim) = (net.device(thief, &[]), net.device_with(&net.teams[21][4], &[], small()));
        let mut junk = Vec::new();
        for _ in 0..12 {
            let puppet = net.enroll(thief, role);
            let unknown = |_| net.sign(&puppet, Body::Unknown { kind: 200, bytes: vec![0; 100] });
            let signed = if role == Role::Admin {
                rosters(&net, &puppet, 500)
            } else {
                (0..100).map(unknown).collect()
            };
            let filling = [vec![puppet.enrollment()], signed].concat();
            give(&holder, &filling);
            net.meet(&holder, &victim, 30.0);
            give(&holder, &[net.revoke(thief, &puppet)]);
            junk.extend(filling);
        }
        assert!((bound * 3 / 4..=bound).contains(&bytes_held(&victim, &junk)));
    }
}

#[test]
fn a_full_subtree_keeps_out_no_revocation_of_a_key_that_was_trusted() {
    both_ways(|order| {
        let net = Network::new();
        let team = &net.teams[0];
        let subkey = net.enroll(&team[4], Role::Subkey);
        let holder = net.device(&net.teams[20][4], &[subkey.enrollment()]);
        let victim = net.device_with(&net.teams[21][4], &[subkey.enrollment()], small());
        give(&holder, &sybils(&net, &team[0], 2000));
        let [dialer, listener] = order([&holder, &victim]);
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Partial);

        give(&holder, &[net.revoke(&team[0], &team[3]), net.revoke(&team[4], &subkey)]);
        give(&holder, &[revocations(&net, &team[0], 4000), revocations(&net, &team[4], 4000)].concat());
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Partial);
        assert!(is_revoked(&victim, &team[3]) && is_revoked(&victim, &subkey));
    });
}

#[test]
#[should_panic(expected = "the honest subkey has not crossed")] // Known issue: bug 54.
fn a_tablet_that_was_known_before_its_admin_filled_the_subtree_goes_on_working() {
    let net = Network::new();
    let team = &net.teams[0];
    let holder = net.device(&net.teams[20][4], &sybils(&net, &team[0], 2000));
    let victim = net.device_with(&net.teams[21][4], &[], small());
    net.meet(&holder, &victim, 30.0).assert_both(Outcome::Partial);

    let news = [(); 3].map(|()| net.enroll(&team[4], Role::Subkey).enrollment());
    give(&holder, &news);
    for [dialer, listener] in [[&holder, &victim], [&victim, &holder]] {
        net.meet(dialer, listener, 30.0);
    }
    assert!(count_held(&victim, &news) == news.len(), "the honest subkey has not crossed");
}

/// Whether a tablet's new subkeys cross, once a thief beside it in the team has flooded.
fn works_beside_a_stolen(role: Role) -> bool {
    let net = Network::new();
    let team = &net.teams[0];
    let thief = net.enroll(&team[0], role);
    let junk = [vec![thief.enrollment()], enrollments(&net, &thief, 2000)].concat();
    let holder = net.device(&net.teams[20][4], &junk);
    let victim = net.device_with(&net.teams[21][4], &[], small());
    net.meet(&holder, &victim, 30.0).assert_both(Outcome::Partial);

    let news = [(); 3].map(|()| net.enroll(&team[4], Role::Subkey).enrollment());
    give(&holder, &news);
    for [dialer, listener] in [[&holder, &victim], [&victim, &holder]] {
        net.meet(dialer, listener, 30.0);
    }
    count_held(&victim, &news) == news.len()
}

#[test]
fn control_a_stolen_tablet_leaves_room_for_the_rest_of_its_team() {
    assert!(works_beside_a_stolen(Role::Device));
}

#[test]
fn a_stolen_deputy_leaves_room_for_the_rest_of_its_team() {
    assert!(works_beside_a_stolen(Role::Admin), "the honest subkey has not crossed");
}

#[test]
fn a_thief_cannot_keep_out_its_guardians_by_filling_the_subtree_first() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let new = net.restart(Arc::new(MemoryDisk::default()), &net.teams[21][4], small());
    give(&new, &[net.coordinators[0].enrollment(), thief.enrollment()]);
    give(&new, &rosters(&net, thief, 2000));
    net.meet(&new, &net.device(&net.teams[20][4], &[net.depose(0)]), 3.0).assert_both(Outcome::Complete);
    assert!(is_revoked(&new, thief));
    assert_eq!(warned_of(&new), []);
}

/// Two stolen tablets once got their honest admin named as the flooder.
#[test]
fn full_devices_are_named_themselves_and_their_team_goes_on() {
    let net = Network::new();
    let team = &net.teams[0];
    let history = net.filler(300);
    let (holder, victim) =
        (net.device(&net.teams[20][4], &history), net.device_with(&net.teams[21][4], &history, small()));
    let mut watcher = victim.watch();
    give(&holder, &[enrollments(&net, &team[4], 1000), enrollments(&net, &team[5], 1000)].concat());
    give(&holder, &[net.roster(&team[0], 1 << 40, &team[..4])]);
    net.meet(&holder, &victim, 30.0).assert_both(Outcome::Partial);
    assert_eq!(victim.roster(&team[0].scope).unwrap().unwrap().version, 1 << 40);
    let mut expected = vec![team[4].key(), team[5].key()];
    let events = std::iter::repeat_with(|| watcher.poll().unwrap().events).take(3).flatten();
    let mut told: Vec<_> = events
        .filter_map(|event| if let Event::Allowance { warning } = event { Some(warning.key) } else { None })
        .collect();
    expected.sort();
    told.sort();
    assert_eq!(told, expected);

    give(&holder, &[net.revoke(&team[0], &team[4]), net.revoke(&team[0], &team[5])]);
    net.meet(&holder, &victim, 1.0).assert_both(Outcome::Complete);
    assert_eq!(warned_of(&victim), []);
}

#[test]
fn a_warning_comes_in_good_time_and_ends_when_the_sponsor_raises_the_allowance() {
    let net = Network::new();
    let (sponsor, busy) = (&net.teams[0][0], &net.teams[0][2]);
    let (holder, other) = (net.device(sponsor, &[]), net.device_with(&net.teams[21][4], &[], small()));
    let meet = |count| {
        give(&holder, &enrollments(&net, busy, count));
        net.meet(&holder, &other, 30.0).reports[0].outcome
    };
    assert_eq!((meet(80), warned_of(&other)), (Outcome::Complete, vec![]));
    assert_eq!((meet(30), warned_of(&other)), (Outcome::Complete, vec![busy.key()]));
    let first = &other.status().unwrap().allowances[0];
    // It counts the commit that raised the warning, which holds some or all of the last 30 of 110 facts.
    assert!((1..=first.used_bytes * 30 / 110).contains(&first.grown_bytes), "{first:?}");
    meet(10);
    let warning = &other.status().unwrap().allowances[0];
    let grown = warning.grown_bytes - first.grown_bytes;
    assert!(warning.allowance_bytes == SMALL.device_bytes && (4000..10_000).contains(&grown), "{warning:?}");
    assert_eq!(grown, warning.used_bytes - first.used_bytes);
    assert_eq!(meet(60), Outcome::Partial);

    holder.raise_allowance(&busy.key(), 1, WhenStale::SignAnyway).unwrap();
    assert_eq!((meet(0), warned_of(&other)), (Outcome::Complete, vec![]));
}

#[test]
fn a_subtree_that_is_found_full_is_no_longer_agreed_on() {
    let net = Network::new();
    let team = &net.teams[0];
    let history = net.filler(300);
    let (honest, victim) =
        (net.device(&net.teams[20][4], &history), net.device_with(&net.teams[21][4], &history, small()));
    net.meet(&honest, &victim, 3.0).assert_both(Outcome::Complete);
    let holder = net.device(&net.teams[22][4], &[history, rosters(&net, &team[0], 3000)].concat());
    net.meet(&holder, &victim, 30.0).assert_both(Outcome::Partial);
    assert!(matches!(victim.roster(&team[0].scope), Err(Error::Stale(Staleness::NotAgreed { .. }))));
    assert!(victim.roster(&net.teams[3][0].scope).is_ok() && victim.is_trusted(&team[0].key()).unwrap());
}

#[test]
fn a_new_device_catches_up_beside_a_full_subtree() {
    both_ways(|order| {
        let net = Network::new();
        let admin =
            net.device(&net.teams[21][0], &[net.filler(1000), sybils(&net, &net.teams[0][0], 3000)].concat());
        let new = Device::join(net.platform(), net.teams[21][4].identity(), small()).unwrap();
        let [dialer, listener] = order([&admin, &new]);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Partial);
        assert!(new.is_allowed(&net.teams[3][3].key(), &net.teams[3][0].scope).unwrap());
    });
}

#[test]
fn what_an_operator_hands_in_beyond_an_allowance_fills_no_subtree_above() {
    let net = Network::new();
    let team = &net.teams[0];
    let (holder, other) =
        (net.device_with(&net.teams[20][4], &[], small()), net.device(&net.teams[21][4], &[]));
    give(&holder, &enrollments(&net, &team[2], 3000));
    assert_eq!(warned_of(&holder), [team[2].key()]);
    for revocation in [vec![], vec![net.revoke(&team[0], &team[2])]] {
        give(&holder, &revocation);
        let honest = [rosters(&net, &team[0], 20), net.filler_in(1..TEAMS, 100)].concat();
        give(&other, &honest);
        net.meet(&other, &holder, 2.0);
        assert_eq!(count_held(&holder, &honest), honest.len());
    }
}

/// Such a revocation cannot be taken, since it names an enrollment in the full subtree.
#[test]
fn a_revocation_that_is_stranded_by_a_full_subtree_silences_only_its_own_key() {
    both_ways(|order| {
        let net = Network::new();
        let (thief, team) = (&net.teams[0][0], &net.teams[3]);
        let filling = rosters(&net, thief, 2000);
        let (second, puppet) =
            (net.enroll_again(thief, &team[4], Role::Device), net.enroll(thief, Role::Device));
        let stranded = [
            second.enrollment(),
            net.revoke(thief, &second),
            puppet.enrollment(),
            net.revoke(&net.root, &puppet),
        ];
        let admin = net.device(&net.teams[21][0], &[&net.filler(500)[..], &filling, &stranded].concat());
        let new = Device::join(net.platform(), net.teams[21][4].identity(), small()).unwrap();
        give(&new, &[&[net.coordinators[0].enrollment(), thief.enrollment()], &filling[..]].concat());
        let [dialer, listener] = order([&admin, &new]);
        assert!(net.meet(dialer, listener, 10.0).round_trips < 100.0);
        assert!(new.is_allowed(&team[3].key(), &team[0].scope).unwrap());
        assert!(!matches!(new.is_trusted(&team[4].key()), Ok(true)));
    });
}

/// The busy team fits only once the rest of the store has come.
#[test]
fn an_allowance_grows_with_the_rest_of_the_store() {
    let net = Network::new();
    let root_signed: Vec<Fact> = (0..30_000).map(|version| net.roster(&net.root, version, &[])).collect();
    let busy = rosters(&net, &net.teams[0][0], 1000);
    let admin = net.device(&net.teams[21][0], &[&root_signed[..], &busy].concat());
    let floors = Allowances { team_bytes: 50_000, ..Allowances::default() };
    let new = net.restart(
        Arc::new(MemoryDisk::default()),
        &net.teams[21][4],
        Settings { allowances: floors, ..settings() },
    );
    net.meet(&admin, &new, 120.0).assert_both(Outcome::Complete);
}

/// Forty new teams or five hundred tablets were once called theft.
#[test]
fn honest_bulk_work_is_taken_without_a_warning() {
    let net = Network::new();
    let (holder, other) = net.pair(&[]);
    let admins: Vec<Member> =
        (0..40).map(|team| net.admin(&net.coordinators[0], &format!("r0/new{team}"))).collect();
    let teams =
        admins.iter().flat_map(|admin| [vec![admin.enrollment()], enrollments(&net, admin, 16)].concat());
    give(&holder, &teams.chain(enrollments(&net, &net.root, 3000)).collect::<Vec<_>>());
    net.meet(&holder, &other, 60.0).assert_both(Outcome::Complete);
    assert!(warned_of(&holder).is_empty() && warned_of(&other).is_empty());
}

/// It once left unconfirmed the branch of a chain that it had declined, and so took the same witness for another.
#[test]
fn a_first_witness_whose_chain_is_declined_does_not_confirm_itself() {
    let net = Network::new();
    let (sponsor, thief) = (&net.teams[3][0], net.enroll(&net.teams[3][0], Role::Device));
    let again = net.enroll_again(&net.teams[6][0], &thief, Role::Device);
    let wiped = net.restart(Arc::new(MemoryDisk::default()), &net.teams[0][4], small());
    give(&wiped, &sponsor.chain);
    give(&wiped, &enrollments(&net, sponsor, 2000));
    let thief = net.device(&thief, &[thief.enrollment(), again.enrollment()]);
    for _ in 0..2 {
        net.meet(&wiped, &thief, 10.0);
        let status = wiped.status().unwrap();
        assert!(status.caught_up && !status.confirmed);
        assert!(wiped.is_trusted(&thief.key()).is_err());
    }
}
