//! A disk in its reserve stops the device's answers, so no export brings the store's own disk there.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use meetsync::platform::{Disk, Folder, ballast_bytes};
use meetsync_cli::folder::DeviceFolder;

/// Fails the write that would do so. A disk that is in its reserve already has no answers to lose.
pub struct SparingReserve<'a> {
    file: &'a File,
    /// The store's folder, if the file is on its volume.
    store: Option<Folder>,
    reserve: u64,
    ballast: u64,
}

impl<'a> SparingReserve<'a> {
    pub fn of(device: &DeviceFolder, file: &'a File, path: &Path) -> io::Result<Self> {
        // Folders are compared, since on an overlay a file has the device number of its layer.
        let (store, volume) =
            (device.store(), std::path::absolute(path)?.with_file_name(".").metadata()?.dev());
        let is_shared = store.metadata().is_ok_and(|store| store.dev() == volume);
        let store = is_shared.then(|| Folder::read_only(&store)).transpose()?;
        let ballast = store.as_ref().map_or(0, |store| ballast_bytes(store));
        Ok(Self { file, store, ballast, reserve: device.config_despite_mistakes().disk_reserve_bytes })
    }
}

impl Write for SparingReserve<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Some(store) = &self.store
            && let free = store.free_bytes()?
            // Where another program has taken the reserve, the ballast stands in for it.
            && let Some(spare) = [free, free + self.ballast].iter().find_map(|it| it.checked_sub(self.reserve))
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
