//! A device that has lost its past catches up from a thief, which leaves out its own revocation.

use meetsync::fact::{Role, file};
use meetsync::meeting::wire::{Message, WireSpan};
use meetsync::store::address;
use meetsync::{Error, Staleness};
use meetsync_testkit::network::is_revoked;
use meetsync_testkit::{Member, Network};

use crate::bulk::{device, dock};
use crate::by_hand::{raw, tell};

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

/// After a handover, a key has a cut-off enrollment under the leaver and a live one under the successor. Its thief
/// can bring the leaver's revocation whenever that suits.
#[test]
fn one_stolen_key_that_was_handed_over_does_not_confirm_itself() {
    let net = Network::new();
    let (leaver, successor) = (&net.coordinators[0], net.admin(&net.root, "r0"));
    let (before, after) = (&net.teams[0][0], net.enroll_again(&successor, &net.teams[0][0], Role::Admin));
    let wiped = net.new_device(&net.teams[20][4]);
    let chain = |of: &Member| Message::Chain(file::encode(of.chain.clone()).into());
    let vouch = || Message::Agreed { span: WireSpan::of(&address::everything()), vouches: true };

    tell(&after, &wiped, vec![vec![chain(&after)]]);
    let puppet = net.enroll(before, Role::Device);
    tell(&puppet, &wiped, vec![vec![chain(&puppet)], vec![vouch()]]);
    let report = tell(&after, &wiped, vec![vec![raw(&[net.revoke(&net.root, leaver)])], vec![vouch()]]);
    assert!(report.witnessed && is_revoked(&wiped, leaver));

    let answer = wiped.is_trusted(&after.key());
    assert!(matches!(answer, Err(Error::Stale(Staleness::Unconfirmed { .. }))), "{answer:?}");
    dock(&wiped, &device(&net, &net.teams[1][4], &[]));
    assert!(wiped.is_trusted(&after.key()).unwrap());
}
