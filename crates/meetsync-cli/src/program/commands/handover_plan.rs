//! Shows the plan of a takeover or a late copy, and gets a person's approval for it.

use std::collections::HashMap;

use itertools::Itertools;
use meetsync::fact::{Key, Roster};
use meetsync::{DisputedMember, HandedEnrollment, Standing, Takeover};

use super::describe::{self, MAX_SHOWN};
use super::{Context, KeyNames};
use crate::args::Plan;
use crate::failure::{Failure, Result};

const LOOK_FIRST: &str =
    "Run this without --yes, or look at it with --dry-run and give the code that it prints to --seen";

/// Whose facts a plan copies.
#[derive(Clone, Copy, PartialEq)]
pub enum Copies {
    Leavers(Key),
    OwnCutOff,
}

/// Returns what is to be signed, or `None` for a dry run. A person is asked with `question`, which gets the listing.
pub fn agreed(
    context: &Context,
    args: &Plan,
    copies: Copies,
    mut plan: Takeover,
    question: impl FnOnce(&str) -> String,
) -> Result<Option<Takeover>> {
    let names = context.names();
    let (except, planned) = (context.keys(&args.except)?, plan.keys.clone());
    plan.leave_out(&except);
    for key in &except {
        if !stays_behind(context, *key, &except, &planned, copies)? {
            return Err(Failure::Usage(format!(
                "nothing was signed, since --except cannot leave out {}: it is below a key that is not left out, or \
                 has been handed over already, or is no part of this plan. Revoke it, or leave out its sponsor, or run \
                 this without that --except",
                names.label(key)
            )));
        }
    }
    let listing = listing(&names, &plan);
    if args.dry_run {
        let except = if args.except.is_empty() { "" } else { "the same --except and " };
        let text = format!(
            "This would sign:{listing}\nTo sign just that, run it again with {except}--seen {}",
            plan.basis
        );
        return context.output.result(&plan, &text).map(|()| None);
    }
    if let Some(basis) = args.seen {
        // The device refuses if the plan is another by now, or has a key that was left out of that code.
        plan.basis = basis;
    } else if args.yes || plan.is_empty() {
        refuse_unseen(&names, &plan, copies)?;
        context.output.advise(&format!("Signing:{listing}"));
    } else {
        context.output.confirm(&question(&listing))?;
    }
    Ok(Some(plan))
}

/// A key that is handed over signs its own enrollments again by itself, whatever the plan has left out.
fn stays_behind(
    context: &Context,
    key: Key,
    except: &[Key],
    planned: &[Key],
    copies: Copies,
) -> Result<bool> {
    let mut client = context.client()?;
    let (own, explained) = (client.status()?.device.key, client.explain(key, None)?);
    if explained.standing == Standing::Revoked {
        return Ok(true);
    }
    let author = if let Copies::Leavers(leaver) = copies { leaver } else { own };
    let mut is_below = false;
    for chain in &explained.chains {
        let keys = chain.links.iter().map(|link| link.key).collect_vec();
        let is_handed_over = chain.live && keys.contains(&own) && (own == author || !keys.contains(&author));
        // A key that was taken over before is in the plan for its new terms, and those can be left out.
        if is_handed_over && !planned.contains(&key) {
            return Ok(false);
        }
        let below = chain.links.iter().skip_while(|link| link.key != author).skip(1).collect_vec();
        if let Some(child) = below.first() {
            // Nothing follows through a revoked key, such as an earlier leaver's.
            if !except.contains(&child.key) && below.iter().all(|link| link.revocation.is_none()) {
                return Ok(false);
            }
            is_below = true;
        }
    }
    Ok(is_below)
}

pub fn how_to_decide(names: &KeyNames, DisputedMember { team, key }: &DisputedMember) -> String {
    format!(
        "the rosters that this device holds leave open whether {} belongs in {team}. Ask the team's other admins, \
         then give --keep {team}={key:.16} or --drop {team}={key:.16}",
        names.label(key)
    )
}

/// The keys that the leaver has enrolled on terms that differ in more than the label.
fn with_several_terms(plan: &Takeover) -> Vec<Key> {
    let terms = plan.enrollments.iter().map(|one| (one.key, one.role, &one.scope, one.allowance_mb));
    terms.unique().map(|(key, ..)| key).duplicates().collect()
}

/// Only a person can tell whether the leaver enrolled a key or put it in a team, or its thief did.
fn refuse_unseen(names: &KeyNames, plan: &Takeover, copies: Copies) -> Result<()> {
    let why = if copies == Copies::OwnCutOff && !plan.is_empty() {
        "--yes signs nothing again that is cut off, since those keys may have been stolen since".into()
    } else if !(plan.rosters.is_empty() && plan.edits.is_empty()) {
        let teams = plan.teams.iter().chain(plan.edits.iter().map(|edit| &edit.team)).unique();
        format!("--yes signs no roster unseen, and the plan has some of {}", teams.take(MAX_SHOWN).join(", "))
    } else if !plan.keys.is_empty() {
        format!(
            "--yes takes over no key unseen, and the plan has {}",
            describe::some(names, &plan.keys, MAX_SHOWN)
        )
    } else {
        return Ok(());
    };
    Err(Failure::Usage(format!("{why}. {LOOK_FIRST}")))
}

/// All that would be signed. The history comes first, so that a long one does not push the rest off the screen.
fn listing(names: &KeyNames, plan: &Takeover) -> String {
    names.look_up(&plan.keys);
    let all = |keys: &[Key]| {
        if keys.is_empty() { "nobody".into() } else { describe::some(names, keys, usize::MAX) }
    };
    let (mut lines, mut latest) = (Vec::new(), Vec::new());
    let mut edits: HashMap<_, Vec<_>> =
        plan.edits.iter().into_group_map_by(|edit| (&edit.team, edit.version));
    let mut said_of = |team, version| {
        let said = edits.remove(&(team, version)).into_iter().flatten();
        said.map(|edit| format!(" (said to add {}, and to drop {})", all(&edit.added), all(&edit.dropped)))
            .join("")
    };
    let mut above = None::<&Roster>;
    for roster @ Roster { team, version, members } in &plan.rosters {
        let said = said_of(team, *version);
        match above.replace(roster).filter(|above| above.team == *team) {
            Some(above) => {
                let only_in = |one: &Roster, other: &Roster| {
                    all(&one.members.iter().copied().filter(|key| !other.lists(key)).collect_vec())
                };
                let (with, without) = (only_in(roster, above), only_in(above, roster));
                lines.push(format!(
                    "earlier, version {version} of {team}: as version {}, with {with}, and without {without}{said}",
                    above.version
                ));
            }
            None => latest.push(format!("the roster of {team}, version {version}: {}{said}", all(members))),
        }
    }
    for (team, version) in plan.edits.iter().map(|edit| (&edit.team, edit.version)) {
        let said = Some(said_of(team, version)).filter(|said| !said.is_empty());
        latest.extend(said.map(|said| {
            format!("an edit of {team}, version {version}, whose roster is copied already{said}")
        }));
    }
    for HandedEnrollment { key, role, scope, guardians, label, allowance_mb } in &plan.enrollments {
        let mut line = format!("{}: {}", role.in_words_of(scope), names.label(key));
        line.extend(label.as_ref().map(|label| format!(", labelled {label}")));
        line.extend((*allowance_mb > 0).then(|| format!(", with an allowance of {allowance_mb} MB")));
        if guardians.quorum > 0 {
            line += &format!(", revocable by {} of {}", guardians.quorum, all(&guardians.keys));
        }
        lines.push(line);
    }
    lines.extend(latest);
    if !plan.notices.is_empty() {
        lines.push(format!("notices of the revoked keys {}", all(&plan.notices)));
    }
    for key in with_several_terms(plan) {
        lines.push(format!(
            "LOOK: {} is listed more than once, and would get the most of each",
            names.label(&key)
        ));
    }
    for key in plan.taken_before.iter().filter(|key| !plan.keys.contains(key)) {
        lines.push(format!(
            "LOOK: {} has been handed over already, and only its new terms are left out. To end its trust, revoke it",
            names.label(key)
        ));
    }
    for team in &plan.widened {
        lines.push(format!("LOOK: the roster of {team} lists someone whom another admin's last one does not, or has a version \
             in conflict, which can put an earlier one in force: see `meetsync roster conflicts`"));
    }
    for Roster { team, members, .. } in &plan.dropped_since {
        lines.push(format!(
            "LOOK: the roster of {team} lists {}, whom an admin has DROPPED since. If that comes into force, take them off again",
            all(members)
        ));
    }
    lines.extend(plan.disputed.iter().map(|member| format!("DISPUTED: {}", how_to_decide(names, member))));
    if lines.is_empty() {
        lines.push("nothing".into());
    }
    if !plan.cut_short.is_empty() {
        lines.push(format!(
            "LEFT to an admin whose scope holds them: the rosters of {}",
            plan.cut_short.iter().join(", ")
        ));
    }
    lines.iter().map(|line| format!("\n  {line}")).join("")
}
