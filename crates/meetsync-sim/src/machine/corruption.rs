//! Damage to bytes that were safely written.

use fastrand::Rng;
use meetsync_testkit::FaultyDisk;
use meetsync_testkit::disk::Image;

use super::{pick, up_to_bits};

const SECTOR_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Corruption {
    FlippedBit,
    /// Too much for a repair to correct.
    SpoiltByte,
    LostSector,
    Truncation,
    MissingFile,
    OldFile,
    OldDisk,
}

/// Where a corruption strikes.
#[derive(Clone, Copy)]
pub enum Target {
    Anywhere,
    /// A byte that is not zero, in a file with such a name.
    RecordsOf(fn(&str) -> bool),
}

impl Target {
    /// A file, a place in it, and its length.
    pub fn draw(self, image: &Image, rng: &mut Rng) -> Option<(String, usize, usize)> {
        let may_hit = |(name, bytes): &(&String, &Vec<u8>)| match self {
            Self::Anywhere => !bytes.is_empty(),
            Self::RecordsOf(is_meant) => is_meant(name) && bytes.iter().any(|byte| *byte != 0),
        };
        let files: Vec<_> = image.iter().filter(may_hit).collect();
        let (name, bytes) = (!files.is_empty()).then(|| *pick(rng, &files))?;
        let len = bytes.len();
        let places = match self {
            Self::Anywhere => {
                // What matters most in a file tends to lie at one of its ends.
                let near_an_end = (up_to_bits(rng, 12) - 1) % len;
                vec![near_an_end, len - 1 - near_an_end, rng.usize(..len)]
            }
            Self::RecordsOf(_) => (0..len).filter(|at| bytes[*at] != 0).collect(),
        };
        Some((name.clone(), *pick(rng, &places), len))
    }
}

impl Corruption {
    /// Whether it is done by someone who has the device switched off.
    pub fn needs_stop(self) -> bool {
        matches!(self, Self::MissingFile | Self::OldFile | Self::OldDisk)
    }

    /// A flipped bit destroys no record, so two turns in three strike wider in the same place.
    pub fn widened(self, turn: u64) -> Self {
        match (self, turn % 3) {
            (Self::FlippedBit, 1) => Self::SpoiltByte,
            (Self::FlippedBit, 2) => Self::LostSector,
            _ => self,
        }
    }

    /// Says where it struck, if there was anything to strike. `old` is an earlier image of the disk.
    pub fn apply(self, target: Target, disk: &FaultyDisk, old: &Image, rng: &mut Rng) -> Option<String> {
        let mut image = disk.image();
        let source = if self == Self::OldFile { old } else { &image };
        let (name, at, len) = target.draw(source, rng)?;
        let bit = 1 << rng.u8(..8);
        match self {
            Self::FlippedBit => {
                disk.corrupt(&name, |file| file.get_mut(at).into_iter().for_each(|b| *b ^= bit))
            }
            Self::SpoiltByte => {
                disk.corrupt(&name, |file| file.get_mut(at).into_iter().for_each(|b| *b ^= !bit))
            }
            Self::LostSector => disk.corrupt(&name, |file| {
                file.chunks_mut(SECTOR_BYTES)
                    .nth(at / SECTOR_BYTES)
                    .into_iter()
                    .for_each(|sector| sector.fill(0))
            }),
            Self::Truncation => disk.corrupt(&name, |file| file.truncate(at)),
            Self::MissingFile => {
                image.remove(&name);
                disk.restore(image);
            }
            Self::OldFile => {
                image.insert(name.clone(), old[&name].clone());
                disk.restore(image);
            }
            Self::OldDisk => disk.restore(old.clone()),
        }
        Some(format!("{name} at {at} of {len}"))
    }
}
