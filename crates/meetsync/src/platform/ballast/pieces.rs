//! The ballast's files. They are small, since Btrfs frees the room of a file only when all of it is deleted.
//!
//! A snapshot or a copy may share a file's blocks, and deleting the file then frees nothing. Neither can hold a file
//! that has no name. So on such file systems the ballast begins with some **unnamed** pieces, which last only as long as
//! the process.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use crate::platform::{Disk, File};

const PREFIX: &str = "ballast-";
pub const PIECE_BYTES: u64 = 256 << 10;
pub const BLOCK_BYTES: u64 = 4096;
/// The name that an unnamed piece has for a moment.
const UNNAMED: &str = "ballast.new";

pub struct Piece {
    number: u64,
    pub bytes: u64,
}

impl Piece {
    fn name(&self) -> String {
        format!("{PREFIX}{}", self.number)
    }
}

/// The pieces on `disk`, in order. Those that cannot be examined count as missing.
pub fn find(disk: &dyn Disk) -> Vec<Piece> {
    let piece = |name: String| {
        let number: u32 = name.strip_prefix(PREFIX)?.parse().ok()?;
        let piece = Piece { number: number.into(), bytes: 0 };
        Some(Piece { bytes: disk.open(&name).ok().filter(|_| name == piece.name())?.size().ok()?, ..piece })
    };
    let mut pieces = Vec::from_iter(disk.list().into_iter().flatten().filter_map(piece));
    pieces.sort_by_key(|piece| piece.number);
    pieces
}

/// The ballast's pieces. The unnamed ones are the first to grow and the first to shrink. Of each kind, only the last one
/// ever changes.
pub struct Pieces {
    disk: Arc<dyn Disk>,
    all: Vec<Piece>,
    /// Each with its size.
    unnamed: Vec<(Arc<dyn File>, u64)>,
    /// The size to which the unnamed pieces grow.
    pub most_unnamed: u64,
    /// The pieces hold random bytes, since a file system that compresses or shares blocks would keep no room for any
    /// others.
    random: blake3::OutputReader,
}

impl Pieces {
    pub fn on(disk: Arc<dyn Disk>, seed: &[u8; 32]) -> Self {
        let random = blake3::Hasher::new_derive_key("meetsync: the ballast").update(seed).finalize_xof();
        Self { all: find(&*disk), unnamed: Vec::new(), most_unnamed: 0, disk, random }
    }

    pub fn bytes(&self) -> u64 {
        self.all.iter().map(|piece| piece.bytes).sum::<u64>() + self.unnamed_bytes()
    }

    fn unnamed_bytes(&self) -> u64 {
        self.unnamed.iter().map(|(_, bytes)| bytes).sum()
    }

    /// Somebody may have deleted the files to make room.
    pub fn notice_deletions(&mut self) {
        let is_gone =
            |last: &Piece| self.disk.open(&last.name()).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        if self.all.last().is_some_and(is_gone) {
            self.all = find(&*self.disk);
        }
    }

    /// Adds at most `most` bytes, to one file. After a failure, the bytes that fitted are kept.
    pub fn append(&mut self, most: u64) -> io::Result<()> {
        self.notice_deletions();
        if self.unnamed_bytes() < self.most_unnamed {
            if self.unnamed.last().is_none_or(|(_, bytes)| *bytes >= PIECE_BYTES) {
                let file = self.disk.create(UNNAMED)?;
                self.disk.remove(UNNAMED)?;
                self.unnamed.push((file, 0));
            }
            let (file, bytes) = self.unnamed.last_mut().expect("one has just been added");
            return fill(&**file, bytes, most, &mut self.random);
        }
        if self.all.last().is_none_or(|last| last.bytes >= PIECE_BYTES) {
            let new = Piece { number: self.all.last().map_or(0, |last| last.number + 1), bytes: 0 };
            self.disk.create(&new.name())?;
            self.all.push(new);
        }
        let last = self.all.last_mut().expect("one has just been added");
        fill(&*self.disk.open(&last.name())?, &mut last.bytes, most, &mut self.random)
    }

    pub fn sync_last(&self) -> io::Result<()> {
        self.all.last().map_or(Ok(()), |last| self.disk.open(&last.name())?.sync())
    }

    /// Shortens the pieces by that many `bytes`, or by all that they have. It fails if there is no piece.
    pub fn cut(&mut self, bytes: u64) -> io::Result<()> {
        self.notice_deletions();
        let left = self.bytes().saturating_sub(bytes);
        loop {
            let excess = self.bytes() - left;
            if let Some((file, bytes)) = self.unnamed.last_mut() {
                if excess < *bytes && file.truncate(*bytes - excess).is_ok() {
                    *bytes -= excess;
                    return Ok(());
                }
                self.unnamed.pop();
            } else {
                let last = self.all.last_mut().ok_or(ErrorKind::NotFound)?;
                if excess < last.bytes && self.disk.open(&last.name())?.truncate(last.bytes - excess).is_ok()
                {
                    last.bytes -= excess;
                    return Ok(());
                }
                self.remove_last()?;
            }
            if self.bytes() <= left {
                return Ok(());
            }
        }
    }

    /// Removes the last named piece, or else the last unnamed one. It fails if there is none.
    pub fn remove_last(&mut self) -> io::Result<()> {
        if self.all.is_empty() && self.unnamed.pop().is_some() {
            return Ok(());
        }
        match self.disk.remove(&self.all.last().ok_or(ErrorKind::NotFound)?.name()) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => self.all.pop(),
        };
        Ok(())
    }
}

/// Adds at most `most` bytes to a piece of that `size`.
fn fill(file: &dyn File, size: &mut u64, most: u64, random: &mut blake3::OutputReader) -> io::Result<()> {
    let mut bytes = vec![0; most.min(PIECE_BYTES - *size) as usize];
    random.fill(&mut bytes);
    let written = file.write_at(&bytes, *size);
    *size = file.size()?;
    written
}
