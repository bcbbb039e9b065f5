//! What a peer's account of its revoked keys in a full subtree can do, and its silence.

use std::collections::VecDeque;

use meetsync::fact::{Body, Role};
use meetsync::meeting::wire::{Bound, List, MarkerMessage, Message, Offer, RevokedIn, WireSpan};
use meetsync::store::address::{self, Tier};
use meetsync::{Allowances, Device, Error, Outcome, Settings, Side, Staleness};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{count_held, give, is_revoked, settings};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, assert_ended_because, channel_of, final_revocations, outdated, raw, subtree_of};

fn tight_device(net: &Network) -> Device {
    let allowances = Allowances { device_bytes: 1000, team_bytes: 200_000, ..Default::default() };
    net.device_with(&net.teams[20][4], &[], Settings { allowances, ..settings() })
}

fn call(peer: &Member, device: &Device) -> Call {
    let mut call = Call::new(peer, Side::Listener, device);
    call.say([Message::RevokedIn(RevokedIn::default())]);
    call
}

fn unnamed_below(sponsor: &Member) -> Message {
    Message::RevokedIn(RevokedIn { unnamed: List(vec![subtree_of(sponsor)]), ..Default::default() })
}

/// Whether a new key of `sponsor` waits, after a meeting with an honest device.
fn waits(net: &Network, device: &Device, sponsor: &Member, role: Role) -> bool {
    let new = net.enroll(sponsor, role);
    give(device, &[new.enrollment()]);
    meet(device, &net.device(&net.teams[23][4], &[]));
    match device.is_trusted(&new.key()) {
        Err(Error::Stale(Staleness::FactAwaited { .. })) => true,
        answer => !answer.unwrap(),
    }
}

#[test]
fn it_counts_only_where_the_device_has_no_room() {
    let net = Network::new();
    let ([admin, full, mate, ..], device) = (&net.teams[4][..], tight_device(&net)) else { unreachable!() };
    call(&net.teams[3][3], &device)
        .say([raw(&full.subkeys(4))])
        .listen()
        .say([admin, full, mate].map(unnamed_below));
    give(&device, &[admin.amend_on(1 << 20, full, |terms| terms.allowance_mb = 1).enrollment()]);
    assert_eq!([full, mate].map(|tablet| waits(&net, &device, tablet, Role::Subkey)), [true, false]);
    assert!(!waits(&net, &device, admin, Role::Device));
}

/// One from before release 0.1.0 would give no account, so it gets no exchange.
#[test]
fn a_peer_that_gives_none_leaves_no_wait_and_an_outdated_one_fills_nothing() {
    for is_outdated in [true, false] {
        let net = Network::new();
        let ([admin, full, mate, ..], device) = (&net.teams[4][..], tight_device(&net)) else {
            unreachable!()
        };
        let (peer, subkeys) = (&net.teams[3][3], full.subkeys(4));
        let mut call =
            if is_outdated { outdated(peer, Side::Listener, &device, 0) } else { call(peer, &device) };
        call.say([raw(&subkeys)]);
        assert_eq!(count_held(&device, &subkeys) == 0, is_outdated);
        assert_eq!(call.session.report().outcome == Outcome::Refused, is_outdated);
        give(&device, &[admin.amend_on(1 << 20, full, |terms| terms.allowance_mb = 1).enrollment()]);
        assert_eq!([full, mate].map(|tablet| waits(&net, &device, tablet, Role::Subkey)), [false; 2]);
    }
}

#[test]
fn too_many_names_subtrees_or_accounts_end_the_meeting() {
    let net = Network::new();
    let (peer, device) = (&net.teams[3][3], tight_device(&net));
    let named = |parts, names| {
        let named = List(vec![(subtree_of(peer), List(vec![[0; 8]; names])); parts]);
        vec![Message::RevokedIn(RevokedIn { named, ..Default::default() })]
    };
    for flight in [named(1, 257), named(17, 1), vec![unnamed_below(peer); 193]] {
        let mut call = call(peer, &device);
        call.say(flight);
        assert_ended_because(call.session.finish(), "too many revoked keys");
    }
}

#[test]
fn a_peer_that_fills_up_later_is_given_the_account_again() {
    let net = Network::new();
    let (tablet, device) = (&net.teams[4][1], tight_device(&net));
    let subkey = net.enroll(tablet, Role::Subkey);
    give(&device, &[subkey.enrollment(), net.revoke(tablet, &subkey)]);
    let accounts =
        |call: &Call| call.count_heard(|message| matches!(message, Message::RevokedIn(it) if !it.is_empty()));
    let mut call = call(&net.teams[3][3], &device);
    assert_eq!(accounts(call.say([raw(&tablet.subkeys(4))]).listen()), 1);
    let declined =
        Message::Ack { messages: 0, failed: List::default(), full: List(vec![subtree_of(tablet)]) };
    assert_eq!(accounts(call.say([declined]).listen()), 2);
}

#[test]
fn marks_that_were_not_asked_about_or_are_too_many_end_the_meeting() {
    let net = Network::new();
    let (peer, device) = (&net.teams[3][3], tight_device(&net));
    let ask = MarkerMessage::Ask(WireSpan::of(&Tier::RevokedMembers.span()));
    for (flight, why) in [
        (vec![MarkerMessage::Listed(List::default())], "out of turn"),
        (vec![MarkerMessage::Parts(List(vec![(Bound::after(&[], &[1]), [0; 16]); 2]))], "out of turn"),
        (vec![ask; 17], "out of turn"),
        (vec![MarkerMessage::Want(List(vec![[0; 8]; 257]))], "too many marks"),
    ] {
        let mut call = call(peer, &device);
        call.say(flight.into_iter().map(Message::Marks));
        assert_ended_because(call.session.finish(), why);
    }
}

#[test]
fn so_does_a_second_question_by_a_peer_that_has_not_offered_several() {
    let net = Network::new();
    let offer = Offer { features: Offer::default().features & !Offer::SEVERAL_QUESTIONS, ..Offer::default() };
    let channel = channel_of(&net.teams[3][3], Side::Listener).offering(offer);
    let mut call = Call::over(channel, Side::Listener, &tight_device(&net));
    call.say([Message::RevokedIn(RevokedIn::default())]);
    call.say(vec![Message::Marks(MarkerMessage::Ask(WireSpan::of(&Tier::RevokedMembers.span()))); 2]);
    assert_ended_because(call.session.finish(), "out of turn");
}

/// It would not say which revoked keys it has in its full subtree, so nothing may rest on its word.
#[test]
fn a_full_carrier_from_before_the_release_is_no_witness_and_hands_over_revocations() {
    for side in [Side::Dialer, Side::Listener] {
        let net = Network::new();
        let ([admin, tablet, ..], device) = (&net.teams[4][..], tight_device(&net)) else { unreachable!() };
        let mut call = outdated(&net.teams[3][3], side, &device, 0);
        let full = || List(vec![subtree_of(admin)]);
        let span = WireSpan::of(&address::everything());
        call.say([
            Message::KnownFull(full()),
            Message::Ack { messages: 0, failed: List::default(), full: full() },
            Message::Agreed { span, vouches: true },
        ]);
        call.listen().say([Message::Finished, final_revocations(&net.revoke(admin, tablet))]).listen();
        let report = call.session.finish();
        assert_eq!((report.outcome, report.witnessed), (Outcome::Refused, false));
        assert!(is_revoked(&device, tablet));
        assert!(matches!(device.is_trusted(&admin.key()), Err(Error::Stale(_))));
    }
}

#[test]
#[should_panic(expected = "an honest key waits")] // Known issue: bug 440.
fn a_deputys_own_false_account_leaves_no_wait_once_it_is_revoked() {
    let net = Network::new();
    let (admin, device) = (&net.teams[4][0], tight_device(&net));
    // With that figure it can fill its team.
    let thief = admin.amend_on(1 << 20, &net.enroll(admin, Role::Admin), |terms| terms.allowance_mb = 1);
    give(&device, &[thief.enrollment()]);
    let mut call = call(&thief, &device);
    for _ in 0..8 {
        call.say([raw(&[net.sign(&thief, Body::Unknown { kind: 200, bytes: vec![0; 30_000] })])]).listen();
    }
    call.say([unnamed_below(admin)]);
    give(&device, &[net.revoke(admin, &thief)]);
    assert!(!waits(&net, &device, admin, Role::Device), "an honest key waits");
}

/// A peer of release 0.1.0 that declines a fact before it has the empty account awaits all.
#[test]
fn no_late_fact_goes_ahead_of_the_empty_account() {
    let net = Network::new();
    let ([admin, full, ..], device) = (&net.teams[4][..], tight_device(&net)) else { unreachable!() };
    call(&net.teams[3][3], &device).say([raw(&full.subkeys(4))]);
    let (lost, dialer) = (net.enroll(full, Role::Subkey), net.device(&net.teams[21][4], &[]));
    give(&dialer, &[net.revoke(full, &lost)]);

    let mut sessions = [dialer.meet(Side::Dialer).unwrap(), device.meet(Side::Listener).unwrap()];
    for from in [0, 1] {
        while let Some(bytes) = sessions[from].transmit() {
            sessions[1 - from].receive(&bytes);
        }
    }
    // The dialer's exchange has begun, and it has said nothing in it yet.
    give(&dialer, &[lost.enrollment()]);
    // A byte at a time, so that the facts are declined before anything that follows them has arrived.
    let mut in_flight: [VecDeque<u8>; 2] = Default::default();
    for from in [0, 1].into_iter().cycle().take(40_000) {
        in_flight[from].extend(sessions[from].transmit().unwrap_or_default());
        if let Some(byte) = in_flight[from].pop_front() {
            sessions[1 - from].receive(&[byte]);
        }
    }
    drop(sessions);
    give(&device, &[admin.amend_on(1 << 20, full, |terms| terms.allowance_mb = 1).enrollment()]);
    assert!(!waits(&net, &device, full, Role::Subkey));
}
