use meetsync::fact::{Body, Fact, Notice, Role};
use meetsync::{Device, Outcome};
use meetsync_testkit::link::{meet, meet_through};
use meetsync_testkit::network::{count_held, give, is_revoked};
use meetsync_testkit::{Member, Network};

use super::{complete, device, facts_held, revoked_keys, says_yes};

const CAP: u64 = 256;

fn fall(net: &Network) -> Fact {
    net.revoke(&net.coordinators[0], &net.teams[0][0])
}

fn holder(net: &Network, team: usize, history: &[&[Fact]]) -> Device {
    device(net, &net.teams[team][4], &history.concat())
}

#[test]
fn a_revocation_from_before_the_theft_crosses_ahead_of_the_thiefs_flood() {
    let net = Network::new();
    let (admin, tablet) = (&net.teams[0][0], &net.teams[0][4]);
    let flood = revoked_keys(&net, admin, Role::Device, 2000).1;
    let carrier = holder(&net, 20, &[&flood, &[net.revoke(admin, tablet), fall(&net)]]);
    let (peer, next) = (holder(&net, 21, &[]), holder(&net, 22, &[]));
    complete(&carrier, &peer);
    peer.compact(&mut |_, _| {}).unwrap();
    complete(&next, &peer);
    assert!(is_revoked(&peer, tablet) && is_revoked(&next, tablet));
}

#[test]
fn a_dead_thief_that_gave_each_device_other_junk_leaves_no_more_than_the_cap_on_any_other() {
    let net = Network::new();
    let peer = holder(&net, 21, &[&[fall(&net)]]);
    let before = facts_held(&peer);
    for team in 10..16 {
        let flood = revoked_keys(&net, &net.teams[0][0], Role::Device, 200).1;
        complete(&holder(&net, team, &[&flood, &[fall(&net)]]), &peer);
    }
    assert!(facts_held(&peer) - before <= 2 * CAP, "{}", facts_held(&peer) - before);
}

#[test]
fn nor_does_one_that_spreads_its_junk_over_many_revoked_admins() {
    let net = Network::new();
    let (admins, mut flood) = revoked_keys(&net, &net.teams[0][0], Role::Admin, 20);
    admins.iter().for_each(|admin| flood.extend(revoked_keys(&net, admin, Role::Device, 100).1));
    let peer = holder(&net, 21, &[]);
    let before = facts_held(&peer);
    complete(&holder(&net, 20, &[&flood, &[fall(&net)]]), &peer);
    assert!(facts_held(&peer) - before <= 2 * CAP + 21, "{}", facts_held(&peer) - before);
}

#[test]
fn a_stolen_tablet_cannot_crowd_out_its_own_revocation() {
    let net = Network::new();
    let admin = &net.teams[0][0];
    let (thief, tablet) = (&net.teams[0][3], net.enroll(admin, Role::Device));
    let (_, mut junk) = revoked_keys(&net, thief, Role::Subkey, 300);
    let notice = |revocation: &Fact| net.sign(thief, Body::Notice(Notice { revocation: revocation.clone() }));
    junk.extend(junk.clone().iter().skip(1).step_by(2).map(notice));
    let carrier = holder(&net, 20, &[&junk, &[tablet.enrollment(), net.revoke(admin, &tablet), fall(&net)]]);
    let peer = holder(&net, 21, &[&junk, &[fall(&net)]]);
    complete(&carrier, &peer);
    assert!(is_revoked(&peer, &tablet));
}

#[test]
fn the_sponsor_may_fall_at_any_moment_of_the_meeting() {
    let net = Network::new();
    let (admin, mut wrong) = (&net.teams[0][0], Vec::new());
    let (tablets, revoked) = revoked_keys(&net, admin, Role::Device, 40);
    for (carrier_dials, side, when) in itertools::iproduct!([true, false], 0..2, 0..10) {
        let both = [holder(&net, 20, &[&revoked]), holder(&net, 21, &[])];
        let (dialer, mut flight) = (usize::from(!carrier_dials), 0);
        let reports = meet_through(&both[dialer], &both[1 - dialer], |to, bytes| {
            if flight == when {
                give(&both[side], &[fall(&net)]);
            }
            flight += 1;
            to.receive(bytes);
        });
        let has_all = tablets.iter().all(|tablet| is_revoked(&both[1], tablet));
        if !has_all || reports[1 - dialer].outcome != Outcome::Complete {
            wrong.push((carrier_dials, side, when, has_all, reports[1 - dialer].outcome));
        }
    }
    assert_eq!(wrong, []);
}

#[test]
fn a_cut_meeting_leaves_no_key_on_a_dead_chain_trusted() {
    let net = Network::new();
    let phone = net.enroll(&net.teams[0][0], Role::Device);
    let dead = [vec![phone.enrollment()], revoked_keys(&net, &phone, Role::Subkey, 3).1, vec![fall(&net)]];
    // Later revocations keep the admin's out of the announcement.
    let later: Vec<Fact> =
        (1..19).flat_map(|team| revoked_keys(&net, &net.teams[team][0], Role::Device, 3).1).collect();
    for (carrier_dials, cut) in itertools::iproduct!([true, false], 0..16) {
        let both = [holder(&net, 20, &[&dead.concat(), &later]), holder(&net, 21, &[])];
        let (dialer, mut flight) = (usize::from(!carrier_dials), 0);
        meet_through(&both[dialer], &both[1 - dialer], |to, bytes| {
            flight += 1;
            if flight <= cut {
                to.receive(bytes);
            }
        });
        assert!(!both[1].trust().unwrap().looks_trusted(&phone.key()).unwrap());
    }
}

/// A witness holds the revocation of an admin that the depot never hears of, since it lies past the cap.
fn past_the_cap(net: &Network) -> (Device, Device, Member) {
    let (keys, flood) = revoked_keys(net, &net.teams[0][0], Role::Admin, 300);
    let (witness, depot) = (holder(net, 20, &[&flood, &[fall(net)]]), holder(net, 21, &[]));
    complete(&witness, &depot);
    assert!(!is_revoked(&depot, &keys[299]));
    (witness, depot, keys[299].clone())
}

#[test]
fn past_the_cap_a_roster_by_a_late_admin_gets_no_yes_on_the_holders_word() {
    let net = Network::new();
    let (witness, depot, stolen) = past_the_cap(&net);
    let (again, accomplice) = (net.enroll_again(&net.teams[1][0], &stolen, Role::Admin), &net.teams[2][4]);
    give(&depot, &[again.enrollment(), net.roster(&again, 9, std::slice::from_ref(accomplice))]);
    assert!(!matches!(depot.is_allowed(&accomplice.key(), &again.scope), Ok(true)));
    assert!(!says_yes(&depot, &stolen) && depot.status().unwrap().partly_stale.is_some());
    complete(&witness, &depot);
    assert!(is_revoked(&depot, &stolen));
}

/// The depot has seen the same bytes as if the key were new. It must say yes for a new key some day.
#[test]
fn what_remains_past_the_cap_a_witness_that_lacks_the_revocation_gives_a_yes() {
    let net = Network::new();
    let (_, depot, stolen) = past_the_cap(&net);
    let again = net.enroll_again(&net.teams[1][0], &stolen, Role::Device);
    complete(&holder(&net, 22, &[&[again.enrollment()]]), &depot);
    assert!(says_yes(&depot, &stolen));
}

/// The peer has no room for the key's enrollment, and so none for its revocation.
#[test]
fn a_key_that_never_fitted_a_full_subtree_gets_no_yes_when_it_is_enrolled_elsewhere() {
    let net = Network::new();
    let phone = &net.teams[0][4];
    let junk = (0..70).map(|_| net.sign(phone, Body::Unknown { kind: 200, bytes: vec![0; 100] }));
    let junk: Vec<Fact> = junk.collect();
    let allowances = meetsync::Allowances { device_bytes: 10_000, ..Default::default() };
    let peer =
        net.device_with(&net.teams[21][4], &junk, meetsync::Settings { allowances, ..Default::default() });
    let (keys, revoked) = revoked_keys(&net, phone, Role::Subkey, 1);
    assert_eq!(meet(&holder(&net, 20, &[&revoked]), &peer)[1].outcome, Outcome::Partial);
    let again = net.enroll_again(&net.teams[1][4], &keys[0], Role::Subkey);
    give(&peer, &[again.enrollment()]);
    assert!(!says_yes(&peer, &keys[0]), "a yes on the holder's word");
    meet(&holder(&net, 22, &[]), &peer);
    assert!(is_revoked(&peer, &keys[0]) && !says_yes(&peer, &keys[0]));
}

/// An accomplice hands over whatever it likes, and the dead thief goes on signing for it.
#[test]
fn long_chains_that_are_made_after_the_fall_stay_behind_and_their_revocations_stop_at_the_cap() {
    let net = Network::new();
    let peer = holder(&net, 21, &[&[fall(&net)]]);
    let group = |role: Role, is_valid: bool| {
        let mut sponsor = net.teams[0][0].clone();
        (0..4).for_each(|_| sponsor = net.enroll(&sponsor, Role::Admin));
        let scope = if is_valid { sponsor.scope.clone() } else { "elsewhere".parse().unwrap() };
        let key = net.enroll_key(&sponsor, net.new_key(), role, scope, Default::default());
        [key.identity().chain, vec![net.revoke(&sponsor, &key)]].concat()
    };
    let hand_over = |role, is_valid| {
        let (before, junk) = (facts_held(&peer), Vec::from_iter((0..400).map(|_| group(role, is_valid))));
        peer.ledger().deliver(&junk, || ()).unwrap();
        assert_eq!(facts_held(&peer), before, "they came unasked");
        let accomplice = holder(&net, 20, &[&[fall(&net)]]);
        accomplice.add_facts(&junk.concat()).unwrap();
        complete(&accomplice, &peer);
        let chains = junk.iter().flat_map(|group| &group[3..group.len() - 1]).cloned();
        assert_eq!(count_held(&peer, &Vec::from_iter(chains)), 0);
        facts_held(&peer) - before
    };
    // A revocation proves itself, also if its key's enrollment is invalid. The peer knows none of their signers.
    let taken = [(Role::Device, false), (Role::Device, true), (Role::Subkey, true)];
    assert_eq!(taken.map(|(role, is_valid)| hand_over(role, is_valid)), [400, 400, 4 * CAP - 800]);
    peer.compact(&mut |_, _| {}).unwrap();
    assert_eq!([Role::Device, Role::Subkey].map(|role| hand_over(role, true)), [0; 2]);
}

/// The witness has scanned a code that holds the revocation alone, and has restarted and compacted since.
#[test]
fn a_revocation_of_an_unknown_key_travels_but_a_file_of_junk_stops_at_the_cap() {
    let net = Network::new();
    let (keys, facts) = revoked_keys(&net, &net.teams[0][0], Role::Device, 300);
    let revocations: Vec<Fact> = facts.into_iter().skip(1).step_by(2).collect();
    let (disk, owner) = (std::sync::Arc::new(meetsync::platform::MemoryDisk::default()), &net.teams[20][4]);
    let history = [revocations[0].clone(), net.revoke(&net.coordinators[1], &net.teams[1][0])];
    net.device_on(disk.clone(), owner, &history).compact(&mut |_, _| {}).unwrap();
    let (witness, peer) = (net.restart(disk, owner, Default::default()), holder(&net, 21, &[]));
    complete(&witness, &peer);
    assert!(is_revoked(&peer, &keys[0]));

    let before = facts_held(&peer);
    give(&witness, &revocations);
    complete(&witness, &peer);
    assert_eq!(facts_held(&peer), before + CAP - 1);
}

/// The thief of the admin reaches the peer first, saturates its own subtree there, and revokes itself. A live roster
/// still lists the tablet, and could pay for its revocation.
#[test]
fn a_thief_that_saturates_first_does_not_bring_a_listed_key_back_into_its_team() {
    let net = Network::new();
    let (admin, tablet, standby) =
        (&net.teams[0][0], &net.teams[0][4], net.admin(&net.coordinators[0], "r0/t0"));
    let history = [standby.enrollment(), net.roster(&standby, 1, &net.teams[0])];
    let carrier = holder(&net, 20, &[&history, &[net.revoke(admin, tablet)]]);
    let flood = revoked_keys(&net, admin, Role::Device, 256).1;
    let peer = holder(&net, 21, &[&history, &flood, &[net.revoke(admin, admin)]]);
    complete(&carrier, &peer);
    let again = net.enroll_again(&net.teams[1][0], tablet, Role::Device);
    complete(&holder(&net, 22, &[&[again.enrollment()]]), &peer);
    assert!(!matches!(peer.is_allowed(&tablet.key(), &tablet.scope), Ok(true)));
}
