//! Holding a notice is holding its revocation, whatever happens to the store.

use std::sync::Arc;

use itertools::Itertools;
use meetsync::fact::{Fact, Kind, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Event, Intake, Refusal, Settings, Standing};
use meetsync_admin::{DeviceExt, UrgentChoice};
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, roots};

use crate::support::{Phone, settings, tamper};

/// A tablet was stolen together with its admin. A coordinator has revoked both, and the tablet by a notice alone.
struct Fixture {
    root: Member,
    coordinator: Member,
    admin: Member,
    tablet: Member,
    revocation: Fact,
    notice: Fact,
    /// Another admin's enrollment of the tablet's key.
    again: Vec<Fact>,
}

impl Fixture {
    fn new() -> Self {
        let [root, other, _] = roots();
        let coordinator = root.enroll("coordinator", Role::Admin, "n");
        let admin = coordinator.enroll("admin", Role::Admin, "n/a");
        let tablet = admin.enroll("tablet", Role::Device, "n/a");
        let revocation = coordinator.revoke(&tablet);
        let again = other.enroll("accomplice", Role::Admin, "s").enroll("tablet", Role::Device, "s").chain;
        Self { notice: coordinator.notice(&revocation), root, coordinator, admin, tablet, revocation, again }
    }

    fn facts(&self) -> Vec<Fact> {
        [&self.tablet.chain[..], &[self.notice.clone(), self.coordinator.revoke(&self.admin)]].concat()
    }

    fn phone(&self) -> Phone {
        Phone::caught_up(&self.root).holding(&self.facts())
    }

    fn assert_stays_revoked(&self, phone: Phone) {
        let phone = phone.holding(&self.again).restart();
        assert_eq!(phone.standing(self.tablet.key()), Standing::Revoked);
        assert_eq!(
            phone.trust().unwrap().revocation(&self.tablet.key()).unwrap().as_ref(),
            Some(&self.revocation)
        );
        phone.sound_audit();
    }
}

fn empty() -> Arc<dyn Disk> {
    Arc::new(MemoryDisk::default())
}

fn kinds(facts: &[Fact]) -> Vec<Kind> {
    facts.iter().map(Fact::kind).collect()
}

#[test]
fn a_device_signs_a_notice_for_an_admin_or_a_device_unless_that_cuts_it_off() {
    let Fixture { root, coordinator, admin, tablet, .. } = Fixture::new();
    let subkey = tablet.enroll("subkey", Role::Subkey, "n/a");
    let signed = |by: &Member, target: &Member, held: &[Fact]| {
        let phone = Phone::of(by).holding(&subkey.chain).holding(held);
        let (plan, cursor) = (phone.plan_revocation(target.key()).unwrap(), phone.status().unwrap().cursor);
        let paper = phone.revoke_later(&plan, Vec::new()).unwrap();
        let revocation = phone.revoke(&plan, Vec::new()).unwrap();
        let stored = phone.arrivals(cursor, usize::MAX).unwrap().facts;
        assert!(stored.iter().all(|fact| fact.revocation() == Some(&revocation) && paper.contains(fact)));
        assert_eq!(stored.len(), paper.len());
        kinds(&paper)
    };
    for target in [&admin, &tablet] {
        assert_eq!(signed(&coordinator, target, &[]), [Kind::Notice, Kind::Revocation]);
    }
    assert_eq!(signed(&coordinator, &tablet, &[root.revoke(&admin)]), [Kind::Notice, Kind::Revocation]);
    assert_eq!(signed(&coordinator, &subkey, &[]), [Kind::Revocation]);
    assert_eq!(signed(&admin, &admin, &[]), [Kind::Revocation]);
    assert_eq!(signed(&admin, &tablet, &[root.revoke(&coordinator)]), [Kind::Revocation]);
}

#[test]
fn a_live_notice_travels_by_a_meeting_and_by_a_bundle_without_any_enrollment_of_its_key() {
    let fixture = Fixture::new();
    let (source, peer) = (fixture.phone(), Phone::caught_up(&roots()[1]));
    meet(&peer, &source);
    for phone in [peer, Phone::of(&roots()[1]).holding(&source.export(0).unwrap().facts)] {
        assert_eq!(phone.fact(&fixture.tablet.enrollment().id()).unwrap(), None);
        assert_eq!(phone.sound_audit().accepted_digest, source.sound_audit().accepted_digest);
        fixture.assert_stays_revoked(phone);
    }
}

#[test]
fn a_notice_that_is_cut_off_is_not_exported_but_its_revocation_is_once_the_key_is_enrolled() {
    let fixture = Fixture::new();
    let source = fixture.phone().holding(&[fixture.root.revoke(&fixture.coordinator)]);
    let urgent = |keys| source.export_urgent(&UrgentChoice { keys, ..Default::default() }).unwrap().facts;
    assert_eq!(kinds(&source.export(0).unwrap().facts), [Kind::Enrollment, Kind::Revocation]);
    let revoked = urgent(Vec::new()).iter().filter_map(Fact::revoked_key).collect::<Vec<_>>();
    let live_then_unattached = [&fixture.coordinator, &fixture.admin, &fixture.tablet].map(Member::key);
    assert_eq!(revoked, live_then_unattached);
    assert_eq!(urgent(vec![fixture.tablet.key()]), std::slice::from_ref(&fixture.revocation));

    source.add(&fixture.again);
    let exported = source.export(0).unwrap().facts;
    assert!(!exported.contains(&fixture.notice) && urgent(Vec::new()).contains(&fixture.revocation));
    fixture.assert_stays_revoked(Phone::of(&roots()[1]).holding(&exported));
}

#[test]
fn a_compaction_keeps_a_live_notice_and_leaves_the_revocation_of_one_that_is_cut_off() {
    let fixture = Fixture::new();
    let phone = fixture.phone();
    let compact = || phone.compact(&mut |_, _| {}).map(|done| (done.kept_facts, done.dropped_facts)).unwrap();
    let held =
        || [&fixture.notice, &fixture.revocation].map(|fact| phone.fact(&fact.id()).unwrap().is_some());
    assert_eq!((compact(), held()), ((4, 1), [true, false]));
    fixture.assert_stays_revoked(Phone::on(tamper::copy_of(&*phone.disk), &fixture.root, settings()));

    phone.add(&[fixture.root.revoke(&fixture.coordinator)]);
    assert_eq!((compact(), held()), ((4, 2), [false, true]));
    assert_eq!(compact(), (4, 0));
    fixture.assert_stays_revoked(phone);
}

#[test]
fn a_compaction_runs_when_all_that_it_drops_is_a_notice() {
    let Fixture { root, coordinator, notice, .. } = Fixture::new();
    let phone =
        Phone::of(&root).holding(&[coordinator.enrollment(), notice.clone(), root.revoke(&coordinator)]);
    let done = phone.compact(&mut |_, _| {}).unwrap();
    assert_eq!((done.dropped_facts, done.freed_bytes), (1, notice.bytes().len() as u64));
}

#[test]
fn a_repair_finds_the_revocation_in_a_notice_live_or_not() {
    let fixture = Fixture::new();
    for later in [vec![], vec![fixture.root.revoke(&fixture.coordinator)]] {
        let phone = fixture.phone().holding(&later);
        phone.tidy();
        let before = phone.sound_audit();
        tamper::remove_index(&*phone.disk);
        let phone = phone.restart();
        phone.tidy();
        let status = phone.status().unwrap();
        assert!(status.mended.is_some() && status.caught_up && phone.sound_audit() == before);
        fixture.assert_stays_revoked(phone);
    }
}

/// A notice whose `via` is lost waits for it, and still revokes.
#[test]
fn the_second_copy_restores_the_revocation_of_a_notice_whose_via_is_lost_or_whose_store_is() {
    let (fixture, copy) = (Fixture::new(), empty());
    let phone = Phone::with_copy(empty(), copy.clone(), &fixture.root, settings()).holding(&fixture.facts());
    let (segment, offset) = tamper::locate(&*phone.disk, &fixture.coordinator.enrollment());
    tamper::spoil_byte(&*phone.disk, &segment, offset);
    for (store, without_copy) in [(&*phone.disk, Standing::Revoked), (&*empty(), Standing::Unknown)] {
        let unguarded = Phone::on(tamper::copy_of(store), &fixture.root, settings());
        unguarded.tidy();
        assert_eq!(unguarded.standing(fixture.tablet.key()), without_copy);
        let phone =
            Phone::with_copy(tamper::copy_of(store), tamper::copy_of(&*copy), &fixture.root, settings());
        phone.tidy();
        fixture.assert_stays_revoked(phone);
    }
}

#[test]
fn a_revocation_from_a_notice_is_copied_as_soon_as_its_key_turns_out_to_be_a_device() {
    let (fixture, copy) = (Fixture::new(), empty());
    let phone = Phone::with_copy(empty(), copy.clone(), &fixture.root, settings());
    phone.holding(&[fixture.coordinator.enrollment(), fixture.notice.clone()]).holding(&fixture.again);
    fixture.assert_stays_revoked(Phone::with_copy(empty(), copy, &fixture.root, settings()));
}

#[test]
fn the_audit_reports_an_index_that_hides_the_revocation_in_a_notice() {
    let Fixture { root, coordinator, admin, tablet, notice, .. } = Fixture::new();
    let spare = admin.enroll("spare", Role::Device, "n/a");
    let decoy = coordinator.notice(&coordinator.revoke(&spare));
    // The last record is left alone, since opening the store would notice that.
    let rest = [spare.enrollment(), decoy.clone(), root.roster("n", 1, &[])];
    let phone = Phone::of(&root).holding(&[&tablet.chain[..], &rest].concat());
    phone.tidy();
    let audit = phone.sound_audit();
    assert_eq!((audit.facts, audit.live_facts, audit.revocations, audit.revoked_keys), (7, 7, 0, 1));

    tamper::substitute(&*phone.disk, &decoy, notice.bytes());
    let found = phone.restart().audit(&mut |_, _| {}).unwrap().disagreements.join("\n");
    assert!(found.contains(&format!("the standing of {}", tablet.key())), "{found}");
}

/// The events of one batch of facts.
fn events(phone: &Phone, facts: &[Fact]) -> Vec<Event> {
    let mut watcher = phone.watch();
    watcher.poll().unwrap();
    phone.add(facts);
    watcher.poll().unwrap().events
}

fn revoked(revocation: &Fact) -> Event {
    Event::KeyRevoked { key: revocation.revoked_key().unwrap(), by: revocation.author(), id: revocation.id() }
}

#[test]
fn a_revocation_is_one_event_whether_it_comes_bare_in_a_notice_or_both() {
    let Fixture { root, tablet, revocation, notice, .. } = Fixture::new();
    let carried = root.notice(&revocation);
    for facts in [vec![carried], vec![notice.clone(), revocation.clone()], vec![revocation.clone(), notice]] {
        assert_eq!(events(&Phone::of(&root).holding(&tablet.chain), &facts), [revoked(&revocation)]);
    }
}

/// Anyone may sign a notice of anyone's revocation.
#[test]
fn notices_of_an_admins_old_revocations_are_no_news_and_do_not_crowd_out_its_next() {
    let Fixture { root, coordinator, tablet, revocation, .. } = Fixture::new();
    let thief = root.enroll("thief", Role::Device, "s");
    let old = (0..40).map(|n| coordinator.revoke(&coordinator.enroll(&n.to_string(), Role::Device, "n")));
    let old = old.collect_vec();
    let phone = Phone::of(&root).holding(&[&tablet.chain[..], &thief.chain, &old].concat());
    let facts = old.iter().map(|old| thief.notice(old)).chain([revocation.clone()]).collect_vec();
    assert_eq!(events(&phone, &facts), [revoked(&revocation)]);
}

/// A notice by a key whose enrollment nobody else has, and that enrollment.
fn couriers_notice(root: &Member, revocation: &Fact) -> (Fact, Fact) {
    let courier = root.enroll("courier", Role::Device, "s");
    (courier.notice(revocation), courier.enrollment())
}

#[test]
fn the_revocation_in_a_pending_notice_is_kept_and_passed_on_like_any_other() {
    let Fixture { root, tablet, revocation, .. } = Fixture::new();
    let [_, second, third] = roots();
    for (victim, revocation) in [(&tablet, revocation), (&third, third.revoke(&third))] {
        let (notice, via) = couriers_notice(&root, &revocation);
        let copy = empty();
        let phone = Phone::with_copy(empty(), copy.clone(), &root, settings()).holding(&tablet.chain);
        assert_eq!(events(&phone, std::slice::from_ref(&notice)), [revoked(&revocation)]);
        assert_eq!((phone.status().unwrap().pending_facts, phone.fact(&revocation.id()).unwrap()), (1, None));
        let assert_revoked = |phone: &Phone| {
            assert_eq!(phone.standing(victim.key()), Standing::Revoked);
            phone.sound_audit();
        };

        assert_revoked(&Phone::with_copy(empty(), tamper::copy_of(&*copy), &root, settings()));
        assert_revoked(&Phone::of(&second).holding(&phone.export(0).unwrap().facts));
        assert_revoked(&Phone::of(&second).holding(&phone.export_urgent(&Default::default()).unwrap().facts));
        let peer = Phone::caught_up(&second);
        meet(&peer, &phone);
        assert_revoked(&peer);

        let alone = Phone::on(tamper::copy_of(&*phone.disk), &root, settings());
        let junk = root.enroll("junk", Role::Device, "s");
        alone.add(&[
            junk.enrollment(),
            junk.enroll("below", Role::Subkey, "s").enrollment(),
            root.revoke(&junk),
        ]);
        assert_eq!(alone.compact(&mut |_, _| {}).unwrap().dropped_facts, 1);
        tamper::remove_index(&*alone.disk);
        let alone = alone.restart();
        alone.tidy();
        assert_revoked(&alone);

        assert_eq!(events(&phone, &[via]), []);
        assert_revoked(&phone);
    }
}

#[test]
fn a_notice_with_a_wrong_via_revokes_in_either_order() {
    let Fixture { root, admin, tablet, revocation, .. } = Fixture::new();
    let mut courier = root.enroll("courier", Role::Device, "s");
    for chain in [admin.chain.clone(), Vec::new()] {
        courier.chain = chain;
        let notice = [courier.notice(&revocation)];
        let [first, second] = [(); 2].map(|()| Phone::of(&root));
        first.add(&notice);
        first.add(&tablet.chain);
        second.add(&tablet.chain);
        assert!(matches!(second.add(&notice)[..], [Intake::Refused(Refusal::Unauthorised(_))]));
        assert_eq!(first.sound_audit(), second.sound_audit());
        let second = second.restart();
        assert_eq!(
            (second.standing(tablet.key()), second.status().unwrap().pending_facts),
            (Standing::Revoked, 0)
        );
        assert_eq!(second.stray_notices().unwrap(), notice);
    }
}

#[test]
fn the_cap_on_pending_facts_keeps_out_only_a_notice_that_revokes_nobody_new() {
    let Fixture { root, coordinator, admin, tablet, revocation, .. } = Fixture::new();
    let courier = root.enroll("courier", Role::Device, "s");
    let phone = Phone::on(empty(), &root, Settings { max_pending_facts: 1, ..settings() });
    let notices =
        [coordinator.revoke(&admin), revocation, admin.revoke(&tablet)].map(|one| courier.notice(&one));
    assert_eq!(
        phone.add(&notices),
        [Intake::Pending, Intake::Pending, Intake::Refused(Refusal::TooManyPending)]
    );
    assert_eq!(phone.standing(tablet.key()), Standing::Revoked);
}

#[test]
fn a_notice_that_is_forged_or_proves_nothing_revokes_nobody_whatever_its_via() {
    let Fixture { root, admin, tablet, revocation, .. } = Fixture::new();
    let spoiled = |fact: &Fact| {
        let mut bytes = fact.bytes().to_vec();
        let last = bytes.len() - 5;
        bytes[last] ^= 1;
        Fact::decode(&bytes).unwrap()
    };
    let mut courier = root.enroll("courier", Role::Device, "s");
    for chain in [courier.chain.clone(), admin.chain.clone(), Vec::new()] {
        courier.chain = chain;
        let notices = [
            courier.notice(&spoiled(&revocation)),
            spoiled(&courier.notice(&revocation)),
            courier.notice(&tablet.revoke(&admin)),
        ];
        let phone = Phone::of(&root);
        phone.add(&notices);
        phone.add(&tablet.chain);
        phone.add(&notices);
        tamper::remove_index(&*phone.disk);
        let phone = phone.restart();
        phone.tidy();
        assert_eq!([&admin, &tablet].map(|member| phone.standing(member.key())), [Standing::Trusted; 2]);
        phone.sound_audit();
    }
}
