//! A full disk has kept only the names of some revoked keys, and none of the device's usual peers has their revocations.

use meetsync::Device;
use meetsync_testkit::network::{give, maintain};

use crate::bulk::{device, dock};
use crate::tablet::{Room, Tablet};

/// About how many keys it refuses, once it has room and has had the `cure`, which is given the carrier and the tablet.
fn refusals_after(cure: impl Fn(&Tablet, [&Device; 2])) -> usize {
    let scene = Tablet::with(Room::Small);
    let (keys, enrollments, revocations) = scene.junk();
    let tablet = scene.set_up(&enrollments);
    let carrier = device(&scene.net, &scene.net.teams[20][4], &[&enrollments[..], &revocations].concat());
    scene.store.fill_up();
    meetsync_testkit::link::meet(&carrier, &tablet);
    scene.store.make_room();
    cure(&scene, [&carrier, &tablet]);
    maintain(&tablet);
    scene.meet_witnesses(&tablet, &enrollments);
    keys.iter().filter(|key| tablet.is_trusted(&key.key()).is_err()).count()
}

#[test]
fn meeting_the_carrier_again_ends_the_refusals() {
    assert_eq!(refusals_after(|_, [carrier, tablet]| _ = dock(carrier, tablet)), 0);
}

#[test]
fn so_does_revoking_the_thief_above_those_keys() {
    let revoke = |Tablet { net, .. }: &Tablet, [_, tablet]: [&Device; 2]| {
        give(tablet, &[net.revoke(&net.teams[0][0], &net.teams[0][4])]);
    };
    assert_eq!(refusals_after(revoke), 0);
}

#[test]
#[should_panic(expected = "it needs a person")] // Known issue: bug 1341.
fn names_whose_revocations_no_peer_holds_need_no_person() {
    assert_eq!(refusals_after(|_, _| ()), 0, "it needs a person");
}
