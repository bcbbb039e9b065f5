//! Revoking the keys in a spreadsheet, now or on paper for later.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync::{BatchObstacle, BatchPlan, LeftOutKey};
use meetsync_admin::KeyPaper;
use meetsync_cli::Client;
use meetsync_cli::folder::AtPath;
use serde_json::json;

use super::count;
use super::reader::{self, Sheet, UnreadCell};
use crate::args::RevokeAll;
use crate::commands::questions::{self, AskAnew, Question};
use crate::commands::{Context, KeyNames, listing, revoking};
use crate::failure::{Exit, Failure, Result};
use crate::output::{self, ProgressDisplay};

/// Too many for a thief to make a key that begins like another.
const MIN_DIGITS: usize = 16;
/// Each paper is synced, and syncs that wait together share one flush of the disk.
const PAPER_WRITERS: usize = 32;

pub fn revoke_all(context: &Context, args: &RevokeAll) -> Result<Exit> {
    let (mut client, mut row_of) = (context.client()?, HashMap::new());
    // A thief can copy a label, so no other column is read.
    let sheet = reader::read(&args.sheet, &["key"], |number, cells| {
        let key = match key_in(&mut client, cells.get("key").copied().unwrap_or_default())? {
            Ok(key) => key,
            Err(why) => return Ok(Err(why)),
        };
        Ok(row_of
            .insert(key, number)
            .map_or(Ok(key), |earlier| Err(format!("row {earlier} names the same key"))))
    })?;
    reader::refuse(&unread_keys(&mut client, &sheet)?)?;
    if sheet.rows.is_empty() {
        return Err(Failure::usage(
            "nothing was signed, since the sheet has no row below the columns' names",
        ));
    }
    sheet.unread.tell(context.output);

    let names = context.names();
    let (would, to_do, done, question) = match args.for_later {
        None => ("Would revoke", "To revoke", "Revoked", "Revoke them? It cannot be undone."),
        Some(_) => (
            "Would put on paper",
            "To put on paper",
            "Put on paper",
            "Make papers with which anyone can revoke them? They cannot be withdrawn.",
        ),
    };
    let mut latest = None;
    let mut held = questions::agree(context, args.yes || args.dry_run, AskAnew::Once, || {
        let held = client.plan_revocations(sheet.rows.clone())?;
        latest = Some(held.clone());
        let plan = &held.shown;
        let unknown = plan.left_out.iter().filter(|one| one.why == BatchObstacle::Unknown);
        reader::refuse(
            &unknown.filter_map(|one| Some((*row_of.get(&one.key)?, one.why.to_string()))).collect_vec(),
        )?;
        let left_out = plan.left_out.iter().map(|one| &one.key);
        names.look_up(
            &plan.to_revoke.iter().chain(left_out).chain(&plan.later_keys.keys).copied().collect_vec(),
        );
        if plan.to_revoke.is_empty() {
            return Ok(Question::needless(held));
        }
        // The result says anew what it has to of other keys.
        let gist = format!("{:?}", plan.to_revoke);
        let text = format!("{}\n{question}", account(&names, plan, &row_of, to_do));
        Ok(Question { gist, ..Question::new(held, text) })
    })?;
    // After a second change nobody is asked again. The result tells of it, but no key is revoked that was not shown.
    let agreed: BTreeSet<_> = held.shown.to_revoke.iter().copied().collect();
    match latest {
        Some(now) if now.shown.to_revoke.iter().all(|key| agreed.contains(key)) => held = now,
        Some(now) => held.shown.later_keys = now.shown.later_keys,
        None => {}
    }
    let plan = &held.shown;
    let signs = !args.dry_run && !plan.to_revoke.is_empty();
    if signs {
        let _progress = ProgressDisplay::start("Signing the revocations");
        match &args.for_later {
            Some(folder) => write_papers(&mut client, plan, &row_of, folder)?,
            None => drop(client.revoke_all(plan.to_revoke.clone()).inspect_err(|_| {
                context
                    .output
                    .advise("Some keys may be revoked, and others not. Running this again revokes the rest.");
            })?),
        }
    }
    let value = json!({
        "dry_run": args.dry_run, "revoked": signs && args.for_later.is_none(), "plan": held,
        "unread_rows": sheet.unread.title_rows, "unread_columns": sheet.unread.columns,
    });
    context
        .output
        .result(&value, &account(&names, plan, &row_of, if args.dry_run { would } else { done }))?;
    if signs {
        context.output.advise(&match &args.for_later {
            Some(folder) => format!(
                "Nothing is revoked, and nothing was stored. Whoever gives a file in {} to `meetsync import` revokes \
                 that device.\nLock them up away from those devices, and delete every other copy.",
                folder.display()
            ),
            None => "They are in force here. Other devices learn of them as they meet: meet as many as you can.\n\
                     For those out of range, `meetsync export --urgent FILE` makes a file. A text or a QR code holds only a few."
                .into(),
        });
    }
    Ok(Exit::of(plan.left_out.is_empty()))
}

/// A mistake for each key that the sheet has outside the column `key`, and that would so stay unrevoked.
fn unread_keys(client: &mut Client, sheet: &Sheet<Key>) -> Result<Vec<(usize, String)>> {
    let read: BTreeSet<_> = sheet.rows.iter().map(Key::to_string).collect();
    let is_read =
        |digits: &String| read.range(digits.clone()..).next().is_some_and(|key| key.starts_with(digits));
    let mut mistakes = Vec::new();
    for UnreadCell { row, column, text, has_line_break } in &sheet.unread.cells {
        // These name sponsors, and a thief can choose a label or a team's name that has a key in it.
        let may_hold_keys = column.as_deref().is_some_and(listing::is_a_column);
        if may_hold_keys && !has_line_break {
            continue;
        }
        let runs = text.split(|c: char| !c.is_ascii_hexdigit()).filter(|run| run.len() >= MIN_DIGITS);
        for digits in runs.map(str::to_ascii_lowercase).filter(|digits| !is_read(digits)) {
            let place = match column {
                None => "above the rows that are read".into(),
                // A serial number can look the same.
                Some(_) if digits.len() < 64 && client.keys(&digits)?.is_empty() => continue,
                Some(column) => format!("in {column:?}, which is not read"),
            };
            let cure = match may_hold_keys {
                true => "take the line break or the stray quotes out of that row",
                false => "give it a row of its own in the column `key`, or delete it",
            };
            mistakes.push((*row, format!("the key {digits:.16} is {place}; {cure}")));
        }
    }
    Ok(mistakes)
}

/// The key that a cell means, or the mistake in it.
fn key_in(client: &mut Client, cell: &str) -> Result<Result<Key, String>> {
    const AS_TEXT: &str =
        "a spreadsheet has turned the key into a number; copy it again, into a column of text";
    let digits = cell.to_ascii_lowercase();
    if let Ok(key) = digits.parse() {
        return Ok(Ok(key));
    }
    let is_number = digits.replace(',', ".").parse::<f64>().is_ok();
    let is_hex = digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    if !is_hex || !(MIN_DIGITS..64).contains(&digits.len()) {
        return Ok(Err(match digits.is_empty() {
            true => "it names no key".into(),
            false if is_number && !is_hex => AS_TEXT.into(),
            false => format!(
                "the key must be {MIN_DIGITS} to 64 hex digits; `meetsync list devices --csv` gives all 64"
            ),
        }));
    }
    Ok(match client.keys(&digits)?[..] {
        [key] => Ok(key),
        [] if is_number => Err(format!("no key that is known here begins with {digits}. Perhaps {AS_TEXT}")),
        [] => Err(format!("no key that is known here begins with {digits}")),
        _ => Err(format!("several keys begin with {digits}; give more digits")),
    })
}

/// A file is named by its key, so a second run replaces it with one that is as good.
fn write_papers(
    client: &mut Client,
    plan: &BatchPlan,
    row_of: &HashMap<Key, usize>,
    folder: &Path,
) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder).at(folder)?;
    // An earlier key is on its device's paper, unless that device is revoked already and so gets none.
    let has_paper: HashSet<_> = plan.to_revoke.iter().filter(|key| row_of.contains_key(key)).collect();
    let covered: HashSet<_> =
        plan.earlier_keys.iter().filter(|old| has_paper.contains(&old.of)).map(|old| old.key).collect();
    let keys = plan.to_revoke.iter().filter(|key| has_paper.contains(key) || !covered.contains(key));
    let papers = client.papers(keys.copied().collect())?;
    std::thread::scope(|scope| {
        let parts = papers.chunks(papers.len().div_ceil(PAPER_WRITERS).max(1));
        let write = |part: &[KeyPaper]| part.iter().try_for_each(|one| write_paper(folder, one));
        let start = |part| (part, std::thread::Builder::new().spawn_scoped(scope, move || write(part)));
        parts.map(start).collect_vec().into_iter().try_for_each(|(part, writer)| match writer {
            Ok(writer) => writer.join().expect("writing a file does not panic"),
            Err(_) => write(part),
        })
    })?;
    Ok(fs::File::open(folder).and_then(|folder| folder.sync_all()).at(folder)?)
}

fn write_paper(folder: &Path, KeyPaper { key, paper, .. }: &KeyPaper) -> Result<()> {
    let (path, unfinished) = (folder.join(format!("{key}.paper")), folder.join(format!("{key}.unfinished")));
    let _ = fs::remove_file(&unfinished);
    output::write_new(&unfinished, format!("{paper}\n").as_bytes())?;
    Ok(fs::rename(&unfinished, &path).at(&path)?)
}

/// Every key is named, since a spreadsheet also saves the rows that a filter hides. The totals come last, beside the question.
fn account(names: &KeyNames, plan: &BatchPlan, row_of: &HashMap<Key, usize>, verb: &str) -> String {
    let named = |key: &Key| match row_of.get(key) {
        Some(row) => format!("row {row}: {}", names.label(key)),
        None => format!("an EARLIER KEY of one of them: {}", names.label(key)),
    };
    let mut lines = plan.to_revoke.iter().map(|key| format!("  {}", named(key))).collect_vec();
    lines.push(match plan.to_revoke.len() {
        0 => "There is nothing new to revoke.".into(),
        all => format!("{verb}: {}, with any subkeys below.", count(all, "key")),
    });
    if !plan.already_revoked.is_empty() {
        lines.push(format!("Revoked already: {}.", count(plan.already_revoked.len(), "key")));
    }
    if !plan.left_out.is_empty() {
        lines.push(format!("Left out, and NOT REVOKED: {}.", count(plan.left_out.len(), "key")));
        lines.extend(plan.left_out.iter().map(|LeftOutKey { key, why }| format!("  {}: {why}", named(key))));
    }
    let mut notes = revoking::describe_later(names, &plan.later_keys);
    notes.extend((!plan.has_all_earlier_keys).then(|| revoking::may_have("an EARLIER KEY")));
    if !notes.is_empty() {
        lines.push(format!("About one or more of these keys:\n{}", notes.join("\n")));
    }
    lines.join("\n")
}
