//! The old revocations of retired devices must not make each start costly.

use std::sync::Arc;

use meetsync::Settings;
use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync_admin::DeviceExt;
use meetsync_testkit::Network;
use meetsync_testkit::network::{is_revoked, maintain};

use super::revoked_keys;
use crate::bulk::work_of;

const TABLETS: usize = 500;

/// The reads for what the command `status` shows: just after a start, and once maintenance is done. Each of hundreds of
/// tablets has revoked a few subkeys.
fn reads_of_status(are_retired: bool) -> [usize; 2] {
    let (net, disk) = (Network::new(), Arc::<MemoryDisk>::default());
    let (owner, mut history, mut tablets) = (&net.teams[20][4], Vec::new(), Vec::new());
    for team in net.teams[..20].iter().cycle().take(TABLETS) {
        let tablet = net.enroll(&team[0], Role::Device);
        history.push(tablet.enrollment());
        history.extend(revoked_keys(&net, &tablet, Role::Subkey, 4).1);
        history.extend(are_retired.then(|| net.revoke(&team[0], &tablet)));
        tablets.push(tablet);
    }
    drop(net.device_on(disk.clone(), owner, &history));
    let device = net.restart(disk, owner, Settings::default());
    let status = || {
        assert!(device.status().unwrap().facts > history.len() as u64);
        device.coverage().unwrap();
        device.reach(None).unwrap();
    };
    let at_first = work_of(status);
    maintain(&device);
    assert!(tablets.iter().all(|tablet| is_revoked(&device, tablet) == are_retired));
    [at_first, work_of(status)]
}

#[test]
#[should_panic(expected = "it lists them anew")] // Known issue: bug 12904.
fn status_reads_no_more_after_a_start_than_later_however_many_devices_are_retired() {
    let [at_first, later] = reads_of_status(false);
    assert!(at_first < later + TABLETS, "with no retired device, {at_first} reads and then {later}");
    let [at_first, later] = reads_of_status(true);
    assert!(at_first < later + TABLETS, "it lists them anew: {at_first} reads, and then {later}");
}
