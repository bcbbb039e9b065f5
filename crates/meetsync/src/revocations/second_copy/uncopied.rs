//! Finds the revocations that a copy lacks which cannot be filled, so that the home can stand in for it.
//!
//! A snapshot's revocations pass through no commit, and a copy that is lost takes with it what its commits wrote.

use itertools::Itertools;

use super::rewritten::Rewritten;
use super::{CopyOwner, CopyState, KEYS_PER_BATCH, keys_in};
use crate::store::{Result, Store};

impl CopyState {
    /// Does nothing unless the copy is incomplete. It fails only if the store cannot be read.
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
