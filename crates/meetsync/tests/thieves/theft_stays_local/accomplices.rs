//! Two stolen keys, of which one spends the other's allowance. An independent attack found these.

use std::ops::RangeInclusive;

use meetsync::fact::{Fact, Guardians, Role};
use meetsync::{Allowances, Device, Outcome, Settings};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, held, is_revoked, settings};
use meetsync_testkit::{Member, Network};

const SMALL: Allowances = Allowances { device_bytes: 60_000, team_bytes: 200_000, region_bytes: 900_000 };

fn victim(net: &Network, history: &[Fact]) -> Device {
    net.device_with(&net.teams[21][4], history, Settings { allowances: SMALL, ..settings() })
}

/// The admin of team 0 is known to be revoked. A tablet of team 1 tries to make the junk below it travel.
fn assert_bounded_and_harmless(
    junk: fn(&Network, &Member, &Member) -> Vec<Fact>,
    expected: RangeInclusive<u64>,
) {
    let net = Network::new();
    let (revoked, tablet) = (&net.teams[0][0], &net.teams[1][4]);
    let history = [net.revoke(&net.coordinators[0], revoked), net.roster(&net.coordinators[0], 1, &[])];
    let (holder, victim) = (net.device(&net.teams[20][4], &history), victim(&net, &history));
    let junk = junk(&net, revoked, tablet);
    give(&holder, &junk);
    for _ in 0..2 {
        net.meet(&holder, &victim, 60.0);
    }
    let held = held(&victim);
    let taken = junk.iter().filter(|fact| held.contains(&fact.id())).map(|fact| fact.bytes().len() as u64);
    let taken: u64 = taken.sum();
    assert!(expected.contains(&taken), "{taken} bytes were taken");
    assert!(victim.status().unwrap().allowances.iter().all(|warning| warning.key == tablet.key()));
    assert!(victim.is_trusted(&net.teams[1][5].key()).unwrap());
    assert!(victim.roster(&net.coordinators[0].scope).unwrap().is_some());
}

#[test]
fn a_revocation_takes_no_cut_off_enrollment_along() {
    let junk = |net: &Network, revoked: &Member, tablet: &Member| {
        let guarded = || {
            let guardians = Guardians::new([tablet.key()], 1);
            let puppet =
                net.enroll_key(revoked, net.new_key(), Role::Device, revoked.scope.clone(), guardians);
            [puppet.enrollment(), net.revoke(tablet, &puppet)]
        };
        std::iter::repeat_with(guarded).take(3000).flatten().collect()
    };
    // The tablet's room for unattached revocations, of 271 bytes each, and not one enrollment.
    assert_bounded_and_harmless(junk, 256 * 271..=256 * 271);
}

#[test]
fn revocations_from_below_a_revoked_key_stay_within_the_allowance_that_paid_for_them() {
    let junk = |net: &Network, revoked: &Member, tablet: &Member| {
        let mut facts = Vec::new();
        for _ in 0..600 {
            let (subkey, mut sponsor) = (net.enroll(tablet, Role::Subkey), revoked.clone());
            facts.push(subkey.enrollment());
            for _ in 0..5 {
                let guardians = Guardians::new(net.teams[2].iter().map(Member::key), 1);
                sponsor =
                    net.enroll_key(&sponsor, net.new_key(), Role::Admin, sponsor.scope.clone(), guardians);
                facts.push(sponsor.enrollment());
            }
            let again = net.enroll_again(&sponsor, &subkey, Role::Device);
            facts.extend([again.enrollment(), net.revoke(&sponsor, &again)]);
        }
        facts
    };

    assert_bounded_and_harmless(junk, SMALL.device_bytes / 2..=SMALL.device_bytes);
}

#[test]
fn a_revocation_that_names_a_full_subtree_still_ends_a_key_that_is_trusted_elsewhere() {
    for is_also_deposed in [false, true] {
        both_ways(|order| {
            let net = Network::new();
            let (admin, tablet) = (&net.teams[0][0], &net.teams[1][4]);
            let (carrier, victim) = (net.device(&net.teams[20][4], &[]), victim(&net, &[]));
            give(&victim, &tablet.subkeys(600));
            // W1. The admin first revokes many keys of its own in the same way.
            for _ in 0..140 {
                let puppet = net.enroll(admin, Role::Device);
                let decoy = net.enroll_again(tablet, &puppet, Role::Subkey);
                give(&carrier, &[puppet.enrollment(), decoy.enrollment(), net.revoke(tablet, &decoy)]);
            }
            net.meet(&carrier, &victim, 30.0);
            let decoy = net.enroll_again(tablet, admin, Role::Subkey);
            give(&carrier, &[decoy.enrollment(), net.revoke(tablet, &decoy)]);
            give(&carrier, &Vec::from_iter(is_also_deposed.then(|| net.depose(0))));
            let [dialer, listener] = order([&carrier, &victim]);
            let meeting = net.meet_until(dialer, listener, 3.0, || is_revoked(&victim, admin));
            assert!(meeting.reached.is_some_and(|round_trips| round_trips <= 7.0), "{:?}", meeting.reached);
        });
    }
}

/// The carrier has only the enrollments that the victim declines, and the victim only the others.
#[test]
fn a_revocation_is_taken_although_the_enrollment_that_it_came_with_is_declined() {
    both_ways(|order| {
        let net = Network::new();
        let (sponsor, tablet) = (&net.teams[0][4], &net.teams[1][4]);
        let (carrier, victim) = (net.device(&net.teams[20][4], &[]), victim(&net, &[]));
        give(&victim, &tablet.subkeys(600));

        let keys: Vec<Member> = (0..70).map(|_| net.enroll(sponsor, Role::Subkey)).collect();
        for key in &keys {
            let decoy = net.enroll_again(tablet, key, Role::Subkey);
            give(&carrier, &[decoy.enrollment(), net.revoke(tablet, &decoy)]);
            give(&victim, &[key.enrollment()]);
        }
        let [dialer, listener] = order([&carrier, &victim]);
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Partial);
        let answers: Vec<_> = keys.iter().map(|key| victim.is_trusted(&key.key()).ok()).collect();
        assert!(answers.iter().all(|answer| *answer == Some(false)), "{answers:?}");
        assert!(victim.is_trusted(&sponsor.key()).unwrap());
    });
}
