//! Further enrollments of a key, to mislead the device that signs a revocation.

use itertools::iproduct;
use meetsync::fact::{Cosignature, Fact, Guardians, Role};
use meetsync_testkit::link::both_ways;
use meetsync_testkit::network::{give, is_revoked};
use meetsync_testkit::{Member, Network, key};

/// An accomplice enrolls `key` as an admin under so many new admins.
fn decoys(net: &Network, key: &Member, count: usize, guardians: &Guardians) -> Vec<Fact> {
    let decoy = |_| {
        let sybil = net.enroll(&net.teams[0][0], Role::Admin);
        let again =
            net.enroll_key(&sybil, key.secret.clone(), Role::Admin, sybil.scope.clone(), guardians.clone());
        [sybil.enrollment(), again.enrollment()]
    };
    (0..count).flat_map(decoy).collect()
}

#[test]
fn no_number_of_other_sponsors_keeps_a_keys_own_from_revoking_it() {
    let net = Network::new();
    let [admin, stolen, ..] = &net.teams[1][..] else { unreachable!() };
    let device = net.device(admin, &decoys(&net, stolen, 300, &Guardians::default()));
    device.revoke(&device.plan_revocation(stolen.key()).unwrap(), Vec::new()).unwrap();
    assert!(is_revoked(&device, stolen));
}

/// Has `signer` revoke `stolen`, with and without `decoys` that only it holds, and carry that to a peer.
fn assert_no_slower(net: &Network, signer: &Member, cosigners: &[Member], stolen: &Member, decoys: &[Fact]) {
    both_ways(|order| {
        let [usual, misled] = [&[], decoys].map(|held| {
            let (carrier, other) = (net.device(signer, held), net.device(&net.teams[21][4], &[]));
            let plan = carrier.plan_revocation(stolen.key()).unwrap();
            let cosignatures =
                cosigners.iter().map(|guardian| net.new_device(guardian).cosign(&plan).unwrap());
            let revocation = carrier.revoke(&plan, cosignatures.collect()).unwrap();
            let relay = net.device(&net.teams[20][4], held);
            give(&relay, &[revocation]);
            let [dialer, listener] = order([&relay, &other]);
            net.meet_until(dialer, listener, 3.0, || is_revoked(&other, stolen)).reached.unwrap()
        });
        assert!(misled < usual + 0.25, "{misled} round trips, and {usual} without the decoys");
    });
}

#[test]
fn a_revocation_names_the_enrollment_that_peers_hold() {
    let net = Network::new();
    let [admin, stolen, ..] = &net.teams[1][..] else { unreachable!() };
    assert_no_slower(&net, admin, &[], stolen, &decoys(&net, stolen, 1, &Guardians::new([admin.key()], 1)));
}

#[test]
fn an_admin_does_not_slow_its_own_revocation_by_promoting_its_guardian() {
    let net = Network::new();
    let [thief, guardian, cosigner, ..] = &net.teams[1][..] else { unreachable!() };
    // Consent does not cover the role, so the thief needs only the guardian's first enrollment for this.
    let promoted = net.enroll_key(
        thief,
        guardian.secret.clone(),
        Role::Admin,
        thief.scope.clone(),
        Guardians::default(),
    );
    assert_no_slower(&net, guardian, std::slice::from_ref(cosigner), thief, &[promoted.enrollment()]);
}

/// The decoy's only guardian is the thief's, and so it needs fewer cosigners than the real enrollment.
#[test]
fn guardians_of_the_thiefs_choice_do_not_keep_the_real_ones_from_revoking() {
    let net = Network::new();
    let (guardians, scope) = (&net.teams[5][1..4], &net.teams[0][0].scope);
    let cases = [(3, &guardians[0]), (2, &net.teams[6][0])];
    for ((quorum, author), is_decoy_older) in iproduct!(cases, [false, true]) {
        let real = Guardians::new(guardians.iter().map(Member::key), quorum);
        let stolen = net.enroll_key(&net.coordinators[0], net.new_key(), Role::Admin, scope.clone(), real);
        let mut history = decoys(&net, &stolen, 1, &Guardians::new([key("the thief's")], 1));
        history.insert(if is_decoy_older { history.len() } else { 0 }, stolen.enrollment());
        let device = net.device(author, &history);

        let plan = device.plan_revocation(stolen.key()).unwrap();
        assert!(is_decoy_older || plan.enrollment == stolen.enrollment().id());
        let cosigners = guardians.iter().filter(|guardian| guardian.key() != author.key());
        let cosign =
            |by: &Member| Cosignature::sign(&by.secret, device.network(), author.key(), stolen.key());
        device.revoke(&plan, cosigners.map(|by| cosign(by).unwrap()).collect()).unwrap();
        assert!(is_revoked(&device, &stolen));
    }
}
