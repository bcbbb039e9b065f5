//! A leader agrees on a span only when the digests match and all that differed has crossed.

use meetsync::fact::{Guardians, Role};
use meetsync::meeting::wire::{Bound, Contents, Estimator, GroupError, Items, List, Message, WireSpan};
use meetsync::store::address::{self, Span, Tier};
use meetsync::store::sums::{Digest, Sketch, Sum};
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::Network;
use meetsync_testkit::network::give;

use super::leading::asks;
use crate::by_hand::{Call, assert_ended_because, raw};
use crate::revocations_cross::crossing::{lost, prefix};
use crate::theft_stays_local::admission::all_agreed;

/// The leader's second question is about the enrollments of admins and devices.
const MEMBERS: u8 = 1;

/// A follower's true account of the leader's own members, but for the last few.
fn members_without(last: usize, leader: &Device, call: &Call) -> (Vec<[u8; 8]>, [u8; 16]) {
    let items = leader.trust().unwrap().view().items(&Tier::Members.span(), 4096).unwrap();
    let items = &items[..items.len() - last];
    let mut digest = Digest::default();
    items.iter().for_each(|item| digest.insert(&item.id));
    let shorts = items.iter().map(|item| item.id.short().to_be_bytes()).collect();
    (shorts, digest.fingerprint(&call.channel.salt()))
}

fn listing(shorts: Vec<[u8; 8]>, fingerprint: [u8; 16]) -> Message {
    let (count, items) = (shorts.len() as u64, Items::Listed(List(shorts)));
    Message::Contents(Contents::new(MEMBERS, count, fingerprint, true, items))
}

fn agreed(call: &Call) -> Vec<Span> {
    let spans = call.heard.iter().filter_map(|message| match message {
        Message::Agreed { span, .. } => span.resolve().ok(),
        _ => None,
    });
    spans.collect()
}

fn with_leader(test: impl FnOnce(&Device, Call)) {
    let net = Network::new();
    let leader = net.device(&net.teams[20][4], &[]);
    test(&leader, Call::new(&net.teams[3][3], Side::Dialer, &leader));
}

#[test]
fn equal_lists_are_not_enough_without_equal_digests() {
    for is_true in [true, false] {
        with_leader(|leader, mut call| {
            let (shorts, fingerprint) = members_without(0, leader, &call);
            call.say([listing(shorts, if is_true { fingerprint } else { [0; 16] })]).listen();
            assert_eq!(agreed(&call), Vec::from_iter(is_true.then(|| Tier::Members.span())));
        });
    }
}

#[test]
fn nothing_is_agreed_while_a_listed_item_has_not_come() {
    with_leader(|leader, mut call| {
        let (mut shorts, fingerprint) = members_without(0, leader, &call);
        shorts.push([9; 8]);
        call.say([listing(shorts, fingerprint)]).listen().say([Message::Served(MEMBERS)]).listen();
        assert_eq!(call.count_heard(|message| matches!(message, Message::Want { .. })), 1);
        assert_eq!(agreed(&call), []);
    });
}

#[test]
fn nothing_is_agreed_until_the_follower_has_taken_what_it_lacked() {
    for failed in [vec![], vec![(0, GroupError::Declined)], vec![(0, GroupError::Garbled)]] {
        with_leader(|leader, mut call| {
            let (shorts, fingerprint) = members_without(1, leader, &call);
            call.say([listing(shorts, fingerprint)]).listen();
            assert_eq!((call.count_heard(|m| matches!(m, Message::Facts(_))), agreed(&call)), (1, vec![]));
            let is_taken = failed.is_empty();
            call.say([Message::Ack { messages: 1, failed: List(failed), full: List(vec![]) }]).listen();
            assert_eq!(!agreed(&call).is_empty(), is_taken);
        });
    }
}

fn empty_parts(cuts: &[&[u8]], parts: usize) -> Message {
    let cuts = cuts.iter().map(|cut| Bound::after(&[], cut)).collect();
    Message::Parts { id: MEMBERS, cuts, parts: List(vec![Estimator::default(); parts]), vouches: true }
}

#[test]
fn a_part_needs_no_digest_only_if_it_is_empty_on_both_sides() {
    with_leader(|_, mut call| {
        let (members, after_all_keys) = (Tier::Members.span(), vec![Tier::Members as u8, 200]);
        call.say([empty_parts(&[&after_all_keys], 2)]).listen();
        assert_eq!(agreed(&call), [after_all_keys..members.end]);
    });
}

#[test]
fn parts_must_make_up_the_span() {
    let (inside, end) = ([Tier::Members as u8, 200], Tier::Members.span().end);
    for parts in [empty_parts(&[&inside], 1), empty_parts(&[&inside], 3), empty_parts(&[&end], 2)] {
        with_leader(|_, mut call| {
            call.say([parts]).listen();
            assert_ended_because(call.session.finish(), "do not make up the span");
        });
    }
}

#[test]
fn a_question_is_answered_once_and_the_leader_is_the_first_to_finish() {
    let answer = listing(vec![[9; 8]], [0; 16]);
    for flight in [vec![answer.clone(), answer], vec![Message::Finished]] {
        with_leader(|_, mut call| {
            call.say(flight).listen();
            assert_ended_because(call.session.finish(), "out of turn");
        });
    }
}

#[test]
fn nothing_is_agreed_if_the_queue_had_no_room_for_what_the_follower_lacked() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 300);
    let leader = net.device(&net.teams[20][4], &[enrollments, revocations].concat());
    let mut call = Call::new(&net.teams[3][3], Side::Dialer, &leader);
    // The first answers close the window, and the others fill the queue.
    for _ in 0..3 {
        call.say([Message::Probe(devices.iter().cycle().take(4096).map(prefix).collect())]).listen();
    }
    let (shorts, fingerprint) = members_without(1, &leader, &call);
    call.say([listing(shorts, fingerprint)]).listen();
    assert_eq!((agreed(&call), call.session.is_over()), (vec![], false));
    assert_eq!(asks(&call).last().unwrap().span.resolve().unwrap(), Tier::Members.span(), "it asks again");
}

#[test]
fn a_span_is_agreed_as_soon_as_what_was_missing_has_come() {
    let net = Network::new();
    let new = [net.enroll(&net.teams[4][0], Role::Device).enrollment()];
    let (leader, follower) = (net.device(&net.teams[20][4], &[]), net.device(&net.teams[3][3], &new));
    let mut call = Call::new(&net.teams[3][3], Side::Dialer, &leader);
    let (shorts, fingerprint) = members_without(0, &follower, &call);
    assert_eq!(agreed(call.say([listing(shorts, fingerprint)]).listen()), []);
    assert_eq!(agreed(call.say([raw(&new)]).listen()), [Tier::Members.span()]);
}

#[test]
fn a_second_attempt_is_agreed_on_only_once_it_is_acknowledged() {
    for is_revoked_again in [false, true] {
        let net = Network::new();
        let (admin, guardian) = (&net.teams[4][0], &net.teams[5][3]);
        let guardians = Guardians::new([guardian.key()], 1);
        let new = net.enroll_key(admin, net.new_key(), Role::Admin, admin.scope.clone(), guardians);
        let leader = net.device(&net.teams[20][4], &[new.enrollment(), net.revoke(guardian, &new)]);
        let mut call = Call::new(&net.teams[3][3], Side::Dialer, &leader);
        let (shorts, fingerprint) = members_without(0, &net.device(&net.teams[3][3], &[]), &call);
        call.say([listing(shorts, fingerprint)]).listen();

        // Either revocation stands for both.
        if is_revoked_again {
            give(&leader, &[net.revoke(admin, &new)]);
        }
        let ack = |messages, failed| Message::Ack { messages, failed: List(failed), full: List(vec![]) };
        call.say([ack(1, vec![(0, GroupError::Garbled)])]).listen();
        let unacknowledged = call.count_heard(|message| matches!(message, Message::Facts(_))) - 1;
        assert!(unacknowledged > 0 && agreed(&call).is_empty());
        call.say([ack(unacknowledged as u32, vec![])]).listen();
        assert_eq!((agreed(&call), call.session.is_over()), (vec![Tier::Members.span()], false));
    }
}

#[test]
fn a_meeting_is_not_complete_until_the_peer_has_the_facts_that_its_own_set_free() {
    let net = Network::new();
    let (device, author) = (net.device(&net.teams[20][4], &[]), net.enroll(&net.teams[4][0], Role::Device));
    device.add_facts(&author.subkeys(1)).unwrap();
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    let all = Message::Agreed { span: WireSpan::of(&address::everything()), vouches: true };
    assert_eq!(call.say([raw(&[author.enrollment()]), all]).listen().session.report().outcome, Outcome::Cut);
    call.say([Message::Ack { messages: 1, failed: List(vec![]), full: List(vec![]) }]);
    assert_eq!(call.session.report().outcome, Outcome::Complete);
}

#[test]
fn what_the_follower_has_and_is_cut_off_here_is_neither_asked_for_nor_in_the_way() {
    let net = Network::new();
    let (leader, follower) =
        (net.device(&net.teams[20][4], &[net.depose(4)]), net.device(&net.teams[3][3], &[]));
    let mut call = Call::new(&net.teams[3][3], Side::Dialer, &leader);
    let (shorts, fingerprint) = members_without(0, &follower, &call);
    let sketch = follower.trust().unwrap().view().sum(&Tier::Members.span(), &Sketch::empty(48)).unwrap();
    let (count, items) = (shorts.len() as u64, Items::Sketched(sketch.to_bytes().into()));
    call.say([Message::Contents(Contents::new(MEMBERS, count, fingerprint, true, items))]).listen();
    assert_eq!(agreed(&call), [Tier::Members.span()]);
}

#[test]
fn a_meeting_is_not_complete_if_the_link_goes_before_the_facts_that_were_set_free_have_left() {
    let net = Network::new();
    let (device, author) = (net.device(&net.teams[20][4], &[]), net.enroll(&net.teams[4][0], Role::Device));
    device.add_facts(&author.subkeys(1)).unwrap();
    let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
    call.say([raw(&[author.enrollment()]), all_agreed()]);
    assert_eq!(call.session.finish().outcome, Outcome::Cut);
}
