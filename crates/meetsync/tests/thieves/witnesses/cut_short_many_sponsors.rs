//! A carrier has revoked keys under more sponsors than her first message has digests for.

use meetsync::Side;
use meetsync::fact::Role;
use meetsync_testkit::Network;
use meetsync_testkit::network::is_revoked;

use super::cut_short_accounts::{gate_with, revoked};
use super::cut_short_at_once::{FIRST_BYTES, cut_after};
use crate::support::{assert_no_yes, device, says_yes};

/// A root has revoked 40 devices in each of so many teams, and the link breaks after her first digests.
fn assert_no_yes_after_an_early_cut(teams: usize, side: Side) {
    let net = Network::new();
    let (mut stolen, mut known, mut news) = (Vec::new(), Vec::new(), Vec::new());
    for team in &net.teams[..teams] {
        let (keys, enrollments, revocations) = revoked(&net, [&team[0], &net.root], Role::Device, 40);
        stolen.push(keys);
        known.extend(enrollments);
        news.extend(revocations);
    }
    let (carrier, gate) = (device(&net, &net.root, &[&known[..], &news].concat()), gate_with(&net, &known));
    assert!(stolen.iter().flatten().all(|key| is_revoked(&carrier, key) && says_yes(&gate, key)));

    cut_after(FIRST_BYTES, &carrier, side, &gate);
    assert!(stolen.iter().all(|keys| keys.iter().any(|key| !is_revoked(&gate, key))));
    let covered = stolen.iter().filter(|keys| !keys.iter().any(|key| says_yes(&gate, key))).count();
    assert!(covered >= 7, "the first digests have not crossed");
    stolen.iter().flatten().for_each(|key| assert_no_yes(&gate, key));
}

/// The carrier herself is the eighth sponsor.
#[test]
fn control_the_first_digests_cover_seven_teams() {
    assert_no_yes_after_an_early_cut(7, Side::Dialer);
    assert_no_yes_after_an_early_cut(7, Side::Listener);
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 7201.
fn a_dialers_early_cut_leaves_no_yes_in_nine_teams() {
    assert_no_yes_after_an_early_cut(9, Side::Dialer);
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 7201.
fn a_listeners_early_cut_leaves_no_yes_in_nine_teams() {
    assert_no_yes_after_an_early_cut(9, Side::Listener);
}
