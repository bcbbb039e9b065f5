//! A new device answers for its own team once a key above it has briefed it, long before it has caught up.

use meetsync::fact::{Fact, Role};
use meetsync::{Caps, Device, Platform, Settings, Staleness, WhenStale};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{Member, Network, scope};

use super::answers::why;
use crate::same_facts::partial_devices::caught_up;

const OWN: usize = 21;

/// Far more than a few meetings can carry, and a roster without the team's last device.
fn history(net: &Network) -> Vec<Fact> {
    let team = &net.teams[OWN];
    [net.filler(6000), vec![net.roster(&team[0], 1 << 50, &team[..5])]].concat()
}

fn join(net: &Network, member: &Member) -> (Device, Platform) {
    let platform = net.platform();
    (Device::join(platform.clone(), member.identity(), settings()).unwrap(), platform)
}

#[test]
fn it_answers_for_its_team_after_a_meeting_with_its_sponsor_and_for_no_other() {
    both_ways(|order| {
        let net = Network::new();
        let (team, other) = (&net.teams[OWN], &net.teams[3]);
        let [subkey, stolen] = [(); 2].map(|()| net.enroll(&team[1], Role::Subkey));
        let sponsor = net.device(&team[0], &history(&net));
        give(&sponsor, &[subkey.enrollment(), stolen.enrollment(), net.revoke(&team[1], &stolen)]);
        give(&sponsor, &[net.revoke(&other[0], &other[1])]);
        let (new, _) = join(&net, &team[2]);
        let [dialer, listener] = order([&sponsor, &new]);
        net.meet(dialer, listener, 2.0);

        let allowed = |member: &Member| new.is_allowed(&member.key(), &team[0].scope).unwrap();
        assert_eq!([&team[1], &subkey].map(allowed), [true; 2]);
        assert_eq!([&team[5], &stolen, &other[1]].map(allowed), [false; 3]);
        assert_eq!(why(new.roster(&other[0].scope)), Staleness::NotCaughtUp);
        assert_eq!(why(new.is_trusted(&net.enroll(&other[2], Role::Subkey).key())), Staleness::NotCaughtUp);
        let status = new.status().unwrap();
        assert!(status.answers_own_team && !status.caught_up && !status.confirmed);
        assert_eq!((status.stale, status.partly_stale), (None, Some(Staleness::NotCaughtUp)));
    });
}

#[test]
fn no_other_witness_counts_before_its_sponsor_and_any_does_afterwards() {
    let net = Network::new();
    let (team, history) = (&net.teams[OWN], history(&net));
    let [sponsor, mate] = [0, 1].map(|place| net.device(&team[place], &history));
    let (new, platform) = join(&net, &team[2]);
    let allowed = |device: &Device| device.is_allowed(&team[3].key(), &team[0].scope);
    assert!(!net.meet(&new, &mate, 1.0).reports[0].witnessed);
    assert_eq!(why(allowed(&new)), Staleness::NotCaughtUp);

    assert!(!net.meet(&new, &sponsor, 1.0).reports[1].witnessed);
    drop(new);
    let new = Device::open(platform, team[2].identity(), settings()).unwrap();
    assert_eq!(why(allowed(&new)), Staleness::JustStarted);
    net.meet(&new, &mate, 1.0);
    assert!(allowed(&new).unwrap() && !new.status().unwrap().caught_up);
}

#[test]
fn one_that_the_only_root_has_enrolled_answers_for_no_other_team() {
    let net = Network::new();
    let other = &net.teams[3];
    let own = net.enroll_key(&net.root, net.new_key(), Role::Device, scope("hq"), Default::default());
    let rosters = [net.roster(&other[0], 1, other), net.roster(&other[0], 2, &other[..5])];
    let sponsor = net.device(&net.root, &[own.enrollment(), rosters[0].clone()]);
    let keeping = Settings { keep: vec![other[0].scope.clone()], ..settings() };
    let removed = Device::join(net.platform(), other[5].identity(), keeping).unwrap();
    net.meet(&removed, &sponsor, 3.0);
    // These keep it from catching up.
    give(&sponsor, &Vec::from_iter((0..3000).map(|version| other[0].roster("r0/t3/a", version, &[]))));
    let (new, _) = join(&net, &own);
    net.meet(&new, &sponsor, 1.0);
    give(&sponsor, &rosters);
    net.meet(&new, &removed, 1.0);
    assert!(new.status().unwrap().answers_own_team);
    assert_eq!(why(new.is_allowed(&other[5].key(), &other[0].scope)), Staleness::NotCaughtUp);
}

#[test]
fn one_that_has_lost_its_past_catches_up_first() {
    let net = Network::new();
    let team = &net.teams[OWN];
    let sponsor = net.device(&team[0], &history(&net));
    let (wiped, (damaged, _)) = (net.new_device(&team[1]), join(&net, &team[2]));
    net.meet(&damaged, &sponsor, 1.0);
    let store = damaged.ledger().store();
    store.mark_lost_facts(&store.view().unwrap()).unwrap();
    for device in [&wiped, &damaged] {
        net.meet(device, &sponsor, 1.0);
        assert_eq!(why(device.is_trusted(&team[0].key())), Staleness::NotCaughtUp);
    }
}

#[test]
fn a_new_admin_answers_but_signs_nothing_until_it_has_caught_up() {
    let net = Network::new();
    let team = &net.teams[OWN];
    let (sponsor, (new, _)) = (net.device(&net.coordinators[0], &history(&net)), join(&net, &team[0]));
    net.meet(&new, &sponsor, 1.5);
    assert!(new.is_allowed(&team[1].key(), &team[0].scope).unwrap());
    let signed = new.sign_roster(team[0].scope.clone(), None, vec![team[1].key()], WhenStale::Refuse);
    assert_eq!(why(signed), Staleness::NotCaughtUp);
}

/// The sponsor has said nothing of the versions below the one that was in force.
#[test]
fn it_needs_its_sponsor_again_when_an_older_roster_comes_into_force() {
    let net = Network::new();
    let team = &net.teams[OWN];
    let deputy = net.enroll(&team[0], Role::Admin);
    let (sponsor, (new, _)) = (net.device(&team[0], &history(&net)), join(&net, &team[2]));
    give(&sponsor, &[deputy.enrollment(), net.roster(&deputy, 1 << 51, team)]);
    let allowed = || new.is_allowed(&team[5].key(), &team[0].scope);
    net.meet(&new, &sponsor, 1.0);
    assert!(allowed().unwrap());
    let fall = [net.revoke(&team[0], &deputy)];
    [&new, &sponsor].into_iter().for_each(|device| give(device, &fall));
    assert_eq!(why(allowed()), Staleness::NotCaughtUp);
    net.meet(&new, &sponsor, 1.0);
    assert!(!allowed().unwrap());
}

#[test]
fn its_briefing_brings_the_revocation_of_a_device_whose_sponsor_has_fallen() {
    both_ways(|order| {
        let net = Network::new();
        let (team, fallen, history) = (&net.teams[OWN], &net.teams[3], history(&net));
        let [briefer, sponsor] = [&net.coordinators[0], &team[0]].map(|it| net.device(it, &history));
        give(&briefer, &[net.revoke(&fallen[0], &fallen[1]), net.depose(3)]);
        // Later revocations keep it out of the announcement.
        give(&briefer, &Vec::from_iter(net.teams[4..12].iter().map(|it| net.revoke(&it[0], &it[5]))));
        give(&sponsor, &[net.enroll_again(&team[0], &fallen[1], Role::Device).enrollment()]);
        let (new, _) = join(&net, &team[2]);
        for peer in [&briefer, &sponsor] {
            let [dialer, listener] = order([&new, peer]);
            net.meet(dialer, listener, 1.5);
            assert!(new.is_trusted(&team[1].key()).unwrap() && !new.status().unwrap().caught_up);
        }
        assert!(!new.is_trusted(&fallen[1].key()).unwrap());
    });
}

#[test]
fn it_is_not_briefed_while_unattached_revocations_lack_room_because_their_signers_have_not_crossed() {
    both_ways(|order| {
        let net = Network::new();
        let (team, fallen) = (&net.teams[OWN], net.admin(&net.root, "r1"));
        let (mut facts, mut stolen) = ([history(&net), net.filler(12_000)].concat(), Vec::new());
        for _ in 0..20 {
            let admin = net.enroll(&fallen, Role::Admin);
            let again = net.enroll_again(&net.coordinators[1], &admin, Role::Admin);
            facts.push(again.enrollment());
            facts.extend((0..100).map(|_| net.enroll(&again, Role::Device).enrollment()));
            let tablets = [(); 3].map(|()| net.enroll(&admin, Role::Device));
            facts.extend(tablets.iter().map(|tablet| net.revoke(&admin, tablet)));
            stolen.extend(tablets);
        }
        let sponsor = net.device(&team[0], &facts);
        give(&sponsor, &[net.revoke(&net.root, &fallen)]);
        let small = Settings { caps: Caps { unattached_of_strangers: 4, ..settings().caps }, ..settings() };
        let platform = net.platform();
        let mut new = Device::join(platform.clone(), team[2].identity(), small.clone()).unwrap();
        // Only a briefing outlasts a restart.
        let is_briefed = |new: &Device| new.status().unwrap().stale == Some(Staleness::JustStarted);
        for _ in 0..20 {
            let [dialer, listener] = order([&new, &sponsor]);
            net.meet(dialer, listener, 3.0);
            drop(new);
            new = Device::open(platform.clone(), team[2].identity(), small.clone()).unwrap();
            if is_briefed(&new) {
                break;
            }
        }
        assert!(is_briefed(&new));
        assert_eq!(stolen.iter().filter(|tablet| !is_revoked(&new, tablet)).count(), 0);
        assert!(!new.status().unwrap().caught_up);
    });
}

/// Whether the new one of the two is briefed, and has not caught up, after at most so many short meetings.
fn is_briefed_within(meetings: usize, net: &Network, pair: [&Device; 2]) -> bool {
    (0..meetings).any(|_| {
        net.meet(pair[0], pair[1], 3.0);
        pair.iter().any(|device| device.status().is_ok_and(|it| it.answers_own_team && !it.caught_up))
    })
}

/// So many revoked devices of another team have revoked 250 keys each.
fn give_unattached(net: &Network, device: &Device, puppets: usize) {
    for _ in 0..puppets {
        let puppet = net.enroll(&net.coordinators[1], Role::Device);
        let junk = (0..250).map(|_| net.revoke(&puppet, &net.enroll(&puppet, Role::Subkey)));
        give(device, &Vec::from_iter([puppet.enrollment()].into_iter().chain(junk)));
        give(device, &[net.revoke(&net.coordinators[1], &puppet)]);
    }
}

/// Whether a device answers after two short meetings with a sponsor that has their unattached revocations.
fn is_briefed_beside_puppets(puppets: usize) -> bool {
    let net = Network::new();
    let team = &net.teams[OWN];
    let sponsor = net.device(&team[0], &history(&net));
    give_unattached(&net, &sponsor, puppets);
    is_briefed_within(2, &net, [&join(&net, &team[2]).0, &sponsor])
}

#[test]
fn until_its_sponsors_unattached_revocations_have_crossed_it_answers_on_no_other_word() {
    both_ways(|order| {
        let net = Network::new();
        let (team, fallen, history) = (&net.teams[OWN], &net.teams[3], history(&net));
        let [sponsor, mate] = [0, 1].map(|place| net.device(&team[place], &history));
        give(&sponsor, &[net.revoke(&fallen[0], &fallen[1]), net.depose(3)]);
        give_unattached(&net, &sponsor, 20);
        let again = [net.enroll_again(&net.teams[4][0], &fallen[1], Role::Device).enrollment()];
        let (new, platform) = join(&net, &team[2]);
        give(&mate, &again);
        for peer in [&sponsor, &mate] {
            let [dialer, listener] = order([&new, peer]);
            net.meet(dialer, listener, 3.0);
        }
        give(&new, &again);
        assert_eq!(new.verdict(&team[3].key(), Some(&team[0].scope)).unwrap().witness, Some(team[0].key()));
        assert!(!new.is_trusted(&fallen[1].key()).unwrap_or(false));
        drop(new);
        let new = Device::open(platform, team[2].identity(), settings()).unwrap();
        net.meet(&new, &mate, 1.0);
        assert_eq!(why(new.is_trusted(&team[3].key())), Staleness::NotCaughtUp);
        net.meet(&new, &sponsor, 3.0);
        assert!(!new.is_trusted(&fallen[1].key()).unwrap());
    });
}

#[test]
fn a_partial_witness_gives_a_whole_one_no_yes_for_a_key_that_was_revoked_in_another_scope() {
    for role in [Role::Subkey, Role::Device] {
        let net = Network::new();
        let (team, other) = (&net.teams[OWN], &net.teams[1][1]);
        let (sponsor, (new, _)) = (net.device(&team[0], &history(&net)), join(&net, &team[2]));
        let mate = caught_up(&net, &team[1], &[&team[0].scope.to_string()], &sponsor);
        let subkeys = Vec::from_iter((0..2000).map(|_| net.enroll(other, Role::Subkey)));
        give(
            &sponsor,
            &Vec::from_iter(subkeys.iter().flat_map(|it| [it.enrollment(), net.revoke(other, it)])),
        );
        net.meet(&new, &sponsor, 1.5);
        let stolen = subkeys.iter().find(|subkey| !is_revoked(&new, subkey)).unwrap();
        let honest = net.enroll(&team[0], role);
        give(&mate, &[net.enroll_again(&team[0], stolen, role).enrollment(), honest.enrollment()]);
        net.meet(&new, &mate, 3.0);
        assert!(new.is_trusted(&team[3].key()).unwrap());
        assert_eq!(why(new.is_trusted(&stolen.key())), Staleness::NotCaughtUp);
        net.meet(&new, &sponsor, 2.0);
        assert_eq!([stolen, &honest].map(|it| new.is_trusted(&it.key()).unwrap()), [false, true]);
        assert!(!new.status().unwrap().caught_up);
    }
}

#[test]
fn a_distant_thiefs_unattached_revocations_do_not_delay_its_briefing() {
    assert!(is_briefed_beside_puppets(20));
}

#[test]
fn control_it_is_briefed_at_once_without_that_thief() {
    assert!(is_briefed_beside_puppets(0));
}

#[test]
fn a_distant_thiefs_revoked_devices_do_not_delay_its_first_answer() {
    let net = Network::new();
    let (team, thief) = (&net.teams[OWN], &net.teams[1][0]);
    let sponsor = net.device(&team[0], &history(&net));
    let puppets = (0..6000).map(|_| net.enroll(thief, Role::Device));
    give(&sponsor, &Vec::from_iter(puppets.flat_map(|it| [it.enrollment(), net.revoke(thief, &it)])));
    assert!(is_briefed_within(2, &net, [&join(&net, &team[2]).0, &sponsor]));
}

#[test]
fn until_those_have_crossed_it_answers_on_no_other_word() {
    both_ways(|order| {
        let net = Network::new();
        let (team, other) = (&net.teams[OWN], &net.teams[1][0]);
        let stolen = Vec::from_iter((0..6000).map(|_| net.enroll(other, Role::Device)));
        let enrollments = Vec::from_iter(stolen.iter().map(Member::enrollment));
        let history = [history(&net), enrollments.clone()].concat();
        let [sponsor, mate] = [0, 1].map(|place| net.device(&team[place], &history));
        give(&sponsor, &Vec::from_iter(stolen.iter().map(|it| net.revoke(other, it))));
        let (new, _) = join(&net, &team[2]);
        give(&new, &[other.chain.clone(), enrollments].concat());
        for peer in [&sponsor, &mate] {
            let [dialer, listener] = order([&new, peer]);
            net.meet(dialer, listener, 4.0);
        }
        assert!(stolen.iter().any(|it| !is_revoked(&new, it)));
        let answer = new.verdict(&team[3].key(), Some(&team[0].scope)).unwrap();
        assert_eq!((answer.value, answer.witness), (true, Some(team[0].key())));
        assert!(!stolen.iter().any(|it| new.is_trusted(&it.key()).unwrap_or(false)));
    });
}
