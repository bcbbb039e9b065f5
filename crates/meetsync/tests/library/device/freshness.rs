//! When a device answers, on a clock that the test turns.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::{Consent, Guardians, Role};
use meetsync::platform::Folder;
use meetsync::{DiskError, Error, Outcome, Settings, Staleness, WhenStale};
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, roots, scope};

use crate::support::{Phone, settings, tamper};

const SECOND: Duration = Duration::from_secs(1);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Why the device is stale. Its status and all three questions must agree on it.
fn staleness(phone: &Phone) -> Option<Staleness> {
    let (key, team) = (phone.key(), scope("n"));
    let stale = phone.status().unwrap().stale;
    for error in
        [phone.is_trusted(&key).err(), phone.is_allowed(&key, &team).err(), phone.roster(&team).err()]
    {
        assert_eq!(
            error.map(|error| error.to_string()),
            stale.clone().map(|why| Error::Stale(why).to_string())
        );
    }
    stale
}

fn two_roots() -> [Phone; 2] {
    let [root, second, _] = roots();
    [root, second].each_ref().map(Phone::caught_up)
}

#[test]
fn a_meeting_keeps_both_sides_fresh_for_a_day() {
    let [a, b] = two_roots();
    assert_eq!(staleness(&a), Some(Staleness::JustStarted));
    meet(&a, &b);
    for phone in [&a, &b] {
        phone.wait(DAY - SECOND);
        assert_eq!((staleness(phone), phone.status().unwrap().fresh_for_seconds), (None, 1));
        phone.wait(SECOND);
        assert_eq!(staleness(phone), Some(Staleness::Expired { seconds: DAY.as_secs() }));
    }
    // Two stale devices make each other fresh, or a fleet that had slept could never wake.
    meet(&b, &a);
    assert_eq!([staleness(&a), staleness(&b)], [None, None]);
}

#[test]
fn the_period_is_a_setting() {
    let [root, ..] = roots();
    let phone =
        Phone::on(Phone::caught_up(&root).disk, &root, Settings { stale_after: 10 * SECOND, ..settings() });
    meet(&phone, &two_roots()[1]);
    assert_eq!(staleness(&phone), None);
    phone.wait(10 * SECOND);
    assert_eq!(staleness(&phone), Some(Staleness::Expired { seconds: 10 }));
}

#[test]
fn releasing_memory_writes_out_the_index_and_changes_no_answer() {
    let [root, ..] = roots();
    let [kept, lost] = ["kept", "lost"].map(|name| root.enroll(name, Role::Device, "n"));
    let phone = Phone::on(Phone::caught_up(&root).disk, &root, Settings::default());
    let phone = phone.holding(&[kept.enrollment(), lost.enrollment(), root.revoke(&lost)]);
    meet(&phone, &two_roots()[1]);
    let unflushed_from = || phone.trust().unwrap().view().unflushed_from();
    assert_eq!(unflushed_from(), 0);

    phone.release_memory().unwrap();
    assert_eq!(unflushed_from(), phone.trust().unwrap().view().end());
    assert_eq!([&kept, &lost].map(|member| phone.is_trusted(&member.key()).unwrap()), [true, false]);
    phone.restart().sound_audit();
}

#[test]
fn a_device_is_stale_at_every_start() {
    let [a, b] = two_roots();
    meet(&a, &b);
    assert_eq!(staleness(&a.restart()), Some(Staleness::JustStarted));
}

#[test]
fn a_device_that_never_caught_up_refreshes_nobody() {
    let [root, ..] = roots();
    let [new, newer] = ["new", "newer"].map(|name| Phone::of(&root.enroll(name, Role::Device, "n")));
    assert_eq!(meet(&new, &newer)[0].outcome, Outcome::Complete);
    assert_eq!([staleness(&new), staleness(&newer)], [const { Some(Staleness::NotCaughtUp) }; 2]);

    let founder = Phone::caught_up(&root);
    meet(&new, &founder);
    assert_eq!([staleness(&new), staleness(&founder)], [None, Some(Staleness::JustStarted)]);
    // Having caught up is remembered, though being fresh is not.
    meet(&new.restart(), &founder);
    assert_eq!(staleness(&founder), None);
}

#[test]
fn only_a_trusted_device_counts_as_a_peer() {
    let [root, ..] = roots();
    let admin = root.enroll("admin", Role::Admin, "n");
    let cut_off = admin.enroll("cut off", Role::Device, "n");
    let subkey = root.enroll("subkey", Role::Subkey, "n");
    let stranger = Member { chain: Vec::new(), ..root.enroll("stranger", Role::Device, "n") };
    let phone =
        Phone::caught_up(&root).holding(&cut_off.chain).holding(&[root.revoke(&admin), subkey.enrollment()]);
    for peer in
        [admin, cut_off, subkey, stranger, Member::founder("foreigner")].each_ref().map(Phone::caught_up)
    {
        meet(&phone, &peer);
        meet(&peer, &phone);
        assert_eq!(staleness(&phone), Some(Staleness::JustStarted), "after meeting {:?}", peer.key());
    }
}

#[test]
fn a_stale_device_revokes_and_takes_facts_but_signs_nothing_else_unasked() {
    let [root, ..] = roots();
    let tablet = root.enroll("tablet", Role::Device, "n");
    let phone = Phone::caught_up(&root).holding(&tablet.chain);
    let consent = Consent::sign(&tablet.secret, root.charter.id(), root.key(), Guardians::default()).unwrap();
    let terms = meetsync::Terms { even_if_known: true, ..meetsync::Terms::new(Role::Admin) };
    let enroll = |when_stale| phone.enroll_with(consent.clone(), terms.clone(), when_stale);
    let sign_roster = |when_stale| phone.sign_roster(scope("n"), None, Vec::new(), when_stale);
    assert!(matches!(
        [enroll(WhenStale::Refuse), sign_roster(WhenStale::Refuse)],
        [Err(Error::Stale(_)), Err(Error::Stale(_))]
    ));
    assert_eq!(phone.status().unwrap().facts, 2);

    enroll(WhenStale::SignAnyway).unwrap();
    sign_roster(WhenStale::SignAnyway).unwrap();
    phone.revoke(&phone.plan_revocation(tablet.key()).unwrap(), Vec::new()).unwrap();
    // The revocation comes with a notice.
    assert_eq!((phone.status().unwrap().facts, staleness(&phone)), (6, Some(Staleness::JustStarted)));
}

#[test]
fn a_device_that_lost_a_revocation_answers_nothing_until_a_peer_has_brought_it_back() {
    let [root, ..] = roots();
    let tablet = root.enroll("tablet", Role::Device, "n");
    let revocation = root.revoke(&tablet);
    let [phone, peer] = two_roots();
    let phone = phone.holding(&[tablet.enrollment(), revocation.clone()]);
    meet(&phone, &peer);
    let (segment, offset) = tamper::locate(&*phone.disk, &revocation);
    tamper::spoil_byte(&*phone.disk, &segment, offset + 50);
    // The meeting has left the intact record in the cache.
    phone.release_memory().unwrap();

    // The index still knows of it, so the damage is found only when the fact is read.
    assert!(!phone.is_trusted(&tablet.key()).unwrap());
    assert!(matches!(phone.fact(&revocation.id()), Err(Error::Disk(DiskError::Damaged(_)))));
    assert!(matches!(phone.is_trusted(&tablet.key()), Err(Error::Disk(DiskError::Damaged(_)))));
    phone.tidy();
    assert_eq!(staleness(&phone), Some(Staleness::NotCaughtUp));
    meet(&phone, &peer);
    assert!(!phone.is_trusted(&tablet.key()).unwrap());
}

#[test]
fn what_a_full_disk_declines_does_not_count_towards_catching_up() {
    let [owner, peer, _] = roots();
    let gone = peer.enroll("gone", Role::Subkey, "n");
    let witness = Phone::caught_up(&peer).holding(&[gone.enrollment(), peer.revoke(&gone)]);
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(Folder::lock(folder.path()).unwrap());
    let phone = Phone::on(disk, &owner, Settings { disk_reserve_bytes: u64::MAX, ..settings() });
    for (dialer, listener) in [(&phone, &witness), (&witness, &phone)] {
        assert_ne!(meet(dialer, listener)[0].outcome, Outcome::Complete);
        assert_eq!(staleness(&phone), Some(Staleness::NotCaughtUp));
    }
}
