//! The edges of who gets a meeting, and of what counts as having had one.

use std::time::Duration;

use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::{Message, WireSpan};
use meetsync::store::address;
use meetsync::{Error, Outcome, Side, Staleness};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, assert_ended_because, channel_of, final_revocations, raw, tell};
use crate::same_facts::leading::facts_heard;

fn forged(fact: &Fact) -> Fact {
    let mut bytes = fact.bytes().to_vec();
    let in_signature = bytes.len() - 40;
    bytes[in_signature] ^= 1;
    Fact::decode(&bytes).unwrap()
}

pub fn all_agreed() -> Message {
    Message::Agreed { span: WireSpan::of(&address::everything()), vouches: true }
}

#[test]
fn a_forged_enrollment_earns_no_meeting() {
    let net = Network::new();
    let (stranger, victim) = (net.enroll(&net.teams[3][0], Role::Device), net.device(&net.teams[20][4], &[]));
    let [above @ .., own] = &stranger.chain[..] else { unreachable!() };
    for (own, is_admitted) in [(forged(own), false), (own.clone(), true)] {
        let mut call = Call::new(&stranger, Side::Listener, &victim);
        call.say([Message::Chain(file::encode(above.iter().chain([&own])).into())]).listen();
        assert_eq!(call.session.is_admitted(), is_admitted);
    }
}

#[test]
fn a_peer_that_shows_its_own_revocation_gets_no_meeting_whether_or_not_that_is_stored() {
    let net = Network::new();
    let (admin, victim) = (&net.teams[3][0], net.device(&net.teams[20][4], &[]));
    let [peer, other] = [(); 2].map(|()| net.enroll(admin, Role::Device));
    let showing = |peer: &Member, revocation: Fact| {
        let chain = file::encode(peer.chain.iter().chain([&revocation]));
        tell(peer, &victim, vec![vec![Message::Chain(chain.into())]])
    };
    assert_ended_because(showing(&peer, forged(&net.revoke(admin, &peer))), "says that it is revoked");
    assert!(!is_revoked(&victim, &peer) && victim.trust().unwrap().grants(&peer.key()).unwrap().is_empty());
    assert_eq!(showing(&peer, net.revoke(admin, &net.teams[3][4])).reason, None);

    assert_ended_because(showing(&other, net.revoke(admin, &other)), "the peer is revoked");
    assert!(is_revoked(&victim, &other));
}

#[test]
fn a_refusal_says_whether_the_peer_or_a_key_above_it_is_revoked() {
    let net = Network::new();
    let (team, victim) = (&net.teams[3], net.device(&net.teams[20][4], &[net.depose(3)]));
    assert_ended_because(tell(&team[0], &victim, vec![]), "the peer is revoked");
    let chain = Message::Chain(file::encode(&team[4].chain).into());
    assert_ended_because(tell(&team[4], &victim, vec![vec![chain]]), "a key above the peer");
}

#[test]
fn a_refusal_brings_in_no_revocation_but_that_of_a_trusted_key() {
    let net = Network::new();
    let (victim, other) = (net.device(&net.teams[20][4], &[net.depose(5)]), &net.teams[4]);
    let (unheard_of, cut_off) = (&net.enroll(&other[0], Role::Device), &net.teams[5][3]);
    for (key, is_taken) in [(unheard_of, false), (cut_off, false), (&other[3], true)] {
        let revocation = net.revoke(&net.root, key).bytes().to_vec().into();
        tell(&net.teams[3][3], &victim, vec![vec![Message::Refuse { revocation, listening: false }]]);
        assert_eq!(is_revoked(&victim, key), is_taken);
    }
}

#[test]
fn a_revoked_admin_hands_over_its_own_devices_revocation_however_many_came_later() {
    let net = Network::new();
    let (admin, lost, thief) = (&net.teams[3][0], &net.teams[3][4], &net.teams[4][0]);
    let (deposed, honest) =
        (net.device(admin, &[net.revoke(admin, lost)]), net.device(&net.teams[20][4], &[]));
    for junk in (0..40).map(|_| net.enroll(thief, Role::Device)) {
        give(&deposed, &[junk.enrollment(), net.revoke(thief, &junk)]);
    }
    // With a second sponsor the lost device does not fall with its admin.
    give(&honest, &[net.depose(3), net.enroll_again(&net.coordinators[0], lost, Role::Device).enrollment()]);
    net.meet(&deposed, &honest, 3.0).assert_both(Outcome::Refused);
    assert!(is_revoked(&honest, lost));

    // The announcement may have carried it, so the final revocations are looked at too.
    let mut call = Call::new(&net.teams[20][4], Side::Listener, &deposed);
    call.say([Message::Refuse { revocation: Default::default(), listening: true }]).listen();
    let is_of_lost = |bytes: &[u8]| Fact::decode(bytes).unwrap().revoked_key() == Some(lost.key());
    assert_eq!(call.count_heard(|said| matches!(said, Message::Revocation(bytes) if is_of_lost(bytes))), 1);
}

#[test]
fn what_a_refused_peer_says_besides_does_not_cost_it_its_final_revocations() {
    let net = Network::new();
    let (victim, news) = (net.device(&net.teams[20][4], &[net.depose(3)]), [net.depose(4)]);
    let mut flight = vec![raw(&net.filler(1)); 10];
    flight.push(final_revocations(&news[0]));
    tell(&net.teams[3][0], &victim, vec![flight]);
    assert_eq!(count_held(&victim, &news), 1);
}

#[test]
fn a_strangers_bytes_are_counted_over_all_its_flights() {
    let net = Network::new();
    let (stranger, victim) = (net.enroll(&net.teams[3][0], Role::Device), net.device(&net.teams[20][4], &[]));
    let report = tell(&stranger, &victim, vec![vec![Message::Cells(0, vec![0; 100_000].into())]; 3]);
    assert_ended_because(report, "too much without being admitted");
}

#[test]
fn a_peer_that_is_revoked_before_its_last_message_is_handled_catches_no_device_up() {
    for is_revoked in [true, false] {
        let net = Network::new();
        let (thief, new) = (&net.teams[3][0], net.new_device(&net.teams[20][4]));
        give(&new, &net.enrollments());
        let mut call = Call::new(thief, Side::Listener, &new);
        call.say([all_agreed()]);
        give(&new, &Vec::from_iter(is_revoked.then(|| net.depose(3))));
        call.session.finish();
        let answer = new.is_trusted(&new.key());
        assert_eq!(matches!(answer, Err(Error::Stale(Staleness::NotCaughtUp))), is_revoked, "{answer:?}");
    }
}

#[test]
fn what_follows_a_goodbye_does_not_spoil_the_report() {
    let net = Network::new();
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &net.device(&net.teams[20][4], &[]));
    call.say([all_agreed(), Message::Bye, Message::Finished]);
    let report = call.session.finish();
    assert_eq!((report.outcome, report.reason), (Outcome::Complete, None));
}

#[test]
fn every_meeting_has_a_salt_of_its_own() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let salt = || Call::new(&net.teams[3][3], Side::Dialer, &victim).channel.salt();
    assert_ne!(salt(), salt());
}

#[test]
fn not_one_more_message_of_facts_is_taken_from_a_peer_that_has_just_been_revoked() {
    let net = Network::new();
    let (victim, facts) = (net.device(&net.teams[20][4], &[]), net.filler(5));
    let mut call = Call::new(&net.teams[3][0], Side::Listener, &victim);
    give(&victim, &[net.depose(3)]);
    call.say([raw(&facts)]).listen();
    assert_eq!(count_held(&victim, &facts), 0);
}

#[test]
fn final_revocations_go_only_to_a_trusted_peer_that_listens() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &[net.depose(3)]);
    for (team, listening, words) in [(4, true, 1), (4, false, 0), (3, true, 0)] {
        let mut call = Call::new(&net.teams[team][0], Side::Listener, &device);
        call.say([Message::Refuse { revocation: Default::default(), listening }]).listen();
        assert_eq!(call.count_heard(|message| matches!(message, Message::Revocation(_))), words);
    }
}

#[test]
fn the_first_final_revocations_of_a_peer_revoked_midway_count_however_large_the_later_ones() {
    let net = Network::new();
    let (victim, news) = (net.device(&net.teams[20][4], &[]), [net.depose(4)]);
    let mut call = Call::new(&net.teams[3][0], Side::Listener, &victim);
    give(&victim, &[net.depose(3)]);
    let large = vec![Message::Revocation(vec![0; 150_000].into()); 8];
    call.listen().say([final_revocations(&news[0])].into_iter().chain(large)).listen();
    assert_eq!(count_held(&victim, &news), 1);
}

#[test]
fn a_revoked_admins_own_revocations_leave_room_for_the_latest_in_its_final_revocations() {
    let net = Network::new();
    // More than the announcement has room for.
    let (admin, news) = (&net.teams[3][0], (4..16).map(|team| net.depose(team)).collect::<Vec<_>>());
    let (deposed, honest) = (net.device(admin, &[]), net.device(&net.teams[20][4], &[net.depose(3)]));
    for device in (0..40).map(|_| net.enroll(admin, Role::Device)) {
        give(&deposed, &[device.enrollment(), net.revoke(admin, &device)]);
    }
    give(&deposed, &news);
    net.meet(&deposed, &honest, 3.0).assert_both(Outcome::Refused);
    assert_eq!(count_held(&honest, &news), news.len());
}

#[test]
fn a_peer_that_is_cut_off_midway_goes_on_as_a_witness_under_its_second_sponsor() {
    for is_held in [true, false] {
        let net = Network::new();
        let peer = &net.teams[3][3];
        let again = net.enroll_again(&net.teams[6][0], peer, Role::Device);
        let device = net.device(&net.teams[20][4], &[]);
        let mut call = Call::new(peer, Side::Listener, &device);
        give(&device, &Vec::from_iter(is_held.then(|| again.enrollment())));
        give(&device, &[net.depose(3)]);
        let asked = call.listen().count_heard(|message| matches!(message, Message::ShowChain));
        assert_eq!(asked, usize::from(!is_held));
        call.say((!is_held).then(|| Message::Chain(file::encode(again.chain.iter()).into()))).listen();
        call.say([all_agreed()]).listen();
        assert_eq!(device.verdict(&net.root.key(), None).unwrap().witness, Some(peer.key()));
    }
}

#[test]
fn a_strangers_bytes_buy_time_on_a_slow_link_and_an_admitted_peers_talk_buys_none() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &[]);
    for (peer, seconds) in [(net.enroll(&net.teams[3][0], Role::Device), 130), (net.teams[3][3].clone(), 30)]
    {
        let mut call = Call::new(&peer, Side::Listener, &device);
        let mut is_given_up = |_: &u64| {
            net.clock.advance(Duration::from_secs(1));
            call.session.receive(&call.channel.write_encoded(vec![vec![64; 100]]).unwrap());
            call.session.is_over()
        };
        assert_eq!((1..200).find(&mut is_given_up), Some(seconds));
    }
}

#[test]
fn no_news_is_sent_until_the_peer_has_joined_in() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &[]);
    let mut call = Call::over(channel_of(&net.teams[3][3], Side::Listener), Side::Listener, &device);
    give(&device, &[net.depose(5)]);
    assert_eq!(facts_heard(call.listen()), 0);
    assert_eq!(facts_heard(call.say([raw(&[])]).listen()), 1);
}

#[test]
fn a_revoked_witness_is_blamed_only_for_what_it_had_agreed_on() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &[]);
    let span = WireSpan::of(&address::Tier::Members.span());
    tell(&net.teams[3][3], &device, vec![vec![Message::Agreed { span, vouches: true }]]);
    give(&device, &[net.depose(3)]);
    assert!(matches!(
        device.is_trusted(&net.teams[5][3].key()),
        Err(Error::Stale(Staleness::NotAgreed { .. }))
    ));
}

#[test]
fn a_first_witness_is_doubted_in_the_branch_that_it_showed_whatever_sponsor_it_brings_later() {
    let net = Network::new();
    let (peer, new) = (&net.teams[4][3], net.new_device(&net.teams[0][4]));
    let chain = Message::Chain(file::encode(peer.chain.iter()).into());
    let again = net.enroll_again(&net.root, peer, Role::Admin).enrollment();
    tell(peer, &new, vec![vec![chain], vec![raw(&[again])], vec![all_agreed()]]);
    let answer = new.is_trusted(&net.coordinators[1].key());
    assert!(matches!(answer, Err(Error::Stale(Staleness::Unconfirmed { .. }))), "{answer:?}");
}

#[test]
fn no_meeting_outlasts_a_rewriting_of_the_store() {
    let net = Network::new();
    let device = net.device(&net.teams[20][4], &[net.depose(5)]);
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    device.compact(&mut |_, _| {}).unwrap();
    assert_ended_because(call.listen().session.report(), "rewritten during the meeting");
}

#[test]
fn a_revocation_that_came_garbled_does_not_keep_the_true_one_from_being_passed_on() {
    let net = Network::new();
    let revocation = net.revoke(&net.teams[5][0], &net.teams[5][3]);
    let Message::Facts(garbled) = raw(&[forged(&revocation)]) else { unreachable!() };
    for message in [Message::Facts(garbled.clone()), Message::Latest(garbled)] {
        let device = net.device(&net.teams[20][4], &[]);
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
        call.say([message]).listen();
        give(&device, std::slice::from_ref(&revocation));
        assert_eq!(facts_heard(call.listen()), 1);
    }
}
