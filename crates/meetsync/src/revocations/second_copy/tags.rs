//! The work on the second copy's tags that needs the whole file.

use itertools::Itertools;

use super::{Circumstances, CopyEntry, CopyFile};
use crate::fact::Key;
use crate::store::{Result, Store};

/// The keys that any entry tags as admins or devices. A revocation that came before its key's enrollment has two entries,
/// and only the later one says so.
pub(crate) struct Members {
    file: CopyFile,
    /// The first bytes of those keys, sorted. They are read only if the store has lost the revocation of a key that is
    /// not tagged so.
    prefixes: Option<Vec<[u8; 8]>>,
}

impl Members {
    pub(super) fn of(file: &CopyFile) -> Self {
        Self { file: file.clone(), prefixes: None }
    }

    pub(super) fn contains(&mut self, key: &Key) -> Result<bool> {
        let prefix = |key: Key| key.0.as_chunks().0[0];
        if self.prefixes.is_none() {
            let of_members = self.file.salvage()?.flatten_ok().filter_ok(|(_, known)| known.is_of_member);
            let mut prefixes: Vec<_> =
                of_members.filter_map_ok(|(fact, _)| fact.revoked_key().map(prefix)).try_collect()?;
            prefixes.sort_unstable();
            self.prefixes = Some(prefixes);
        }
        Ok(self.prefixes.as_ref().is_some_and(|prefixes| prefixes.binary_search(&prefix(*key)).is_ok()))
    }
}

/// Writes a copy from before format 16 again, with the same entries and checkpoint, and with tags.
///
/// It does nothing on a tight disk, or unless all of the file can be read. The old file stays in use until the new one is
/// whole, so a failure or a crash only puts this off until the next check.
pub(super) fn add_if_lacking(file: &mut CopyFile, store: &Store) -> Result<()> {
    file.skips_bad_sectors = false;
    if !file.lacks_tags()? || store.is_low_on_space() || !file.has_room_to_spare()? || !file.is_intact()? {
        return Ok(());
    }
    let (view, Some(checkpoint)) = (store.view()?, file.read_checkpoint()?) else { return Ok(()) };
    let tagged = |(fact, untagged): CopyEntry| {
        let Some(key) = fact.revoked_key() else { return Ok((fact, untagged)) };
        let Some(record) = view.revoking(&key)? else { return Ok((fact, untagged)) };
        let circumstances = Circumstances::in_store(&view, &key, &record)?;
        Ok((fact, Circumstances { is_quiet: untagged.is_quiet, ..circumstances }))
    };
    let entries = file.salvage()?.flatten_ok().map(|entry| tagged(entry?));
    file.replace(entries, &checkpoint)
}
