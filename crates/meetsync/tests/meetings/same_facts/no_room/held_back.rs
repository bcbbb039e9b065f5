//! What a peer still sends into a subtree that it has been told is full.

use std::time::Duration;

use meetsync::fact::{Body, Fact, FactId, Key, Role, Roster};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::{Meeting, both_ways, meet};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};

use super::stage::{DEVICE_BYTES, Node, TEAM_BYTES, junk, raise, roster};

/// Two friends with no room below any of `full` for the smallest enrollment. The first knows that, and tells its peers.
fn known_full<'a>(net: &'a Network, full: &[&Member], allowance: usize, history: &[Fact]) -> [Node<'a>; 2] {
    let nodes = [16, 17].map(|team| Node::new(net, team, history));
    for by in full {
        let small = (0..60).flat_map(|_| junk(net, by, 200));
        let filling: Vec<Fact> = junk(net, by, allowance - 8000).into_iter().chain(small).collect();
        nodes.iter().for_each(|node| give(node, &filling));
        nodes[0].hear(&junk(net, by, 20_000));
    }
    nodes
}

#[test]
fn a_full_tablets_new_subkeys_are_not_held_back_and_so_not_denied() {
    let net = Network::new();
    let tablet = &net.teams[0][5];
    let [west, friend] = known_full(&net, &[tablet], DEVICE_BYTES, &[]);
    let keys: Vec<Member> = (0..8).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    west.hear(&keys.iter().map(Member::enrollment).collect::<Vec<_>>());
    west.meet(&friend);
    assert_eq!(keys.iter().map(|key| west.trusts(&key.key())).collect::<Vec<_>>(), [None; 8]);
    assert_eq!(west.trusts(&meetsync_testkit::key("stranger")), Some(false));
}

/// With few of them, the honest revocation can have its turn first.
#[test]
fn a_thiefs_revoked_keys_do_not_keep_another_teams_revocation_back() {
    let net = Network::new();
    let (thief, admin) = (&net.teams[3][0], &net.teams[0][0]);
    let [west, _] = known_full(&net, &[thief, admin], TEAM_BYTES, &[]);
    let stolen = net.enroll(&net.teams[0][4], Role::Subkey);
    let puppets = (0..600).map(|_| net.enroll(thief, Role::Device));
    let junk = puppets.flat_map(|key| [key.enrollment(), net.revoke(thief, &key)]);
    west.hear(&junk.chain([stolen.enrollment(), net.revoke(&net.teams[0][4], &stolen)]).collect::<Vec<_>>());
    give(&west, &[stolen.enrollment()]);
    assert!(is_revoked(&west, &stolen));
}

#[test]
fn a_flood_of_every_kind_costs_a_meeting_only_a_few_facts() {
    let net = Network::new();
    let thief = &net.teams[3][0];
    let [west, _] = known_full(&net, &[thief], TEAM_BYTES, &[]);
    let round = |version| {
        let [admin, device] = [Role::Admin, Role::Device].map(|role| net.enroll(thief, role).enrollment());
        [vec![admin, device, roster(thief, version, &[], 4000)], thief.subkeys(1), junk(&net, thief, 200)]
            .concat()
    };
    let carrier = west.hear(&(1..300).flat_map(round).collect::<Vec<_>>());
    for _ in 0..2 {
        let [_, sent] = meet(&west, &carrier);
        assert!(sent.facts_sent <= 24, "{sent:?}");
    }
}

/// After how many round trips of a slow link an unattached revocation has crossed, if both devices are full of a
/// thief's junk and hold its rosters of so many members.
fn unattached_crosses_beside(members: usize, order: fn([&Device; 2]) -> [&Device; 2]) -> f64 {
    let net = Network::new();
    let (thief, admin) = (&net.teams[0][0], &net.teams[9][0]);
    let listed = |version| (0..members).map(move |n| Key(FactId::of(format!("{version}/{n}").as_bytes()).0));
    let rosters = [1, 2].map(|version| thief.roster_on(0, version, listed(version)));
    let [west, carrier] = [16, 19].map(|team| Node::new(&net, team, &rosters));
    for node in [&west, &carrier] {
        give(node, &(0..3100).flat_map(|_| junk(&net, thief, 1)).collect::<Vec<_>>());
    }
    (0..2).for_each(|_| _ = west.meet(&carrier));
    let unattached_revocation = net.enroll(admin, Role::Device);
    give(&carrier, &[net.revoke(admin, &unattached_revocation)]);
    let (speed, limit) =
        (Speed { byte: Duration::from_micros(100), ..Speed::STANDARD }, Duration::from_secs(60));
    let has_crossed = || is_revoked(&west, &unattached_revocation);
    let meeting = Meeting::over_radio(order([&west, &carrier]), speed, limit, &net.clock, has_crossed);
    meeting.assert_both(Outcome::Partial).reached.unwrap()
}

#[test]
fn a_thiefs_unasked_rosters_hold_up_no_unattached_revocation() {
    both_ways(|order| {
        let [without, with] = [0, 900].map(|members| unattached_crosses_beside(members, order));
        assert!(with <= without + 1.0, "{with} round trips, not {without}");
    });
}

/// The peer cannot tell which it has sent before, so it sends all that the device could keep.
#[test]
fn the_ninth_revoked_key_of_a_full_subtree_is_not_held_back() {
    let net = Network::new();
    let tablet = &net.teams[0][5];
    let [west, _] = known_full(&net, &[tablet], DEVICE_BYTES, &[]);
    let keys: Vec<Member> = (0..200).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    let carrier = west
        .hear(&keys.iter().flat_map(|key| [key.enrollment(), net.revoke(tablet, key)]).collect::<Vec<_>>());
    (0..3).for_each(|_| _ = west.meet(&carrier));
    give(&west, &keys.iter().map(Member::enrollment).collect::<Vec<_>>());
    assert!(keys.iter().all(|key| is_revoked(&west, key)), "it trusts a key whose revocation its peer held");
}

#[test]
fn no_key_of_a_flood_of_revoked_ones_gets_a_yes_on_the_word_of_a_witness_that_has_not_heard() {
    for is_known_full in [true, false] {
        let net = Network::new();
        let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
        let [mut west, _] = known_full(&net, &[tablet], DEVICE_BYTES, &[]);
        if !is_known_full {
            west.restart();
        }
        let keys: Vec<Member> = (0..700).map(|_| net.enroll(tablet, Role::Subkey)).collect();
        let all = keys.iter().flat_map(|key| [key.enrollment(), net.revoke(tablet, key)]);
        let carrier = west.hear(&all.collect::<Vec<_>>());
        give(&west, &[raise(&net.coordinators[0], admin), raise(admin, tablet)]);
        west.hear(&keys.iter().map(Member::enrollment).collect::<Vec<_>>());
        assert!(keys.iter().all(|key| west.trusts(&key.key()) != Some(true)));
        west.meet(&carrier);
        assert!(keys.iter().all(|key| west.trusts(&key.key()) == Some(false)));
    }
}

/// The first eight are sent as the meeting finds them, and the last eight unasked.
#[test]
fn no_team_is_answered_from_an_older_roster_because_its_signers_other_rosters_went_first() {
    for (count, members) in [(40, 100), (8, 900)] {
        let net = Network::new();
        let (admin, other) = (&net.teams[0][0], &net.teams[3][0]);
        let [mut west, friend] = known_full(&net, &[admin], TEAM_BYTES, &[]);
        let teams: Vec<_> =
            (0..count).map(|n| meetsync_testkit::scope(&format!("{}/{n}", admin.scope))).collect();
        let rosters = teams.iter().map(|team| {
            let listed = (0..members).map(|n| Key(FactId::of(format!("{team}/{n}").as_bytes()).0));
            net.sign(admin, Body::Roster(Roster::new(team.clone(), 1, listed)))
        });
        let carrier = west.hear(&rosters.collect::<Vec<_>>());
        give(&west, &[raise(&net.coordinators[0], admin)]);
        west.restart();
        west.meet(&friend);
        assert_eq!(teams.iter().find(|team| west.version(team).is_some()), None);
        assert_eq!(west.version(&other.scope), Some(0));
        west.meet(&carrier);
        assert!(teams.iter().all(|team| west.version(team) == Some(1)));
        assert_eq!(west.status().unwrap().partly_stale, None);
    }
}

/// Whether a device trusts the first of the `hidden` keys, whose revocations lay among much junk in a team that is full
/// on both sides, so that the meeting did not search there. Both hold so many later revocations by the same sponsor.
fn trusts_after_unsearched_junk(hidden: usize, later: usize) -> bool {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    let revoked = |count| {
        let keys = (0..count).map(|_| net.enroll(tablet, Role::Subkey));
        keys.flat_map(|key| [key.enrollment(), net.revoke(tablet, &key)]).collect::<Vec<_>>()
    };
    let (first, later) = (revoked(hidden), revoked(later));
    let [west, carrier] = [(16, &[][..]), (19, &first)].map(|(team, first)| {
        let node = Node::new(&net, team, &[first, &later].concat());
        give(&node, &(0..3100).flat_map(|_| junk(&net, admin, 1)).collect::<Vec<_>>());
        give(&node, &(0..1000).map(|_| net.enroll(admin, Role::Device).enrollment()).collect::<Vec<_>>());
        node.hear(&junk(&net, admin, 20_000));
        node
    });
    assert_eq!(west.meet(&carrier), Outcome::Partial);
    give(&west, &[raise(&net.coordinators[0], admin), raise(admin, tablet)]);
    let unaware = west.hear(&first[..1]);
    west.meet(&unaware);
    west.trusts(&first[0].subject().unwrap()) == Some(true)
}

#[test]
fn a_revocation_that_the_search_never_finds_is_sent_unasked() {
    assert!(!trusts_after_unsearched_junk(1, 7));
}

#[test]
fn a_peer_that_is_full_too_sends_only_eight_and_the_others_are_awaited() {
    assert!(!trusts_after_unsearched_junk(50, 0));
}

/// The carrier cannot tell which of its revoked keys the device lacks, and sends the latest.
#[test]
fn so_is_one_behind_many_later_revocations_that_both_hold() {
    assert!(!trusts_after_unsearched_junk(1, 8), "it trusts a key whose revocation its peer held");
}
