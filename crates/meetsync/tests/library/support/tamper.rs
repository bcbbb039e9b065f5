//! Reading and changing a store's files behind its back.

use std::sync::Arc;

use meetsync::fact::Fact;
use meetsync::platform::Disk;
use meetsync_testkit::FaultyDisk;
pub use meetsync_testkit::disk::Image;

pub fn contents(disk: &dyn Disk) -> Image {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(&mut bytes, 0).unwrap();
        (name, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

pub fn copy_of(disk: &dyn Disk) -> Arc<dyn Disk> {
    disk_with(contents(disk))
}

pub fn disk_with(image: Image) -> Arc<dyn Disk> {
    Arc::new(FaultyDisk::holding(image))
}

pub fn flip_bit(disk: &dyn Disk, name: &str, offset: usize) {
    let (file, mut byte) = (disk.open(name).unwrap(), [0]);
    file.read_at(&mut byte, offset as u64).unwrap();
    file.write_at(&[byte[0] ^ (1 << (offset % 8))], offset as u64).unwrap();
}

/// Two bits of one byte, which a repair cannot correct.
pub fn spoil_byte(disk: &dyn Disk, name: &str, offset: usize) {
    let (file, mut byte) = (disk.open(name).unwrap(), [0]);
    file.read_at(&mut byte, offset as u64).unwrap();
    file.write_at(&[byte[0] ^ 3u8.rotate_left(offset as u32)], offset as u64).unwrap();
}

/// With its signer summary files.
pub fn remove_index(disk: &dyn Disk) {
    for name in
        disk.list().unwrap().iter().filter(|name| name.starts_with("index-") || name.starts_with("cards-"))
    {
        disk.remove(name).unwrap();
    }
}

/// The log segment that holds `fact`, and where its bytes start, or its signature if it is packed.
pub fn locate(disk: &dyn Disk, fact: &Fact) -> (String, usize) {
    let find = |(name, bytes): (String, Vec<u8>)| {
        let start_of = |part: &[u8]| bytes.windows(part.len()).position(|window| window == part);
        Some((name, start_of(fact.bytes()).or_else(|| start_of(&fact.signature().0))?))
    };
    contents(disk).into_iter().filter(|(name, _)| name.starts_with("facts-")).find_map(find).unwrap()
}

/// Puts other bytes in the place of a fact that is stored whole and has no signer summary, under a good checksum, as an
/// attacker who knows the format would.
pub fn substitute(disk: &dyn Disk, fact: &Fact, other: &[u8]) {
    // The flags, the nonce, the fact's checksum, the form and the length.
    const HEADER_BYTES: usize = 1 + 4 + 4 + 1 + 2;
    const ENDS_COMMIT: u8 = 2;
    assert_eq!(other.len(), fact.bytes().len());
    let (name, offset) = locate(disk, fact);
    let (segment, start, end) = (&contents(disk)[&name], offset - HEADER_BYTES, offset + other.len());
    assert_eq!(segment[start + 9], 0, "it is not stored whole");
    let history = &segment[end..end + if segment[start] & ENDS_COMMIT == 0 { 0 } else { 4 }];
    let position = u64::from_str_radix(&name["facts-".len()..], 16).unwrap() + start as u64;
    let of_fact = crc32fast::hash(other).to_le_bytes();
    let record = [&segment[start..start + 5], &of_fact, &segment[start + 9..offset], other, history].concat();
    let checksum = crc32fast::hash(&[&position.to_le_bytes(), &record[..]].concat());
    disk.open(&name)
        .unwrap()
        .write_at(&[&record[..], &checksum.to_le_bytes()].concat(), start as u64)
        .unwrap();
}

/// The fact's bytes with its author's signature spoilt.
pub fn forged(fact: &Fact) -> Vec<u8> {
    let mut bytes = fact.bytes().to_vec();
    bytes[fact.bytes().len() - 10] ^= 1;
    bytes
}

/// A copy with no trace of a write-ahead log, which would give back the latest revocations whatever became of the other files.
pub fn without_wal(disk: &dyn Disk) -> Arc<dyn Disk> {
    disk_with(contents(disk).into_iter().filter(|(name, _)| !name.starts_with("home-")).collect())
}
