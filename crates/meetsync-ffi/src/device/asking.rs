//! The privileged questions, the looks that work when stale, and raw facts.

use std::time::Duration;

use meetsync::fact::{FactId, Key, Scope};
use meetsync::{Answer, InForce, Status};
use meetsync_admin::{ConflictCursor, ConflictPage, DeviceExt, Explanation};

use super::Device;
use crate::error::Result;
use crate::{Arrivals, Fact, Intake, RosterAnswer, Verdict};

/// A list of facts' bytes. It has a name so that `uniffi.toml` can let Python give credentials for it.
pub struct EncodedFacts(Vec<Vec<u8>>);
uniffi::custom_newtype!(EncodedFacts, Vec<Vec<u8>>);

#[uniffi::export]
impl Device {
    /// Is this key trusted? A stale device throws `Stale`.
    pub fn is_trusted(&self, key: Key) -> Result<bool> {
        Ok(self.inner()?.is_trusted(&key)?)
    }

    /// May this key act for this team? A stale device throws `Stale`.
    pub fn is_allowed(&self, key: Key, team: Scope) -> Result<bool> {
        Ok(self.inner()?.is_allowed(&key, &team)?)
    }

    /// Which roster is in force? A stale device throws `Stale`.
    pub fn roster(&self, team: Scope) -> Result<Option<InForce>> {
        Ok(self.inner()?.roster(&team)?)
    }

    /// The keys on the roster in force that may act for the team, such as for encrypting a file to them. If the answer about
    /// any one of them is refused, it throws `Stale`. `news_within` is as in `verdict`.
    #[uniffi::method(default(news_within = None))]
    pub fn allowed_members(&self, team: Scope, news_within: Option<Duration>) -> Result<Vec<Key>> {
        Ok(self.inner()?.with_news_within(news_within).allowed_members(&team)?)
    }

    /// As `is_trusted`, or with a team as `is_allowed`, saying how old the agreement behind it is, and with whom.
    /// With `news_within`, a yes needs a bulletin of at most that age, and is otherwise `Stale`.
    #[uniffi::method(default(team = None, news_within = None))]
    pub fn verdict(&self, key: Key, team: Option<Scope>, news_within: Option<Duration>) -> Result<Verdict> {
        let Answer { value, witness, age_seconds, unrevoked_as_of } =
            self.inner()?.with_news_within(news_within).verdict(&key, team.as_ref())?;
        Ok(Verdict { yes: value, witness, age_seconds, unrevoked_as_of })
    }

    /// As `roster`, saying how old the agreement behind it is, and with whom.
    pub fn roster_in_force(&self, team: Scope) -> Result<RosterAnswer> {
        let Answer { value, witness, age_seconds, .. } = self.inner()?.roster_in_force(&team)?;
        Ok(RosterAnswer { roster: value, witness, age_seconds })
    }

    /// Why a key is trusted or not, and with a team, why it may act for that or not. It works when stale, so
    /// show it, but never decide by it.
    #[uniffi::method(default(team = None))]
    pub fn explain(&self, key: Key, team: Option<Scope>) -> Result<Explanation> {
        Ok(self.inner()?.explain(&key, team.as_ref())?)
    }

    pub fn status(&self) -> Result<Status> {
        Ok(self.inner()?.status()?)
    }

    /// The conflicts to raise an alarm about, as in the program's `status`: the first page of `unsettled_conflicts`,
    /// and one from each scope beyond it, since a thief can fill any page.
    #[uniffi::method(default(limit = 100))]
    pub fn flagged_conflicts(&self, limit: u32) -> Result<ConflictPage> {
        Ok(self.inner()?.inspect()?.flagged_conflicts(limit as usize)?)
    }

    /// Those that still need an admin, of one team or of all. Only these have `brought_back`, `left_out` and `made_by`, and a
    /// removal that was undone may be among them alone. A page may be empty and still have a `next`.
    #[uniffi::method(default(team = None, start = None, limit = 100))]
    pub fn unsettled_conflicts(
        &self,
        team: Option<Scope>,
        start: Option<ConflictCursor>,
        limit: u32,
    ) -> Result<ConflictPage> {
        Ok(self.inner()?.inspect()?.unsettled_conflicts(team.as_ref(), start.as_ref(), limit as usize)?)
    }

    /// The roster versions with two lists, settled or not, of one team or of all. `start` is the `next` of the page before.
    #[uniffi::method(default(team = None, start = None, limit = 100))]
    pub fn conflicts(
        &self,
        team: Option<Scope>,
        start: Option<ConflictCursor>,
        limit: u32,
    ) -> Result<ConflictPage> {
        Ok(self.inner()?.conflicts(team.as_ref(), start.as_ref(), limit as usize)?)
    }

    /// Takes raw facts, in any order, in one commit, and says what became of each.
    pub fn add_facts(&self, facts: EncodedFacts) -> Result<Vec<Intake>> {
        Ok(self.inner()?.add_facts(&facts.0)?.into_iter().map(Intake::from).collect())
    }

    /// A valid fact, if it is held.
    pub fn fact(&self, id: FactId) -> Result<Option<Fact>> {
        Ok(self.inner()?.fact(&id)?.map(Fact::from))
    }

    /// Valid facts in the order in which they came. Zero is the start, and `Status.cursor` the present.
    #[uniffi::method(default(after = 0, limit = 1000))]
    pub fn arrivals(&self, after: u64, limit: u32) -> Result<Arrivals> {
        let arrivals = self.inner()?.arrivals(after, limit as usize)?;
        Ok(Arrivals { facts: arrivals.facts.into_iter().map(Fact::from).collect(), next: arrivals.next })
    }
}
