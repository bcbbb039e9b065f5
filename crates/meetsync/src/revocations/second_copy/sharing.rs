//! Gives a device another device's second copy by a hard link, as a snapshot gives it the log.

use std::sync::Arc;

use super::CopyFile;
use crate::ingest::Ledger;
use crate::platform::{self, Disk, SHARED_START};
use crate::store::{Checkpoint, Result, damaged};

impl Ledger {
    /// `from` holds the second copy of the device whose snapshot this store shares, and never changes again. `to` is the
    /// empty second folder of [`Platform::system`](platform::Platform::system).
    ///
    /// The copy keeps its own checkpoint under this store's name, so a start copies whatever came after that.
    pub(crate) fn share_second_copy(&self, from: &dyn Disk, to: Arc<dyn Disk>) -> Result<()> {
        let (store, mut file) = (self.store(), CopyFile::on(to.clone(), self.network()));
        platform::share(file.name(), from, &*to)?;
        to.rename(file.name(), &[file.name(), SHARED_START].concat())?;
        to.create(file.name())?;
        match file.read_checkpoint()?.map(|theirs| Checkpoint { lineage: store.lineage(), ..theirs }) {
            Some(checkpoint) if store.has_passed(&store.view()?, &checkpoint)? => {
                file.append(&[], &checkpoint)
            }
            _ => Err(damaged("that second copy is not of this store's log")),
        }
    }
}
