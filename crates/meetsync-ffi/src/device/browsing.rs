//! What an admin's screens show. All of it works when stale, so none of it is for deciding.

use std::collections::HashMap;

use meetsync::fact::{Key, Scope};
use meetsync_admin::{
    Coverage, DeviceExt, DeviceList, Found, Gap, KeySummary, Page, Preview, Reach, RevocationList,
    RosterHistory, SuccessorRoster, TeamList, TeamView,
};

use super::Device;
use crate::error::Result;

#[uniffi::remote(Enum)]
enum Gap {
    NotKept,
    NotCaughtUp,
    CutOff,
    TooMuchToRead,
    Behind,
}

#[uniffi::export]
impl Device {
    /// Why the lists and views of `scope` may lack what another device would show. Ask before reading them.
    #[uniffi::method(default(scope = None))]
    pub fn gap(&self, scope: Option<Scope>) -> Result<Option<Gap>> {
        Ok(self.inner()?.gap(&scope.unwrap_or_default())?)
    }

    /// The roots, admins and devices, trusted or not, that lie in `scope` and have `text` in their labels.
    /// `start` is the `next` of the page before.
    #[uniffi::method(default(scope = None, text = None, start = None, limit = 1000))]
    pub fn list_devices(
        &self,
        scope: Option<Scope>,
        text: Option<String>,
        start: Option<Key>,
        limit: u32,
    ) -> Result<DeviceList> {
        Ok(self.inner()?.inspect()?.list_devices(Page::new(scope, text, start, Some(limit as usize)))?)
    }

    /// As `list_devices`, for the teams that have ever had a roster. `text` is part of a name.
    #[uniffi::method(default(scope = None, text = None, start = None, limit = 100))]
    pub fn list_teams(
        &self,
        scope: Option<Scope>,
        text: Option<String>,
        start: Option<Scope>,
        limit: u32,
    ) -> Result<TeamList> {
        Ok(self.inner()?.inspect()?.list_teams(Page::new(scope, text, start, Some(limit as usize)))?)
    }

    /// As `list_devices`, for their revocations, the last to arrive first.
    #[uniffi::method(default(scope = None, text = None, start = None, limit = 100))]
    pub fn list_revocations(
        &self,
        scope: Option<Scope>,
        text: Option<String>,
        start: Option<Key>,
        limit: u32,
    ) -> Result<RevocationList> {
        Ok(self.inner()?.inspect()?.list_revocations(Page::new(scope, text, start, Some(limit as usize)))?)
    }

    /// The keys that begin with `text`, and the keys and teams that have it in their labels or names, look-alikes
    /// included. The app's own `nicknames` are searched first.
    #[uniffi::method(default(nicknames = None))]
    pub fn search(&self, text: String, nicknames: Option<HashMap<String, Key>>) -> Result<Found> {
        let mut nicknames =
            Vec::from_iter(nicknames.into_iter().flatten().map(|(name, key)| (name.to_lowercase(), key)));
        nicknames.sort();
        Ok(self.inner()?.inspect()?.search(&text, nicknames)?)
    }

    /// Who each of these keys is, in the same order. Labels that look alike among them are marked.
    pub fn summaries(&self, keys: Vec<Key>) -> Result<Vec<KeySummary>> {
        Ok(self.inner()?.inspect()?.summaries(&keys)?)
    }

    /// A team's roster, with who each member is, and the `basis` for `edit_roster`.
    pub fn team_view(&self, team: Scope) -> Result<TeamView> {
        Ok(self.inner()?.team_view(team)?)
    }

    /// The rosters of a team, live or cut off, with their signers and changes. `start` is the `next` of the page before.
    #[uniffi::method(default(start = None, limit = 100))]
    pub fn roster_history(&self, team: Scope, start: Option<u64>, limit: u32) -> Result<RosterHistory> {
        Ok(self.inner()?.roster_history(&team, start, limit as usize)?)
    }

    /// Those of `keys` that were taken off the team's roster. Tell a person before an edit brings one back.
    pub fn dropped_from(&self, team: Scope, keys: Vec<Key>) -> Result<Vec<Key>> {
        Ok(self.inner()?.inspect()?.dropped_from(&team, &keys, &self.key)?)
    }

    /// Which teams the device can answer for, and how old that knowledge is.
    pub fn coverage(&self) -> Result<Coverage> {
        Ok(self.inner()?.coverage()?)
    }

    /// What revoking `key` would change. Show it before `revoke` or `cosign`. Nothing is signed or stored.
    pub fn preview_revocation(&self, key: Key) -> Result<Preview> {
        Ok(self.inner()?.preview(&key)?)
    }

    /// Whom the revocation of `key` has reached, as far as this device's meetings prove. Without a key, the same for
    /// the last few that this device revoked, or that were in, above or below its team. Only a revoked root, admin or
    /// device whose sponsors are all trusted has an entry.
    #[uniffi::method(default(key = None))]
    pub fn reach(&self, key: Option<Key>) -> Result<Vec<Reach>> {
        Ok(self.inner()?.reach(key)?)
    }

    /// The cut-off admins and devices of a team that are yet to be rescued.
    pub fn cut_off(&self, team: Scope) -> Result<Vec<Key>> {
        Ok(self.inner()?.cut_off(&team)?)
    }

    /// After a rescue, proposes the roster that gives `new_key` the place of `old_key`. Show it, then call `edit_roster`.
    pub fn successor_roster(&self, team: Scope, old_key: Key, new_key: Key) -> Result<SuccessorRoster> {
        Ok(self.inner()?.successor_roster(team, old_key, new_key)?)
    }
}
