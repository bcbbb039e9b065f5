//! A device that a carrier has refused gets none of its other revocations, and so may not answer as before.

use std::sync::Arc;

use meetsync::fact::{Fact, Role, file};
use meetsync::meeting::wire::Message;
use meetsync::{Device, Outcome, Side, Staleness};
use meetsync_testkit::link::{both_ways, sessions};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{FaultyDisk, Member, Network};

use crate::by_hand::Call;
use crate::support::{assert_no_yes, complete, device, dock, says_yes};

/// More stolen tablets than an announcement names, and their revocations.
fn thefts(net: &Network) -> (Vec<&Member>, Vec<Fact>) {
    net.teams[10..22].iter().map(|team| (&team[5], net.revoke(&team[0], &team[5]))).unzip()
}

/// An enrollment of the tablet of team 0 by the admin of another.
fn sponsored_by(net: &Network, team: usize, role: Role) -> Fact {
    net.enroll_again(&net.teams[team][0], &net.teams[0][4], role).enrollment()
}

/// That tablet, after a complete meeting with a witness that has not heard.
fn fresh_tablet(net: &Network, history: &[Fact]) -> Device {
    let tablet = device(net, &net.teams[0][4], history);
    complete(&tablet, &device(net, &net.teams[22][4], history));
    tablet
}

/// A carrier that announces only the thefts.
fn carrier(net: &Network, history: &[Fact]) -> Device {
    let carrier = device(net, &net.teams[23][4], history);
    give(&carrier, &thefts(net).1);
    carrier
}

fn refuse([dialer, listener]: [&Device; 2]) {
    assert_eq!(dock(dialer, listener).map(|report| report.outcome), [Outcome::Refused; 2]);
}

#[track_caller]
fn assert_no_yes_for_thefts(net: &Network, device: &Device) {
    thefts(net).0.into_iter().for_each(|stolen| assert_no_yes(device, stolen));
}

#[track_caller]
fn assert_excluded(device: &Device) {
    assert_eq!(device.status().unwrap().stale, Some(Staleness::Excluded));
}

#[test]
fn a_new_enrollment_does_not_bring_back_the_agreements_from_before_a_refusal() {
    for knew_before in [false, true] {
        let net = Network::new();
        let (tablet, carrier) = (fresh_tablet(&net, &[]), carrier(&net, &[net.depose(0)]));
        give(&tablet, &Vec::from_iter(knew_before.then(|| net.depose(0))));
        refuse([&tablet, &carrier]);
        give(&tablet, &[sponsored_by(&net, 1, Role::Device)]);
        assert_no_yes_for_thefts(&net, &tablet);
        assert_eq!(tablet.status().unwrap().partly_stale, Some(Staleness::NotAgreed { subtree: None }));

        complete(&tablet, &carrier);
        assert!(says_yes(&tablet, &net.teams[5][4]));
    }
}

#[test]
fn a_device_is_told_of_each_of_its_chains_that_has_fallen() {
    both_ways(|order| {
        let net = Network::new();
        let sponsors = [1, 2].map(|team| sponsored_by(&net, team, Role::Device));
        let tablet = fresh_tablet(&net, &sponsors);
        refuse(order([&tablet, &carrier(&net, &[0, 1, 2].map(|team| net.depose(team)))]));
        assert_excluded(&tablet);
        assert!(net.teams[..3].iter().all(|team| is_revoked(&tablet, &team[0])));
    });
}

#[test]
fn one_with_more_chains_than_it_shows_gives_no_yes_either() {
    let net = Network::new();
    let sponsors = Vec::from_iter((1..10).map(|team| sponsored_by(&net, team, Role::Device)));
    let tablet = fresh_tablet(&net, &sponsors);
    refuse([&tablet, &carrier(&net, &Vec::from_iter((0..10).map(|team| net.depose(team))))]);
    assert_no_yes_for_thefts(&net, &tablet);
}

#[test]
fn nor_does_one_that_an_earlier_release_tells_of_only_one() {
    let net = Network::new();
    let tablet = fresh_tablet(&net, &[sponsored_by(&net, 1, Role::Device)]);
    let refusal = Message::Refuse { revocation: net.depose(1).bytes().to_vec().into(), listening: true };
    let refuse = || {
        let mut call = Call::new(&net.teams[23][4], Side::Listener, &tablet);
        call.say([Message::ShowChain]).listen().say([refusal.clone()]).listen();
    };
    refuse();
    assert_no_yes(&tablet, &net.teams[0][0]);

    // A thief can use each such revocation only once.
    complete(&tablet, &device(&net, &net.teams[22][4], &[]));
    refuse();
    assert!(says_yes(&tablet, &net.teams[5][4]));
}

#[test]
fn a_thiefs_refusal_with_other_revocations_ends_no_agreement() {
    let net = Network::new();
    let (tablet, thief) = (fresh_tablet(&net, &[]), &net.teams[3][0]);
    let reasons = [net.revoke(thief, &net.teams[0][0]), net.revoke(thief, &net.teams[3][2])];
    let revocation = net.revoke(thief, &net.teams[3][1]).bytes().to_vec().into();
    let lies = [
        Message::FurtherReasons(file::encode(&reasons).into()),
        Message::Refuse { revocation, listening: true },
    ];
    Call::new(thief, Side::Listener, &tablet).say(lies).listen();
    assert!(says_yes(&tablet, &net.teams[5][4]));
}

#[test]
fn a_cut_off_carrier_that_is_a_subkey_elsewhere_hands_over_its_revocations() {
    both_ways(|order| {
        let net = Network::new();
        let history = [sponsored_by(&net, 1, Role::Subkey), net.depose(0)];
        let (stolen, revocations) = thefts(&net);
        let carrier = device(&net, &net.teams[0][4], &[&history[..], &revocations].concat());
        let depot = device(&net, &net.teams[23][4], &history);
        refuse(order([&carrier, &depot]));
        assert!(stolen.iter().all(|tablet| is_revoked(&depot, tablet)));
    });
}

fn depot_on(net: &Network, history: &[Fact]) -> (Device, Arc<FaultyDisk>) {
    let disk = Arc::<FaultyDisk>::default();
    (net.device_on(disk.clone(), &net.teams[23][4], history), disk)
}

fn take_when_full(depot: &Device, disk: &FaultyDisk, revocations: &[Fact]) {
    disk.fill_up();
    revocations.iter().for_each(|revocation| _ = depot.add_facts(std::slice::from_ref(revocation)));
    assert_eq!(count_held(depot, revocations), revocations.len());
}

#[test]
fn a_peer_is_told_of_a_revocation_that_a_full_disk_has_taken() {
    both_ways(|order| {
        let net = Network::new();
        for revocation in [net.depose(0), net.revoke(&net.teams[0][0], &net.teams[0][4])] {
            let (tablet, (depot, disk)) = (fresh_tablet(&net, &[]), depot_on(&net, &thefts(&net).1));
            take_when_full(&depot, &disk, &[revocation]);
            refuse(order([&tablet, &depot]));
            assert_excluded(&tablet);
        }
    });
}

#[test]
fn a_peer_whose_revocation_came_to_a_full_disk_behind_300_gives_no_yes() {
    let (net, mut revocations) = (Network::new(), Vec::new());
    let (tablet, (depot, disk)) = (fresh_tablet(&net, &[]), depot_on(&net, &[]));
    let crowd = Vec::from_iter((0..300).map(|_| net.enroll(&net.teams[0][0], Role::Device)));
    give(&depot, &Vec::from_iter(crowd.iter().map(Member::enrollment)));
    revocations.extend(crowd.iter().chain([&net.teams[0][4]]).map(|key| net.revoke(&net.teams[0][0], key)));
    take_when_full(&depot, &disk, &revocations);
    refuse([&tablet, &depot]);
    assert_no_yes(&tablet, &net.teams[0][4]);
}

/// The refuser's write-ahead log has no room either, and keeps only the key's name.
fn assert_no_yes_after_refusal_for_a_name(net: &Network, refuser: &Member) {
    both_ways(|order| {
        let (tablet, disk) = (fresh_tablet(net, &[]), Arc::<FaultyDisk>::default());
        drop(net.device_on(disk.clone(), refuser, &[]));
        let mut settings = meetsync_testkit::network::settings();
        settings.caps.wal_bytes = 0;
        let depot = net.restart(disk.clone(), refuser, settings);
        disk.fill_up();
        depot.add_facts(&[net.revoke(&net.teams[0][0], &net.teams[0][4])]).ok();
        refuse(order([&tablet, &depot]));
        assert_no_yes(&tablet, &net.teams[0][4]);
    });
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 496.
fn nor_does_one_whose_revocation_left_only_a_name() {
    let net = Network::new();
    assert_no_yes_after_refusal_for_a_name(&net, &net.teams[23][4]);
}

#[test]
fn nor_does_one_whose_name_is_kept_by_a_key_above_it() {
    let net = Network::new();
    for refuser in [&net.teams[0][0], &net.root] {
        assert_no_yes_after_refusal_for_a_name(&net, refuser);
    }
}

/// A thief can say all that a depot says which has only the name of a key.
#[test]
fn a_thiefs_refusal_without_proof_ends_no_agreement() {
    let net = Network::new();
    let tablet = fresh_tablet(&net, &[]);
    let refusal = Message::Refuse { revocation: Default::default(), listening: true };
    Call::new(&net.teams[3][4], Side::Listener, &tablet).say([refusal]).listen();
    assert!(says_yes(&tablet, &net.teams[5][4]));
}

#[test]
fn nor_does_that_of_a_teammate_or_of_a_sponsor_that_takes_it_for_a_stranger() {
    let net = Network::new();
    for (refuser, listening) in [(&net.teams[0][3], true), (&net.teams[0][0], false)] {
        let tablet = fresh_tablet(&net, &[]);
        let refusal = Message::Refuse { revocation: Default::default(), listening };
        Call::new(refuser, Side::Listener, &tablet).say([refusal]).listen();
        assert!(says_yes(&tablet, &net.teams[5][4]));
    }
}

#[test]
fn a_revocation_on_a_full_disk_leaves_a_peer_its_second_sponsor() {
    let net = Network::new();
    let history = [sponsored_by(&net, 1, Role::Device)];
    for team in [0, 1] {
        let (tablet, (depot, disk)) = (fresh_tablet(&net, &history), depot_on(&net, &history));
        give(&depot, &thefts(&net).1);
        take_when_full(&depot, &disk, &[net.depose(team)]);
        dock(&tablet, &depot);
        assert_no_yes_for_thefts(&net, &tablet);
    }
}

#[test]
fn a_revocation_on_a_full_disk_ends_a_meeting_that_is_under_way() {
    let net = Network::new();
    for revocation in [net.depose(0), net.revoke(&net.teams[0][0], &net.teams[0][4])] {
        let secrets = net.filler_in(1..12, 300);
        let (thief, (depot, disk)) = (device(&net, &net.teams[0][4], &[]), depot_on(&net, &secrets));
        let [mut calling, mut called] = sessions([&thief, &depot]);
        let mut revocation = Some(revocation);
        for _ in 0..100 {
            std::iter::from_fn(|| calling.transmit()).for_each(|bytes| called.receive(&bytes));
            if let Some(revocation) = revocation.take_if(|_| called.is_admitted()) {
                take_when_full(&depot, &disk, &[revocation]);
            }
            std::iter::from_fn(|| called.transmit()).for_each(|bytes| calling.receive(&bytes));
        }
        assert_eq!((called.finish().outcome, count_held(&thief, &secrets)), (Outcome::Refused, 0));
    }
}

#[test]
fn a_carrier_hands_over_its_revocations_although_the_refusal_fells_the_refusers_known_chain() {
    both_ways(|order| {
        let net = Network::new();
        let (stolen, revocations) = thefts(&net);
        let carrier = device(&net, &net.teams[0][5], &revocations);
        let tablet = device(&net, &net.teams[0][4], &[sponsored_by(&net, 1, Role::Device), net.depose(0)]);
        // So that it does not announce the admin's.
        for team in &net.teams[2..10] {
            give(&tablet, &[net.revoke(&team[0], &team[5]), net.revoke(&team[0], &team[4])]);
        }
        refuse(order([&tablet, &carrier]));
        assert!(stolen.iter().all(|key| is_revoked(&tablet, key)));
    });
}

#[test]
fn a_peer_that_has_shown_two_chains_outlasts_the_fall_of_either() {
    for team in [0, 1] {
        let net = Network::new();
        let first = net.enroll(&net.teams[0][0], Role::Device);
        let second = net.enroll_again(&net.teams[1][0], &first, Role::Device);
        let depot = device(&net, &net.teams[23][4], &[]);
        let mut call = Call::new(&first, Side::Listener, &depot);
        let ancestry = [0, 1].map(|team| depot.chain(&net.teams[team][0].key()).unwrap()).concat();
        let shown = [ancestry, vec![first.enrollment(), second.enrollment()]].concat();
        call.say([Message::Chain(file::encode(&shown).into())]).listen();
        give(&depot, &[net.depose(team)]);
        assert!(call.listen().session.is_admitted());
    }
}

#[test]
fn a_cut_off_carrier_that_is_a_subkey_keeps_its_chain_as_a_member() {
    let net = Network::new();
    let member = &net.teams[0][4];
    let subkey = net.enroll_again(&net.teams[1][0], member, Role::Subkey);
    for opened_as in [member, &subkey] {
        let history = [subkey.enrollment(), net.depose(0)];
        let (stolen, revocations) = thefts(&net);
        let carrier = device(&net, opened_as, &[&history[..], &revocations].concat());
        carrier.compact(&mut |_, _| {}).unwrap();
        assert_eq!(carrier.credentials(&member.key()).unwrap().chain.last(), Some(&member.enrollment()));
        let depot = device(&net, &net.teams[23][4], &history);
        refuse([&carrier, &depot]);
        assert!(stolen.iter().all(|tablet| is_revoked(&depot, tablet)));
    }
}

/// A stranger's link on which `tablet` has shown its chains.
fn held_link(net: &Network, tablet: &Device) -> Call {
    let mut call = Call::new(&net.enroll(&net.teams[3][0], Role::Device), Side::Listener, tablet);
    call.say([Message::ShowChain]).listen();
    call
}

#[test]
fn a_refusal_without_a_valid_revocation_ends_nothing_although_a_chain_has_fallen_meanwhile() {
    let net = Network::new();
    let mut forged = net.depose(1).bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    for revocation in [Vec::new(), forged, net.revoke(&net.teams[3][0], &net.teams[1][0]).bytes().to_vec()] {
        let tablet = fresh_tablet(&net, &[sponsored_by(&net, 1, Role::Device)]);
        let mut call = held_link(&net, &tablet);
        give(&tablet, &[net.depose(1)]);
        call.say([Message::Refuse { revocation: revocation.into(), listening: false }]).listen();
        assert!(says_yes(&tablet, &net.teams[5][4]));
    }
}

#[test]
fn a_link_that_was_held_open_ends_no_later_agreement() {
    let net = Network::new();
    let tablet = fresh_tablet(&net, &[sponsored_by(&net, 1, Role::Device)]);
    let mut call = held_link(&net, &tablet);
    net.clock.advance(std::time::Duration::from_secs(1));
    complete(&tablet, &device(&net, &net.teams[22][4], &[net.depose(1)]));
    call.say([Message::Refuse { revocation: net.depose(1).bytes().to_vec().into(), listening: false }])
        .listen();
    assert!(says_yes(&tablet, &net.teams[5][4]));
}
