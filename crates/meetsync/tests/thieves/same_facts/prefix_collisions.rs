//! Ids ground to share the four bytes by which a packed fact names an enrollment.

use std::collections::HashMap;

use meetsync::Outcome;
use meetsync::fact::{Body, Fact, Guardians, Role, Roster, Signer};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{TEAMS, count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::bulk::{device, dock_with};
use crate::by_hand::{raw, tell};

/// An enrollment by each of two admins, whose ids begin with the same four bytes. The thief's is the lower.
fn lookalike_of(net: &Network, honest: &Member, thief: &Member) -> (Member, Fact) {
    let [device, sybil] = [honest, thief].map(|by| net.enroll(by, Role::Device));
    let mut seen: [HashMap<[u8; 4], Fact>; 2] = Default::default();
    loop {
        for (side, (by, key)) in [(honest, &device), (thief, &sybil)].into_iter().enumerate() {
            let fact = net.sign(by, key.enrollment().body().clone());
            let prefix = *fact.id().0.first_chunk().unwrap();
            seen[side].insert(prefix, fact);
            if let [Some(real), Some(lookalike)] = seen.each_ref().map(|seen| seen.get(&prefix))
                && lookalike.id() < real.id()
            {
                let chain = honest.chain.iter().chain([real]).cloned().collect();
                return (Member { chain, ..device.clone() }, lookalike.clone());
            }
        }
    }
}

#[test]
fn an_id_ground_to_begin_like_an_honest_one_does_not_slow_that_keys_revocation() {
    let net = Network::new();
    let admin = &net.teams[1][0];
    let (stolen, lookalike) = lookalike_of(&net, admin, &net.teams[0][0]);
    both_ways(|order| {
        let round_trips = |history: &[Fact]| {
            let (carrier, other) = net.pair(history);
            give(&carrier, &[net.revoke(admin, &stolen)]);
            let [dialer, listener] = order([&carrier, &other]);
            net.meet_until(dialer, listener, 3.0, || is_revoked(&other, &stolen)).reached.unwrap()
        };
        let usual = round_trips(&[stolen.enrollment()]);
        let shadowed = round_trips(&[stolen.enrollment(), lookalike.clone()]);
        assert!(shadowed < usual + 0.25, "{shadowed} round trips, and {usual} without the lookalike");
    });
}

/// Each of these rosters packs into 85 bytes, is rebuilt under the wrong lookalike, and goes again at 33 KB, twice.
#[test]
fn junk_that_has_to_be_sent_again_stays_within_its_share() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let puppet = net.enroll(thief, Role::Admin);
    let mut seen: HashMap<[u8; 4], Fact> = HashMap::new();
    let colliding = std::iter::repeat_with(|| net.sign(thief, puppet.enrollment().body().clone()))
        .find_map(|fact| Some([seen.insert(*fact.id().0.first_chunk().unwrap(), fact.clone())?, fact]))
        .unwrap();
    let puppet = Member { chain: [&thief.chain[..], &colliding[1..]].concat(), ..puppet };
    let members: Vec<_> = (0..1024).map(|_| net.new_key().key()).collect();
    let roster = |version| Body::Roster(Roster::new(puppet.scope.clone(), version, members.clone()));
    let junk: Vec<Fact> = (0..200).map(|version| net.sign(&puppet, roster(version))).collect();
    both_ways(|order| {
        let (holder, other) = net.pair(&[&colliding[..], &junk[..1]].concat());
        let honest = net.filler_in(1..TEAMS, 2000);
        give(&holder, &[&junk[..], &honest].concat());
        let [dialer, listener] = order([&holder, &other]);
        // The honest facts need 2.6 s of the link.
        net.meet(dialer, listener, 6.0);
        assert_eq!(count_held(&other, &honest), honest.len());
        assert!(count_held(&other, &junk) < 40, "the junk was never sent again");
    });
}

/// The victim takes the name in the revocation for the lookalike's, and so has no use for it. Then the thief hands it the
/// real enrollment, while the witness is still dividing a flood and has yet to send that.
#[test]
fn a_revocation_that_a_lookalike_made_the_peer_drop_does_not_count_as_delivered() {
    let net = Network::new();
    let thief = &net.teams[0][0];
    let (stolen, lookalike) = lookalike_of(&net, thief, thief);
    // It rests on another consent than the enrollment's, so it cannot be rebuilt from that and goes as it is.
    let guardians = Guardians::new([thief.key()], 1);
    let guarded = net.enroll_key(thief, stolen.secret.clone(), Role::Device, thief.scope.clone(), guardians);
    let mut known = vec![lookalike.clone(), stolen.enrollment()];
    known.extend((0..2000).map(|_| net.enroll(thief, Role::Device).enrollment()));
    known.push(net.revoke(&net.coordinators[0], &guarded));
    let witness = device(&net, &net.teams[20][4], &known);
    for when in [4, 7, 10] {
        let victim = device(&net, &net.teams[21][4], std::slice::from_ref(&lookalike));
        let reports = dock_with(&victim, &witness, |flight| {
            if flight == when {
                tell(thief, &victim, vec![vec![raw(&[stolen.enrollment()])]]);
            }
        });
        assert_eq!(reports.map(|report| report.outcome), [Outcome::Complete; 2]);
        assert!(is_revoked(&victim, &stolen), "with the enrollment before flight {when}");
    }
}
