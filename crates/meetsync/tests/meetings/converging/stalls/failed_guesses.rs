//! No thief acts. Rosters are packed against an enrollment that the receiver lacks, so each first attempt could fail.

use meetsync::fact::{Fact, Role};
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::network::{count_held, give, settings};
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, Network};

use super::links::{POOR, WEAK, progress};

/// Of as many teams. Each lists 40 keys: those that everybody knows, and `last`.
fn rosters_with(net: &Network, last: &[Member]) -> Vec<Fact> {
    let members: Vec<_> = net.teams.iter().flatten().take(40 - last.len()).chain(last).collect();
    let signer = &net.coordinators[0];
    (0..300).map(|team| signer.roster(&format!("{}/n{team}", signer.scope), 1, &members)).collect()
}

#[test]
fn rosters_that_list_a_cut_off_key_cross_in_short_meetings() {
    let net = Network::new();
    let (carrier, taker) = net.pair(&[]);
    let cut_off = net.enroll(&net.teams[23][0], Role::Device);
    let news = rosters_with(&net, std::slice::from_ref(&cut_off));
    give(&carrier, &[&[cut_off.enrollment()], &news[..]].concat());
    [&carrier, &taker].into_iter().for_each(|device| give(device, &[net.depose(23)]));
    let held = progress(&net, [&carrier, &taker], &news, (POOR, 3.0), 14);
    assert_eq!(held.last(), Some(&news.len()), "{held:?}");
}

/// A carrier and a taker. The keys' enrollments lie in a subtree that is full at the taker, and so is left out.
fn with_declined_keys(net: &Network, count: usize) -> ([Device; 2], Vec<Member>) {
    let tablet = &net.teams[23][1];
    let allowances = Allowances { device_bytes: 2000, ..Allowances::default() };
    let taker = net.device_with(&net.teams[21][4], &[], Settings { allowances, ..settings() });
    let subkeys: Vec<_> = (0..5000).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    let enrollments: Vec<_> = subkeys.iter().map(Member::enrollment).collect();
    let carrier = net.device(&net.teams[20][4], &enrollments);
    net.meet(&carrier, &taker, 30.0);
    let declined = subkeys[2500..].iter().filter(|subkey| count_held(&taker, &[subkey.enrollment()]) == 0);
    let declined = declined.take(count).cloned().collect();
    ([carrier, taker], declined)
}

/// One such key is spelt at once. Six are too many for that.
#[test]
fn a_second_attempt_does_not_wait_for_all_first_ones() {
    for count in [1, 6] {
        let net = Network::new();
        let ([carrier, taker], declined) = with_declined_keys(&net, count);
        let news = rosters_with(&net, &declined);
        give(&carrier, &news);
        let held = progress(&net, [&carrier, &taker], &news, (WEAK, 2.0), 3);
        assert!(held[0] > 0 && held.is_sorted_by(|before, after| before < after), "{held:?}");
    }
}

/// How many of 300 short rosters have crossed after each meeting, beside three huge ones of their signer's, each of which
/// lists so many `declined` keys. Then how many of those three have.
fn beside_huge_retries(declined: usize, link: (Speed, f64), meetings: usize) -> (Vec<usize>, usize) {
    let net = Network::new();
    let ([carrier, taker], declined) = with_declined_keys(&net, declined);
    let signer = &net.coordinators[0];
    let crowd: Vec<_> = (0..780).map(|_| net.enroll(signer, Role::Device)).collect();
    let enrollments: Vec<_> = crowd.iter().map(Member::enrollment).collect();
    [&carrier, &taker].into_iter().for_each(|device| give(device, &enrollments));
    let members: Vec<_> = crowd[declined.len() - 1..].iter().chain(&declined).collect();
    let huge = ["a", "b", "c"].map(|team| signer.roster(&format!("{}/{team}", signer.scope), 1, &members));
    let news = rosters_with(&net, &crowd[..1]);
    give(&carrier, &[&huge[..], &news].concat());
    (progress(&net, [&carrier, &taker], &news, link, meetings), count_held(&taker, &huge))
}

#[test]
fn but_a_huge_one_does_not_go_ahead_of_its_signers_short_facts() {
    for declined in [1, 780] {
        let (held, _) = beside_huge_retries(declined, (WEAK, 1.5), 130);
        assert!(held[held.len().min(25) - 1] > 150 && held.last() == Some(&300), "{held:?}");
    }
}

#[test]
fn nor_does_it_keep_the_last_of_them_back_on_the_poor_link() {
    let (held, huge) = beside_huge_retries(1, (POOR, 3.0), 130);
    assert!(held.last() == Some(&300), "some short rosters never cross: {held:?}");
    assert_eq!(huge, 3);
}

#[test]
#[should_panic(expected = "some short rosters never cross")] // Known issue: bug 522.
fn not_even_if_most_of_its_members_are_declined() {
    let (held, _) = beside_huge_retries(780, (POOR, 3.0), 130);
    assert!(held.last() == Some(&300), "some short rosters never cross: {held:?}");
}

#[test]
fn a_member_whose_first_sponsor_is_revoked_is_not_spelt_out() {
    let net = Network::new();
    let (old, new) = (&net.teams[23][0], &net.teams[0][0]);
    let crowd: Vec<_> = (0..800).map(|_| net.enroll(old, Role::Device)).collect();
    let moved: Vec<_> = crowd.iter().map(|member| net.enroll_again(new, member, Role::Device)).collect();
    let history: Vec<_> =
        crowd.iter().chain(&moved).map(Member::enrollment).chain([net.depose(23)]).collect();
    let (carrier, taker) = net.pair(&history);
    let news = [net.roster(new, 1, &moved)];
    give(&carrier, &news);
    assert_eq!(progress(&net, [&carrier, &taker], &news, (POOR, 3.0), 1), [1]);
}

/// The taker holds them all, from before their subtree was full.
#[test]
fn nor_are_many_members_in_a_full_subtree() {
    let net = Network::new();
    let tablet = &net.teams[23][1];
    let crowd: Vec<_> = (0..800).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    let enrollments: Vec<_> = crowd.iter().map(Member::enrollment).collect();
    let allowances = Allowances { device_bytes: 400_000, ..Allowances::default() };
    let taker = net.device_with(&net.teams[21][4], &enrollments, Settings { allowances, ..settings() });
    let carrier = net.device(&net.teams[20][4], &[enrollments, tablet.subkeys(2000)].concat());
    net.meet(&carrier, &taker, 30.0).assert_both(Outcome::Partial);
    let signer = &net.coordinators[0];
    let news = [signer.roster(&format!("{}/a", signer.scope), 1, &Vec::from_iter(&crowd))];
    give(&carrier, &news);
    assert_eq!(progress(&net, [&carrier, &taker], &news, (POOR, 3.0), 4).last(), Some(&1));
}
