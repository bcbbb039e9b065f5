//! What a thief can do with the words about a run, as its sender and as its receiver.

use std::time::Duration;

use meetsync::device::Worker;
use meetsync::fact::Fact;
use meetsync::meeting::Job;
use meetsync::meeting::wire::{Message, RunMessage};
use meetsync::{Device, Side};
use meetsync_testkit::Network;
use meetsync_testkit::network::{count_held, give, is_revoked};

use super::sending::{ack, is_facts, junk, leading, want};
use crate::by_hand::{Call, assert_ended_because, raw};

const BEGIN: Message = Message::Run(RunMessage::Begin);

/// The thief is the fourth key of team 3. Only a victim with a worker lets facts wait.
fn sending_to(net: &Network, victim: &Device) -> (Call, Worker) {
    let mut call = Call::new(&net.teams[3][3], Side::Listener, victim);
    let worker = call.session.worker();
    (call, worker)
}

fn settle(call: &mut Call, worker: &Worker) {
    call.listen();
    while Job::ALL.into_iter().any(|job| worker.work_on(job)) {
        call.listen();
    }
}

fn acknowledged(call: &Call) -> usize {
    let count =
        |said: &Message| if let Message::Ack { messages, .. } = said { *messages as usize } else { 0 };
    call.heard.iter().map(count).sum()
}

#[test]
fn a_run_that_drips_and_never_ends_is_committed_in_time_and_never_acknowledged_sooner() {
    let net = Network::new();
    let (victim, facts) = (net.device(&net.teams[20][4], &[]), junk(&net, &net.teams[4][3], 30));
    let (mut call, worker) = sending_to(&net, &victim);
    let mut has_waited = false;
    for (before, fact) in facts.iter().enumerate() {
        call.say([BEGIN, raw(std::slice::from_ref(fact)), BEGIN]);
        settle(&mut call, &worker);
        let held = count_held(&victim, &facts);
        assert!(acknowledged(&call) == held && held + 4 > before, "{held} are held of {}", before + 1);
        has_waited |= held <= before;
        net.clock.advance(Duration::from_millis(100));
    }
    assert!(has_waited);
}

#[test]
fn words_about_runs_keep_no_meeting_open() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let (mut call, worker) = sending_to(&net, &victim);
    for second in 0..call.session.time_left().as_secs() + 1 {
        net.clock.advance(Duration::from_secs(1));
        call.say([RunMessage::Begin, RunMessage::Arrived(second), RunMessage::End].map(Message::Run));
        settle(&mut call, &worker);
    }
    assert!(call.session.is_over() || call.session.time_left().is_zero());
}

#[test]
fn a_revocation_in_the_run_of_a_peer_that_is_revoked_meanwhile_is_kept() {
    let net = Network::new();
    let (victim, lost) = (net.device(&net.teams[20][4], &[]), &net.teams[7][2]);
    let own = junk(&net, &net.teams[3][3], 5);
    let (mut call, worker) = sending_to(&net, &victim);
    call.say([BEGIN, raw(&own), raw(&[net.revoke(&net.teams[7][0], lost)])]);
    settle(&mut call, &worker);
    assert!(!is_revoked(&victim, lost), "no run has gathered");

    give(&victim, &[net.revoke(&net.teams[3][0], &net.teams[3][3])]);
    settle(&mut call, &worker);
    assert!(!call.session.finish().witnessed);
    assert_eq!((is_revoked(&victim, lost), count_held(&victim, &own)), (true, 0));
}

#[test]
fn a_false_word_that_all_has_arrived_is_no_acknowledgement() {
    let net = Network::new();
    let facts: Vec<Fact> = junk(&net, &net.teams[4][3], 600);
    let mut call = leading(&net, &facts);
    let first_window = call.say([want(&facts), Message::Finished]).listen().count_heard(is_facts);
    for count in [u64::MAX, 0, 1, u64::MAX].repeat(20) {
        call.say([Message::Run(RunMessage::Arrived(count))]).listen();
    }
    let sent = call.count_heard(is_facts);
    assert!(sent > first_window, "the window has not opened");
    assert_eq!(call.count_heard(|message| matches!(message, Message::Finished)), 0);
    call.say([ack(sent + 1)]).listen();
    assert_ended_because(call.session.finish(), "acknowledged too much");
}
