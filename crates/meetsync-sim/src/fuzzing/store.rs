//! Opening a store, one of format 12, or a snapshot from outside, whose files have been edited.
//!
//! An input is one byte that says whether the editor sets the checksums right, and then edits of five bytes:
//! which block, where in it, what to do, and a value.

use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use meetsync::{Device, Provenance, Side, Standing, provision};
use meetsync_admin::DeviceExt;
use meetsync_testkit::disk::Image;
use meetsync_testkit::{FaultyDisk, VirtualClock, scope};

use super::fixture::{self, FIXTURE, OWNER};
use super::format_12;
use super::meeting::meet;
use crate::machine::log::{Log, Stored, segment_named};
use crate::world::genesis::{GENESIS, TEAMS};

const MAX_EDITS: usize = 12;
const MAX_JOBS: usize = 20;

static STORE: LazyLock<Vec<Block>> = LazyLock::new(|| blocks_of(&FIXTURE.store));
static SNAPSHOT: LazyLock<Vec<Block>> = LazyLock::new(|| blocks_of(&FIXTURE.snapshot));
static OLD_STORE: LazyLock<Vec<Block>> = LazyLock::new(|| {
    let image = format_12::rewritten(&FIXTURE.store, &FIXTURE.registry);
    image.iter().flat_map(|(file, bytes)| stamped_blocks(file, bytes)).collect()
});
static VERDICTS: LazyLock<Vec<Option<Standing>>> =
    LazyLock::new(|| standings(&open_image(FIXTURE.store.clone()).expect("the fixture opens")));

/// A stretch of a file, and the checksum behind it if it has one.
#[derive(Clone)]
struct Block {
    file: String,
    bytes: Vec<u8>,
    checksum: Vec<u8>,
    /// It also has a checksum of the fact as it unpacks.
    is_packed: bool,
}

pub fn open(input: &[u8]) {
    open_edited(&STORE, input);
}

pub fn convert(input: &[u8]) {
    open_edited(&OLD_STORE, input);
}

/// Whoever can set checksums can make a store say anything, so then it is only held not to panic or hang.
fn open_edited(blocks: &[Block], input: &[u8]) {
    let (image, is_forged) = edit(blocks, input);
    let bytes: usize = image.values().map(Vec::len).sum();
    let Some(device) = open_image(image) else { return };
    assert!(!device.status().is_ok_and(|status| status.facts > bytes as u64), "it counts the impossible");
    let is_right =
        standings(&device).iter().zip(&*VERDICTS).all(|(given, right)| given.is_none() || given == right);
    // Losing the whole log and the manifest is a wipe.
    let is_wiped = device.status().is_ok_and(|status| !status.caught_up);
    assert!(is_forged || is_wiped || is_right, "it answered from damage");
    exercise(&device);
    let is_idle = (0..MAX_JOBS).any(|_| !device.maintain().unwrap_or(true));
    exercise(&device);
    if !is_forged {
        assert!(is_idle, "it does not mend itself");
        FIXTURE.assert_genuine(&device);
    }
}

pub fn provision_from_outside(input: &[u8]) {
    let (disk, snapshot) = (FaultyDisk::default(), FaultyDisk::holding(edit(&SNAPSHOT, input).0));
    let (to, from) = (Arc::new(disk.clone()), Arc::new(snapshot));
    let charter = provision(
        &meetsync::Platform::on(to),
        from,
        Provenance::Outside,
        &fixture::settings(),
        &mut |_, _| {},
    );
    assert!(charter.ok().is_none_or(|charter| charter == GENESIS.charter));
    open_image(disk.image()).inspect(|device| FIXTURE.assert_genuine(device));
}

pub fn seeds() -> Vec<Vec<u8>> {
    (0..2)
        .cartesian_product(0..STORE.len())
        .map(|(forges, block)| vec![forges, block as u8, 3, 0, 0, 1])
        .collect()
}

fn open_image(image: Image) -> Option<Device> {
    fixture::open(GENESIS.member(OWNER), image, &VirtualClock::default()).ok()
}

fn standings(device: &Device) -> Vec<Option<Standing>> {
    GENESIS.members.iter().map(|member| device.trust().ok()?.standing(&member.key()).ok()).collect()
}

/// Any of these may fail.
fn exercise(device: &Device) {
    for team in TEAMS.map(scope) {
        device.trust().map(|trust| trust.looks_allowed(&device.key(), &team)).ok();
    }
    device.conflicts(None, None, 100).ok();
    device.status().ok();
    device.explain(&GENESIS.member("phone-c1").key(), None).ok();
    device.arrivals(0, 1000).ok();
    device.add_facts(&FIXTURE.news[..4]).ok();
    let peer = fixture::open(GENESIS.member("root-1"), Image::new(), &VirtualClock::default())
        .expect("an empty disk opens");
    meet(device, Side::Listener, &peer);
    FIXTURE.assert_genuine(&peer);
}

/// The edited files, and whether their checksums were set right.
fn edit(blocks: &[Block], input: &[u8]) -> (Image, bool) {
    let (forges, edits) = input.split_first().map_or((false, input), |(first, rest)| (first & 1 == 1, rest));
    let mut blocks = blocks.to_vec();
    for &[which, low, high, action, value] in edits.as_chunks().0.iter().take(MAX_EDITS) {
        let Some(index) = usize::from(which).checked_rem(blocks.len()) else { break };
        let Block { file, bytes, .. } = &mut blocks[index];
        let (file, at) = (file.clone(), usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1));
        let run = at..bytes.len().min(at + 1 + usize::from(action >> 4));
        match action % 8 {
            0 | 1 => bytes[run].iter_mut().for_each(|byte| *byte ^= value),
            2 | 3 => bytes[run].fill(value),
            4 => drop(bytes.splice(at..at, vec![value; 1 + usize::from(action >> 4)])),
            5 => drop(bytes.drain(run)),
            6 => drop(blocks.remove(index)),
            _ => blocks.retain(|block| block.file != file),
        }
    }
    let mut image = Image::new();
    for Block { file, mut bytes, checksum, is_packed } in blocks {
        let offset = image.get(&file).map_or(0, Vec::len);
        let forged = (forges && !checksum.is_empty()).then(|| match segment_named(&file) {
            Some(segment) if is_packed => {
                Log::of(&image, None).forge(segment + offset as u64, &mut bytes, &FIXTURE.registry)
            }
            _ => {
                let mut hasher = hasher_at(&file, offset);
                hasher.update(&bytes);
                Some(hasher.finalize().to_le_bytes())
            }
        });
        image.entry(file).or_default().extend([bytes, forged.flatten().map_or(checksum, Vec::from)].concat());
    }
    (image, forges)
}

fn blocks_of(image: &Image) -> Vec<Block> {
    let records = Log::of(image, Some(&FIXTURE.registry)).records();
    let mut blocks = Vec::new();
    for (file, bytes) in image {
        let Some(segment) = segment_named(file) else {
            blocks.extend(stamped_blocks(file, bytes));
            continue;
        };
        let block = |Stored { bytes: range, .. }: &Stored| Block {
            file: file.clone(),
            bytes: bytes[range.clone()].to_vec(),
            checksum: bytes[range.end..][..4].to_vec(),
            is_packed: true,
        };
        let own = records.iter().filter(|record| record.segment == segment).map(block).collect_vec();
        let known: usize = own.iter().map(|block| block.bytes.len() + block.checksum.len()).sum();
        assert_eq!(known, bytes.len(), "the records of {file} have changed; teach `machine::log`");
        blocks.extend(own);
    }
    assert!(blocks.len() <= 256, "an edit cannot reach every block");
    blocks
}

/// Finds the blocks by their checksums, so that little else need be known of the formats.
fn stamped_blocks(file: &str, bytes: &[u8]) -> Vec<Block> {
    let (mut start, mut blocks) = (0, Vec::<Block>::new());
    while start < bytes.len() {
        let mut hasher = hasher_at(file, start);
        let is_padding = bytes[start..].starts_with(&[0; 64]);
        let end = (start + 1..bytes.len()).take_while(|_| !is_padding).find(|end| {
            hasher.update(&bytes[end - 1..*end]);
            bytes[*end..].starts_with(&hasher.clone().finalize().to_le_bytes())
        });
        let (end, checksum) = end.map_or((start + 1, Vec::new()), |end| (end, bytes[end..end + 4].to_vec()));
        let block =
            Block { file: file.to_owned(), bytes: bytes[start..end].to_vec(), checksum, is_packed: false };
        start = end + block.checksum.len();
        match blocks.last_mut() {
            Some(last) if last.checksum.is_empty() && block.checksum.is_empty() => {
                last.bytes.extend(block.bytes)
            }
            _ => blocks.push(block),
        }
    }
    let is_known = blocks.iter().any(|block| !block.checksum.is_empty());
    assert!(bytes.is_empty() || is_known, "the checksums of {file} have changed; teach `hasher_at`");
    blocks
}

/// A checksum covers the place of its block.
fn hasher_at(file: &str, offset: usize) -> crc32fast::Hasher {
    let salt = |prefix| Some(u64::from_str_radix(file.strip_prefix(prefix)?, 16).ok()?.rotate_right(24));
    let place = salt("index-").or(salt("cards-").map(|salt| !salt)).unwrap_or(0)
        ^ (segment_named(file).unwrap_or(0) + offset as u64);
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&place.to_le_bytes());
    hasher
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;
    use crate::machine::log::HEADER_BYTES;

    const FORGES: u8 = 1;

    /// This is how each bug in reading a forged store was found. Saved inputs would miss once the files change.
    #[test]
    fn huge_numbers_under_good_checksums_cause_no_panic_and_no_endless_meeting() {
        // For numbers of a fixed length, and of a variable one.
        const FILL_OR_INSERT_EIGHT: [u8; 2] = [0x72, 0x74];
        let blocks = STORE.iter().enumerate().filter(|(_, it)| !it.is_packed && !it.checksum.is_empty());
        let inputs = blocks.flat_map(|(index, block)| {
            let places = (0..block.bytes.len().min(500) as u16).step_by(5).map(u16::to_le_bytes);
            let edits = places.cartesian_product(FILL_OR_INSERT_EIGHT);
            edits.map(move |([low, high], action)| [FORGES, index as u8, low, high, action, 0xff])
        });
        inputs.collect_vec().par_iter().for_each(|input| open(input));
    }

    #[test]
    fn an_index_that_counts_more_facts_than_the_log_can_hold_is_damaged() {
        type Usage = (u64, u64, Vec<u32>);
        let usage = |block: &Block| postcard::from_bytes::<Usage>(&block.bytes).ok();
        let index = STORE.iter().position(|block| usage(block).is_some_and(|it| it.2.len() == 2048)).unwrap();
        // The count takes a byte from the cost behind it, so that the block keeps its length.
        let opens_with = |count: [u8; 2]| {
            let mut blocks = STORE.clone();
            blocks[index].bytes[..3].copy_from_slice(&[count[0], count[1], 0]);
            open_image(edit(&blocks, &[FORGES]).0).unwrap().status().is_ok()
        };
        assert!(opens_with([0x80, 0x01]) && !opens_with([0xff, 0x7f]));
    }

    /// Else the forger would only ever reach the repair.
    #[test]
    fn records_of_every_form_are_forged_under_checksums_that_the_library_takes() {
        const XOR: u8 = 0;
        assert!(edit(&STORE, &[FORGES]).0 == edit(&STORE, &[]).0);
        let mut forms = std::collections::BTreeSet::new();
        for (index, block) in SNAPSHOT.iter().enumerate().filter(|(_, it)| segment_named(&it.file).is_some())
        {
            let is_tail = |bytes: &[u8]| FIXTURE.registry.ending_in(bytes).is_some();
            let in_signature = block.bytes.windows(8).rposition(is_tail).expect("it has a signature");
            let [low, high] = (in_signature as u16).to_le_bytes();
            let image = edit(&SNAPSHOT, &[FORGES, index as u8, low, high, XOR, 1]).0;
            let snapshot = meetsync::store::Snapshot::open(Arc::new(FaultyDisk::holding(image))).unwrap();
            let facts: Vec<_> = snapshot.records().unwrap().map(|record| record.unwrap().fact).collect();
            assert!(facts.iter().any(|fact| FIXTURE.registry.find(fact.bytes()).is_none()));
            forms.insert(block.bytes[HEADER_BYTES]);
        }
        assert_eq!(forms, (0..4).collect());
    }

    /// No signature covers a signer summary, and later records rest on it.
    #[test]
    fn a_genuine_fact_with_a_false_signer_summary_is_not_read_even_under_a_good_checksum() {
        const WHOLE: u8 = 0;
        const WITH_SUMMARY: u8 = 1;
        // The fact's length, the key, the id and the scope's length.
        const SUMMARY_BEFORE_SCOPE: usize = 2 + 32 + 32 + 1;
        let is_read_after = |form: u8, change: &dyn Fn(&mut Vec<u8>, usize)| {
            let mut blocks = SNAPSHOT.clone();
            let bytes = &mut blocks
                .iter_mut()
                .rfind(|it| it.is_packed && it.bytes[HEADER_BYTES] == form)
                .unwrap()
                .bytes;
            let (fact, behind) = postcard::take_from_bytes::<Vec<u8>>(&bytes[HEADER_BYTES + 1..]).unwrap();
            let summary = bytes.len() - behind.len();
            change(bytes, summary);
            let disk = Arc::new(FaultyDisk::holding(edit(&blocks, &[FORGES]).0));
            let records = meetsync::store::Snapshot::open(disk).unwrap().records().unwrap();
            records.map_while(Result::ok).any(|record| record.fact.bytes() == fact)
        };
        assert!(is_read_after(WITH_SUMMARY, &|_, _| {}) && is_read_after(WHOLE, &|_, _| {}));
        for byte in 0..=SUMMARY_BEFORE_SCOPE {
            assert!(
                !is_read_after(WITH_SUMMARY, &|bytes, summary| bytes[summary + byte] ^= 1),
                "byte {byte}"
            );
        }
        let add_summary = |bytes: &mut Vec<u8>, summary| {
            bytes[HEADER_BYTES] = WITH_SUMMARY;
            bytes.splice(summary..summary, [0; SUMMARY_BEFORE_SCOPE]);
        };
        assert!(!is_read_after(WHOLE, &add_summary), "only admins and devices have cards");
    }
}
