//! A partial device keeps its own team, however large that is and whoever has enrolled it, and not the rest of the network.

use std::sync::Arc;

use meetsync::fact::{Fact, Guardians, Role};
use meetsync::{Device, Platform};
use meetsync_testkit::link::{both_ways, meet};
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{FaultyDisk, Member, Network, scope};

use super::partial_devices::{caught_up, keeping, reconcile, without_heads};

const TEAM: &str = "r0/t0";

fn tablets(net: &Network, by: &Member, team: &str, count: usize) -> Vec<Member> {
    (0..count)
        .map(|_| net.enroll_key(by, net.new_key(), Role::Device, scope(team), Guardians::default()))
        .collect()
}

fn enrollments(members: &[Member]) -> Vec<Fact> {
    members.iter().map(Member::enrollment).collect()
}

/// Each of the `sponsors` enrolls so many tablets in the team, and as many beside it.
fn assert_keeps_only_its_team(net: &Network, admins: &[Member], sponsors: &[&Member], each: usize) {
    let [own, others] = [TEAM, "r0/t3"]
        .map(|team| Vec::from_iter(sponsors.iter().flat_map(|sponsor| tablets(net, sponsor, team, each))));
    let subkeys = |tablets: &[Member]| Vec::from_iter(tablets.iter().map(|it| net.enroll(it, Role::Subkey)));
    let (own_subkeys, foreign) =
        (subkeys(&own), [enrollments(&subkeys(&others)), net.filler_in(1..4, 50)].concat());
    let (listed, unlisted) = own_subkeys.split_at(10);
    let roster = net.roster(&net.teams[0][0], 1, &own[..listed.len()]);
    let history = [admins, &own, &others, &own_subkeys].map(enrollments).concat();
    both_ways(|order| {
        let depot = net.device(&net.root, &[&history[..], &foreign, std::slice::from_ref(&roster)].concat());
        let phone = Device::join(net.platform(), own[0].identity(), keeping(&[TEAM])).unwrap();
        // Until it knows the members, it has no room for the agreements on so many spans.
        if 2 * own.len() > settings().caps.agreed_spans {
            meet(&phone, &depot);
        }
        reconcile(order([&phone, &depot]));
        give(&depot, &[net.revoke(&own[1], &listed[1])]);
        reconcile(order([&phone, &depot]));

        assert_eq!(
            [count_held(&phone, &enrollments(&own_subkeys)), count_held(&phone, &without_heads(&foreign))],
            [own.len(), 0]
        );
        let allows = |member: &Member| phone.is_allowed(&member.key(), &scope(TEAM)).unwrap();
        assert_eq!([&listed[0], &listed[1], &unlisted[0]].map(allows), [true, false, false]);
        assert!(unlisted.iter().all(|subkey| phone.is_trusted(&subkey.key()).unwrap()));
        assert!(phone.status().unwrap().confirmed);
    });
}

#[test]
fn a_root_has_enrolled_25() {
    let net = Network::new();
    assert_keeps_only_its_team(&net, &[], &[&net.root], 25);
}

#[test]
fn a_root_has_enrolled_more_than_a_meeting_usually_has_spans_for() {
    let net = Network::new();
    assert_keeps_only_its_team(&net, &[], &[&net.root], 1200);
}

#[test]
fn a_coordinator_has_enrolled_300() {
    let net = Network::new();
    assert_keeps_only_its_team(&net, &[], &[&net.coordinators[0]], 300);
}

#[test]
fn several_admins_of_the_whole_network_have_each_enrolled_30() {
    let net = Network::new();
    let first = net.admin(&net.root, "");
    let admins = [first.clone(), net.admin(&first, ""), net.admin(&net.root, "")];
    assert_keeps_only_its_team(&net, &admins, &[&net.root, &admins[0], &admins[1], &admins[2]], 30);
}

#[test]
fn a_new_member_costs_no_more_reads_beside_thousands_that_a_root_has_enrolled() {
    let reads_beside = |count| {
        let (net, disk) = (Network::new(), FaultyDisk::default());
        let depot = net.device(&net.root, &enrollments(&tablets(&net, &net.root, "r1/t1", count)));
        let platform = Platform { disk: Arc::new(disk.clone()), ..net.platform() };
        let phone = Device::join(platform, net.teams[0][1].identity(), keeping(&[TEAM])).unwrap();
        reconcile([&phone, &depot]);
        maintain(&phone);
        let new = &tablets(&net, &net.root, TEAM, 1)[0];
        let facts = [new.enrollment(), net.enroll(new, Role::Subkey).enrollment()];
        give(&depot, &facts);
        phone.release_memory().unwrap();
        let reads = disk.reads_during(|| reconcile([&phone, &depot]));
        assert_eq!(count_held(&phone, &facts), 2);
        reads
    };
    let [few, many] = [100, 5000].map(reads_beside);
    assert!(many < few + 500, "{few} reads, and then {many}");
}

#[test]
fn a_phone_that_dials_gets_a_new_fact_in_few_bytes_however_many_a_root_has_enrolled() {
    let net = Network::new();
    let own = tablets(&net, &net.root, TEAM, 300);
    let subkeys = Vec::from_iter(own.iter().map(|it| net.enroll(it, Role::Subkey)));
    let depot =
        net.device(&net.root, &[enrollments(&own), enrollments(&subkeys), net.filler_in(1..4, 50)].concat());
    let phone = caught_up(&net, &own[0], &[TEAM], &depot);
    let new = [net.enroll(&own[7], Role::Subkey).enrollment()];
    give(&depot, &new);
    let bytes = net.meet(&phone, &depot, 3.0).assert_both(meetsync::Outcome::Partial).bytes;
    assert_eq!(count_held(&phone, &new), 1);
    assert!(bytes < 12_000, "{bytes}");
}

#[test]
fn two_phones_that_know_different_members_of_a_large_team_end_with_all_of_both() {
    let net = Network::new();
    let halves = [(); 2].map(|()| tablets(&net, &net.root, TEAM, 40));
    let facts = halves.each_ref().map(|half| {
        Vec::from_iter(
            half.iter().flat_map(|it| [it.enrollment(), net.enroll(it, Role::Subkey).enrollment()]),
        )
    });
    let phones =
        [0, 1].map(|side| caught_up(&net, &halves[side][0], &[TEAM], &net.device(&net.root, &facts[side])));
    reconcile(phones.each_ref());
    assert_eq!(phones.map(|phone| count_held(&phone, &facts.concat())), [160; 2]);
}

/// The bytes for one new fact. The root has enrolled as many tablets in another team, and those lie between the phone's own.
fn bytes_beside(count: usize, is_dialed: bool) -> u64 {
    let net = Network::new();
    let [own, others] = [TEAM, "r1/t1"].map(|team| tablets(&net, &net.root, team, count));
    let subkeys = Vec::from_iter(own.iter().chain(&others).map(|it| net.enroll(it, Role::Subkey)));
    let depot = net.device(&net.root, &[&own, &others, &subkeys].map(|it| enrollments(it)).concat());
    let phone = caught_up(&net, &own[0], &[TEAM], &depot);
    let new = [net.enroll(&own[7], Role::Subkey).enrollment()];
    give(&depot, &new);
    let [dialer, listener] = if is_dialed { [&depot, &phone] } else { [&phone, &depot] };
    let bytes = net.meet(dialer, listener, 60.0).assert_both(meetsync::Outcome::Partial).bytes;
    assert_eq!(count_held(&phone, &new), 1);
    bytes
}

#[test]
fn a_phone_that_is_dialed_gets_a_new_fact_in_few_bytes_too() {
    assert!(bytes_beside(300, true) < 12_000);
}

#[test]
fn so_does_one_that_dials_if_other_teams_lie_between_its_own_members() {
    assert!(bytes_beside(300, false) < 12_000);
}

#[test]
fn control_both_do_beside_a_few() {
    assert!([true, false].into_iter().all(|is_dialed| bytes_beside(10, is_dialed) < 12_000));
}

#[test]
fn five_times_as_many_members_cost_less_than_twice_the_bytes() {
    for is_dialed in [true, false] {
        let [few, many] = [300, 1600].map(|count| bytes_beside(count, is_dialed));
        println!("dialed: {is_dialed}, {few} and {many} bytes");
        assert!(many < 2 * few);
    }
}

/// Most groups are the same. Each side has subkeys and revocations in the others, and members that add spans meanwhile.
#[test]
fn groups_of_kept_spans_hide_no_difference_on_either_side() {
    both_ways(|order| {
        let net = Network::new();
        let [own, others] = [TEAM, "r1/t1"].map(|team| tablets(&net, &net.root, team, 300));
        let subkeys = Vec::from_iter(own.iter().map(|it| net.enroll(it, Role::Subkey)));
        let depot = net.device(&net.root, &[&own, &others, &subkeys].map(|it| enrollments(it)).concat());
        let phone = caught_up(&net, &own[0], &[TEAM], &depot);
        let mut news = Vec::new();
        for (side, device) in [&phone, &depot].into_iter().enumerate() {
            let joined = tablets(&net, &net.root, TEAM, 3);
            let sponsors = own.iter().skip(side).step_by(70).chain(&joined);
            let mut facts = enrollments(&joined);
            facts.extend(sponsors.map(|it| net.enroll(it, Role::Subkey).enrollment()));
            facts.push(net.revoke(&own[9 + side], &subkeys[9 + side]));
            give(device, &facts);
            news.extend(facts);
        }
        net.clock.advance(settings().stale_after);
        reconcile(order([&phone, &depot]));
        assert_eq!([&phone, &depot].map(|device| count_held(device, &news)), [news.len(); 2]);
        let trusted = subkeys.iter().filter(|it| phone.is_trusted(&it.key()).unwrap()).count();
        assert_eq!(trusted, subkeys.len() - 2);
    });
}
