//! The **tail** of the spare's files: a list of the first bytes of keys, whose room grows with the store.
//!
//! It has no checksum and no stamp. A damaged entry is that of no key, and the mark stands for a lost one.

use super::error::Result;
use super::files;
use super::spare::SpareFile;
use super::spare_stamp::SECTOR_BYTES;

/// Too long for a thief to find a key that begins like another's. A free place is all zeros.
pub type KeyStart = [u8; 16];
const PLACE_BYTES: u64 = size_of::<KeyStart>() as u64;

/// So that few commits have to take more room.
fn rounded(places: usize) -> usize {
    places.next_power_of_two().min(places.next_multiple_of(256))
}

impl SpareFile {
    /// Behind a stamp it begins a sector of its own, so that no torn write reaches that.
    fn offset_in_tail(&self, place: usize) -> u64 {
        let step = if self.names().count() > 1 { SECTOR_BYTES } else { 1 };
        self.file_size().next_multiple_of(step) + place as u64 * PLACE_BYTES
    }

    fn places_within(&self, size: u64) -> usize {
        (size.saturating_sub(self.offset_in_tail(0)) / PLACE_BYTES) as usize
    }

    /// That of each file, up to the last place in use. One that cannot be read is empty.
    pub fn read_tails(&self) -> impl Iterator<Item = Vec<KeyStart>> {
        let read = |name| -> Result<Vec<KeyStart>> {
            let file = files::open(&*self.disk, name)?;
            let length = self.places_within(file.size()?) * size_of::<KeyStart>();
            let mut keys = files::read(&*file, self.offset_in_tail(0), length)?.as_chunks().0.to_vec();
            keys.truncate(
                keys.iter().rposition(|key| *key != KeyStart::default()).map_or(0, |last| last + 1),
            );
            Ok(keys)
        };
        self.names().map(move |name| read(name).unwrap_or_default())
    }

    /// Returns how many places each file has now, which is at least `places`. None if it lacks some of its slots.
    pub fn grow_tails(&self, places: usize) -> Result<usize> {
        let whole = self.offset_in_tail(rounded(places));
        for name in self.names() {
            let file = files::open(&*self.disk, name)?;
            match file.size()? {
                size if size < self.file_size() => return Ok(0),
                size if size < whole => {
                    file.write_at(&vec![0; (whole - size) as usize], size)?;
                    file.sync()?;
                }
                _ => {}
            }
        }
        Ok(self.places_within(whole))
    }

    /// Gives back the room beyond so many places.
    pub fn shrink_tails(&self, places: usize) -> Result<()> {
        let whole = self.offset_in_tail(rounded(places));
        for name in self.names() {
            let file = files::open(&*self.disk, name)?;
            if file.size()? > whole {
                file.truncate(whole)?;
            }
        }
        Ok(())
    }

    /// Writes as many of `keys` as each file has room for, from that place on. Returns how many all files have taken.
    pub fn write_tails(&self, place: usize, keys: &[KeyStart]) -> usize {
        let write = |name| -> Result<usize> {
            let file = self.open(name)?;
            let fitting = &keys[..keys.len().min(self.places_within(file.size()?).saturating_sub(place))];
            if !fitting.is_empty() {
                file.write_at(fitting.as_flattened(), self.offset_in_tail(place))?;
                file.sync()?;
            }
            Ok(fitting.len())
        };
        self.names().map(|name| write(name).unwrap_or(0)).min().unwrap_or(0)
    }
}
