//! The store of a new device that keeps one scope, and that its sponsor has briefed. Format 15 is the first with either.

use std::sync::Arc;
use std::time::Duration;

use meetsync::fact::Role;
use meetsync::platform::MemoryDisk;
use meetsync::{Device, Error, Platform, STORE_FORMAT, Settings, Staleness};
use meetsync_testkit::link::Meeting;
use meetsync_testkit::radio::Speed;
use meetsync_testkit::{Member, VirtualClock, roots, scope};

use super::stores::{freeze, image_in};
use crate::support::{Phone, settings, tamper};

/// An admin, the new device and its teammate.
fn team() -> [Member; 3] {
    let admin = roots()[0].enroll("admin", Role::Admin, "n");
    let [new, mate] = ["new", "mate"].map(|name| admin.enroll(name, Role::Device, "n/own"));
    [admin, new, mate]
}

/// The peer has far more than the meeting can carry, so it catches nobody up.
fn meet_briefly(device: &Device, peer: &Member) {
    let [admin, new, mate] = team();
    let mut facts = vec![new.enrollment(), mate.enrollment(), admin.roster("n/own", 1, &[&new])];
    facts.extend((1..2000).map(|version| admin.roster("n/other", version, &[])));
    let peer =
        Phone::on(Phone::caught_up(peer).disk, peer, Settings { flush_after_facts: 4096, ..settings() });
    peer.add(&facts);
    let clock = VirtualClock::default();
    Meeting::over_radio([device, &peer], Speed::STANDARD, Duration::from_millis(500), &clock, || false);
}

#[test]
#[ignore = "writes the fixture of a new format, once"]
fn freeze_a_store_that_is_partial_and_briefed() {
    let ([admin, new, _], disk) = (team(), Arc::new(MemoryDisk::default()));
    let partial = Settings { keep: vec![scope("n")], flush_after_facts: 4096, ..settings() };
    meet_briefly(&Device::join(Platform::on(disk.clone()), new.identity(), partial).unwrap(), &admin);
    freeze("partial", &*disk);
}

/// Without the briefing, a teammate's word would not count.
#[test]
fn the_partial_store_of_every_format_has_its_scopes_and_its_briefing() {
    let [_, new, mate] = team();
    for format in 15..=STORE_FORMAT {
        let phone = Phone::on(tamper::disk_with(image_in(&format!("partial-{format}"))), &new, settings());
        phone.sound_audit();
        meet_briefly(&phone, &mate);
        assert!(phone.is_allowed(&new.key(), &scope("n/own")).unwrap());
        assert!(matches!(phone.roster(&scope("n/other")), Err(Error::Stale(Staleness::NotCaughtUp))));
        assert_eq!(phone.status().unwrap().keep, [scope("n")]);
    }
}
