//! Revocations that touch more than one place.

use meetsync::fact::{Fact, Role};
use meetsync::{Allowances, Outcome, Settings};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, settings};

/// Nothing calls `maintain` while these devices meet, and an app need not either.
#[test]
fn a_meeting_marks_the_slots_of_a_key_with_dozens_of_sponsors_itself() {
    both_ways(|order| {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let decoy = net.enroll(thief, Role::Device);
        let slot =
            |_| net.enroll_again(&net.enroll(thief, Role::Admin), &decoy, Role::Device).chain.split_off(2);
        let (holder, taker) =
            net.pair(&(0..30).flat_map(slot).chain([decoy.enrollment()]).collect::<Vec<_>>());
        give(&holder, &[net.revoke(thief, &decoy)]);
        let [dialer, listener] = order([&holder, &taker]);
        net.meet(dialer, listener, 3.0).assert_both(Outcome::Complete);
    });
}

#[test]
fn a_declined_revocation_whose_author_is_unknown_does_not_end_the_meeting() {
    both_ways(|order| {
        let net = Network::new();
        let thief = &net.teams[0][0];
        let revoked_by_a_puppet = |_| {
            let puppet = net.enroll(thief, Role::Admin);
            let device = net.enroll(&puppet, Role::Device);
            [puppet.enrollment(), device.enrollment(), net.revoke(&puppet, &device)]
        };
        let (junk, honest): (Vec<Fact>, _) =
            ((0..200).flat_map(revoked_by_a_puppet).collect(), net.filler_in(1..24, 50));
        let allowances = Allowances { team_bytes: 30_000, ..Allowances::default() };
        let taker = net.device_with(&net.teams[21][4], &[], Settings { allowances, ..settings() });
        let holder = net.device(&net.teams[20][4], &[&junk[..], &honest].concat());
        let [dialer, listener] = order([&holder, &taker]);
        net.meet(dialer, listener, 30.0).assert_both(Outcome::Partial);
        assert!(count_held(&taker, &junk) < junk.len() && count_held(&taker, &honest) == honest.len());
    });
}
