//! The ballast's files. They are small, since Btrfs frees the room of a file only when all of it is deleted.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use crate::platform::Disk;

const PREFIX: &str = "ballast-";
pub const PIECE_BYTES: u64 = 256 << 10;
pub const BLOCK_BYTES: u64 = 4096;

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

/// The ballast's pieces. Only the last one ever changes.
pub struct Pieces {
    disk: Arc<dyn Disk>,
    all: Vec<Piece>,
    /// The pieces hold random bytes, since a file system that compresses or shares blocks would keep no room for any
    /// others.
    random: blake3::OutputReader,
}

impl Pieces {
    pub fn on(disk: Arc<dyn Disk>, seed: &[u8; 32]) -> Self {
        let random = blake3::Hasher::new_derive_key("meetsync: the ballast").update(seed).finalize_xof();
        Self { all: find(&*disk), disk, random }
    }

    pub fn bytes(&self) -> u64 {
        self.all.iter().map(|piece| piece.bytes).sum()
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
        if self.all.last().is_none_or(|last| last.bytes >= PIECE_BYTES) {
            let new = Piece { number: self.all.last().map_or(0, |last| last.number + 1), bytes: 0 };
            self.disk.create(&new.name())?;
            self.all.push(new);
        }
        let last = self.all.last_mut().expect("one has just been added");
        let file = self.disk.open(&last.name())?;
        let mut bytes = vec![0; most.min(PIECE_BYTES - last.bytes) as usize];
        self.random.fill(&mut bytes);
        let written = file.write_at(&bytes, last.bytes);
        last.bytes = file.size()?;
        written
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
            let last = self.all.last_mut().ok_or(ErrorKind::NotFound)?;
            if excess < last.bytes && self.disk.open(&last.name())?.truncate(last.bytes - excess).is_ok() {
                last.bytes -= excess;
                return Ok(());
            }
            self.remove_last()?;
            if self.bytes() <= left {
                return Ok(());
            }
        }
    }

    /// Removes the last piece. It fails if there is none.
    pub fn remove_last(&mut self) -> io::Result<()> {
        match self.disk.remove(&self.all.last().ok_or(ErrorKind::NotFound)?.name()) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => self.all.pop(),
        };
        Ok(())
    }
}
