//! What the list of awaited facts cannot keep opens the gap, with a cause whose cure works.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::platform::Disk;
use meetsync::{Error, Staleness};
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give, maintain};

use super::stage::Node;

const UNNAMED: Option<Staleness> = Some(Staleness::FactsMissed { peer: None });

/// Why it refuses about team 0, once it has met a witness that has heard nothing.
fn refusal(net: &Network, node: &Node) -> Option<Staleness> {
    net.clock.advance(Duration::from_secs(1));
    node.hear(&[]);
    match node.roster(&net.teams[0][0].scope) {
        Err(Error::Stale(why)) => Some(why),
        answer => answer.map(|_| None).unwrap(),
    }
}

fn import_in_vain(node: &Node, facts: &[Fact]) {
    drop(node.add_facts(facts));
    assert_eq!(count_held(node, facts), 0);
}

/// So many versions for each of the teams 1 to 4.
fn history(net: &Network, versions: std::ops::Range<u64>) -> Vec<Fact> {
    versions
        .flat_map(|version| net.teams[1..5].iter().map(move |team| net.roster(&team[0], version, &[])))
        .collect()
}

#[test]
fn a_restart_between_two_meetings_on_a_full_disk_leaves_the_carrier_as_the_cure() {
    let net = Network::new();
    let [mut depot, carrier] = [16, 17].map(|team| Node::new(&net, team, &[]));
    depot.fill_disk();
    for versions in [1..4, 4..7] {
        give(&carrier, &history(&net, versions));
        depot.meet(&carrier);
        depot.restart();
    }
    depot.disk.make_room();
    assert_eq!(refusal(&net, &depot), Some(Staleness::FactsMissed { peer: Some(carrier.key()) }));
    depot.meet(&carrier);
    assert_eq!(refusal(&net, &depot), None);
}

#[test]
fn repeating_an_import_of_many_parts_ends_it() {
    let net = Network::new();
    let mut depot = Node::new(&net, 16, &[]);
    let parts = Vec::from_iter((0..70).map(|part| history(&net, 5 * part + 1..5 * part + 6)));
    depot.fill_disk();
    parts.iter().for_each(|part| import_in_vain(&depot, part));
    depot.disk.make_room();
    depot.restart();
    parts[1..].iter().for_each(|part| give(&depot, part));
    assert_eq!(refusal(&net, &depot), UNNAMED);
    give(&depot, &parts[0]);
    assert_eq!(refusal(&net, &depot), None);
}

/// Bug 13310. A full disk is not asked to save which facts it has declined until it has room.
#[test]
fn so_does_handing_in_its_facts_one_by_one() {
    let net = Network::new();
    let (mut depot, facts) = (Node::new(&net, 16, &[]), history(&net, 1..11));
    depot.fill_disk();
    import_in_vain(&depot, &facts);
    assert!(depot.disk.open("gap").unwrap().size().unwrap() < 100);
    depot.disk.make_room();
    assert_eq!(refusal(&net, &depot), UNNAMED);
    depot.restart();
    facts[1..].chunks(1).rev().for_each(|one| give(&depot, one));
    assert_eq!(refusal(&net, &depot), UNNAMED);
    give(&depot, &facts[..1]);
    assert_eq!(refusal(&net, &depot), None);
}

/// The first part has more admins than the list has places, and the second has their rosters.
#[test]
fn a_repeat_that_is_interrupted_does_not() {
    let net = Network::new();
    let depot = Node::new(&net, 16, &[]);
    let admins = Vec::from_iter((0..70).map(|_| net.enroll(&net.teams[1][0], Role::Admin)));
    let first = Vec::from_iter(admins.iter().map(|admin| admin.enrollment()));
    let roster = |(at, admin): (usize, &meetsync_testkit::Member)| {
        admin.roster(&format!("{}/{at}", admin.scope), 1, &[])
    };
    let second = Vec::from_iter(admins.iter().enumerate().map(roster));
    depot.fill_disk();
    [&first, &second].into_iter().for_each(|part| import_in_vain(&depot, part));
    depot.disk.make_room();
    give(&depot, &first);
    assert_eq!(refusal(&net, &depot), UNNAMED);
    give(&depot, &second);
    assert_eq!(refusal(&net, &depot), None);
}

#[test]
fn a_list_that_no_disk_took_opens_it_only_if_the_device_restarts_first() {
    for is_saved_first in [false, true] {
        let net = Network::new();
        let (mut depot, removal) = (Node::new(&net, 16, &[]), history(&net, 1..2));
        depot.disk.fill_up();
        import_in_vain(&depot, &removal);
        depot.disk.make_room();
        if is_saved_first {
            assert_eq!(refusal(&net, &depot), None);
            net.clock.advance(Duration::from_secs(60));
            maintain(&depot);
        }
        depot.restart();
        assert_eq!(refusal(&net, &depot), if is_saved_first { None } else { UNNAMED });
        assert_eq!(depot.version(&net.teams[1][0].scope), None);
        give(&depot, &removal);
        assert_eq!((refusal(&net, &depot), depot.version(&net.teams[1][0].scope)), (None, Some(1)));
    }
}

#[test]
fn a_damaged_list_opens_it_once() {
    let net = Network::new();
    let mut depot = Node::new(&net, 16, &[]);
    depot.fill_disk();
    import_in_vain(&depot, &history(&net, 1..2));
    depot.disk.make_room();
    depot.disk.corrupt("awaited", |bytes| bytes[10] ^= 1);
    depot.restart();
    assert_eq!(refusal(&net, &depot), UNNAMED);
    depot.declare_handed_in_again().unwrap();
    depot.restart();
    assert_eq!(refusal(&net, &depot), None);
}

#[test]
fn an_empty_list_leaves_no_file_that_could_be_damaged() {
    let net = Network::new();
    let (depot, removal) = (Node::new(&net, 16, &[]), history(&net, 1..2));
    depot.fill_disk();
    import_in_vain(&depot, &removal);
    depot.disk.make_room();
    give(&depot, &removal);
    assert_eq!(refusal(&net, &depot), None);
    assert!(depot.disk.open("awaited").is_err());
}

/// The list has no place for the removal's signer, so only the gap protects it.
#[test]
#[should_panic(expected = "limit A")] // Known issue: bug 11110.
fn a_removal_that_it_cannot_name_allows_nobody_after_a_period() {
    let net = Network::new();
    let team = &net.teams[1];
    let depot = Node::new(&net, 16, &[net.roster(&team[0], 1, team)]);
    let admins = Vec::from_iter((0..70).map(|_| net.enroll(&team[0], Role::Admin)));
    depot.fill_disk();
    import_in_vain(&depot, &Vec::from_iter(admins.iter().map(|admin| admin.enrollment())));
    import_in_vain(&depot, &[net.roster(&admins[69], 2, &team[..3])]);
    depot.disk.make_room();
    assert_eq!(refusal(&net, &depot), UNNAMED);
    net.clock.advance(meetsync_testkit::network::settings().stale_after);
    depot.hear(&[]);
    assert_ne!(depot.allows(&team[4].key(), &team[0].scope), Some(true), "limit A");
}
