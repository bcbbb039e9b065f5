//! A device that has lost its past catches up from a thief, which leaves out its own revocation.

use meetsync::fact::Role;
use meetsync::{Error, Staleness};
use meetsync_testkit::Network;

use crate::bulk::{device, dock};

#[test]
fn a_wiped_device_does_not_trust_its_first_witness_under_a_sponsor_in_another_branch() {
    let net = Network::new();
    let (thief, sponsor) = (&net.teams[0][4], &net.teams[1][0]);
    let slot = net.enroll_again(sponsor, thief, Role::Device).enrollment();
    let wiped = net.new_device(&net.teams[20][4]);
    dock(&wiped, &device(&net, thief, &[slot]));
    let answer = wiped.is_trusted(&thief.key());
    assert!(matches!(answer, Err(Error::Stale(Staleness::Unconfirmed { .. }))), "{answer:?}");
    assert!(wiped.is_trusted(&sponsor.key()).unwrap());
}

#[test]
fn a_wiped_device_does_not_go_by_a_roster_that_its_first_witness_signed_in_another_branch() {
    let net = Network::new();
    let (thief, team) = (&net.teams[1][0], &net.teams[0]);
    let slot = net.enroll_again(&team[0], thief, Role::Admin);
    let wiped = net.new_device(&net.teams[20][4]);
    dock(&wiped, &device(&net, thief, &[slot.enrollment(), net.roster(&slot, 99, team)]));
    let answer = wiped.is_allowed(&team[4].key(), &slot.scope);
    assert!(matches!(answer, Err(Error::Stale(Staleness::Unconfirmed { .. }))), "{answer:?}");
}
