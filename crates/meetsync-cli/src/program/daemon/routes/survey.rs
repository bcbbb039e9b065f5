//! The fleet as this device has heard of it. It works when stale.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use meetsync_admin::{Fleet, FleetSurvey};
use meetsync_cli::api::{FleetQuery, Held};
use parking_lot::Mutex;

use super::Shared;
use super::plumbing::{Query, Reply, show};
use crate::daemon::Node;

const USUAL_PERIOD: Duration = Duration::from_secs(7 * 24 * 60 * 60);
/// A survey takes some megabytes, and what it counts as recent does not move on.
const KEPT_FOR: Duration = Duration::from_secs(300);

/// Each region's latest bulletins, each team's latest fact, the silent teams, and the subtrees that grow fastest.
#[utoipa::path(get, path = "/v1/fleet", params(FleetQuery), responses((status = OK, body = Held<Fleet>)))]
pub async fn fleet(State(node): Shared, Query(FleetQuery { within }): Query<FleetQuery>) -> Reply {
    let survey = survey_of(&node, within.unwrap_or(USUAL_PERIOD));
    show(node, None, move |node| Ok(survey.lock().look(&node.device)?)).await
}

/// The usual one is shared for a while, so that an open page of the console reads only the facts that are new.
fn survey_of(node: &Arc<Node>, period: Duration) -> Arc<Mutex<FleetSurvey>> {
    let new = || Arc::new(Mutex::new(FleetSurvey::new(&node.device, period)));
    if period != USUAL_PERIOD {
        return new();
    }
    let mut shared = node.fleet_survey.lock();
    shared.upgrade().unwrap_or_else(|| {
        let survey = new();
        let (kept, node) = (survey.clone(), Arc::downgrade(node));
        *shared = Arc::downgrade(&survey);
        tokio::spawn(async move {
            tokio::time::sleep(KEPT_FOR).await;
            drop(kept);
            node.upgrade().inspect(|node| node.worked.notify_one());
        });
        survey
    })
}
