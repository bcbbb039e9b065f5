//! Finds the revocations that the second copy lacks when it cannot be filled, so that the WAL can stand in for it.
//!
//! The WAL does not have them already, because a snapshot's revocations pass through no commit, and a lost second copy
//! takes with it all that earlier commits wrote there.

use itertools::Itertools;

use super::rewritten::Rewritten;
use super::{CopyOwner, CopyState, KEYS_PER_BATCH, keys_in};
use crate::store::{Result, Store};

impl CopyState {
    /// Gives the owner the revocations that the copy lacks. It does nothing unless the copy is incomplete, and fails
    /// only if the store cannot be read.
    pub(super) fn hand_over_uncopied(&mut self, store: &Store, owner: &dyn CopyOwner) -> Result<()> {
        if self.is_handed_over || !self.is_incomplete() {
            return Ok(());
        }
        let (view, mut copied) = (store.view()?, Rewritten::default());
        // What cannot be read of the copy counts as lacking.
        for key in keys_in(self.file_to_read(store)).into_iter().flatten().map_while(Result::ok) {
            copied.insert(&view, &key)?;
        }
        let lacking = view
            .revocation_positions()?
            .filter_ok(|(key, at)| !copied.has_record(*at) && !owner.keeps_name_of(key));
        for batch in &lacking.chunks(KEYS_PER_BATCH) {
            owner.keep_uncopied(&view, batch.map(|it| view.read(it?.1)).try_collect()?)?;
        }
        self.is_handed_over = true;
        Ok(())
    }
}
