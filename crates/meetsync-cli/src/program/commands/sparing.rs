//! A disk in its reserve stops the device's answers, so no export brings the store's own disk there.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;

use meetsync::platform::{Disk, Folder};
use meetsync_cli::folder::DeviceFolder;

/// Fails the write that would do so. A disk that is in its reserve already has no answers to lose.
pub struct SparingReserve<'a> {
    file: &'a File,
    /// The store's folder, if the file is on its volume.
    store: Option<Folder>,
    reserve: u64,
}

impl<'a> SparingReserve<'a> {
    pub fn of(device: &DeviceFolder, file: &'a File) -> io::Result<Self> {
        let (store, volume) = (device.store(), file.metadata()?.dev());
        let is_shared = store.metadata().is_ok_and(|store| store.dev() == volume);
        let store = is_shared.then(|| Folder::read_only(&store)).transpose()?;
        Ok(Self { file, store, reserve: device.config_despite_mistakes().disk_reserve_bytes })
    }
}

impl Write for SparingReserve<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(store) = &self.store
            && let Some(spare) = store.free_bytes()?.checked_sub(self.reserve)
            && spare < bytes.len() as u64 + self.reserve / 16
        {
            let why = "the disk would be too full for this device to answer; free some room, or export to another volume";
            return Err(io::Error::new(ErrorKind::StorageFull, why));
        }
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
