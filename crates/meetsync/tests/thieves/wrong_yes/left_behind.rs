//! A complete meeting with a holder of a revocation must pass it on, also if its key has no live enrollment.
//!
//! Every revocation here is signed by `Device::revoke`, and so has the notice that the tools give it.

use meetsync::Device;
use meetsync::fact::{Fact, Role};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::support::{assert_no_yes, complete, device};

fn revoke(by: &Device, member: &Member) -> Fact {
    by.revoke(&by.plan_revocation(member.key()).unwrap(), Vec::new()).unwrap()
}

/// The admin of team 0 has revoked its stolen tablet, and has told one carrier. If `admin_falls`, that admin has
/// since been revoked by its coordinator. Returns the carrier, and a device that has had a complete meeting with it.
fn carrier_and_peer(net: &Network, history: &[Fact], admin_falls: bool) -> (Device, Device) {
    let [admin, coordinator, carrier, peer] =
        [&net.teams[0][0], &net.coordinators[0], &net.teams[20][4], &net.teams[21][4]]
            .map(|member| device(net, member, history));
    revoke(&admin, &net.teams[0][4]);
    complete(&admin, &carrier);
    if admin_falls {
        revoke(&coordinator, &net.teams[0][0]);
        complete(&coordinator, &carrier);
    }
    assert!(is_revoked(&carrier, &net.teams[0][4]));
    complete(&carrier, &peer);
    (carrier, peer)
}

#[test]
fn control_the_revocation_crosses_while_the_admin_stands() {
    let net = Network::new();
    assert!(is_revoked(&carrier_and_peer(&net, &[], false).1, &net.teams[0][4]));
}

#[test]
fn a_complete_meeting_leaves_both_sides_with_the_same_standing_of_a_key_that_both_know() {
    let net = Network::new();
    let (carrier, peer) = carrier_and_peer(&net, &[], true);
    let standing = |device: &Device| device.trust().unwrap().standing(&net.teams[0][4].key()).unwrap();
    assert_eq!(standing(&peer), standing(&carrier));
}

/// The tablet had taken a second sponsor before it was stolen, as `join --keep-key` offers. Everyone is honest.
#[test]
fn an_honest_second_sponsor_does_not_bring_the_key_back() {
    let net = Network::new();
    let (tablet, standby) = (&net.teams[0][4], net.admin(&net.coordinators[0], "r0/t0"));
    let history = [standby.enrollment(), net.roster(&standby, 1, &net.teams[0])];
    let (_, peer) = carrier_and_peer(&net, &history, true);

    let again = net.enroll_again(&standby, tablet, Role::Device).enrollment();
    complete(&device(&net, &standby, &[&history[..], &[again]].concat()), &peer);
    assert!(!matches!(peer.is_allowed(&tablet.key(), &tablet.scope), Ok(true)), "it may act for its team");
}

/// A stolen admin of another region has no say over team 0, but the team's roster still lists the tablet.
#[test]
fn a_stolen_admin_elsewhere_does_not_bring_the_key_back_into_its_team() {
    let net = Network::new();
    let (tablet, accomplice) = (&net.teams[0][4], &net.teams[1][0]);
    let standby = net.admin(&net.coordinators[0], "r0/t0");
    let history = [standby.enrollment(), net.roster(&standby, 1, &net.teams[0])];
    let (_, peer) = carrier_and_peer(&net, &history, true);

    let again = net.enroll_again(accomplice, tablet, Role::Device).enrollment();
    complete(&device(&net, accomplice, &[again]), &peer);
    assert!(!matches!(peer.is_allowed(&tablet.key(), &tablet.scope), Ok(true)), "it may act for its team");
}

/// The tools sign no notice for a subkey.
#[test]
fn a_subkeys_revocation_that_is_ahead_of_its_enrollment_crosses() {
    let net = Network::new();
    let (phone, app) = (&net.teams[0][4], net.enroll(&net.teams[0][4], Role::Subkey));
    let revocation = revoke(&device(&net, phone, &[app.enrollment()]), &app);
    let (carrier, peer) =
        (device(&net, &net.teams[20][4], &[revocation]), device(&net, &net.teams[21][4], &[]));
    complete(&carrier, &peer);

    let bystander = device(&net, &net.teams[22][4], &[]);
    give(&bystander, &[app.enrollment()]);
    complete(&bystander, &peer);
    assert_no_yes(&peer, &app);
}
