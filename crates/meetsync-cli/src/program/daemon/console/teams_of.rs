//! The teams whose rosters list a key. The page would otherwise have to fetch every roster for each refresh.

use std::sync::Arc;

use axum::extract::State;
use meetsync::fact::Key;
use meetsync_admin::{DeviceExt, Page};
use meetsync_cli::api::{ListedTeam, MAX_FACTS, TeamList};
use serde::Deserialize;
use serde_json::json;

use crate::daemon::Node;
use crate::daemon::routes::plumbing::{Json, Reply, show, too_large};

#[derive(Deserialize)]
pub struct Wanted {
    keys: Vec<Key>,
    /// Asks also for the teams that have dropped one of the keys.
    ever: bool,
}

pub async fn teams_of(State(node): State<Arc<Node>>, Json(Wanted { keys, ever }): Json<Wanted>) -> Reply {
    if keys.len() > MAX_FACTS {
        return Err(too_large().into());
    }
    show(node, None, move |node| {
        let (inspector, mut found) = (node.device.inspect()?, Vec::new());
        let TeamList { teams, complete, .. } = inspector.list_teams(Page::new(None, None, None, None))?;
        for ListedTeam { team, roster, .. } in teams {
            if roster.is_some_and(|roster| keys.iter().any(|key| roster.lists(key)))
                || (ever && !inspector.dropped_from(&team, &keys, &node.device.key())?.is_empty())
            {
                found.push(team);
            }
        }
        Ok(json!({ "teams": found, "complete": complete }))
    })
    .await
}
