//! What the operator hands in over an allowance counts against none, and that is settled when it is stored.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{MemoryDisk, Platform};
use meetsync::store::{Subtree, cost_of};
use meetsync::{Allowances, Outcome, Provenance, Settings, provision};
use meetsync_testkit::link::meet;
use meetsync_testkit::{Member, roots};

use super::{assert_holds, fill};
use crate::support::{Phone, settings, tamper};

const DEVICE_BYTES: u64 = 5_000;

/// All that the tablet has signed would overfill its team too.
fn tight() -> Settings {
    let allowances = Allowances { device_bytes: DEVICE_BYTES, team_bytes: 15_000, ..Allowances::default() };
    Settings { allowances, ..settings() }
}

struct Fixture {
    root: Member,
    admin: Member,
    tablet: Member,
    /// Only the first few fit.
    subkeys: Vec<Fact>,
}

impl Fixture {
    fn new() -> Self {
        let [root, ..] = roots();
        let admin = root.enroll("admin", Role::Admin, "n/a");
        let tablet = admin.enroll("tablet", Role::Device, "n/a");
        Self { subkeys: tablet.subkeys(60), root, admin, tablet }
    }

    fn empty_phone(&self) -> Phone {
        Phone::on(Phone::caught_up(&self.root).disk, &self.root, tight())
    }

    fn phone(&self) -> Phone {
        fill(self.empty_phone().holding(&self.tablet.chain), &self.subkeys)
    }

    /// The tablet's subtree and its team's are charged for what fitted, and for no more.
    fn assert_charged_for_what_fitted(&self, phone: &Phone) {
        let each = u64::from(cost_of(&self.subkeys[0]));
        let fitted = DEVICE_BYTES / each * each;
        let team: Subtree = [self.root.key(), self.admin.key()].into_iter().collect();
        let cost = |subtree: &Subtree| phone.trust().unwrap().view().cost_of_subtree(subtree).unwrap();
        assert_eq!(cost(&team.child(self.tablet.key())), fitted);
        assert_eq!(cost(&team), fitted + u64::from(cost_of(&self.tablet.enrollment())));
        assert!(self.subkeys.iter().all(|fact| phone.fact(&fact.id()).unwrap().is_some()));
        phone.sound_audit();
    }

    /// So a peer's facts still fit elsewhere in the team.
    fn assert_team_has_room(&self, phone: &Phone) {
        let teammate = self.admin.enroll("teammate", Role::Device, "n/a");
        let news = [teammate.chain.clone(), teammate.subkeys(5)].concat();
        assert_eq!(meet(phone, &Phone::caught_up(&roots()[1]).holding(&news))[0].outcome, Outcome::Complete);
        assert!(news.iter().all(|fact| phone.fact(&fact.id()).unwrap().is_some()));
    }
}

#[test]
fn excess_is_charged_to_nobody_before_or_after_a_restart() {
    let fixture = Fixture::new();
    let phone = fixture.phone();
    fixture.assert_charged_for_what_fitted(&phone);
    let warnings = phone.status().unwrap().allowances;
    assert!(
        matches!(&warnings[..], [only] if only.key == fixture.tablet.key() && only.used_bytes <= DEVICE_BYTES)
    );

    // Larger allowances do not make it a debt after all.
    fixture.assert_charged_for_what_fitted(&Phone::on(
        tamper::copy_of(&*phone.disk),
        &fixture.root,
        settings(),
    ));
    let phone = phone.restart();
    fixture.assert_charged_for_what_fitted(&phone);
    fixture.assert_team_has_room(&phone);
}

#[test]
fn excess_stays_so_through_a_repair() {
    let fixture = Fixture::new();
    let disk = fixture.phone().disk;
    tamper::remove_index(&*disk);
    let phone = Phone::on(disk, &fixture.root, tight());
    phone.tidy();
    assert!(phone.status().unwrap().mended.is_some());
    fixture.assert_charged_for_what_fitted(&phone);
    fixture.assert_team_has_room(&phone);
}

#[test]
fn excess_stays_so_through_a_compaction_and_frees_nothing_when_it_is_dropped() {
    let fixture = Fixture::new();
    let thief = fixture.root.enroll("thief", Role::Device, "s");
    let junk = thief.subkeys(30);
    let phone = fixture.phone().holding(&[&thief.chain[..], &junk, &[fixture.root.revoke(&thief)]].concat());
    let (done, each) = (phone.compact(&mut |_, _| {}).unwrap(), u64::from(cost_of(&junk[0])));
    assert_eq!((done.dropped_facts, done.freed_bytes), (30, DEVICE_BYTES / each * each));
    let phone = phone.restart();
    fixture.assert_charged_for_what_fitted(&phone);
    fixture.assert_team_has_room(&phone);
}

#[test]
fn pending_facts_become_excess_also_when_a_peer_brings_their_via() {
    let fixture = Fixture::new();
    let phone = fixture.subkeys.iter().fold(fixture.empty_phone(), Phone::pending);
    meet(&phone, &Phone::caught_up(&roots()[1]).holding(&fixture.tablet.chain));
    assert_holds(&phone, &[&fixture.tablet.chain[..], &fixture.subkeys].concat());
    fixture.assert_charged_for_what_fitted(&phone.restart());
}

#[test]
fn a_snapshot_passes_no_excess_for_a_debt() {
    let (fixture, snapshot) = (Fixture::new(), Arc::new(MemoryDisk::default()));
    fixture.phone().snapshot(&*snapshot).unwrap();
    for provenance in [Provenance::ThisMachine, Provenance::Outside] {
        let platform = Platform::on(Arc::new(MemoryDisk::default()));
        provision(&platform, snapshot.clone(), provenance, &tight(), &mut |_, _| {}).unwrap();
        fixture.assert_charged_for_what_fitted(&Phone::on(platform.disk, &fixture.root, tight()));
    }
}

/// It is excess on one device only.
#[test]
fn a_peer_takes_no_more_of_it_than_fits() {
    let fixture = Fixture::new();
    let peer = Phone::on(Phone::caught_up(&roots()[1]).disk, &roots()[1], tight());
    meet(&peer, &fixture.phone());
    let taken = fixture.subkeys.iter().filter(|fact| peer.fact(&fact.id()).unwrap().is_some());
    assert_eq!(taken.count() as u64, DEVICE_BYTES / u64::from(cost_of(&fixture.subkeys[0])));
}
