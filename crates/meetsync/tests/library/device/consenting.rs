//! A consent lets the sponsor revoke the key for good, so an enrolled key gives a second one only with care.

use meetsync::fact::{Guardians, Role};
use meetsync::ticket::{Invitation, TicketError};
use meetsync::{CallerError, ConsentRefusal, Device, Error, Terms, WhenStale};
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, key, roots};

use crate::support::Phone;

fn invitation_of(sponsor: &Member) -> Invitation {
    Invitation::new(&sponsor.charter, &sponsor.secret, Guardians::default()).unwrap()
}

/// Why the device refuses, which it must do without troubling its owner.
fn refusal(device: &Device, invitation: &Invitation) -> ConsentRefusal {
    let ask_owner = || panic!("the owner was asked");
    match device.consent(invitation, invitation.guardians.clone(), WhenStale::SignAnyway, ask_owner) {
        Err(Error::Caller(CallerError::NoConsent(refusal))) => refusal,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_second_sponsor_gets_a_consent_only_from_a_fresh_device_whose_owner_agrees() {
    let [root, second, _] = roots();
    let tablet = root.enroll("tablet", Role::Device, "n");
    let (phone, sponsor) = (Phone::caught_up(&tablet), Phone::caught_up(&second));
    let invitation = sponsor.invite(Guardians::default()).unwrap();
    let consent = |agrees| phone.consent(&invitation, Guardians::default(), WhenStale::Refuse, || agrees);

    assert!(matches!(consent(true), Err(Error::Stale(_))));
    meet(&phone, &sponsor);
    assert!(matches!(consent(false), Err(Error::Caller(CallerError::NoConsent(ConsentRefusal::NotAgreed)))));
    let unasked = sponsor.enroll(consent(true).unwrap(), Role::Device, None, WhenStale::Refuse);
    assert!(matches!(unasked, Err(Error::Caller(CallerError::KnownKey(_)))));
    let terms = Terms { even_if_known: true, ..Terms::new(Role::Device) };
    sponsor.enroll_with(consent(true).unwrap(), terms, WhenStale::Refuse).unwrap();
}

#[test]
fn no_forged_invitation_gets_a_consent() {
    let [root, second, _] = roots();
    let phone = Phone::of(&root.enroll("tablet", Role::Device, "n"));
    let mut with_a_thief_as_guardian = invitation_of(&second);
    with_a_thief_as_guardian.guardians = Guardians::new([key("thief")], 1);
    let mut in_a_roots_name = invitation_of(&root.enroll("thief", Role::Admin, "n"));
    in_a_roots_name.sponsor = second.key();
    for forged in [with_a_thief_as_guardian, in_a_roots_name] {
        assert_eq!(forged.charter(), Err(TicketError::ForgedInvitation));
        assert_eq!(refusal(&phone, &forged), ConsentRefusal::BadInvitation);
    }
    assert_eq!(refusal(&phone, &invitation_of(&Member::founder("other"))), ConsentRefusal::BadInvitation);
}

#[test]
fn only_a_trusted_admin_that_is_not_below_the_key_gets_a_consent() {
    let [root, second, _] = roots();
    let own = root.enroll("own", Role::Admin, "n");
    let below = own.enroll("below", Role::Admin, "n").enroll("further below", Role::Admin, "n");
    let also_elsewhere = second.enroll("further below", Role::Admin, "n");
    let (stolen, tablet) =
        (root.enroll("stolen", Role::Admin, "s"), root.enroll("tablet", Role::Device, "s"));
    let cut_off = stolen.enroll("cut off", Role::Admin, "s");
    let chains = [&below, &also_elsewhere, &cut_off, &tablet].map(|member| member.chain.clone()).concat();
    let phone = Phone::of(&own).holding(&chains).holding(&[root.revoke(&stolen)]);

    for sponsor in [&stolen, &cut_off, &tablet, &root.enroll("stranger", Role::Admin, "s")] {
        assert_eq!(refusal(&phone, &invitation_of(sponsor)), ConsentRefusal::UntrustedSponsor);
    }
    for sponsor in [&own, &below] {
        assert_eq!(refusal(&phone, &invitation_of(sponsor)), ConsentRefusal::SponsorBelow);
    }
    assert_eq!(refusal(&Phone::of(&root), &invitation_of(&second)), ConsentRefusal::NotEnrolled);
}
