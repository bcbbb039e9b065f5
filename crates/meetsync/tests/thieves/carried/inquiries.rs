//! A device does not hear all of a peer's orphans, and asks about its own dead keys instead.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{List, Message, MoreOrphans, Offer, OrphanMessage};
use meetsync::{Device, Side};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::{complete, device, says_yes};
use crate::by_hand::{Call, assert_ended_because, channel_of};

fn enrolled(net: &Network, sponsor: &Member, role: Role, count: usize) -> (Vec<Member>, Vec<Fact>) {
    (0..count).map(|_| net.enroll(sponsor, role)).map(|key| (key.clone(), key.enrollment())).unzip()
}

/// As many as a device has room for.
fn by_strangers(net: &Network) -> Vec<Fact> {
    enrolled(net, &net.teams[0][4], Role::Subkey, 1024).0.iter().map(|key| net.revoke(key, key)).collect()
}

/// A coordinator falls with so many revoked tablets, and the peer lacks one revocation. Then a thief's `junk` comes.
fn assert_a_missing_one_crosses(tablets: usize, junk: impl Fn(&Network, [&Device; 2])) {
    both_ways(|order| {
        let net = Network::new();
        let (admin, missed) = (&net.teams[3][0], tablets / 2);
        let (lost, mut history) = enrolled(&net, admin, Role::Device, tablets);
        history.extend(
            lost.iter().filter(|key| key.key() != lost[missed].key()).map(|key| net.revoke(admin, key)),
        );
        history.push(net.revoke(&net.root, &net.coordinators[0]));
        let [carrier, peer] = [20, 22].map(|team| device(&net, &net.teams[team][4], &history[..tablets]));
        // It is neither among the oldest nor among the latest.
        give(&carrier, &[net.revoke(admin, &lost[missed])]);
        give(&carrier, &history[tablets..]);
        give(&peer, &history[tablets..]);
        junk(&net, [&carrier, &peer]);
        let [dialer, listener] = order([&carrier, &peer]);
        assert!(complete(dialer, listener).iter().all(|report| report.bytes_sent < 250_000));
        let again = net.enroll_again(&net.teams[1][0], &lost[missed], Role::Device);
        complete(&device(&net, &net.teams[19][4], &again.chain), &peer);
        assert!(!says_yes(&peer, &again), "a yes for a revoked key");
    });
}

#[test]
fn one_that_is_missing_from_more_than_an_offer_has_pages_for() {
    assert_a_missing_one_crosses(12_000, |_, _| {});
}

/// What the thief has signed for keys that it never enrolled makes every page differ.
#[test]
fn one_behind_any_number_of_pages_that_differ() {
    assert_a_missing_one_crosses(4000, |net, devices| {
        for device in devices {
            let thief = &net.teams[0][4];
            let keys = enrolled(net, thief, Role::Subkey, 500).0;
            give(device, &keys.iter().map(|key| net.revoke(thief, key)).collect_vec());
        }
    });
}

/// The peer holds more dead keys than it asks about, and the thief's came first.
fn assert_one_crosses_after_dead_keys_of_team(team: usize) {
    let net = Network::new();
    let (thief, admin) = (&net.teams[team][0], &net.teams[3][0]);
    let (lost, enrollments) = enrolled(&net, admin, Role::Device, 9000);
    let revocations = lost.iter().map(|key| net.revoke(admin, key)).collect_vec();
    let fall = [net.revoke(&net.root, &net.coordinators[0])];
    let puppets = enrolled(&net, thief, Role::Device, 9000).1;
    let carrier = device(&net, &net.teams[20][4], &[&enrollments, &revocations, &fall[..]].concat());
    let peer = device(&net, &net.teams[22][4], &[&puppets, &enrollments[4500..4501], &fall].concat());
    complete(&carrier, &peer);
    assert!(is_revoked(&peer, &lost[4500]), "it stayed behind");
    // Its own 9,000 dead keys cost it 24 KB at most.
    assert!(complete(&carrier, &peer)[1].bytes_sent < 40_000);
}

#[test]
fn one_beside_a_thiefs_dead_keys() {
    assert_one_crosses_after_dead_keys_of_team(0);
}

#[test]
#[should_panic(expected = "it stayed behind")] // Known issue: bug 146.
fn one_behind_more_dead_keys_than_are_asked_about() {
    assert_one_crosses_after_dead_keys_of_team(3);
}

/// To the carrier both are strangers, and the peer has no room for those.
#[test]
fn no_page_is_skipped_with_a_key_or_a_signer_that_only_the_hearer_knows() {
    for (is_dead, is_signer_revoked) in [(true, false), (true, true), (false, false)] {
        both_ways(|order| {
            let net = Network::new();
            let admin = &net.teams[3][0];
            let (phones, mut known) = enrolled(&net, admin, Role::Device, 2);
            let app = net.enroll(&phones[1], Role::Subkey);
            let honest = [net.revoke(&phones[0], &phones[0]), net.revoke(&phones[1], &app)];
            let flood = by_strangers(&net);
            let fall = Vec::from_iter(is_dead.then(|| net.revoke(&net.coordinators[0], admin)));
            let carrier =
                device(&net, &net.teams[20][4], &[&flood[..700], &honest, &flood[700..1020], &fall].concat());
            known.extend(is_signer_revoked.then(|| net.revoke(admin, &phones[1])));
            // Its offer is made before it knows them.
            complete(&carrier, &device(&net, &net.teams[21][4], &by_strangers(&net)));
            let peer = device(&net, &net.teams[22][4], &[by_strangers(&net), known, fall].concat());
            let [dialer, listener] = order([&carrier, &peer]);
            complete(dialer, listener);
            assert_eq!(count_held(&peer, &honest), 2, "{is_dead}, {is_signer_revoked}");
        });
    }
}

/// A leader that says that it has more orphans than it names, with that `digest`.
fn call_with_more(net: &Network, victim: &Device, caller: usize, digest: [u8; 32]) -> Call {
    let channel = channel_of(&net.teams[caller][4], Side::Listener).offering(Offer::with_all_features());
    let mut call = Call::over(channel, Side::Listener, victim);
    let (signers, keys, chosen, further, strangers) = Default::default();
    let more = OrphanMessage::More(MoreOrphans { digest, is_whole: false, strangers });
    call.say([more, OrphanMessage::Names { signers, keys, chosen, further }].map(Message::Orphans)).listen();
    call
}

fn found(keys: Vec<[u8; 8]>) -> [Message; 1] {
    [Message::Orphans(OrphanMessage::Found { keys: List(keys), pages: List(vec![[1; 8]]) })]
}

#[test]
fn an_inquiry_that_found_nothing_is_not_made_again_of_that_peer_with_those_orphans() {
    let net = Network::new();
    let victim = device(&net, &net.teams[21][4], &[net.revoke(&net.coordinators[0], &net.teams[3][0])]);
    for (caller, digest, expected) in [(0, 1, 1), (0, 1, 0), (1, 1, 1), (0, 2, 1)] {
        let mut call = call_with_more(&net, &victim, caller, [digest; 32]);
        let inquiries = call.count_heard(|one| matches!(one, Message::Orphans(OrphanMessage::Inquire(_))));
        assert_eq!(inquiries, expected);
        // It asks for no key and no page that it had not asked about.
        call.say(found(vec![[7; 8]])).listen();
        let is_want = |one: &Message| {
            matches!(one, Message::Orphans(OrphanMessage::Want(_) | OrphanMessage::WantPages(_)))
        };
        assert_eq!(call.count_heard(is_want), 0);
    }
}

#[test]
fn a_peer_may_not_inquire_without_end_nor_answer_what_was_not_asked() {
    let net = Network::new();
    let victim = device(&net, &net.teams[21][4], &[]);
    let inquire = |hints| Message::Orphans(OrphanMessage::Inquire(List(vec![[0; 3]; hints])));
    for sent in [vec![inquire(1); 65], vec![inquire(1025)], vec![inquire(0)]] {
        let mut call = call_with_more(&net, &victim, 0, [1; 32]);
        call.say(sent).listen();
        assert_ended_because(call.session.finish(), "too many orphans");
    }
    let mut call = call_with_more(&net, &victim, 0, [1; 32]);
    call.say(found(Vec::new())).listen();
    assert_ended_because(call.session.finish(), "out of turn");
}
