//! A handover changes no verdict until the leaver is revoked, and its status says what revoking would cost.

use meetsync::fact::{Body, Fact, Guardians, Role};
use meetsync::ticket::Invitation;
use meetsync::{AccessError, Device, Need, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::give;
use meetsync_testkit::{Member, Network, scope};

use super::fresh;

/// The fact by which `key` consents to `successor`.
fn consent_fact(key: &Member, successor: &Member) -> Fact {
    let consent = successor.consent_of(&key.secret, Guardians::default());
    key.sign(Body::Unknown { kind: 5, bytes: [&successor.key().0[..], &consent.signature.0].concat() })
}

/// The leaver coordinates `r0`. Its successor is on the roster of `hq`, where the leaver has no rights at all.
/// The thief of the leaver's key adds one tablet of its own, and enrolls that a second time, as a subkey.
#[test]
fn a_stolen_leaver_gets_no_key_into_a_team_outside_its_scope() {
    for is_subkey_too in [false, true] {
        let net = Network::new();
        let (leaver, successor, hq) = (&net.coordinators[0], net.admin(&net.root, "r0"), scope("hq"));
        let puppet = net.enroll(leaver, Role::Device);
        let mut facts = vec![successor.enrollment(), net.root.roster("hq", 1, &[&successor])];
        facts.extend([puppet.enrollment(), consent_fact(&puppet, &successor)]);
        facts.extend(is_subkey_too.then(|| net.enroll_again(leaver, &puppet, Role::Subkey).enrollment()));
        let (taking_over, door) = (fresh(&net, &successor, &facts), fresh(&net, &net.teams[1][4], &facts));
        assert!(!door.is_allowed(&puppet.key(), &hq).unwrap());

        let plan = taking_over.plan_takeover(&leaver.key()).unwrap();
        assert_eq!((&plan.keys[..], &plan.teams[..]), (&[puppet.key()][..], &[][..]));
        let shown = taking_over.inspect().unwrap().placement(&puppet.key()).unwrap().unwrap();
        assert_eq!((shown.role, shown.scope), (Role::Device, scope("r0")));
        taking_over.take_over(&leaver.key(), &plan.keys, plan.basis).unwrap();
        meet(&taking_over, &door);
        let before = door.is_allowed(&puppet.key(), &hq).unwrap();
        give(&door, &[net.revoke(&net.root, leaver)]);
        let after = door.is_allowed(&puppet.key(), &hq).unwrap();
        assert_eq!((before, after), (false, false), "let into hq, before and after the leaver's revocation");
    }
}

fn is_admin(device: &Device, member: &Member) -> bool {
    match device.check_access(&member.key(), &member.scope, Need::Admin) {
        Err(AccessError::Denied(_)) => false,
        answer => answer.map(|_| true).unwrap(),
    }
}

/// A standby admin has signed nothing yet. It is also a plain device under a second sponsor.
#[test]
fn a_handover_is_not_complete_while_revoking_the_leaver_would_end_an_admins_role() {
    let net = Network::new();
    let leaver = net.admin(&net.root, "west");
    let standby = net.admin(&leaver, "west/t");
    let as_device = net.enroll_again(&net.teams[1][0], &standby, Role::Device);
    let device = fresh(&net, &net.teams[2][4], &standby.chain);
    assert!(!device.handover_progress(&leaver.key()).unwrap().is_complete(), "the control: one sponsor");

    give(&device, &as_device.chain);
    let progress = device.handover_progress(&leaver.key()).unwrap();
    assert!(is_admin(&device, &standby));
    give(&device, &[net.revoke(&net.root, &leaver)]);
    assert!(!is_admin(&device, &standby));
    assert!(!progress.is_complete(), "it said that revoking costs nothing: {progress:?}");
}

/// The control for the first test's way of consenting.
#[test]
fn a_consent_that_is_made_by_hand_is_the_one_that_a_device_makes() {
    let net = Network::new();
    let (leaver, successor) = (&net.coordinators[0], net.admin(&net.root, "r0"));
    let tablet = net.enroll(leaver, Role::Device);
    let device = fresh(&net, &tablet, &[successor.enrollment(), tablet.enrollment()]);
    let invitation = Invitation::new(&successor.charter, &successor.secret, Guardians::default()).unwrap();
    let made = device.consent_to_successor(&leaver.key(), &invitation, WhenStale::Refuse, || true).unwrap();
    assert_eq!(made.body(), consent_fact(&tablet, &successor).body());
}
