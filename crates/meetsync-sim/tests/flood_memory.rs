//! What a thief's revoked keys cost in memory. It is a program of its own, since it counts allocations.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Outcome};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{Network, settings};

/// A tablet that has just started. So many puppets have each revoked a subkey, and the admin of team `fallen` is revoked.
fn tablet_of_team_20(net: &Network, revoked: usize, fallen: usize) -> Device {
    let (thief, tablet, disk) = (&net.teams[0][0], &net.teams[20][4], Arc::<MemoryDisk>::default());
    let puppets = (0..revoked).map(|_| net.enroll(thief, Role::Device));
    let flood = puppets.flat_map(|puppet| {
        let subkey = net.enroll(&puppet, Role::Subkey);
        [puppet.enrollment(), subkey.enrollment(), net.revoke(&puppet, &subkey)]
    });
    drop(net.device_on(disk.clone(), tablet, &Vec::from_iter(flood.chain([net.depose(fallen)]))));
    net.restart(disk, tablet, settings())
}

#[test]
fn a_refused_call_does_not_hold_every_mark() {
    let net = Network::new();
    let (carrier, refuser) = (tablet_of_team_20(&net, 20_000, 20), net.device(&net.root, &[net.depose(20)]));
    let call = || assert_eq!(meet(&carrier, &refuser)[0].outcome, Outcome::Refused);
    // The first fills the caches, which all calls share.
    call();
    let peak = allocation_counter::measure(call).bytes_max;
    assert!(peak < 3 << 20, "{peak} bytes");
}

#[test]
#[should_panic(expected = "bytes for each orphan")] // Known issue: bug 1310.
fn idle_memory_does_not_grow_with_the_unattached_revocations() {
    let [few, many] = [5000, 8000].map(|unattached| {
        let tablet = tablet_of_team_20(&Network::new(), unattached, 0);
        tablet.release_memory().unwrap();
        let list_them = || {
            tablet.ledger().unenrolled_unattached().unwrap();
            tablet.release_memory().unwrap();
        };
        allocation_counter::measure(list_them).bytes_current
    });
    assert!(many - few < 3000 * 8, "{} bytes for each orphan", (many - few) / 3000);
}
