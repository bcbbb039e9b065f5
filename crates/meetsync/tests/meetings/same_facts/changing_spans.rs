//! A meeting that runs to its end leaves nothing unsettled, whenever members from elsewhere change what a phone keeps.

use itertools::iproduct;
use meetsync::fact::{Fact, Role};
use meetsync::{Device, Obstacle, Outcome};
use meetsync_testkit::link::sessions;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network};

use super::partial_devices::caught_up;

#[derive(Clone, Copy, Debug)]
enum News {
    Admin,
    Revocation,
    Successor,
    /// The successor's enrollments, and then the leaver's revocation.
    Handover,
}

/// All of it is about the admins between the root and a team of `r0`.
fn facts_of(net: &Network, news: News) -> Vec<Fact> {
    let (leaver, successor) = (&net.coordinators[0], net.admin(&net.root, "r0"));
    let mut succession = vec![successor.enrollment(), net.roster(&successor, 1, &net.teams[0])];
    for team in [&net.teams[0], &net.teams[4]] {
        let admin = net.enroll_again(&successor, &team[0], Role::Admin);
        let device = net.enroll_again(&admin, &team[1], Role::Device);
        succession.extend([&admin, &device, &net.enroll(&device, Role::Subkey)].map(Member::enrollment));
        succession.extend((2..5).map(|version| net.roster(&admin, version, team)));
    }
    match news {
        News::Admin => vec![net.admin(leaver, "r0/t0").enrollment()],
        News::Revocation => vec![net.revoke(&net.root, leaver)],
        News::Successor => succession,
        News::Handover => [succession, vec![net.revoke(&net.root, leaver)]].concat(),
    }
}

fn assert_all_settle(peers_keep: &[&str], do_differ: bool) {
    let all_news = [News::Admin, News::Revocation, News::Successor, News::Handover];
    let (net, mut unsettled) = (Network::new(), Vec::new());
    // The root has enrolled both, so neither is cut off.
    let owners = [(); 2].map(|()| net.enroll(&net.root, Role::Device));
    let depot = net.device(&net.root, &owners.each_ref().map(|it| it.enrollment()));
    for (news, dialer, told, when) in iproduct!(all_news, 0..2, [0..1, 1..2, 0..2], 0..10) {
        let phone = caught_up(&net, &owners[0], &["r0/t0"], &depot);
        let peer = match peers_keep {
            [] => net.device(&owners[1], &owners.each_ref().map(|it| it.enrollment())),
            _ => caught_up(&net, &owners[1], peers_keep, &depot),
        };
        if do_differ {
            give(&peer, &[net.enroll(&net.teams[0][1], Role::Subkey).enrollment()]);
        }
        let (devices, facts): ([&Device; 2], _) = ([&phone, &peer], facts_of(&net, news));
        let mut sides = sessions([devices[dialer], devices[1 - dialer]]);
        for flight in 0..40 {
            if flight == when {
                devices[told.clone()].iter().for_each(|device| _ = device.add_facts(&facts).unwrap());
            }
            let bytes = Vec::from_iter(std::iter::from_fn(|| sides[flight % 2].transmit()).flatten());
            sides[1 - flight % 2].receive(&bytes);
        }
        for (side, report) in sides.map(|side| side.finish()).into_iter().enumerate() {
            let is_reconciled =
                matches!(report.obstacle, Some(Obstacle::KeepsLess | Obstacle::PeerKeepsLess));
            // The peer may hang up before it has acknowledged a revocation that came last.
            let may_be_cut = matches!(news, News::Revocation | News::Handover);
            if !(is_reconciled
                && (may_be_cut || report.outcome == Outcome::Partial)
                && report.unsettled.is_empty())
            {
                unsettled.push(format!("{:?}: {:?}", (news, dialer, &told, when, side), report));
            }
        }
    }
    assert!(unsettled.is_empty(), "{unsettled:#?}");
}

#[test]
fn between_a_phone_and_a_whole_device() {
    [true, false].into_iter().for_each(|do_differ| assert_all_settle(&[], do_differ));
}

#[test]
fn between_two_phones() {
    [true, false].into_iter().for_each(|do_differ| assert_all_settle(&["r0"], do_differ));
}
