//! A device finds a subtree full in one meeting, while another is under way.

use meetsync::fact::Body;
use meetsync::{Allowances, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::settings;

use crate::bulk::{dock, dock_with, says_yes};

#[test]
fn a_running_meeting_does_not_bring_back_what_it_agreed_before_a_subtree_was_found_full() {
    let net = Network::new();
    let (thief, tablet) = (&net.teams[0][0], &net.teams[0][4]);
    let too_large = net.sign(thief, Body::Unknown { kind: 200, bytes: vec![0; 32_000] });
    let carrier = net.device(&net.teams[22][4], &[too_large]);
    // The witness's news from other teams keeps the meeting going.
    let news = net.filler_in(4..24, 1500);
    both_ways(|order| {
        let allowances = Allowances { team_bytes: 30_000, ..Allowances::default() };
        let device = net.device_with(&net.teams[20][4], &[], Settings { allowances, ..settings() });
        let witness = net.device(&net.teams[21][4], &news);
        let ([dialer, listener], mut is_found_full) = (order([&device, &witness]), false);
        dock_with(dialer, listener, |_| {
            if !is_found_full && says_yes(&device, tablet) {
                dock(&device, &carrier);
                is_found_full = true;
                assert!(!says_yes(&device, tablet));
            }
        });
        assert!(is_found_full);
        assert!(!says_yes(&device, tablet), "the agreement came back");
        assert!(says_yes(&device, &net.teams[1][3]));

        // A later meeting agrees anew, since the two hold the same there.
        dock(dialer, listener);
        assert!(says_yes(&device, tablet));
    });
}
