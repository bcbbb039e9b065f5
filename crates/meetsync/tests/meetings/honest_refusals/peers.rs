//! The table of who gets what.

use meetsync::fact::Role;
use meetsync::{Device, Error, Outcome, Side};
use meetsync_testkit::Network;
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, held, is_revoked};

fn is_stale(device: &Device) -> bool {
    matches!(device.is_trusted(&device.key()), Err(Error::Stale(_)))
}

#[test]
fn a_revoked_peer_gets_its_revocation_and_those_that_are_announced_and_nothing_more() {
    both_ways(|order| {
        let net = Network::new();
        let (honest, thief) = net.pair(&[]);
        let (news, junk) = (net.filler(50), net.filler(50));
        give(&honest, &news);
        give(&honest, &[net.revoke(&net.teams[21][0], &net.teams[21][4]), net.depose(2)]);
        give(&honest, &[3, 4, 5, 6].map(|team| net.revoke(&net.teams[team][0], &net.teams[team][4])));
        give(&thief, &junk);
        let before = held(&thief).len();
        let [dialer, listener] = order([&honest, &thief]);
        let meeting = net.meet(dialer, listener, 3.0);
        meeting.assert_both(Outcome::Refused);
        assert_eq!(meeting.reports.iter().map(|report| report.facts_received).sum::<u64>(), 1 + 4);
        assert!(is_revoked(&thief, &net.teams[21][4]) && !is_revoked(&thief, &net.teams[2][0]));
        assert_eq!((held(&thief).len(), count_held(&honest, &junk)), (before + 1 + 4, 0));
        assert!(is_stale(&honest) && is_stale(&thief));
    });
}

#[test]
fn a_peer_found_to_be_revoked_midway_gets_no_more() {
    both_ways(|order| {
        let net = Network::new();
        let (honest, thief) = net.pair(&[]);
        let news = net.filler(3000);
        give(&honest, &news);
        let [dialer, listener] = order([&honest, &thief]);
        let meeting = net.meet_until(dialer, listener, 30.0, || {
            let is_midway = thief.status().unwrap().facts > 400;
            give(
                &honest,
                &Vec::from_iter(is_midway.then(|| net.revoke(&net.teams[21][0], &net.teams[21][4]))),
            );
            is_midway
        });
        meeting.assert_both(Outcome::Refused);
        assert!(count_held(&thief, &news) < 600 && is_stale(&honest));
    });
}

#[test]
fn a_cut_off_peer_gets_the_revocation_that_decides_it_and_may_hand_over_its_own() {
    for unattached_carries in [false, true] {
        both_ways(|order| {
            let net = Network::new();
            let (honest, unattached_revocation) = net.pair(&[]);
            let (news, junk) = (net.filler(50), net.filler(50));
            give(&honest, &news);
            give(&unattached_revocation, &junk);
            give(if unattached_carries { &unattached_revocation } else { &honest }, &[net.depose(21)]);
            let [dialer, listener] = order([&honest, &unattached_revocation]);
            net.meet(dialer, listener, 3.0).assert_both(Outcome::Refused);
            assert!(
                is_revoked(&honest, &net.teams[21][0])
                    && is_revoked(&unattached_revocation, &net.teams[21][0])
            );
            assert_eq!((count_held(&unattached_revocation, &news), count_held(&honest, &junk)), (0, 0));
            assert!(is_stale(&honest));
        });
    }
}

#[test]
fn a_peer_that_is_cut_off_here_gets_a_meeting_by_its_second_sponsor() {
    both_ways(|order| {
        let net = Network::new();
        let (honest, rescued) = net.pair(&[net.depose(21)]);
        give(&rescued, &[net.enroll_again(&net.teams[3][0], &net.teams[21][4], Role::Device).enrollment()]);
        let [dialer, listener] = order([&honest, &rescued]);
        net.meet(dialer, listener, 3.0).assert_both(Outcome::Complete);
        assert!(honest.is_trusted(&rescued.key()).unwrap());
    });
}

#[test]
fn a_peer_that_loses_one_of_two_sponsors_midway_keeps_its_meeting() {
    both_ways(|order| {
        let net = Network::new();
        let second = net.enroll_again(&net.teams[23][0], &net.teams[21][4], Role::Device);
        let (honest, peer) = net.pair(&[second.enrollment()]);
        give(&peer, &[net.depose(21)]);
        let [dialer, listener] = order([&honest, &peer]);
        net.meet(dialer, listener, 3.0).assert_both(Outcome::Complete);
    });
}

#[test]
fn subkeys_strangers_clones_and_a_revoked_admins_new_keys_get_nothing() {
    both_ways(|order| {
        let net = Network::new();
        let subkey = net.enroll(&net.teams[1][1], Role::Subkey);
        let deposal = net.depose(3);
        let honest = net.device(&net.teams[0][1], &[subkey.enrollment(), deposal.clone()]);
        let mut stranger = net.enroll(&net.teams[1][0], Role::Device);
        stranger.chain.clear();
        let before = held(&honest);
        for member in [subkey, stranger, net.teams[0][1].clone(), net.enroll(&net.teams[3][0], Role::Device)]
        {
            let peer = net.new_device(&member);
            let [dialer, listener] = order([&honest, &peer]);
            net.meet(dialer, listener, 3.0).assert_both(Outcome::Refused);
            // At most the other's own chain, and if it is cut off, the revocation with its author's enrollment.
            let mut allowed = [&member.chain[..], &net.teams[0][1].chain].concat();
            if member.chain.contains(&net.teams[3][0].enrollment()) {
                allowed.extend([deposal.clone(), net.teams[3][1].enrollment()]);
            }
            let allowed: Vec<_> = allowed.iter().map(|fact| fact.id()).collect();
            assert!(held(&peer).iter().all(|id| allowed.contains(id)));
            assert!(held(&honest) == before && is_stale(&honest));
        }
    });
}

#[test]
fn a_thief_cannot_silence_the_guardians_by_revoking_them() {
    both_ways(|order| {
        let net = Network::new();
        let [thief, author, cosigner, ..] = &net.teams[6][..] else { unreachable!() };
        let honest = net.device(&net.teams[9][1], &[net.revoke(thief, author), net.revoke(thief, cosigner)]);
        let guardian = net.device(author, &[net.depose(6)]);
        for _ in 0..200 {
            let junk = net.enroll(thief, Role::Device);
            give(&guardian, &[junk.enrollment(), net.revoke(thief, &junk)]);
        }
        let before = held(&honest).len();
        let [dialer, listener] = order([&honest, &guardian]);
        net.meet_until(dialer, listener, 3.0, || is_revoked(&honest, thief))
            .assert_both(Outcome::Refused)
            .assert_reached_within(5.0);
        assert_eq!(held(&honest).len(), before + 1);
    });
}

/// The push made the two stores equal, so the dialer once agreed, and the revoked device became fresh.
#[test]
fn a_peer_whose_revocation_comes_in_its_own_eager_push_is_refused() {
    let net = Network::new();
    let [admin, _, _, stolen, ..] = &net.teams[3][..] else { unreachable!() };
    let (honest, revoked) =
        (net.device(&net.teams[20][4], &[]), net.device(stolen, &[net.revoke(admin, stolen)]));
    let mut sessions = [honest.meet(Side::Dialer).unwrap(), revoked.meet(Side::Listener).unwrap()];
    // Each flight arrives whole, as it does on a fast link.
    for from in [0, 1].repeat(4) {
        let flight: Vec<u8> = std::iter::from_fn(|| sessions[from].transmit()).flatten().collect();
        sessions[1 - from].receive(&flight);
    }
    assert_eq!(sessions.map(|session| session.finish().outcome), [Outcome::Refused; 2]);
}
