//! A team with more admins than an answer lists one by one, beside a subtree that is full at the witness.

use meetsync::Outcome;
use meetsync::fact::Role;
use meetsync_testkit::Network;

use super::stage::{Node, TEAM_BYTES, junk};

#[test]
fn it_is_refused_only_if_one_of_its_admins_is_in_that_subtree() {
    let net = Network::new();
    let (team, other) = (&net.teams[0], &net.teams[7]);
    let admins = (0..300).map(|_| net.enroll(&net.root, Role::Admin).enrollment());
    let history =
        Vec::from_iter(admins.chain([net.roster(&team[0], 1, team), net.roster(&other[0], 1, other)]));
    let [mut device, witness] = [16, 17].map(|team| Node::new(&net, team, &history));
    for node in [&device, &witness] {
        node.hear(&junk(&net, &other[0], 2 * TEAM_BYTES));
    }
    device.restart();
    assert_eq!(device.meet(&witness), Outcome::Partial);
    assert_eq!([team, other].map(|it| device.version(&it[0].scope)), [Some(1), None]);
}
