//! When the open connections of a key must end.

use std::sync::Arc;

use meetsync::fact::Role;
use meetsync::{Error, Settings, Standing};
use meetsync_testkit::link::meet;
use meetsync_testkit::{FaultyDisk, Member, roots, scope};

use crate::support::{Phone, settings};

/// An admin, her tablet and its subkey, and another's tablet.
fn members(root: &Member) -> [Member; 4] {
    let alma = root.enroll("alma", Role::Admin, "n");
    let tablet = alma.enroll("tablet", Role::Device, "n");
    let app = tablet.enroll("app", Role::Subkey, "n");
    [alma, tablet, app, root.enroll("other", Role::Device, "n")]
}

fn ended(server: &Phone, members: &[Member; 4]) -> [bool; 4] {
    members.each_ref().map(|member| server.must_disconnect(&member.key()).unwrap())
}

#[test]
fn a_stale_device_ends_those_of_revoked_and_cut_off_keys_only() {
    let [root, ..] = roots();
    let members = members(&root);
    let server = Phone::of(&root.enroll("server", Role::Device, "n"));
    assert_eq!(ended(&server, &members), [false; 4], "a wipe ends none");
    let server = server.holding(&members.each_ref().map(Member::enrollment));
    assert_eq!(ended(&server, &members), [false; 4]);
    let server = server.holding(&[members[0].revoke(&members[1])]);
    assert!(matches!(server.is_trusted(&members[1].key()), Err(Error::Stale(_))));
    assert_eq!(ended(&server, &members), [false, true, true, false]);
}

#[test]
fn a_revocation_counts_although_the_disk_has_declined_it() {
    let [root, ..] = roots();
    let (members, disk) = (members(&root), FaultyDisk::new(fastrand::Rng::with_seed(1)));
    let server = Phone::on(Arc::new(disk.clone()), &root.enroll("server", Role::Device, "n"), settings())
        .holding(&members.each_ref().map(Member::enrollment));
    disk.make_read_only();
    assert!(server.add_facts(&[members[0].revoke(&members[1]).bytes()]).is_err());
    assert_eq!(server.ledger().trust().unwrap().standing(&members[1].key()).unwrap(), Standing::Trusted);
    let ended = members.map(|member| matches!(server.must_disconnect(&member.key()), Ok(true)));
    assert_eq!(ended, [false, true, true, false]);
}

#[test]
fn and_a_cut_off_key_whose_enrollment_a_compaction_has_dropped() {
    let [root, ..] = roots();
    let members = members(&root);
    let facts = [&members.each_ref().map(Member::enrollment)[..], &[root.revoke(&members[0])]].concat();
    let server = Phone::caught_up(&root.enroll("server", Role::Device, "n")).holding(&facts);
    server.compact(&mut |_, _| {}).unwrap();
    assert_eq!(server.standing(members[1].key()), Standing::Unknown);
    meet(&server, &Phone::caught_up(&root).holding(&facts));
    assert_eq!(ended(&server, &members), [true, true, true, false]);
}

#[test]
fn also_on_a_stale_device_that_has_compacted() {
    let [root, ..] = roots();
    let members = members(&root);
    let facts = [&members.each_ref().map(Member::enrollment)[..], &[root.revoke(&members[0])]].concat();
    let server = Phone::caught_up(&root.enroll("server", Role::Device, "n")).holding(&facts);
    server.compact(&mut |_, _| {}).unwrap();
    assert!(matches!(server.is_trusted(&members[1].key()), Err(Error::Stale(_))));
    assert_eq!(ended(&server, &members), [true, true, true, false]);
}

#[test]
fn and_on_a_partial_device_after_a_compaction_or_once_it_has_caught_up_after_a_wipe() {
    let [root, ..] = roots();
    let (members, owner) = (members(&root), root.enroll("server", Role::Device, "n"));
    let empty = || Phone::with(&owner, Settings { keep: vec![scope("n")], ..settings() });
    let (server, depot) =
        (empty(), Phone::caught_up(&root).holding(&members.each_ref().map(Member::enrollment)));
    meet(&server, &depot);
    assert_eq!(members.each_ref().map(|it| server.standing(it.key())), [Standing::Trusted; 4]);
    let depot = depot.holding(&[root.revoke(&members[0])]);
    meet(&server, &depot);
    server.compact(&mut |_, _| {}).unwrap();
    let wiped = empty();
    assert_eq!(ended(&wiped, &members), [false; 4]);
    meet(&wiped, &depot);
    for server in [server, wiped] {
        assert_eq!(server.standing(members[1].key()), Standing::Unknown);
        assert_eq!(ended(&server, &members), [true, true, true, false]);
    }
}
