//! The requests for labels and for whole lists.

use meetsync::fact::{Key, Scope};

use super::{Client, Result};
use crate::api;

impl Client {
    /// The standing, scope and label of each key, in the same order.
    pub fn summaries(&mut self, keys: &[Key]) -> Result<Vec<api::KeySummary>> {
        let mut summaries = Vec::new();
        for keys in keys.chunks(api::MAX_FACTS) {
            let keys = api::SummariesRequest { keys: keys.to_vec(), team: None };
            summaries.extend(self.post::<api::KeySummaries>("/v1/summaries", keys)?.keys);
        }
        Ok(summaries)
    }

    /// Those of `keys` that a roster of `team` has listed, and the one in force does not.
    pub fn dropped_from(&mut self, team: &Scope, keys: &[Key]) -> Result<Vec<Key>> {
        let mut dropped = Vec::new();
        for keys in keys.chunks(api::MAX_FACTS) {
            let keys = api::SummariesRequest { keys: keys.to_vec(), team: Some(team.clone()) };
            dropped.extend(self.post::<api::KeySummaries>("/v1/summaries", keys)?.dropped_from_team);
        }
        Ok(dropped)
    }

    pub fn roster_history(
        &mut self,
        query: &api::HistoryQuery,
    ) -> Result<api::Held<meetsync_admin::RosterHistory>> {
        self.get("/v1/roster-history", query)
    }

    pub fn devices(&mut self, query: &api::ListQuery) -> Result<api::Held<api::DeviceList>> {
        self.get("/v1/devices", query)
    }

    pub fn teams(&mut self, query: &api::ListQuery) -> Result<api::Held<api::TeamList>> {
        self.get("/v1/teams", query)
    }

    pub fn revocations(&mut self, query: &api::ListQuery) -> Result<api::Held<api::RevocationList>> {
        self.get("/v1/revocations", query)
    }
}
