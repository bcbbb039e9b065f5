//! What a revocation would change, told before it is signed.

use meetsync::Standing;
use meetsync::fact::Role;
use meetsync_admin::DeviceExt;
use meetsync_testkit::{roots, scope};

use crate::support::Phone;

#[test]
fn a_preview_tells_what_the_revocation_then_does() {
    let [root, other, _] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let deputy = admin.enroll("deputy", Role::Admin, "n/b");
    let [ana, twice, gone] = ["ana", "twice", "gone"].map(|name| admin.enroll(name, Role::Device, "n"));
    let [dropped, added] = ["dropped", "added"].map(|name| root.enroll(name, Role::Device, "n"));
    let people = [&admin, &deputy, &ana, &twice, &gone, &dropped, &added].map(|member| member.enrollment());
    let others = [
        other.enroll("twice", Role::Device, "n").enrollment(),
        admin.revoke(&gone),
        root.roster("n/a", 1, &[&dropped, &ana]),
        admin.roster("n/a", 2, &[&added, &ana]),
        deputy.roster("n/b", 1, &[&ana]),
        admin.roster("n/c", 1, &[&ana]),
        root.roster("n/c", 2, &[&added]),
    ];
    let phone = Phone::of(&root).holding(&[&people[..], &others, &ana.subkeys(3), &gone.subkeys(2)].concat());
    phone.tidy();

    let preview = phone.preview(&admin.key()).unwrap();
    let falling = &preview.falling;
    assert_eq!((falling.admins, falling.devices, falling.subkeys, preview.surviving), (1, 1, 3, 1));
    // The two subkeys of `gone` are cut off already, and its revocation lies in no subtree.
    assert_eq!((preview.facts, preview.teams, preview.exact), (10, 2, true));
    let [back, lost] = &preview.rosters[..] else { panic!("{preview:?}") };
    assert_eq!((&back.let_in, &back.shut_out), (&vec![dropped.key()], &vec![added.key()]));
    assert_eq!((&lost.team, &lost.after), (&scope("n/b"), &None));
    assert_eq!(phone.standing(ana.key()), Standing::Trusted);

    let trusted_before = phone.sound_audit().trusted_keys;
    let phone = phone.holding(&[root.revoke(&admin)]);
    assert_eq!(trusted_before - phone.sound_audit().trusted_keys, 1 + 5);
    assert_eq!(phone.trust().unwrap().apparent_roster(&back.team).unwrap(), back.after);
    assert_eq!(phone.preview(&admin.key()).unwrap().falling, Default::default());
}

#[test]
fn a_flood_is_counted_without_being_read_and_hides_no_other_device() {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let [thief, honest] = ["thief", "honest"].map(|name| admin.enroll(name, Role::Device, "n"));
    let people = [&admin, &thief, &honest].map(|member| member.enrollment());
    let phone = Phone::of(&root).holding(&[&people[..], &thief.subkeys(9000), &honest.subkeys(5)].concat());

    let preview = phone.preview(&admin.key()).unwrap();
    assert_eq!((preview.facts, preview.falling.devices, preview.exact), (9007, 2, false));
    assert_eq!(preview.falling.subkeys, 8005);
}

#[test]
fn a_sponsors_own_flood_hides_no_device_that_has_signed_or_is_on_its_roster() {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let devices: Vec<_> = (0..40).map(|n| admin.enroll(&n.to_string(), Role::Device, "n")).collect();
    let (listed, signers) = devices.split_at(20);
    let mut facts = [vec![admin.enrollment()], admin.subkeys(16_000)].concat();
    facts.extend(devices.iter().map(|device| device.enrollment()));
    facts.extend(signers.iter().flat_map(|device| device.subkeys(1)));
    facts.push(admin.roster("n", 1, &listed.iter().collect::<Vec<_>>()));

    let preview = Phone::of(&root).holding(&facts).preview(&admin.key()).unwrap();
    assert_eq!((preview.falling.devices, preview.exact), (40, false));
}
