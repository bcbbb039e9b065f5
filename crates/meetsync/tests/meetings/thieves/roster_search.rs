//! Facts shaped to make a kept search for a roster far dearer than a new one.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};

use super::spy::SpyDisk;
use crate::network::{Network, give};

#[test]
fn many_revocations_of_a_key_with_many_sponsors_cost_no_more_than_their_sum() {
    const EACH: usize = 200;
    let (net, disk) = (Network::new(), Arc::<SpyDisk>::default());
    let thief = &net.teams[0][0];
    let decoy = net.enroll(thief, Role::Admin);
    let three_facts = |version| {
        let sybil = net.enroll(thief, Role::Admin);
        let (secret, scope) = (decoy.secret.clone(), decoy.scope.clone());
        let again = net.enroll_key(&sybil, secret, Role::Admin, scope, Default::default());
        [sybil.enrollment(), net.roster(&sybil, version, &[]), again.enrollment()]
    };
    let junk: Vec<Fact> = (0..EACH as u64).flat_map(three_facts).chain([decoy.enrollment()]).collect();
    let victim = net.device_on(disk.clone(), &net.teams[20][4], &junk);
    let version = || victim.trust().unwrap().roster(&thief.scope).unwrap().unwrap().version;
    let before = version();

    give(&victim, &(0..EACH).map(|_| net.revoke(thief, &decoy)).collect::<Vec<_>>());
    let reads = disk.reads_during(|| assert_eq!(version(), before));
    assert!(reads < EACH * EACH / 10, "{reads} reads");
}
