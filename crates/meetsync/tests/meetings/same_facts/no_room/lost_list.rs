//! The list of awaited facts is lost while it has revocations for which a full subtree had no room.

use std::time::Duration;

use meetsync::fact::Role;
use meetsync::{Device, Platform};
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, settings};
use meetsync_testkit::{Member, Network};

use super::stage::{Node, TEAM_BYTES, junk, raise};

#[derive(Clone, Copy, Debug)]
enum Loss {
    NeverSaved,
    Damaged,
    DamagedAfterRaise,
}

/// Returns the full depot, and the revoked keys.
fn lacking(net: &Network, loss: Loss) -> (Node<'_>, Vec<Member>) {
    let admin = &net.teams[0][0];
    let small = (0..100).flat_map(|_| junk(net, admin, 200));
    let history = Vec::from_iter(junk(net, admin, TEAM_BYTES - 8000).into_iter().chain(small));
    let depot = Node::new(net, 16, &[]);
    give(&depot, &history);
    let keys = Vec::from_iter((0..600).map(|_| net.enroll(admin, Role::Device)));
    let revoked = keys.iter().flat_map(|it| [it.enrollment(), net.revoke(admin, it)]);
    if matches!(loss, Loss::NeverSaved) {
        depot.disk.fail_writes_to(&["awaited.new"]);
    }
    depot.hear(&Vec::from_iter(history.iter().cloned().chain(revoked)));
    (depot, keys)
}

/// The same, once it has room and has got the enrollments of those keys alone.
fn after(net: &Network, loss: Loss) -> (Node<'_>, Vec<Member>) {
    let ((mut depot, keys), admin) = (lacking(net, loss), &net.teams[0][0]);
    let damage = |depot: &mut Node| {
        depot.disk.corrupt("awaited", |bytes| bytes[10] ^= 1);
        depot.restart();
    };
    match loss {
        Loss::NeverSaved => {
            depot.restart();
            depot.disk.stop_failing();
        }
        Loss::Damaged => damage(&mut depot),
        Loss::DamagedAfterRaise => {}
    }
    give(&depot, &[raise(&net.coordinators[0], admin)]);
    depot.hear(&Vec::from_iter(keys.iter().map(Member::enrollment)));
    if matches!(loss, Loss::DamagedAfterRaise) {
        damage(&mut depot);
    }
    depot.restart();
    net.clock.advance(Duration::from_secs(1));
    depot.hear(&[]);
    (depot, keys)
}

#[test]
fn none_of_those_keys_gets_a_yes_and_other_regions_keys_do() {
    for loss in [Loss::NeverSaved, Loss::Damaged, Loss::DamagedAfterRaise] {
        let net = Network::new();
        let (depot, keys) = after(&net, loss);
        assert!(keys.iter().all(|it| depot.trusts(&it.key()) != Some(true)), "{loss:?}");
        let mut others = net.teams.iter().flatten().filter(|it| !it.scope.as_str().starts_with("r0"));
        assert!(others.all(|it| depot.trusts(&it.key()) == Some(true)), "{loss:?}");
    }
}

#[test]
fn nor_after_a_handover() {
    let net = Network::new();
    let (mut depot, keys) = lacking(&net, Loss::Damaged);
    depot.disk.corrupt("awaited", |bytes| bytes[10] ^= 1);
    depot.restart();
    depot.hear(&[]);
    let successor = net.admin(&net.root, "r0");
    let admin = net.enroll_again(&successor, &net.teams[0][0], Role::Admin);
    give(&depot, &[net.revoke(&net.root, &net.coordinators[0])]);
    let copies = keys.iter().map(|key| net.enroll_again(&admin, key, Role::Device).enrollment());
    depot.hear(&Vec::from_iter([&successor, &admin].map(Member::enrollment).into_iter().chain(copies)));
    assert!(keys.iter().all(|it| depot.trusts(&it.key()) != Some(true)));
}

#[test]
fn the_wait_ends_with_a_period_or_the_declaration() {
    for is_declared in [false, true] {
        let net = Network::new();
        let ((depot, _), tablet) = (after(&net, Loss::Damaged), net.teams[0][1].key());
        assert_eq!(depot.trusts(&tablet), None);
        if is_declared {
            depot.declare_handed_in_again().unwrap();
        } else {
            net.clock.advance(settings().stale_after);
            depot.hear(&[]);
        }
        assert_eq!(depot.trusts(&tablet), Some(true));
    }
}

#[test]
fn nor_if_the_settings_have_made_room() {
    let net = Network::new();
    let (depot, keys) = lacking(&net, Loss::Damaged);
    let disk = depot.disk.clone();
    drop(depot);
    disk.corrupt("awaited", |bytes| bytes[10] ^= 1);
    let depot =
        Device::open(Platform { disk, ..net.platform() }, net.teams[16][4].identity(), settings()).unwrap();
    meet(&depot, &net.device(&net.root, &Vec::from_iter(keys.iter().map(Member::enrollment))));
    assert!(
        keys.iter().all(|it| !matches!(depot.is_trusted(&it.key()), Ok(true))),
        "a yes for a revoked key"
    );
}

#[test]
#[should_panic(expected = "a yes for a revoked key")] // Known issue: bug 12450.
fn nor_a_period_later() {
    let net = Network::new();
    let (depot, keys) = after(&net, Loss::Damaged);
    net.clock.advance(settings().stale_after);
    depot.hear(&[]);
    assert!(keys.iter().all(|it| depot.trusts(&it.key()) != Some(true)), "a yes for a revoked key");
}
