//! Peers of other releases.

use meetsync::fact::{Body, Fact, Role};
use meetsync::meeting::wire::{Message, Offer};
use meetsync::{Allowances, Device, Outcome, Settings, Side};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, is_revoked, settings};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, OUTDATED, assert_ended_because, channel_of, final_revocations, outdated, raw};

/// One release cannot be both ends, so each device meets the other's key on a channel that offers only a later
/// version, and gets the other's very messages.
#[test]
fn with_no_version_in_common_revocations_are_swapped_and_both_say_why() {
    let net = Network::new();
    let (members, ordinary) = ([&net.teams[20][4], &net.teams[21][4]], net.filler(20));
    let dialer = net.device(members[0], &[&[net.depose(3)], &ordinary[..]].concat());
    let listener = net.device(members[1], &[net.depose(4)]);
    let call = |peer: &Member, side, device: &Device| {
        let later = channel_of(peer, side).offering(Offer { versions: 200..=201, features: 0 });
        let mut call = Call::over(later, side, device);
        call.say([]).listen();
        call
    };
    let mut calls = [call(members[1], Side::Listener, &dialer), call(members[0], Side::Dialer, &listener)];
    // Announcements cross too, but a later release may not read them.
    calls
        .iter_mut()
        .for_each(|call| call.heard.retain(|message| !matches!(message, Message::Announcement(_))));
    let said = [calls[1].heard.clone(), calls[0].heard.clone()];
    for (call, said) in calls.iter_mut().zip(said) {
        assert!(said.iter().all(|message| matches!(message, Message::Revocation(_) | Message::Bye)));
        assert!(call.say(said).listen().session.is_over());
    }

    for report in calls.map(|call| call.session.finish()) {
        assert_eq!((report.outcome, report.facts_received), (Outcome::Refused, 1));
        assert_ended_because(report, "only revocations were swapped: the peer speaks versions 200..=201");
    }
    assert!(is_revoked(&dialer, &net.teams[4][0]) && is_revoked(&listener, &net.teams[3][0]));
    assert_eq!(count_held(&listener, &ordinary), 0);
}

#[test]
fn a_peer_from_before_release_0_2_0_only_swaps_revocations() {
    for (side, features) in itertools::iproduct!([Side::Dialer, Side::Listener], OUTDATED) {
        let net = Network::new();
        let (thefts, ordinary) =
            (Vec::from_iter((5..20).map(|team| net.depose(team))), net.filler_in(0..3, 5));
        let device = net.device(&net.teams[20][4], &thefts);
        let mut call = outdated(&net.teams[21][4], side, &device, features);
        call.say([raw(&ordinary), final_revocations(&net.depose(3))]).listen();
        let [Message::Announcement(_), latest @ .., Message::Refuse { listening: true, .. }] =
            &call.heard[..]
        else {
            panic!("{:?}", call.heard)
        };
        let pushed = Vec::from_iter(latest.iter().flat_map(|said| match said {
            Message::Latest(packed) => packed.to_vec(),
            _ => panic!("it has said {said}"),
        }));
        assert!(
            thefts.iter().all(|fact| pushed.windows(fact.bytes().len()).any(|bytes| bytes == fact.bytes()))
        );
        let report = call.session.finish();
        assert_eq!((report.outcome, report.witnessed), (Outcome::Refused, false));
        assert_ended_because(report, "only revocations were swapped");
        assert!(is_revoked(&device, &net.teams[3][0]));
        assert_eq!(count_held(&device, &ordinary), 0);
    }
}

/// Such a peer does not say which it lacks, and one meeting has room for 224.
#[test]
fn repeated_meetings_with_release_0_1_0_bring_it_every_revocation() {
    let net = Network::new();
    let admin = &net.teams[3][0];
    let lost = Vec::from_iter((0..500).map(|_| net.enroll(admin, Role::Device)));
    let mut unsent = Vec::from_iter(lost.iter().map(|member| net.revoke(admin, member)));
    // The last hundred are unattached revocations.
    let enrollments = Vec::from_iter(lost[..400].iter().map(Member::enrollment));
    let device = net.device(&net.teams[20][4], &[enrollments, unsent.clone()].concat());
    for _ in 0..50 {
        for said in &outdated(&net.teams[21][4], Side::Dialer, &device, OUTDATED[0]).listen().heard {
            if let Message::Latest(packed) = said {
                unsent.retain(|fact| !packed.windows(64).any(|bytes| bytes == fact.signature().0));
            }
        }
    }
    assert_eq!(unsent.len(), 0);
}

#[test]
fn a_later_release_that_still_speaks_this_version_gets_a_meeting() {
    let net = Network::new();
    let (victim, facts) = (net.device(&net.teams[20][4], &[]), net.filler(5));
    let offer = Offer { versions: *Offer::default().versions.end()..=200, features: u32::MAX };
    let channel = channel_of(&net.teams[21][4], Side::Dialer).offering(offer);
    Call::over(channel, Side::Dialer, &victim).say([raw(&facts)]);
    assert_eq!(count_held(&victim, &facts), facts.len());
}

#[test]
fn an_unknown_message_is_skipped_only_if_it_is_optional() {
    let net = Network::new();
    for side in [Side::Dialer, Side::Listener] {
        for (number, is_optional) in [(63, false), (64, true), (255, true)] {
            let (victim, facts) = (net.device(&net.teams[20][4], &[]), net.filler(5));
            let mut call = Call::new(&net.teams[21][4], side, &victim);
            let messages = vec![vec![number; 300], postcard::to_stdvec(&raw(&facts)).unwrap()];
            call.session.receive(&call.channel.write_encoded(messages).unwrap());
            assert_eq!(call.listen().session.is_over(), !is_optional);
            assert_eq!(count_held(&victim, &facts), if is_optional { facts.len() } else { 0 });
        }
    }
}

#[test]
fn facts_of_an_unknown_kind_are_forwarded_and_count_against_the_allowance() {
    const ALLOWANCE: usize = 200_000;
    both_ways(|order| {
        let net = Network::new();
        let author = &net.teams[3][3];
        let unknown = |_| net.sign(author, Body::Unknown { kind: 200, bytes: vec![7; 5000] });
        let facts: Vec<Fact> = (0..100).map(unknown).collect();
        let allowances = Allowances { device_bytes: ALLOWANCE as u64, ..Allowances::default() };
        let relay = net.device_with(&net.teams[22][4], &[], Settings { allowances, ..settings() });
        let (holder, third) = net.pair(&[]);
        give(&holder, &facts);

        let [dialer, listener] = order([&holder, &relay]);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Partial);
        let taken = count_held(&relay, &facts);
        assert!((ALLOWANCE * 3 / 4..=ALLOWANCE).contains(&(taken * facts[0].bytes().len())), "{taken}");
        assert_eq!(relay.status().unwrap().allowances[0].key, author.key());

        let [dialer, listener] = order([&relay, &third]);
        net.meet(dialer, listener, 60.0).assert_both(Outcome::Complete);
        assert_eq!(count_held(&third, &facts), taken);
    });
}
