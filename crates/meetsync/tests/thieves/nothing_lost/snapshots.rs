//! An honest snapshot holds whatever thieves have signed within their allowances.

use std::sync::Arc;

use meetsync::platform::MemoryDisk;
use meetsync::{Provenance, Settings, provision};
use meetsync_testkit::Network;

use crate::bulk::{MB, ballast, device};

/// A batch is in memory six times over, and progress is reported after each.
#[test]
fn a_run_of_huge_facts_is_not_verified_in_one_batch() {
    let (net, snapshot) = (Network::new(), Arc::new(MemoryDisk::default()));
    device(&net, &net.teams[20][4], &ballast(&net, &net.teams[0][0], 12 * MB)).snapshot(&*snapshot).unwrap();
    let mut done = vec![0];
    let mut progress = |bytes, _| done.push(bytes as usize);
    provision(&net.platform(), snapshot, Provenance::Outside, &Settings::default(), &mut progress).unwrap();
    assert!(done.last() > Some(&(12 * MB)) && done.array_windows().all(|[a, b]| b - a < 5 * MB), "{done:?}");
}
