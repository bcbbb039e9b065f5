//! Revocations that cross while the first questions are on their way: `AskAgain` and `Revoked`.

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Announcement, Ask, Estimator, List, Message};
use meetsync::store::sums::Sketch;
use meetsync::{Settings, Side};
use meetsync_testkit::network::{count_held, settings};
use meetsync_testkit::{Member, Network};

use crate::by_hand::{Call, assert_ended_because, tell};
use crate::same_facts::guessing::{answer, cell_count, question, subkeys};
use crate::same_facts::leading::{REST, asks, false_list, following};
use crate::same_facts::sending::{is_facts, leading, take_all};

/// That of a device with `history`.
pub fn announcement(net: &Network, history: &[Fact]) -> Message {
    following(net, history, settings()).heard.remove(0)
}

fn undecodable() -> Message {
    let cells = vec![1; 44 * Sketch::CELL_BYTES].into();
    Message::Announcement(Announcement { latest: Default::default(), count: 0, cells, tally: None })
}

/// New devices of many teams, with the enrollment and the revocation of each.
pub fn lost(net: &Network, count: usize) -> (Vec<Member>, Vec<Fact>, Vec<Fact>) {
    let admins = net.teams.iter().map(|team| &team[0]).cycle().take(count);
    let devices = admins.map(|admin| (admin, net.enroll(admin, Role::Device)));
    devices.map(|(admin, device)| (device.clone(), device.enrollment(), net.revoke(admin, &device))).collect()
}

pub fn prefix(member: &Member) -> [u8; 8] {
    *member.key().0.first_chunk().unwrap()
}

fn questions(count: u8) -> impl Iterator<Item = Message> {
    (0..count).map(|id| Message::Ask(Ask { id, ..question(&[], 0) }))
}

fn put_off(call: &Call) -> usize {
    call.count_heard(|message| matches!(message, Message::AskAgain(_)))
}

fn named_as_revoked(call: &Call) -> Option<&[[u8; 8]]> {
    call.heard
        .iter()
        .find_map(|said| if let Message::Revoked(keys) = said { Some(&keys.0[..]) } else { None })
}

#[test]
fn ten_revocations_put_off_the_first_three_questions_and_nine_do_not() {
    let net = Network::new();
    let (_, enrollments, revocations) = lost(&net, 10);
    for (count, expected) in [(9, 0), (10, 3)] {
        let mut call = leading(&net, &[&enrollments[..], &revocations[..count]].concat());
        call.say([announcement(&net, &enrollments)]).say(questions(4)).listen();
        let answered = call.count_heard(|message| matches!(message, Message::Contents(_)));
        assert_eq!((put_off(&call), answered), (expected, 4 - expected));
    }
}

#[test]
fn hundreds_of_revocations_are_guessed_and_leave_before_the_questions_are_asked_again() {
    let net = Network::new();
    let (_, enrollments, revocations) = lost(&net, 250);
    let mut call = leading(&net, &[&enrollments[..], &revocations].concat());
    call.say([announcement(&net, &[&enrollments[..], &revocations[..20]].concat())]);
    call.say(questions(3)).listen();
    assert_eq!((put_off(&call), named_as_revoked(&call)), (0, None));
    take_all(&mut call, 0);
    assert_eq!(call.session.report().facts_sent, 230);
    assert!(matches!(call.heard[..], [.., Message::AskAgain(0), Message::AskAgain(1), Message::AskAgain(2)]));
}

#[test]
fn the_questions_wait_for_only_so_many_bytes_of_revocations() {
    let net = Network::new();
    let (_, enrollments, revocations) = lost(&net, 250);
    // Each takes its enrollment along.
    let history = enrollments.into_iter().zip(revocations).flat_map(<[Fact; 2]>::from).collect::<Vec<_>>();
    let mut call = leading(&net, &history);
    take_all(call.say([announcement(&net, &[])]).say(questions(3)), 0);
    let ahead = call.heard.iter().take_while(|message| !matches!(message, Message::AskAgain(_)));
    let bytes: usize = ahead.filter(|message| is_facts(message)).map(Message::size).sum();
    assert!((20 << 10..40 << 10).contains(&bytes), "{bytes} bytes");
}

#[test]
fn a_follower_that_cannot_decode_the_announcement_names_its_revoked_keys_and_waits_for_the_choice() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 30);
    let mut call = leading(&net, &[&enrollments[..], &revocations].concat());
    call.say([undecodable()]).say(questions(3)).listen();
    let named = named_as_revoked(&call).unwrap();
    assert!(named.len() == 30 && devices.iter().all(|device| named.contains(&prefix(device))));
    assert_eq!(put_off(&call), 0);
    call.say([Message::Probe(List(vec![prefix(&devices[0])]))]).listen();
    assert_eq!((put_off(&call), call.session.report().facts_sent), (3, 1));
}

#[test]
fn the_revocations_that_are_pushed_on_chance_are_those_after_the_announced_ones() {
    let net = Network::new();
    let (_, enrollments, revocations) = lost(&net, 30);
    let mut call = following(&net, &[&enrollments[..], &revocations].concat(), settings());
    call.say([undecodable()]).listen();
    call.heard.retain(|message| matches!(message, Message::Announcement(_) | Message::Latest(_)));
    let taker = net.device(&net.teams[21][4], &enrollments);
    tell(&net.teams[3][3], &taker, vec![call.heard[..1].to_vec()]);
    assert_eq!(count_held(&taker, &revocations), 5);
    tell(&net.teams[3][3], &taker, vec![call.heard[1..].to_vec()]);
    assert!((12..=13).contains(&count_held(&taker, &revocations)));
}

#[test]
fn of_the_keys_that_are_named_as_revoked_the_trusted_ones_are_asked_for_once() {
    let net = Network::new();
    let (devices, enrollments, revocations) = lost(&net, 3);
    let mut call = leading(&net, &[&enrollments[..2], &revocations[..1]].concat());
    let named = Message::Revoked(devices.iter().map(prefix).collect());
    let Some(Message::Probe(keys)) = call.say([named.clone()]).listen().heard.last() else { panic!() };
    assert_eq!(keys.0, [prefix(&devices[1])]);
    call.say([named]).listen();
    assert_ended_because(call.session.finish(), "out of turn");
}

#[test]
fn a_leader_repeats_a_first_question_once_and_no_other() {
    let net = Network::new();
    for first_answer in [Message::AskAgain(REST), false_list(REST, vec![])] {
        let mut call = following(&net, &[], settings());
        let span = asks(&call).last().unwrap().span.resolve().unwrap();
        call.heard.clear();
        let again = asks(call.say([first_answer]).listen()).next().unwrap();
        assert_eq!((again.id, again.span.resolve().unwrap()), (REST, span));
        call.say([Message::AskAgain(REST)]).listen();
        assert_ended_because(call.session.finish(), "out of turn");
    }
}

/// A follower may put off any three, although a partial leader begins with only one.
#[test]
fn a_partial_leader_repeats_three_questions_too() {
    let net = Network::new();
    let mut call = following(&net, &[], Settings { keep: vec!["r1".parse().unwrap()], ..settings() });
    for number in 0..4 {
        assert!(!call.session.is_over());
        let id = asks(&call).nth(number).unwrap().id;
        call.say([Message::AskAgain(id)]).listen();
    }
    assert_ended_because(call.session.finish(), "out of turn");
}

#[test]
fn a_leader_repeats_a_question_only_behind_its_own_revocations() {
    let net = Network::new();
    let mut call = following(&net, &[net.depose(4)], settings());
    call.say([undecodable(), Message::AskAgain(REST)]).listen();
    assert_eq!(asks(&call).count(), 3);
    assert_eq!(asks(call.say([Message::Probe(List(vec![]))]).listen()).count(), 4);
}

#[test]
fn a_follower_allows_for_the_subtree_that_its_revocation_is_about_to_cut_off() {
    let net = Network::new();
    let (thief, live) = (&net.teams[3][4], subkeys(&net, 300));
    let revocation = [net.revoke(&net.teams[3][0], thief)];
    let follower_with = |dead: &[Fact]| {
        let device = net.device(&net.teams[20][4], &[&live[..], dead, &revocation].concat());
        let mut call = Call::new(&net.teams[3][3], Side::Listener, &device);
        call.say([announcement(&net, &[])]).listen();
        call
    };
    let before = [live.clone(), thief.subkeys(200)].concat();
    // The leader may have had the revocation by the time that it asked, or not.
    for leaders in [&before, &live] {
        let contents = answer(&mut follower_with(&before[300..]), question(leaders, Estimator::FINE));
        assert_eq!(cell_count(&contents), 0);
    }
    // Too many to go through.
    assert_eq!(put_off(follower_with(&thief.subkeys(2100)).say(questions(1)).listen()), 1);
}
