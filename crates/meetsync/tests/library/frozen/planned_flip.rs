//! Records of format 13 have no nonce. So a thief can sign facts which, once a bit of its choice flips, read as other
//! records from end to end, with no bad checksum.

use std::sync::Arc;

use meetsync::fact::{Body, Fact, Role};
use meetsync::platform::{Disk, MemoryDisk};
use meetsync::{Settings, Standing};
use meetsync_testkit::{key, roots};

use super::conversion::{LAST_SEGMENT_OF_13, append_in_format_13, is_rewritten, whole_in_format_13};
use super::stores::{CLOSED_FACTS, frozen, story};
use crate::store::faults::planted_records::facts_that_forge;
use crate::support::tamper::{self, Image};
use crate::support::{Phone, settings};

fn last_segment() -> String {
    format!("facts-{LAST_SEGMENT_OF_13:012x}")
}

fn record_at(offset: usize, fact: &Fact) -> Vec<u8> {
    let record = [&[0xa0][..], &whole_in_format_13(fact)].concat();
    let at = LAST_SEGMENT_OF_13 + offset as u64;
    let checksum = crc32fast::hash(&[&at.to_le_bytes(), &record[..], fact.bytes()].concat());
    [record, checksum.to_le_bytes().into()].concat()
}

/// The store of format 13, after one more commit.
fn store_with(facts: &[Fact]) -> Image {
    let (mut image, (last, others)) = (frozen(13), facts.split_last().unwrap());
    let log = image.get_mut(&last_segment()).unwrap();
    for fact in others {
        log.extend(record_at(log.len(), fact));
    }
    append_in_format_13(&mut image, &whole_in_format_13(last), last);
    image
}

fn start(disk: Arc<dyn Disk>, has_room: bool) -> Phone {
    let all_but_little = MemoryDisk::default().free_bytes().unwrap() - 3000;
    let disk_reserve_bytes = if has_room { settings().disk_reserve_bytes } else { all_but_little };
    Phone::on(disk, &roots()[0], Settings { disk_reserve_bytes, flush_after_facts: 1000, ..settings() })
}

/// The bit flips in a store that had no room to be rewritten. The next start may have some.
fn trusts_a_forged_admin(is_flushed: bool, has_room: bool) -> bool {
    let root = &roots()[0];
    let mut forged = root.enroll("puppet", Role::Admin, "n").enrollment().bytes().to_vec();
    *forged.iter_mut().nth_back(40).unwrap() ^= 1;
    let (facts, at) = facts_that_forge(
        &root.enroll("admin", Role::Admin, "n"),
        &Fact::decode(&forged).unwrap(),
        LAST_SEGMENT_OF_13 as usize,
        |facts| store_with(facts).remove(&last_segment()).unwrap(),
    );
    let phone = start(tamper::disk_with(store_with(&facts)), false);
    assert!(!is_rewritten(&*phone.disk, 13) && phone.fact(&facts[1].id()).unwrap().is_some());
    if is_flushed {
        phone.release_memory().unwrap();
    }
    let disk = tamper::disk_with(tamper::contents(&*phone.disk));
    disk.open(&last_segment()).unwrap().write_at(&[2], at as u64).unwrap();

    let phone = start(disk, has_room);
    let is_trusted =
        || phone.trust().is_ok_and(|trust| trust.standing(&key("puppet")).unwrap() == Standing::Trusted);
    let at_first = is_trusted();
    phone.tidy();
    assert!(phone.status().is_ok());
    at_first || is_trusted()
}

#[test]
fn a_start_indexes_no_forged_record_of_format_13() {
    assert!(!trusts_a_forged_admin(false, false));
}

#[test]
fn nor_does_rewriting_the_log_copy_one() {
    assert!(!trusts_a_forged_admin(true, true));
}

#[test]
fn control_an_index_that_was_made_before_the_flip_has_none() {
    assert!(!trusts_a_forged_admin(true, false));
}

/// The frozen index covers no fact of a thief's. So this puts there what such a flip leaves: a badly signed fact with a
/// good checksum.
#[test]
fn nor_does_the_conversion_index_one() {
    let mut image = frozen(13);
    let forge = |fact: &Fact, name: &str, log: &mut Vec<u8>| {
        let base = u64::from_str_radix(name.strip_prefix("facts-")?, 16).ok()?;
        let whole = whole_in_format_13(fact);
        let start = log.windows(whole.len()).position(|bytes| bytes == whole)? - 1;
        let checksum = |log: &[u8], end: usize, fact: &[u8]| {
            crc32fast::hash(&[&(base + start as u64).to_le_bytes(), &log[start..end], fact].concat())
                .to_le_bytes()
        };
        let end = (start..log.len() - 3).find(|end| checksum(log, *end, fact.bytes()) == log[*end..][..4])?;
        let mut bytes = fact.bytes().to_vec();
        *bytes.iter_mut().nth_back(40)? ^= 1;
        let forged = Fact::decode(&bytes).ok()?;
        log[start + 1..][..whole.len()].copy_from_slice(&whole_in_format_13(&forged));
        let checksum = checksum(log, end, &bytes);
        log[end..][..4].copy_from_slice(&checksum);
        Some(forged)
    };
    let facts = story().0;
    let mut first_forged = |fact| image.iter_mut().find_map(|(name, log)| forge(fact, name, log));
    let forged = facts[..CLOSED_FACTS].iter().find_map(&mut first_forged).unwrap();
    let phone = start(tamper::disk_with(image), false);
    assert!(!matches!(phone.fact(&forged.id()), Ok(Some(_))));
    phone.tidy();
    assert_eq!(phone.fact(&forged.id()).unwrap(), None);
}

/// What a flip leaves if the thief can sign all that it plants: the records of `facts` lie inside a well-signed one.
fn store_that_hides(facts: &[Fact]) -> Image {
    let thief = roots()[0].enroll("admin", Role::Admin, "n");
    let body = |start: usize| {
        facts.iter().fold(Vec::new(), |body, fact| [&body[..], &record_at(start + body.len(), fact)].concat())
    };
    let store = |start| store_with(&[thief.sign(Body::Unknown { kind: 200, bytes: body(start)[..].into() })]);
    let (log, draft) = (store(0).remove(&last_segment()).unwrap(), body(0));
    store(log.windows(draft.len()).position(|bytes| bytes == draft).unwrap())
}

#[test]
fn rewriting_the_log_keeps_the_records_that_lie_inside_a_thiefs_and_judges_them() {
    let root = &roots()[0];
    let (admin, stolen) = (root.enroll("other", Role::Admin, "s"), root.enroll("taken", Role::Device, "s"));
    let honest = [admin.enrollment(), admin.roster("s", 1, &[]), stolen.enrollment(), root.revoke(&stolen)];
    let unauthorised = admin.enroll("puppet", Role::Admin, "n").enrollment();
    let phone = start(tamper::disk_with(store_that_hides(&[&honest[..], &[unauthorised]].concat())), true);
    phone.tidy();
    assert!(is_rewritten(&*phone.disk, 13) && phone.status().unwrap().mended.is_none());
    for (number, fact) in honest.iter().enumerate() {
        assert!(phone.fact(&fact.id()).unwrap().is_some(), "it has dropped fact {number}");
    }
    assert_ne!(phone.trust().unwrap().standing(&key("puppet")).unwrap(), Standing::Trusted);
    phone.sound_audit();
}

#[test]
#[should_panic(expected = "it trusts the revoked key")] // Known issue: bug 12854.
fn a_hidden_revocation_counts_before_the_log_is_rewritten() {
    let root = &roots()[0];
    let stolen = root.enroll("taken", Role::Device, "s");
    let phone = start(tamper::disk_with(store_that_hides(&[root.revoke(&stolen)])), false);
    assert!(!is_rewritten(&*phone.disk, 13));
    drop(phone.add_facts(&[stolen.enrollment()]));
    let is_revoked = phone.trust().unwrap().is_revoked(&stolen.key()).unwrap();
    assert!(is_revoked, "it trusts the revoked key");
}
