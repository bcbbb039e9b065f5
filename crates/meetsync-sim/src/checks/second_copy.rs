//! Which revocations must outlive the store.

use super::{Checked, Observer, ensure};

impl Observer {
    /// The last call has returned, so the keys that it showed to be revoked are in the copy too.
    pub fn expect_second_copy(&mut self) {
        if !std::rc::Rc::ptr_eq(&self.model, &self.before) {
            self.kept_twice.extend(&self.model.revoked - &self.before.revoked);
        }
    }

    /// Maintenance has checked the copy, and has nothing left to do.
    pub fn expect_whole_second_copy(&mut self) {
        self.kept_twice.extend(&self.model.revoked);
    }

    /// The copy is damaged, so until it is mended the store alone has them.
    pub fn doubt_second_copy(&mut self) {
        self.kept_twice.clear();
    }

    pub(super) fn check_kept_twice(&self) -> Checked {
        let forgotten =
            self.kept_twice.difference(&self.model.revoked).find(|key| !self.unapplied.contains(key));
        ensure!(RevocationKept, forgotten.is_none(), "it has forgotten the revocation of {forgotten:?}");
        Ok(())
    }
}
