//! A meeting that is cut after the announcements leaves older agreements as they were, but for the keys below the carrier.

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Message, NewsMessage};
use meetsync::store::address::{Tier, marker_id};
use meetsync::store::sums::{Sketch, Sum};
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::is_revoked;
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, tell};
use crate::support::{assert_no_yes, complete, device, says_yes};

/// A device that has agreed on everything with a witness, and then hears only the first flight of `carrier`.
fn after_one_flight(net: &Network, carrier: &Device) -> Device {
    let peer = device(net, &net.teams[21][4], &[]);
    complete(&device(net, &net.teams[22][4], &[]), &peer);
    let [mut dialer, mut listener] = sessions([carrier, &peer]);
    listener.receive(&dialer.transmit().unwrap());
    assert_eq!(listener.finish().outcome, Outcome::Cut);
    peer
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 78.
fn no_yes_follows_a_meeting_that_was_cut_before_an_announced_difference_crossed() {
    let net = Network::new();
    let revocations: Vec<Fact> = net.teams[..8].iter().map(|team| net.revoke(&team[0], &team[5])).collect();
    let peer = after_one_flight(&net, &device(&net, &net.teams[20][4], &revocations));
    let left: Vec<&Member> =
        net.teams[..8].iter().map(|team| &team[5]).filter(|key| !is_revoked(&peer, key)).collect();
    assert!((1..8).contains(&left.len()));
    left.iter().for_each(|stolen| assert_no_yes(&peer, stolen));
}

/// Its announcement shows as large a difference, so what ended the yes above would let it silence every team.
#[test]
fn a_thief_that_announces_revocations_of_its_own_and_hangs_up_stops_no_answer() {
    let net = Network::new();
    let thief = &net.teams[20][0];
    let puppets = (0..8).map(|_| net.enroll(thief, Role::Device));
    let junk: Vec<Fact> =
        puppets.flat_map(|puppet| [puppet.enrollment(), net.revoke(thief, &puppet)]).collect();
    let peer = after_one_flight(&net, &device(&net, thief, &junk));
    assert!(net.teams[..8].iter().all(|team| says_yes(&peer, &team[5])));
}

/// Its count, and the names in the next flight, are as easily made up.
#[test]
fn a_thief_can_make_the_carriers_sketch_without_any_revocation() {
    let net = Network::new();
    let sketch_of = |device: Device| {
        device.ledger().store().view().unwrap().sum(&Tier::RevokedMembers.span(), &Sketch::empty(44)).unwrap()
    };
    let revocations: Vec<Fact> = net.teams[..8].iter().map(|team| net.revoke(&team[0], &team[5])).collect();
    let mut forged = sketch_of(device(&net, &net.teams[20][4], &[]));
    for team in &net.teams[..8] {
        forged.insert(&marker_id(&team[0].subtree(), Role::Device, &team[5].key()));
    }
    assert_eq!(forged.to_bytes(), sketch_of(device(&net, &net.teams[20][4], &revocations)).to_bytes());
}

#[test]
fn no_yes_follows_a_cut_meeting_with_the_admin_who_brings_her_own_revocations() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let stolen: Vec<Member> = (0..200).map(|_| net.enroll(admin, Role::Device)).collect();
    let enrollments: Vec<Fact> = stolen.iter().map(Member::enrollment).collect();
    let revocations: Vec<Fact> = stolen.iter().map(|tablet| net.revoke(admin, tablet)).collect();
    // With news of its own, the gate's sketch does not show her what it lacks.
    let others = net.teams[2..20].iter().flat_map(|team| [3, 4, 5].map(|n| net.revoke(&team[0], &team[n])));
    for gates_news in [Vec::new(), others.collect()] {
        both_ways(|order| {
            let carrier = device(&net, admin, &[&enrollments[..], &revocations].concat());
            let gate = device(&net, &net.teams[21][4], &[&enrollments[..], &gates_news].concat());
            complete(&device(&net, &net.teams[22][4], &[]), &gate);
            net.meet_at(std::time::Duration::from_micros(250), order([&carrier, &gate]), 2.0, || false);
            assert!(stolen.iter().any(|tablet| !is_revoked(&gate, tablet)));
            stolen.iter().for_each(|tablet| assert_no_yes(&gate, tablet));
            assert!(net.teams.iter().all(|team| says_yes(&gate, &team[1])));
        });
    }
}

#[test]
fn a_thief_that_calls_keys_revoked_stops_a_yes_only_for_those_that_it_could_revoke() {
    let net = Network::new();
    let (own, other) = (&net.teams[0], &net.teams[3]);
    let named = [&own[1], &other[0], &other[1], &net.coordinators[0], &net.root];
    let names = || named.iter().map(|member| *member.key().0.first_chunk().unwrap()).collect();
    for message in [Message::Revoked(names()), Message::News(NewsMessage::RevokedBelow(names()))] {
        let (gate, witness) = (device(&net, &net.teams[21][4], &[]), device(&net, &net.teams[22][4], &[]));
        complete(&witness, &gate);
        tell(&own[2], &gate, vec![vec![message.clone()]]);
        assert!(says_yes(&gate, &own[1]));
        tell(&own[0], &gate, vec![vec![message]]);
        assert_no_yes(&gate, &own[1]);
        let why = meetsync::Staleness::NotAgreed { subtree: Some(own[1].key()) };
        assert_eq!(gate.status().unwrap().partly_stale, Some(why));
        assert!(named[1..].iter().copied().chain(&own[2..]).all(|member| says_yes(&gate, member)));
        assert!(!gate.is_trusted(&meetsync::fact::Key([7; 32])).unwrap());
        net.clock.advance(std::time::Duration::from_secs(1));
        complete(&witness, &gate);
        assert!(says_yes(&gate, &own[1]));
        assert_eq!(gate.status().unwrap().partly_stale, None);
    }
}

#[test]
fn a_key_that_its_admin_has_called_revoked_gets_no_yes_while_the_link_is_silent() {
    let net = Network::new();
    let (gate, team) = (device(&net, &net.teams[21][4], &[]), &net.teams[0]);
    complete(&device(&net, &net.teams[22][4], &[]), &gate);
    let names = [*team[1].key().0.first_chunk().unwrap()].into_iter().collect();
    let mut call = Call::new(&team[0], Side::Listener, &gate);
    call.say([Message::News(NewsMessage::RevokedBelow(names))]).listen();
    assert_no_yes(&gate, &team[1]);
    assert!(says_yes(&gate, &team[2]));
}

#[test]
fn no_yes_follows_a_cut_meeting_with_an_admin_who_brings_more_than_are_remembered() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let stolen: Vec<Member> = (0..800).map(|_| net.enroll(admin, Role::Device)).collect();
    let mut facts: Vec<Fact> = stolen.iter().map(Member::enrollment).collect();
    let gate = device(&net, &net.teams[21][4], &facts);
    complete(&device(&net, &net.teams[22][4], &[]), &gate);
    facts.extend(stolen.iter().map(|tablet| net.revoke(admin, tablet)));
    net.meet_at(std::time::Duration::from_micros(250), [&device(&net, admin, &facts), &gate], 3.0, || false);
    stolen.iter().for_each(|tablet| assert_no_yes(&gate, tablet));
}

#[test]
fn thousands_stop_only_her_own_subtree_and_only_until_they_have_crossed() {
    let net = Network::new();
    let (admin, byte) = (&net.teams[0][0], std::time::Duration::from_micros(250));
    let stolen: Vec<Member> = (0..4000).map(|_| net.enroll(admin, Role::Device)).collect();
    let enrollments: Vec<Fact> = stolen.iter().map(Member::enrollment).collect();
    let revocations: Vec<Fact> = stolen.iter().map(|tablet| net.revoke(admin, tablet)).collect();
    both_ways(|order| {
        let (gate, carrier) =
            (device(&net, &net.teams[21][4], &enrollments), device(&net, admin, &enrollments));
        complete(&device(&net, &net.teams[22][4], &[]), &gate);
        meetsync_testkit::network::give(&carrier, &revocations);
        net.meet_at(byte, order([&carrier, &gate]), 3.0, || false);
        stolen.iter().for_each(|tablet| assert_no_yes(&gate, tablet));
        assert!(says_yes(&gate, admin) && net.teams[1..].iter().all(|team| says_yes(&gate, &team[1])));
        net.clock.advance(std::time::Duration::from_secs(1));
        let [dialer, listener] = order([&carrier, &gate]);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Complete);
        assert!(net.teams.iter().all(|team| says_yes(&gate, &team[1])));
    });
}

#[test]
fn a_thiefs_names_push_out_no_other_admins() {
    let net = Network::new();
    let [honest, thief] = [0, 3].map(|team| &net.teams[team][0]);
    let keys = |admin, count| Vec::from_iter((0..count).map(|_| net.enroll(admin, Role::Device)));
    let (stolen, puppets) = (keys(honest, 300), keys(thief, 700));
    let enrollments: Vec<Fact> = stolen.iter().chain(&puppets).map(Member::enrollment).collect();
    let gate = device(&net, &net.teams[21][4], &enrollments);
    complete(&device(&net, &net.teams[22][4], &[]), &gate);
    for (admin, keys) in [(honest, &stolen), (thief, &puppets)] {
        let names = keys.iter().map(|member| *member.key().0.first_chunk().unwrap()).collect();
        tell(admin, &gate, vec![vec![Message::News(NewsMessage::RevokedBelow(names))]]);
    }
    stolen.iter().chain(&puppets).for_each(|key| assert_no_yes(&gate, key));
    assert!(
        net.teams.iter().filter(|team| team[0].key() != thief.key()).all(|team| says_yes(&gate, &team[1]))
    );
}

#[test]
fn a_failed_read_of_a_key_called_revoked_stops_no_other_yes_once_reads_work() {
    let net = Network::new();
    let (own, disk) = (&net.teams[0], std::sync::Arc::new(meetsync_testkit::disk::FaultyDisk::default()));
    let (gate, witness) =
        (net.device_on(disk.clone(), &net.teams[21][4], &[]), device(&net, &net.teams[22][4], &[]));
    complete(&witness, &gate);
    let names = std::iter::once(*own[1].key().0.first_chunk().unwrap()).collect();
    let mut call = Call::new(&own[0], Side::Listener, &gate);
    call.say(vec![Message::News(NewsMessage::RevokedBelow(names))]).listen();
    gate.release_memory().unwrap();
    disk.time_out(0, 1000);
    call.session.finish();
    disk.time_out(0, 0);
    assert!(says_yes(&gate, &net.teams[3][1]));
    assert!(says_yes(&gate, &own[2]), "a key that nobody named is refused");
}

#[test]
fn but_that_key_gets_none() {
    let net = Network::new();
    let (own, disk) = (&net.teams[0], std::sync::Arc::new(meetsync_testkit::disk::FaultyDisk::default()));
    let gate = net.device_on(disk.clone(), &net.teams[21][4], &[]);
    let named = [&own[1], &net.teams[3][1], &net.root];
    let names = named.iter().map(|member| *member.key().0.first_chunk().unwrap()).collect();
    let mut call = Call::new(&own[0], Side::Listener, &gate);
    call.say([Message::News(NewsMessage::RevokedBelow(names))]).listen();
    // Only what is noted as the call ends counts against this agreement.
    net.clock.advance(std::time::Duration::from_secs(1));
    complete(&device(&net, &net.teams[22][4], &[]), &gate);
    gate.release_memory().unwrap();
    disk.time_out(0, 1000);
    call.session.finish();
    disk.time_out(0, 0);
    assert_no_yes(&gate, &own[1]);
    assert!(named[1..].iter().all(|member| says_yes(&gate, member)));
    let why = meetsync::Staleness::NotAgreed { subtree: Some(own[1].key()) };
    assert_eq!(gate.status().unwrap().partly_stale, Some(why));
}

/// The carrier could have revoked each of the `stolen` keys itself, and the gate has heard it prove its key.
fn assert_no_yes_below_the_carrier(net: &Network, carrier: &Member, stolen: &[Member], gates_news: &[Fact]) {
    let enrollments: Vec<Fact> = stolen.iter().map(Member::enrollment).collect();
    let revocations: Vec<Fact> = stolen.iter().map(|key| net.revoke(carrier, key)).collect();
    both_ways(|order| {
        let carrier = device(net, carrier, &[&enrollments[..], &revocations].concat());
        let gate = device(net, &net.teams[21][4], &[&enrollments[..], gates_news].concat());
        complete(&device(net, &net.teams[22][4], &[]), &gate);
        net.meet_at(std::time::Duration::from_micros(250), order([&carrier, &gate]), 10.0, || false);
        assert!(stolen.iter().any(|key| is_revoked(&gate, key)), "none has crossed");
        stolen.iter().for_each(|key| assert_no_yes(&gate, key));
    });
}

#[test]
fn no_yes_follows_a_cut_meeting_with_a_tablet_that_brings_its_subkeys_revocations() {
    let net = Network::new();
    let tablet = &net.teams[0][3];
    let stolen: Vec<Member> = (0..800).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    assert_no_yes_below_the_carrier(&net, tablet, &stolen, &[]);
}

#[test]
fn no_yes_follows_a_cut_meeting_with_an_admin_whose_surplus_the_gates_own_news_hides() {
    let net = Network::new();
    let [admin, other] = [0, 4].map(|team| &net.teams[team][0]);
    let tablets = |admin| Vec::from_iter((0..3000).map(|_| net.enroll(admin, Role::Device)));
    let news =
        tablets(other).into_iter().flat_map(|tablet| [tablet.enrollment(), net.revoke(other, &tablet)]);
    assert_no_yes_below_the_carrier(&net, admin, &tablets(admin), &Vec::from_iter(news));
}
