//! A carrier's first message covers the revocations that it has signed itself, wherever the link breaks after that.

use std::time::Duration;

use meetsync::fact::{Fact, Role};
use meetsync::meeting::wire::{List, Message, ShortDigest};
use meetsync::{Device, Outcome, Side};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::cut_short_accounts::{SLOW, gate_with, revoked};
use crate::by_hand::{Call, tell};
use crate::support::{assert_no_yes, complete, device, says_yes};

/// Enough for an echo, and a frame with eight digests.
pub const FIRST_BYTES: usize = 300;

/// A meeting in which only so many of the carrier's `bytes` cross, once it knows that the gate is no recording.
pub fn cut_after(bytes: usize, carrier: &Device, side: Side, gate: &Device) {
    cut_with_news(bytes, carrier, side, gate, &[]);
}

/// The gate gets the `news` from elsewhere, too late to pass it on.
fn cut_with_news(bytes: usize, carrier: &Device, side: Side, gate: &Device, news: &[Fact]) {
    let is_dialer = side == Side::Dialer;
    let mut ends = sessions(if is_dialer { [carrier, gate] } else { [gate, carrier] });
    let flights = if is_dialer { 3 } else { 4 };
    for flight in 1..=flights {
        let mut said = Vec::from_iter(std::iter::from_fn(|| ends[(flight + 1) % 2].transmit()).flatten());
        said.truncate(if flight == flights { bytes } else { usize::MAX });
        ends[flight % 2].receive(&said);
    }
    news.chunks(1).for_each(|fact| give(gate, fact));
    ends.into_iter().for_each(|end| assert_eq!(end.finish().outcome, Outcome::Cut));
}

fn false_digest(sponsor: &Member, are_subkeys: bool) -> Message {
    let children = (*sponsor.key().0.first_chunk().unwrap(), are_subkeys);
    Message::OwnRevocations(List(vec![ShortDigest { children, fingerprint: Some([7; 8]) }]))
}

#[test]
fn no_key_that_the_carrier_has_revoked_gets_a_yes_and_no_other_sponsors_key_is_refused() {
    let net = Network::new();
    let [admin, tablet, ..] = &net.teams[0][..] else { unreachable!() };
    for (sponsor, carrier, role, count) in [
        (admin, admin, Role::Device, 40),
        (admin, &net.coordinators[0], Role::Device, 200),
        (tablet, tablet, Role::Subkey, 100),
        (tablet, &net.root, Role::Subkey, 3),
    ] {
        let (stolen, enrollments, revocations) = revoked(&net, [sponsor, carrier], role, count);
        for side in [Side::Dialer, Side::Listener] {
            let gate = gate_with(&net, &enrollments);
            cut_after(
                FIRST_BYTES,
                &device(&net, carrier, &[&enrollments[..], &revocations].concat()),
                side,
                &gate,
            );
            assert!(stolen.iter().any(|key| !is_revoked(&gate, key)));
            stolen.iter().for_each(|key| assert_no_yes(&gate, key));
            assert!(
                says_yes(&gate, sponsor) && net.teams[1..].iter().flatten().all(|it| says_yes(&gate, it))
            );
        }
    }
}

#[test]
fn a_gate_that_holds_them_all_refuses_nothing_wherever_the_link_breaks() {
    let net = Network::new();
    let [admin, thief] = [0, 4].map(|team| &net.teams[team][0]);
    let (stolen, enrollments, revocations) = revoked(&net, [admin, &net.root], Role::Device, 300);
    let (_, puppets, flood) = revoked(&net, [thief, thief], Role::Device, 600);
    let carrier = device(&net, &net.root, &[&enrollments[..], &revocations, &puppets, &flood].concat());
    // Another signer's revocations of the same keys will do.
    let held = Vec::from_iter(stolen.iter().map(|key| net.revoke(admin, key)).chain(enrollments));
    for (bytes, side) in [(FIRST_BYTES, Side::Dialer), (FIRST_BYTES, Side::Listener), (9000, Side::Dialer)] {
        let gate = gate_with(&net, &held);
        cut_after(bytes, &carrier, side, &gate);
        assert!(net.teams[..4].iter().flatten().all(|member| says_yes(&gate, member)));
    }
}

#[test]
fn a_thiefs_sponsors_take_no_place_from_those_under_which_the_carrier_has_revoked() {
    let net = Network::new();
    let (thief, mut known, mut news, mut stolen) =
        (net.admin(&net.root, "far"), Vec::new(), Vec::new(), Vec::new());
    known.push(thief.enrollment());
    for _ in 0..600 {
        let puppet = net.enroll(&thief, Role::Admin);
        let (_, enrollments, revocations) = revoked(&net, [&puppet, &puppet], Role::Device, 1);
        news.extend([vec![puppet.enrollment()], enrollments, revocations].concat());
    }
    for team in &net.teams[..20] {
        let deputy = net.enroll(&team[0], Role::Admin);
        let group = revoked(&net, [&deputy, &net.root], Role::Device, 40);
        known.extend([vec![deputy.enrollment()], group.1].concat());
        news.extend(group.2);
        stolen.extend(group.0);
    }
    both_ways(|order| {
        let (carrier, gate) =
            (device(&net, &net.root, &[&known[..], &news].concat()), gate_with(&net, &known));
        net.meet_at(SLOW, order([&carrier, &gate]), 3.0, || false);
        assert!(stolen.iter().filter(|key| !is_revoked(&gate, key)).count() > 500);
        stolen.iter().for_each(|key| assert_no_yes(&gate, key));
        assert!(net.teams.iter().flatten().all(|member| says_yes(&gate, member)));
    });
}

#[test]
fn a_false_digest_counts_only_after_the_cut_and_only_for_keys_that_its_sender_could_revoke() {
    let net = Network::new();
    let (own, other) = (&net.teams[0], &net.teams[3]);
    let subkey = net.enroll(&own[1], Role::Subkey);
    let gate = gate_with(&net, &[subkey.enrollment()]);
    let harmless = [&other[0], &net.root, &net.coordinators[0]].map(|it| false_digest(it, false));
    tell(&own[0], &gate, vec![harmless.into()]);
    tell(&own[2], &gate, vec![vec![false_digest(&own[1], true)]]);

    let mut call = Call::new(&own[0], Side::Listener, &gate);
    call.say([false_digest(&own[1], true)]).listen();
    assert!(says_yes(&gate, &subkey));
    call.session.finish();
    assert_no_yes(&gate, &subkey);
    assert!(net.teams.iter().flatten().all(|member| says_yes(&gate, member)));

    net.clock.advance(Duration::from_secs(1));
    complete(&device(&net, &net.teams[22][4], &[]), &gate);
    assert!(says_yes(&gate, &subkey));
}

/// Whether a gate still gives every yes after a cut meeting with the root. Of her own revoked keys, both know of some, the
/// gate is `behind` by some, and it is ahead by 60.
fn answers_after_a_cut(shared: usize, behind: usize, side: Side) -> bool {
    let net = Network::new();
    let [both, lacked, ahead] =
        [shared, behind, 60].map(|count| revoked(&net, [&net.root; 2], Role::Device, count));
    let others = revoked(&net, [&net.teams[0][0]; 2], Role::Device, 200);
    let known = [both.1, both.2, lacked.1, ahead.1, others.1].concat();
    let (root, gate) = (device(&net, &net.root, &[&known[..], &lacked.2].concat()), gate_with(&net, &known));
    give(&gate, &others.2);
    cut_with_news(FIRST_BYTES, &root, side, &gate, &ahead.2);
    assert!(behind == 0 || lacked.0.iter().any(|key| !is_revoked(&gate, key)));
    lacked.0.iter().for_each(|key| assert_no_yes(&gate, key));
    net.teams.iter().flatten().all(|member| says_yes(&gate, member))
}

#[test]
fn a_gate_that_is_only_ahead_of_a_root_refuses_nothing_and_one_that_is_also_behind_gives_no_wrong_yes() {
    for side in [Side::Dialer, Side::Listener] {
        assert!(answers_after_a_cut(20, 0, side));
        answers_after_a_cut(20, 50, side);
    }
}

#[test]
fn nor_does_one_that_is_ahead_of_a_root_with_hundreds_of_revoked_keys() {
    let answers = |side| answers_after_a_cut(300, 0, side);
    assert!(answers(Side::Dialer) && answers(Side::Listener), "it lacks nothing");
}

/// Where a stolen key's revocation of itself has come: ahead of 30 others that both hold, behind those, or not at all.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Came {
    First,
    Last,
    Never,
}

/// Whether a gate still gives every other yes after a cut meeting with the root, who has enrolled the thief. The gate is
/// also ahead by 60 of her keys.
fn answers_beside_a_thief([at_root, at_gate]: [Came; 2], is_known: bool, side: Side) -> bool {
    let net = Network::new();
    let thief = net.enroll(&net.root, Role::Device);
    let [both, ahead] = [30, 60].map(|count| revoked(&net, [&net.root; 2], Role::Device, count));
    // These fill the announcement, so that the thief's revocation waits for its turn.
    let others = revoked(&net, [&net.root; 2], Role::Device, 12);
    let backlog = revoked(&net, [&net.teams[0][0]; 2], Role::Device, 200);
    let facts = |came, is_known: bool| {
        let own = |place| Vec::from_iter((came == place).then(|| net.revoke(&thief, &thief)));
        let enrolled = Vec::from_iter(is_known.then(|| thief.enrollment()));
        let known = [&enrolled[..], &both.1, &ahead.1, &others.1, &backlog.1].concat();
        [known, own(Came::First), both.2.clone(), own(Came::Last), others.2.clone()]
    };
    let (root, gate) = (device(&net, &net.root, &[]), gate_with(&net, &facts(at_gate, is_known)[0]));
    facts(at_root, true).iter().for_each(|some| give(&root, some));
    let [_, news @ ..] = facts(at_gate, is_known);
    give(&gate, &backlog.2);
    // Most of them come too late for the gate to pass them on.
    cut_with_news(FIRST_BYTES, &root, side, &gate, &[news.concat(), ahead.2].concat());
    assert_eq!(is_revoked(&gate, &thief), at_gate != Came::Never);
    assert_no_yes(&gate, &thief);
    net.teams.iter().flatten().all(|member| says_yes(&gate, member))
}

#[test]
fn a_thief_who_revokes_herself_stops_no_sibling_whichever_side_has_heard_of_that() {
    use Came::{First, Last, Never};
    for came in [[First, Never], [Never, First], [First, Last], [Last, First]] {
        for side in [Side::Dialer, Side::Listener] {
            assert!(answers_beside_a_thief(came, true, side), "{came:?}");
        }
    }
}

#[test]
#[should_panic(expected = "one stolen key stops them")] // Known issue: bug 12672.
fn nor_does_one_of_whose_enrollment_the_gate_has_not_heard() {
    let answers = |side| answers_beside_a_thief([Came::First, Came::Never], false, side);
    assert!(answers(Side::Dialer) && answers(Side::Listener), "one stolen key stops them");
}
