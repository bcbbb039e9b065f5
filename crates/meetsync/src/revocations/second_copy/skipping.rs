//! Reads a file's bad sectors as zeros, which its checksums then report as damage.

use std::io;
use std::sync::Arc;

use crate::platform::{Disk, File};
use crate::store::{Result, files};

const SECTOR_BYTES: u64 = 4096;

/// As [`files::open`], for reading only. A read still fails in an outage of the whole disk.
pub fn open(disk: &Arc<dyn Disk>, name: &str) -> Result<Arc<dyn File>> {
    Ok(Arc::new(Skipping { file: files::open(&**disk, name)?, disk: disk.clone(), name: name.to_owned() }))
}

struct Skipping {
    file: Arc<dyn File>,
    disk: Arc<dyn Disk>,
    name: String,
}

impl Skipping {
    fn can_read_beside(&self) -> bool {
        let can_read =
            |name: &String| matches!(self.disk.open(name).and_then(|it| it.read_at(&mut [0], 0)), Ok(1));
        self.disk.list().is_ok_and(|all| all.iter().filter(|name| **name != self.name).any(can_read))
    }

    /// As in the index, a sector is bad if it fails both before and after another file could be read.
    fn read_sector(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self.file.read_at(buffer, offset) {
            Err(_) if self.can_read_beside() => {
                _ = self.file.read_at(buffer, offset).inspect_err(|_| buffer.fill(0))
            }
            read => _ = read?,
        }
        Ok(())
    }
}

impl File for Skipping {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset).or_else(|_| {
            let (end, mut at) = (self.size()?.clamp(offset, offset + buffer.len() as u64), offset);
            while at < end {
                let next = (at + 1).next_multiple_of(SECTOR_BYTES).min(end);
                self.read_sector(&mut buffer[(at - offset) as usize..(next - offset) as usize], at)?;
                at = next;
            }
            Ok((end - offset) as usize)
        })
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }
}
