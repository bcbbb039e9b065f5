//! The revocation of a trusted key crosses whatever else does not. An independent check got a wrong yes in each of
//! these ways from an earlier design (`journal/decisions/revocations.md`). All have the default settings.

use itertools::iproduct;
use meetsync::fact::{Fact, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{REGIONS, give, is_revoked};
use meetsync_testkit::{Member, Network};

use crate::bulk::{MB, ballast, device, dock, dock_with, later_news, says_yes};

/// A device that has agreed with a bystander, and has since been filled with `tablet`'s junk.
fn filled_by(net: &Network, tablet: &Member, history: &[Fact]) -> Device {
    let victim = device(net, &net.teams[21][4], history);
    dock(&device(net, &net.teams[22][4], history), &victim);
    give(&victim, &ballast(net, tablet, 9 * MB));
    victim
}

/// W1. The carrier's first revocation of the admin is the accomplice's, and rests on a consent in a full subtree.
#[test]
fn two_stolen_keys_cannot_keep_a_revocation_out() {
    both_ways(|order| {
        let net = Network::new();
        let (admin, accomplice) = (&net.teams[0][0], &net.teams[3][4]);
        let puppets: Vec<Member> = [admin, &net.teams[3][0]]
            .into_iter()
            .cycle()
            .take(600)
            .map(|by| net.enroll(by, Role::Device))
            .collect();
        let history: Vec<Fact> = puppets.iter().map(Member::enrollment).collect();
        let (victim, carrier) =
            (filled_by(&net, accomplice, &history), device(&net, &net.teams[20][4], &history));
        let through_decoy = |key: &Member| {
            let decoy = net.enroll_again(accomplice, key, Role::Subkey);
            [decoy.enrollment(), net.revoke(accomplice, &decoy)]
        };
        give(&carrier, &puppets.iter().flat_map(through_decoy).collect::<Vec<_>>());
        (0..3).for_each(|_| drop(dock(&carrier, &victim)));

        give(&carrier, &[&through_decoy(admin)[..], &[net.depose(0)], &later_news(&net)].concat());
        let [dialer, listener] = order([&carrier, &victim]);
        net.meet_until(dialer, listener, 3.0, || is_revoked(&victim, admin)).assert_reached_within(8.0);
    });
}

/// W2. The key's second enrollment lies in a full subtree, and its revocation does not need it.
#[test]
fn a_revocation_is_not_declined_along_with_an_enrollment() {
    let net = Network::new();
    let filler = &net.teams[1][0];
    let junk = ballast(&net, filler, 66 * MB);
    for (carrier_dials, revoker) in iproduct!([true, false], ["sponsor", "guardians", "itself"]) {
        let victim = device(&net, &net.teams[21][4], &junk);
        for (number, team) in net.teams.iter().enumerate().take(10).skip(2) {
            let (carrier, stolen) = (device(&net, &net.teams[20][4], &[]), &team[0]);
            let revocation = match revoker {
                "sponsor" => net.revoke(&net.coordinators[number % REGIONS], stolen),
                "guardians" => net.depose(number),
                _ => net.revoke(stolen, stolen),
            };
            give(&carrier, &[net.enroll_again(filler, stolen, Role::Admin).enrollment(), revocation]);
            give(&carrier, &later_news(&net));
            let [dialer, listener] = if carrier_dials { [&carrier, &victim] } else { [&victim, &carrier] };
            net.meet(dialer, listener, 3.0);
            assert!(is_revoked(&victim, stolen), "of team {number}, by {revoker}");
        }
    }
}

/// W3. The holder has no live enrollment of the key, and no room for the one that its peer has.
#[test]
fn a_holder_tells_of_a_revocation_although_it_declines_the_enrollment() {
    both_ways(|order| {
        let net = Network::new();
        let (first, second) = (&net.teams[0][4], &net.teams[1][4]);
        let (lost, retired) = (net.enroll(first, Role::Subkey), net.revoke(&net.teams[0][0], first));
        let holder = filled_by(&net, second, &[lost.enrollment(), net.revoke(first, &lost), retired.clone()]);
        let trusts = [net.enroll_again(second, &lost, Role::Subkey).enrollment(), retired];
        let peer = device(&net, &net.teams[20][4], &trusts);
        dock(&device(&net, &net.teams[19][4], &trusts), &peer);
        assert!(says_yes(&peer, &lost));
        let [dialer, listener] = order([&holder, &peer]);
        net.meet(dialer, listener, 3.0);
        assert!(is_revoked(&peer, &lost));
    });
}

/// W5. The witness knows tablets to be revoked, and gets their second enrollments from a third device midway.
#[test]
fn no_yes_is_left_for_any_number_of_keys_whose_enrollments_reach_the_witness_midway() {
    for count in [40, 300] {
        let net = Network::new();
        let (first, second) = (&net.teams[0][0], &net.teams[1][0]);
        let tablets: Vec<Member> = (0..count).map(|_| net.enroll(first, Role::Device)).collect();
        let retired = [net.revoke(&net.coordinators[0], first)];
        let revoked: Vec<Fact> =
            tablets.iter().flat_map(|one| [one.enrollment(), net.revoke(first, one)]).collect();
        let again: Vec<Fact> =
            tablets.iter().map(|one| net.enroll_again(second, one, Role::Device).enrollment()).collect();
        for (witness_dials, peer_has_them, when) in iproduct!([true, false], [true, false], 0..6) {
            let witness = device(&net, &net.teams[20][4], &[&revoked[..], &retired].concat());
            let peer = device(
                &net,
                &net.teams[21][4],
                &[&retired[..], if peer_has_them { &again } else { &[] }].concat(),
            );
            let [dialer, listener] = if witness_dials { [&witness, &peer] } else { [&peer, &witness] };
            let reports = dock_with(dialer, listener, |flight| {
                if flight == when {
                    [&witness, &peer].into_iter().for_each(|device| give(device, &again));
                }
            });
            let rests_on_witness = tablets.iter().filter(|tablet| says_yes(&peer, tablet)).count();
            assert!(rests_on_witness == 0, "{rests_on_witness} of {count}, at {when}: {reports:?}");
            assert!(says_yes(&peer, &net.teams[5][3]), "at {when}: {reports:?}");
        }
    }
}

#[test]
fn a_tablet_that_was_revoked_with_its_admin_stays_untrusted_two_hops_away() {
    let net = Network::new();
    let (admin, tablet) = (&net.teams[0][0], &net.teams[0][4]);
    let coordinator = device(&net, &net.coordinators[0], &[]);
    for stolen in [admin, tablet] {
        coordinator.revoke(&coordinator.plan_revocation(stolen.key()).unwrap(), Vec::new()).unwrap();
    }
    let [near, far] = [20, 21].map(|team| device(&net, &net.teams[team][4], &[]));
    // They hear of the admin first, so the tablet's revocation is not accepted by itself.
    let of_admin = coordinator.trust().unwrap().revocation(&admin.key()).unwrap().unwrap();
    [&near, &far].into_iter().for_each(|device| give(device, std::slice::from_ref(&of_admin)));
    net.meet(&coordinator, &near, 3.0).assert_both(Outcome::Complete);
    net.meet(&near, &far, 3.0).assert_both(Outcome::Complete);

    let accomplice = &net.teams[3][0];
    let again = net.enroll_again(accomplice, tablet, Role::Device);
    dock(&device(&net, accomplice, &[again.enrollment()]), &far);
    assert!(far.fact(&again.enrollment().id()).unwrap().is_some());
    assert!(!far.is_trusted(&tablet.key()).unwrap());
}
