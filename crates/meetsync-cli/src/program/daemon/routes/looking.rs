//! The three privileged questions, and the read-only routes that also work when stale.

use axum::extract::State;
use meetsync::Device;
use meetsync::fact::Scope;
use meetsync_admin::{ConflictCursor, ConflictPage, DeviceExt, Explanation};
use meetsync_cli::api::{
    self, Activity, Agreed, AllowedQuery, Answer, ApiError, Conflicts, ConflictsQuery, ExplainQuery,
    FactList, Held, KeyQuery, RosterAnswer, Status, TeamQuery, TrustedQuery, Verdict,
};

use super::Shared;
use super::plumbing::{Query, Reply, answer, answer_about, bad_request, respond, show};
use crate::daemon::{maintenance, problems};

const CONFLICTS_IN_STATUS: usize = 10;
const CONFLICTS_IN_PAGE: usize = 100;

/// Is this key trusted? Refused when stale.
#[utoipa::path(get, path = "/v1/trusted", params(TrustedQuery), responses((status = OK, body = Verdict)))]
pub async fn trusted(
    State(node): Shared,
    Query(TrustedQuery { key, news_within }): Query<TrustedQuery>,
) -> Reply {
    answer_about(node, key, None, news_within, |found| {
        let answer = if found.value { Answer::Trusted } else { Answer::Untrusted };
        Verdict { answer, agreed: Agreed::from(&found), unrevoked_as_of: found.unrevoked_as_of }
    })
    .await
}

/// May this key act for this team? Refused when stale.
#[utoipa::path(get, path = "/v1/allowed", params(AllowedQuery), responses((status = OK, body = Verdict)))]
pub async fn allowed(
    State(node): Shared,
    Query(AllowedQuery { key, team, news_within }): Query<AllowedQuery>,
) -> Reply {
    answer_about(node, key, Some(team), news_within, |found| {
        let answer = if found.value { Answer::Allowed } else { Answer::Denied };
        Verdict { answer, agreed: Agreed::from(&found), unrevoked_as_of: found.unrevoked_as_of }
    })
    .await
}

/// Which roster is in force? Refused when stale.
#[utoipa::path(get, path = "/v1/roster", params(TeamQuery), responses((status = OK, body = RosterAnswer)))]
pub async fn roster(State(node): Shared, Query(TeamQuery { team }): Query<TeamQuery>) -> Reply {
    answer(node, move |node| {
        let found = node.device.roster_in_force(&team)?;
        let conflicts = page(&node.device, Some(&team), None, CONFLICTS_IN_PAGE)?;
        Ok(RosterAnswer { agreed: Agreed::from(&found), roster: found.value, conflicts })
    })
    .await
}

/// The device's standing, freshness, allowance warnings and first unsettled conflicts.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = Status)))]
pub async fn status(State(node): Shared) -> Reply {
    answer(node, |node| {
        let ConflictPage { conflicts, next } =
            node.device.inspect()?.flagged_conflicts(CONFLICTS_IN_STATUS)?;
        Ok(Status {
            device: node.device.status()?,
            listen: node.listen,
            unmet_peers: node.listen.map(|_| node.peers.listed.unmet()).unwrap_or_default(),
            problems: problems::current(node),
            lacks_passphrase: node.folder.lacks_passphrase()
                || (node.listen.is_some() && node.folder.has_wrong_passphrase_file()),
            maintaining: maintenance::is_under_way(node),
            conflicts: Conflicts { conflicts, more_conflicts: next.map(Conflicts::cursor_text) },
        })
    })
    .await
}

/// The meetings, the audit and the compaction that are under way.
#[utoipa::path(get, path = "/v1/activity", responses((status = OK, body = Activity)))]
pub async fn activity(State(node): Shared) -> Reply {
    respond(&Activity {
        meetings: node.meetings.open(),
        audit: *node.audit_progress.lock(),
        compaction: *node.compaction_progress.lock(),
    })
}

/// Why a key is trusted or not. It answers when stale, so never decide by it.
#[utoipa::path(get, path = "/v1/explain", params(ExplainQuery), responses((status = OK, body = Held<Explanation>)))]
pub async fn explain(State(node): Shared, Query(query): Query<ExplainQuery>) -> Reply {
    show(node, query.team.clone(), move |node| Ok(node.device.explain(&query.key, query.team.as_ref())?))
        .await
}

/// The charter, then the enrollments from a root down to a key.
#[utoipa::path(get, path = "/v1/credentials", params(KeyQuery), responses((status = OK, body = FactList)))]
pub async fn credentials(State(node): Shared, Query(KeyQuery { key }): Query<KeyQuery>) -> Reply {
    answer(node, move |node| {
        Ok(FactList { facts: [vec![node.device.charter().clone()], node.device.chain(&key)?].concat() })
    })
    .await
}

/// A page of roster conflicts.
#[utoipa::path(
    get, path = "/v1/conflicts", params(ConflictsQuery),
    responses((status = OK, body = Held<Conflicts>))
)]
pub async fn conflicts(State(node): Shared, Query(query): Query<ConflictsQuery>) -> Reply {
    let from = query.from.as_deref().map(parse_cursor).transpose()?;
    let limit = query.limit.unwrap_or(CONFLICTS_IN_PAGE).clamp(1, api::MAX_CONFLICTS);
    let page = if query.unsettled { unsettled_page } else { page };
    show(node, query.team.clone(), move |node| page(&node.device, query.team.as_ref(), from.as_ref(), limit))
        .await
}

fn page(
    device: &Device,
    team: Option<&Scope>,
    from: Option<&ConflictCursor>,
    limit: usize,
) -> Result<Conflicts, ApiError> {
    let page = device.conflicts(team, from, limit)?;
    Ok(Conflicts { conflicts: page.conflicts, more_conflicts: page.next.map(Conflicts::cursor_text) })
}

fn unsettled_page(
    device: &Device,
    team: Option<&Scope>,
    from: Option<&ConflictCursor>,
    limit: usize,
) -> Result<Conflicts, ApiError> {
    let ConflictPage { conflicts, next } = device.inspect()?.unsettled_conflicts(team, from, limit)?;
    Ok(Conflicts { conflicts, more_conflicts: next.map(Conflicts::cursor_text) })
}

fn parse_cursor(text: &str) -> Result<ConflictCursor, ApiError> {
    let parsed = text.split_once(':').and_then(|(team, version)| team.parse().ok().zip(version.parse().ok()));
    let (team, version) =
        parsed.ok_or_else(|| bad_request("query", "`from` must come from `more_conflicts`"))?;
    Ok(ConflictCursor { team, version })
}
