//! No thief acts. Rosters are packed against an enrollment that the receiver lacks, so each first attempt fails.

use meetsync::fact::{Fact, Role};
use meetsync::{Allowances, Settings};
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::{Member, Network};

use super::links::{POOR, WEAK, progress};

/// Of as many teams. Each lists 39 keys that everybody knows, and `last`.
fn rosters_with(net: &Network, last: &Member) -> Vec<Fact> {
    let members: Vec<_> = net.teams.iter().flatten().take(39).chain([last]).collect();
    let signer = &net.coordinators[0];
    (0..300).map(|team| signer.roster(&format!("{}/n{team}", signer.scope), 1, &members)).collect()
}

#[test]
fn rosters_that_list_a_cut_off_key_cross_in_short_meetings() {
    let net = Network::new();
    let (carrier, taker) = net.pair(&[]);
    let cut_off = net.enroll(&net.teams[23][0], Role::Device);
    let news = rosters_with(&net, &cut_off);
    give(&carrier, &[&[cut_off.enrollment()], &news[..]].concat());
    [&carrier, &taker].into_iter().for_each(|device| give(device, &[net.depose(23)]));
    let held = progress(&net, [&carrier, &taker], &news, (POOR, 3.0), 14);
    assert_eq!(held.last(), Some(&news.len()), "{held:?}");
}

/// The enrollment lies in a subtree that is full at the taker, and so is left out.
#[test]
fn a_second_attempt_does_not_wait_for_all_first_ones() {
    let net = Network::new();
    let tablet = &net.teams[23][1];
    let allowances = Allowances { device_bytes: 2000, ..Allowances::default() };
    let taker = net.device_with(&net.teams[21][4], &[], Settings { allowances, ..settings() });
    let subkeys: Vec<_> = (0..5000).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    let enrollments: Vec<_> = subkeys.iter().map(Member::enrollment).collect();
    let carrier = net.device(&net.teams[20][4], &enrollments);
    net.meet(&carrier, &taker, 30.0);
    let declined =
        subkeys[2500..].iter().find(|subkey| count_held(&taker, &[subkey.enrollment()]) == 0).unwrap();
    let news = rosters_with(&net, declined);
    give(&carrier, &news);
    let held = progress(&net, [&carrier, &taker], &news, (WEAK, 2.0), 3);
    assert!(held[0] > 0 && held.is_sorted_by(|before, after| before < after), "{held:?}");
}
