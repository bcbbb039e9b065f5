//! Lets an import that is begun again pass over the parts that the store has taken already.
//!
//! A store that lacked them would count as caught up at the bundle's end. So the note names a moment at which the
//! store held them all, and counts only if the store has lost nothing since.

use std::collections::BTreeSet;
use std::thread::{Builder, JoinHandle};

use meetsync_admin::bundle::PartHash;
use meetsync_cli::{Client, DeviceFolder};

/// This many parts fit in a small file. They hold some hundred million facts.
const MAX_PARTS: usize = 30_000;

/// None of its failures stops an import: the parts are then sent again.
pub struct TakenParts {
    folder: DeviceFolder,
    /// Empty if it is not known that the store holds the parts.
    checkpoint: String,
    parts: BTreeSet<PartHash>,
    /// Whether this import has had to do with the note. A small one in between must leave another's alone.
    is_used: bool,
    /// The note's two syncs pass while the next part is committed.
    writing: Option<JoinHandle<()>>,
}

impl TakenParts {
    pub fn read(folder: &DeviceFolder, client: &mut Client) -> Self {
        let note = folder.import_note().ok().flatten().unwrap_or_default();
        let (checkpoint, parts) =
            note.split_at(note.iter().position(|byte| *byte == b'\n').map_or(0, |end| end + 1));
        let mut taken = Self {
            folder: folder.clone(),
            checkpoint: String::from_utf8_lossy(checkpoint).trim().into(),
            parts: parts.as_chunks().0.iter().copied().collect(),
            is_used: false,
            writing: None,
        };
        taken.advance(client);
        taken
    }

    pub fn has(&mut self, part: &PartHash) -> bool {
        let has = self.parts.contains(part);
        self.is_used |= has;
        has
    }

    /// Call it once the store holds every fact of the part.
    pub fn add(&mut self, part: PartHash, client: &mut Client) {
        if self.parts.len() < MAX_PARTS {
            self.parts.insert(part);
        }
        self.advance(client);
        let note =
            [self.checkpoint.as_bytes(), b"\n"].into_iter().chain(self.parts.iter().map(|part| &part[..]));
        self.is_used = true;
        let (note, folder) = (note.collect::<Vec<_>>().concat(), self.folder.clone());
        let write = move || {
            if let Err(error) = folder.write_import_note(&note) {
                tracing::debug!(%error, "could not note how far the import has come");
            }
        };
        self.await_note();
        self.writing = Builder::new().spawn(write.clone()).inspect_err(|_| write()).ok();
    }

    pub fn finish(mut self) {
        self.await_note();
        if self.is_used {
            self.folder.remove_import_note().ok();
        }
    }

    fn advance(&mut self, client: &mut Client) {
        let now = client.checkpoint(&self.checkpoint).unwrap_or_default();
        if !now.has_lost_nothing {
            self.parts.clear();
        }
        self.checkpoint = now.checkpoint;
    }

    fn await_note(&mut self) {
        drop(self.writing.take().map(JoinHandle::join));
    }
}

impl Drop for TakenParts {
    fn drop(&mut self) {
        self.await_note();
    }
}
