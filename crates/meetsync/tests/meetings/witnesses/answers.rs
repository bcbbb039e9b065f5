//! What a device may answer: a yes needs agreement with a witness on all that it rests on.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Key, Role};
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Error, Outcome, Staleness, WhenStale};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{Member, Network};

use crate::junk::{SHAPES, enrollments, revocations, rosters};

const HOUR: Duration = Duration::from_secs(3600);

#[track_caller]
pub fn why<T: std::fmt::Debug>(answer: Result<T, Error>) -> Staleness {
    match answer {
        Err(Error::Stale(why)) => why,
        other => panic!("it answered {other:?}"),
    }
}

fn not_agreed(member: &Member) -> Staleness {
    Staleness::NotAgreed { subtree: Some(member.key()) }
}

fn allowed(device: &Device, team: &[Member]) -> Result<bool, Error> {
    device.is_allowed(&team[3].key(), &team[0].scope)
}

fn wait(net: &Network, time: Duration) {
    net.clock.advance(time);
}

/// It once refused everything until it had the whole backlog.
#[test]
fn a_returning_device_answers_for_both_teams_and_all_members_after_one_meeting() {
    both_ways(|order| {
        let net = Network::new();
        let (ahead, behind) = net.pair(&net.filler(1000));
        let (own, peers) = (&net.teams[21], &net.teams[20]);
        let subkey = net.enroll(&own[1], Role::Subkey);
        [&ahead, &behind].into_iter().for_each(|device| give(device, &[subkey.enrollment()]));
        let backlog = net.filler(20_000);
        give(&ahead, &backlog);
        give(&ahead, &rosters(&net, &own[0], 2000));
        give(&ahead, &[net.roster(&own[0], 1 << 50, &own[..4]), net.revoke(&own[1], &subkey)]);
        let [dialer, listener] = order([&ahead, &behind]);
        net.meet(dialer, listener, 1.5);

        assert!(allowed(&behind, own).unwrap() && allowed(&behind, peers).unwrap());
        assert!(!behind.is_allowed(&own[4].key(), &own[0].scope).unwrap());
        assert!(net.teams.iter().flatten().all(|member| behind.is_trusted(&member.key()).unwrap()));
        assert!(count_held(&behind, &backlog) < backlog.len() / 4);
        for team in net.teams.iter().map(|team| &team[0].scope) {
            let right = ahead.trust().unwrap().apparent_roster(team).unwrap();
            assert!(behind.roster(team).ok().is_none_or(|roster| roster == right));
        }
        assert_eq!(why(behind.is_trusted(&Key([7; 32]))), Staleness::NotAgreed { subtree: None });
        net.meet(dialer, listener, 1.5);
        net.meet(dialer, listener, 1.5);
        net.meet(dialer, listener, 1.5);
        assert!(!behind.is_trusted(&subkey.key()).unwrap());
    });
}

#[test]
fn a_flood_silences_only_what_the_flooder_could_change() {
    for (shape, hides_admins) in SHAPES.into_iter().zip([false, false, true, false]) {
        let net = Network::new();
        let (holder, other) = net.pair(&net.filler(1000));
        let team = &net.teams[0];
        give(&holder, &shape(&net, &team[0], if hides_admins { 40_000 } else { 6000 }));
        net.meet(&holder, &other, 1.5).assert_both(Outcome::Partial);
        assert!(net.teams[1..].iter().all(|team| allowed(&other, team).unwrap()));
        assert!(other.is_trusted(&team[0].key()).unwrap());
        if hides_admins {
            assert_eq!(why(other.roster(&team[0].scope)), not_agreed(&team[0]));
        }
    }
}

#[test]
fn no_yes_is_given_while_a_revocation_or_a_roster_may_lie_in_what_is_left() {
    let net = Network::new();
    let (holder, other) = net.pair(&net.filler(1000));
    let (team, coordinator) = (&net.teams[0], &net.coordinators[1]);
    let subkeys: Vec<Member> = (0..50).map(|_| net.enroll(&team[1], Role::Subkey)).collect();
    [&holder, &other]
        .into_iter()
        .for_each(|d| give(d, &subkeys.iter().map(Member::enrollment).collect::<Vec<_>>()));
    give(&holder, &revocations(&net, &team[0], 8000));
    give(&holder, &revocations(&net, &team[1], 8000));
    // Conflicts all the way down, by an admin above the team.
    let conflict = |n: u64| {
        let roster = meetsync::fact::Roster::new(
            net.teams[1][0].scope.clone(),
            1 << 40 | (n / 2),
            [Key([n as u8; 32])],
        );
        net.sign(coordinator, meetsync::fact::Body::Roster(roster))
    };
    give(&holder, &(0..8000).map(conflict).collect::<Vec<_>>());
    net.meet(&other, &holder, 1.5);
    let refused =
        |members: &[Member]| members.iter().filter(|member| other.is_trusted(&member.key()).is_err()).count();
    assert!(refused(&team[1..]) > 0 && refused(&subkeys) > 25);
    assert_eq!(why(other.roster(&net.teams[1][0].scope)), not_agreed(coordinator));
}

#[test]
fn an_agreement_lapses_with_its_witness_and_an_older_one_stands() {
    let net = Network::new();
    let history = net.filler(1000);
    let (device, honest) = net.pair(&history);
    let (stolen, team) = (&net.teams[2][2], &net.teams[4]);
    let thief = net.device(stolen, &history);
    net.meet(&device, &thief, 3.0).assert_both(Outcome::Complete);
    give(&device, &[net.revoke(&net.teams[2][0], stolen)]);
    assert_eq!(why(allowed(&device, team)), Staleness::WitnessUntrusted { witness: stolen.key() });
    assert_eq!(why(device.is_trusted(&Key([7; 32]))), Staleness::WitnessUntrusted { witness: stolen.key() });
    assert!(!device.is_trusted(&stolen.key()).unwrap(), "a no for a revoked key needs no more");

    net.meet(&device, &honest, 3.0);
    wait(&net, HOUR);
    let second = &net.teams[5][2];
    net.meet(&device, &net.device(second, &history), 3.0).assert_both(Outcome::Complete);
    assert_eq!(device.verdict(&team[3].key(), None).unwrap().witness, Some(second.key()));
    give(&device, &[net.depose(5)]);
    let answer = device.verdict(&team[3].key(), Some(&team[0].scope)).unwrap();
    assert_eq!((answer.value, answer.witness, answer.age_seconds / 60), (true, Some(honest.key()), 60));
    assert!(!device.is_trusted(&Key([7; 32])).unwrap());
}

#[test]
fn each_agreement_expires_by_its_own_age() {
    let net = Network::new();
    let (device, peer) = net.pair(&net.filler(1000));
    let flooded = &net.teams[0];
    net.meet(&device, &peer, 3.0).assert_both(Outcome::Complete);
    wait(&net, 20 * HOUR);
    let conflict = |n: u64| net.roster(&flooded[0], 1 << 40 | (n / 2), &flooded[..n as usize % 2]);
    give(&peer, &(0..8000).map(conflict).collect::<Vec<_>>());
    net.meet(&device, &peer, 1.5).assert_both(Outcome::Partial);
    let age =
        |team: &[Member]| device.roster_in_force(&team[0].scope).map(|answer| answer.age_seconds / 3600);
    assert_eq!((age(flooded).unwrap(), age(&net.teams[1]).unwrap()), (20, 0));
    wait(&net, 4 * HOUR);
    assert_eq!((why(age(flooded)), age(&net.teams[1]).unwrap()), (not_agreed(&flooded[0]), 4));
    assert!(matches!(why(device.is_trusted(&Key([7; 32]))), Staleness::NotAgreed { .. }));
    wait(&net, 20 * HOUR);
    assert!(matches!(why(age(&net.teams[1])), Staleness::Expired { .. }));
}

#[test]
fn a_thiefs_many_keys_cannot_push_out_an_honest_agreement() {
    let net = Network::new();
    let (device, honest) = net.pair(&[]);
    net.meet(&device, &honest, 3.0);
    for _ in 0..80 {
        let spare = net.enroll(&net.teams[2][0], Role::Device);
        net.meet(&device, &net.device(&spare, &[]), 3.0).assert_both(Outcome::Complete);
    }
    give(&device, &[net.depose(2)]);
    assert_eq!(device.verdict(&net.teams[4][3].key(), None).unwrap().witness, Some(honest.key()));
}

#[test]
fn a_cut_meeting_counts_however_many_complete_ones_have_expired_before_it() {
    let net = Network::new();
    let device = net.device(&net.teams[0][1], &[]);
    for _ in 0..70 {
        let tablet = net.enroll(&net.teams[2][0], Role::Device);
        net.meet(&device, &net.device(&tablet, &[]), 3.0).assert_both(Outcome::Complete);
    }
    net.clock.advance(settings().stale_after + HOUR);
    let admins = (0..4000).map(|_| net.enroll(&net.teams[20][0], Role::Admin).enrollment());
    let peer = net.device(&net.teams[2][1], &admins.collect::<Vec<_>>());
    net.meet(&device, &peer, 3.0).assert_both(Outcome::Partial);
    assert!(device.is_trusted(&net.teams[0][2].key()).unwrap());
}

#[test]
fn signing_needs_agreement_on_the_signers_chain_and_the_teams_highest_version() {
    let net = Network::new();
    let (admin, coordinator) = (&net.teams[0][0], &net.coordinators[0]);
    let (device, peer) = (net.device(admin, &[]), net.device(&net.teams[1][1], &[]));
    let sign = || device.sign_roster(admin.scope.clone(), None, vec![admin.key()], WhenStale::Refuse);
    assert_eq!(why(sign()), Staleness::JustStarted);
    let admins = (0..4000).map(|_| net.enroll(coordinator, Role::Admin).enrollment());
    give(&peer, &admins.collect::<Vec<_>>());
    net.meet(&device, &peer, 1.0);
    assert_eq!(why(sign()), not_agreed(coordinator));
    net.meet(&device, &peer, 30.0).assert_both(Outcome::Complete);
    sign().unwrap();
}

#[test]
fn a_first_witness_is_not_believed_about_its_branch_under_a_second_sponsor() {
    let net = Network::new();
    let admin = &net.teams[3][0];
    let again = net.enroll_again(&net.teams[6][0], admin, Role::Admin);
    let puppet = net.enroll(&again, Role::Device);
    let new = net.restart(Arc::new(MemoryDisk::default()), &net.teams[0][4], settings());
    let thief = net.device(&net.teams[3][2], &[again.enrollment(), puppet.enrollment()]);
    net.meet(&new, &thief, 10.0).assert_both(Outcome::Complete);
    for key in [admin.key(), puppet.key()] {
        assert_eq!(why(new.is_trusted(&key)), Staleness::Unconfirmed { branch: net.coordinators[0].key() });
    }
}

/// A wiped device once caught up from a thief that left its own revocation out, and then vouched for others.
#[test]
fn a_first_witness_is_not_believed_about_its_own_branch_until_another_confirms_it() {
    let net = Network::new();
    let (own, other) = (&net.teams[1], &net.teams[3]);
    let history = net.filler(300);
    let disk = Arc::new(MemoryDisk::default());
    let new = net.restart(disk.clone(), &own[4], settings());
    let thief = net.device(&other[2], &history);
    net.meet(&new, &thief, 10.0).assert_both(Outcome::Complete);
    let unconfirmed = Staleness::Unconfirmed { branch: net.coordinators[0].key() };
    assert!(allowed(&new, own).unwrap() && allowed(&new, &net.teams[5]).unwrap());
    assert_eq!(
        [why(new.is_trusted(&thief.key())), why(new.is_trusted(&other[0].key()))],
        [&unconfirmed; 2].map(Clone::clone)
    );
    assert_eq!(why(new.roster(&other[0].scope)), unconfirmed);

    drop(new);
    let new = net.restart(disk, &own[4], settings());
    net.meet(&new, &net.device(&other[3], &history), 10.0).assert_both(Outcome::Complete);
    assert_eq!(why(new.is_trusted(&thief.key())), unconfirmed);
    let newcomer = net.new_device(&net.teams[7][1]);
    net.meet(&newcomer, &new, 10.0).assert_both(Outcome::Complete);
    assert_eq!(why(newcomer.is_trusted(&new.key())), Staleness::NotCaughtUp);

    net.meet(&new, &net.device(&net.teams[5][1], &history), 10.0).assert_both(Outcome::Complete);
    assert!(new.status().unwrap().confirmed && allowed(&new, other).unwrap());
}

#[test]
fn its_own_root_confirms_a_new_device_at_once_but_only_by_a_whole_meeting() {
    let net = Network::new();
    let new = net.new_device(&net.teams[0][4]);
    let admin = net.device(&net.root, &enrollments(&net, &net.teams[1][2], 2000));
    net.meet(&new, &admin, 1.0).assert_both(Outcome::Partial);
    assert_eq!(why(new.is_trusted(&admin.key())), Staleness::NotCaughtUp);
    net.meet(&new, &admin, 10.0).assert_both(Outcome::Complete);
    assert!(new.status().unwrap().confirmed && new.is_trusted(&admin.key()).unwrap());
}
