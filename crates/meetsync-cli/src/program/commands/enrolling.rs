//! The sponsor's side of joining and of rescue.

use std::io::{self, IsTerminal};

use itertools::Itertools;
use meetsync::fact::{Basis, Body, Key, Label, Role, Scope};
use meetsync::ticket::{Nickname, Request, Ticket, WholeRequest};
use meetsync::{CallerError, RequestReview, Standing};
use meetsync_admin::{Chain, ChainLink, SuccessorRoster};
use meetsync_cli::api::{AllowanceRequest, EnrollRequest, Enrolled, FactView, RosterRequest, SuccessorQuery};
use meetsync_cli::folder::Names;
use serde_json::json;

use super::questions::{self, AskAnew, Question};
use super::settling::Dispute;
use super::{Context, KeyNames, allowances, describe, naming, old_keys, rosters};
use crate::args::{Enroll, KeyName};
use crate::failure::{Exit, Failure, Result};
use crate::{input, output};

/// What is known here of the key that a device had before it asked to be rescued.
struct OldKey {
    key: Key,
    /// The key that has its device's nickname.
    named: Key,
    standing: Standing,
    enrolled: Option<ChainLink>,
    /// Those of all its enrollments. A thief above it can have added wider ones.
    scopes: Vec<Scope>,
    /// The keys of which it was a subkey.
    acted_as: Vec<Key>,
}

impl OldKey {
    /// The role that gives the new key no more than this one had. The old enrollment may be a thief's work, so it
    /// never makes anyone an admin.
    fn role_under(&self, sponsor: Key, names: &KeyNames) -> Result<Role> {
        match self.acted_as.first() {
            _ if self.enrolled.is_none() => Err(Failure::usage(
                "the old key's role is not known here, and it may have been only a subkey; say with --role what the \
                 new key is to be, such as --role device",
            )),
            None => Ok(Role::Device),
            Some(_) if self.acted_as.contains(&sponsor) => Ok(Role::Subkey),
            Some(other) => Err(Failure::Usage(format!(
                "the old key was a subkey, which acted as {}. Have that device enroll it, with --role subkey. Here \
                 --role subkey lets it act as THIS device, and --role device makes it a device of its own",
                names.label(other)
            ))),
        }
    }

    /// The team in which the new key may have this one's place. A device that is given another scope has left it, and
    /// a revoked one that is given a wider scope may have a new owner.
    fn team(&self, new: &Scope) -> Option<&Scope> {
        let team = &self.enrolled.as_ref()?.scope;
        (new == team || (new.holds(team) && self.standing != Standing::Revoked)).then_some(team)
    }
}

pub fn enroll(context: &Context, args: &Enroll) -> Result<Exit> {
    output::check_can_write(args.carry.qr_file.as_deref())?;
    let whole = input::request(&args.request)?;
    let (request, (review, old)) = (&whole.request, check(context, &whole, args)?);
    check_team(context, args, request, old.as_ref())?;
    let (key, names) = (request.consent.key, context.folder.names()?);
    // A thief can call any key its successor. So a nickname, or a place in a team, goes only to a key that has signed
    // for that too, and is new: an old request may be shown again.
    let is_unfinished = is_unfinished(context, request, &review, old.as_ref())?;
    let is_new = review.is_new(args.team.as_ref()) || is_unfinished;
    let earlier = old.as_ref().filter(|_| is_new);
    let inherits = is_new && review.inherits;
    // The facts do not show whether an earlier run was cut short, or an admin has left the key out on purpose.
    let takes_place = inherits && !is_unfinished;
    // The admin can say what the new key has not.
    let giver =
        earlier.filter(|old| inherits || (args.name.is_some() && args.name.as_ref() == names.of(&old.named)));
    let giver = giver.filter(|_| !is_unfinished || names.of(&key).is_none());
    let name = choose_name(context, &names, args, request, giver)?;

    let was = old.as_ref().and_then(|old| old.enrolled.as_ref());
    let role = match (args.role, &old) {
        (None, Some(old)) => old.role_under(request.sponsor, &context.names())?,
        (asked, _) => asked.unwrap_or(Role::Device),
    };
    let own = context.client()?.explain(request.sponsor, None)?.chains;
    let is_within_own =
        |scope: &&Scope| own.iter().filter_map(|c| c.links.last()).any(|own| own.scope.holds(scope));
    let scope = args.scope.as_ref().or(was.map(|was| &was.scope).filter(is_within_own)).cloned();
    if let Some(old) = &old {
        if role == Role::Admin && args.scope.is_none() {
            check_scope_is_no_wider(old, scope.as_ref(), &own)?;
        }
        context.output.advise(&rescue_notice(&context.names(), old, role));
        if !review.inherits {
            context.output.advise(
                "But ONLY THE OLD KEY says so: the device runs an earlier release, or this is another's request. \
                 It gets the old key's nickname, label and place only by --name, --label and --team.",
            );
        }
    }
    let joins = team_to_join(context, args, key, old.as_ref())?;
    let label =
        args.label.clone().or(whole.label.clone()).or_else(|| was.filter(|_| review.inherits)?.label.clone());
    let label = label_in_lists(context, args, key, role, label)?;
    let even_if_stale = args.even_if_stale;
    // A revocation or a removal may come while the admin compares the keys.
    let confirm = |terms: &EnrollRequest| {
        questions::agree(context, false, AskAnew::UntilUnchanged, || {
            check(context, &whole, args)?;
            // The question is about the key, so a second yes would be no decision to undo a removal.
            if team_to_join(context, args, key, old.as_ref())?.is_some_and(|now| joins.as_ref() != Some(&now))
            {
                return Err(Failure::usage(
                    "the team's roster has left this device out meanwhile, so nothing was signed; run this again",
                ));
            }
            Ok(Question::new((), question(&context.names(), terms, name.as_ref(), joins.as_deref())))
        })
    };
    let request = EnrollRequest {
        consent: request.consent.clone(),
        request: Some(whole.to_text()),
        role,
        scope,
        label,
        allowance_mb: 0,
        even_if_stale,
        listed_in: args.team.clone(),
        even_if_known: args.even_if_known,
        even_if_revoked: args.even_if_revoked,
    };
    let enrolled = if let Some(enrolled) = already_enrolled(context, &request)? {
        context.output.advise(&format!("Already signed: {}", describe::body(&enrolled.enrollment.body)));
        if let Some(team) = args.team.as_ref().filter(|_| args.yes && joins.is_some())
            && rosters::was_dropped(context, team, key)?
        {
            let key = spelling(&names, &key);
            return Err(Failure::Usage(format!(
                "{key} was taken off the roster of {team}, so nothing was signed; if it belongs there, run \
                 `meetsync roster add {team} {key}`"
            )));
        }
        if !args.yes && (joins.is_some() || name.as_ref() != names.of(&key)) {
            confirm(&request)?;
        }
        // The request may first have come without its trail, or before this device was upgraded.
        if !old_keys::are_passed_on(context, key, &review.earlier)? {
            // It grants nothing that the key does not have.
            let again = EnrollRequest { even_if_known: true, even_if_revoked: true, ..request.clone() };
            context.client()?.enroll(&again).map_err(|error| describe::offer_override(context, error))?;
        }
        enrolled
    } else {
        check_is_new(context, args, &key, &review)?;
        if !args.yes {
            confirm(&request)?;
        }
        check_roster_is_agreed(context, args, &request, old.as_ref().filter(|_| takes_place))?;
        let enrolled =
            context.client()?.enroll(&request).map_err(|error| describe::offer_override(context, error))?;
        context.output.advise(&format!("Signed: {}", describe::body(&enrolled.enrollment.body)));
        enrolled
    };
    if let Some(name) = name.as_ref().filter(|name| Some(*name) != names.of(&key)) {
        give_name(context, &names, name, key)?;
    }
    let names = context.folder.names()?;
    if let Some(kept) = old.as_ref().filter(|_| !inherits).and_then(|old| names.of(&old.key)) {
        let why = if is_new { "has not signed for it" } else { "was enrolled before" };
        context.output.advise(&format!(
            "`{kept}` still means the old key, since this one {why}. `meetsync name` can change that."
        ));
    }
    if let Body::Enrollment(enrollment) = &enrolled.enrollment.body
        && role == Role::Admin
    {
        let forecast = allowances::forecast(&mut context.client()?, enrollment, &spelling(&names, &key));
        context.output.advise(&forecast);
    }
    let (successor, roster) = match (&old, &args.team) {
        (Some(_), None) if args.no_team => (None, None),
        (Some(_), None) if !takes_place => {
            context.output.advise(&format!("No roster was signed. {}", how_to_list(&names, &key)));
            (None, None)
        }
        (Some(old), _) => rosters::again_if_changed(|was_shown| {
            *was_shown = !args.yes && args.team.is_none();
            offer_successor(context, args, old, key, request.scope.as_ref())
        })?,
        (None, Some(team)) => {
            let roster = rosters::again_if_changed(|_| {
                let view = context.client()?.team(team)?;
                let members = [rosters::members(view.roster), vec![key]].concat();
                put_in_force(context, args, team, view.basis, members, None)
            })?;
            (None, Some(roster))
        }
        (None, None) => (None, None),
    };

    let earlier = old_keys::offer_to_revoke(context, args, key);
    let welcome = enrolled.welcome;
    let value = json!({ "enrollment": enrolled.enrollment, "welcome": welcome, "successor": successor, "roster": roster, "earlier_keys": earlier });
    let (output, is_on_screen) = (context.output, io::stdout().is_terminal() && !context.output.json);
    if role == Role::Subkey {
        output.advise("A subkey meets nobody, so run `meetsync accept` on its device with this:");
    } else {
        output.advise("The device learns of it when it meets this one.");
        describe::warn_if_new_devices_cannot_meet(context);
        if is_on_screen && !args.carry.is_qr() {
            output.advise(&format!("If it cannot, run `meetsync welcome {}`.", spelling(&names, &key)));
            return Ok(Exit::Yes);
        }
        output.advise("If it cannot, give this to `meetsync accept` there:");
    }
    // The key is enrolled, so this is not the command's failure.
    if let Err(error) = output.qr(&welcome, &args.carry) {
        tracing::warn!(%error, "the key is enrolled, but there is no QR code; make one with `meetsync welcome`");
    }
    output.result(&value, &welcome)?;
    Ok(Exit::Yes)
}

pub fn raise_allowance(
    context: &Context,
    key: &KeyName,
    allowance_mb: u32,
    even_if_stale: bool,
) -> Result<Exit> {
    let request = AllowanceRequest { key: context.key(key)?, allowance_mb, even_if_stale };
    // Nothing may fail once the result is printed.
    let chains = context.client()?.explain(request.key, None)?.chains;
    let enrollment = context
        .client()?
        .raise_allowance(&request)
        .map_err(|error| describe::offer_override(context, error))?;
    context.output.result(&enrollment, &describe::body(&enrollment.body))?;
    context.output.advise("Other devices learn of it as they meet.");
    let sponsors = chains.iter().filter(|chain| chain.live).filter_map(|chain| chain.links.last_chunk());
    for other in sponsors.map(|[sponsor, _]| sponsor.key).unique().filter(|key| *key != enrollment.author) {
        tracing::warn!(
            "{} sponsors that key too, and must ALSO raise its allowance, or its teams stop at the lower one",
            context.names().label(&other)
        );
    }
    Ok(Exit::Yes)
}

fn check(context: &Context, whole: &WholeRequest, args: &Enroll) -> Result<(RequestReview, Option<OldKey>)> {
    whole.request.check(context.folder.network()?, context.folder.key()?)?;
    let review = context.client()?.review_requests(&[whole.to_text()])?.swap_remove(0);
    // Once the rescue is done the old key may be revoked, and showing the request again enrolls nobody.
    let is_done = !args.even_if_known && review.standing == Standing::Trusted;
    if let Err(CallerError::RevokedRequester(old)) = review.check_not_revoked(args.even_if_revoked || is_done)
    {
        return Err(Failure::Usage(format!(
            "the request comes from whoever has the revoked key {}, and that may be its thief. If the device is \
             back in safe hands, and in front of you, add --even-if-revoked",
            context.names().label(&old)
        )));
    }
    review.check_guardians().map_err(meetsync::Error::from)?;
    let Some(old) = review.old else { return Ok((review, None)) };
    let explanation = context.client()?.explain(old, None)?;
    let enrolled = explanation.chains.first().and_then(|chain| chain.links.last()).cloned();
    let scopes = explanation.chains.iter().filter_map(|chain| Some(chain.links.last()?.scope.clone()));
    let enrollments = explanation.chains.iter().filter_map(|chain| chain.links.last_chunk());
    let acted_as = enrollments.filter(|[_, own]| own.role == Role::Subkey).map(|[sponsor, _]| sponsor.key);
    let (scopes, acted_as) = (scopes.collect(), acted_as.collect());
    let named = context.folder.names()?.holder(&review).unwrap_or(old);
    let standing = if explanation.is_revoked() { Standing::Revoked } else { explanation.standing };
    Ok((review, Some(OldKey { key: old, named, standing, enrolled, scopes, acted_as })))
}

/// Whether this looks like a rescue that was cut short after its enrollment: only this device has enrolled the key, and
/// the key has never had the `old` one's place, nor has it any other.
fn is_unfinished(
    context: &Context,
    request: &Request,
    review: &RequestReview,
    old: Option<&OldKey>,
) -> Result<bool> {
    let is_unused = review.standing == Standing::Trusted
        && !review.keeps_key
        && !review.is_given_up
        && review.listed_in.is_empty();
    let Some(was) = old.and_then(|old| old.enrolled.as_ref()).filter(|_| is_unused && review.inherits) else {
        return Ok(false);
    };
    let (key, mut client) = (request.consent.key, context.client()?);
    let chains = client.explain(key, None)?.chains;
    let mut enrollments = chains.iter().map(|chain| chain.links.last_chunk());
    Ok(enrollments.all(|last| last.is_some_and(|[sponsor, _]| sponsor.key == request.sponsor))
        && client.dropped_from(&was.scope, &[key])?.is_empty())
}

/// The library refuses a label that lists would not show. This says so before any question is asked, and passes over a
/// label that only the request asks for.
fn label_in_lists(
    context: &Context,
    args: &Enroll,
    key: Key,
    role: Role,
    asked: Option<Label>,
) -> Result<Option<Label>> {
    let known = context.client()?.summaries(&[key])?.swap_remove(0);
    let is_promoted = known.role.is_some_and(|had| role < had);
    if known.standing != Standing::Trusted || is_promoted || asked.is_none() || asked == known.label {
        return Ok(asked);
    }
    let has =
        known.label.as_ref().map_or("no label".into(), |it| format!("the label {}", describe::label(it)));
    if args.label.is_some() {
        return Err(Failure::Usage(format!(
            "nothing was signed, since the key {key:.8} is enrolled with {has}, and that cannot be changed. Leave out \
             --label, or run `meetsync join` on its device, which makes a fresh key"
        )));
    }
    context.output.advise(&format!("It asks for another label, but is enrolled with {has}, and that stays."));
    Ok(known.label)
}

/// An admin's default scope, `inherited` or else the sponsor's `own`, must lie within every one that the old key had.
fn check_scope_is_no_wider(old: &OldKey, inherited: Option<&Scope>, own: &[Chain]) -> Result<()> {
    let is_no_wider = |new: &Scope| old.scopes.iter().all(|had| had.holds(new));
    let mut own = own.iter().filter(|chain| chain.live).filter_map(|chain| chain.links.last());
    let why = match inherited {
        _ if old.scopes.is_empty() => "the old key's scope is not known here",
        Some(scope) if !is_no_wider(scope) => "the old key was enrolled in several scopes",
        None if !own.all(|own| is_no_wider(&own.scope)) => "the old key's scope lies outside this device's",
        _ => return Ok(()),
    };
    Err(Failure::Usage(format!("{why}; say with --scope what the new key is to be an admin of")))
}

/// The place that `--team` would give the key, in words, unless it has that already.
fn team_to_join(context: &Context, args: &Enroll, new: Key, old: Option<&OldKey>) -> Result<Option<String>> {
    let Some(team) = &args.team else { return Ok(None) };
    let members = rosters::members(rosters::in_force(context, team)?);
    if members.contains(&new) && old.is_none_or(|old| !members.contains(&old.key)) {
        return Ok(None);
    }
    let query = old.map(|old| SuccessorQuery { team: team.clone(), old: old.key, new });
    Ok(Some(match query {
        Some(query) if context.client()?.successor_roster(&query)?.was_dropped => {
            format!("{team}, though a later roster LEFT ITS OLD KEY OUT")
        }
        _ => team.to_string(),
    }))
}

/// Another command may have changed the nicknames since they were read as `shown`, and that change stays.
fn give_name(context: &Context, shown: &Names, name: &Nickname, key: Key) -> Result<()> {
    let is_given = context.folder.change_names(|names| {
        if (names.0.get(name), names.of(&key)) == (shown.0.get(name), shown.of(&key)) {
            names.give(name.clone(), key);
        }
        names.of(&key) == Some(name)
    })?;
    if !is_given {
        tracing::warn!(
            "{key:.16} is NOT called `{name}`, since that nickname or its own was changed meanwhile"
        );
    }
    Ok(())
}

/// Refuses a key that is already known. It may have been revoked where this device has not heard of it, and a
/// thief would ask in the same way.
fn check_is_new(context: &Context, args: &Enroll, key: &Key, review: &RequestReview) -> Result<()> {
    let known = format!("the key {} is {}", context.names().label(key), describe::standing(review.standing));
    match review.standing {
        _ if review.check_is_new(args.team.as_ref(), args.even_if_known).is_ok() => Ok(()),
        Standing::Unknown => Err(Failure::Usage(format!(
            "the key {key:.8} {}, and stolen since. If its owner is in front of you, add --even-if-known",
            describe::NOT_NEW
        ))),
        Standing::Revoked => Err(Failure::Usage(format!(
            "{known}, and no enrollment undoes that; run `meetsync rescue` on its device, which makes a fresh key"
        ))),
        _ => Err(Failure::Usage(format!(
            "{known}, so it has been enrolled before, and may have been stolen since. Run `meetsync join` on its \
             device, which makes a fresh key. If its owner is in front of you and wants to keep it, add --even-if-known"
        ))),
    }
}

/// The scopes in which this device, with the key `own`, may enroll and sign rosters. It fails if there is none.
pub fn admin_scopes(context: &Context, own: Key) -> Result<Vec<Scope>> {
    let chains = context.client()?.explain(own, None)?.chains;
    let grants = chains.iter().filter(|chain| chain.live).filter_map(|chain| chain.links.last());
    let scopes = grants.filter(|own| own.role == Role::Admin).map(|own| own.scope.clone()).collect_vec();
    if scopes.is_empty() {
        return Err(meetsync::Error::Caller(CallerError::NotEntitled).into());
    }
    Ok(scopes)
}

/// Checks the team before anything is signed, since the enrollment cannot be taken back.
fn check_team(context: &Context, args: &Enroll, request: &Request, old: Option<&OldKey>) -> Result<()> {
    let Some(team) = &args.team else { return Ok(()) };
    if !admin_scopes(context, request.sponsor)?.iter().any(|own| own.holds(team)) {
        context.output.advise(&format!("This device is no admin of {team}, so nothing was signed."));
        return Err(meetsync::Error::Caller(CallerError::NotEntitled).into());
    }
    if let Some(dispute) = Dispute::of(context, team)? {
        return Err(dispute.refusal());
    }
    if args.new_team || rosters::in_force(context, team)?.is_some() {
        return Ok(());
    }
    // All of a team's rosters may have been cut off with the admin above the key that is rescued.
    let query = old.map(|old| SuccessorQuery { team: team.clone(), old: old.key, new: request.consent.key });
    let is_known = |roster: SuccessorRoster| roster.was_listed || roster.was_dropped || roster.may_be_dropped;
    match query {
        Some(query) if is_known(context.client()?.successor_roster(&query)?) => Ok(()),
        _ => Err(rosters::no_such_team(team)),
    }
}

/// The roster that follows the enrollment needs more to be agreed on. Without `--team`, it gives the `old` key's place.
fn check_roster_is_agreed(
    context: &Context,
    args: &Enroll,
    request: &EnrollRequest,
    old: Option<&OldKey>,
) -> Result<()> {
    let team = args.team.as_ref().or_else(|| old?.team(request.scope.as_ref()?));
    let Some(team) = team.filter(|_| !args.even_if_stale && !args.no_team) else { return Ok(()) };
    if let (None, Some(old)) = (&args.team, old) {
        let query = SuccessorQuery { team: team.clone(), old: old.key, new: request.consent.key };
        if !context.client()?.successor_roster(&query)?.was_listed || Dispute::of(context, team)?.is_some() {
            return Ok(());
        }
    }
    context.client()?.roster(team).map(drop).map_err(|error| describe::offer_override(context, error))
}

/// A live enrollment by this device that grants just what is asked for.
fn already_enrolled(context: &Context, request: &EnrollRequest) -> Result<Option<Enrolled>> {
    let (mut client, own) = (context.client()?, context.folder.key()?);
    let EnrollRequest { consent, role, scope, label, .. } = request;
    let explanation = client.explain(consent.key, None)?;
    let is_the_same = |chain: &&Chain| {
        let [.., sponsor, link] = &chain.links[..] else { return false };
        let scope = scope.as_ref().unwrap_or(&sponsor.scope);
        chain.live
            && (label.is_none() || link.label == *label)
            && (sponsor.key, link.role, &link.scope, &link.guardians)
                == (own, *role, scope, &consent.guardians)
    };
    let Some(chain) = explanation.chains.iter().find(is_the_same) else { return Ok(None) };
    // A root's link names the charter, so these are whole credentials.
    let facts: Vec<_> = chain.links.iter().map(|link| client.fact(link.enrollment)).try_collect()?;
    let credentials = facts.iter().flatten().map(|fact| fact.bytes.clone()).collect();
    let welcome = client.welcome(consent.key)?;
    Ok(facts.into_iter().last().flatten().map(|enrollment| Enrolled { enrollment, credentials, welcome }))
}

/// Signs the team's next roster, unless the one in force has these members already. The admin has decided that the
/// `confirmed` key belongs, although its device was once taken off.
fn put_in_force(
    context: &Context,
    args: &Enroll,
    team: &Scope,
    basis: Basis,
    members: Vec<Key>,
    confirmed: Option<Key>,
) -> Result<FactView> {
    let members = members.into_iter().sorted().dedup().collect_vec();
    if let Some(same) = rosters::in_force(context, team)?.filter(|roster| roster.members == members)
        && let Some(roster) = context.client()?.fact(same.id)?
    {
        context.output.advise(&format!("Already signed: {}", describe::body(&roster.body)));
        return Ok(roster);
    }
    // One may have come in while the admin was comparing keys.
    if let Some(dispute) = Dispute::of(context, team)? {
        return Err(dispute.refusal());
    }
    let (basis, even_if_stale) = (Some(basis), args.even_if_stale);
    let request = RosterRequest {
        team: team.clone(),
        basis,
        version: None,
        members,
        confirmed: Vec::from_iter(confirmed),
        even_if_not_in_force: false,
        even_if_stale,
    };
    let roster = rosters::signed(context, &request)?;
    context.output.advise(&format!("Signed: {}", describe::body(&roster.body)));
    Ok(roster)
}

/// The admin's choice, or the old key's name, or the one that the request asks for if that is free.
fn choose_name(
    context: &Context,
    names: &Names,
    args: &Enroll,
    request: &Request,
    old: Option<&OldKey>,
) -> Result<Option<Nickname>> {
    let (key, inherited) = (request.consent.key, old.and_then(|old| names.of(&old.named)));
    if let Some(name) = args.name.as_ref().filter(|name| Some(*name) != inherited) {
        return naming::refuse_if_taken(names, name, key).map(|()| Some(name.clone()));
    }
    let asked = || {
        let name = request.name.as_ref()?;
        let is_taken = names.0.contains_key(name);
        if is_taken {
            context.output.advise(&format!("It calls itself `{name}`, but another key has that name here."));
        }
        (!is_taken).then_some(name)
    };
    Ok(inherited.or(names.of(&key)).or_else(asked).cloned())
}

fn rescue_notice(names: &KeyNames, old: &OldKey, role: Role) -> String {
    let (label, standing) = (names.label(&old.key), describe::standing(old.standing));
    let mut text = format!("This is the device that had the key {label}, which is {standing}.");
    if let Some(was) = &old.enrolled {
        text += &format!("\nThat key was enrolled as {}.", was.role.in_words_of(&was.scope));
        if was.role == Role::Admin && role != Role::Admin {
            text += " The new one will not be an admin, unless you add --role admin.";
        }
    }
    if role == Role::Subkey {
        text += "\nThe new key will act as THIS device, in every team that lists it.";
    }
    if old.standing == Standing::Trusted {
        text += "\nIf a key above it was stolen, revoke that.";
        if old.enrolled.as_ref().is_some_and(|was| was.role == Role::Admin) {
            text += "\nRevoking an admin's old key cuts off all below it, so hand them over first.";
        }
    }
    text + "\nA thief can make up devices and ask for their rescue. Do this only for someone you know, in person."
}

fn question(
    names: &KeyNames,
    request: &EnrollRequest,
    name: Option<&Nickname>,
    team: Option<&str>,
) -> String {
    let EnrollRequest { consent, role, scope, label, .. } = request;
    let mut called = name.map(|name| format!("\n  called {name}")).unwrap_or_default();
    called.extend(label.iter().map(|label| format!("\n  labelled {}", describe::label(label))));
    let position = describe::asked_position(*role, scope.as_ref());
    let guardians = describe::guardians(names, &consent.guardians);
    let team = team.map(|team| format!("\n  on the roster of {team}")).unwrap_or_default();
    format!(
        "Enroll {}{called}\n  as {position}{guardians}{team}\nIs that the key on the other device's screen?",
        consent.key
    )
}

/// Shows the roster that gives the new key the old one's place, and signs it if the admin agrees.
fn offer_successor(
    context: &Context,
    args: &Enroll,
    old: &OldKey,
    new: Key,
    scope: Option<&Scope>,
) -> Result<(Option<SuccessorRoster>, Option<FactView>)> {
    let (output, names, mut client) = (context.output, context.names(), context.client()?);
    let team = args.team.as_ref().or_else(|| old.team(scope?)).cloned();
    let successor = team.map(|team| client.successor_roster(&SuccessorQuery { team, old: old.key, new }));
    let successor = successor.transpose()?;
    if let Some(SuccessorRoster { team, was_dropped: true, .. }) = &successor {
        output
            .advise(&format!("A later roster of {team} left the old key out, so it may have been dropped."));
    }
    let in_doubt = successor.clone().filter(|roster| roster.may_be_dropped);
    if let Some(SuccessorRoster { team, .. }) = &in_doubt {
        output.advise(&format!(
            "This device may lack some rosters of {team}, such as a revoked admin's. So it cannot tell whether the old \
             key was dropped."
        ));
    }
    let Some(successor) = successor.filter(|roster| roster.was_listed || args.team.is_some()) else {
        output.advise(&how_to_list(&names.nicknames, &new));
        return Ok((in_doubt, None));
    };
    let SuccessorRoster { team, basis, members, not_carried_over, .. } = successor.clone();
    if let Some(dispute) = Dispute::of(context, &team)? {
        output.advise(&format!("It is in no team yet, since {}.", dispute.refusal()));
        return Ok((Some(successor), None));
    }
    output.advise(&format!(
        "The next roster of {team} would list {}.",
        describe::some(&names, &members, usize::MAX)
    ));
    if !not_carried_over.is_empty() {
        output.advise(&format!(
            "A fallen roster, which a thief may have signed, also listed {}. If they belong, use `meetsync roster add`.",
            describe::some(&names, &not_carried_over, describe::MAX_SHOWN)
        ));
    }
    if !(args.yes || args.team.is_some() || output.ask("Sign that roster?")? == Some(true)) {
        let members = members.iter().map(|key| spelling(&names.nicknames, key)).join(" ");
        output
            .advise(&format!("It is not signed. This would sign it: meetsync roster sign {team} {members}"));
        return Ok((Some(successor), None));
    }
    // Such a key has come this far only by `--team`, which says as much as `roster add` does.
    let confirmed = successor.was_dropped.then_some(new);
    let roster = put_in_force(context, args, &team, basis, members, confirmed).inspect_err(|failure| {
        if rosters::has_changed(failure) {
            let new = spelling(&names.nicknames, &new);
            output.advise(&format!(
                "The key is enrolled, but that roster is not signed. `meetsync roster add {team} {new}` puts it in the team."
            ));
        }
    })?;
    Ok((Some(successor), Some(roster)))
}

fn how_to_list(names: &Names, key: &Key) -> String {
    format!("To put it in a team, run `meetsync roster add TEAM {}`.", spelling(names, key))
}

/// A key as it would be typed.
fn spelling(names: &Names, key: &Key) -> String {
    names.of(key).map_or_else(|| format!("{key:.16}"), Nickname::to_string)
}
