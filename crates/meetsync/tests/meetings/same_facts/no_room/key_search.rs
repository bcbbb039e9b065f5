//! A device without room fetches the revocations that a peer's account leaves unnamed.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::left_behind::{both_full, meet_until_it_waits, raise_and_hear};
use super::stage::{Node, raise};
use super::unnamed::{enrollments, revoked, trusted};

/// So many revoked subkeys of each of the first team's first `tablets`.
fn subkeys(net: &Network, tablets: usize, each: usize) -> (Vec<Member>, Vec<Fact>) {
    let of_tablet = |tablet| revoked(net, tablet, Role::Subkey, each);
    let (keys, groups): (Vec<_>, Vec<_>) = net.teams[0][1..=tablets].iter().map(of_tablet).unzip();
    (keys.concat(), groups.concat().concat())
}

fn trusted_a_period_later(net: &Network, node: &Node, keys: &[Member]) -> usize {
    net.clock.advance(Duration::from_secs(25 * 3600));
    node.hear(&enrollments(keys));
    trusted(node, keys)
}

#[test]
fn no_key_of_several_sponsors_gets_a_yes_and_their_new_keys_do_not_wait() {
    for each in [60, 150] {
        both_ways(|order| {
            let net = Network::new();
            let (keys, facts) = subkeys(&net, 5, each);
            let [mut west, carrier] = both_full(&net, &[], &facts);
            let [dialer, listener] = order([&west, &carrier]);
            net.meet(dialer, listener, 60.0);
            west.restart();
            let new = Vec::from_iter(net.teams[0][1..6].iter().map(|it| net.enroll(it, Role::Subkey)));
            raise_and_hear(&net, &west, &[&keys[..], &new].map(enrollments).concat());
            assert_eq!((trusted(&west, &keys), trusted(&west, &new)), (0, 5), "{each} each");
            assert_eq!(trusted_a_period_later(&net, &west, &keys), 0);
        });
    }
}

#[test]
fn a_thiefs_thousands_hide_no_honest_key_and_cross_only_once() {
    let net = Network::new();
    let (keys, honest) = subkeys(&net, 2, 200);
    let (puppets, flood) = revoked(&net, &net.teams[0][5], Role::Subkey, 5000);
    let [west, carrier] = both_full(&net, &[], &[honest, flood.concat()].concat());
    let bytes = [(); 3].map(|()| net.meet(&carrier, &west, 60.0).bytes);
    assert!(bytes[1..].iter().all(|later| *later < 20_000), "{bytes:?}");
    let all = [&keys[..], &puppets[..100]].concat();
    raise_and_hear(&net, &west, &enrollments(&all));
    assert_eq!(trusted_a_period_later(&net, &west, &all), 0);
}

#[test]
fn a_cut_search_leaves_the_wait_and_another_peers_finished_one_does_not_end_it() {
    let net = Network::new();
    let [(keys, facts), (others, more)] = [(); 2].map(|()| subkeys(&net, 5, 60));
    let ([west, carrier], other) = (both_full(&net, &[], &facts), net.device(&net.teams[22][4], &more));
    meet_until_it_waits(&carrier, &west);
    net.meet(&other, &west, 60.0);
    let (all, new) = ([keys, others].concat(), [net.enroll(&net.teams[0][1], Role::Subkey)]);
    raise_and_hear(&net, &west, &[&all[..], &new].map(enrollments).concat());
    assert_eq!((trusted(&west, &all), trusted(&west, &new)), (0, 0));

    west.meet(&net.device(&net.teams[19][4], &facts));
    assert_eq!(trusted(&west, &all), 0);
    assert_eq!(
        (trusted_a_period_later(&net, &west, &all), trusted_a_period_later(&net, &west, &new)),
        (0, 1)
    );
}

#[test]
fn a_carrier_that_has_lost_markers_ends_no_wait_by_an_agreement_or_by_a_search() {
    for has_room in [true, false] {
        let net = Network::new();
        let (keys, facts) = subkeys(&net, 5, 120);
        let [west, carrier] = both_full(&net, &[], &facts);
        meet_until_it_waits(&carrier, &west);
        drop(carrier);
        // It still has too many to name, of each tablet.
        let rest = Vec::from_iter(facts.chunks(4).flat_map(|two_keys| two_keys[..2].to_vec()));
        if has_room {
            raise_and_hear(&net, &west, &[]);
        }
        west.meet(&net.device(&net.teams[19][4], &rest));
        raise_and_hear(&net, &west, &enrollments(&keys));
        assert_eq!(trusted(&west, &keys), 0, "with room: {has_room}");
    }
}

#[test]
fn a_later_search_of_the_same_markers_ends_the_wait() {
    let net = Network::new();
    let (keys, facts) = subkeys(&net, 5, 60);
    let [west, carrier] = both_full(&net, &[], &facts);
    meet_until_it_waits(&carrier, &west);
    net.meet(&carrier, &west, 60.0);
    let new = [net.enroll(&net.teams[0][1], Role::Subkey)];
    raise_and_hear(&net, &west, &[&keys[..], &new].map(enrollments).concat());
    assert_eq!((trusted(&west, &keys), trusted(&west, &new)), (0, 1));
}

#[test]
#[should_panic(expected = "it lacks nothing")] // Known issue: bug 11111.
fn so_does_a_meeting_with_that_carrier_after_the_raise() {
    let net = Network::new();
    let (_, facts) = subkeys(&net, 5, 60);
    let [west, carrier] = both_full(&net, &[], &facts);
    meet_until_it_waits(&carrier, &west);
    let new = [net.enroll(&net.teams[0][1], Role::Subkey)];
    raise_and_hear(&net, &west, &enrollments(&new));
    west.meet(&net.device(&net.teams[19][4], &facts));
    assert_eq!(trusted(&west, &new), 1, "it lacks nothing");
}

#[test]
#[should_panic(expected = "the wait has ended")] // Known issue: bug 3.
fn nor_does_any_of_more_sponsors_than_the_list_has_places_for() {
    let net = Network::new();
    let tablets = Vec::from_iter((0..100).map(|_| net.enroll(&net.teams[0][0], Role::Device)));
    let (keys, groups): (Vec<_>, Vec<_>) =
        tablets.iter().map(|it| revoked(&net, it, Role::Subkey, 20)).unzip();
    let [west, carrier] = both_full(&net, &enrollments(&tablets), &groups.concat().concat());
    net.meet(&carrier, &west, 60.0);
    let keys = keys.concat();
    give(&west, &[raise(&net.root, &net.coordinators[0])]);
    raise_and_hear(&net, &west, &[&tablets[..], &keys].map(enrollments).concat());
    net.clock.advance(Duration::from_secs(25 * 3600));
    west.hear(&[&tablets[..], &keys].map(enrollments).concat());
    assert_eq!(trusted(&west, &keys), 0, "the wait has ended");
}

/// A device that has verified 600 revocations of one sponsor without room, and has got them all since, and her new key.
fn with_all_that_it_declined(net: &Network) -> (Node<'_>, Vec<Member>, Member) {
    let (keys, facts) = subkeys(net, 1, 600);
    let [west, carrier] = both_full(net, &[], &facts);
    net.meet(&carrier, &west, 60.0);
    let (tablet, new) = (&net.teams[0][1], net.enroll(&net.teams[0][1], Role::Subkey));
    give(&west, &[raise(&net.teams[0][0], tablet)]);
    raise_and_hear(net, &west, &[facts, vec![new.enrollment()]].concat());
    assert!(keys.iter().all(|key| west.trusts(&key.key()) == Some(false)));
    (west, keys, new)
}

#[test]
#[should_panic(expected = "it lacks nothing")] // Known issue: bug 12671.
fn a_sponsors_new_key_is_trusted_once_all_her_declined_revocations_have_come() {
    let net = Network::new();
    let (west, _, new) = with_all_that_it_declined(&net);
    assert_eq!(trusted_a_period_later(&net, &west, &[new]), 1, "it lacks nothing");
}

#[test]
fn the_declaration_that_the_refusal_names_ends_it() {
    let net = Network::new();
    let (west, keys, new) = with_all_that_it_declined(&net);
    let refusal = west.is_trusted(&new.key()).unwrap_err().to_string();
    assert!(refusal.contains("declare that they were handed in again"), "{refusal}");
    west.declare_handed_in_again().unwrap();
    assert_eq!((trusted(&west, &keys), trusted(&west, &[new])), (0, 1));
}
