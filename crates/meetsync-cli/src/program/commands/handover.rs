//! When an admin leaves on good terms: its keys consent to a successor, who takes them over. Done beforehand, while
//! she stays, the same steps give a coordinator a standing deputy.

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync::ticket::{Invitation, Ticket};
use meetsync::{DisputedMember, MemberDecision, Standing, Takeover};
use meetsync_admin::bundle::{self, Bundle};
use meetsync_admin::{HandoverNeeds, HandoverProgress};
use meetsync_cli::ClientError;
use meetsync_cli::api::{ErrorCode, SuccessorConsentRequest};
use serde_json::json;

use super::describe::{self, MAX_SHOWN, count};
use super::handover_plan::{self, Copies};
use super::{Context, KeyNames, consequences};
use crate::args::{Deputy, Handover, HandoverAccept, HandoverConsent, HandoverRecover, KeyName};
use crate::failure::{Exit, Failure, Result};
use crate::input;
use crate::output::ProgressDisplay;

const RESCUE_INSTEAD: &str =
    "revoke the leaver and give its devices fresh keys instead: `meetsync rescue` on each, in person";

/// It changes only what people are told.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    Leaving,
    Standing,
}

impl Occasion {
    fn command(self) -> &'static str {
        match self {
            Self::Leaving => "meetsync handover",
            Self::Standing => "meetsync deputy",
        }
    }
}

pub fn handover(context: &Context, step: &Handover) -> Result<Exit> {
    match step {
        Handover::Consent(args) => consent(context, args, Occasion::Leaving),
        Handover::Accept(args) => accept(context, args, Occasion::Leaving),
        Handover::Status { leaver } => status(context, leaver, Occasion::Leaving),
        Handover::Recover(args) => recover(context, args),
    }
}

pub fn deputy(context: &Context, step: &Deputy) -> Result<Exit> {
    match step {
        Deputy::Consent(args) => consent(context, args, Occasion::Standing),
        Deputy::Accept(args) => accept(context, args, Occasion::Standing),
        Deputy::Status { coordinator } => status(context, coordinator, Occasion::Standing),
    }
}

/// What `meetsync status` says of them.
pub fn needs(names: &KeyNames, needs: &HandoverNeeds) -> impl Iterator<Item = String> {
    let without_deputy = (!needs.without_deputy.is_empty()).then(|| {
        format!(
            "No standing deputy for all the admins below {}. If such a coordinator is stolen, those\n\
             teams need a rescue in person. `meetsync deputy` prevents that.",
            describe::some(names, &needs.without_deputy, usize::MAX)
        )
    });
    let ahead = (!needs.ahead_of_deputy.is_empty()).then(|| {
        format!(
            "The deputy has not copied all the rosters or raised allowances of {}. Revoking such a coordinator would undo\n\
             them, and her removals too. The deputy should run `meetsync deputy accept` again.",
            describe::some(names, &needs.ahead_of_deputy, usize::MAX)
        )
    });
    let late = "Some of what this device has signed was cut off before it could follow a handover.\n\
        `meetsync handover recover` shows that, and offers to sign it again.";
    without_deputy.into_iter().chain(ahead).chain(needs.has_late_copy.then(|| late.into()))
}

fn consent(context: &Context, args: &HandoverConsent, occasion: Occasion) -> Result<Exit> {
    let invitation = input::ticket::<Invitation>(&args.invitation)?;
    let (successor, mut client, names) = (invitation.sponsor, context.client()?, context.names());
    let leaver = choose_leaver(context, args.from.as_ref(), successor)?;
    let (invitation, even_if_stale) = (invitation.to_text(), args.even_if_stale);
    let asked = SuccessorConsentRequest { leaver, invitation, owner_agrees: args.yes, even_if_stale };
    let fact = match client.consent_to_successor(&asked) {
        Err(ClientError::Api(error)) if error.code == ErrorCode::AskOwner => {
            let (old, new) = (names.label(&leaver), names.full_label(&successor));
            context.output.confirm(&match occasion {
                Occasion::Leaving => format!(
                    "Hand this device, and all the keys below it, over\n  from {old}\n  to   {new}\n\
                     The successor, and every admin above it, will be able to revoke them for good. {}\nAgree to that?",
                    what_the_leaver_keeps()
                ),
                Occasion::Standing => format!(
                    "Let this device, and all the keys below it, stand also\n  under {new}\n  as the deputy of {old}\n\
                     The deputy, and every admin above it, will be able to revoke them, FOR EVER.\nAgree to that?"
                ),
            })?;
            client.consent_to_successor(&SuccessorConsentRequest { owner_agrees: true, ..asked })
        }
        fact => fact,
    };
    let fact = fact.map_err(|error| describe::offer_override(context, error))?;
    let ticket = Bundle { bytes: bundle::encode(&[fact.bytes]).map_err(Failure::System)? }.to_text();
    context.output.advise(&format!(
        "The consent reaches that admin as devices meet. If that is too slow, give the text below to `meetsync import` there.\n\
         Then it runs `{} accept {leaver:.16}`. Keep this device running: it does the rest by itself.",
        occasion.command()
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

fn accept(context: &Context, args: &HandoverAccept, occasion: Occasion) -> Result<Exit> {
    let (leaver, mut client, names) = (context.key(&args.leaver)?, context.client()?, context.names());
    require_trusted(&names.label(&leaver), client.explain(leaver, None)?.standing)?;
    let plan = client.plan_takeover(leaver).map_err(say_who_may)?;
    let question = |listing: &str| {
        let (verb, caution) = match occasion {
            Occasion::Leaving => ("Take over from", what_the_leaver_keeps()),
            Occasion::Standing => ("Stand in for", "If her device may be stolen already, answer no.".into()),
        };
        format!(
            "{verb} {}:{listing}\nAll of that outlasts that admin, and vouches for these keys and all below them. Leave out any that you do \
             not know, with --except.\nThis device will be able to revoke them. {caution}\nGo on?",
            names.label(&leaver),
        )
    };
    let Some(plan) = handover_plan::agreed(context, &args.plan, Copies::Leavers(leaver), plan, question)?
    else {
        return Ok(Exit::Yes);
    };
    let done = client.take_over(leaver, plan.keys, plan.basis)?;
    context.output.result(&done, &format!("Took over {}.", keys_and_rosters(&done)))?;
    context.output.advise(&match occasion {
        Occasion::Leaving => format!(
            "The devices below follow by themselves as they meet. Do not revoke the leaver until\n\
             `meetsync handover status {leaver:.16}` says that it costs nothing. Its key can revoke these keys for ever."
        ),
        Occasion::Standing => format!(
            "The devices below follow by themselves as they meet: see `meetsync deputy status {leaver:.16}`.\n\
             Accept again whenever the coordinator has enrolled an admin or signed a roster."
        ),
    });
    Ok(Exit::Yes)
}

fn recover(context: &Context, args: &HandoverRecover) -> Result<Exit> {
    let mut client = context.client()?;
    let question = |listing: &str| {
        format!(
            "Sign again what was cut off:{listing}\nThese keys will be trusted again. First revoke any that was lost, \
             stolen or rescued since, or leave it out with --except.\nGo on?"
        )
    };
    let plan = client.plan_late_copy()?;
    if let Some(plan) = handover_plan::agreed(context, &args.plan, Copies::OwnCutOff, plan, question)? {
        let decisions = decide(context, args, &plan.disputed)?;
        let done = client.copy_late(plan.keys, plan.basis, decisions)?;
        context.output.result(&done, &format!("Signed again for {}.", keys_and_rosters(&done)))?;
    }
    Ok(Exit::Yes)
}

/// The decisions that were given as options, and a person's answer about each other member.
fn decide(
    context: &Context,
    args: &HandoverRecover,
    disputed: &[DisputedMember],
) -> Result<Vec<MemberDecision>> {
    let (mut decisions, names) = (Vec::new(), context.names());
    for (members, belongs) in [(&args.keep, true), (&args.drop, false)] {
        for (team, key) in members {
            decisions.push(MemberDecision { team: team.clone(), key: context.key(key)?, belongs });
        }
    }
    let mut open = Vec::new();
    for member @ DisputedMember { team, key } in disputed {
        if !decisions.iter().any(|one| one.team == *team && one.key == *key) {
            match context.output.ask(&format!("Does {} belong in {team}?", names.full_label(key)))? {
                Some(belongs) => decisions.push(MemberDecision { team: team.clone(), key: *key, belongs }),
                None => open.push(handover_plan::how_to_decide(&names, member)),
            }
        }
    }
    if open.is_empty() {
        return Ok(decisions);
    }
    Err(Failure::Usage(format!("nothing was signed, since a person must decide:\n  {}", open.join("\n  "))))
}

fn keys_and_rosters(done: &Takeover) -> String {
    format!("{} and {}", count(done.keys.len() as u64, "key"), count(done.teams.len() as u64, "roster"))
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

fn status(context: &Context, leaver: &KeyName, occasion: Occasion) -> Result<Exit> {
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
    let (is_done, command) = (progress.is_complete(), occasion.command());

    let mut lines = vec![format!("If {} were revoked now:", names.label(&leaver))];
    lines.extend(consequences::effects(&names, preview).iter().map(|line| format!("  {line}")));
    for (what, keys) in [
        (&*format!("Yet to run `{command} consent`, or to be accepted:"), to_take_over),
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
    if !cut_short.is_empty() {
        lines.push(format!(
            "Its own rosters or edits of {} are not all copied, and a late conflict could undo them. Run \
             `{command} accept` again, as an admin of all those teams.",
            cut_short.iter().join(", ")
        ));
    }
    lines.push(match (is_done, own_subkeys + preview.demoted) {
        (true, _) if occasion == Occasion::Standing => {
            "The deputy stands in for everything, as far as this device has heard: the region outlasts this key.".into()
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
    if is_done && occasion == Occasion::Leaving {
        context.output.advise(consequences::LET_IT_SPREAD);
    }
    Ok(Exit::of(is_done))
}
