//! Matching a sheet's rows with a folder's requests and with the store, before anything is signed.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use itertools::Itertools;
use meetsync::Standing;
use meetsync::fact::{Basis, Consent, Key, Label, NetworkId, Roster, Scope};
use meetsync::ticket::{Ticket, WholeRequest};
use meetsync_cli::api::{KeySummary, TeamView};
use meetsync_cli::folder::AtPath;
use serde::Serialize;
use unicode_normalization::UnicodeNormalization;

use super::reader;
use super::sheet::SheetRow;
use crate::commands::{Context, describe, enrolling};
use crate::failure::{Failure, Result};
use crate::input;
use crate::output::ProgressDisplay;

/// What may follow a row's `request` in a file's name. Any other ending is a part of the name, as in `ana.perez`.
const EXTENSIONS: [&str; 5] = ["txt", "png", "jpg", "jpeg", "request"];

#[derive(Default)]
pub struct Plan {
    pub new: Vec<PlannedEnrollment>,
    /// Enrolled by an earlier run.
    pub done: Vec<PlannedEnrollment>,
    pub left_out: Vec<LeftOut>,
    /// The files that no row names. They are never enrolled.
    pub unlisted: Vec<String>,
    pub rosters: Vec<NextRoster>,
}

#[derive(Clone)]
pub struct PlannedEnrollment {
    pub row: SheetRow,
    /// The name of the request's file.
    pub file: String,
    pub consent: Consent,
    /// The row's, or else the one in the request.
    pub label: Option<Label>,
    /// The request, as a ticket.
    pub ticket: String,
}

#[derive(Clone, Serialize)]
pub struct LeftOut {
    pub row: usize,
    pub request: String,
    pub why: String,
}

pub struct NextRoster {
    pub team: Scope,
    pub is_new: bool,
    /// The roster when the plan was made, and the members to follow it.
    pub basis: Basis,
    pub members: Vec<Key>,
}

impl Plan {
    /// Reads the files, and takes every sound request for a new one.
    pub fn read(context: &Context, folder: &Path, rows: Vec<SheetRow>) -> Result<Self> {
        let status = context.client()?.status()?.device;
        check_reach(context, status.key, &rows)?;
        let mut plan = Self::default();
        plan.new = plan.read_requests(folder, rows, status.network, status.key)?;
        Ok(plan)
    }

    /// What is left of a plan that was [read](Self::read), given the facts that are held now.
    pub fn review(&self, context: &Context) -> Result<Self> {
        let (status, entries) = (context.client()?.status()?.device, self.new.clone());
        let mut plan =
            Self { left_out: self.left_out.clone(), unlisted: self.unlisted.clone(), ..Self::default() };
        let keys = entries.iter().map(|entry| entry.consent.key).collect_vec();
        let known = context.client()?.summaries(&keys)?;
        let reviews = context
            .client()?
            .review_requests(&entries.iter().map(|entry| entry.ticket.clone()).collect_vec())?;
        let teams = teams_of(context, &entries)?;
        let taken_off = dropped_from_their_teams(context, &entries)?;
        for ((entry, known), review) in entries.into_iter().zip(known).zip(reviews) {
            if review.old.is_some() || (review.revoked.is_some() && known.standing == Standing::Unknown) {
                let why =
                    "it is from a device that had another key; do that in person, with `meetsync enroll`";
                plan.leave_out(&entry.row, why.into());
            } else if known.standing == Standing::Unknown && !review.is_new(entry.row.team.as_ref()) {
                plan.leave_out(&entry.row, format!("its key {}", describe::NOT_NEW));
            } else if let Some(guardian) = review.fallen_guardian {
                let why = format!(
                    "its guardian {guardian:.16} is revoked, cut off or replaced; have it join again without that one"
                );
                plan.leave_out(&entry.row, why);
            } else if known.standing == Standing::Unknown {
                // It was listed before its enrollment, by an admin or by a run that was cut short.
                match entry.row.team.as_ref().filter(|_| taken_off.contains(&known.key)) {
                    Some(team) => plan.leave_out(
                        &entry.row,
                        format!("it was listed in {team}, and is no longer; if it should be, use `meetsync roster add`, and run this again"),
                    ),
                    None => plan.new.push(entry),
                }
            } else if let Some(why) = differs(&entry, &known, status.key, &teams) {
                plan.leave_out(&entry.row, why);
            } else {
                plan.done.push(entry);
            }
        }
        plan.rosters = next_rosters(&plan.new, &teams)?;
        plan.left_out.sort_by_key(|left_out| left_out.row);
        Ok(plan)
    }

    fn read_requests(
        &mut self,
        folder: &Path,
        rows: Vec<SheetRow>,
        network: NetworkId,
        own: Key,
    ) -> Result<Vec<PlannedEnrollment>> {
        let files: Vec<PathBuf> = fs::read_dir(folder)
            .and_then(|files| files.map_ok(|file| file.path()).try_collect())
            .at(folder)?;
        // A Mac writes the accents in a file's name otherwise than a spreadsheet does.
        let names = |path: &PathBuf| {
            let has_extension = path
                .extension()
                .is_some_and(|end| EXTENSIONS.iter().any(|known| end.eq_ignore_ascii_case(known)));
            [path.file_name(), path.file_stem().filter(|_| has_extension)]
                .map(|name| Some(name?.to_str()?.nfc().collect::<String>()))
        };
        let by_name = files
            .iter()
            .flat_map(|path| names(path).into_iter().flatten().dedup().map(move |name| (name, path)));
        let (by_name, mut unlisted) = (by_name.into_group_map(), BTreeSet::from_iter(&files));

        let (progress, total, mut entries) =
            (ProgressDisplay::start("Reading the requests"), rows.len(), Vec::new());
        for (done, row) in rows.into_iter().enumerate() {
            progress.set(done as u64, total as u64);
            let paths = by_name.get(&row.request.nfc().collect::<String>()).map_or(&[][..], Vec::as_slice);
            paths.iter().for_each(|path| _ = unlisted.remove(path));
            let read = match paths {
                [] => Err(Failure::usage("its request has not come yet")),
                [path] => read_request(path, &row, network, own).map(|whole| (name_of(path), whole)),
                _ => Err(Failure::usage("several files have that name")),
            };
            match read {
                Ok((file, whole)) => {
                    entries.push(PlannedEnrollment {
                        file,
                        consent: whole.request.consent.clone(),
                        label: row.label.clone().or(whole.label.clone()),
                        ticket: whole.to_text(),
                        row,
                    });
                }
                Err(why) => self.leave_out(&row, why.to_string()),
            }
        }
        self.unlisted = unlisted.into_iter().map(|path| name_of(path)).collect();

        // Which of them is the copy cannot be told.
        let uses = entries.iter().map(|entry| entry.consent.key).counts();
        let (single, repeated): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| uses[&entry.consent.key] == 1);
        for entry in repeated {
            self.leave_out(
                &entry.row,
                "another row's request has the same key, as when a device is cloned".into(),
            );
        }
        Ok(single)
    }

    fn leave_out(&mut self, row: &SheetRow, why: String) {
        self.left_out.push(LeftOut { row: row.number, request: row.request.clone(), why });
    }
}

fn name_of(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().into()
}

fn read_request(path: &Path, row: &SheetRow, network: NetworkId, own: Key) -> Result<WholeRequest> {
    let labelled = WholeRequest::read(&input::text_in(File::open(path).at(path)?, path)?)?;
    let request = &labelled.request;
    request.check(network, own)?;
    if !request.consent.is_to(network, own) {
        Err(Failure::usage("its consent is forged"))
    } else if !request.consent.key.to_string().starts_with(&row.digits) {
        Err(Failure::Usage(format!("its key {:.16} is NOT the one in the sheet", request.consent.key)))
    } else {
        Ok(labelled)
    }
}

/// Every scope and team must lie within this admin's own.
fn check_reach(context: &Context, own: Key, rows: &[SheetRow]) -> Result<()> {
    let scopes = enrolling::admin_scopes(context, own)?;
    let mistake = |row: &SheetRow| {
        let outside =
            row.scope.iter().chain(&row.team).find(|path| !scopes.iter().any(|own| own.holds(path)))?;
        Some((row.number, format!("this device is no admin of {outside}")))
    };
    reader::refuse(&rows.iter().filter_map(mistake).collect_vec())
}

fn teams_of(context: &Context, entries: &[PlannedEnrollment]) -> Result<HashMap<Scope, TeamView>> {
    let mut client = context.client()?;
    let teams = entries.iter().filter_map(|entry| entry.row.team.as_ref()).unique();
    teams.map(|team| Ok((team.clone(), client.team(team)?))).collect()
}

fn dropped_from_their_teams(context: &Context, entries: &[PlannedEnrollment]) -> Result<BTreeSet<Key>> {
    let (mut client, mut dropped) = (context.client()?, BTreeSet::new());
    let joining = entries.iter().filter_map(|entry| Some((entry.row.team.as_ref()?, entry.consent.key)));
    for (team, keys) in joining.into_group_map() {
        dropped.extend(client.dropped_from(team, &keys)?);
    }
    Ok(dropped)
}

/// How a key that is known already differs from its row. A batch never changes such a key, so running it again
/// cannot undo what an admin has done since.
fn differs(
    entry: &PlannedEnrollment,
    known: &KeySummary,
    own: Key,
    teams: &HashMap<Scope, TeamView>,
) -> Option<String> {
    let PlannedEnrollment { row, label, .. } = entry;
    let lists_it =
        |team: &&Scope| teams[*team].roster.as_ref().is_some_and(|roster| roster.lists(&known.key));
    if known.standing != Standing::Trusted {
        Some(format!("its key is {}", describe::standing(known.standing)))
    } else if known.sponsor != Some(own) {
        Some("another sponsor has enrolled its key".into())
    } else if (known.role, &known.label) != (Some(row.role), label)
        || (row.scope.is_some() && row.scope != known.scope)
    {
        Some("it is enrolled already, with another role, scope or label".into())
    } else {
        let team = row.team.as_ref().filter(|team| !lists_it(team))?;
        Some(format!("it is enrolled, but not in {team}; if it should be, use `meetsync roster add`"))
    }
}

fn next_rosters(new: &[PlannedEnrollment], teams: &HashMap<Scope, TeamView>) -> Result<Vec<NextRoster>> {
    let joining = new.iter().filter_map(|entry| Some((entry.row.team.as_ref()?, entry))).into_group_map();
    let (mut rosters, mut mistakes) = (Vec::new(), Vec::new());
    for (team, entries) in BTreeMap::from_iter(joining) {
        let TeamView { roster, conflicts, basis, .. } = &teams[team];
        let (follows, listed) =
            (roster.as_ref().map(|roster| roster.version), roster.iter().flat_map(|roster| &roster.members));
        let members = listed
            .copied()
            .chain(entries.iter().map(|entry| entry.consent.key))
            .sorted()
            .dedup()
            .collect_vec();
        let mut mistake = |why: String| mistakes.push((entries[0].row.number, why));
        if conflicts.iter().any(|conflict| Some(conflict.version) > follows) {
            mistake(format!("the roster of {team} is in conflict; settle that with `meetsync roster sign`"));
        } else if members.len() > Roster::MAX_MEMBERS {
            mistake(format!("{team} would have more than {} members", Roster::MAX_MEMBERS));
        } else if roster.as_ref().is_none_or(|roster| roster.members != members) {
            rosters.push(NextRoster { team: team.clone(), is_new: roster.is_none(), basis: *basis, members });
        }
    }
    reader::refuse(&mistakes).map(|()| rosters)
}
