//! A partial device hands a revocation to a peer that trusts the key in a scope which the carrier does not keep.

use meetsync::fact::{Fact, Role};
use meetsync::{Caps, Device, Outcome, Settings};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{count_held, give, held, is_revoked, settings};
use meetsync_testkit::{Member, Network};

use crate::same_facts::partial_devices::{caught_up, keeping, reconcile};

/// The enrollments and the revocations of so many subkeys.
fn replaced(net: &Network, sponsor: &Member, count: usize, date: u32) -> (Vec<Fact>, Vec<Fact>) {
    let subkeys = (0..count).map(|_| net.enroll(sponsor, Role::Subkey));
    subkeys.map(|subkey| (subkey.enrollment(), sponsor.revoke_on(date, &subkey, &[]))).unzip()
}

/// Two phones that keep the regions of the first two teams.
fn unlike_phones(net: &Network) -> [Device; 2] {
    let depot = net.device(&net.root, &[]);
    [(0, "r0"), (1, "r1")].map(|(team, kept)| caught_up(net, &net.teams[team][1], &[kept], &depot))
}

/// Revokes a subkey of the first region, and returns the same key as one of the second.
fn revoke_shared(net: &Network, revoker: &Device) -> Member {
    let (north, south) = (&net.teams[0][1], &net.teams[1][1]);
    let shared = net.enroll(north, Role::Subkey);
    give(revoker, &[shared.enrollment(), net.revoke(north, &shared)]);
    net.enroll_again(south, &shared, Role::Subkey)
}

/// Whether such a revocation crosses, with so many later ones by that device of the first team.
fn crosses_behind(later: usize, signer: usize, order: fn([&Device; 2]) -> [&Device; 2]) -> bool {
    let net = Network::new();
    let [revoker, peer] = unlike_phones(&net);
    let shared = revoke_shared(&net, &revoker);
    give(&peer, &[shared.enrollment()]);
    let (enrolled, revoked) = replaced(&net, &net.teams[0][signer], later, 0);
    give(&revoker, &[&enrolled[..], &revoked].concat());
    reconcile(order([&revoker, &peer]));
    assert_eq!(count_held(&peer, &revoked), 0);
    is_revoked(&peer, &shared)
}

#[test]
fn a_subkey_with_a_sponsor_in_the_scope_of_each_is_revoked_on_both_and_no_other_crosses() {
    both_ways(|order| assert!(crosses_behind(0, 1, order) && crosses_behind(200, 1, order)));
}

#[test]
fn a_teammates_flood_of_revoked_subkeys_does_not_hide_it() {
    assert!(crosses_behind(8200, 2, |pair| pair));
}

#[test]
fn nor_does_a_flood_by_its_own_sponsor() {
    assert!(crosses_behind(8200, 1, |pair| pair));
}

#[test]
fn nor_does_a_larger_one() {
    both_ways(|order| assert!(crosses_behind(16_000, 1, order)));
}

#[test]
fn further_meetings_name_other_keys_of_such_a_flood() {
    let net = Network::new();
    let [revoker, peer] = unlike_phones(&net);
    let shared = revoke_shared(&net, &revoker);
    give(&peer, &[shared.enrollment()]);
    let (enrolled, revoked) = replaced(&net, &net.teams[0][1], 9200, 0);
    give(&revoker, &[enrolled, revoked].concat());
    let has_crossed = |_| {
        reconcile([&revoker, &peer]);
        is_revoked(&peer, &shared)
    };
    assert!((0..100).any(has_crossed));
}

#[test]
fn names_that_were_heard_in_vain_count_again_once_the_key_is_enrolled() {
    both_ways(|order| {
        let net = Network::new();
        let [revoker, peer] = unlike_phones(&net);
        let shared = revoke_shared(&net, &revoker);
        let (enrolled, revoked) = replaced(&net, &net.teams[0][1], 200, 0);
        give(&revoker, &[enrolled, revoked].concat());
        reconcile(order([&revoker, &peer]));
        give(&peer, &[shared.enrollment()]);
        assert!(!is_revoked(&peer, &shared));
        reconcile(order([&revoker, &peer]));
        assert!(is_revoked(&peer, &shared));
    });
}

#[test]
fn new_revocations_cross_beside_more_old_ones_of_other_scopes_than_a_meeting_names() {
    const OLD: u32 = 1000;
    both_ways(|order| {
        // The new ones come last from a signer whose clock is behind, or between two bundles.
        for (date, is_last) in [(0, true), (OLD + 1, false)] {
            let net = Network::new();
            let (sponsor, thief) = (&net.teams[1][1], &net.teams[2][1]);
            let stolen = [(); 2].map(|()| net.enroll(sponsor, Role::Subkey));
            let depot = net.device(&net.root, &stolen.each_ref().map(Member::enrollment));
            let small =
                Settings { caps: Caps { unattached_per_offer: 96, ..settings().caps }, ..keeping(&["r0"]) };
            let phone = Device::join(net.platform(), net.teams[0][1].identity(), small).unwrap();
            reconcile([&phone, &depot]);
            let import =
                || net.teams[1][1..3].iter().for_each(|it| give(&phone, &replaced(&net, it, 60, OLD).1));

            import();
            give(&phone, &stolen.each_ref().map(|subkey| sponsor.revoke_on(date, subkey, &[])));
            if !is_last {
                import();
            }
            give(&phone, &replaced(&net, thief, 100, u32::MAX).1);
            reconcile(order([&phone, &depot]));
            assert!(stolen.iter().all(|subkey| is_revoked(&depot, subkey)));
        }
    });
}

/// Whether the revocation of another region's subkey crosses from among more than the phone names or draws.
fn old_one_crosses(is_peer_whole: bool) -> bool {
    let net = Network::new();
    let sponsor = &net.teams[1][1];
    let stolen = Vec::from_iter((0..20).map(|_| net.enroll(sponsor, Role::Subkey)));
    let depot = net.device(&net.root, &Vec::from_iter(stolen.iter().map(Member::enrollment)));
    let small = Settings {
        caps: Caps { unattached_per_offer: 96, unattached_pages: 2, ..settings().caps },
        ..keeping(&["r0"])
    };
    let phone = Device::join(net.platform(), net.teams[0][1].identity(), small).unwrap();
    reconcile([&phone, &depot]);
    let peer = if is_peer_whole { depot } else { caught_up(&net, &net.teams[1][2], &["r1"], &depot) };
    give(&phone, &replaced(&net, sponsor, 1000, 0).1);
    give(&phone, &Vec::from_iter(stolen.iter().map(|subkey| sponsor.revoke_on(0, subkey, &[]))));
    give(&phone, &replaced(&net, sponsor, 1000, 1).1);
    reconcile([&phone, &peer]);
    stolen.iter().all(|subkey| is_revoked(&peer, subkey))
}

#[test]
fn an_old_one_crosses_to_a_partial_peer_that_trusts_the_key() {
    assert!(old_one_crosses(false));
}

#[test]
#[should_panic(expected = "old_one_crosses")] // Known issue: bug 12600.
fn so_does_an_old_one_to_a_whole_peer() {
    assert!(old_one_crosses(true));
}

/// Whether a phone that holds so many revocations by each device of another region takes the unattached revocation of a
/// tablet there.
fn takes_unattached_beside(each: usize, revoker: fn(&Network) -> &Member) -> bool {
    let net = Network::new();
    let depot = net.device(&net.root, &[]);
    // A region has room for 128.
    let small = Settings { caps: Caps { unattached_in_network: 512, ..settings().caps }, ..keeping(&["r0"]) };
    let phone = Device::join(net.platform(), net.teams[0][1].identity(), small).unwrap();
    reconcile([&phone, &depot]);
    for device in net.teams[4..].iter().step_by(3).flat_map(|team| &team[1..]) {
        give(&phone, &replaced(&net, device, each, 0).1);
    }
    let tablet = net.enroll(&net.teams[1][0], Role::Device);
    give(&depot, &[tablet.enrollment(), net.revoke(revoker(&net), &tablet), net.depose(1)]);
    reconcile([&phone, &depot]);
    is_revoked(&phone, &tablet)
}

#[test]
fn revoked_subkeys_of_another_region_leave_room_for_its_unattached_revocations() {
    assert!(takes_unattached_beside(5, |net| &net.teams[1][0]));
    assert!(takes_unattached_beside(5, |net| &net.coordinators[1]));
}

#[test]
fn so_do_twice_as_many() {
    assert!(takes_unattached_beside(10, |net| &net.teams[1][0]));
}

/// Whether a phone that holds so many revocations by an admin of another region takes one more once that admin has fallen.
fn takes_unattached_after(earlier: usize) -> bool {
    let net = Network::new();
    let (admin, depot) = (&net.teams[1][0], net.device(&net.root, &[]));
    let phone = caught_up(&net, &net.teams[0][1], &["r0"], &depot);
    give(&phone, &replaced(&net, admin, earlier, 0).1);
    let tablet = net.enroll(admin, Role::Device);
    give(&depot, &[tablet.enrollment(), net.revoke(admin, &tablet), net.depose(1)]);
    reconcile([&phone, &depot]);
    is_revoked(&phone, &tablet)
}

#[test]
fn an_admins_revoked_subkeys_leave_room_for_its_revocation_of_a_device() {
    assert!(takes_unattached_after(260));
}

#[test]
fn control_fewer_than_a_signers_share_do() {
    assert!(takes_unattached_after(250));
}

#[test]
fn so_do_those_of_a_coordinator_who_has_not_fallen() {
    let net = Network::new();
    let (coordinator, depot) = (&net.coordinators[1], net.device(&net.root, &[]));
    let phone = caught_up(&net, &net.teams[0][1], &["r0"], &depot);
    give(&phone, &replaced(&net, coordinator, 260, 0).1);
    let tablet = net.enroll(&net.teams[1][0], Role::Device);
    give(&depot, &[tablet.enrollment(), net.revoke(coordinator, &tablet), net.depose(1)]);
    reconcile([&phone, &depot]);
    assert!(is_revoked(&phone, &tablet), "it stays behind");
}

#[test]
fn a_stolen_coordinator_fills_only_half_of_her_regions_room() {
    let net = Network::new();
    let (thief, admin) = (&net.coordinators[1], &net.teams[1][0]);
    // A region has room for 1,024.
    let small =
        Settings { caps: Caps { unattached_in_network: 4096, ..settings().caps }, ..keeping(&["r0"]) };
    let carrier = net.device(&net.root, &[]);
    let peer = Device::join(net.platform(), net.teams[0][1].identity(), small).unwrap();
    reconcile([&peer, &carrier]);
    for (revoker, made, taken) in [(thief, 600, 512), (admin, 10, 10)] {
        let revoked = replaced(&net, revoker, made, 0).1;
        give(&carrier, &revoked);
        (0..3).for_each(|_| _ = meetsync_testkit::link::meet(&peer, &carrier));
        assert_eq!(count_held(&peer, &revoked), taken);
    }
}

#[test]
fn revoked_subkeys_of_a_third_region_leave_room_for_an_unattached_revocation_whose_signer_is_unknown() {
    let net = Network::new();
    let depot = net.device(&net.root, &[]);
    let phone = caught_up(&net, &net.teams[0][1], &["r0"], &depot);
    net.teams[2][1..].iter().for_each(|device| give(&phone, &replaced(&net, device, 520, 0).1));
    let admin = net.enroll(&net.coordinators[1], Role::Admin);
    let tablet = net.enroll(&admin, Role::Device);
    give(&depot, &[admin.enrollment(), tablet.enrollment(), net.revoke(&admin, &tablet)]);
    give(&depot, &[net.revoke(&net.root, &net.coordinators[1])]);
    reconcile([&phone, &depot]);
    assert!(is_revoked(&phone, &tablet));
}

#[test]
fn a_signer_that_falls_and_is_enrolled_again_and_again_gets_only_two_rooms() {
    let net = Network::new();
    let (thief, depot) = (&net.teams[1][0], net.device(&net.root, &[]));
    let small = Settings { caps: Caps { unattached_per_signer: 8, ..settings().caps }, ..keeping(&["r0"]) };
    let phone = Device::join(net.platform(), net.teams[0][1].identity(), small).unwrap();
    let (signer, mut junk) = (net.enroll(thief, Role::Device), Vec::new());
    for role in [Role::Device, Role::Device, Role::Admin].repeat(10) {
        let deputy = net.enroll(thief, Role::Admin);
        let signer = net.enroll_again(&deputy, &signer, role);
        for news in [vec![deputy.enrollment(), signer.enrollment()], vec![net.revoke(thief, &deputy)]] {
            junk.extend(replaced(&net, &signer, 8, 0).1);
            give(&depot, &[news, junk.clone()].concat());
            reconcile([&phone, &depot]);
        }
    }
    assert_eq!(count_held(&phone, &junk), 2 * 8);
}

/// The bytes of a phone's second idle meeting with the first of so many phones, whose regions have 8,000 revoked subkeys each.
fn idle_bytes_among(regions: usize) -> u64 {
    let net = Network::new();
    let admins = Vec::from_iter((0..regions).map(|it| net.admin(&net.root, &format!("far{it}"))));
    let depot = net.device(&net.root, &Vec::from_iter(admins.iter().map(Member::enrollment)));
    let phone = caught_up(&net, &net.teams[0][1], &["r0"], &depot);
    let peers = Vec::from_iter(admins.iter().map(|admin| {
        let peer = caught_up(&net, admin, &[&admin.scope.to_string()], &depot);
        let (enrolled, revoked) = replaced(&net, admin, 8000, 0);
        give(&peer, &[enrolled, revoked].concat());
        reconcile([&phone, &peer]);
        peer
    }));
    net.meet(&phone, &peers[0], 10.0).assert_both(Outcome::Partial).bytes
}

#[test]
fn the_revoked_subkeys_of_several_regions_are_named_only_once() {
    assert!(idle_bytes_among(4) < 20_000);
}

#[test]
fn control_those_of_one_region_are() {
    assert!(idle_bytes_among(1) < 20_000);
}

#[test]
fn a_notice_from_outside_its_scopes_crosses_also_when_nothing_else_differs() {
    both_ways(|order| {
        let net = Network::new();
        let (admin, depot) = (&net.teams[1][0], net.device(&net.root, &[]));
        let phone = caught_up(&net, admin, &["r0"], &depot);
        let plan = phone.plan_revocation(net.teams[1][4].key()).unwrap();
        let before = held(&phone);
        give(&depot, &[phone.revoke(&plan, Vec::new()).unwrap()]);
        let signed = &held(&phone) - &before;
        assert!(!signed.is_subset(&held(&depot)));
        (0..2).for_each(|_| reconcile(order([&phone, &depot])));
        assert!(signed.is_subset(&held(&depot)));
    });
}

#[test]
fn many_such_notices_cross_a_few_in_each_meeting() {
    let net = Network::new();
    let (admin, depot) = (&net.teams[1][0], net.device(&net.root, &[]));
    let phone = caught_up(&net, admin, &["r0"], &depot);
    for _ in 0..40 {
        let stolen = net.enroll(admin, Role::Device);
        give(&phone, &[stolen.enrollment()]);
        let plan = phone.plan_revocation(stolen.key()).unwrap();
        give(&depot, &[stolen.enrollment(), phone.revoke(&plan, Vec::new()).unwrap()]);
    }
    let mut left = (0..200).map(|_| {
        reconcile([&phone, &depot]);
        (&held(&phone) - &held(&depot)).len()
    });
    assert_eq!(left.next(), Some(40 - 16));
    assert!(left.any(|left| left == 0));
}

/// A phone has kept a whole region for its size, and no longer does.
#[test]
fn a_revocation_of_a_subkey_that_a_phone_once_kept_is_passed_on() {
    for is_peer_whole in [true, false] {
        both_ways(|order| {
            let (net, disk) =
                (Network::new(), std::sync::Arc::new(meetsync::platform::MemoryDisk::default()));
            let (owner, sponsor) = (&net.teams[0][1], &net.teams[3][1]);
            let (stolen, team) = (net.enroll(sponsor, Role::Subkey), keeping(&["r0/t0"]));
            let wide = Settings { caps: Caps { kept_keys: 0, ..team.caps }, ..team.clone() };
            let depot = net.device_with(
                &net.root,
                &[stolen.enrollment()],
                Settings { caps: wide.caps, ..settings() },
            );
            let platform = meetsync::Platform { disk: disk.clone(), ..net.platform() };
            reconcile([&Device::join(platform, owner.identity(), wide).unwrap(), &depot]);

            let (phone, depot) =
                (net.restart(disk, owner, team), net.device(&net.root, &[stolen.enrollment()]));
            assert_eq!(count_held(&phone, &[stolen.enrollment()]), 1);
            let peer = if is_peer_whole { depot } else { caught_up(&net, &net.teams[3][2], &["r0"], &depot) };
            reconcile([&phone, &peer]);
            give(&phone, &[net.revoke(sponsor, &stolen)]);
            let (enrolled, later) = replaced(&net, owner, 100, 0);
            give(&phone, &[enrolled, later].concat());
            reconcile(order([&phone, &peer]));
            assert!(is_revoked(&peer, &stolen), "{is_peer_whole}");
        });
    }
}
