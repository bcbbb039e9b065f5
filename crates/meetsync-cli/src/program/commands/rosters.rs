use std::cmp::Reverse;
use std::collections::HashMap;

use itertools::Itertools;
use meetsync::fact::{Key, Role, Scope};
use meetsync::ticket::Nickname;
use meetsync::{InForce, NotInForce, Standing};
use meetsync_admin::{Conflict, KeySummary};
use meetsync_cli::ClientError;
use meetsync_cli::api::{
    ApiError, Conflicts, ConflictsQuery, ErrorCode, FactView, Held, MAX_CONFLICTS, RosterRequest,
    SuccessorQuery, TeamView,
};
use serde::Serialize;

use super::questions::{self, AskAnew, Question};
use super::settling::Dispute;
use super::{Context, describe, listing};
use crate::args::{KeyName, RosterChangeArgs, RosterSigning};
use crate::failure::{Exit, Failure, Result};

pub fn show(context: &Context, team: &Scope, even_if_stale: bool) -> Result<Exit> {
    let mut client = context.client()?;
    let answer = match client.roster(team) {
        Err(ClientError::Api(mut error)) if error.code == ErrorCode::Stale => {
            if even_if_stale {
                context.output.advise(&format!("This may be out of date, since {}.", error.message));
                let view = client.team(team)?;
                context.output.result(&view, &listing(context, view.roster.as_ref(), &view))?;
                return Ok(Exit::Stale);
            }
            error.message += ". To look at the roster without relying on it, add --even-if-stale";
            return Err(ClientError::Api(error).into());
        }
        answer => answer?,
    };
    let listing = listing(context, answer.roster.as_ref(), &client.team(team)?);
    let query = ConflictsQuery { team: Some(team.clone()), unsettled: false, from: None, limit: None };
    let conflicts = describe_conflicts(context, &with_flags(context, &query)?.shown, Some(team), false)?;
    context.output.result(&answer, &(listing + &conflicts))?;
    context.output.advise(&describe::agreed(&context.names(), answer.agreed));
    Ok(Exit::of(answer.roster.is_some()))
}

/// A revoked key stays on a roster, so each member that is not trusted is marked.
fn listing(context: &Context, roster: Option<&InForce>, TeamView { team, members, .. }: &TeamView) -> String {
    let Some(roster) = roster else { return format!("No roster of {team} is in force.\n") };
    let names = context.names();
    names.look_up(&roster.members);
    let untrusted = members.iter().filter(|member| member.standing != Standing::Trusted);
    let marks: HashMap<_, _> = untrusted
        .map(|member| (member.key, format!("  ✗ {}", describe::standing(member.standing))))
        .collect();
    let line = |key| format!("  {}{}\n", names.full_label(key), marks.get(key).map_or("", String::as_str));
    format!(
        "Version {} of {team} is in force, signed by {}\n{}",
        roster.version,
        names.full_label(&roster.signer),
        roster.members.iter().map(line).join("")
    )
}

#[derive(Serialize)]
struct SignedRoster {
    #[serde(flatten)]
    roster: FactView,
    /// Only if it settles a conflict.
    #[serde(skip_serializing_if = "Option::is_none")]
    brought_back: Option<Vec<Key>>,
    /// Only if its version keeps it out of force.
    #[serde(skip_serializing_if = "Option::is_none")]
    not_in_force: Option<Box<NotInForce>>,
}

pub fn sign(
    context: &Context,
    team: &Scope,
    version: Option<u64>,
    members: Vec<Key>,
    signing: RosterSigning,
) -> Result<Exit> {
    change(context, team, version, signing, &[], |_| Ok(members.clone())).map(|_| Exit::Yes)
}

/// Signs the list that `edit` makes of the team as it is. The admin has decided about the keys that she has `named`.
///
/// It prints the result, and gives the members. So a caller must look up beforehand whatever it has to add: a failure
/// afterwards would report a roster that is signed as an error.
fn change(
    context: &Context,
    team: &Scope,
    version: Option<u64>,
    RosterSigning { even_if_stale, yes }: RosterSigning,
    named: &[Key],
    edit: impl Fn(&TeamView) -> Result<Vec<Key>>,
) -> Result<Vec<Key>> {
    if version == Some(u64::MAX) && !yes {
        context.output.confirm("No version can follow this one until its signer is revoked. Sign it?")?;
    }
    let (signed, members) = again_if_changed(|was_shown| {
        // Read first, so that whatever comes while the admin is asked makes it differ.
        let view = context.client()?.team(team)?;
        let (members, dispute) = (edit(&view)?, Dispute::of(context, team)?);
        warn_if_not_kept(context, &view, &members)?;
        let mut confirmed = named.to_vec();
        if let Some(dispute) = &dispute {
            *was_shown = true;
            dispute.confirm(context, &members, yes)?;
            // With `--yes` nobody has seen what is undone, so that stays flagged.
            confirmed.extend(dispute.keys().filter(|_| !yes));
        }
        // A whole list was not made from the one in force, and may be older than a removal, which must then be flagged.
        let basis = (dispute.is_some() || !named.is_empty()).then_some(view.basis);
        let brought_back = dispute.map(|dispute| dispute.brought_back(context, &members)).transpose()?;
        let (team, even_if_not_in_force) = (team.clone(), false);
        let request =
            RosterRequest { team, basis, version, members, confirmed, even_if_not_in_force, even_if_stale };
        let (roster, not_in_force) = signed_as_agreed(context, &request, yes)?;
        Ok((SignedRoster { roster, brought_back, not_in_force }, request.members))
    })?;
    let FactView { body, id, .. } = &signed.roster;
    let verb = if signed.not_in_force.is_some() { "Signed, but NOT IN FORCE" } else { "Signed" };
    context
        .output
        .result(&signed, &format!("{verb}: {}\nThe roster is the fact {id}", describe::body(body)))?;
    Ok(members)
}

/// Signs at once a roster that comes into force. Of any other, the refusal says what would follow, and a person decides.
fn signed_as_agreed(
    context: &Context,
    request: &RosterRequest,
    yes: bool,
) -> Result<(FactView, Option<Box<NotInForce>>)> {
    let attempt = || {
        let outcome = match signed(context, request) {
            Err(Failure::Client(ClientError::Api(ApiError { not_in_force: Some(outcome), .. }))) => outcome,
            signed => return Ok(Question::needless(Ok(signed?))),
        };
        let account = describe_outcome(context, &outcome);
        let text = format!("{account}\nWithout --version it would be in force. Sign it all the same?");
        let account = if yes { account } else { String::new() };
        Ok(Question { account, ..Question::new(Err(outcome), text) })
    };
    Ok(match questions::agree(context, yes, AskAnew::UntilUnchanged, attempt)? {
        Ok(roster) => (roster, None),
        Err(outcome) => (
            signed(context, &RosterRequest { even_if_not_in_force: true, ..request.clone() })?,
            Some(outcome),
        ),
    })
}

fn describe_outcome(context: &Context, outcome: &NotInForce) -> String {
    let (NotInForce { team, instead, let_in, kept_in, left_out }, names) = (outcome, context.names());
    let instead = instead.map_or("No version".into(), |version| format!("Version {version}"));
    let effects = [("LETS IN", let_in), ("KEEPS IN", kept_in), ("leaves out", left_out)];
    let effects = effects.iter().filter(|(_, keys)| !keys.is_empty());
    format!(
        "This roster of {team} would NOT BE IN FORCE, since its version is taken or too low. {instead} would.{}",
        effects
            .map(|(verb, keys)| format!("\n  That {verb} {}.", describe::some(&names, keys, usize::MAX)))
            .join("")
    )
}

/// A member's subkeys act for the team. A device that does not keep them can deny nobody, who may be one.
fn warn_if_not_kept(context: &Context, view: &TeamView, members: &[Key]) -> Result<()> {
    let mut client = context.client()?;
    let keep = client.status()?.device.keep;
    if keep.is_empty() {
        return Ok(());
    }
    let is_new = |key: &Key| !view.roster.as_ref().is_some_and(|roster| roster.lists(key));
    for KeySummary { key, scope, .. } in
        client.summaries(&members.iter().copied().filter(is_new).collect_vec())?
    {
        if let Some(scope) = scope.filter(|scope| !keep.iter().any(|kept| kept.holds(scope))) {
            context.output.advise(&format!(
                "WARNING: this device does not keep the scope of {} ({scope}). While that key is listed, it cannot \
                 answer about anyone who is off the roster of {}.",
                context.names().label(&key),
                view.team
            ));
        }
    }
    Ok(())
}

/// Makes an edit anew if the roster has changed under it, unless it says that a person was shown the old one.
pub fn again_if_changed<T>(mut edit: impl FnMut(&mut bool) -> Result<T>) -> Result<T> {
    const MAX_TRIES: usize = 64;
    let mut was_shown = false;
    for _ in 1..MAX_TRIES {
        match edit(&mut was_shown) {
            Err(failure) if has_changed(&failure) && !was_shown => {}
            outcome => return outcome,
        }
    }
    edit(&mut was_shown)
}

pub fn has_changed(failure: &Failure) -> bool {
    matches!(failure, Failure::Client(error) if error.code() == Some(ErrorCode::Changed))
}

pub fn add(context: &Context, args: &RosterChangeArgs, new_team: bool) -> Result<Exit> {
    let keys = context.keys(&args.keys)?;
    let known = context.client()?.summaries(&keys)?;
    change(context, &args.team, None, args.signing, &keys, |view| {
        if view.roster.is_none() && view.conflicts.is_empty() && !new_team {
            return Err(no_such_team(&args.team));
        }
        Ok([members(view.roster.clone()), keys.clone()].concat())
    })?;
    for member in known.iter().filter(|member| member.standing != Standing::Trusted) {
        let (key, standing) = (context.names().label(&member.key), describe::standing(member.standing));
        context.output.advise(&format!("That does not let {key} in: it is {standing}."));
    }
    for subkey in
        known.iter().filter(|one| (one.standing, one.role) == (Standing::Trusted, Some(Role::Subkey)))
    {
        let key = context.names().label(&subkey.key);
        context.output.advise(&format!(
            "That does not let {key} in: a subkey acts only for the teams that list its sponsor."
        ));
    }
    Ok(Exit::Yes)
}

pub fn remove(
    context: &Context,
    RosterChangeArgs { team, keys: typed, signing }: &RosterChangeArgs,
) -> Result<Exit> {
    let keys = context.keys(typed)?;
    let mut later_keys = Vec::new();
    for (KeyName(name), key) in typed.iter().zip(&keys).filter(|(name, _)| name.0.parse::<Nickname>().is_ok())
    {
        later_keys.extend(context.client()?.later_keys(*key)?.keys.into_iter().map(|new| (name, new)));
    }
    let known = context.client()?.summaries(&keys)?;
    let listed = change(context, team, None, *signing, &keys, |view| {
        let mut members = members(view.roster.clone());
        let left_out = first_unsettled(context, team)?.map(|flag| flag.left_out).unwrap_or_default();
        if let Some(stranger) = keys.iter().find(|key| !members.contains(key) && !left_out.contains(key)) {
            let stranger = context.names().label(stranger);
            return Err(Failure::Usage(format!(
                "{stranger} is not in that roster; see `meetsync roster show {team}`"
            )));
        }
        members.retain(|key| !keys.contains(key));
        Ok(members)
    })?;
    let names = context.names();
    context.output.advise(&format!("Taken off: {}.", describe::some(&names, &keys, describe::MAX_SHOWN)));
    if known.iter().any(|member| member.standing == Standing::Trusted) {
        context.output.advise(
            "That revokes no key, and another roster can list it again. If a device is lost, or its owner has left for \
             good, also run `meetsync revoke`.",
        );
    }
    // A nickname stands for a device, but follows a new key only where that was enrolled. A thief can name anyone's key as
    // its next, so a person decides about that one.
    later_keys.retain(|(_, new)| listed.contains(new));
    for (nickname, new) in &later_keys {
        tracing::warn!(
            "`{nickname}` is an old key, which is now off the roster. Its device has asked for a NEW KEY, which is STILL \
             LISTED: {}\nIf that is the same device, run `meetsync roster remove {team} {new:.16}`.",
            names.full_label(new)
        );
    }
    Ok(Exit::of(later_keys.is_empty()))
}

/// This works when the device is stale. Signing is what refuses then.
pub fn in_force(context: &Context, team: &Scope) -> Result<Option<InForce>> {
    Ok(context.client()?.team(team)?.roster)
}

/// Whether the device with `key` was taken off, under any of its keys, and has not been added since.
pub fn was_dropped(context: &Context, team: &Scope, key: Key) -> Result<bool> {
    const NOBODY: Key = Key([0; 32]);
    let query = SuccessorQuery { team: team.clone(), old: key, new: NOBODY };
    Ok(context.client()?.successor_roster(&query)?.was_dropped)
}

pub fn members(roster: Option<InForce>) -> Vec<Key> {
    roster.map(|roster| roster.members).unwrap_or_default()
}

pub fn no_such_team(team: &Scope) -> Failure {
    Failure::Usage(format!("{team} has no roster here; check its spelling, or add --new-team to start one"))
}

pub fn signed(context: &Context, request: &RosterRequest) -> Result<FactView> {
    context.client()?.sign_roster(request).map_err(|error| describe::offer_override(context, error))
}

pub fn conflicts(context: &Context, query: &ConflictsQuery) -> Result<Exit> {
    let page =
        if query.unsettled { context.client()?.conflicts(query)? } else { with_flags(context, query)? };
    let text = describe_conflicts(context, &page.shown, query.team.as_ref(), query.unsettled)?;
    context.output.result(&page, if text.is_empty() { "No conflicts." } else { &text })?;
    listing::tell_of_gap(context, page.gap);
    Ok(Exit::Yes)
}

/// A page of the versions that have two lists, together with the undone edits that `status` flags at any version.
fn with_flags(context: &Context, query: &ConflictsQuery) -> Result<Held<Conflicts>> {
    let (mut client, limit) =
        (context.client()?, query.limit.unwrap_or(MAX_CONFLICTS).clamp(1, MAX_CONFLICTS - 1));
    // One more of each shows where the next page starts.
    let mut ask =
        |unsettled| client.conflicts(&ConflictsQuery { unsettled, limit: Some(limit + 1), ..query.clone() });
    let (flags, mut page) = (ask(true)?.shown.conflicts, ask(false)?);
    let Conflicts { conflicts, more_conflicts } = &mut page.shown;
    let place = |one: &Conflict| (one.team.clone(), Reverse(one.version));
    *conflicts = flags.into_iter().chain(conflicts.drain(..)).unique_by(place).sorted_by_key(place).collect();
    *more_conflicts = conflicts.get(limit).map(|next| Conflicts::cursor_text(next.cursor()));
    conflicts.truncate(limit);
    Ok(page)
}

fn first_unsettled(context: &Context, team: &Scope) -> Result<Option<Conflict>> {
    let query = ConflictsQuery { team: Some(team.clone()), unsettled: true, from: None, limit: Some(1) };
    Ok(context.client()?.conflicts(&query)?.shown.conflicts.pop())
}

/// A conflict below the version in force is settled, unless `status` would still show it.
fn describe_conflicts(
    context: &Context,
    page: &Conflicts,
    team: Option<&Scope>,
    only_unsettled: bool,
) -> Result<String> {
    let mut teams = HashMap::new();
    for team in page.conflicts.iter().map(|conflict| &conflict.team).dedup() {
        let open = first_unsettled(context, team)?.map(|conflict| conflict.version);
        teams.insert(team, (in_force(context, team)?.map(|roster| roster.version), open));
    }
    let is_settled = |conflict: &Conflict| {
        let (in_force, open) = teams[&conflict.team];
        Some(conflict.version) < in_force && Some(conflict.version) != open
    };
    Ok(describe::conflicts(&context.names(), page, team, only_unsettled, is_settled))
}
