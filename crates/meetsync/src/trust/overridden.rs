//! Conflicts that a higher version has overridden without settling them. The highest version wins all the same,
//! so this changes no verdict. It only keeps the flag up.

use itertools::Itertools;

use super::signers::LiveSigners;
use super::{Conflict, Document, Trust};
use crate::fact::{Key, Scope};
use crate::store::Result;

impl Trust<'_> {
    /// What still needs an admin, in a team whose `latest` conflict, if it has any, is below the version in force.
    pub(super) fn overridden_conflict(
        &self,
        team: &Scope,
        latest: Option<Conflict>,
    ) -> Result<Option<Conflict>> {
        // Heads alone do not show which edits there have been.
        if self.view.keep().is_some_and(|keep| !keep.holds(team)) {
            return Ok(None);
        }
        match (self.undone_edits(team)?, latest) {
            (None, Some(latest)) => {
                Ok(self.maker_who_hides(&latest)?.map(|maker| Conflict { made_by: Some(maker), ..latest }))
            }
            (undone, _) => Ok(undone),
        }
    }

    /// A key whose subtree has signed two of the conflicting lists, while nobody outside that subtree has signed a
    /// higher version. A root has nobody above it to do that.
    fn maker_who_hides(&self, conflict: &Conflict) -> Result<Option<Key>> {
        let makers: Vec<_> =
            conflict.documents.iter().map(|one| self.maker(one, &conflict.team)).try_collect()?;
        let mut makers =
            makers.into_iter().duplicates().filter(|maker| !self.view.roots().contains(maker)).collect_vec();
        let mut signers = LiveSigners::new(self, self.view.rosters(&conflict.team)?);
        while !makers.is_empty()
            && let Some(is_live) = signers.advance()?
        {
            if is_live
                && signers.rosters.next_listing()?.is_some_and(|latest| latest.version > conflict.version)
            {
                makers.retain(|maker| signers.chain().contains(maker));
            }
        }
        Ok(makers.pop())
    }

    /// The key that is responsible for a list: its signer, or the admin of just this team who is above the signer,
    /// since her thief can make any number of admins. A coordinator does not count, since two honest admins of a team
    /// are below a coordinator too.
    fn maker(&self, document: &Document, team: &Scope) -> Result<Key> {
        let via = self.fact(&document.id)?.and_then(|fact| fact.via());
        let ancestry = via.map(|via| self.ancestry(&via)).transpose()?.unwrap_or_default();
        let mut admins = ancestry.iter().filter_map(|fact| fact.as_enrollment());
        Ok(admins.find(|admin| admin.scope == *team).map_or(document.signer, |admin| admin.key))
    }
}
