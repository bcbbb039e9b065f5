//! What it costs to find that a fact does not fit. Measuring what is cut off in a subtree reads the index.

use std::sync::Arc;

use meetsync::fact::{Body, Fact, Role};
use meetsync::{Allowances, Device, Settings};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::stage::{junk, raise};

const TEAM_BYTES: usize = 2_000_000;

fn small_facts(net: &Network, by: &Member, count: usize) -> Vec<Fact> {
    (0..count).map(|_| net.sign(by, Body::Unknown { kind: 200, bytes: Vec::new() })).collect()
}

fn device(net: &Network, disk: &Arc<FaultyDisk>, history: &[Fact]) -> Device {
    drop(net.device_on(disk.clone(), &net.teams[16][4], &[]));
    let allowances = Allowances { team_bytes: TEAM_BYTES as u64, ..Allowances::default() };
    let device = net.restart(disk.clone(), &net.teams[16][4], Settings { allowances, ..settings() });
    give(&device, history);
    maintain(&device);
    device
}

/// Handing in facts beyond an allowance once took half a millisecond each.
#[test]
fn a_fact_beyond_an_allowance_costs_no_more_reads_than_one_that_fits() {
    let net = Network::new();
    let (full, other) = (&net.teams[0][0], &net.teams[3][0]);
    let disk = Arc::<FaultyDisk>::default();
    let device = device(&net, &disk, &small_facts(&net, full, TEAM_BYTES / 130));
    let reads = |by: &Member| {
        let revoked = (0..200).map(|_| net.enroll(by, Role::Device));
        let pairs = revoked.flat_map(|key| [key.enrollment(), net.revoke(by, &key)]);
        let facts: Vec<Fact> = pairs.chain(small_facts(&net, by, 1000)).collect();
        disk.reads_during(|| give(&device, &facts))
    };
    let (within, beyond) = (reads(other), reads(full));
    assert!(beyond < within + 400, "{beyond} reads beyond the allowance, and {within} within one");
}

/// The one measurement must not go on counting once the commit itself has cut more off.
#[test]
fn a_revocation_makes_room_for_the_rest_of_its_own_commit() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let deputy = net.enroll(admin, Role::Admin);
    let history = [vec![deputy.enrollment()], small_facts(&net, &deputy, TEAM_BYTES / 130)].concat();
    let device = device(&net, &Arc::default(), &history);
    let facts = small_facts(&net, admin, 2);
    let groups = [&facts[0], &net.revoke(admin, &deputy), &facts[1]].map(|fact| vec![fact.clone()]);
    let deliveries = device.ledger().deliver(&groups, || ()).unwrap();
    assert_eq!(deliveries.iter().map(|delivery| delivery.new).collect::<Vec<_>>(), [0, 1, 1]);
}

/// A sponsor's wider scope takes a halving off its deputy, which the same commit has already measured.
#[test]
fn a_promotion_counts_at_once_within_a_commit() {
    let net = Network::new();
    let (coordinator, admin) = (&net.coordinators[0], &net.teams[0][0]);
    let deputy = net.enroll(admin, Role::Admin);
    let puppet = net.enroll(&deputy, Role::Admin);
    let history =
        [puppet.chain.clone(), vec![raise(coordinator, admin)], junk(&net, &puppet, TEAM_BYTES - 10_000)];
    let wider = coordinator.amend_on(1 << 21, admin, |terms| terms.scope = coordinator.scope.clone());
    let [before, after] = [TEAM_BYTES, TEAM_BYTES / 4].map(|bytes| junk(&net, &deputy, bytes));
    let groups: Vec<_> = [before, vec![wider.enrollment()], after.clone()]
        .concat()
        .into_iter()
        .map(|fact| vec![fact])
        .collect();
    let [together, singly] = [groups.len(), 1].map(|size| {
        let device = device(&net, &Arc::default(), &history.concat());
        give(&device, &[net.revoke(&deputy, &puppet)]);
        let deliveries =
            groups.chunks(size).flat_map(|groups| device.ledger().deliver(groups, || ()).unwrap());
        deliveries.map(|delivery| delivery.new == 1).collect::<Vec<_>>()
    });
    assert_eq!(together, singly);
    assert!(together.contains(&false) && together.ends_with(&vec![true; after.len()]));
}

#[test]
fn a_question_that_was_asked_lately_takes_no_read_after_facts_about_others() {
    let net = Network::new();
    let history: Vec<_> =
        net.teams[..8].iter().flat_map(|team| junk(&net, &team[0], TEAM_BYTES / 40)).collect();
    let busy: Vec<_> = net.coordinators.iter().flat_map(|admin| junk(&net, admin, 2 * TEAM_BYTES)).collect();
    let (disk, history) = (
        Arc::<FaultyDisk>::default(),
        [history, busy, vec![net.roster(&net.teams[2][0], 1, &net.teams[2])]].concat(),
    );
    let device = device(&net, &disk, &history);
    device.release_memory().unwrap();
    let peer = net.device(&net.teams[9][1], &history);
    meet(&device, &peer);
    let member = &net.teams[2][3];
    let ask = || device.is_allowed(&member.key(), &member.scope).unwrap();
    let answer = ask();
    give(&peer, &small_facts(&net, &net.teams[5][2], 10));
    meet(&device, &peer);
    assert_eq!(disk.reads_during(|| assert_eq!(ask(), answer)), 0);
    give(&device, &[net.revoke(&net.teams[2][0], &net.teams[2][0])]);
    assert!(answer && !ask());
}
