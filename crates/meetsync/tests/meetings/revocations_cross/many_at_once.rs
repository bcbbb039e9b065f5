//! Many revocations at once, and one among many, cross in few round trips.

use std::sync::{Arc, mpsc};

use itertools::Itertools;
use meetsync::Outcome;
use meetsync::fact::{Fact, Role};
use meetsync::meeting::Job;
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{count_held, is_revoked};
use meetsync_testkit::{Member, Network};
use parking_lot::Mutex;

/// New devices of all teams in turn: their enrollments and their revocations.
pub fn lost_devices(net: &Network, count: usize) -> (Vec<Fact>, Vec<Fact>) {
    net.teams.iter().cycle().take(count).map(|team| lose(net, &team[0])).unzip()
}

pub fn lose(net: &Network, admin: &Member) -> (Fact, Fact) {
    let device = net.enroll(admin, Role::Device);
    (device.enrollment(), net.revoke(admin, &device))
}

#[test]
fn a_burst_on_either_side_or_both_takes_little_more_than_its_airtime() {
    const SHARED: usize = 300;
    let net = Network::new();
    let (enrollments, revocations) = lost_devices(&net, SHARED + 500);
    let (shared, news) = revocations.split_at(SHARED);
    for (ones, others, round_trips) in [
        (25, 0, 1.9),
        (12, 13, 1.9),
        (18, 17, 3.0),
        (200, 0, 4.0),
        (200, 20, 5.6),
        (100, 100, 5.2),
        (300, 0, 5.2),
        (150, 150, 6.4),
    ] {
        let (ones, others) = news[..ones + others].split_at(ones);
        both_ways(|order| {
            let one = net.device(&net.teams[3][3], &[&enrollments, shared, ones].concat());
            let other = net.device(&net.teams[20][4], &[&enrollments, shared, others].concat());
            let [dialer, listener] = order([&one, &other]);
            let has_crossed =
                || count_held(&one, others) + count_held(&other, ones) == ones.len() + others.len();
            let meeting = net.meet_until(dialer, listener, 5.0, has_crossed);
            meeting.assert_both(Outcome::Complete).assert_reached_within(round_trips);
        });
    }
}

#[test]
fn a_burst_takes_no_longer_if_its_admins_cut_off_earlier_revocations() {
    let net = Network::new();
    let (enrollments, revocations) = lost_devices(&net, 300);
    // Of teams 0 to 9 only the admins are revoked in the burst.
    let others = (0..200).map(|number| lose(&net, &net.teams[10 + number % 10][0]));
    let (others_enrollments, others): (Vec<_>, Vec<_>) = others.unzip();
    let history = [enrollments, others_enrollments, revocations].concat();
    for (devices, admins, place, round_trips) in [
        (200, 3, 0, 4.2),
        (200, 3, 100, 4.2),
        (200, 8, 150, 4.3),
        (40, 2, 20, 2.3),
        (20, 3, 0, 2.2),
        (20, 7, 10, 2.3),
    ] {
        let admins = (0..admins).map(|team| net.depose(team)).collect_vec();
        let news = [&others[..place], &admins, &others[place..devices]].concat();
        both_ways(|order| {
            let carrier = net.device(&net.teams[21][3], &[&history[..], &news].concat());
            let taker = net.device(&net.teams[20][4], &history);
            let [dialer, listener] = order([&carrier, &taker]);
            let meeting = net.meet_until(dialer, listener, 5.0, || count_held(&taker, &news) == news.len());
            meeting.assert_both(Outcome::Complete).assert_reached_within(round_trips);
        });
    }
}

#[test]
fn an_old_members_revocation_is_not_hidden_by_its_own_admins_flood() {
    let net = Network::new();
    let (thief, member) = (&net.teams[5][0], &net.teams[5][3]);
    let junk = (0..1200).flat_map(|_| <[Fact; 2]>::from(lose(&net, thief))).collect_vec();
    let (before, after) = junk.split_at(junk.len() / 2);
    both_ways(|order| {
        let carrier = net.device(&net.teams[3][3], &[before, &[net.revoke(thief, member)], after].concat());
        let taker = net.device(&net.teams[20][4], &[]);
        let [dialer, listener] = order([&carrier, &taker]);
        let meeting = net.meet_until(dialer, listener, 1.0, || is_revoked(&taker, member));
        meeting.assert_reached_within(2.0);
    });
}

#[test]
fn the_reply_leaves_once_the_peers_news_is_in_force_and_before_its_commit_has_ended() {
    let net = Network::new();
    let (enrollments, revocations) = lost_devices(&net, 13);
    let (ones, others) = revocations.split_at(12);
    let [carrier, peer] = [(3, ones), (20, others)]
        .map(|(team, news)| net.device(&net.teams[team][3], &[&enrollments, news].concat()));
    let [mut dialer, mut listener] = sessions([&carrier, &peer]);
    let worker = dialer.worker();
    listener.receive(&dialer.transmit().unwrap());
    dialer.receive(&std::iter::from_fn(|| listener.transmit()).concat());
    let sent = move || {
        while dialer.transmit().is_some() {}
        dialer.report().facts_sent
    };
    // Listeners hear of a commit of revocations between its two rounds of syncs.
    let (sent, (tell, told)) = (Arc::new(Mutex::new(sent)), mpsc::channel());
    assert_eq!(sent.lock()(), 0, "the peer's news may cut off what the reply would send");
    let at_change = Arc::downgrade(&sent);
    carrier.on_change(move || _ = tell.send(at_change.upgrade().and_then(|sent| Some(sent.try_lock()?()))));
    assert!(worker.work_on(Job::CommitPushed));
    assert!(told.recv().unwrap() >= Some(7));
}
