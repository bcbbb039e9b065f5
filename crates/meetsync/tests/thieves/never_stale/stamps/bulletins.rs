//! After a boot a coordinator may be an old image. It clears no key before an independent witness, and no thief can make it wait.

use meetsync::fact::{Bulletin, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::support::Home;

fn booted(home: &Home, holds: &Member) -> Device {
    give(&home.first_start(), &holds.chain);
    home.faults.lock().boots += 1;
    home.start()
}

fn bulletin_of(device: &Device) -> Option<Bulletin> {
    device.sign_bulletins().unwrap().first().and_then(|fact| Bulletin::parse(fact.body()))
}

#[test]
fn a_thiefs_full_subtree_takes_the_bulletin_from_no_other_team() {
    // In another region, and in the coordinator's own.
    for team in [1, 3] {
        let net = Network::new();
        let (thief, honest) = (&net.teams[team][0], &net.teams[0][1]);
        let puppet = net.enroll(thief, Role::Device);
        let mut home = Home::of(&net, &net.coordinators[0]);
        home.settings.allowances.team_bytes = 20_000;
        let coordinator = booted(&home, &puppet);
        net.meet(&coordinator, &net.device(&puppet, &puppet.chain), 30.0).assert_both(Outcome::Complete);
        if team == 3 {
            assert_eq!(bulletin_of(&coordinator), None, "it has only the thief's word");
        }
        let flood = Vec::from_iter((1..400).map(|version| net.roster(thief, version, &net.teams[team])));
        for member in [honest, &net.teams[6][1], honest] {
            net.meet(&coordinator, &net.device(member, &flood), 30.0).assert_both(Outcome::Partial);
        }
        assert!(coordinator.is_trusted(&honest.key()).unwrap());
        let bulletin = bulletin_of(&coordinator).expect("it answers for its region, and signs nothing");
        assert!(!net.teams[0].iter().chain(&net.teams[6]).any(|member| bulletin.lists(&member.key())));
        assert_eq!(bulletin.lists(&puppet.key()), team == 3, "nobody else has spoken for the puppet");
    }
}

/// A bulletin lists a tablet that only its own word speaks for. Whether another follows the root's word.
fn signs_again(restarts: bool) -> bool {
    let net = Network::new();
    let admin = &net.teams[3][0];
    let tablet = net.enroll(admin, Role::Device);
    let mut home = Home::of(&net, &net.coordinators[0]);
    home.settings.allowances.team_bytes = 20_000;
    let mut coordinator = booted(&home, &tablet);
    net.meet(&coordinator, &net.device(&tablet, &tablet.chain), 30.0);
    let flood = Vec::from_iter((1..400).map(|version| net.roster(admin, version, &net.teams[3])));
    for team in [0, 6, 0] {
        net.meet(&coordinator, &net.device(&net.teams[team][1], &flood), 30.0);
    }
    assert!(bulletin_of(&coordinator).unwrap().lists(&tablet.key()));
    if restarts {
        drop(coordinator);
        coordinator = home.start();
    }
    give(&coordinator, &flood);
    let root = net.device(&net.root, &[&tablet.chain[..], &flood].concat());
    net.meet(&coordinator, &root, 30.0).assert_both(Outcome::Complete);
    bulletin_of(&coordinator).is_some_and(|bulletin| !bulletin.lists(&tablet.key()))
}

#[test]
fn control_a_listed_suspect_is_cleared_once_it_has_its_independent_witness() {
    assert!(signs_again(false));
}

#[test]
#[should_panic(expected = "it stays listed")] // Known issue: bug 1581.
fn a_listed_suspect_is_cleared_also_after_a_restart() {
    assert!(signs_again(true), "it stays listed");
}

#[test]
fn a_suspect_in_a_crowded_team_gets_no_voucher() {
    let net = Network::new();
    let (admin, honest) = (&net.teams[3][0], &net.teams[3][1]);
    let tablet = net.enroll(admin, Role::Device);
    let mut home = Home::of(&net, &net.coordinators[0]);
    (home.settings.allowances.team_bytes, home.settings.caps.bulletin_keys) = (60_000, 40);
    let left = (0..50).map(|_| net.enroll(admin, Role::Device));
    let history = Vec::from_iter(left.flat_map(|it| [it.enrollment(), net.revoke(admin, &it)]));
    let first = home.first_start();
    give(&first, &[&tablet.chain[..], &history].concat());
    drop(first);
    home.faults.lock().boots += 1;
    let coordinator = home.start();
    net.meet(&coordinator, &net.device(&tablet, &tablet.chain), 30.0);
    let flood = Vec::from_iter((1..400).map(|version| net.roster(admin, version, &net.teams[3])));
    for team in [0, 6, 0] {
        net.meet(&coordinator, &net.device(&net.teams[team][1], &flood), 30.0);
    }
    let bulletin = bulletin_of(&coordinator).unwrap();
    let chain_of = |member: &Member| [&net.root, &net.coordinators[0], admin, member].map(Member::key);
    assert_eq!([honest, &tablet].map(|it| bulletin.vouches_for(&chain_of(it))), [true, false]);
}
