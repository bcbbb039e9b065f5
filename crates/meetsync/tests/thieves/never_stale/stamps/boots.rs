//! Only a new boot or mount can hide an old image, so only then does a device wait for a second witness.

use meetsync::fact::Role;
use meetsync::{Device, Error, Outcome, Staleness};
use meetsync_testkit::network::{give, open_caught_up, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, roots};

use super::support::{Home, is_confirmed};

/// Whether `device` answers about `peer` after meeting it.
fn believes(net: &Network, device: &Device, peer: &Member) -> bool {
    net.meet(device, &net.device(peer, &[]), 30.0).assert_both(Outcome::Complete);
    match device.is_trusted(&peer.key()) {
        Err(Error::Stale(Staleness::Unconfirmed { .. })) => false,
        answer => answer.unwrap(),
    }
}

#[test]
fn a_restart_costs_nothing_and_a_boot_costs_one_more_meeting_once() {
    let net = Network::new();
    let (home, peer) = (Home::of(&net, &net.teams[0][4]), &net.teams[1][4]);
    drop(home.first_start());
    assert!(believes(&net, &home.start(), peer));
    home.faults.lock().boots += 1;
    for _ in 0..2 {
        let device = home.start();
        give(&device, &[net.revoke(&net.teams[5][0], &net.enroll(&net.teams[5][0], Role::Device))]);
        assert!(!believes(&net, &device, peer), "a restart or a new seal has ended the wait");
    }
    assert!(believes(&net, &home.start(), &net.teams[0][0]));
    assert!(believes(&net, &home.start(), peer));
}

/// The admin is new to the device and has signed nothing, so the answer cannot depend on whether it is revoked.
#[test]
fn meeting_one_more_admin_than_are_listed_does_not_end_the_answers_about_a_team() {
    let net = Network::new();
    let (mut home, team) = (Home::of(&net, &net.teams[0][4]), &net.teams[20][0].scope);
    home.settings.caps.team_admins = 1;
    drop(home.first_start());
    home.faults.lock().boots += 1;
    let device = home.start();
    assert!(!believes(&net, &device, &net.teams[1][4]));
    let before = device.roster(team).unwrap();
    let admin = net.admin(&net.root, team.as_str());
    net.meet(&device, &net.device(&admin, &admin.chain), 30.0).assert_both(Outcome::Complete);
    assert_eq!(device.roster(team).unwrap(), before);
}

fn after_a_power_loss(net: &Network, founder: &Member, member: &Member, holds: &Member) -> Device {
    let disk = FaultyDisk::default();
    let platform = meetsync::Platform { disk: std::sync::Arc::new(disk.clone()), ..net.platform() };
    give(&open_caught_up(platform.clone(), founder, member.identity(), settings()), &holds.chain);
    disk.recover_from(meetsync_testkit::disk::DiskFault::PowerLoss);
    Device::open(platform, member.identity(), settings()).unwrap()
}

#[test]
fn a_founder_believes_its_only_member_until_it_knows_of_another() {
    let net = Network::new();
    let only = net.enroll(&net.root, Role::Device);
    let founder = after_a_power_loss(&net, &net.root, &net.root, &only);
    let peer = open_caught_up(net.platform(), &net.root, only.identity(), settings());
    net.meet(&founder, &peer, 30.0).assert_both(Outcome::Complete);
    assert!(founder.is_trusted(&only.key()).unwrap());

    let founder = after_a_power_loss(&net, &net.root, &net.root, &net.coordinators[0]);
    net.meet(&founder, &peer, 30.0).assert_both(Outcome::Complete);
    assert!(founder.is_trusted(&only.key()).is_err());
}

/// A root that lies in a safe counts as a possible witness, since no store can know that it does.
#[test]
fn a_further_root_beside_an_idle_one_needs_the_operators_word() {
    let (net, [first, further, _]) = (Network::new(), roots());
    let tablet = first.enroll("tablet", Role::Device, "north");
    let root = after_a_power_loss(&net, &first, &further, &tablet);
    net.meet(&root, &open_caught_up(net.platform(), &first, tablet.identity(), settings()), 30.0);
    assert!(root.is_trusted(&first.key()).is_err());
    root.declare_current().unwrap();
    assert!(root.is_trusted(&first.key()).unwrap());
}

#[test]
fn a_fleet_that_was_copied_whole_starts_again_on_the_operators_word() {
    let net = Network::new();
    let homes = [&net.root, &net.teams[0][4], &net.teams[1][4]].map(|member| Home::of(&net, member));
    let devices = homes.each_ref().map(|home| {
        drop(home.first_start());
        home.move_by_copying();
        home.start()
    });
    let all_meet = || devices[1..].iter().for_each(|device| _ = net.meet(&devices[0], device, 30.0));
    all_meet();
    assert!(!devices.iter().any(is_confirmed));
    devices[0].declare_current().unwrap();
    all_meet();
    assert!(devices.iter().all(is_confirmed));
}
