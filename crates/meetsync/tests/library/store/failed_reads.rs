//! A read that fails is tried again or reported. It is not damage, and it costs no fact.

use std::sync::Arc;

use meetsync::fact::{Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Device, DiskError, Error, Platform, Provenance, Standing, provision};
use meetsync_admin::DeviceExt;
use meetsync_testkit::{FaultyDisk, Member, roots};

use super::{assert_holds, fill, history};
use crate::frozen::stores::frozen;
use crate::support::{Phone, settings, tamper};

/// A store that has caught up, with facts in runs and in the log's tail.
fn sound_store(devices: usize) -> (Member, Vec<Fact>, Arc<dyn Disk>) {
    let (root, facts) = history(devices);
    let disk = fill(Phone::caught_up(&root), &facts).disk;
    (root, facts, disk)
}

fn open(disk: &FaultyDisk, owner: &Member) -> Result<Device, Error> {
    Device::open(Platform::on(Arc::new(disk.clone())), owner.identity(), settings())
}

fn tidy(device: &Device) -> Result<(), Error> {
    while device.maintain()? {}
    Ok(())
}

/// Opens a copy of the store and does `work`, with an outage that begins at each read in turn. One outage is
/// short, so that the work goes on after it if the error is swallowed, and one lasts.
fn check_every_read(
    (owner, facts, store): &(Member, Vec<Fact>, Arc<dyn Disk>),
    work: impl Fn(&Device) -> Result<(), Error>,
) {
    for outage in [4, usize::MAX] {
        for first in 0.. {
            let disk = FaultyDisk::holding(tamper::contents(&**store));
            disk.time_out(first, outage);
            let result = open(&disk, owner).and_then(|device| work(&device));
            disk.stop_failing();
            if !disk.has_failed() {
                result.unwrap();
                assert!(first > 0);
                break;
            }
            let phone = Phone::on(Arc::new(disk), owner, settings());
            phone.tidy();
            assert_holds(&phone, facts);
            assert!(phone.status().unwrap().caught_up, "an outage at read {first} passed for a loss");
            assert!(
                matches!(result, Ok(()) | Err(Error::Disk(DiskError::Io(_)))),
                "at read {first}: {result:?}"
            );
        }
    }
}

#[test]
fn reads_that_time_out_cost_no_acknowledged_revocation() {
    let (root, mut facts, store) = sound_store(6);
    let stolen = root.enroll("stolen", Role::Device, "n");
    facts.extend([stolen.enrollment(), root.revoke(&stolen)]);
    for outage in [1, 2, 3, 4, 5, 8, 1000] {
        let disk = FaultyDisk::holding(tamper::contents(&*store));
        let phone = Phone::on(Arc::new(disk.clone()), &root, settings()).holding(&facts);
        disk.time_out(0, outage);
        let answer = phone.fact(&facts[1].id());
        let tidied = tidy(&phone);
        disk.stop_failing();
        phone.tidy();
        let mended = phone.status().unwrap().mended;

        let phone = phone.restart();
        assert_holds(&phone, &facts);
        assert_eq!(phone.standing(stolen.key()), Standing::Revoked);
        assert_eq!(mended, None);
        assert!(matches!(answer, Ok(Some(_)) | Err(Error::Disk(DiskError::Io(_)))), "{answer:?}");
        assert!(matches!(tidied, Ok(()) | Err(Error::Disk(DiskError::Io(_)))), "{tidied:?}");
    }
}

#[test]
fn a_single_failed_read_goes_unnoticed() {
    let (root, facts, store) = sound_store(3);
    let disk = FaultyDisk::holding(tamper::contents(&*store));
    let device = open(&disk, &root).unwrap();
    disk.time_out(0, 1);
    assert_eq!(device.fact(&facts[1].id()).unwrap().as_ref(), Some(&facts[1]));
    assert!(disk.has_failed());
}

#[test]
fn an_outage_while_sealing_and_merging() {
    let (root, facts) = history(3);
    let (sealed, unsealed) = facts.split_at(4);
    let disk = fill(Phone::caught_up(&root), sealed);
    disk.tidy();
    let disk = disk.holding(unsealed).disk;
    check_every_read(&(root, facts, disk), tidy);
}

#[test]
fn an_outage_during_a_repair() {
    let store = sound_store(2);
    tamper::remove_index(&*store.2);
    check_every_read(&store, tidy);
}

#[test]
fn an_outage_while_commits_beyond_an_old_head_are_recovered() {
    let (root, facts) = history(2);
    let phone = Phone::caught_up(&root);
    let old_head = &tamper::contents(&*phone.disk)["head"];
    let disk = phone.holding(&facts).disk;
    disk.create("head").unwrap().write_at(old_head, 0).unwrap();
    disk.remove("acknowledged").unwrap();
    check_every_read(&(root, facts, disk), |_| Ok(()));
}

#[test]
fn an_outage_during_an_audit() {
    check_every_read(&sound_store(1), |device| {
        device.audit(&mut |_, _| {}).map(|audit| assert!(audit.is_sound(), "{:?}", audit.disagreements))
    });
}

#[test]
fn an_outage_during_a_snapshot() {
    let store = sound_store(2);
    check_every_read(&store, |device| {
        let (snapshot, disk) = (Arc::new(MemoryDisk::default()), Arc::new(MemoryDisk::default()));
        device.snapshot(&*snapshot)?;
        provision(
            &Platform::on(disk.clone()),
            snapshot,
            Provenance::ThisMachine,
            &settings(),
            &mut |_, _| {},
        )
        .unwrap();
        assert_holds(&Phone::on(disk, &store.0, settings()), &store.1);
        Ok(())
    });
}

#[test]
fn an_outage_does_not_make_a_cursor_unknown() {
    let store = sound_store(1);
    let cursor = Phone::on(store.2.clone(), &store.0, settings()).arrivals(0, 2).unwrap().next;
    check_every_read(&store, |device| device.arrivals(cursor, 1).map(drop));
}

#[test]
fn a_bad_sector_is_named_and_revocations_are_still_taken() {
    let (root, mut facts, store) = sound_store(12);
    let (stolen, hidden) = (root.enroll("stolen", Role::Device, "n"), facts[20].clone());
    let (segment, offset) = tamper::locate(&*store, &hidden);
    let disk = FaultyDisk::holding(tamper::contents(&*store));
    let phone = Phone::on(Arc::new(disk.clone()), &root, settings());
    phone.tidy();
    disk.spoil(&segment, offset);

    for error in [phone.fact(&hidden.id()).unwrap_err(), phone.audit(&mut |_, _| {}).unwrap_err()] {
        assert!(
            matches!(error, Error::Disk(DiskError::Io(_))) && error.to_string().contains(&segment),
            "{error}"
        );
    }
    let news = [stolen.enrollment(), root.revoke(&stolen)];
    let phone = phone.holding(&news).restart();
    assert_eq!(phone.standing(stolen.key()), Standing::Revoked);

    disk.stop_failing();
    facts.extend(news);
    assert_holds(&phone, &facts);
}

#[test]
fn a_bad_sector_in_either_copy_of_the_head_stops_nothing() {
    for offset in [0, 16 << 10] {
        let (root, facts) = history(2);
        let disk = FaultyDisk::holding(tamper::contents(&*Phone::caught_up(&root).disk));
        disk.spoil("head", offset);
        assert_holds(&Phone::on(Arc::new(disk), &root, settings()).holding(&facts).restart(), &facts);
    }
}

/// F2FS has blocks of that size where pages do.
#[test]
fn nor_does_a_lost_block_of_16_kb_also_in_the_head_of_an_earlier_format() {
    let disk = FaultyDisk::holding(frozen(14));
    let phone = Phone::on(Arc::new(disk.clone()), &roots()[0], settings());
    disk.corrupt("head", |head| head.iter_mut().take(16 << 10).for_each(|byte| *byte = 0));
    assert!(phone.restart().status().unwrap().caught_up);
}

#[test]
fn an_index_with_a_bad_sector_is_made_again_and_that_costs_nothing() {
    let (root, facts, store) = sound_store(3);
    let is_index = |(name, _): &(String, Vec<u8>)| name.starts_with("index-") || name.starts_with("cards-");
    for (name, bytes) in tamper::contents(&*store).into_iter().filter(is_index) {
        for offset in [1, bytes.len() / 2, bytes.len() - 1] {
            let disk = FaultyDisk::holding(tamper::contents(&*store));
            disk.spoil(&name, offset);
            let phone = Phone::on(Arc::new(disk), &root, settings());
            drop(phone.audit(&mut |_, _| {}));
            phone.tidy();
            assert_holds(&phone, &facts);
            let status = phone.status().unwrap();
            assert!(status.caught_up && status.mended.is_some_and(|what| what.contains(&name)));
        }
    }
}

#[test]
fn a_repair_gets_past_a_bad_sector_in_the_log() {
    let (root, facts, store) = sound_store(3);
    let (segment, offset) = tamper::locate(&*store, facts.last().unwrap());
    tamper::remove_index(&*store);
    let disk = FaultyDisk::holding(tamper::contents(&*store));
    disk.spoil(&segment, offset);
    let phone = Phone::on(Arc::new(disk), &root, settings());
    assert!((0..100).any(|_| tidy(&phone).is_ok()), "it waits for a person");
}

#[test]
fn a_repair_waits_for_a_bad_sector_until_it_is_replaced_by_zeros() {
    let (root, facts, store) = sound_store(3);
    let (last, rest) = facts.split_last().unwrap();
    let (segment, offset) = tamper::locate(&*store, last);
    tamper::remove_index(&*store);
    let disk = FaultyDisk::holding(tamper::contents(&*store));
    disk.spoil(&segment, offset);
    let phone = Phone::on(Arc::new(disk.clone()), &root, settings());
    assert!(tidy(&phone).is_err_and(|error| error.to_string().contains(&segment)));
    assert!(!phone.needs_maintenance(), "it would spin");

    disk.stop_failing();
    disk.open(&segment).unwrap().write_at(&[0; 16], offset as u64).unwrap();
    let phone = phone.restart();
    phone.tidy();
    assert_holds(&phone, rest);
    assert!(!phone.status().unwrap().caught_up);
}
