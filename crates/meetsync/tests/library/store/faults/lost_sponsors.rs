//! One flipped bit in a coordinator's enrollment makes all below it wait, until that enrollment comes back.

use meetsync::Settings;
use meetsync::fact::Fact;
use meetsync_testkit::network::count_held;
use meetsync_testkit::{Member, Network};

use super::support::{BEYOND_CORRECTION, Tablet, find};

/// The most bytes of the log that are indexed in memory alone, while `lost` and all below it come back into force.
/// A fact there takes about 1.6 KB of memory during its commit. The first region has signed 8,000 facts, or 1.1 MB.
fn most_in_memory(lost: impl Fn(&Network) -> &Member) -> u64 {
    let net = Network::new();
    let history: Vec<Fact> = (0..8).flat_map(|team| net.filler_in(3 * team..3 * team + 1, 1000)).collect();
    let tablet = Tablet::new(&net, &net.teams[20][4], &history, Settings::default());
    tablet.flip(find(&tablet.log(), lost(&net).enrollment().bytes()) + 100, BEYOND_CORRECTION);
    let device = tablet.mended().device;

    let in_memory = || device.ledger().store().view().map(|view| view.end() - view.unflushed_from()).unwrap();
    device.add_facts(&[lost(&net).enrollment()]).unwrap();
    let mut most = in_memory();
    while device.maintain().unwrap() {
        most = most.max(in_memory());
    }
    assert_eq!(count_held(&device, &history), history.len());
    most
}

const BOUND: u64 = 512 << 10;

#[test]
fn a_team_comes_back_in_bounded_memory() {
    assert!(most_in_memory(|net| &net.teams[0][0]) < BOUND);
}

/// If the enrollment is on the device's own chain, every start does this, so one that runs out of memory never starts.
#[test]
#[should_panic(expected = "bytes of the log")] // Known issue: bug 57.
fn and_so_does_a_region() {
    let most = most_in_memory(|net| &net.coordinators[0]);
    assert!(most < BOUND, "{most} bytes of the log");
}
