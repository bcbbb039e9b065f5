//! A coordinator falls, with more honest revocations below it than a meeting names.

use itertools::Itertools;
use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::{both_ways, meet, meet_through};
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{Member, Network};

use super::{complete, device, says_yes};

struct Region {
    net: Network,
    lost: Vec<Member>,
    /// Their enrollments, and the coordinator's revocation.
    common: Vec<Fact>,
    revocations: Vec<Fact>,
}

impl Region {
    fn new(tablets: usize) -> Self {
        let net = Network::new();
        let admin = |number: usize| &net.teams[3 * (number % 4)][0];
        let lost: Vec<Member> = (0..tablets).map(|number| net.enroll(admin(number), Role::Device)).collect();
        let revocations =
            lost.iter().enumerate().map(|(number, key)| net.revoke(admin(number), key)).collect();
        let fall = net.revoke(&net.root, &net.coordinators[0]);
        let common = lost.iter().map(Member::enrollment).chain([fall]).collect();
        Self { net, lost, common, revocations }
    }

    fn holder(&self, team: usize, revocations: &[Fact]) -> Device {
        device(&self.net, &self.net.teams[team][4], &[&self.common, revocations].concat())
    }
}

#[test]
fn no_yes_follows_a_meeting_with_the_holder_of_one_that_is_neither_old_nor_new() {
    both_ways(|order| {
        let region = Region::new(2000);
        let (net, all, missed) = (&region.net, &region.revocations, 1000);
        let (carrier, peer) =
            (region.holder(20, all), region.holder(22, &[&all[..missed], &all[missed + 1..]].concat()));
        let [dialer, listener] = order([&carrier, &peer]);
        complete(dialer, listener);
        let again = net.enroll_again(&net.teams[1][0], &region.lost[missed], Role::Device);
        complete(&device(net, &net.teams[19][4], &again.chain), &peer);
        assert!(!says_yes(&peer, &again), "a yes for a revoked key");
    });
}

#[test]
fn nor_does_a_thiefs_flood_beside_it_keep_that_one_behind() {
    let region = Region::new(2000);
    let (net, all) = (&region.net, &region.revocations);
    let (carrier, peer) = (region.holder(20, all), region.holder(22, &[&all[..1000], &all[1001..]].concat()));
    for device in [&carrier, &peer] {
        let keys = (0..1500).map(|_| net.enroll(&net.teams[1][4], Role::Subkey));
        give(device, &Vec::from_iter(keys.map(|key| net.revoke(&key, &key))));
    }
    complete(&carrier, &peer);
    assert_eq!(count_held(&peer, all), all.len());
}

#[test]
fn one_meeting_brings_all_of_them() {
    let region = Region::new(700);
    let (carrier, peer) = (region.holder(20, &region.revocations), region.holder(22, &[]));
    complete(&carrier, &peer);
    assert!(count_held(&peer, &region.revocations) == 700, "some stayed behind");
}

#[test]
fn also_if_they_are_thousands_or_lie_in_many_pages() {
    let region = Region::new(4000);
    let all = &region.revocations;
    let scattered = all.iter().enumerate().filter(|(place, _)| !(1800..1860).contains(place));
    for held in [Vec::new(), scattered.map(|(_, fact)| fact.clone()).collect()] {
        both_ways(|order| {
            let (carrier, peer) = (region.holder(20, all), region.holder(22, &held));
            let [dialer, listener] = order([&carrier, &peer]);
            complete(dialer, listener);
            assert_eq!(count_held(&peer, all), all.len());
            assert!(complete(dialer, listener).iter().all(|report| report.bytes_sent < 1500));
        });
    }
}

/// They belong to one of the fallen coordinator's admins, and are more than an offer has pages for.
#[test]
fn a_thief_below_the_same_key_does_not_keep_the_others_behind() {
    let region = Region::new(1000);
    let (net, all, thief) = (&region.net, &region.revocations, &region.net.teams[0][4]);
    let (carrier, peer) = (region.holder(20, all), region.holder(22, &[]));
    let puppets = (0..7000).map(|_| net.enroll(thief, Role::Subkey));
    give(&carrier, &puppets.flat_map(|key| [key.enrollment(), net.revoke(thief, &key)]).collect_vec());
    complete(&carrier, &peer);
    assert_eq!(count_held(&peer, all), all.len());
}

/// The peer holds the enrollments of 700, and of the others none.
#[test]
fn only_an_enrollment_that_is_held_buys_more_than_the_bound_of_a_meeting() {
    let region = Region::new(2000);
    let (net, (paid, unpaid)) = (&region.net, region.revocations.split_at(700));
    let history = [&region.common[..700], &region.common[2000..]].concat();
    let (carrier, peer) = (region.holder(20, &region.revocations), device(net, &net.teams[22][4], &history));
    for _ in 0..20 {
        let before = count_held(&peer, unpaid);
        complete(&carrier, &peer);
        assert!(count_held(&peer, unpaid) - before <= 512);
        assert_eq!(count_held(&peer, paid), 700);
    }
}

/// The carrier gets more from below the same key, and one from elsewhere, while the first cross.
#[test]
fn a_second_round_does_not_renew_that_bound() {
    let region = Region::new(900);
    let (net, admin, fall) = (&region.net, &region.net.teams[16][0], &region.common[900..]);
    let (early, late) = region.revocations.split_at(600);
    let honest = [net.revoke(admin, &net.enroll(admin, Role::Device))];
    let carrier = device(net, &net.teams[20][4], &[fall, early].concat());
    let peer = device(net, &net.teams[22][4], fall);
    let reports = meet_through(&peer, &carrier, |to, bytes| {
        to.receive(bytes);
        if count_held(&peer, early) > 0 {
            give(&carrier, &[late, &honest].concat());
        }
    });
    assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
    assert_eq!(count_held(&peer, &honest), 1);
    assert!(count_held(&peer, &region.revocations) <= 512, "it took more than the bound");
}

#[test]
#[should_panic(expected = "it took more than the bound")] // Known issue: bug 1740.
fn nor_does_the_end_of_a_new_devices_early_round() {
    let region = Region::new(2000);
    let (net, team) = (&region.net, &region.net.teams[22]);
    let backlog = crate::bulk::ballast(net, &net.root, crate::bulk::MB);
    let (early, late) = region.revocations.split_at(600);
    let sponsor = device(net, &team[0], &[&region.common[2000..], early, &backlog].concat());
    let new = Device::join(net.platform(), team[4].identity(), settings()).unwrap();
    meet_through(&new, &sponsor, |to, bytes| {
        to.receive(bytes);
        if count_held(&new, early) > 0 {
            give(&sponsor, late);
        }
    });
    assert!(count_held(&new, &region.revocations) <= 512, "it took more than the bound");
}

/// The carrier gets it while those cross, so it is named only in the second round.
#[test]
fn thousands_that_are_paid_for_take_no_place_from_an_unattached_revocation_that_comes_midway() {
    let region = Region::new(4200);
    let (net, admin) = (&region.net, &region.net.teams[16][0]);
    let (carrier, peer) = (region.holder(20, &region.revocations), region.holder(22, &[]));
    let honest = [net.revoke(admin, &net.enroll(admin, Role::Device))];
    let reports = meet_through(&peer, &carrier, |to, bytes| {
        to.receive(bytes);
        if count_held(&peer, &region.revocations[..50]) > 0 {
            give(&carrier, &honest);
        }
    });
    assert!(reports.iter().all(|report| report.outcome == Outcome::Complete), "{reports:?}");
    assert_eq!(count_held(&peer, &honest), 1);
}

#[test]
fn one_meeting_brings_more_than_an_offer_has_pages_for() {
    let region = Region::new(6500);
    let (carrier, peer) = (region.holder(20, &region.revocations), region.holder(22, &[]));
    complete(&carrier, &peer);
    assert!(count_held(&peer, &region.revocations) == 6500, "some stayed behind");
}

/// The reads of the meeting that follows the coordinator's fall, if so many tablets below it were revoked before.
/// Maintenance is not counted: it has to retire each of them.
fn reads_after_the_fall(tablets: usize, honest_facts: usize) -> usize {
    let Region { net, mut common, revocations, .. } = Region::new(tablets);
    let fall = common.pop().unwrap();
    let [carrier, peer] =
        [20, 22].map(|team| device(&net, &net.teams[team][4], &[&common[..], &revocations].concat()));
    complete(&carrier, &peer);
    give(&carrier, &[fall]);
    give(
        &carrier,
        &(0..honest_facts).map(|_| net.enroll(&net.teams[1][0], Role::Device).enrollment()).collect_vec(),
    );
    crate::bulk::work_of(|| {
        assert!(meet(&carrier, &peer).iter().all(|report| report.outcome == Outcome::Complete));
    })
}

#[test]
fn the_meeting_after_the_fall_takes_no_longer_for_many_revoked_keys() {
    for honest_facts in [0, 5] {
        let [few, announced, many] =
            [10, 256, 3000].map(|tablets| reads_after_the_fall(tablets, honest_facts));
        // An announcement looks at the 256 latest, with 12 reads for each. No other key may cost anything.
        assert!(many < few + 12 * (256 - 10) + 100, "the latest cost too much: {few} reads, and {many}");
        assert!(many < announced + 100, "it goes through them all: {announced} reads, and {many}");
    }
}
