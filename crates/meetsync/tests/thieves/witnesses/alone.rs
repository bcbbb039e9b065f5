//! The honest twin of a lone depot whose only visitor is a revoked thief.

use meetsync_testkit::Network;
use meetsync_testkit::network::settings;

use crate::support::{complete, device, says_yes};

#[test]
fn a_depot_that_is_cut_off_with_one_tablet_goes_on_admitting_it() {
    let net = Network::new();
    let member = &net.teams[3][4];
    let [root, depot, tablet] = [&net.root, &net.teams[20][4], member].map(|it| device(&net, it, &[]));
    complete(&depot, &root);
    for _ in 0..3 {
        net.clock.advance(2 * settings().stale_after);
        assert!(!says_yes(&depot, member));
        complete(&tablet, &depot);
        assert!(says_yes(&depot, member));
    }
}
