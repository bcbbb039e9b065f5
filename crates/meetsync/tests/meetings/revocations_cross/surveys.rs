//! The survey of a full subtree covers every trusted key, and does not take the meeting from everybody else.

use meetsync::fact::{Body, Fact, Role};
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

/// Two devices that stolen tablets have filled: with the same subkeys, and then with different junk.
fn filled(net: &Network, tablets: usize, keys: usize) -> ([Device; 2], Vec<Member>) {
    let tablets = || net.teams[..tablets].iter().map(|team| &team[4]);
    let subkeys = |tablet| (0..keys).map(move |_| net.enroll(tablet, Role::Subkey));
    let subkeys: Vec<Member> = tablets().flat_map(subkeys).collect();
    let history: Vec<Fact> = subkeys.iter().map(Member::enrollment).collect();
    let junk = |tablet| {
        let count = (Allowances::default().device_bytes as usize - 464 * keys) / 30_200;
        (0..count).map(move |_| net.sign(tablet, Body::Unknown { kind: 200, bytes: vec![0; 30_000] }))
    };
    let both = [20, 21].map(|team| {
        let facts: Vec<Fact> = history.iter().cloned().chain(tablets().flat_map(junk)).collect();
        net.device_with(&net.teams[team][4], &facts, Settings::default())
    });
    net.meet(&both[0], &both[1], 120.0);
    (both, subkeys)
}

fn assert_honest_sync_goes_on(tablets: usize) {
    let net = Network::new();
    let ([one, other], _) = filled(&net, tablets, 16_000);
    let mut failed = Vec::new();
    for (round, count) in [0, 150, 150, 600, 600].into_iter().enumerate() {
        net.clock.advance(std::time::Duration::from_secs(25 * 3600));
        let news = [net.filler_in(8..20, count), net.filler_in(8..20, count)];
        give(&one, &news[0]);
        give(&other, &news[1]);
        let has_crossed =
            || count_held(&other, &news[0]) + count_held(&one, &news[1]) == news[0].len() + news[1].len();
        net.meet(&one, &other, 3.0);
        let answers = [&one, &other].map(|device| {
            let teams = net.teams[8..20].iter();
            teams.filter(|team| device.is_allowed(&team[1].key(), &team[0].scope).is_ok()).count()
        });
        if answers != [12; 2] || !has_crossed() {
            failed.push(round);
        }
        net.meet(&one, &other, 120.0);
    }
    assert_eq!(failed, [0; 0]);
}

#[test]
fn honest_sync_goes_on_beside_one_full_tablet() {
    assert_honest_sync_goes_on(1);
}

#[test]
fn and_beside_three_full_tablets() {
    assert_honest_sync_goes_on(3);
}

/// On a link of 100 kbit/s, two docked devices must get to the end of their meeting.
#[test]
fn a_docked_meeting_is_not_given_up() {
    let net = Network::new();
    let ([one, other], _) = filled(&net, 3, 16_000);
    let meeting = net.meet_at(std::time::Duration::from_micros(80), [&one, &other], 3600.0, || false);
    meeting.assert_both(Outcome::Partial);
    let reasons = meeting.reports.map(|report| report.reason.unwrap_or_default());
    assert!(reasons.iter().all(|why| !why.contains("too long")), "after {} B: {reasons:?}", meeting.bytes);
}

#[test]
fn meetings_that_are_too_short_are_cut_and_cover_every_key_between_them() {
    both_ways(|order| {
        let net = Network::new();
        let ([carrier, taker], subkeys) = filled(&net, 1, 16_000);
        let stolen: Vec<&Member> = subkeys.iter().skip(300).step_by(500).collect();
        give(&carrier, &stolen.iter().map(|key| net.revoke(&net.teams[0][0], key)).collect::<Vec<_>>());
        let [dialer, listener] = order([&carrier, &taker]);
        for _ in 0..12 {
            net.meet(dialer, listener, 1.2).assert_both(Outcome::Cut);
        }
        assert!(stolen.iter().all(|key| is_revoked(&taker, key)));
    });
}

/// They are more than the carrier queues at once, and the last of them come after the last probe's acknowledgement.
#[test]
fn one_meeting_brings_the_revocations_of_all_the_keys() {
    both_ways(|order| {
        let net = Network::new();
        let ([carrier, taker], subkeys) = filled(&net, 1, 16_000);
        give(&carrier, &subkeys.iter().map(|key| net.revoke(&net.teams[0][4], key)).collect::<Vec<_>>());
        let [dialer, listener] = order([&carrier, &taker]);
        net.meet(dialer, listener, 300.0).assert_both(Outcome::Partial);
        assert!(subkeys.iter().all(|key| is_revoked(&taker, key)));
    });
}

/// So many `admins` have so many `keys` each, and their region is full on two devices, with different junk.
fn full_region(net: &Network, admins: usize, keys: usize) -> ([Device; 2], Vec<Member>) {
    let top = &net.coordinators[0];
    let admins: Vec<Member> = (0..admins).map(|_| net.enroll(top, Role::Admin)).collect();
    let below = |admin| (0..keys).map(move |_| net.enroll(admin, Role::Subkey));
    let subkeys: Vec<Member> = admins.iter().flat_map(below).collect();
    let history: Vec<Fact> = admins.iter().chain(&subkeys).map(Member::enrollment).collect();
    let allowances = Allowances { region_bytes: 3_000_000, ..Allowances::default() };
    let both = [20, 22].map(|team| {
        let junk = (0..100).map(|_| net.sign(top, Body::Unknown { kind: 200, bytes: vec![0; 30_000] }));
        let facts: Vec<Fact> = history.iter().cloned().chain(junk).collect();
        net.device_with(&net.teams[team][4], &facts, Settings { allowances, ..Settings::default() })
    });
    net.meet(&both[0], &both[1], 120.0).assert_both(Outcome::Partial);
    (both, subkeys)
}

/// The program exits with success after a partial meeting, and the daemon does not dial again.
#[test]
fn a_meeting_that_is_cut_before_it_has_asked_about_every_key_is_not_partial() {
    both_ways(|order| {
        let net = Network::new();
        let ([carrier, taker], subkeys) = full_region(&net, 40, 30);
        let stolen: Vec<&Member> = subkeys.iter().step_by(30).collect();
        give(&carrier, &stolen.iter().map(|key| net.revoke(&net.coordinators[0], key)).collect::<Vec<_>>());
        let [dialer, listener] = order([&carrier, &taker]);
        for tenths in 1.. {
            let reports = net.meet(dialer, listener, f64::from(tenths) / 10.0).reports;
            if reports[usize::from(listener.key() == taker.key())].outcome == Outcome::Partial {
                let left = stolen.iter().filter(|key| !is_revoked(&taker, key)).count();
                return assert_eq!(left, 0, "after {tenths} tenths of a second");
            }
        }
    });
}

#[test]
fn nor_is_one_that_is_cut_between_the_acknowledgement_of_a_probe_and_its_answers() {
    both_ways(|order| {
        let net = Network::new();
        let ([carrier, taker], stolen) = full_region(&net, 10, 10);
        give(&carrier, &stolen.iter().map(|key| net.revoke(&net.coordinators[0], key)).collect::<Vec<_>>());
        let pair = order([&carrier, &taker]);
        let (mut ends, own) = (sessions(pair), usize::from(pair[1].key() == taker.key()));
        for from in [0, 1].repeat(100) {
            while let Some(bytes) = ends[from].transmit() {
                for piece in bytes.chunks(16) {
                    ends[1 - from].receive(piece);
                    if ends[own].report().outcome == Outcome::Partial {
                        assert_eq!(stolen.iter().filter(|key| !is_revoked(&taker, key)).count(), 0);
                    }
                }
            }
        }
        assert_eq!(ends.map(|end| end.finish().outcome), [Outcome::Partial; 2]);
    });
}

/// The first probes take over a second here, and ask about the same keys each time.
#[test]
fn meetings_that_end_before_the_first_probes_do_cover_every_key_between_them() {
    both_ways(|order| {
        let net = Network::new();
        let ([carrier, taker], subkeys) = full_region(&net, 150, 30);
        let stolen: Vec<&Member> = subkeys.iter().step_by(30).collect();
        give(&carrier, &stolen.iter().map(|key| net.revoke(&net.coordinators[0], key)).collect::<Vec<_>>());
        let [dialer, listener] = order([&carrier, &taker]);
        for _ in 0..12 {
            net.meet(dialer, listener, 1.0).assert_both(Outcome::Cut);
        }
        assert_eq!(stolen.iter().filter(|key| !is_revoked(&taker, key)).count(), 0);
    });
}

/// A phone that holds little of a full tablet's subtree is docked to a depot that holds so many `keys` there.
fn assert_survey_ends_at_10_kbit(keys: usize) {
    let net = Network::new();
    let tablet = &net.teams[0][4];
    let subkeys: Vec<Member> = (0..keys).map(|_| net.enroll(tablet, Role::Subkey)).collect();
    let history: Vec<Fact> = subkeys.iter().map(Member::enrollment).collect();
    let [depot, phone] = [(20, &history[20..]), (21, &history[..20])].map(|(team, facts)| {
        let allowances = Allowances { device_bytes: 100 * facts.len() as u64, ..Allowances::default() };
        net.device_with(&net.teams[team][4], facts, Settings { allowances, ..Settings::default() })
    });
    let meeting = net.meet_at(std::time::Duration::from_micros(800), [&phone, &depot], 3600.0, || false);
    let reasons = meeting.reports.map(|report| report.reason.unwrap_or_default());
    assert!(reasons.iter().all(|why| why.contains("allowance")), "after {} B: {reasons:?}", meeting.bytes);
}

#[test]
#[should_panic(expected = "nothing moved for too long")] // Known issue: bug 4372.
fn a_survey_of_many_more_keys_than_the_peer_holds_is_not_given_up() {
    assert_survey_ends_at_10_kbit(16_000);
}

#[test]
fn control_a_short_survey_is_not_given_up() {
    assert_survey_ends_at_10_kbit(1000);
}
