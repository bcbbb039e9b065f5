//! Histories that mislead the guess at what a peer lacks. Wherever the link is cut, a wrong guess may cost only time.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::{Outcome, Settings};
use meetsync_testkit::link::{both_ways, meet, meet_through};
use meetsync_testkit::network::{give, is_revoked, settings};
use meetsync_testkit::{Member, Network};

/// Lost devices of the first twelve teams in turn, with the root's revocation of each.
struct Losses {
    net: Network,
    keys: Vec<Member>,
    revocations: Vec<Fact>,
}

impl Losses {
    fn new() -> Self {
        let net = Network::new();
        let keys =
            Vec::from_iter((0..240).map(|number| net.enroll(&net.teams[number % 12][0], Role::Device)));
        let revocations = keys.iter().map(|key| net.revoke(&net.root, key)).collect();
        Self { net, keys, revocations }
    }

    fn device(&self, member: &Member, arrivals: &[Fact], long_first_flight: bool) -> meetsync::Device {
        let enrollments = Vec::from_iter(self.keys.iter().map(Member::enrollment));
        let device = self.net.device_with(member, &enrollments, Settings { long_first_flight, ..settings() });
        arrivals.chunks(7).for_each(|facts| give(&device, facts));
        device
    }

    /// What the carrier and the gate have received, in order.
    fn histories(&self) -> Vec<[Vec<Fact>; 2]> {
        let (all, net) = (&self.revocations, &self.net);
        let admins = [0, 1].map(|team| net.revoke(&net.root, &net.teams[team][0]));
        vec![
            // The gate lacks the oldest, and has all the latest.
            [all[..160].to_vec(), all[100..160].to_vec()],
            // It lacks the latest, but for a few, and some old ones in their place.
            [all[..160].to_vec(), [&all[5..60], &all[155..160]].concat()],
            // The counts are equal.
            [all[..160].to_vec(), [&all[..80], &all[160..]].concat()],
            // Revoked admins cut off markers, of which the gate has had some.
            [[&all[..100], &admins, &all[100..160]].concat(), all[..50].to_vec()],
            // Each side has revoked another admin.
            [[&all[..160], &admins[..1]].concat(), [&all[..60], &admins[1..]].concat()],
        ]
    }
}

/// The gate has met nobody else, so each yes rests on this carrier's word.
#[test]
fn no_yes_for_a_key_that_the_carrier_has_revoked_rests_on_that_meeting() {
    let losses = Losses::new();
    let net = &losses.net;
    for ([at_carrier, at_gate], is_long) in itertools::iproduct!(losses.histories(), [false, true]) {
        both_ways(|order| {
            let carrier = losses.device(&net.teams[20][4], &at_carrier, is_long);
            let gate = losses.device(&net.teams[21][4], &at_gate, is_long);
            let stolen = Vec::from_iter(losses.keys.iter().filter(|key| is_revoked(&carrier, key)));
            let check = || {
                assert!(!stolen.iter().any(|key| gate.is_trusted(&key.key()).is_ok_and(|yes| yes)));
                false
            };
            net.meet_at(Duration::from_micros(32), order([&carrier, &gate]), 60.0, check)
                .assert_both(Outcome::Complete);
            assert!(losses.keys.iter().all(|key| is_revoked(&carrier, key) == is_revoked(&gate, key)));
        });
    }
}

/// A comparison that was made ahead is outdated by then.
#[test]
fn a_revocation_that_arrives_after_any_flight_of_the_opening_crosses_too() {
    let losses = Losses::new();
    let (net, all) = (&losses.net, &losses.revocations);
    for (after, is_long) in itertools::iproduct!(0..6, [false, true]) {
        both_ways(|order| {
            let carrier = losses.device(&net.teams[20][4], &all[..100], is_long);
            let gate = losses.device(&net.teams[21][4], &all[..20], is_long);
            let mut flights = 0..;
            let [dialer, listener] = order([&carrier, &gate]);
            meet_through(dialer, listener, |receiver, bytes| {
                receiver.receive(bytes);
                if flights.next() == Some(after) {
                    give(&carrier, &all[100..103]);
                }
            });
            assert!(losses.keys[..103].iter().all(|key| is_revoked(&gate, key)), "{after}");
            assert!(meet(&carrier, &gate).iter().all(|report| report.facts_received == 0));
        });
    }
}
