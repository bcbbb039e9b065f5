//! A flood in another region should not keep a new device from answering for its own team.

use itertools::Itertools;
use meetsync::Device;
use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::{give, settings};

fn assert_it_answers_after_one_meeting(are_revoked: bool) {
    let net = Network::new();
    let (team, thief) = (&net.teams[21], &net.teams[0][0]);
    let sponsor = net.device(&team[0], &[net.roster(&team[0], 1, team)]);
    let minted = (0..4000).map(|_| net.enroll(thief, Role::Device));
    let flood = minted.flat_map(|key| [Some(key.enrollment()), are_revoked.then(|| net.revoke(thief, &key))]);
    give(&sponsor, &flood.flatten().collect_vec());
    let new = Device::join(net.platform(), team[2].identity(), settings()).unwrap();
    net.meet(&new, &sponsor, 2.0);
    assert!(matches!(new.is_allowed(&team[1].key(), &team[0].scope), Ok(true)), "it waits for the flood");
}

#[test]
#[should_panic(expected = "it waits for the flood")] // Known issue: bug 3274.
fn a_distant_admins_revocations_do_not_delay_the_first_answer() {
    assert_it_answers_after_one_meeting(true);
}

#[test]
fn control_nor_do_her_enrollments() {
    assert_it_answers_after_one_meeting(false);
}
