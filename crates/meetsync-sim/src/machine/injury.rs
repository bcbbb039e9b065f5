//! Harm to bytes that were safely written.

use fastrand::Rng;

use super::{Image, LyingDisk, pick, up_to_bits};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Injury {
    FlippedBit,
    Truncation,
    MissingFile,
    OldFile,
    OldDisk,
}

impl Injury {
    /// Whether it is done by someone who has the device switched off.
    pub fn needs_stop(self) -> bool {
        !matches!(self, Self::FlippedBit | Self::Truncation)
    }

    /// Says where it struck, if there was anything to strike. `old` is an earlier image of the disk.
    pub fn inflict(self, disk: &LyingDisk, old: &Image, dice: &mut Rng) -> Option<String> {
        let mut image = disk.image();
        let source = if self == Self::OldFile { old } else { &image };
        let files: Vec<_> = source.iter().filter(|(_, bytes)| !bytes.is_empty()).collect();
        let (name, bytes) = (!files.is_empty()).then(|| *pick(dice, &files))?;
        let (name, len) = (name.clone(), bytes.len());
        // What matters most in a file tends to lie at one of its ends.
        let near_an_end = (up_to_bits(dice, 12) - 1) % len;
        let anywhere = dice.usize(..len);
        let at = *pick(dice, &[near_an_end, len - 1 - near_an_end, anywhere]);
        let bit = 1 << dice.u8(..8);
        match self {
            Self::FlippedBit => {
                disk.corrupt(&name, |file| file.get_mut(at).into_iter().for_each(|b| *b ^= bit))
            }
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
