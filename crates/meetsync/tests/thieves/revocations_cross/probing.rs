//! Revocations on their way: how they are asked for, sent and acknowledged.

use std::time::Duration;

use meetsync::Side;
use meetsync::fact::{Key, Role};
use meetsync::meeting::wire::{GroupError, List, Message, Omission, Step, WireSpan};
use meetsync::store::{Subtree, address};
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{Member, Network};

use super::crossing::{announcement, lost, prefix};
use crate::by_hand::{Call, assert_ended_because, raw, subtree_of, tell};
use crate::same_facts::guessing::subkeys;
use crate::same_facts::leading::{REST, facts_heard, false_list, following};
use crate::same_facts::sending::{ack, bytes_of_facts, is_facts, leading, take_all, want};

fn probe(device: &Member) -> Message {
    Message::Probe(List(vec![prefix(device)]))
}

pub fn want_mark(device: &Member) -> Message {
    let sponsor = subtree_of(device).up_to(device.chain.len());
    let mark = address::marker_id(&sponsor, Role::Device, &device.key());
    Message::Want { id: 0, step: Step::Rest, items: List(vec![mark.short().to_be_bytes()]) }
}

#[test]
fn a_probe_of_the_whole_network_begins_with_its_root() {
    let net = Network::new();
    let mut call = leading(&net, &[]);
    let Some(Message::Probe(keys)) = call.say([Message::Crowded(Subtree::default())]).listen().heard.last()
    else {
        panic!("no probe")
    };
    assert!(keys.0[0] == prefix(&net.root) && keys.0.contains(&prefix(&net.coordinators[0])));
}

#[test]
fn the_first_two_messages_of_revocations_are_short() {
    let net = Network::new();
    let (_, enrollments, revocations) = lost(&net, 100);
    let mut call = leading(&net, &[&enrollments[..], &revocations].concat());
    call.say([announcement(&net, &enrollments)]).listen().heard.retain(is_facts);
    let are_short: Vec<_> = call.heard.iter().map(|message| (800..900).contains(&message.size())).collect();
    assert_eq!(are_short[..3], [true, true, false]);
}

#[test]
fn a_revocation_takes_its_new_enrollment_along_and_no_other() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 1);
    let mut call = leading(&net, &[enrollments, revocations].concat());
    let bytes = bytes_of_facts(call.say([want_mark(&devices[0])]).listen());
    assert!((200..300).contains(&bytes), "{bytes} bytes");
}

#[test]
fn a_probe_is_answered_although_the_revocation_is_on_its_way_but_not_once_it_has_arrived() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 1);
    let history = [enrollments, revocations].concat();
    for (first, then, messages) in [
        (want_mark(&devices[0]), vec![probe(&devices[0])], 2),
        (want_mark(&devices[0]), vec![want_mark(&devices[0])], 1),
        (want_mark(&devices[0]), vec![ack(1), probe(&devices[0])], 1),
        (probe(&devices[0]), vec![probe(&devices[0])], 1),
    ] {
        assert_eq!(facts_heard(leading(&net, &history).say([first]).listen().say(then).listen()), messages);
    }
}

#[test]
fn a_leaders_facts_wait_until_the_answer_to_the_first_probe_has_arrived() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 1);
    let mut call = following(&net, &[enrollments, revocations, subkeys(&net, 10)].concat(), settings());
    let no_marks = false_list(0, vec![]);
    call.say([probe(&devices[0])]).listen().say([no_marks, false_list(REST, vec![])]).listen();
    assert_eq!(facts_heard(&call), 1);
    assert_eq!(facts_heard(call.say([ack(1)]).listen()), 2);
}

#[test]
fn a_packed_revocation_is_taken_at_once_and_not_sent_back() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 1);
    let mut carrier = leading(&net, &[&enrollments[..], &revocations].concat());
    carrier.say([probe(&devices[0])]).listen().heard.retain(is_facts);
    let mut call = leading(&net, &enrollments);
    call.say(carrier.heard).listen();
    assert!(
        matches!(&call.heard[1..], [Message::RevokedIn(account), Message::Ack { failed, .. }] if account.is_empty() && failed.0.is_empty()),
        "{:?}",
        call.heard
    );
}

#[test]
fn facts_that_go_only_one_way_keep_a_meeting_going() {
    let net = Network::new();
    let facts = subkeys(&net, 600);
    let (mut sender, mut taker) = (leading(&net, &facts), leading(&net, &[]));
    sender.say([want(&facts)]).listen();
    for some in facts.chunks(50).take(8) {
        net.clock.advance(Duration::from_secs(10));
        assert!(!sender.say([ack(1)]).listen().session.is_over());
        assert!(!taker.say([raw(some)]).listen().session.is_over());
    }
}

#[test]
fn the_answer_to_a_probe_does_not_wait_for_other_facts_to_fill_its_message() {
    let net = Network::new();
    let ((devices, enrollments, revocations), others) = (lost(&net, 2), subkeys(&net, 10));
    let mut call = leading(&net, &[enrollments, revocations, others.clone()].concat());
    call.say([Message::Probe(devices.iter().map(prefix).collect()), want(&others)])
        .listen()
        .heard
        .retain(is_facts);
    assert!(call.heard.len() == 2 && (140..400).contains(&call.heard[0].size()), "{}", call.heard[0]);
}

#[test]
fn of_a_sponsors_younger_devices_some_are_probed_each_time_and_the_older_more_often() {
    let net = Network::new();
    let devices: Vec<_> = (0..1000).map(|_| net.enroll(&net.teams[4][0], Role::Device)).collect();
    let device = net.device(&net.teams[20][4], &devices.iter().map(Member::enrollment).collect::<Vec<_>>());
    let mut probed = Vec::new();
    for _ in 0..100 {
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
        match call.say([Message::Crowded(subtree_of(&net.teams[4][0]))]).listen().heard.pop() {
            Some(Message::Probe(keys)) if keys.0.len() <= 256 + 128 => probed.extend(keys.0),
            other => panic!("{other:?}"),
        }
    }
    let times = [0, 350, 500].map(|age| probed.iter().filter(|key| **key == prefix(&devices[age])).count());
    assert!(times[0] == 100 && times[1] > 50 && (1..25).contains(&times[2]), "{times:?}");
}

#[test]
fn a_notice_that_is_set_free_under_a_revoked_author_still_brings_its_revocation() {
    let net = Network::new();
    let (admin, holder) = (&net.teams[4][0], &net.teams[5][3]);
    let (author, subkey) = (net.enroll(admin, Role::Device), net.enroll(holder, Role::Subkey));
    let device = net.device(&net.teams[20][4], &[subkey.enrollment()]);
    device.add_facts(&[author.notice(&net.revoke(holder, &subkey))]).unwrap();
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    call.say([raw(&[author.enrollment()])]);
    give(&device, &[net.revoke(admin, &author)]);
    call.listen().heard.retain(is_facts);

    let taker = net.device(&net.teams[21][4], &[subkey.enrollment()]);
    tell(&net.teams[3][3], &taker, vec![call.heard]);
    assert!(is_revoked(&taker, &subkey));
}

/// A fact whose id begins like its enrollment's would garble any packed form.
#[test]
fn a_revocation_that_has_failed_twice_goes_as_it_was_signed() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 1);
    let mut call = leading(&net, &[&enrollments[..], &revocations].concat());
    let garbled =
        Message::Ack { messages: 1, failed: List(vec![(0, GroupError::Garbled)]), full: List(vec![]) };
    call.say([probe(&devices[0])]).listen().say([garbled.clone()]).listen().say([garbled]).listen();
    assert!(
        matches!(call.heard.last(), Some(Message::Facts(bytes)) if bytes.ends_with(revocations[0].bytes()))
    );
}

/// The leader agrees on a subtree, takes that back and names it again, so that its keys are asked about once more.
#[test]
fn a_peer_cannot_hold_a_meeting_open_by_having_one_subtree_surveyed_again_and_again() {
    let net = Network::new();
    let phone = &net.teams[0][4];
    let history: Vec<_> = (0..2000).map(|_| net.enroll(phone, Role::Subkey).enrollment()).collect();
    let (mut call, subtree) = (leading(&net, &history), subtree_of(phone));
    call.say([Message::Finished]);
    for round in 0..40 {
        let say = |call: &mut Call, flight: Vec<Message>| {
            call.heard.clear();
            take_all(call.say(flight), 0);
        };
        say(&mut call, vec![Message::Crowded(subtree.clone())]);
        let agreed = Message::Agreed { span: WireSpan::of(&address::everything()), vouches: false };
        let other = subtree_of(&net.teams[1][4]).child(Key([round; 32]));
        say(
            &mut call,
            vec![Message::LeftOut(Omission::Changed, List(vec![other.child(phone.key())])), agreed],
        );
        say(&mut call, vec![Message::LeftOut(Omission::Full, List(vec![subtree.clone()]))]);
        net.clock.advance(Duration::from_secs(20));
        if call.session.is_over() {
            return assert_ended_because(call.session.finish(), "too long");
        }
    }
    panic!("it is still open");
}
