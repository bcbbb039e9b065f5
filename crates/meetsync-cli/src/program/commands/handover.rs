//! When an admin leaves on good terms: its keys consent to a successor, who takes them over.

use itertools::Itertools;
use meetsync::fact::{Key, Roster, Scope};
use meetsync::ticket::{Invitation, Ticket};
use meetsync::{HandedEnrollment, Standing, Takeover};
use meetsync_admin::HandoverProgress;
use meetsync_admin::bundle::{self, Bundle};
use meetsync_cli::ClientError;
use meetsync_cli::api::{ErrorCode, SuccessorConsentRequest};
use serde_json::json;

use super::describe::{self, MAX_SHOWN, count};
use super::{Context, KeyNames, consequences};
use crate::args::{Handover, HandoverAccept, HandoverConsent, KeyName};
use crate::failure::{Exit, Failure, Result};
use crate::input;
use crate::output::ProgressDisplay;

const RESCUE_INSTEAD: &str =
    "revoke the leaver and give its devices fresh keys instead: `meetsync rescue` on each, in person";

pub fn handover(context: &Context, step: &Handover) -> Result<Exit> {
    match step {
        Handover::Consent(args) => consent(context, args),
        Handover::Accept(args) => accept(context, args),
        Handover::Status { leaver } => status(context, leaver),
    }
}

fn consent(context: &Context, args: &HandoverConsent) -> Result<Exit> {
    let invitation = input::ticket::<Invitation>(&args.invitation)?;
    let (successor, mut client, names) = (invitation.sponsor, context.client()?, context.names());
    let leaver = choose_leaver(context, args.from.as_ref(), successor)?;
    let (invitation, even_if_stale) = (invitation.to_text(), args.even_if_stale);
    let asked = SuccessorConsentRequest { leaver, invitation, owner_agrees: args.yes, even_if_stale };
    let fact = match client.consent_to_successor(&asked) {
        Err(ClientError::Api(error)) if error.code == ErrorCode::AskOwner => {
            context.output.confirm(&format!(
                "Hand this device, and all the keys below it, over\n  from {}\n  to   {}\n\
                 The successor, and every admin above it, will be able to revoke them for good. {}\nAgree to that?",
                names.label(&leaver),
                names.full_label(&successor),
                what_the_leaver_keeps()
            ))?;
            client.consent_to_successor(&SuccessorConsentRequest { owner_agrees: true, ..asked })
        }
        fact => fact,
    };
    let fact = fact.map_err(|error| describe::offer_override(context, error))?;
    let ticket = Bundle { bytes: bundle::encode(&[fact.bytes]).map_err(Failure::System)? }.to_text();
    context.output.advise(&format!(
        "The consent reaches the successor as devices meet. If that is too slow, give the text below to `meetsync import` there.\n\
         Then it runs `meetsync handover accept {leaver:.16}`. Keep this device running: it does the rest by itself."
    ));
    let value = json!({ "leaver": leaver, "successor": successor, "consent": ticket });
    context.output.ticket(&value, &ticket, &args.carry)?;
    Ok(Exit::Yes)
}

fn choose_leaver(context: &Context, named: Option<&KeyName>, successor: Key) -> Result<Key> {
    let mut client = context.client()?;
    let own = client.status()?.device.key;
    let own = client.explain(own, None)?;
    require_trusted("this device's key", own.standing)?;
    let live = own.chains.iter().filter(|chain| chain.live);
    let sponsors = live.filter_map(|chain| chain.links.last_chunk()).map(|[sponsor, _]| sponsor.key);
    let sponsors = sponsors.filter(|sponsor| *sponsor != successor).unique().collect_vec();
    match (named.map(|name| context.key(name)).transpose()?, &sponsors[..]) {
        (Some(named), _) if sponsors.contains(&named) => Ok(named),
        (None, [only]) => Ok(*only),
        (_, []) => Err(Failure::usage(
            "this device has no other sponsor than that, so there is nothing to hand over",
        )),
        _ => Err(Failure::Usage(format!(
            "say with --from which sponsor leaves: {}",
            describe::some(&context.names(), &sponsors, MAX_SHOWN)
        ))),
    }
}

fn require_trusted(what: &str, standing: Standing) -> Result<()> {
    let way_out = match standing {
        Standing::Trusted => return Ok(()),
        Standing::Unknown => "meet a device that knows it",
        _ => "only fresh keys bring those devices back: run `meetsync rescue` on each",
    };
    Err(Failure::Usage(format!(
        "{what} is {}, so there is no handover; {way_out}",
        describe::standing(standing)
    )))
}

fn what_the_leaver_keeps() -> String {
    format!(
        "So can the leaver's key, FOR EVER, even once it is revoked itself.\n\
         If the leaver is not trusted, or may have lost its device, answer no: {RESCUE_INSTEAD}."
    )
}

fn accept(context: &Context, args: &HandoverAccept) -> Result<Exit> {
    let (leaver, except) = (context.key(&args.leaver)?, context.keys(&args.except)?);
    let (mut client, names) = (context.client()?, context.names());
    require_trusted(&names.label(&leaver), client.explain(leaver, None)?.standing)?;
    let mut plan = client.plan_takeover(leaver).map_err(say_who_may)?;
    plan.leave_out(&except);
    let listing = listing(&names, &plan);
    if args.dry_run {
        context.output.result(&plan, &format!("This would sign:{listing}"))?;
        return Ok(Exit::Yes);
    }
    if args.yes {
        refuse_unseen_raise(&names, &plan)?;
        context.output.advise(&format!("Signing:{listing}"));
    } else if !plan.is_empty() {
        context.output.confirm(&format!(
            "Take over from {}:{listing}\nAll of that outlasts the leaver, and vouches for these keys and all below them. Leave out any that you do \
             not know, with --except.\nThis device will be able to revoke them. {}\nGo on?",
            names.label(&leaver),
            what_the_leaver_keeps()
        ))?;
    }
    let done = client.take_over(leaver, plan.keys, plan.basis)?;
    let [keys, rosters] =
        [(done.keys.len(), "key"), (done.teams.len(), "roster")].map(|(n, noun)| count(n as u64, noun));
    context.output.result(&done, &format!("Took over {keys} and {rosters}."))?;
    context.output.advise(&format!(
        "The devices below follow by themselves as they meet. Do not revoke the leaver until\n\
         `meetsync handover status {leaver:.16}` says that it costs nothing. Its key can revoke these keys for ever."
    ));
    Ok(Exit::Yes)
}

fn say_who_may(mut error: ClientError) -> ClientError {
    if let ClientError::Api(error) = &mut error
        && error.code == ErrorCode::NotEntitled
    {
        error.message =
            "a successor must be an admin that is not below the leaver; have it enrolled from above".into();
    }
    error
}

/// The keys that the leaver has enrolled on terms that differ in more than the label.
fn with_several_terms(plan: &Takeover) -> Vec<Key> {
    let terms = plan.enrollments.iter().map(|one| (one.key, one.role, &one.scope, one.allowance_mb));
    terms.unique().map(|(key, ..)| key).duplicates().collect()
}

/// Only a person can tell whether the leaver gave a key more or put it in a team, or its thief did.
fn refuse_unseen_raise(names: &KeyNames, plan: &Takeover) -> Result<()> {
    match &with_several_terms(plan)[..] {
        [] if plan.widened.is_empty() => Ok(()),
        [] => Err(Failure::Usage(format!(
            "a roster of {} by the leaver's key lists a member whom another admin's last one lacks, or is in conflict. \
             That may be honest, or its thief's work. Run this without --yes to look at it",
            plan.widened.iter().take(MAX_SHOWN).join(", ")
        ))),
        keys => Err(Failure::Usage(format!(
            "the leaver's key has given more than one role, scope or allowance to {}, as its thief might. Run this \
             without --yes to look at them, or leave them out with --except",
            describe::some(names, keys, MAX_SHOWN)
        ))),
    }
}

/// All that would be signed, with nothing cut short.
fn listing(names: &KeyNames, plan: &Takeover) -> String {
    names.look_up(&plan.keys);
    let all = |keys: &[Key]| {
        if keys.is_empty() { "nobody".into() } else { describe::some(names, keys, usize::MAX) }
    };
    let mut lines = Vec::new();
    for HandedEnrollment { key, role, scope, guardians, label, allowance_mb } in &plan.enrollments {
        let mut line = format!("{}: {}", role.in_words_of(scope), names.label(key));
        line.extend(label.as_ref().map(|label| format!(", labelled {label}")));
        line.extend((*allowance_mb > 0).then(|| format!(", with an allowance of {allowance_mb} MB")));
        if guardians.quorum > 0 {
            line += &format!(", revocable by {} of {}", guardians.quorum, all(&guardians.keys));
        }
        lines.push(line);
    }
    let mut above = None::<&Roster>;
    for roster @ Roster { team, version, members } in &plan.rosters {
        // A team's whole history would push the enrollments off the screen.
        lines.push(match above.replace(roster).filter(|above| above.team == *team) {
            Some(above) => {
                let only_in = |one: &[Key], other: &[Key]| {
                    all(&one.iter().copied().filter(|key| other.binary_search(key).is_err()).collect_vec())
                };
                let (with, without) = (only_in(members, &above.members), only_in(&above.members, members));
                format!("  and version {version}: as the line above, with {with}, and without {without}")
            }
            None => format!("the roster of {team}, version {version}: {}", all(members)),
        });
    }
    if !plan.notices.is_empty() {
        lines.push(format!("notices of the revoked keys {}", all(&plan.notices)));
    }
    for key in with_several_terms(plan) {
        lines.push(format!(
            "LOOK: {} is listed more than once, and would get the most of each",
            names.label(&key)
        ));
    }
    for team in &plan.widened {
        lines
            .push(format!("LOOK: the roster of {team} lists someone whom another admin's last one does not, or has a version \
             in conflict, which can put an earlier one in force: see `meetsync roster conflicts`"));
    }
    if lines.is_empty() {
        lines.push("nothing".into());
    }
    lines.extend(left_out(&plan.cut_short));
    lines.iter().map(|line| format!("\n  {line}")).join("")
}

fn left_out(teams: &[Scope]) -> Option<String> {
    (!teams.is_empty()).then(|| {
        format!(
            "LEFT OUT: part of the leaver's history of {}. Late conflicts there can bring back a member who was \
             removed, or that can lose its flag. Revoke a member who must never return.",
            teams.iter().join(", ")
        )
    })
}

fn status(context: &Context, leaver: &KeyName) -> Result<Exit> {
    let (leaver, mut client, names) = (context.key(leaver)?, context.client()?, context.names());
    let progress = {
        let _progress = ProgressDisplay::start("Reading all that lies below it");
        client.handover_progress(leaver)?
    };
    let HandoverProgress { preview, to_take_over, to_sign_again, own_subkeys, cut_short } = &progress;
    require_trusted(&names.label(&leaver), preview.standing)?;
    if let Some(why) = preview.stale.clone().filter(|_| progress.looks_complete()) {
        return Err(meetsync::Error::Stale(why).into());
    }
    let is_done = progress.is_complete();

    let mut lines = vec![format!("If {} were revoked now:", names.label(&leaver))];
    lines.extend(consequences::effects(&names, preview).iter().map(|line| format!("  {line}")));
    for (what, keys) in [
        ("Yet to run `meetsync handover consent`, or to be accepted by the successor:", to_take_over),
        (
            "Yet to meet a device that has heard of the handover, and then to pass on what they sign:",
            to_sign_again,
        ),
    ] {
        lines.extend((!keys.is_empty()).then(|| what.into()));
        names.look_up(&Vec::from_iter(keys.iter().copied()));
        lines.extend(keys.iter().map(|key| format!("  {}", names.label(key))));
    }
    if preview.surviving > 0 && to_take_over.iter().any(|key| *key != leaver) {
        lines.push(
            "If the successor itself has yet to consent, it does so to an invitation of the admin who enrolled it \
             from above. That needs no accept."
                .into(),
        );
    }
    if !to_sign_again.is_empty() {
        lines.push(
            "An admin on an earlier release may not sign all its rosters again until it is upgraded.".into(),
        );
    }
    if to_take_over.contains(&leaver) {
        lines.push(
            "The leaver's last roster of a team is not copied, and a late conflict could undo it. Run \
             `meetsync handover accept` again, as an admin of all its teams."
                .into(),
        );
    }
    lines.extend(left_out(cut_short).filter(|_| is_done));
    lines.push(match (is_done, own_subkeys) {
        (true, _) if !cut_short.is_empty() => {
            "The handover is complete here: revoking it costs nothing but what is left out, and any subkeys of its own. \
             `meetsync handover accept` copies all that it can."
                .into()
        }
        (true, 0) => "The handover is complete here: revoking it costs nothing.".into(),
        (true, _) => "The handover is complete here: revoking it costs nothing but its own subkeys.".into(),
        (false, _) => format!(
            "The handover is NOT complete, as far as this device has heard: {} yet to be taken over, and {} to sign again.",
            count(to_take_over.len() as u64, "key"),
            to_sign_again.len()
        ),
    });
    context.output.result(&progress, &lines.join("\n"))?;
    if is_done {
        context.output.advise(consequences::LET_IT_SPREAD);
    }
    Ok(Exit::of(is_done))
}
