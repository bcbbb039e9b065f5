//! Converting the store of an earlier format loses nothing, whatever happens meanwhile.

use std::sync::Arc;

use meetsync::fact::{Body, Fact, FactId, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Device, DiskError, Error, Platform, Provenance, Settings, Standing, provision};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::DiskFault;
use meetsync_testkit::{FaultyDisk, key, roots};

use super::stores::{
    CLOSED_FACTS, CONVERTED, FIRST_FORMAT, REVOKED, frozen, frozen_copy, image_in, old_snapshot, stamped,
    story,
};
use crate::support::Phone;
use crate::support::tamper::{self, Image};

const LAST_SEGMENT: u64 = 0x1000_133f;
pub const LAST_SEGMENT_OF_13: u64 = 0x1000_15bc;

/// Even the story's few facts then take several runs, and a merge.
fn settings() -> Settings {
    Settings { flush_after_facts: 1, ..crate::support::settings() }
}

fn old_store() -> Arc<dyn Disk> {
    tamper::disk_with(frozen(FIRST_FORMAT))
}

fn open(disk: Arc<dyn Disk>) -> Phone {
    Phone::on(disk, &roots()[0], settings())
}

/// The enrollment of a subkey is stored whole until then, and no packed log has any of format 12 beside it.
fn is_packed(disk: &dyn Disk) -> bool {
    let subkey =
        story().0.into_iter().find(|fact| fact.as_enrollment().is_some_and(|it| it.role == Role::Subkey));
    let subkey = subkey.unwrap();
    !tamper::contents(disk)
        .values()
        .any(|file| file.windows(subkey.bytes().len()).any(|it| it == subkey.bytes()))
}

/// With no maintenance, so that a repair cannot cover for the conversion.
fn assert_unharmed(phone: &Phone, facts: &[Fact]) {
    let status = phone.status().unwrap();
    assert!(status.caught_up && status.confirmed && status.mended.is_none());
    assert_eq!(phone.arrivals(0, usize::MAX).unwrap().facts, facts);
    assert_eq!(phone.sound_audit().pending_facts, 1);
    assert_eq!(REVOKED.map(|name| phone.standing(key(name))), [Standing::Revoked; 7]);
}

#[test]
fn it_tells_its_progress_and_happens_once() {
    let disk = old_store();
    let shares = || {
        let (mut shares, platform) = (Vec::new(), Platform::on(disk.clone()));
        let mut note = |done, all| shares.push(100 * done / all);
        Device::open_with_progress(platform, roots()[0].identity(), settings(), &mut note).unwrap();
        shares
    };
    assert!(!is_packed(&*disk));
    assert_eq!(shares(), [0, 50]);
    assert!(is_packed(&*disk) && shares().is_empty());
}

#[test]
fn a_crash_or_a_power_loss_at_any_write_loses_nothing() {
    let (facts, disk) = (story().0, FaultyDisk::holding(frozen(FIRST_FORMAT)).recording_crashes());
    let with_copy = |disk| Phone::with_copy(disk, frozen_copy(FIRST_FORMAT), &roots()[0], settings());
    with_copy(Arc::new(disk.clone()));
    let crashes = disk.crashes();
    assert!(crashes.len() > 50);
    for crashed in crashes {
        let phone = with_copy(crashed);
        assert_unharmed(&phone, &facts);
        assert!(is_packed(&*phone.disk));
    }
}

#[test]
fn a_crash_of_the_second_copy_meanwhile_loses_no_revocation() {
    let copy = FaultyDisk::holding(tamper::contents(&*frozen_copy(FIRST_FORMAT))).recording_crashes();
    Phone::with_copy(old_store(), Arc::new(copy.clone()), &roots()[0], settings()).tidy();
    for crashed in copy.crashes().into_iter().chain([copy.durable()]) {
        let wiped = Phone::with_copy(Arc::new(MemoryDisk::default()), crashed, &roots()[0], settings());
        assert_eq!(REVOKED.map(|name| wiped.standing(key(name))), [Standing::Revoked; 7]);
    }
}

/// Appends a record of format 12 beyond the head.
fn append(image: &mut Image, fact: &Fact, ends_commit: bool) {
    let log = image.get_mut(&format!("facts-{LAST_SEGMENT:012x}")).unwrap();
    let (len, flags) = ((fact.bytes().len() as u16).to_le_bytes(), [2 * u8::from(ends_commit)]);
    let record = [&len[..], &flags, &log[log.len() - 4..], fact.bytes()].concat();
    let checksum = crc32fast::hash(&[&(LAST_SEGMENT + log.len() as u64).to_le_bytes(), &record[..]].concat());
    log.extend([record, checksum.to_le_bytes().into()].concat());
}

#[test]
fn the_old_release_may_have_been_killed_in_a_commit() {
    let (mut image, [whole, torn]) = (frozen(FIRST_FORMAT), roots()[0].subkeys(2).try_into().unwrap());
    append(&mut image, &whole, true);
    append(&mut image, &torn, false);
    assert_unharmed(&open(tamper::disk_with(image)), &[story().0, vec![whole]].concat());
}

#[test]
fn reads_that_fail_from_any_point_on_lose_nothing() {
    let facts = story().0;
    // Few enough that what follows works, and so many that nothing does.
    for bad in [3, usize::MAX] {
        for good in 0.. {
            let disk = FaultyDisk::holding(tamper::contents(&*old_store()));
            disk.time_out(good, bad);
            let opened =
                Device::open(Platform::on(Arc::new(disk.clone())), roots()[0].identity(), settings());
            assert!(matches!(opened, Ok(_) | Err(Error::Disk(DiskError::Io(_)))), "after {good} reads");
            disk.stop_failing();
            if !disk.has_failed() {
                break;
            }
            let phone = open(Arc::new(disk));
            assert_unharmed(&phone, &facts);
            assert!(is_packed(&*phone.disk));
        }
    }
}

#[test]
fn a_disk_that_fills_up_at_any_write_loses_nothing() {
    let (facts, mut worked_unpacked) = (story().0, false);
    for writes in 0.. {
        let disk = FaultyDisk::holding(tamper::contents(&*old_store()));
        disk.fail_writes_after(writes, std::io::ErrorKind::StorageFull);
        let opened = Device::open(Platform::on(Arc::new(disk.clone())), roots()[0].identity(), settings());
        assert!(matches!(opened, Ok(_) | Err(Error::Disk(DiskError::Full))), "after {writes} writes");
        worked_unpacked |= opened.is_ok_and(|device| device.status().is_ok()) && !is_packed(&disk);
        disk.stop_failing();
        if !disk.has_failed() {
            break;
        }
        let phone = open(Arc::new(disk));
        assert_unharmed(&phone, &facts);
        assert!(is_packed(&*phone.disk));
    }
    assert!(worked_unpacked);
}

#[test]
fn with_too_little_room_it_works_unpacked_and_packs_at_a_later_start() {
    let (root, mut facts) = (&roots()[0], story().0);
    let admin = root.enroll("admin", Role::Admin, "n");
    let newcomer = admin.enroll("newcomer", Role::Device, "n");
    let news = [newcomer.enrollment(), newcomer.subkeys(1).remove(0), admin.roster("n", 3, &[&newcomer])];
    let disk_reserve_bytes = MemoryDisk::default().free_bytes().unwrap() - 3000;
    let phone = Phone::on(old_store(), root, Settings { disk_reserve_bytes, ..settings() });
    assert_unharmed(&phone, &facts);

    let phone = phone.holding(&news).restart();
    facts.extend(news);
    assert_unharmed(&phone, &facts);
    assert!(!is_packed(&*phone.disk));

    // A repair does not forget that it is still to be packed.
    tamper::remove_index(&*phone.disk);
    let phone = phone.restart();
    phone.tidy();
    let phone = open(phone.disk.clone());
    assert_unharmed(&phone, &facts);
    assert!(is_packed(&*phone.disk));
}

#[test]
fn damage_to_any_old_file_is_mended_and_no_loss_is_hidden() {
    let facts = story().0;
    for (name, bytes) in frozen(FIRST_FORMAT) {
        let flips = (0..bytes.len()).step_by(bytes.len() / 12).map(Some);
        for flip in flips.chain([None]) {
            let disk = old_store();
            match flip {
                Some(offset) => tamper::spoil_byte(&*disk, &name, offset),
                None => disk.remove(&name).unwrap(),
            }
            let phone = Phone::with_copy(disk, frozen_copy(FIRST_FORMAT), &roots()[0], settings());
            phone.tidy();
            let (status, audit) = (phone.status().unwrap(), phone.sound_audit());
            let records = audit.facts - 1 + audit.pending_facts;
            assert_eq!(REVOKED.map(|name| phone.standing(key(name))), [Standing::Revoked; 7]);
            if name.starts_with("facts-") {
                assert!(!status.caught_up && status.mended.is_some(), "{flip:?} in {name}");
                assert!(flip.is_none() || records >= facts.len() as u64, "{flip:?} in {name}");
            } else {
                assert_eq!(records, facts.len() as u64 + 1, "{flip:?} in {name}");
                assert!(status.caught_up || !name.starts_with("index-"));
            }
            let phone = phone.holding(&facts).restart();
            assert!(is_packed(&*phone.disk), "{flip:?} in {name}");
            assert!(facts.iter().all(|fact| phone.fact(&fact.id()).unwrap().is_some()), "{flip:?} in {name}");
        }
    }
}

/// A real snapshot's index ends with its last closed segment, and its manifest says so.
fn indexed_up_to_the_closed_end(mut image: Image) -> Image {
    type Start = (u32, FactId, u64, Vec<[u64; 3]>, u64, Vec<u64>);
    let manifest = &image["manifest"];
    let ((start, _indexed, _history), rest) =
        postcard::take_from_bytes::<(Start, u64, u32)>(&manifest[..manifest.len() - 4]).unwrap();
    let last_checksum = |[segment, ..]: &[u64; 3]| {
        u32::from_le_bytes(*image[&format!("facts-{segment:012x}")].last_chunk().unwrap())
    };
    let history = start.3.iter().map(last_checksum).fold(0, u32::wrapping_add);
    let manifest = [&postcard::to_stdvec(&(start, LAST_SEGMENT, history)).unwrap(), rest].concat();
    image.insert("manifest".into(), stamped(&manifest));
    image
}

#[test]
fn an_old_snapshot_of_either_provenance_catches_a_device_up() {
    let (root, facts) = (&roots()[0], &story().0[..CLOSED_FACTS]);
    // An attestation is for the facts, however they are stored.
    let (mut image, today) = (indexed_up_to_the_closed_end(old_snapshot()), MemoryDisk::default());
    Phone::caught_up(root).pending(&story().1[0]).holding(facts).snapshot(&today).unwrap();
    image.insert("voucher".into(), tamper::contents(&today).remove("voucher").unwrap());
    for provenance in [Provenance::ThisMachine, Provenance::Outside] {
        let (platform, snapshot) =
            (Platform::on(Arc::new(MemoryDisk::default())), tamper::disk_with(image.clone()));
        provision(&platform, snapshot.clone(), provenance, &settings(), &mut |_, _| {}).unwrap();
        let phone = open(platform.disk);
        assert_eq!(phone.arrivals(0, usize::MAX).unwrap().facts, facts, "{provenance:?}");
        assert!(
            phone.status().unwrap().caught_up && is_rewritten(&*phone.disk, FIRST_FORMAT),
            "{provenance:?}"
        );
        // From outside, the subkey comes in one commit with its sponsor, and is stored whole.
        assert_eq!(is_packed(&*phone.disk), provenance == Provenance::ThisMachine);
        assert!(tamper::contents(&*snapshot) == image);
    }
}

/// None of its files of facts is left.
pub fn is_rewritten(disk: &dyn Disk, format: u32) -> bool {
    let old = frozen(format);
    !disk.list().unwrap().iter().any(|name| name.starts_with("facts-") && old.contains_key(name))
}

/// Opens the store of each earlier format once for each step that `fail` can strike, and then again in peace.
fn assert_no_step_harms(fail: impl Fn(&FaultyDisk, usize)) {
    let facts = story().0;
    for format in CONVERTED {
        for step in 0.. {
            let disk = FaultyDisk::holding(frozen(format));
            fail(&disk, step);
            drop(Device::open(Platform::on(Arc::new(disk.clone())), roots()[0].identity(), settings()));
            let halted = disk.halted();
            disk.stop_failing();
            if halted.is_none() && !disk.has_failed() {
                assert!(step > 10);
                break;
            }
            disk.recover_from(halted.unwrap_or(DiskFault::Kill));
            let phone = open(Arc::new(disk));
            assert_unharmed(&phone, &facts);
            assert!(is_rewritten(&*phone.disk, format), "format {format}, step {step}");
        }
    }
}

#[test]
fn no_earlier_format_loses_anything_to_a_kill_a_power_loss_or_an_error_at_any_step() {
    for fault in [DiskFault::Kill, DiskFault::PowerLoss, DiskFault::Error] {
        assert_no_step_harms(|disk, step| disk.fail_after(step, fault));
    }
}

#[test]
fn nor_to_a_disk_that_fills_up_at_any_write() {
    assert_no_step_harms(|disk, step| disk.fail_writes_after(step, std::io::ErrorKind::StorageFull));
}

#[test]
fn nor_does_format_13_in_any_state_that_a_crash_can_leave() {
    let (facts, disk) = (story().0, FaultyDisk::holding(frozen(13)).recording_crashes());
    let with_copy = |disk| Phone::with_copy(disk, frozen_copy(13), &roots()[0], settings());
    with_copy(Arc::new(disk.clone()));
    let crashes = disk.crashes();
    assert!(crashes.len() > 50);
    for crashed in crashes {
        let phone = with_copy(crashed);
        assert_unharmed(&phone, &facts);
        assert!(is_rewritten(&*phone.disk, 13));
    }
}

/// The release of format 13 made that store. It took the tablet's revocation, then its enrollment, and then flushed
/// an index that did not list the revocation.
#[test]
fn a_revocation_that_an_old_index_left_out_is_listed() {
    let phone = open(tamper::disk_with(image_in("store-13-revoked-before-enrolled")));
    assert_eq!(phone.export_urgent(&Default::default()).unwrap().revoked, [key("tablet")]);
    assert_eq!(phone.trust().unwrap().view().recently_revoked().unwrap(), [key("tablet")]);
}

/// The conversion is often the first to read an old record again.
#[test]
fn a_bit_that_flipped_in_a_record_of_an_earlier_format_costs_nothing() {
    let facts = story().0;
    let files = CONVERTED.flat_map(|format| frozen(format).into_iter().map(move |file| (format, file)));
    for (format, (name, bytes)) in files.filter(|(_, (name, _))| name.starts_with("facts-")) {
        for offset in (0..16).chain((16..bytes.len()).step_by(13)) {
            let disk = tamper::disk_with(frozen(format));
            tamper::flip_bit(&*disk, &name, offset);
            let phone = open(disk);
            phone.tidy();
            assert_eq!(phone.arrivals(0, usize::MAX).unwrap().facts, facts, "{format}: {offset} of {name}");
            assert!(phone.status().unwrap().caught_up, "{format}: {offset} of {name}");
        }
    }
}

/// Only the manifest says that the log has such records.
#[test]
fn nor_if_the_manifest_is_lost_too() {
    let facts = story().0;
    for format in CONVERTED {
        for (name, bytes) in frozen(format).into_iter().filter(|(name, _)| name.starts_with("facts-")) {
            for offset in (0..bytes.len()).step_by(199) {
                let disk = tamper::disk_with(frozen(format));
                tamper::flip_bit(&*disk, &name, offset);
                disk.remove("manifest").unwrap();
                let phone = open(disk);
                phone.tidy();
                let is_held = |fact: &Fact| phone.fact(&fact.id()).unwrap().is_some();
                assert!(facts.iter().all(is_held), "{format}: {offset} of {name}");
                assert_eq!(phone.sound_audit().pending_facts, 1, "{format}: {offset} of {name}");
            }
        }
    }
}

/// Opens a store with too little room to rewrite its log, has two bits flip in the first place where that has `part`,
/// and repairs it.
fn unconverted_and_damaged(image: Image, part: &[u8]) -> Phone {
    let phone = unconverted_and_unrepaired(image, part);
    phone.tidy();
    phone
}

fn unconverted_and_unrepaired(image: Image, part: &[u8]) -> Phone {
    let disk_reserve_bytes = MemoryDisk::default().free_bytes().unwrap() - 3000;
    let phone =
        Phone::on(tamper::disk_with(image), &roots()[0], Settings { disk_reserve_bytes, ..settings() });
    assert!(!is_rewritten(&*phone.disk, 13));
    let find =
        |(name, bytes): (String, Vec<u8>)| Some((name, bytes.windows(part.len()).position(|it| it == part)?));
    let (name, offset) = tamper::contents(&*phone.disk).into_iter().find_map(find).unwrap();
    tamper::spoil_byte(&*phone.disk, &name, offset);
    let phone = phone.restart();
    phone.audit(&mut |_, _| {}).unwrap_err();
    phone
}

/// Appends a record of format 13 that ends a commit, and returns the log's last file.
pub fn append_in_format_13<'a>(image: &'a mut Image, packed: &[u8], fact: &Fact) -> &'a [u8] {
    let log = image.get_mut(&format!("facts-{LAST_SEGMENT_OF_13:012x}")).unwrap();
    let record = [&[0xa2][..], packed, &log[log.len() - 4..]].concat();
    let at = LAST_SEGMENT_OF_13 + log.len() as u64;
    let checksum = crc32fast::hash(&[&at.to_le_bytes(), &record[..], fact.bytes()].concat());
    log.extend([record, checksum.to_le_bytes().into()].concat());
    log
}

pub fn whole_in_format_13(fact: &Fact) -> Vec<u8> {
    [vec![0], postcard::to_stdvec(fact.bytes()).unwrap()].concat()
}

/// The thief can predict records of format 13, and so can sign a fact that has one of them inside.
/// Returns a store in which that covers the `honest` facts, and a part of the thief's fact that lies before it.
fn covered_in_format_13(honest: &[Fact]) -> (Image, Vec<u8>) {
    /// The fields of a fact of an unknown kind before its body.
    const HEADER_BYTES: usize = 77;
    /// The flags, the form and a length of two bytes.
    const RECORD_HEADER_BYTES: usize = 4;
    let root = &roots()[0];
    let thief = root.enroll("admin", Role::Admin, "n");
    let wrapper = |bytes: &[u8]| thief.sign(Body::Unknown { kind: 200, bytes: bytes.into() });
    let store_with = |first: &[u8], last: &[u8]| {
        let mut image = frozen(13);
        let mut log = Vec::new();
        for fact in [&[wrapper(first)], honest, &[wrapper(last)]].concat() {
            log = append_in_format_13(&mut image, &whole_in_format_13(&fact), &fact).to_vec();
        }
        (image, log)
    };
    let (blank, end_of_cover) = ([1; RECORD_HEADER_BYTES + HEADER_BYTES], [2; 64 + 4]);
    let draft = store_with(&blank, &end_of_cover).1;
    let [start, end] =
        [&blank[..], &end_of_cover].map(|part| draft.windows(part.len()).position(|it| it == part).unwrap());
    let record_of = |cover: &Fact| [vec![0xa0], whole_in_format_13(cover)].concat();
    let first = &record_of(&wrapper(&draft[start + blank.len()..end]))[..blank.len()];
    let cover = wrapper(&store_with(first, &end_of_cover).1[start + blank.len()..end]);
    let at = LAST_SEGMENT_OF_13 + start as u64;
    let checksum = crc32fast::hash(&[&at.to_le_bytes(), &record_of(&cover)[..], cover.bytes()].concat());
    let image = store_with(first, &[&cover.signature().0[..], &checksum.to_le_bytes()].concat()).0;
    (image, [&draft[start - 4..start], first].concat())
}

#[test]
fn a_thiefs_fact_hides_no_record_of_a_store_that_had_no_room_to_be_rewritten() {
    let honest = roots()[0].roster("n", 9, &[]);
    let (image, part) = covered_in_format_13(std::slice::from_ref(&honest));
    let phone = unconverted_and_damaged(image, &part);
    assert!(phone.fact(&honest.id()).unwrap().is_some(), "the planted record hid it");
}

#[test]
fn nor_after_a_crash_or_a_power_loss_at_any_write_of_that_repair() {
    let root = &roots()[0];
    let (admin, stolen) = (root.enroll("other", Role::Admin, "s"), root.enroll("taken", Role::Device, "s"));
    let honest = [admin.enrollment(), admin.roster("s", 1, &[]), stolen.enrollment(), root.revoke(&stolen)];
    let (image, part) = covered_in_format_13(&honest);
    let disk = FaultyDisk::holding(tamper::contents(&*unconverted_and_unrepaired(image, &part).disk));
    let disk = disk.recording_crashes();
    open(Arc::new(disk.clone())).tidy();
    for crashed in disk.crashes().into_iter().chain([disk.durable()]) {
        let phone = open(crashed);
        phone.tidy();
        phone.sound_audit();
        assert!(honest.iter().all(|fact| phone.fact(&fact.id()).unwrap().is_some()));
    }
}

/// Each of the two steps takes more changes to the disk than one run gets.
#[test]
fn it_ends_in_many_short_runs() {
    for (format, fault) in itertools::iproduct!(CONVERTED, [DiskFault::Kill, DiskFault::PowerLoss]) {
        let disk = FaultyDisk::holding(frozen(format));
        let runs = (1..40).find(|_| {
            disk.fail_after(40, fault);
            drop(Device::open(Platform::on(Arc::new(disk.clone())), roots()[0].identity(), settings()));
            let is_done = disk.halted().is_none();
            disk.stop_failing();
            disk.recover_from(fault);
            is_done
        });
        assert!(
            runs.is_some_and(|runs| runs > 2) && is_rewritten(&disk, format),
            "{format}, {fault:?}: {runs:?}"
        );
        assert_unharmed(&open(Arc::new(disk)), &story().0);
    }
}

/// It had no room for its conversion, and has since lost every copy of a signer summary. The rewriting would drop what
/// refers to that.
#[test]
fn the_room_that_comes_later_costs_no_record_that_waits_for_a_lost_enrollment() {
    let (root, disk) = (&roots()[0], FaultyDisk::holding(frozen(13)));
    let open =
        || Phone::on(Arc::new(disk.clone()), root, Settings { disk_reserve_bytes: 1 << 20, ..settings() });
    disk.leave_free(500_000);
    let phone = open();
    disk.make_room();
    let admin = root.enroll("new admin", Role::Admin, "w");
    let roster = admin.roster("w", 1, &[&admin]);
    let phone = phone.holding(&[admin.enrollment()]);
    phone.tidy();
    drop(phone.holding(std::slice::from_ref(&roster)));
    let (name, start) = tamper::locate(&disk, &admin.enrollment());
    disk.corrupt(&name, |log| log[start..][..admin.enrollment().bytes().len() + 60].fill(0));
    tamper::remove_index(&disk);
    open().tidy();

    let phone = open();
    assert!(phone.fact(&roster.id()).unwrap().is_none(), "it refers to nothing");
    // It catches up, and is stopped before its maintenance.
    let phone = phone.holding(&[admin.enrollment()]);
    phone.declare_handed_in_again().and_then(|()| phone.declare_current()).unwrap();
    drop(phone);
    let phone = open();
    phone.tidy();
    assert!(phone.fact(&roster.id()).unwrap().is_some(), "the roster is lost");
    assert!(!is_rewritten(&disk, 13) && is_rewritten(&*phone.restart().disk, 13));
}

/// Here it has caught up without that enrollment, and the rewriting takes several runs.
#[test]
fn nor_does_the_rewriting_before_that_enrollment_is_back() {
    let (root, disk) = (&roots()[0], FaultyDisk::holding(frozen(13)));
    let settings = Settings { disk_reserve_bytes: 1 << 20, ..settings() };
    let open = || Phone::on(Arc::new(disk.clone()), root, settings.clone());
    disk.leave_free(500_000);
    let phone = open();
    disk.make_room();
    let admin = root.enroll("new admin", Role::Admin, "w");
    let roster = admin.roster("w", 1, &[&admin]);
    let phone = phone.holding(&[admin.enrollment()]);
    phone.tidy();
    drop(phone.holding(std::slice::from_ref(&roster)));
    let (name, start) = tamper::locate(&disk, &admin.enrollment());
    disk.corrupt(&name, |log| log[start..][..admin.enrollment().bytes().len() + 60].fill(0));
    tamper::remove_index(&disk);
    let phone = open();
    phone.tidy();
    phone.declare_handed_in_again().unwrap();
    phone.declare_current().unwrap();
    drop(phone);

    let runs = (1..40).find(|_| {
        disk.fail_after(40, DiskFault::PowerLoss);
        drop(Device::open(Platform::on(Arc::new(disk.clone())), root.identity(), settings.clone()));
        let is_done = disk.halted().is_none();
        disk.stop_failing();
        disk.recover_from(DiskFault::PowerLoss);
        is_done
    });
    assert!(runs.is_some_and(|runs| runs > 2) && is_rewritten(&disk, 13), "{runs:?}");
    let phone = open();
    assert!(phone.fact(&roster.id()).unwrap().is_none(), "it refers to nothing");
    let phone = phone.holding(&[admin.enrollment()]);
    phone.tidy();
    assert!(phone.fact(&roster.id()).unwrap().is_some(), "the roster is lost");
}
