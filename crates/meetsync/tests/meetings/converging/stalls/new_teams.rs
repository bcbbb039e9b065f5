//! A device lacks hundreds of new teams, whose rosters list members that it does not know yet.

use meetsync::fact::{Fact, Role};
use meetsync_testkit::network::{count_held, give};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};

use super::links::{STANDARD, WEAK, meet};

/// So many teams of 16, each with a roster.
fn teams(net: &Network, name: &str, count: usize) -> Vec<Fact> {
    let coordinator = &net.coordinators[0];
    let team = |number| {
        let admin = net.admin(coordinator, &format!("{}/{name}{number}", coordinator.scope));
        let devices = (0..16).map(|_| net.enroll(&admin, Role::Device));
        let members = Vec::from_iter([admin.clone()].into_iter().chain(devices));
        Vec::from_iter(members.iter().map(Member::enrollment).chain([net.roster(&admin, 1, &members)]))
    };
    (0..count).flat_map(team).collect()
}

/// The facts that were sent in each meeting, and those that were stored, until the taker has all of the `new` teams.
fn meetings(new: usize, speed: Speed, seconds: f64) -> Vec<(u64, u64)> {
    let net = Network::new();
    let (carrier, taker) = net.pair(&teams(&net, "old", 400));
    let (news, mut counts) = (teams(&net, "new", new), Vec::new());
    give(&carrier, &news);
    while counts.len() < 30 && count_held(&taker, &news) < news.len() {
        let (devices, at) =
            if counts.len() % 2 == 0 { ([&taker, &carrier], 1) } else { ([&carrier, &taker], 0) };
        let reports = meet(&net, devices, speed, seconds).reports;
        counts.push((reports[at].facts_sent, reports[1 - at].facts_received));
    }
    counts
}

#[test]
fn short_meetings_keep_most_of_what_they_send() {
    for (new, speed, seconds) in [(400, WEAK, 3.0), (300, STANDARD, 1.0)] {
        let counts = meetings(new, speed, seconds);
        let (sent, stored) = counts.iter().take(4).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        assert!(2 * stored > sent && counts.len() < 30, "{counts:?}");
    }
}
