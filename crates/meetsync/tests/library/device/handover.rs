//! An admin leaves, and its keys go to a successor. The thieves here try to make devices sign by themselves.

use std::sync::{Arc, Mutex};

use meetsync::fact::{Body, Consent, Fact, Guardians, Key, Role, Roster};
use meetsync::ticket::Invitation;
use meetsync::{CallerError, ConsentRefusal, Device, Error, Standing, Takeover, WhenStale};
use meetsync_admin::DeviceExt;
use meetsync_testkit::link::meet;
use meetsync_testkit::network::{give, held};
use meetsync_testkit::{Member, Network, key, roots, scope, secret};

use super::rosters::SlowKey;
use crate::support::Phone;

const TEAM: &str = "n/t";

/// The leaver coordinates `n`. Below it is a team's admin, with a tablet that has a subkey, and a stolen tablet.
struct Region {
    root: Member,
    leaver: Member,
    successor: Member,
    admin: Member,
    tablet: Member,
    stolen: Member,
    facts: Vec<Fact>,
}

impl Region {
    fn new() -> Self {
        let [root, ..] = roots();
        let [leaver, successor] = ["leaver", "successor"].map(|name| root.enroll(name, Role::Admin, "n"));
        let admin = leaver.enroll_guarded("admin", Role::Admin, TEAM, Guardians::new([key("tablet")], 1));
        let [tablet, stolen] = ["tablet", "stolen"].map(|name| admin.enroll(name, Role::Device, TEAM));
        let app = tablet.enroll("app", Role::Subkey, TEAM);
        let mut facts = [&successor, &app, &stolen].map(|member| member.chain.clone()).concat();
        facts.push(admin.roster(TEAM, 1, &[&admin]));
        facts.push(admin.roster(TEAM, 2, &[&admin, &tablet, &stolen]));
        facts.push(leaver.roster("n/office", 7, &[&admin]));
        Self { root, leaver, successor, admin, tablet, stolen, facts }
    }

    fn phone(&self, owner: &Member) -> Phone {
        Phone::with_whole_past(owner).holding(&self.facts)
    }

    fn consent(&self, phone: &Phone) -> Result<Fact, Error> {
        phone.consent_to_successor(
            &self.leaver.key(),
            &invitation_of(&self.successor),
            WhenStale::SignAnyway,
            || true,
        )
    }

    /// The phones of the successor and the admin, once the admin has heard that it was taken over.
    fn taken_over(&self) -> (Phone, Phone) {
        let (successor, admin) = (self.phone(&self.successor), self.phone(&self.admin));
        self.consent(&admin).unwrap();
        meet(&admin, &successor);
        take_over(&successor, &self.leaver.key(), &[admin.key()]).unwrap();
        meet(&admin, &successor);
        (successor, admin)
    }
}

/// Accepts the plan as it is now. If that is refused, so must the takeover be.
fn take_over(successor: &Phone, leaver: &Key, keys: &[Key]) -> Result<Takeover, Error> {
    successor.take_over(leaver, keys, successor.plan_takeover(leaver).unwrap_or_default().basis)
}

fn invitation_of(sponsor: &Member) -> Invitation {
    Invitation::new(&sponsor.charter, &sponsor.secret, Guardians::default()).unwrap()
}

/// A meeting, and what each device then does by itself.
fn meet_and_follow(dialer: &Phone, listener: &Phone) {
    meet(dialer, listener);
    dialer.follow_handovers().unwrap();
    listener.follow_handovers().unwrap();
}

/// A person looks at the late copy, agrees to all of it, and of any disputed members keeps the admin and the tablet.
pub(super) fn copy_late(phone: &Phone) -> Takeover {
    copy_late_keeping(phone, &[key("admin"), key("tablet")])
}

fn copy_late_keeping(phone: &Phone, stays: &[Key]) -> Takeover {
    let plan = phone.plan_late_copy().unwrap();
    assert_eq!(phone.has_late_copy().unwrap(), !plan.is_empty());
    let decisions = Vec::from_iter(plan.disputed.iter().map(|one| meetsync::MemberDecision {
        team: one.team.clone(),
        key: one.key,
        belongs: stays.contains(&one.key),
    }));
    let done = phone.copy_late_deciding(&plan.keys, plan.basis, &decisions).unwrap();
    assert_eq!(done == plan, decisions.iter().all(|one| !one.belongs));
    assert!(!phone.has_late_copy().unwrap());
    plan
}

fn is_enrolled_below(phone: &Phone, key: Key, above: Key) -> bool {
    phone.trust().unwrap().grants(&key).unwrap().iter().any(|grant| grant.chain.contains(&above))
}

#[test]
fn nobody_is_locked_out_at_any_step_and_revoking_the_leaver_then_costs_nothing() {
    let region = Region::new();
    let phones =
        [&region.root, &region.successor, &region.admin, &region.tablet].map(|one| region.phone(one));
    let ([root, successor, admin, tablet], leaver) = (&phones, region.leaver.key());
    for phone in [successor, admin, tablet] {
        meet(phone, root);
    }
    let all_is_well = || {
        for phone in &phones {
            for name in ["admin", "tablet", "app"] {
                assert!(phone.is_allowed(&key(name), &scope(TEAM)).unwrap(), "{name}");
            }
            assert!(phone.is_allowed(&key("admin"), &scope("n/office")).unwrap());
            assert!(phone.conflicts(None, None, 1).unwrap().conflicts.is_empty());
        }
    };
    let step = |dialer, listener| {
        meet_and_follow(dialer, listener);
        all_is_well();
    };
    let waits_for = || {
        let progress = successor.handover_progress(&leaver).unwrap();
        (Vec::from_iter(progress.to_take_over), Vec::from_iter(progress.to_sign_again))
    };

    assert_eq!(waits_for(), (vec![admin.key()], vec![]));
    region.consent(admin).unwrap();
    step(admin, root);
    step(root, successor);
    let plan = successor.plan_takeover(&leaver).unwrap();
    assert_eq!((&plan.keys[..], &plan.teams[..]), (&[admin.key()][..], &[scope("n/office")][..]));
    assert_eq!(successor.take_over(&leaver, &plan.keys, plan.basis).unwrap(), plan);
    assert_eq!(successor.plan_takeover(&leaver).unwrap(), Default::default());
    assert_eq!(waits_for(), (vec![], vec![admin.key()]));
    step(admin, successor);
    step(tablet, admin);
    step(admin, successor);
    assert_eq!(waits_for(), (vec![], vec![tablet.key()]));
    step(tablet, successor);
    step(successor, root);

    let preview = root.preview(&leaver).unwrap();
    assert_eq!((preview.falling, preview.teams, preview.exact), (Default::default(), 0, true));
    root.revoke(&root.plan_revocation(leaver).unwrap(), Vec::new()).unwrap();
    all_is_well();
    for phone in [tablet, admin, successor] {
        step(phone, root);
        assert_eq!((phone.standing(leaver), phone.follow_handovers().unwrap()), (Standing::Revoked, 0));
        phone.sound_audit();
    }
    let explained = tablet.explain(&admin.key(), None).unwrap();
    assert_eq!(explained.chains[0].links[2].guardians, Guardians::new([key("tablet")], 1));
}

#[test]
fn a_device_that_hears_of_the_revocation_first_still_gets_its_new_chain() {
    [true, false].into_iter().for_each(hear_of_the_revocation_first);
}

fn hear_of_the_revocation_first(are_revoked_keys_equal: bool) {
    let region = Region::new();
    let (successor, admin) = region.taken_over();
    admin.follow_handovers().unwrap();
    meet(&admin, &successor);
    let revocation = [region.root.revoke(&region.leaver)];
    let (successor, admin) = (successor.holding(&revocation), admin.holding(&revocation));

    let unattached_revocation = region.root.revoke(&region.root.enroll("unknown", Role::Subkey, "s"));
    let successor =
        successor.holding(&Vec::from_iter((!are_revoked_keys_equal).then_some(unattached_revocation)));

    // Neither has heard of the handover, and one holds that it is cut off itself.
    let outsider = region.phone(&region.root.enroll("outsider", Role::Device, "s")).holding(&revocation);
    let tablet = region.phone(&region.tablet).holding(&revocation);
    for (phone, peer) in [(&outsider, &admin), (&tablet, &successor)] {
        assert_eq!(phone.standing(tablet.key()), Standing::CutOff);
        meet(phone, peer);
        assert!(phone.is_allowed(&tablet.key(), &scope(TEAM)).unwrap());
    }
    // It signs again what was cut off only when asked, and says no yes for that before a witness could tell of its revocation.
    assert_eq!((tablet.follow_handovers().unwrap(), tablet.standing(key("app"))), (0, Standing::CutOff));
    assert_eq!((copy_late(&tablet).keys, tablet.standing(key("app"))), (vec![key("app")], Standing::Trusted));
    let answer = (are_revoked_keys_equal, tablet.is_trusted(&key("app")));
    assert!(matches!(answer, (true, Ok(true)) | (false, Err(Error::Stale(_)))), "{answer:?}");
    let app = region.tablet.enroll("app", Role::Subkey, TEAM);
    meet(&tablet, &admin.holding(&[region.root.revoke(&app)]));
    assert!(!tablet.is_trusted(&key("app")).unwrap());
}

#[test]
fn no_revoked_key_comes_along_and_its_revocation_does() {
    let mut region = Region::new();
    let second = region.leaver.enroll("second admin", Role::Admin, "n/u");
    region.facts.push(second.enrollment());
    let its_consent = region.consent(&region.phone(&second)).unwrap();
    // With no notices, which would fall with the leaver anyway.
    region.facts.extend([its_consent, region.leaver.revoke(&second), region.leaver.revoke(&region.stolen)]);
    let below = second.enroll("stolen with it", Role::Device, "n/u");
    region.facts.push(region.leaver.notice(&region.leaver.revoke(&below)));
    let (successor, admin) = region.taken_over();
    assert_eq!(take_over(&successor, &region.leaver.key(), &[second.key()]).unwrap(), Default::default());
    admin.follow_handovers().unwrap();
    meet(&admin, &successor);
    for revoked in [second.key(), region.stolen.key()] {
        assert!(!is_enrolled_below(&successor, revoked, successor.key()));
    }

    // The copied roster still lists the stolen tablet, and another stolen admin enrolls it anew.
    let successor = successor.holding(&[region.root.revoke(&region.leaver)]);
    let newcomer = Phone::caught_up(&region.root.enroll("newcomer", Role::Device, "n"));
    meet(&newcomer, &successor);
    let again = region.root.enroll("thief", Role::Admin, "n").enroll("stolen", Role::Device, TEAM);
    let newcomer = newcomer.holding(&again.chain);
    assert!(!newcomer.is_allowed(&again.key(), &scope(TEAM)).unwrap());
    assert_eq!([second.key(), below.key()].map(|key| newcomer.standing(key)), [Standing::Revoked; 2]);
}

#[test]
fn a_stale_device_waits_and_so_hears_of_a_theft_first() {
    let region = Region::new();
    let (successor, admin) = region.taken_over();
    let (successor, admin) = (successor.restart(), admin.restart());
    assert!(matches!(successor.plan_takeover(&region.leaver.key()), Err(Error::Stale(_))));
    assert_eq!(admin.follow_handovers().unwrap(), 0);

    meet_and_follow(&admin, &successor.holding(&[region.root.revoke(&region.stolen)]));
    assert!(is_enrolled_below(&admin, key("tablet"), key("successor")));
    assert!(!is_enrolled_below(&admin, key("stolen"), key("successor")));
}

#[test]
fn the_keys_of_a_revoked_leaver_are_not_handed_over() {
    let region = Region::new();
    let (successor, admin) = (region.phone(&region.successor), region.phone(&region.admin));
    region.consent(&admin).unwrap();
    meet(&admin, &successor);
    meet(&region.phone(&region.root), &successor);
    let revocation = [region.root.revoke(&region.leaver)];
    let (successor, admin) = (successor.holding(&revocation), admin.holding(&revocation));
    assert!(matches!(
        take_over(&successor, &region.leaver.key(), &[admin.key()]),
        Err(Error::Caller(CallerError::NotEntitled))
    ));
    assert!(matches!(
        region.consent(&admin),
        Err(Error::Caller(CallerError::NoConsent(ConsentRefusal::NotEnrolled)))
    ));
}

#[test]
fn a_successor_that_would_fall_too_or_cannot_enroll_the_key_gets_no_consent() {
    let region = Region::new();
    let deputy = region.leaver.enroll("deputy", Role::Admin, "n");
    let elsewhere = region.root.enroll("elsewhere", Role::Admin, "s");
    let admin = region.phone(&region.admin).holding(&[deputy.enrollment(), elsewhere.enrollment()]);
    for unfit in [&deputy, &elsewhere, &region.leaver] {
        let ask_owner = || panic!("the owner was asked");
        let refused = admin.consent_to_successor(
            &key("leaver"),
            &invitation_of(unfit),
            WhenStale::SignAnyway,
            ask_owner,
        );
        assert!(
            matches!(refused, Err(Error::Caller(CallerError::NoConsent(ConsentRefusal::UnfitSuccessor)))),
            "{refused:?}"
        );
    }
}

#[test]
fn a_stolen_key_cannot_shed_its_guardians_and_nobody_is_taken_unasked() {
    let region = Region::new();
    let network = region.root.charter.id();
    let unguarded = Consent::sign(&secret("admin"), network, key("successor"), Guardians::default()).unwrap();
    let bytes = [&key("successor").0[..], &unguarded.signature.0].concat();
    let successor =
        region.phone(&region.successor).holding(&[region.admin.sign(Body::Unknown { kind: 5, bytes })]);
    meet(&successor, &region.phone(&region.root));
    assert_eq!(take_over(&successor, &key("leaver"), &[key("admin")]).unwrap().keys, []);
}

#[test]
fn neither_a_second_sponsor_nor_a_sponsors_repeats_make_a_device_sign() {
    let region = Region::new();
    let mut facts = vec![region.successor.enroll("tablet", Role::Device, TEAM).enrollment()];
    facts.extend(
        (0..40).map(|n| region.admin.enroll("tablet", Role::Device, &format!("{TEAM}/{n}")).enrollment()),
    );
    facts.push(region.admin.enroll("tablet", Role::Admin, TEAM).enrollment());
    let tablet = region.phone(&region.tablet).holding(&facts);
    meet(&tablet, &region.phone(&region.root));
    assert_eq!(tablet.follow_handovers().unwrap(), 0);
}

#[test]
fn two_stolen_admins_get_a_bounded_number_of_copies_and_compacting_ends_that() {
    let region = Region::new();
    let thief = region.root.enroll("thief", Role::Admin, "n");
    let (tablet, root) = (region.phone(&region.tablet).holding(&thief.chain), region.phone(&region.root));
    let give_chain = |above: &Member| {
        tablet.add(&above.enroll("admin", Role::Admin, TEAM).enroll("tablet", Role::Device, TEAM).chain);
        meet(&tablet, &root);
        tablet.follow_handovers().unwrap()
    };
    let mut signed = 0;
    for n in 0..40 {
        let made_up = thief.enroll(&format!("made up {n}"), Role::Admin, "n");
        signed += give_chain(&made_up);
        // To make room for the next.
        tablet.add(&[thief.revoke(&made_up)]);
    }
    assert_eq!(signed, 15);

    tablet.add(&[region.root.revoke(&thief)]);
    tablet.compact(&mut |_, _| {}).unwrap();
    assert_eq!(give_chain(&region.successor), 1);
}

/// The tablet's coordinator is replaced again and again, or its own admin is.
#[test]
fn a_device_follows_any_number_of_honest_handovers() {
    for is_its_sponsor in [false, true] {
        let region = Region::new();
        let (tablet, root) = (region.phone(&region.tablet), region.phone(&region.root));
        let (above, leaver) =
            if is_its_sponsor { (&region.leaver, &region.admin) } else { (&region.root, &region.leaver) };
        let mut leaver = leaver.clone();
        for number in 1..40 {
            let successor = above.enroll(&format!("successor {number}"), Role::Admin, "n");
            tablet.add(&successor.chain);
            let sponsor = if is_its_sponsor {
                let invitation = invitation_of(&successor);
                tablet
                    .consent_to_successor(&leaver.key(), &invitation, WhenStale::SignAnyway, || true)
                    .unwrap();
                successor.clone()
            } else {
                successor.enroll("admin", Role::Admin, TEAM)
            };
            tablet.add(&sponsor.enroll("tablet", Role::Device, TEAM).chain);
            meet_and_follow(&tablet, &root);
            tablet.add(&[above.revoke(&leaver)]);
            assert_eq!(tablet.standing(key("app")), Standing::Trusted, "handover {number}");
            leaver = successor;
        }
    }
}

#[test]
#[should_panic(expected = "its subkey has fallen")] // Known issue: bug 4150.
fn also_if_no_root_chose_the_successors() {
    let region = Region::new();
    let (tablet, root) = (region.phone(&region.tablet), region.phone(&region.root));
    let mut revocation = region.root.revoke(&region.leaver);
    for number in 1..40 {
        let successor = region.successor.enroll(&format!("successor {number}"), Role::Admin, "n");
        tablet.add(&successor.enroll("admin", Role::Admin, TEAM).enroll("tablet", Role::Device, TEAM).chain);
        meet_and_follow(&tablet, &root);
        tablet.add(&[revocation]);
        assert_eq!(tablet.standing(key("app")), Standing::Trusted, "its subkey has fallen");
        revocation = region.successor.revoke(&successor);
    }
}

#[test]
fn what_is_signed_meanwhile_follows_and_a_thiefs_roster_does_not() {
    let region = Region::new();
    let (successor, admin) = region.taken_over();
    assert_eq!(admin.follow_handovers().unwrap(), 4, "two tablets, and her two rosters");
    let late = Consent::sign(&secret("late"), admin.network(), admin.key(), Guardians::default()).unwrap();
    admin.enroll(late, Role::Device, None, WhenStale::Refuse).unwrap();
    admin.sign_roster(scope(TEAM), None, vec![key("late")], WhenStale::Refuse).unwrap();
    let thief = region.root.enroll("thief", Role::Admin, "n");
    let successor = successor.holding(&[thief.enrollment(), thief.roster(TEAM, 9, &[&thief])]);
    meet_and_follow(&admin, &successor);

    let admin = admin.holding(&[region.root.revoke(&region.leaver), region.root.revoke(&thief)]);
    assert_eq!(admin.roster(&scope(TEAM)).unwrap().unwrap().members, [key("late")]);
    assert!(admin.is_allowed(&key("late"), &scope(TEAM)).unwrap());
}

/// A key's admin enrollments are read before the others, so each role has chains of its own to use up.
#[test]
fn promoting_the_device_gets_two_stolen_admins_one_more_round_of_copies_and_no_third() {
    let region = Region::new();
    let thief = region.root.enroll("thief", Role::Admin, "n");
    let (tablet, root) = (region.phone(&region.tablet).holding(&thief.chain), region.phone(&region.root));
    let mut signed = 0;
    for (n, role) in [Role::Device, Role::Admin].repeat(2).into_iter().flat_map(|role| [role; 20]).enumerate()
    {
        let made_up = thief.enroll(&format!("made up {n}"), Role::Admin, "n");
        tablet.add(&made_up.enroll("admin", Role::Admin, TEAM).enroll("tablet", role, TEAM).chain);
        meet(&tablet, &root);
        signed += tablet.follow_handovers().unwrap();
    }
    assert_eq!(signed, 31);
}

#[test]
fn nothing_that_a_thief_below_has_signed_is_copied_by_the_key_above_it() {
    let mut region = Region::new();
    let thief = region.admin.enroll("thief", Role::Admin, TEAM);
    let puppet = thief.enroll("puppet", Role::Device, TEAM);
    region.facts.extend([thief.enrollment(), puppet.enrollment(), thief.notice(&thief.revoke(&puppet))]);
    region.facts.extend([TEAM, "n/t/made-up"].map(|team| thief.roster(team, 9, &[&thief])));
    let (_, admin) = region.taken_over();
    assert_eq!(admin.follow_handovers().unwrap(), 5, "three enrollments, and her own two rosters");

    let admin = admin.holding(&[region.root.revoke(&region.leaver)]);
    assert_eq!(admin.roster(&scope(TEAM)).unwrap().unwrap().version, 2);
    assert_eq!(admin.roster(&scope("n/t/made-up")).unwrap(), None);
}

/// The plan names each key and team once, and no notice. The copies would outlast the leaver's revocation.
#[test]
fn a_stolen_leaver_cannot_hide_a_flood_behind_the_plan() {
    let floods: [fn(&Region, u64) -> Vec<Fact>; 3] = [
        |region, n| vec![region.leaver.enroll("admin", Role::Admin, &format!("n/{n}")).enrollment()],
        |region, n| [&region.admin, &region.stolen].map(|one| region.leaver.roster("n/x", n, &[one])).into(),
        |region, n| {
            let puppet = region.leaver.enroll(&format!("puppet {n}"), Role::Device, "n");
            vec![region.leaver.notice(&region.leaver.revoke(&puppet))]
        },
    ];
    for flood in floods {
        let mut region = Region::new();
        // The first flood reuses her consent, so it must name the same guardians: none.
        let admin = region.leaver.enroll("admin", Role::Admin, TEAM);
        region.facts = [&region.successor.chain[..], &admin.chain].concat();
        let consent = region.consent(&region.phone(&admin)).unwrap();
        let flood: Vec<_> = (1..=4200).flat_map(|n| flood(&region, n)).collect();
        region.facts.extend(flood.into_iter().chain([consent]));
        let successor = region.phone(&region.successor);
        meet(&successor, &region.phone(&region.root));

        let before = successor.status().unwrap().facts;
        let outcome = take_over(&successor, &key("leaver"), &[admin.key()]);
        assert_eq!(successor.status().unwrap().facts - before, 0, "{outcome:?}");
        for outcome in [outcome, successor.plan_takeover(&key("leaver"))] {
            assert!(matches!(outcome, Err(Error::Caller(CallerError::TooMuchToTakeOver))));
        }
    }
}

#[test]
fn the_plan_lists_every_fact_that_is_signed() {
    let mut region = Region::new();
    let raised = region.leaver.amend_on(7, &region.admin, |terms| terms.allowance_mb = 900);
    let notice = region.leaver.notice(&region.leaver.revoke(&region.stolen));
    let endless = |members| region.leaver.roster("n/endless", u64::MAX - 1, members);
    let (endless, withdrawal) = (endless(&[&region.admin]), endless(&[]));
    let [edit, stray] = [7, 8].map(|version| region.leaver.edit("n/office", version, &[key("admin")], &[]));
    region.facts.extend([raised.enrollment(), notice, endless, edit, stray]);
    let (successor, admin) = (region.phone(&region.successor), region.phone(&region.admin));
    region.consent(&admin).unwrap();
    meet(&admin, &successor);
    let refused = successor.plan_takeover(&key("leaver"));
    assert!(matches!(refused, Err(Error::Caller(CallerError::TooHighToTakeOver(_)))), "{refused:?}");
    meet(&admin.holding(&[withdrawal]), &successor);
    let (plan, before) = (successor.plan_takeover(&key("leaver")).unwrap(), held(&successor).len());
    assert_eq!(
        Vec::from_iter(plan.edits.iter().map(|one| (one.version, &one.added[..]))),
        [(7, &[key("admin")][..])]
    );
    let allowances = plan.enrollments.iter().map(|one| one.allowance_mb);
    assert_eq!((allowances.max(), &plan.notices[..]), (Some(900), &[key("stolen")][..]));
    assert_eq!(plan.rosters, [Roster::new(scope("n/office"), 7, [key("admin")])]);
    assert_eq!(successor.take_over(&key("leaver"), &plan.keys, plan.basis).unwrap(), plan);
    assert_eq!(
        held(&successor).len() - before,
        plan.enrollments.len() + plan.rosters.len() + plan.edits.len() + plan.notices.len()
    );
}

#[test]
fn nothing_is_taken_over_if_the_plan_changes_after_it_is_shown_or_while_the_key_signs() {
    let net = Network::new();
    let (leaver, ward, heir) = (&net.coordinators[0], &net.teams[0][0], net.admin(&net.root, "r0"));
    let device = net.device(ward, &heir.chain);
    let consent =
        device.consent_to_successor(&leaver.key(), &invitation_of(&heir), WhenStale::SignAnyway, || true);
    let history = [heir.enrollment(), consent.unwrap(), leaver.roster("r0/office", 1, &[ward])];
    let changes = [
        leaver.amend_on(7, ward, |terms| terms.scope = scope("r0")).enrollment(),
        leaver.roster("r0/office", 1, &[leaver]),
        leaver.roster("r0/office", 2, &[leaver]),
        leaver.roster("r0/new", 1, &[leaver]),
        net.revoke(&net.root, ward),
        net.revoke(&net.root, leaver),
    ];
    for (change, is_while_signing) in changes.iter().flat_map(|one| [(one, false), (one, true)]) {
        let (key, successor) = SlowKey::device(&net, &heir, &history);
        let (plan, before) = (successor.plan_takeover(&leaver.key()).unwrap(), held(&successor).len());
        assert_eq!(plan.keys, [ward.key()]);
        let change = vec![change.clone()];
        if is_while_signing {
            key.receives(&successor, change)
        } else {
            give(&successor, &change)
        }
        let outcome = successor.take_over(&leaver.key(), &plan.keys, plan.basis);
        assert!(matches!(
            outcome,
            Err(Error::Caller(CallerError::TakeoverChanged | CallerError::NotEntitled))
        ));
        assert_eq!(held(&successor).len(), before + 1);
    }
}

#[test]
fn no_consent_is_published_once_the_leaver_is_revoked_while_the_owner_is_asked() {
    let mut region = Region::new();
    // So that it stays trusted.
    region.facts.push(region.root.enroll("admin", Role::Device, TEAM).enrollment());
    let (admin, invitation) = (region.phone(&region.admin), invitation_of(&region.successor));
    let refused = admin.consent_to_successor(&key("leaver"), &invitation, WhenStale::SignAnyway, || {
        admin.add(&[region.root.revoke(&region.leaver)]);
        true
    });
    assert!(matches!(refused, Err(Error::Caller(CallerError::NoConsent(ConsentRefusal::NotEnrolled)))));
}

#[test]
fn a_device_goes_on_following_when_the_second_of_two_leavers_is_revoked_first() {
    for compacts in [false, true] {
        let mut region = Region::new();
        let third = region.root.enroll("third", Role::Admin, "n");
        region.facts.push(third.enrollment());
        let ((second, admin), last) = (region.taken_over(), region.phone(&third));
        admin
            .consent_to_successor(&second.key(), &invitation_of(&third), WhenStale::Refuse, || true)
            .unwrap();
        meet_and_follow(&admin, &last);
        assert_eq!(take_over(&last, &second.key(), &[admin.key()]).unwrap().keys, [admin.key()]);
        meet_and_follow(&admin, &last);

        admin.add(&[region.root.revoke(&region.successor)]);
        if compacts {
            admin.compact(&mut |_, _| {}).unwrap();
        }
        meet(&admin, &last);
        admin.sign_roster(scope(TEAM), None, vec![admin.key()], WhenStale::Refuse).unwrap();
        admin.follow_handovers().unwrap();
        admin.add(&[region.root.revoke(&region.leaver)]);
        assert_eq!(admin.roster(&scope(TEAM)).unwrap().unwrap().members, [admin.key()]);
    }
}

#[test]
fn a_device_that_has_met_nobody_does_not_call_a_handover_complete() {
    let region = Region::new();
    let root = Phone::caught_up(&region.root).holding(&region.leaver.chain);
    let progress = root.handover_progress(&key("leaver")).unwrap();
    assert!(progress.looks_complete() && !progress.is_complete());
    assert!(root.preview(&key("leaver")).unwrap().stale.is_some());
}

/// She hears at one time that the second leaver is revoked, and that she was taken over from it.
fn follows_after_her_consent_was_cut_off(knows_first_chain: bool, compacts: bool) -> bool {
    let mut region = Region::new();
    let (third, guardians) =
        (region.root.enroll("third", Role::Admin, "n"), Guardians::new([key("tablet")], 1));
    let [under_second, under_third] = [&region.successor, &third]
        .map(|by| by.enroll_guarded("admin", Role::Admin, TEAM, guardians.clone()));
    region.facts.extend([third.enrollment(), under_second.enrollment()]);
    let admin = Phone::caught_up(&under_second).holding(&third.chain);
    if knows_first_chain {
        admin.add(&region.facts);
    }
    admin
        .consent_to_successor(&key("successor"), &invitation_of(&third), WhenStale::SignAnyway, || true)
        .unwrap();

    admin.add(&[&region.facts[..], &[region.root.revoke(&region.successor)]].concat());
    if compacts {
        admin.compact(&mut |_, _| {}).unwrap();
    }
    while admin.maintain().unwrap() {}
    admin.add(&[under_third.enrollment()]);
    meet_and_follow(&admin, &region.phone(&region.root));
    is_enrolled_below(&admin, key("tablet"), third.key())
}

#[test]
fn a_device_follows_although_its_consent_was_cut_off_before_its_new_chain_came() {
    assert!(follows_after_her_consent_was_cut_off(true, true));
    assert!(follows_after_her_consent_was_cut_off(false, false));
}

#[test]
fn a_device_follows_although_its_only_consent_was_cut_off_and_compacted_away() {
    assert!(follows_after_her_consent_was_cut_off(false, true), "it does not follow");
}

/// Consents come one by one, so a successor accepts more than once.
#[test]
fn a_raise_after_a_takeover_is_listed_beside_the_terms_that_were_taken_over() {
    let region = Region::new();
    let (successor, _) = region.taken_over();
    let wider = region.leaver.amend_on(7, &region.admin, |terms| terms.scope = scope("n"));
    meet(&region.phone(&region.root).holding(&[wider.enrollment()]), &successor);
    let plan = successor.plan_takeover(&key("leaver")).unwrap();
    let mut scopes = Vec::from_iter(plan.enrollments.iter().map(|one| one.scope.as_str()));
    scopes.sort();
    assert_eq!(scopes, ["n", TEAM]);

    let before = held(&successor).len();
    successor.take_over(&key("leaver"), &plan.keys, plan.basis).unwrap();
    assert_eq!(held(&successor).len(), before + 1);
    assert!(successor.plan_takeover(&key("leaver")).unwrap().is_empty());
}

/// She is stale, or is switched off at once, so the next thing that she hears is the leaver's revocation.
#[test]
fn a_removal_after_a_handover_outlasts_the_leaver_although_the_device_never_follows_again() {
    let region = Region::new();
    let ((successor, admin), team) = (region.taken_over(), scope(TEAM));
    admin.follow_handovers().unwrap();
    meet(&admin, &successor);

    let (basis, rest) = (admin.roster_to_edit(&team).unwrap().basis, vec![key("admin"), key("tablet")]);
    admin.edit_roster(team.clone(), basis, None, rest, WhenStale::SignAnyway).unwrap();
    give(&successor, &[region.root.revoke(&region.leaver)]);
    meet_and_follow(&admin, &successor);
    meet_and_follow(&admin, &successor);
    for phone in [&admin, &successor] {
        assert!(phone.is_allowed(&key("tablet"), &team).unwrap());
        assert!(!phone.is_allowed(&key("stolen"), &team).unwrap());
    }
}

#[test]
fn the_plan_names_the_teams_in_which_the_leaver_has_added_to_another_admins_roster() {
    let region = Region::new();
    let Region { leaver, admin, tablet, stolen, .. } = &region;
    let (removal, accomplice) =
        (admin.roster(TEAM, 3, &[admin, tablet]), leaver.enroll("x", Role::Admin, "n"));
    let undone = |by: &Member, version| by.roster(TEAM, version, &[admin, tablet, stolen]);
    for (planted, is_widened) in [
        (vec![undone(leaver, 4)], true),
        (vec![undone(leaver, 3)], true),
        (vec![accomplice.enrollment(), undone(&accomplice, 4), undone(leaver, 5)], true),
        (vec![undone(leaver, 2)], false),
        (vec![leaver.roster(TEAM, 4, &[admin])], false),
    ] {
        let [root, successor] = [&region.root, &region.successor].map(|one| region.phone(one));
        give(&root, &[&planted[..], std::slice::from_ref(&removal)].concat());
        meet(&root, &successor);
        let plan = successor.plan_takeover(&leaver.key()).unwrap();
        assert_eq!(plan.widened, Vec::from_iter(is_widened.then(|| scope(TEAM))), "{planted:?}");
    }
}

#[test]
fn a_key_with_only_an_ordinary_second_sponsor_is_not_waited_for_to_sign_again() {
    for is_directly_below in [true, false] {
        let region = Region::new();
        let (key, role) =
            if is_directly_below { (&region.admin, Role::Admin) } else { (&region.tablet, Role::Device) };
        let again = region.root.enroll_on(0, key.secret.clone(), role, scope(TEAM), Guardians::default());
        let root = region.phone(&region.root).holding(&[again.enrollment()]);
        let progress = root.handover_progress(&region.leaver.key()).unwrap();
        let waits_for = (Vec::from_iter(progress.to_take_over), Vec::from_iter(progress.to_sign_again));
        assert_eq!(waits_for, (vec![region.admin.key()], vec![]));
    }
}

/// No witness has spoken for the new key, and the next thing that she hears is the leaver's revocation.
#[test]
fn a_key_that_is_enrolled_after_a_handover_outlasts_the_leaver_without_a_meeting_in_between() {
    let region = Region::new();
    let (successor, admin) = region.taken_over();
    admin.follow_handovers().unwrap();
    meet(&admin, &successor);

    let consent = Consent::sign(&secret("new"), admin.network(), admin.key(), Guardians::default()).unwrap();
    admin.enroll(consent, Role::Device, None, WhenStale::Refuse).unwrap();
    admin.follow_handovers().unwrap();
    give(&successor, &[region.root.revoke(&region.leaver)]);
    meet_and_follow(&admin, &successor);
    meet_and_follow(&admin, &successor);
    assert!(admin.is_trusted(&key("new")).unwrap() && successor.is_trusted(&key("new")).unwrap());
}

/// The leaver's thief has its key enrolled under puppets, and the admin under each of those chains.
#[test]
fn a_roster_under_any_number_of_chains_is_copied_only_so_often_and_makes_no_conflict() {
    let region = Region::new();
    let ((successor, admin), team) = (region.taken_over(), scope(TEAM));
    let accomplice = region.root.enroll("accomplice", Role::Admin, "n");
    let under_puppet = |number| {
        let leaver = accomplice.enroll(&format!("puppet {number}"), Role::Admin, "n").enroll(
            "leaver",
            Role::Admin,
            "n",
        );
        leaver.enroll_guarded("admin", Role::Admin, TEAM, Guardians::new([key("tablet")], 1)).chain
    };
    admin.add(&(0..100).flat_map(under_puppet).collect::<Vec<_>>());
    let before = held(&admin).len();
    admin.sign_roster(team.clone(), None, vec![key("admin"), key("tablet")], WhenStale::SignAnyway).unwrap();
    assert_eq!(held(&admin).len() - before, 2 * 16, "the roster and its edit");
    for revocations in [vec![], vec![region.root.revoke(&region.leaver)]] {
        give(&successor, &revocations);
        meet_and_follow(&admin, &successor);
        assert!(successor.conflicts(None, None, 1).unwrap().conflicts.is_empty());
        assert!(!successor.is_allowed(&key("stolen"), &team).unwrap());
        assert_eq!(successor.roster(&team).unwrap().unwrap().version, 3);
    }
}

/// The admin has been taken over, but hears of that and of the leaver's revocation at one time.
fn hears_of_the_revocation_first(region: &Region, meanwhile: impl Fn(&Phone)) -> (Phone, Phone) {
    let (successor, admin) = does_not_follow(region, meanwhile);
    copy_late(&admin);
    for _ in 0..2 {
        meet_and_follow(&admin, &successor);
    }
    (successor, admin)
}

/// The same, until a person is asked.
fn does_not_follow(region: &Region, meanwhile: impl Fn(&Phone)) -> (Phone, Phone) {
    let (successor, admin) = (region.phone(&region.successor), region.phone(&region.admin));
    region.consent(&admin).unwrap();
    meet(&admin, &successor);
    take_over(&successor, &region.leaver.key(), &[admin.key()]).unwrap();
    meanwhile(&admin);
    give(&successor, &[region.root.revoke(&region.leaver)]);
    for _ in 0..3 {
        meet_and_follow(&admin, &successor);
    }
    assert!(!successor.is_trusted(&key("tablet")).unwrap(), "it was signed again unasked");
    (successor, admin)
}

#[test]
fn no_part_of_a_large_late_copy_trusts_a_member_ahead_of_the_roster_that_removes_it() {
    let mut region = Region::new();
    let (admin, team) = (&region.admin, scope("n/t/z"));
    let history = (0..1100).map(|version| admin.roster("n/t/a", version, &[admin]));
    let rosters =
        [region.root.roster("n/t/z", 1, &[admin, &region.tablet]), admin.roster("n/t/z", 2, &[admin])];
    let removal = admin.edit("n/t/z", 2, &[], &[key("tablet")]);
    region.facts.extend(Vec::from_iter(history.chain(rosters).chain([removal])));
    let (_, admin) = does_not_follow(&region, |_| {});
    let (device, seen) = (Device::clone(&admin), Arc::new(Mutex::new(Vec::new())));
    let after_each_commit = seen.clone();
    admin.on_change(move || {
        let trust = device.ledger().trust().unwrap();
        after_each_commit.lock().unwrap().push(trust.looks_allowed(&key("tablet"), &team).unwrap());
    });
    copy_late_keeping(&admin, &[key("admin")]);
    assert!(admin.trust().unwrap().looks_trusted(&key("tablet")).unwrap());
    let seen = seen.lock().unwrap();
    assert!(seen.len() > 1 && !seen.contains(&true), "{seen:?}");
}

#[test]
fn a_store_that_may_have_lost_its_own_last_roster_asks_about_every_member() {
    let region = Region::new();
    let (successor, admin) = does_not_follow(&region, |_| {});
    assert_eq!(admin.plan_late_copy().unwrap().disputed, []);
    let store = admin.ledger().store();
    store.mark_lost_facts(&store.view().unwrap()).unwrap();
    for witness in [&successor, &region.phone(&region.root), &successor] {
        meet(&admin, witness);
    }
    let plan = copy_late_keeping(&admin, &[key("admin")]);
    assert!(plan.disputed.iter().any(|one| one.key == key("tablet")));
    meet_and_follow(&admin, &successor);
    let allowed = ["admin", "tablet"].map(|name| successor.is_allowed(&key(name), &scope(TEAM)).unwrap());
    assert_eq!(allowed, [true, false]);
}

#[test]
fn what_a_device_signed_before_it_heard_of_its_new_chain_outlasts_the_leaver() {
    let (region, team) = (Region::new(), scope(TEAM));
    let (successor, admin) = hears_of_the_revocation_first(&region, |admin| {
        let late = Consent::sign(&secret("late"), admin.network(), admin.key(), Guardians::default());
        admin.enroll(late.unwrap(), Role::Device, None, WhenStale::Refuse).unwrap();
        admin.sign_roster(team.clone(), None, vec![key("tablet"), key("late")], WhenStale::Refuse).unwrap();
    });
    for phone in [&admin, &successor] {
        let allowed = ["tablet", "late", "stolen"].map(|name| phone.is_allowed(&key(name), &team).unwrap());
        assert_eq!(allowed, [true, true, false]);
    }
    let facts = successor.arrivals(0, usize::MAX).unwrap().facts;
    let rosters = facts.iter().filter(|fact| fact.as_roster().is_some_and(|one| one.team == team));
    assert_eq!(rosters.count(), 5, "the two that it held, and a copy of each of her three");
    assert_eq!(admin.follow_handovers().unwrap(), 0);
}

#[test]
fn a_late_copy_does_not_undo_a_removal_that_was_cut_off_with_it() {
    let (region, team) = (Region::new(), scope(TEAM));
    let removal = [
        region.leaver.edit(TEAM, 3, &[], &[key("stolen")]),
        region.leaver.roster(TEAM, 3, &[&region.admin, &region.tablet]),
    ];
    let (successor, admin) = does_not_follow(&region, |admin| drop(admin.add(&removal)));
    let plan = admin.plan_late_copy().unwrap();
    assert_eq!(
        plan.rosters[..2],
        [4, 2].map(|version| Roster::new(team.clone(), version, [key("admin"), key("tablet")]))
    );
    assert_eq!(Vec::from_iter(plan.disputed.iter().map(|one| one.key)), [key("stolen")]);
    let undecided = admin.copy_late(&plan.keys, plan.basis);
    assert!(matches!(undecided, Err(Error::Caller(CallerError::Undecided { .. }))));
    let unseen = admin.copy_late(&plan.keys, Takeover::default().basis);
    assert!(matches!(unseen, Err(Error::Caller(CallerError::TakeoverChanged))));
    copy_late(&admin);
    for _ in 0..2 {
        meet_and_follow(&admin, &successor);
    }
    for phone in [&admin, &successor] {
        assert!(phone.is_allowed(&key("tablet"), &team).unwrap());
        assert!(!phone.is_allowed(&key("stolen"), &team).unwrap(), "the removal is undone");
    }
}

/// She compacts before her new chain has come, and again before a person has looked at the late copy.
#[test]
fn a_compaction_keeps_what_a_late_copy_needs_until_that_is_signed() {
    let (region, team) = (Region::new(), scope(TEAM));
    let compact = |phone: &Phone| phone.compact(&mut |_, _| {}).unwrap().dropped_facts;
    let (successor, admin) = does_not_follow(&region, |admin| {
        admin.add(&[
            region.leaver.edit(TEAM, 3, &[], &[key("stolen")]),
            region.leaver.roster(TEAM, 3, &[&region.admin, &region.tablet]),
            region.leaver.roster("n/other", 1, &[]),
            region.root.revoke(&region.leaver),
        ]);
        assert!(compact(admin) > 0);
    });
    compact(&admin);
    meet(&admin, &successor);
    copy_late(&admin);
    for _ in 0..2 {
        meet(&admin, &successor);
    }
    assert_eq!(
        ["tablet", "stolen"].map(|name| successor.is_allowed(&key(name), &team).unwrap()),
        [true, false]
    );
    assert!(compact(&admin) > 0);
}

#[test]
fn nor_does_it_drop_that_if_the_leaver_is_revoked_while_it_runs() {
    let region = Region::new();
    let (successor, admin) = hears_of_the_revocation_first(&region, |admin| {
        // So many that it reports progress before it has found anything to drop.
        admin
            .add(&Vec::from_iter((1..3000).map(|version| region.root.roster("w", version, &[&region.root]))));
        let thief = region.root.enroll("thief", Role::Admin, "s");
        admin.add(&[thief.enrollment(), thief.roster("s", 1, &[]), region.root.revoke(&thief)]);
        let mut revocation = Some(region.root.revoke(&region.leaver));
        admin.compact(&mut |_, _| drop(revocation.take().map(|one| admin.add(&[one])))).unwrap();
    });
    assert!(admin.is_trusted(&key("tablet")).unwrap() && successor.is_trusted(&key("tablet")).unwrap());
}

/// Release 0.1.0 signs no edit. Its own late copy left that member out.
#[test]
fn nor_a_removal_that_the_last_release_signed() {
    let region = Region::new();
    let removal = [region.leaver.roster(TEAM, 3, &[&region.admin, &region.tablet])];
    let (successor, admin) = hears_of_the_revocation_first(&region, |admin| drop(admin.add(&removal)));
    for phone in [&admin, &successor] {
        assert!(phone.is_trusted(&key("tablet")).unwrap());
        assert!(!phone.is_allowed(&key("stolen"), &scope(TEAM)).unwrap(), "the removal is undone");
    }
}

/// She is stale, so she follows with nothing before the next meeting brings the leaver's revocation.
#[test]
fn a_key_that_a_stale_admin_enrolls_after_a_handover_needs_no_late_copy() {
    let region = Region::new();
    let (successor, admin) = region.taken_over();
    admin.follow_handovers().unwrap();
    let admin = admin.restart();
    let consent = Consent::sign(&secret("new"), admin.network(), admin.key(), Guardians::default()).unwrap();
    admin.enroll(consent, Role::Device, None, WhenStale::SignAnyway).unwrap();
    give(&successor, &[region.root.revoke(&region.leaver)]);
    meet_and_follow(&admin, &successor);
    meet_and_follow(&admin, &successor);
    assert!(successor.is_trusted(&key("new")).unwrap() && !admin.has_late_copy().unwrap());
}

/// A coordinator of a hundred teams signs that many edits in a year or two.
#[test]
fn a_consent_is_found_among_thousands_of_edits() {
    let mut region = Region::new();
    let edits = (0..20_000).map(|version| region.admin.edit(TEAM, 100 + version, &[key("tablet")], &[]));
    region.facts.extend(Vec::from_iter(edits));
    both_follow(&region);
}

#[test]
fn a_later_roster_holds_back_no_late_copy_if_it_drops_nobody_or_the_copy_itself_drops_a_member() {
    for is_a_removal in [false, true] {
        let (mut region, team) = (Region::new(), scope(TEAM));
        let dropped = region.root.enroll("dropped", Role::Device, TEAM);
        let all = [&region.admin, &region.tablet, &region.stolen, &dropped];
        let later = [region.leaver.roster(TEAM, 9, if is_a_removal { &[] } else { &all })];
        let first = is_a_removal.then(|| region.root.roster(TEAM, 0, &[&dropped]));
        region.facts.extend(first.into_iter().chain([dropped.enrollment()]));
        let (successor, _) = hears_of_the_revocation_first(&region, |admin| drop(admin.add(&later)));
        let allowed = ["tablet", "dropped"].map(|name| successor.is_allowed(&key(name), &team).unwrap());
        assert_eq!(allowed, [true, false], "{is_a_removal}");
    }
}

#[test]
fn a_late_copy_brings_back_no_key_whose_revocation_was_cut_off_with_it() {
    let mut region = Region::new();
    // Only her notice would have carried this one.
    let stranger = region.admin.enroll("stranger", Role::Admin, TEAM).enroll("below", Role::Device, TEAM);
    region.facts.extend(stranger.chain.clone());
    let (successor, admin) = hears_of_the_revocation_first(&region, |admin| {
        for name in ["stolen", "below"] {
            admin.revoke(&admin.plan_revocation(key(name)).unwrap(), Vec::new()).unwrap();
        }
    });
    assert!(successor.is_trusted(&key("tablet")).unwrap());
    assert!(!is_enrolled_below(&admin, key("stolen"), key("successor")));
    assert_eq!(["stolen", "below"].map(|name| successor.standing(key(name))), [Standing::Revoked; 2]);
}

#[test]
fn what_was_cut_off_under_a_chain_that_was_not_handed_over_stays_so() {
    let mut region = Region::new();
    let former = region.root.enroll("former", Role::Admin, "n");
    let old = former.enroll("admin", Role::Admin, TEAM);
    region.facts.extend(old.enroll("old tablet", Role::Device, TEAM).chain);
    region.facts.extend([old.roster(TEAM, 9, &[&old]), region.root.revoke(&former)]);
    let (successor, admin) = does_not_follow(&region, |_| {});
    copy_late_keeping(&admin, &[key("tablet"), key("stolen")]);
    for _ in 0..2 {
        meet_and_follow(&admin, &successor);
    }
    assert_eq!(admin.standing(key("old tablet")), Standing::CutOff);
    assert_eq!(successor.roster(&scope(TEAM)).unwrap().unwrap().version, 2);
}

/// The chains that a thief of the leaver's key and an accomplice make up, before the successor's comes.
#[test]
fn a_stolen_leaver_keeps_no_device_from_following_by_made_up_chains() {
    let mut region = Region::new();
    let accomplice = region.root.enroll("accomplice", Role::Admin, "n");
    for number in 0..40 {
        let puppet = accomplice.enroll(&format!("puppet {number}"), Role::Admin, "n");
        let admin = puppet.enroll("leaver", Role::Admin, "n").enroll_guarded(
            "admin",
            Role::Admin,
            TEAM,
            Guardians::new([key("tablet")], 1),
        );
        // As her device would have signed it.
        region.facts.extend(admin.enroll("tablet", Role::Device, TEAM).chain);
    }
    both_follow(&region);
}

#[test]
fn a_stolen_leaver_keeps_no_device_from_following_by_enrolling_it_again_and_again() {
    let mut region = Region::new();
    let again = (1..=300).map(|date| region.leaver.amend_on(date, &region.admin, |_| {}).enrollment());
    region.facts.extend(Vec::from_iter(again));
    both_follow(&region);
}

fn both_follow(region: &Region) {
    let ((successor, admin), tablet) = (region.taken_over(), region.phone(&region.tablet));
    for _ in 0..2 {
        meet_and_follow(&admin, &successor);
        meet_and_follow(&tablet, &admin);
    }
    assert!(is_enrolled_below(&admin, key("tablet"), key("successor")), "the admin does not follow");
    assert!(is_enrolled_below(&tablet, key("app"), key("successor")), "the tablet does not follow");
}

/// The revocation comes by itself, as in a datagram or a meeting that is cut short.
#[test]
#[should_panic(expected = "an honest key is denied")] // Known issue: bug 83.
fn a_key_that_was_handed_over_is_not_denied_before_its_copy_comes() {
    let region = Region::new();
    let outsider = region.phone(&region.root.enroll("outsider", Role::Device, "s"));
    meet(&outsider, &region.phone(&region.root));
    let (successor, admin) = region.taken_over();
    admin.follow_handovers().unwrap();
    meet(&admin, &successor);
    let revocation = [region.root.revoke(&region.leaver)];
    assert!(successor.holding(&revocation).is_trusted(&key("tablet")).unwrap());
    let answer = outsider.holding(&revocation).is_trusted(&key("tablet"));
    assert!(!matches!(answer, Ok(false)), "an honest key is denied");
}
