//! Facts shaped to make the search for a roster long, and to make a device repeat it.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Estimator, List, Message};
use meetsync::store::sums::Counts;
use meetsync::trust::Trust;
use meetsync::{Device, Side};
use meetsync_testkit::network::give;
use meetsync_testkit::{FaultyDisk, Network};

use crate::bulk::work_of;
use crate::by_hand::{Call, raw};

const SIGNERS: usize = 300;
/// Half of what a search that passes them all takes.
const FEW_READS: usize = 10;

#[test]
fn many_revocations_of_a_key_with_many_sponsors_cost_no_more_than_their_sum() {
    const EACH: usize = 200;
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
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
    let version = || victim.trust().unwrap().apparent_roster(&thief.scope).unwrap().unwrap().version;
    let before = version();

    give(&victim, &(0..EACH).map(|_| net.revoke(thief, &decoy)).collect::<Vec<_>>());
    let reads = disk.reads_during(|| assert_eq!(version(), before));
    assert!(reads < EACH * EACH / 10, "{reads} reads");
}

/// A device that holds a roster by each of 300 made-up admins, two for each version, and has searched them once.
fn searched(net: &Network, disk: &Arc<FaultyDisk>) -> Device {
    let signed = |number: usize| {
        let sybil = net.enroll(&net.teams[0][0], Role::Admin);
        [sybil.enrollment(), net.roster(&sybil, 10 + number as u64 / 2, &net.teams[number % 2])]
    };
    let honest = net.roster(&net.teams[0][0], 1, &[]);
    let facts: Vec<Fact> = (0..SIGNERS).flat_map(signed).chain([honest]).collect();
    let victim = net.device_on(disk.clone(), &net.teams[20][4], &facts);
    assert!(disk.reads_during(|| assert_eq!(version(net, &victim.trust().unwrap()), 1)) >= 2 * FEW_READS);
    victim
}

fn version(net: &Network, trust: &Trust) -> u64 {
    trust.apparent_roster(&net.teams[0][0].scope).unwrap().unwrap().version
}

#[test]
fn a_new_roster_does_not_cost_a_step_for_each_made_up_admin() {
    let (net, disk) = (Network::new(), Arc::default());
    let victim = searched(&net, &disk);
    for (signed, members, in_force) in [(2, 0, 2), (20, 0, 2), (900, 0, 900), (900, 0, 900), (900, 1, 2)] {
        give(&victim, &[net.roster(&net.teams[0][0], signed, &net.teams[members])]);
        let reads = disk.reads_during(|| assert_eq!(version(&net, &victim.trust().unwrap()), in_force));
        assert!(reads < FEW_READS, "{reads} reads after version {signed}");
    }
}

#[test]
fn questions_that_overlap_share_the_kept_search() {
    let (net, disk) = (Arc::new(Network::new()), Arc::default());
    let victim = searched(&net, &disk);
    let earlier = victim.trust().unwrap();
    give(&victim, &net.filler_in(1..2, 1));

    // One is asked in the middle of another, and then one from before the last commit.
    let (reads_within, within) = std::sync::mpsc::channel();
    disk.after_reads(0, {
        let (net, disk, victim) = (net.clone(), disk.clone(), victim.clone());
        let ask = move || disk.reads_during(|| assert_eq!(version(&net, &victim.trust().unwrap()), 1));
        move || reads_within.send(ask()).unwrap()
    });
    assert_eq!(version(&net, &victim.trust().unwrap()), 1);
    let reads = [within.recv().unwrap(), disk.reads_during(|| assert_eq!(version(&net, &earlier), 1))];
    assert!(reads.iter().all(|reads| *reads < FEW_READS), "{reads:?} reads");
}

#[test]
fn a_notice_of_a_revocation_that_is_held_already_does_not_void_the_kept_search() {
    let (net, disk) = (Network::new(), Arc::default());
    let (victim, thief) = (searched(&net, &disk), &net.teams[0][0]);
    let facts = revoked_signer(&net);
    give(&victim, &facts);
    let search = || work_of(|| assert_eq!(version(&net, &victim.trust().unwrap()), 1));
    assert!(search() > SIGNERS);
    give(&victim, &[thief.notice(&facts[2])]);
    let reads = search();
    assert!(reads < SIGNERS / 2, "{reads} reads");
}

/// A made-up admin's enrollment, roster and revocation, which do void it.
fn revoked_signer(net: &Network) -> [Fact; 3] {
    let sybil = net.enroll(&net.teams[0][0], Role::Admin);
    [sybil.enrollment(), net.roster(&sybil, 0, &[]), net.revoke(&net.teams[0][0], &sybil)]
}

/// Told of a large backlog, the leader works out after each commit which rosters it needs first.
#[test]
fn a_peer_cannot_make_a_meeting_search_through_the_versions_in_conflict() {
    const VERSIONS: usize = 2000;
    let net = Network::new();
    let thief = &net.teams[0][0];
    let conflict = |version| [0, 1].map(|team| net.roster(thief, version, &net.teams[team][..1]));
    let victim = net.device(&net.teams[21][4], &(1..=VERSIONS as u64).flat_map(conflict).collect::<Vec<_>>());
    let mut tally = Counts::default();
    tally.count = 1 << 20;
    let parts = List(vec![Estimator::of(&tally, Estimator::ROUGH)]);
    let mut call = Call::new(thief, Side::Dialer, &victim);
    call.say([Message::Parts { id: 2, cuts: List(vec![]), parts, vouches: true }]).listen();
    for _ in 0..3 {
        let reads = work_of(|| _ = call.say([raw(&revoked_signer(&net))]).listen());
        assert!(reads < VERSIONS / 2 && !call.session.is_over(), "{reads} reads");
    }
}
