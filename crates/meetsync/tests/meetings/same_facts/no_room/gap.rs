//! A peer that is told of a full disk holds back facts that the device never sees. Until that peer has brought them, the
//! device answers nothing about teams.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use meetsync::fact::{Fact, Role, Scope};
use meetsync::{Device, Error, Outcome, Settings, Staleness};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::stage::{DEVICE_BYTES, Node, TEAM_BYTES, junk, unless_refused};
use crate::same_facts::partial_devices::keeping;

fn period() -> Duration {
    settings().stale_after
}

/// A fact that changes no answer about a team.
fn harmless(net: &Network) -> [Fact; 1] {
    [net.enroll(&net.teams[5][3], Role::Subkey).enrollment()]
}

/// The disk is full for one meeting with `carrier`, and declines its `news`.
fn miss(net: &Network, node: &Node, carrier: &Device, news: &[Fact]) {
    give(carrier, news);
    node.fill_disk();
    node.meet(carrier);
    assert_eq!(count_held(node, news), 0, "the disk was not full");
    node.disk.make_room();
    net.clock.advance(Duration::from_secs(1));
}

/// Why it refuses about a team that none of the missed facts concerns.
fn refusal(net: &Network, device: &Device) -> Option<Staleness> {
    match device.roster(&net.teams[0][0].scope) {
        Err(Error::Stale(why)) => Some(why),
        answer => answer.map(|_| None).unwrap(),
    }
}

fn held_back_by(peer: &Device) -> Option<Staleness> {
    Some(Staleness::FactsMissed { peer: Some(peer.key()) })
}

/// A depot, a carrier, and a witness that never hears anything.
fn cast(net: &Network) -> [Node<'_>; 3] {
    [16, 17, 18].map(|team| Node::new(net, team, &[]))
}

#[test]
fn no_removal_that_a_carrier_has_held_back_is_passed_over() {
    both_ways(|order| {
        let net = Network::new();
        let first = Vec::from_iter(net.teams.iter().map(|team| net.roster(&team[0], 1, team)));
        let [mut tablet, carrier, witness] = [16, 17, 18].map(|team| Node::new(&net, team, &first));
        let mut news = Vec::from_iter(net.teams.iter().map(|team| net.roster(&team[0], 2, &team[..5])));
        news.extend((3..60).map(|version| net.roster(&net.teams[0][0], version, &net.teams[0][..5])));
        let subkeys = |team: &[Member]| Vec::from_iter((0..150).map(|_| net.enroll(&team[1], Role::Subkey)));
        news.extend(net.teams.iter().flat_map(|team| subkeys(team)).map(|it| it.enrollment()));
        give(&carrier, &news);
        tablet.fill_disk();
        let [dialer, listener] = order([&tablet, &carrier]);
        meet(dialer, listener);
        tablet.disk.make_room();
        tablet.restart();
        let answers = || Vec::from_iter(net.teams.iter().map(|it| tablet.allows(&it[5].key(), &it[0].scope)));
        assert_eq!((tablet.meet(&witness), answers()), (Outcome::Complete, vec![None; 24]));
        assert_eq!((tablet.meet(&carrier), answers()), (Outcome::Complete, vec![Some(false); 24]));
    });
}

#[test]
fn it_names_the_carrier_and_still_answers_about_keys_and_takes_revocations() {
    let net = Network::new();
    let ([depot, carrier, witness], team) = (cast(&net), &net.teams[0]);
    miss(&net, &depot, &carrier, &harmless(&net));
    give(&witness, &[net.revoke(&team[0], &team[5])]);
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
    assert_eq!(depot.status().unwrap().partly_stale, held_back_by(&carrier));
    assert_eq!([4, 5].map(|at| depot.trusts(&team[at].key())), [Some(true), Some(false)]);
    assert_eq!(depot.allows(&team[5].key(), &team[0].scope), Some(false));
}

#[test]
fn the_carriers_next_meeting_ends_it_for_the_neighbours_too() {
    let net = Network::new();
    let [depot, carrier, phone] = cast(&net);
    miss(&net, &depot, &carrier, &harmless(&net));
    phone.meet(&depot);
    assert_eq!(refusal(&net, &phone), Some(Staleness::NotAgreed { subtree: None }));
    depot.meet(&carrier);
    let new = net.new_device(&net.teams[0][4]);
    for device in [&*phone, &new] {
        meet(device, &depot);
    }
    assert_eq!([&*depot, &phone, &new].map(|it| refusal(&net, it)), [None, None, None]);
}

/// Each side has a backlog, so the second meeting settles the roots' rosters before those of the last team.
#[test]
fn a_neighbours_status_is_not_clear_until_another_witness_has_spoken_for_every_team() {
    let has_answered_for_roots_first = Cell::new(false);
    for (versions, split) in [(20, 12), (60, 2), (60, 12), (60, 22), (150, 12)] {
        both_ways(|order| {
            let net = Network::new();
            let [depot, carrier, phone] = cast(&net);
            let history = |teams: &[Vec<Member>]| {
                let all = teams.iter().cartesian_product(1..versions);
                Vec::from_iter(all.map(|(team, version)| net.roster(&team[0], version, team)))
            };
            give(&phone, &history(&net.teams[..split]));
            miss(&net, &depot, &carrier, &harmless(&net));
            phone.meet(&depot);
            let witness = Node::new(&net, 19, &history(&net.teams[split..]));
            let is_clear = || phone.status().unwrap().partly_stale.is_none();
            let answers = |team: &Scope| phone.version(team).is_some();
            let [dialer, listener] = order([&phone, &witness]);
            net.meet_until(dialer, listener, 120.0, || {
                if answers(&Scope::ALL) && !net.teams.iter().all(|team| answers(&team[0].scope)) {
                    has_answered_for_roots_first.set(true);
                    assert!(!is_clear(), "it refuses, though its status says that it does not");
                }
                false
            });
            assert!(is_clear());
        });
    }
    assert!(has_answered_for_roots_first.get());
}

#[test]
fn each_carrier_must_come_back() {
    let net = Network::new();
    let [depot, first, second] = cast(&net);
    [&first, &second].into_iter().for_each(|carrier| miss(&net, &depot, carrier, &harmless(&net)));
    depot.meet(&first);
    assert_eq!(refusal(&net, &depot), held_back_by(&second));
    depot.meet(&second);
    assert_eq!(refusal(&net, &depot), None);
}

#[test]
fn a_meeting_that_is_cut_does_not_end_it() {
    let net = Network::new();
    let [depot, carrier, witness] = cast(&net);
    let news =
        Vec::from_iter((0..3000).map(|at| net.enroll(&net.teams[at % 24][3], Role::Subkey).enrollment()));
    miss(&net, &depot, &carrier, &news);
    assert_ne!(net.meet(&depot, &carrier, 1.0).reports[0].outcome, Outcome::Complete);
    assert!(count_held(&depot, &news) < news.len());
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
}

#[test]
fn more_carriers_than_it_can_tell_apart_cost_a_period() {
    let net = Network::new();
    let (disk, mut settings) = (Arc::<FaultyDisk>::default(), settings());
    settings.caps.awaited_facts = 2;
    drop(net.device_on(disk.clone(), &net.teams[16][4], &[]));
    let depot = net.restart(disk.clone(), &net.teams[16][4], settings);
    let carriers = [1, 2, 3].map(|team| net.device(&net.teams[team][4], &harmless(&net)));
    disk.fill_up();
    carriers.iter().for_each(|carrier| drop(meet(&depot, carrier)));
    disk.make_room();
    net.clock.advance(Duration::from_secs(1));
    carriers[..2].iter().for_each(|carrier| drop(meet(&depot, carrier)));
    assert_eq!(refusal(&net, &depot), Some(Staleness::FactsMissed { peer: None }));
    net.clock.advance(period());
    meet(&depot, &carriers[0]);
    assert_eq!(refusal(&net, &depot), None);
}

/// Four times a period the disk is full for a moment, and the second carrier comes back each time.
#[test]
fn a_carrier_that_never_returns_costs_one_period_although_the_disk_fills_up_again_and_again() {
    let net = Network::new();
    let [mut depot, gone, regular] = cast(&net);
    miss(&net, &depot, &gone, &harmless(&net));
    let refusals = [(); 6].map(|()| {
        miss(&net, &depot, &regular, &harmless(&net));
        depot.meet(&regular);
        net.clock.advance(period() / 4);
        depot.restart();
        depot.meet(&regular);
        refusal(&net, &depot)
    });
    assert_eq!(refusals[..3], [(); 3].map(|()| held_back_by(&gone)));
    assert_eq!(refusals[3..], [None, None, None]);
}

#[test]
fn the_period_does_not_run_while_the_disk_is_full() {
    let net = Network::new();
    let [depot, carrier, witness] = cast(&net);
    miss(&net, &depot, &carrier, &harmless(&net));
    depot.fill_disk();
    for _ in 0..3 {
        maintain(&depot);
        net.clock.advance(period());
    }
    depot.disk.make_room();
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
}

#[test]
fn it_outlasts_a_power_cut_while_the_disk_is_full_to_the_last_byte() {
    for has_earlier_carrier in [false, true] {
        let net = Network::new();
        let [mut depot, earlier, carrier] = cast(&net);
        if has_earlier_carrier {
            miss(&net, &depot, &earlier, &harmless(&net));
        }
        give(&carrier, &harmless(&net));
        depot.disk.fill_up();
        depot.meet(&carrier);
        depot.disk.recover_from(meetsync_testkit::disk::DiskFault::PowerLoss);
        depot.disk.make_room();
        depot.restart();
        depot.meet(&earlier);
        assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
        depot.meet(&carrier);
        depot.restart();
        depot.meet(&earlier);
        assert_eq!(refusal(&net, &depot), None);
    }
}

/// Three keys fit in a file's name.
#[test]
fn more_carriers_than_a_disk_without_a_free_byte_can_name_cost_a_period_after_a_restart() {
    for (count, expected) in [(3, None), (4, Some(Staleness::FactsMissed { peer: None }))] {
        let net = Network::new();
        let mut depot = Node::new(&net, 16, &[]);
        let carriers = Vec::from_iter((17..17 + count).map(|team| Node::new(&net, team, &harmless(&net))));
        depot.disk.fill_up();
        carriers.iter().for_each(|carrier| _ = depot.meet(carrier));
        depot.disk.make_room();
        depot.restart();
        for carrier in &carriers[1..] {
            depot.meet(carrier);
            assert!(matches!(refusal(&net, &depot), Some(Staleness::FactsMissed { .. })));
        }
        depot.meet(&carriers[0]);
        assert_eq!(refusal(&net, &depot), expected);
        net.clock.advance(period());
        depot.meet(&carriers[0]);
        assert_eq!(refusal(&net, &depot), None);
    }
}

/// The carrier is told of the failing disk for revocations alone, and never sends the roster.
#[test]
fn a_disk_that_fails_among_revocations_opens_it_too() {
    let net = Network::new();
    let [depot, carrier, witness] = cast(&net);
    give(&carrier, &Vec::from_iter(net.teams[1..12].iter().map(|team| net.revoke(&team[0], &team[5]))));
    depot.disk.make_read_only();
    depot.meet(&carrier);
    depot.disk.let_writes_succeed();
    net.clock.advance(Duration::from_secs(60));
    maintain(&depot);
    assert_eq!(depot.meet(&witness), Outcome::Complete);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
}

#[test]
fn a_partial_carrier_ends_it_as_well() {
    let net = Network::new();
    let [depot, _, witness] = cast(&net);
    let carrier = Device::join(net.platform(), net.teams[5][4].identity(), keeping(&["r2"])).unwrap();
    meet(&carrier, &witness);
    miss(&net, &depot, &carrier, &[net.enroll(&net.teams[5][0], Role::Device).enrollment()]);
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
    assert_eq!(depot.meet(&carrier), Outcome::Partial);
    assert_eq!(refusal(&net, &depot), None);
}

#[test]
fn a_thiefs_full_subtree_does_not_keep_it_open() {
    let net = Network::new();
    let depot = Node::new(&net, 16, &[]);
    let carrier = net.device(&net.teams[17][4], &junk(&net, &net.teams[7][0], 2 * TEAM_BYTES));
    miss(&net, &depot, &carrier, &harmless(&net));
    assert_eq!((depot.meet(&carrier), refusal(&net, &depot)), (Outcome::Partial, None));
}

#[test]
fn two_full_disks_do_not_wait_for_each_other() {
    let net = Network::new();
    let [west, east, _] = cast(&net);
    for node in [&west, &east] {
        give(node, &harmless(&net));
        node.fill_disk();
    }
    west.meet(&east);
    [&west, &east].into_iter().for_each(|node| node.disk.make_room());
    net.clock.advance(Duration::from_secs(1));
    (0..2).for_each(|_| _ = west.meet(&east));
    assert_eq!([&west, &east].map(|node| refusal(&net, node)), [None, None]);
}

#[test]
fn a_carrier_that_was_wiped_does_not_end_it_before_it_is_a_witness_again() {
    let net = Network::new();
    let [depot, carrier, witness] = cast(&net);
    miss(&net, &depot, &carrier, &harmless(&net));
    let wiped = Device::open(net.platform(), net.teams[17][4].identity(), settings()).unwrap();
    depot.meet(&wiped);
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
}

#[test]
fn nor_does_one_that_has_lost_facts_to_damage() {
    let net = Network::new();
    let [depot, _, witness] = cast(&net);
    let (disk, member, news) = (Arc::<FaultyDisk>::default(), &net.teams[17][4], harmless(&net));
    drop(net.device_on(disk.clone(), member, &[]));
    miss(&net, &depot, &net.restart(disk.clone(), member, Settings::default()), &news);
    disk.corrupt("facts-000000000000", |log| log.truncate(log.len() - 100));
    let carrier = net.restart(disk, member, Settings::default());
    maintain(&carrier);
    for peer in [&net.device(&net.root, &[]), &*witness] {
        meet(&carrier, peer);
    }
    assert!(carrier.status().unwrap().confirmed && count_held(&carrier, &news) == 0);
    assert_eq!(depot.meet(&carrier), Outcome::Complete);
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
}

#[test]
fn nor_does_the_carriers_revocation_but_the_operators_word_does() {
    let net = Network::new();
    let [depot, carrier, witness] = cast(&net);
    miss(&net, &depot, &carrier, &harmless(&net));
    give(&depot, &[net.revoke(&net.teams[17][0], &net.teams[17][4])]);
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), held_back_by(&carrier));
    depot.declare_handed_in_again().unwrap();
    assert_eq!(refusal(&net, &depot), None);
}

/// The disk takes no write, so a restart leaves only the name of the revoked key.
#[test]
fn but_not_the_word_that_ends_a_refusal_for_a_revocation() {
    let net = Network::new();
    let [mut depot, carrier, witness] = cast(&net);
    let lost = &net.teams[3][4];
    miss(&net, &depot, &carrier, &harmless(&net));
    depot.disk.fail_writes_after(0, std::io::ErrorKind::Other);
    depot.add_facts(&[net.revoke(&net.teams[3][0], lost)]).unwrap_err();
    depot.disk.let_writes_succeed();
    depot.restart();
    depot.meet(&witness);
    assert!(matches!(depot.is_trusted(&lost.key()), Err(Error::Stale(Staleness::RevocationDeclined { .. }))));
    let refusals = [(); 2].map(|()| {
        depot.declare_handed_in_again().unwrap();
        depot.meet(&witness);
        refusal(&net, &depot)
    });
    assert_eq!(refusals, [held_back_by(&carrier), None]);
}

#[test]
fn a_strangers_import_opens_none() {
    let net = Network::new();
    let [depot, _, witness] = cast(&net);
    let stranger = net.admin(&net.root, "r0");
    let facts = Vec::from_iter((1..100).map(|version| net.roster(&stranger, version, &[])));
    depot.fill_disk();
    drop(depot.add_facts(&facts));
    depot.disk.make_room();
    depot.meet(&witness);
    assert_eq!(refusal(&net, &depot), None);
}

/// One floods, and the other says that its own disk is full, and that it has a gap.
#[test]
fn no_thief_opens_one_on_a_disk_with_room() {
    let net = Network::new();
    let [depot, liar, witness] = cast(&net);
    depot.meet(&witness);
    let thief = &net.teams[7][0];
    let rosters = (0..200).map(|team| thief.roster(&format!("{}/{team}", thief.scope), 1, &[]));
    let admins = (0..200).map(|_| net.enroll(thief, Role::Admin).enrollment());
    depot.hear(&junk(&net, &net.teams[8][4], 2 * DEVICE_BYTES));
    depot.hear(&junk(&net, thief, 2 * TEAM_BYTES));
    depot.hear(&Vec::from_iter(rosters.chain(admins)));
    liar.fill_disk();
    (0..2).for_each(|_| _ = depot.meet(&liar));
    assert_eq!(refusal(&net, &depot), None);
}

#[test]
fn a_device_that_has_caught_up_from_it_passes_the_warning_on_until_it_meets_a_better_witness() {
    let net = Network::new();
    let [depot, carrier, witness] = cast(&net);
    miss(&net, &depot, &carrier, &harmless(&net));
    let [new, other] = [0, 1].map(|team| {
        let new = Device::join(net.platform(), net.teams[team][4].identity(), settings()).unwrap();
        meet(&new, &depot);
        new
    });
    meet(&new, &other);
    assert_eq!(unless_refused(new.is_trusted(&net.teams[0][3].key())), Some(true));
    assert_eq!(refusal(&net, &new), Some(Staleness::NotAgreed { subtree: None }));
    meet(&other, &witness);
    meet(&new, &other);
    assert_eq!([&other, &new].map(|it| refusal(&net, it)), [None, None]);
}
