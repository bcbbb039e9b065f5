//! Where a device's two folders are, and what its host promises about them.

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use meetsync::Platform;
use meetsync::platform::{self, ProcessMark};

use crate::Settings;
use crate::error::{AppError, MeetsyncError, Result};

/// A few bytes that the system keeps from one of an app's processes for the next, without the app's disk. With them a
/// killed Android app goes on answering. `clients/android` has one for Android 11 and later.
#[uniffi::export(with_foreign)]
pub trait ProcessMemory: Send + Sync {
    /// What the process directly before this one last wrote. Never an earlier one's: give nothing if in doubt.
    fn left(&self) -> Result<Option<Vec<u8>>, AppError>;
    /// Replaces what this process has written. It is called once at the first start, and again only if the disks fail.
    fn write(&self, bytes: Vec<u8>) -> Result<(), AppError>;
}

struct AppsMemory(Arc<dyn ProcessMemory>);

impl platform::ProcessMemory for AppsMemory {
    fn left(&self) -> Option<Vec<u8>> {
        self.0.left().ok()?
    }

    fn write(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.write(bytes.into()).map_err(io::Error::other)
    }
}

/// All devices of a process share it, as they share the memory.
static MARK: OnceLock<Arc<ProcessMark>> = OnceLock::new();

/// Gives `memory` to every device that this process opens from now on. Only the first call counts.
#[uniffi::export]
pub fn use_process_memory(memory: Arc<dyn ProcessMemory>) {
    MARK.get_or_init(|| Arc::new(ProcessMark::new(AppsMemory(memory))));
}

/// Records a person's statement that the folder which `never_restored` last named is out of use for good, and so ends
/// the error `FormerFolder`. Give the `settings` with which the device is to be opened. **Revocations that only that
/// folder has are forgotten.** Never open the device with that folder again.
#[uniffi::export(default(settings = None))]
pub fn abandon_former_folder(folder: String, settings: Option<Settings>) -> Result<()> {
    let place = never_restored(&settings).filter(|place| !place.is_empty()).map(Path::new);
    Platform::abandon_former_folder(Path::new(&folder), place)
        .map_err(|error| MeetsyncError::in_folder(&folder, &error))
}

pub(super) fn platform(folder: &str, settings: &Option<Settings>) -> Result<Platform> {
    // Android restores files, which the folder stamps reveal, and never an image. For iOS nobody has shown that, and
    // Apple does not guarantee that a folder stays out of backups. See journal/bugs/bug-6100-backups-on-ios.md.
    let is_never_restored = cfg!(target_os = "android");
    let store = Path::new(folder);
    let platform = match never_restored(settings) {
        None => Platform::system(store).map(|platform| Platform { is_never_restored, ..platform }),
        Some("") => Platform::system(store),
        Some(place) => Platform::with_never_restored(store, Path::new(place)),
    };
    let platform = platform.map_err(|error| MeetsyncError::in_folder(folder, &error))?;
    Ok(match MARK.get() {
        Some(mark) => platform.with_process_mark(mark.clone()),
        None => platform,
    })
}

fn never_restored(settings: &Option<Settings>) -> Option<&str> {
    settings.as_ref()?.never_restored.as_deref()
}
