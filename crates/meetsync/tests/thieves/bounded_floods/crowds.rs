//! One stolen admin's many keys, all in meetings at once.

use std::sync::{Arc, mpsc};

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{List, Message, Step};
use meetsync::{Outcome, Settings, Side};
use meetsync_testkit::network::{count_held, settings};
use meetsync_testkit::{FaultyDisk, Member, Network};

use super::memory::{copy_of, largest_roster};
use super::signatures::batches_verified_during;
use crate::by_hand::{Call, assert_ended_because, packed, tell};

const BUDGET: usize = 6 << 20;
const PIECE: usize = 100_000;

fn spares(net: &Network) -> (Vec<Member>, Vec<Fact>) {
    let spare = |_| net.enroll(&net.teams[3][0], Role::Device);
    (0..64).map(spare).map(|spare| (spare.clone(), spare.enrollment())).unzip()
}

fn small_budget() -> Settings {
    Settings { meeting_memory_bytes: BUDGET, ..settings() }
}

/// They wait, since the victim is not asked what it has to say.
fn pieces(count: usize) -> Vec<Message> {
    vec![Message::Cells(0, vec![0; PIECE].into()); count]
}

fn still_open(calls: &[Call]) -> usize {
    calls.iter().filter(|call| !call.session.is_over()).count()
}

#[test]
fn many_keys_share_one_budget_and_push_out_only_each_other() {
    let net = Network::new();
    let (spares, enrollments) = spares(&net);
    let victim = net.device_with(&net.teams[20][4], &enrollments, small_budget());
    let call = |peer: &Member, count| {
        let mut call = Call::new(peer, Side::Listener, &victim);
        call.say(pieces(count));
        call
    };
    // Of the same region, and both older and larger than any of the thief's.
    let neighbour = call(&net.teams[6][1], 8);
    let crowd: Vec<Call> = spares.iter().map(|spare| call(spare, 3)).collect();

    let held = (8 + 3 * still_open(&crowd)) * PIECE;
    assert!((BUDGET / 2..=BUDGET).contains(&held), "{held} bytes");
    assert!(!neighbour.session.is_over());
    for cut in crowd.iter().filter(|call| call.session.is_over()) {
        assert_ended_because(cut.session.report(), "too much memory");
    }

    let news = net.filler(300);
    net.meet(&net.device(&net.teams[21][4], &news), &victim, 10.0).assert_both(Outcome::Complete);
    assert_eq!(count_held(&victim, &news), news.len());
}

#[test]
fn facts_that_are_asked_for_count_against_the_budget() {
    let net = Network::new();
    let ((spares, enrollments), history) = (spares(&net), net.filler(3000));
    let victim = net.device_with(&net.teams[20][4], &[&enrollments, &history[..]].concat(), small_budget());
    let items = List(history.iter().map(|fact| fact.id().short().to_be_bytes()).collect());
    let crowd = spares.iter().map(|spare| {
        let mut call = Call::new(spare, Side::Listener, &victim);
        call.say([Message::Want { id: 0, step: Step::Rest, items: items.clone() }]).listen();
        call
    });
    // A queued fact takes at least 40 bytes.
    let held = still_open(&crowd.collect::<Vec<_>>()) * history.len() * 40;
    assert!((1..=BUDGET).contains(&held), "{held} bytes");
}

#[test]
fn strangers_count_as_one() {
    let net = Network::new();
    let victim = net.device_with(&net.teams[20][4], &[], small_budget());
    let mut member = Call::new(&net.teams[6][1], Side::Listener, &victim);
    member.say(pieces(8));
    let crowd = spares(&net).0.into_iter().map(|stranger| {
        let mut call = Call::new(&stranger, Side::Listener, &victim);
        call.say(pieces(2));
        call
    });
    let held = (8 + 2 * still_open(&crowd.collect::<Vec<_>>())) * PIECE;
    assert!((BUDGET / 2..=BUDGET).contains(&held), "{held} bytes");
    assert!(!member.session.is_over());
}

#[test]
fn a_meeting_that_takes_the_last_turn_works_in_small_pieces() {
    let (net, disk) = (Network::new(), Arc::<FaultyDisk>::default());
    let thief = &net.teams[3][0];
    let roster = largest_roster(&net, thief);
    let victim = net.device_on(disk.clone(), &net.teams[20][4], std::slice::from_ref(&roster));
    let copies = || vec![vec![packed((0..20).map(|_| copy_of(&roster)))]];
    let batches = || batches_verified_during(|| drop(tell(thief, &victim, copies())));
    assert_eq!(batches(), [20]);

    // The other of the two turns is held by a meeting whose read does not return.
    let mut slow = Call::new(&net.teams[6][0], Side::Listener, &victim);
    let ((has_begun, begun), (may_end, end)) = (mpsc::channel(), mpsc::channel::<()>());
    victim.release_memory().unwrap();
    disk.after_reads(0, move || _ = (has_begun.send(()), end.recv()));
    let beside = std::thread::scope(|scope| {
        let _until_measured = may_end;
        scope.spawn(|| _ = slow.say([packed([copy_of(&roster)])]));
        begun.recv().unwrap();
        batches()
    });
    assert_eq!(beside, [1; 20]);
}

#[test]
fn a_peer_cannot_have_any_number_of_keys_looked_up_at_once() {
    let net = Network::new();
    let victim = net.device(&net.teams[20][4], &[]);
    let probes = vec![Message::Probe(List(vec![[0; 8]; 4096])); 2];
    assert_ended_because(tell(&net.teams[3][3], &victim, vec![probes]), "faster than it listens");
}

/// In step with each other, so that all hold the most at the same moment.
#[test]
fn the_default_budget_has_room_for_64_honest_meetings() {
    let net = Network::new();
    let news = net.filler(300);
    let hub = net.device(&net.root, &news);
    let call = |(number, member): (usize, &Member)| {
        let sides =
            if number % 2 == 0 { [Side::Dialer, Side::Listener] } else { [Side::Listener, Side::Dialer] };
        [hub.meet(sides[0]).unwrap(), net.device(member, &[]).meet(sides[1]).unwrap()]
    };
    let mut calls: Vec<_> = net.teams.iter().flatten().take(64).enumerate().map(call).collect();
    for _ in 0..100 {
        for (from, to) in [(0, 1), (1, 0)] {
            for ends in &mut calls {
                let flight: Vec<u8> = std::iter::from_fn(|| ends[from].transmit()).flatten().collect();
                ends[to].receive(&flight);
            }
        }
    }
    for report in calls.into_iter().flatten().map(|session| session.finish()) {
        assert_eq!(report.outcome, Outcome::Complete, "{report:?}");
    }
}
