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
    pub fn apply(self, disk: &FaultyDisk, old: &Image, rng: &mut Rng) -> Option<String> {
        let mut image = disk.image();
        let source = if self == Self::OldFile { old } else { &image };
        let files: Vec<_> = source.iter().filter(|(_, bytes)| !bytes.is_empty()).collect();
        let (name, bytes) = (!files.is_empty()).then(|| *pick(rng, &files))?;
        let (name, len) = (name.clone(), bytes.len());
        // What matters most in a file tends to lie at one of its ends.
        let near_an_end = (up_to_bits(rng, 12) - 1) % len;
        let anywhere = rng.usize(..len);
        let at = *pick(rng, &[near_an_end, len - 1 - near_an_end, anywhere]);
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
