//! A device does not hear all of a peer's unattached revocations, and asks about its own dead keys instead.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{List, Message, MoreUnattached, UnattachedMessage};
use meetsync::{Device, Side};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, is_revoked, maintain};
use meetsync_testkit::{FaultyDisk, Member, Network};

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
fn behind_dead_keys_of_team(team: usize) -> (Device, Device, Member) {
    let net = Network::new();
    let (thief, admin) = (&net.teams[team][0], &net.teams[3][0]);
    let (lost, enrollments) = enrolled(&net, admin, Role::Device, 9000);
    let revocations = lost.iter().map(|key| net.revoke(admin, key)).collect_vec();
    let fall = [net.revoke(&net.root, &net.coordinators[0])];
    let puppets = enrolled(&net, thief, Role::Device, 9000).1;
    let carrier = device(&net, &net.teams[20][4], &[&enrollments, &revocations, &fall[..]].concat());
    let peer = device(&net, &net.teams[22][4], &[&puppets, &enrollments[4500..4501], &fall].concat());
    (carrier, peer, lost[4500].clone())
}

fn assert_one_crosses_after_dead_keys_of_team(team: usize) {
    let (carrier, peer, lost) = behind_dead_keys_of_team(team);
    complete(&carrier, &peer);
    assert!(is_revoked(&peer, &lost), "it stayed behind");
    // Its own 9,000 dead keys cost it 24 KB at most.
    assert!(complete(&carrier, &peer)[1].bytes_sent < 40_000);
}

#[test]
fn one_beside_a_thiefs_dead_keys() {
    assert_one_crosses_after_dead_keys_of_team(0);
}

#[test]
fn one_beside_dead_keys_that_enroll_each_other() {
    let net = Network::new();
    let (thief, admin) = (&net.teams[0][0], &net.teams[3][0]);
    let (ring, mut tangle) = enrolled(&net, thief, Role::Admin, 40);
    for (one, next) in ring.iter().circular_tuple_windows() {
        tangle.push(net.enroll_again(one, next, Role::Admin).enrollment());
        tangle.extend(enrolled(&net, one, Role::Device, 220).1);
    }
    let (lost, enrollments) = enrolled(&net, admin, Role::Device, 9000);
    let revocations = lost.iter().map(|key| net.revoke(admin, key)).collect_vec();
    let fall = [net.revoke(&net.root, &net.coordinators[0])];
    let carrier = device(&net, &net.teams[20][4], &[&enrollments, &revocations, &fall[..]].concat());
    let peer = device(&net, &net.teams[22][4], &[&tangle, &enrollments[4500..4501], &fall].concat());
    assert_eq!(count_held(&peer, &tangle), tangle.len());
    complete(&carrier, &peer);
    assert!(is_revoked(&peer, &lost[4500]), "it stayed behind");
}

#[test]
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

/// A leader that says that it has more unattached revocations than it names, with that `digest`.
fn call_with_more(net: &Network, victim: &Device, caller: usize, digest: [u8; 32]) -> Call {
    let channel = channel_of(&net.teams[caller][4], Side::Listener);
    let mut call = Call::over(channel, Side::Listener, victim);
    let (signers, keys, chosen, further, strangers) = Default::default();
    let more = UnattachedMessage::More(MoreUnattached { digest, is_whole: false, strangers });
    call.say([more, UnattachedMessage::Names { signers, keys, chosen, further }].map(Message::Unattached))
        .listen();
    call
}

fn found(keys: Vec<[u8; 8]>) -> [Message; 1] {
    [Message::Unattached(UnattachedMessage::Found { keys: List(keys), pages: List(vec![[1; 8]]) })]
}

#[test]
fn an_inquiry_that_found_nothing_is_not_made_again_of_that_peer_with_those_unattached_revocations() {
    let net = Network::new();
    let victim = device(&net, &net.teams[21][4], &[net.revoke(&net.coordinators[0], &net.teams[3][0])]);
    for (caller, digest, expected) in [(0, 1, 1), (0, 1, 0), (1, 1, 1), (0, 2, 1)] {
        let mut call = call_with_more(&net, &victim, caller, [digest; 32]);
        let inquiries =
            call.count_heard(|one| matches!(one, Message::Unattached(UnattachedMessage::Inquire(_))));
        assert_eq!(inquiries, expected);
        // It asks for no key and no page that it had not asked about.
        call.say(found(vec![[7; 8]])).listen();
        let is_want = |one: &Message| {
            matches!(one, Message::Unattached(UnattachedMessage::Want(_) | UnattachedMessage::WantPages(_)))
        };
        assert_eq!(call.count_heard(is_want), 0);
    }
}

#[test]
fn a_peer_may_not_inquire_without_end_nor_answer_what_was_not_asked() {
    let net = Network::new();
    let victim = device(&net, &net.teams[21][4], &[]);
    let inquire = |hints| Message::Unattached(UnattachedMessage::Inquire(List(vec![[0; 3]; hints])));
    for sent in [vec![inquire(1); 65], vec![inquire(1025)], vec![inquire(0)]] {
        let mut call = call_with_more(&net, &victim, 0, [1; 32]);
        call.say(sent).listen();
        assert_ended_because(call.session.finish(), "too many orphans");
    }
    let mut call = call_with_more(&net, &victim, 0, [1; 32]);
    call.say(found(Vec::new())).listen();
    assert_ended_because(call.session.finish(), "out of turn");
}

fn count_asked_about(net: &Network, victim: &Device) -> usize {
    let hints = |one: &Message| match one {
        Message::Unattached(UnattachedMessage::Inquire(hints)) => hints.0.len(),
        _ => 0,
    };
    call_with_more(net, victim, 20, [1; 32]).heard.iter().map(hints).sum()
}

#[test]
fn everyday_facts_do_not_have_a_thiefs_dead_keys_listed_again() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (admin, puppets) = (&net.teams[9][0], enrolled(&net, &net.teams[0][0], Role::Device, 20_000).1);
    let victim = net.device_on(disk.clone(), &net.teams[21][4], &[puppets, vec![net.depose(0)]].concat());
    let reads = || disk.reads_during(|| assert_eq!(count_asked_about(&net, &victim), 1024));
    let first = reads();
    let [phone, lost, unknown] = [(); 3].map(|()| net.enroll(admin, Role::Device));
    let app = net.enroll(&phone, Role::Subkey);
    give(&victim, &[&phone, &app, &lost].map(Member::enrollment));
    give(&victim, &[net.revoke(admin, &lost), net.revoke(admin, &unknown), net.roster(admin, 9, &[phone])]);
    let second = reads();
    assert!(second < first / 10, "{second} reads, and {first} the first time");
}

#[test]
fn an_inquiry_reads_no_more_behind_more_dead_keys() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let (deputies, mut junk) = enrolled(&net, thief, Role::Admin, 30);
    junk.extend(deputies.iter().flat_map(|deputy| enrolled(&net, deputy, Role::Device, 1000).1));
    let [some, many] = [10_000, 30_000].map(|count| {
        let disk = Arc::<FaultyDisk>::default();
        let victim =
            net.device_on(disk.clone(), &net.teams[21][4], &[&junk[..count], &[net.depose(0)]].concat());
        maintain(&victim);
        disk.reads_during(|| assert_eq!(count_asked_about(&net, &victim), 1024))
    });
    assert!(many < some + some / 2, "{many} reads, and {some} for a third as many");
}

/// The peer holds the enrollments of more revoked keys than are listed at first.
#[test]
fn an_inquiry_that_finds_revocations_goes_through_all_dead_keys_once() {
    let net = Network::new();
    let admin = net.enroll(&net.coordinators[0], Role::Admin);
    let (lost, mut history) = enrolled(&net, &admin, Role::Device, 9000);
    history.insert(0, admin.enrollment());
    history.push(net.revoke(&net.coordinators[0], &admin));
    let victim = device(&net, &net.teams[21][4], &history);
    let all = lost.iter().map(|key| key.key().0.as_chunks().0[0]).collect_vec();
    let (mut call, mut asked) = (call_with_more(&net, &victim, 20, [1; 32]), 0);
    while let Some(message) = call.heard.pop() {
        if let Message::Unattached(UnattachedMessage::Inquire(hints)) = message {
            // Only the first list is of use, which earns one more.
            let keys = if asked == 0 { all[..1].to_vec() } else { Vec::new() };
            asked += hints.0.len();
            call.say(found(keys)).listen();
        } else if let Message::Unattached(UnattachedMessage::Want(_)) = message {
            call.say([Message::Unattached(UnattachedMessage::Revocations {
                facts: Vec::new().into(),
                is_last: true,
            })])
            .listen();
        }
    }
    assert_eq!(asked, lost.len());
}

#[test]
fn each_fact_that_changes_the_dead_keys_changes_the_next_inquiry() {
    let net = Network::new();
    let admin = net.enroll(&net.coordinators[0], Role::Admin);
    let (phones, known) = enrolled(&net, &admin, Role::Device, 5);
    let app = net.enroll(&phones[4], Role::Subkey);
    let victim = device(&net, &net.teams[21][4], &[&[admin.enrollment()], &known[..3]].concat());
    let again = net.enroll_again(&net.teams[9][0], &phones[1], Role::Device);
    for (news, dead) in [
        (vec![], 0),
        (vec![net.revoke(&net.coordinators[0], &admin)], 3),
        (vec![phones[3].enrollment()], 4),
        (vec![net.revoke(&admin, &phones[0])], 3),
        (vec![again.enrollment()], 2),
        (vec![app.enrollment()], 2),
        (vec![phones[4].enrollment()], 4),
        (vec![net.depose(9)], 4 + net.teams[9].len()),
    ] {
        victim.add_facts(&news).unwrap();
        assert_eq!(count_asked_about(&net, &victim), dead, "after {news:?}");
    }
}

/// The two hold the same unattached revocations but one, which no page has.
#[test]
fn a_peer_is_asked_whenever_its_large_groups_have_changed() {
    let net = Network::new();
    let admin = &net.teams[3][0];
    let (lost, enrollments) = enrolled(&net, admin, Role::Device, 12_000);
    let revocations = lost.iter().map(|key| net.revoke(admin, key)).collect_vec();
    let missed = [6000, 7000];
    let others = revocations.iter().enumerate().filter(|(place, _)| !missed.contains(place));
    let mut history = Vec::from_iter(enrollments.into_iter().chain(others.map(|(_, fact)| fact.clone())));
    history.push(net.depose(3));
    let [carrier, peer] = [20, 22].map(|team| device(&net, &net.teams[team][4], &history));
    for place in missed {
        // Enough come after it that it is not among the latest.
        let later = enrolled(&net, admin, Role::Device, 4100).0;
        let later = later.iter().map(|key| net.revoke(admin, key)).collect_vec();
        give(&peer, &later);
        give(&carrier, &[&revocations[place..=place], &later].concat());
        complete(&carrier, &peer);
        assert!(is_revoked(&peer, &lost[place]), "{place} stayed behind");
    }
}

/// The sector has an everyday fact that came after the dead keys were listed.
fn inquires_beside_a_bad_sector(restarts: bool) -> bool {
    const LOG: &str = "facts-000000000000";
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let (owner, admin) = (&net.teams[21][4], &net.teams[9][0]);
    let mut victim =
        net.device_on(disk.clone(), owner, &[net.revoke(&net.coordinators[0], &net.teams[3][0])]);
    let dead = count_asked_about(&net, &victim);
    // A read of one record takes in some of the next.
    give(&victim, &net.filler_in(12..14, 100));
    let offset = disk.image()[LOG].len() + 50;
    give(&victim, &[net.roster(admin, 9, &net.teams[9])]);
    give(&victim, &net.filler_in(10..12, 100));
    victim.release_memory().unwrap();
    if restarts {
        drop(victim);
        let platform = meetsync::Platform { disk: disk.clone(), second_disk: None, ..net.platform() };
        victim = Device::open(platform, owner.identity(), meetsync::Settings::default()).unwrap();
    }
    disk.spoil(LOG, offset);
    dead > 0 && count_asked_about(&net, &victim) == dead
}

#[test]
fn control_listing_the_dead_keys_needs_no_everyday_fact() {
    assert!(inquires_beside_a_bad_sector(true));
}

#[test]
fn nor_does_keeping_the_list_of_dead_keys() {
    assert!(inquires_beside_a_bad_sector(false), "it asks nothing");
}

#[test]
fn further_meetings_bring_one_behind_more_dead_keys_than_are_asked_about() {
    let (carrier, peer, lost) = behind_dead_keys_of_team(3);
    let has_crossed = |_| {
        complete(&carrier, &peer);
        is_revoked(&peer, &lost)
    };
    assert!((0..200).any(has_crossed));
}
