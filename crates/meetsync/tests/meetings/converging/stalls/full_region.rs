//! A full subtree is only probed, and the probes go through it in the same order in every meeting. They stop after
//! 2,048 keys, so the later teams of a full region are never asked about.

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{Message, Packed};
use meetsync::{Device, Outcome, Settings, Side};
use meetsync_testkit::link::{channel, meet};
use meetsync_testkit::network::{give, is_revoked, maintain};
use meetsync_testkit::{Member, Network};

use super::links::{grow, junk};

const MEETINGS: usize = 30;

/// More than fits the default allowance of a region, with no room left for an enrollment.
fn ballast(by: &Member, first: u32) -> Vec<Fact> {
    let large = (first..first + 8000).map(|serial| junk(by, serial, 32_000));
    large.chain((first..first + 200).map(|serial| junk(by, serial, 100))).collect()
}

/// `thief` calls `device` and sends it a fact. If that does not fit, the device knows the subtree to be full.
fn hand_over(thief: &Member, fact: &Fact, device: &Device) {
    let (mut channel, mut session) =
        (channel(thief, [7; 32], Side::Dialer, [8; 32]), device.meet(Side::Listener).unwrap());
    let packed = postcard::to_stdvec(&Packed::Raw(fact.bytes().to_vec().into())).unwrap();
    for flight in [None, Some(Message::Facts(packed.into()))] {
        session.receive(&channel.write(flight.into_iter()).unwrap());
        while let Some(bytes) = session.transmit() {
            channel.read(&bytes, &mut Vec::new()).unwrap();
        }
    }
    session.finish();
}

/// A stolen coordinator has filled its region on two devices, with different junk. A tablet of one of its 100 teams is
/// then revoked, and the thief revokes 300 puppets of its own after that. Every meeting has all the time that it needs.
#[track_caller]
fn assert_the_revocation_crosses(team: usize) {
    let net = Network::new();
    let (mut history, teams) = grow(&net, 100);
    // An admin is a device too, and has a few subkeys of its own.
    history.extend(teams.iter().flat_map(|team| team[0].subkeys(10)));
    let [carrier, taker] =
        [20, 22].map(|team| net.device_with(&net.teams[team][4], &history, Settings::default()));
    let (thief, stolen) = (&net.coordinators[0], &teams[team][9]);
    let puppets: Vec<_> = (0..300).map(|_| net.enroll(thief, Role::Device)).collect();
    give(&carrier, &puppets.iter().map(Member::enrollment).collect::<Vec<_>>());
    give(&carrier, &ballast(thief, 0));
    give(&taker, &ballast(thief, 10_000));
    [&carrier, &taker].into_iter().for_each(|device| hand_over(thief, &junk(thief, 20_000, 1000), device));

    give(&carrier, &[net.revoke(&teams[team][0], stolen)]);
    give(&carrier, &puppets.iter().map(|puppet| net.revoke(thief, puppet)).collect::<Vec<_>>());
    for number in 0..MEETINGS {
        let reports = if number % 2 == 0 { meet(&carrier, &taker) } else { meet(&taker, &carrier) };
        assert!(reports.iter().all(|report| report.outcome == Outcome::Partial), "{reports:?}");
        [&carrier, &taker].into_iter().for_each(maintain);
        if is_revoked(&taker, stolen) {
            return;
        }
    }
    let [_, report] = meet(&net.device(stolen, &history), &taker);
    panic!(
        "not revoked after {MEETINGS} meetings that ran to their end; the stolen tablet then got {report:?}"
    );
}

#[test]
fn a_revocation_in_an_early_team_of_a_full_region_crosses() {
    assert_the_revocation_crosses(10);
}

#[test]
fn a_revocation_in_a_late_team_of_a_full_region_crosses() {
    assert_the_revocation_crosses(85);
}
