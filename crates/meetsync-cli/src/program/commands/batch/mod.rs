//! Enrolling a folder of requests against a spreadsheet, and revoking the keys in one.

mod cells;
mod plan;
mod reader;
mod revoking;
mod sheet;

use std::fs;
use std::io::Write;
use std::path::Path;

use itertools::Itertools;
use meetsync::fact::{Guardians, Key, Role};
use meetsync_cli::api::{EnrollRequest, RosterRequest};
use meetsync_cli::folder::AtPath;
use serde_json::json;

use super::describe::{self, MAX_SHOWN};
use super::questions::{self, AskAnew, Question};
use super::{Context, rosters};
use crate::args::Batch;
use crate::failure::{Exit, Failure, Result};
use crate::output::ProgressDisplay;
use plan::{LeftOut, NextRoster, Plan, PlannedEnrollment};
pub use revoking::revoke_all;

const ENROLLMENTS_PER_COMMIT: usize = 500;

pub fn enroll_all(context: &Context, args: &Batch) -> Result<Exit> {
    let sheet = sheet::read(&args.sheet)?;
    sheet.unread.tell(context.output);
    let requests = Plan::read(context, &args.requests, sheet.rows)?;
    let status = context.client()?.status()?.device;
    let needs_override = status.stale.is_some() && !args.even_if_stale;
    let plan = questions::agree(context, args.yes, AskAnew::UntilUnchanged, || {
        let plan = requests.review(context)?;
        let account = warn_of_unguarded(&unguarded(&plan, status.key));
        if args.dry_run || plan.new.is_empty() {
            return Ok(Question { account, ..Question::needless(plan) });
        }
        if !args.new_teams && !new_teams(&plan).is_empty() {
            let teams = some(&new_teams(&plan));
            return Err(Failure::Usage(format!(
                "these teams have no roster here: {teams}; check their spelling, or add --new-teams to start them"
            )));
        }
        if needs_override {
            // Fails as signing would, before anyone is asked.
            let answer = context.client()?.check(status.key, None);
            answer.map_err(|error| describe::offer_override(context, error))?;
        }
        let text = format!(
            "{}\nEach enrollment lasts until its key is revoked.\nWhoever could write to that folder could have put a request of their own there. Sign?",
            account_of(&plan, "To sign")
        );
        Ok(Question { account, ..Question::new(plan, text) })
    })?;
    if !args.dry_run && !plan.new.is_empty() {
        sign(context, &plan, args.even_if_stale)?;
    }
    if let Some(folder) = args.welcomes.as_ref().filter(|_| !args.dry_run) {
        write_welcomes(context, &plan, folder)?;
    }
    let listed = |entries: &[PlannedEnrollment]| {
        let terms = |PlannedEnrollment { row, file, consent, label, .. }: &PlannedEnrollment| {
            json!({
                "row": row.number, "request": row.request, "file": file, "key": consent.key, "role": row.role,
                "scope": row.scope, "team": row.team, "label": label, "guardians": consent.guardians,
            })
        };
        entries.iter().map(terms).collect_vec()
    };
    let value = json!({
        "dry_run": args.dry_run,
        "enrolled": listed(&plan.new),
        "already_enrolled": listed(&plan.done),
        "rosters": plan.rosters.iter().map(|next| &next.team).collect_vec(),
        "left_out": plan.left_out,
        "unguarded": unguarded(&plan, status.key),
        "unlisted": plan.unlisted,
        "unread_rows": sheet.unread.title_rows,
        "unread_columns": sheet.unread.columns,
    });
    context.output.result(&value, &account_of(&plan, if args.dry_run { "Would sign" } else { "Signed" }))?;
    if args.dry_run && !args.new_teams && !new_teams(&plan).is_empty() {
        context.output.advise("If those teams are spelt right, the real run needs --new-teams.");
    }
    if args.dry_run && needs_override && !plan.new.is_empty() {
        context.output.advise(
            "This device is stale: meet a trusted one before the real run. If there is nobody to meet, add --even-if-stale.",
        );
    }
    describe::warn_if_new_devices_cannot_meet(context);
    Ok(Exit::of(plan.left_out.is_empty()))
}

fn new_teams(plan: &Plan) -> Vec<String> {
    plan.rosters.iter().filter(|next| next.is_new).map(|next| next.team.to_string()).collect()
}

fn warn_of_unguarded(unguarded: &[String]) -> String {
    if unguarded.is_empty() {
        return String::new();
    }
    format!(
        "WARNING: only this device and the admins above it could revoke {}: {}.\nSo that a standby admin can too, \
         have them join with `meetsync invite --guardian STANDBY`. Once they are enrolled, `meetsync revoke-all \
         --for-later` makes papers instead.",
        count(unguarded.len(), "key"),
        some(unguarded)
    )
}

/// The new requests whose guardians cannot revoke them without their sponsor.
fn unguarded(plan: &Plan, sponsor: Key) -> Vec<String> {
    let is_unguarded = |entry: &&PlannedEnrollment| {
        let guardians = &entry.consent.guardians;
        guardians.keys.iter().filter(|key| **key != sponsor).count() < guardians.quorum.max(1).into()
    };
    plan.new.iter().filter(is_unguarded).map(|entry| entry.row.request.clone()).collect()
}

/// The rosters are signed first. Listing a key that is not enrolled yet grants nothing, so an interrupted run
/// is finished simply by enrolling the keys that are still unknown.
fn sign(context: &Context, plan: &Plan, even_if_stale: bool) -> Result<()> {
    let (mut client, progress) = (context.client()?, ProgressDisplay::start("Signing the rosters"));
    for (done, NextRoster { team, basis, members, .. }) in plan.rosters.iter().enumerate() {
        progress.set(done as u64, plan.rosters.len() as u64);
        let (team, basis, members) = (team.clone(), Some(*basis), members.clone());
        let request = RosterRequest {
            team,
            basis,
            version: None,
            members,
            confirmed: Vec::new(),
            even_if_not_in_force: false,
            even_if_stale,
        };
        rosters::signed(context, &request)?;
    }
    drop(progress);

    let progress = ProgressDisplay::start("Enrolling");
    for (done, entries) in plan.new.chunks(ENROLLMENTS_PER_COMMIT).enumerate() {
        progress.set((done * ENROLLMENTS_PER_COMMIT) as u64, plan.new.len() as u64);
        let request =
            |PlannedEnrollment { row, consent, label, ticket, .. }: &PlannedEnrollment| EnrollRequest {
                consent: consent.clone(),
                request: Some(ticket.clone()),
                role: row.role,
                scope: row.scope.clone(),
                label: label.clone(),
                allowance_mb: 0,
                even_if_stale,
                listed_in: row.team.clone(),
                even_if_known: false,
                even_if_revoked: false,
            };
        let signed = client.enroll_all(entries.iter().map(request).collect());
        signed.map_err(|error| describe::offer_override(context, error))?;
    }
    Ok(())
}

fn write_welcomes(context: &Context, plan: &Plan, folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).at(folder)?;
    let (mut client, progress) = (context.client()?, ProgressDisplay::start("Writing the welcomes"));
    for (done, entry) in plan.new.iter().chain(&plan.done).enumerate() {
        progress.set(done as u64, (plan.new.len() + plan.done.len()) as u64);
        // The name is that of a file in the folder of requests, so it leads nowhere else.
        let path = folder.join(format!("{}.welcome", entry.row.request));
        let welcome = client.welcome(entry.consent.key)? + "\n";
        // Others have written to this stick, so a link of that name is replaced, and never followed. If it cannot be
        // removed, making the file fails.
        let _ = fs::remove_file(&path);
        let mut file = fs::File::create_new(&path).at(&path)?;
        file.write_all(welcome.as_bytes()).and_then(|()| file.sync_all()).at(&path)?;
    }
    for names in [folder, &folder.join("..")] {
        // Not every file system for sticks can sync a folder.
        fs::File::open(names).and_then(|names| names.sync_all()).ok();
    }
    drop(progress);
    let welcomes = count(plan.new.len() + plan.done.len(), "welcome");
    context.output.advise(&format!("Wrote {welcomes} to {}.", folder.display()));
    Ok(())
}

/// All that is signed for one row. A label comes last, so that it cannot displace the rest.
fn terms(PlannedEnrollment { row, file, consent, label, .. }: &PlannedEnrollment) -> String {
    let position = describe::asked_position(row.role, row.scope.as_ref());
    let mut line =
        format!("  row {}, {}: {:.16} as {position}", row.number, file.escape_debug(), consent.key);
    line.extend(row.team.iter().map(|team| format!(", on the roster of {team}")));
    let Guardians { keys, quorum } = &consent.guardians;
    if !keys.is_empty() {
        line += &format!(
            ", revocable by any {quorum} of {}",
            keys.iter().map(|key| format!("{key:.16}")).join(" ")
        );
    }
    if let Some(label) = label {
        let origin = if row.label.is_none() { " at its OWN REQUEST" } else { "" };
        line += &format!(", labelled{origin} {}", describe::label(label));
    }
    line
}

/// The totals come last, beside the question.
fn account_of(plan: &Plan, verb: &str) -> String {
    let (mut lines, new_teams) = (plan.new.iter().map(terms).collect_vec(), new_teams(plan));
    let admins = plan.new.iter().filter(|entry| entry.row.role == Role::Admin).count();
    lines.push(match plan.new.len() {
        0 => "There is nothing new to sign.".into(),
        all => format!(
            "{verb}: the enrollments of {} and {}, and {}.",
            count(admins, "admin"),
            count(all - admins, "device"),
            count(plan.rosters.len(), "roster")
        ),
    });
    if !new_teams.is_empty() {
        lines.push(format!("New teams: {}.", some(&new_teams)));
    }
    if !plan.done.is_empty() {
        lines.push(format!("Enrolled already: {}.", count(plan.done.len(), "key")));
    }
    if !plan.unlisted.is_empty() {
        lines.push(format!("Not in the sheet, and so not enrolled: {}.", some(&plan.unlisted)));
    }
    if !plan.left_out.is_empty() {
        lines.push(format!("Left out: {}.", count(plan.left_out.len(), "row")));
    }
    // By reason, so that hundreds which have not come yet do not hide one with the wrong key.
    for (why, rows) in plan
        .left_out
        .iter()
        .into_group_map_by(|one| &one.why)
        .into_iter()
        .sorted_by_key(|(_, rows)| rows[0].row)
    {
        let rows =
            rows.iter().map(|LeftOut { row, request, .. }| format!("{request} (row {row})")).collect_vec();
        lines.push(format!("  {}: {}", some(&rows), why.replace(char::is_control, "?")));
    }
    lines.join("\n")
}

fn count(number: usize, noun: &str) -> String {
    describe::count(number as u64, noun)
}

/// The first few. A file's name can hold anything, so they are escaped.
fn some(names: &[String]) -> String {
    let first = names.iter().take(MAX_SHOWN).map(|name| name.escape_debug()).join(", ");
    match names.len().saturating_sub(MAX_SHOWN) {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}
