//! Looks up admins by their scope.

use super::by_team::team_at;
use crate::fact::Scope;
use crate::fact::subtree::{Subtree, own_chain};
use crate::store::error::{Result, damaged};
use crate::store::index::entry::successor;
use crate::store::index::schema;
use crate::store::view::View;

/// Tells a scan over admins how to go on.
pub enum ScanControl {
    Next,
    /// Skip the whole subtree of the first so many keys of this admin's chain.
    Past(usize),
    Stop,
}

impl View {
    /// Whether the key of `subtree`, or one below it, is enrolled there as an admin of exactly `scope`.
    pub fn has_admin_in(&self, subtree: &Subtree, scope: &Scope) -> Result<bool> {
        Ok(self.index.scan(&schema::admins().with(scope).within(subtree))?.entry().is_some())
    }

    /// For each enrollment of an admin, live or not: its subtree, and the number of segments in its scope.
    pub(crate) fn all_admins(&self) -> Result<impl Iterator<Item = Result<(Subtree, usize)>> + use<'_>> {
        let mut scan = self.index.scan(&schema::admins())?;
        Ok(std::iter::from_fn(move || {
            let (fields, _) = scan.rest()?;
            let admin = team_at(fields).and_then(|scope| {
                Some((own_chain(fields.get(scope.as_str().len() + 1..)?)?.0, scope.segments()))
            });
            let admin =
                self.context.health.watch(admin.ok_or_else(|| damaged("an index entry is malformed")));
            Some(scan.advance().and(admin))
        }))
    }

    /// Whether a root is revoked, or a key that is enrolled as an admin.
    pub(crate) fn has_revoked_admin(&self) -> Result<bool> {
        let mut is_found = self.index.scan(&schema::revoked_admins())?.entry().is_some();
        for root in self.roots() {
            is_found |= self.is_revoked(root)?;
        }
        Ok(is_found)
    }

    /// Visits the subtrees of the admins whose scope is exactly `scope`, live or not. No root is among them.
    pub fn visit_admins(
        &self,
        scope: &Scope,
        mut visit: impl FnMut(&Subtree) -> Result<ScanControl>,
    ) -> Result<()> {
        let admins = schema::admins().with(scope);
        let mut scan = self.index.scan(&admins)?;
        while let Some((fields, _)) = scan.rest() {
            let found = own_chain(fields).ok_or_else(|| damaged("an index entry is malformed"));
            let (subtree, _) = self.context.health.watch(found)?;
            let passed = match visit(&subtree)? {
                ScanControl::Next => admins.clone().with(&subtree).into_search(),
                ScanControl::Past(depth) => admins.clone().within(&subtree.up_to(depth)),
                ScanControl::Stop => break,
            };
            scan.skip_to(&successor(&passed))?;
        }
        Ok(())
    }
}
