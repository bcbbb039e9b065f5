//! Listing thousands of unattached revocations holds up no honest fact, and no outcome rests on a list that is behind.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::platform::{MemoryDisk, work};
use meetsync::{Outcome, Session};
use meetsync_testkit::link::{both_ways, meet, meet_through, sessions};
use meetsync_testkit::network::{count_held, give, maintain, settings};
use meetsync_testkit::{Member, Network};

use super::{complete, device, revoked_keys, says_yes};
use crate::bulk::work_of;

const PUPPETS: usize = 3000;

/// The first team's admin has enrolled and revoked thousands of keys.
fn flood(net: &Network) -> Vec<Fact> {
    revoked_keys(net, &net.teams[0][0], Role::Device, PUPPETS).1
}

fn honest(net: &Network) -> Vec<Member> {
    (0..20).map(|_| net.enroll(&net.teams[9][0], Role::Device)).collect()
}

/// No maintenance runs, and the two differ in their unattached revocations, so the meeting has to list them in the end.
#[test]
fn honest_facts_are_agreed_on_before_the_unattached_revocations_are_listed() {
    let net = Network::new();
    let (flood, new) = (flood(&net), honest(&net));
    both_ways(|order| {
        let holder = device(&net, &net.teams[20][4], &flood);
        let peer = device(&net, &net.teams[22][4], &[net.depose(0)]);
        let lost = [net.revoke(&net.teams[5][0], &net.enroll(&net.teams[5][0], Role::Device))];
        give(&holder, &new.iter().map(Member::enrollment).chain(lost.clone()).collect_vec());
        holder.add_facts(&[net.depose(0)]).unwrap();
        let (mut sessions, start) = (sessions(order([&holder, &peer])), work::so_far().reads);
        // One flight at a time, since on a real link neither side waits for the other's work.
        let mut fly = |from: usize| sessions[from].transmit().map(|bytes| sessions[1 - from].receive(&bytes));
        assert!((0..100).any(|turn| {
            fly(turn % 2);
            says_yes(&peer, &new[0]) && says_yes(&holder, &new[0])
        }));
        let reads = work::so_far().reads - start;
        assert!(reads < 2 * PUPPETS as u64, "it took {reads} reads");
        while fly(0).or(fly(1)).is_some() {}
        let reports = sessions.map(Session::finish);
        assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
        assert_eq!(count_held(&peer, &lost), 1);
    });
}

/// The reads of a device's first meeting after its start, a new fact and its maintenance. The peer has one unattached
/// revocation more.
fn reads_after_a_start(puppets: usize) -> usize {
    let (net, disk) = (Network::new(), Arc::<MemoryDisk>::default());
    let (owner, (_, flood)) =
        (&net.teams[20][4], revoked_keys(&net, &net.teams[0][0], Role::Device, puppets));
    let history = [flood, vec![net.depose(0)]].concat();
    drop(net.device_on(disk.clone(), owner, &history));
    let holder = net.restart(disk, owner, settings());
    let new = [net.enroll(&net.teams[9][0], Role::Device).enrollment()];
    holder.add_facts(&new).unwrap();
    while holder.needs_maintenance() {
        assert!(work_of(|| _ = holder.maintain().unwrap()) < 20_000, "that is no piece");
    }
    let peer = device(&net, &net.teams[22][4], &[&history[..], &new].concat());
    give(&peer, &[net.revoke(&net.teams[5][0], &net.enroll(&net.teams[5][0], Role::Device))]);
    work_of(|| assert!(meet(&peer, &holder).iter().all(|report| report.outcome == Outcome::Complete)))
}

#[test]
fn maintenance_lists_them_after_a_start_in_pieces() {
    let [few, many] = [600, PUPPETS].map(reads_after_a_start);
    assert!(many < few + 1000, "{few} reads, and {many}");
}

/// Both have told that they hold no unattached revocations, and then the fall makes thousands at one of them.
#[test]
fn a_meeting_is_not_partial_on_a_list_that_is_behind() {
    let net = Network::new();
    let (flood, busy) = (flood(&net), &net.teams[9][0]);
    let backlog = (0..600).map(|_| net.enroll(busy, Role::Device).enrollment()).collect_vec();
    for falls in [false, true] {
        both_ways(|order| {
            let holder = device(&net, &net.teams[20][4], &[&flood[..], &backlog].concat());
            let taker = device(&net, &net.teams[22][4], &flood);
            let (admin, mut budget, mut is_due) = (&net.teams[0][0], 50_000, falls);
            let stolen = net.enroll(admin, Role::Device);
            let [dialer, listener] = order([&holder, &taker]);
            let reports = meet_through(dialer, listener, |to, bytes| {
                if count_held(&taker, &backlog) > 0 && std::mem::take(&mut is_due) {
                    holder
                        .add_facts(&[stolen.enrollment(), net.revoke(admin, &stolen), net.depose(0)])
                        .unwrap();
                    taker.add_facts(&[net.depose(0)]).unwrap();
                }
                let passed = bytes.len().min(budget);
                budget -= passed;
                to.receive(&bytes[..passed]);
            });
            let is_partial = reports.iter().any(|report| report.outcome == Outcome::Partial);
            assert!(!is_due && is_partial != falls, "{reports:?}");
        });
    }
}

/// Another sponsor falls, and a key comes back to life, between any two pieces of the work.
#[test]
fn what_changes_while_they_are_listed_is_not_missed() {
    let net = Network::new();
    let (flood, (lost, later)) = (flood(&net), revoked_keys(&net, &net.teams[1][0], Role::Device, 2));
    let again = net.enroll_again(&net.teams[2][0], &lost[0], Role::Device);
    for pieces in 0..6 {
        let holder = device(&net, &net.teams[20][4], &[&flood[..], &later].concat());
        holder.add_facts(&[net.depose(0)]).unwrap();
        for news in [net.depose(1), again.enrollment(), net.depose(2)] {
            (0..pieces).for_each(|_| _ = holder.maintain().unwrap());
            holder.add_facts(&[news]).unwrap();
        }
        maintain(&holder);
        let peer = device(&net, &net.teams[22][4], &[0, 1, 2].map(|team| net.depose(team)));
        complete(&holder, &peer);
        assert!(lost.iter().all(|key| peer.trust().unwrap().view().is_revoked(&key.key()).unwrap()));
    }
}

/// Reads stand for time. It is about what all else in such a meeting takes, several times over.
const READS_OF_A_SHORT_MEETING: u64 = 5 * PUPPETS as u64;

/// A meeting just after the fall, whose link goes after so many reads. It returns whether that was complete, and how
/// many reads were made after the link had gone.
fn short_meeting_after_a_flood(is_maintained: bool) -> (bool, u64) {
    let net = Network::new();
    let flood = flood(&net);
    let holder = device(&net, &net.teams[20][4], &flood);
    let peer = device(&net, &net.teams[22][4], &[&flood[..], &[net.depose(0)]].concat());
    give(&holder, &[net.revoke(&net.teams[5][0], &net.enroll(&net.teams[5][0], Role::Device))]);
    holder.add_facts(&[net.depose(0)]).unwrap();
    maintain(&peer);
    is_maintained.then(|| maintain(&holder));
    let (mut sessions, end) = (sessions([&holder, &peer]), work::so_far().reads + READS_OF_A_SHORT_MEETING);
    for from in [0, 1].into_iter().cycle().take(100).take_while(|_| work::so_far().reads < end) {
        if let Some(bytes) = sessions[from].transmit().filter(|_| work::so_far().reads < end) {
            sessions[1 - from].receive(&bytes);
        }
    }
    let late = work::so_far().reads.saturating_sub(end);
    (sessions.map(Session::finish).iter().all(|report| report.outcome == Outcome::Complete), late)
}

#[test]
fn control_a_short_meeting_is_complete_and_on_time_once_maintenance_has_listed_them() {
    assert_eq!(short_meeting_after_a_flood(true), (true, 0));
}

#[test]
#[should_panic(expected = "it was cut")] // Known issue: bug 299.
fn a_short_meeting_right_after_a_flood_is_complete() {
    assert!(short_meeting_after_a_flood(false).0, "it was cut");
}

#[test]
fn a_short_meeting_right_after_a_flood_returns_when_its_link_goes() {
    let (_, late) = short_meeting_after_a_flood(false);
    assert!(late < 8192, "{late} reads, more than a piece, after the link had gone");
}

#[test]
fn either_side_lists_them_in_short_calls_and_the_unattached_revocations_then_cross() {
    let net = Network::new();
    let flood = flood(&net);
    both_ways(|order| {
        let holder = device(&net, &net.teams[20][4], &flood);
        let peer = device(&net, &net.teams[22][4], &[net.depose(0)]);
        let lost = [net.revoke(&net.teams[5][0], &net.enroll(&net.teams[5][0], Role::Device))];
        holder.add_facts(&[lost[0].clone(), net.depose(0)]).unwrap();
        let mut sessions = sessions(order([&holder, &peer]));
        let mut fly = |from: usize| {
            let start = work::so_far().reads;
            let (bytes, reads) = (sessions[from].transmit(), work::so_far().reads - start);
            assert!(reads < READS_OF_A_SHORT_MEETING, "one call took {reads} reads");
            bytes.map(|bytes| sessions[1 - from].receive(&bytes))
        };
        while fly(0).or(fly(1)).is_some() {}
        assert_eq!(sessions.map(|session| session.finish().outcome), [Outcome::Complete; 2]);
        assert_eq!(count_held(&peer, &lost), 1);
    });
}

#[test]
fn the_reads_for_an_unattached_revocation_do_not_grow_with_the_signers_of_those_before_it() {
    let [few, many] = [200, 1600].map(|count| {
        let net = Network::new();
        let signers = net.teams.iter().cycle().take(count).map(|team| net.enroll(&team[0], Role::Device));
        let (known, unattached): (Vec<_>, Vec<_>) =
            signers.map(|it| (it.enrollment(), net.revoke(&it, &net.enroll(&it, Role::Subkey)))).unzip();
        let [holder, peer] = [20, 22].map(|team| device(&net, &net.teams[team][4], &known));
        give(&holder, &unattached);
        let reads = work_of(|| _ = complete(&holder, &peer));
        assert_eq!(count_held(&peer, &unattached), count);
        reads / count
    });
    assert!(many < 2 * few, "{few} reads for each, and {many}");
}
