//! A fact that names a missing one is durable, has no effect, and counts against a cap.

use meetsync::Settings;
use meetsync::fact::Role;
use meetsync::trust::{Intake, Refusal, Standing};

use crate::support::{Phone, roots, settings};

#[test]
fn a_waiting_revocation_survives_a_restart_and_is_in_force_with_its_enrollment() {
    let [root, ..] = roots();
    let tablet = root.enroll("tablet", Role::Device, "n");
    let revocation = root.revoke(&tablet);
    let phone = Phone::of(&root);
    assert_eq!(phone.add(std::slice::from_ref(&revocation)), [Intake::Pending]);

    let phone = phone.restart();
    assert_eq!((phone.status().unwrap().pending_facts, phone.fact(&revocation.id()).unwrap()), (1, None));
    assert_eq!(phone.standing(tablet.key()), Standing::Unknown);

    let (device, key) = (meetsync::Device::clone(&phone), tablet.key());
    phone.on_change(move || assert_eq!(device.trust().unwrap().standing(&key).unwrap(), Standing::Revoked));
    let phone = phone.holding(&tablet.chain).restart();
    assert_eq!((phone.standing(key), phone.status().unwrap().pending_facts), (Standing::Revoked, 0));
}

#[test]
fn the_cap_holds_across_restarts_and_frees_up_again() {
    let [root, ..] = roots();
    let [late, never] = ["late", "never"].map(|name| root.enroll(name, Role::Device, "n"));
    let (waiting, more) = (late.subkeys(4), never.subkeys(1));
    let full = || Intake::Refused(Refusal::TooManyPending);
    let phone = Phone::with(&root, Settings { max_pending_facts: 3, ..settings() });
    assert_eq!(phone.add(&waiting), [Intake::Pending, Intake::Pending, Intake::Pending, full()]);

    let phone = phone.restart();
    assert_eq!(phone.add(&[waiting[0].clone(), more[0].clone()]), [Intake::Pending, full()]);
    // Facts that bring what they name never wait, whatever their order.
    let other = root.enroll("other", Role::Device, "n");
    let phone = phone.holding(&[other.subkeys(5), other.chain].concat()).holding(&late.chain);
    assert_eq!(phone.add(&more), [Intake::Pending]);
    assert_eq!(phone.sound_audit().pending_facts, 1);
}

#[test]
fn a_waiting_fact_that_turns_out_unauthorised_has_no_effect_and_frees_its_place() {
    let [root, ..] = roots();
    let device = root.enroll("device", Role::Device, "n");
    let phone = Phone::of(&root);
    assert_eq!(phone.add(&[device.revoke(&root)]), [Intake::Pending]);
    let phone = phone.holding(&device.chain).restart();
    let status = phone.status().unwrap();
    assert_eq!((status.standing, status.facts, status.pending_facts), (Standing::Trusted, 2, 0));
}
