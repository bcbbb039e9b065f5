//! The small twin of `Memory` in `full_size/test_short_runs.py`. It is a program of its own, since it counts allocations.

use meetsync_admin::DeviceExt;
use meetsync_testkit::Network;

/// With fewer, the 6 MB that any audit takes would hide the rest.
const FACTS: usize = 150_000;
/// With 3 million facts that is 180 MB, which leaves the daemon 76 of its 256.
const MOST_BYTES_PER_FACT: u64 = 60;

#[test]
fn an_audit_keeps_few_bytes_for_each_fact() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &net.filler(FACTS));
    let audit = || assert!(device.audit(&mut |_, _| {}).unwrap().is_sound());
    let per_fact = allocation_counter::measure(audit).bytes_max / FACTS as u64;
    assert!(per_fact <= MOST_BYTES_PER_FACT, "{per_fact} bytes for each fact");
}
