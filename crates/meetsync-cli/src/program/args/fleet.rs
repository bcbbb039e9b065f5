//! The arguments of the commands for a whole fleet. The comments here are the help text.

use std::path::PathBuf;

use clap::{Args, Subcommand, ValueEnum, ValueHint};
use meetsync::fact::{Basis, Scope};

use super::{Carry, KeyName};

#[derive(Args)]
pub struct ListArgs {
    pub what: Listed,
    /// Only what lies in this scope, such as north
    #[arg(long)]
    pub scope: Option<Scope>,
    /// Only the keys with this in their labels, and the look-alikes of those; or the teams with it in their names
    #[arg(long, value_name = "TEXT")]
    pub search: Option<String>,
    /// Print a page of at most so many rows
    #[arg(long, value_name = "ROWS")]
    pub limit: Option<usize>,
    /// Go on where the page before said
    #[arg(long, value_name = "NEXT")]
    pub from: Option<String>,
    /// Print CSV for a spreadsheet, with whole keys, instead of a table
    #[arg(long)]
    pub csv: bool,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Listed {
    /// Roots, admins and devices, trusted or not
    Devices,
    /// Each with the roster in force
    Teams,
    /// Of roots, admins and devices, the latest first
    Revocations,
}

#[derive(Args)]
pub struct Batch {
    /// A folder of files or images, each with what one device's `meetsync join` printed
    pub requests: PathBuf,
    /// A CSV file with the column `request`, which names a file there, and any of `label`, `team`, `role`, `scope`
    /// and `key`
    pub sheet: PathBuf,
    /// Check everything and say what would be signed, but sign nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Some of the teams have no roster yet, and their names are not slips
    // Off by default, so that a slip in a team's name makes no new team. Use it for a team's first roster. There is
    // no gain to measure, and it has no journal entry.
    #[arg(long)]
    pub new_teams: bool,
    /// Also write each device's welcome into this folder, for those that cannot meet this one
    #[arg(long, value_name = "FOLDER")]
    pub welcomes: Option<PathBuf>,
    /// Sign although this device may have missed a revocation or a newer roster
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[arg(long)]
    pub even_if_stale: bool,
    /// Do not ask first
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/admin-tools.md.
    #[arg(long, short)]
    pub yes: bool,
}

#[derive(Args)]
pub struct RevokeAll {
    /// A CSV file whose column `key` has 16 or more digits of each key, as from `meetsync list devices --csv`
    pub sheet: PathBuf,
    /// Check everything and say what would be revoked, but sign nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Revoke nothing yet: write a paper for each device into this folder, to be given to `meetsync import`
    // Off by default, since it revokes nothing yet, and whoever finds a paper can use it. It lets someone who is no
    // guardian revoke a device (gain not measured): use it ahead of time. See journal/decisions/bad-day-jobs.md.
    #[arg(long, value_name = "FOLDER", value_parser = super::new_path())]
    pub for_later: Option<PathBuf>,
    /// Do not ask first
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/admin-tools.md.
    #[arg(long, short)]
    pub yes: bool,
}

#[derive(Args)]
pub struct History {
    pub team: Scope,
    /// Print a page of at most so many versions
    #[arg(long, value_name = "VERSIONS")]
    pub limit: Option<usize>,
    /// Start with this version, and go down
    #[arg(long, value_name = "VERSION")]
    pub from: Option<u64>,
    /// Print CSV for a spreadsheet, with whole keys and a row for each change
    #[arg(long)]
    pub csv: bool,
}

#[derive(Subcommand)]
pub enum Handover {
    /// Step 1, on each device directly below the leaver: consent to the successor who made this invitation
    Consent(HandoverConsent),
    /// Step 2, on the successor's device: take over the keys that have consented, and the leaver's rosters
    Accept(HandoverAccept),
    /// Step 3, on any device: who has yet to act, and does revoking the leaver cost nothing yet?
    Status { leaver: KeyName },
    /// If the leaver was revoked before this device had followed: sign again what that has cut off
    Recover(HandoverRecover),
}

#[derive(Subcommand)]
pub enum Deputy {
    /// Step 1, on each device directly below the coordinator: consent to the deputy who made this invitation
    Consent(HandoverConsent),
    /// Step 2, on the deputy's device: stand in for the keys that have consented, and copy the coordinator's rosters
    Accept(HandoverAccept),
    /// Step 3, on any device: would all that lies below the coordinator outlast her theft?
    Status { coordinator: KeyName },
}

#[derive(Args)]
pub struct HandoverConsent {
    #[arg(value_hint = ValueHint::FilePath)]
    pub invitation: String,
    /// The sponsor who leaves or gets a deputy, if this device has several
    #[arg(long, value_name = "KEY")]
    pub from: Option<KeyName>,
    /// Consent although this device may have missed the successor's revocation
    // Off by default, since the device may have missed a revocation. It signs without a meeting (gain not measured):
    // use it as a founder, or when no peer can be reached. See journal/decisions/agreement.md.
    #[arg(long)]
    pub even_if_stale: bool,
    /// Do not ask first
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/admin-tools.md.
    #[arg(long, short)]
    pub yes: bool,
    #[command(flatten)]
    pub carry: Carry,
}

#[derive(Args)]
pub struct HandoverAccept {
    #[arg(value_name = "ADMIN")]
    pub leaver: KeyName,
    #[command(flatten)]
    pub plan: Plan,
}

#[derive(Args)]
pub struct HandoverRecover {
    /// Decide that a member whom the plan calls disputed belongs in that team
    #[arg(long, value_name = "TEAM=KEY", value_parser = member_of_team)]
    pub keep: Vec<(Scope, KeyName)>,
    /// Decide that such a member does not
    #[arg(long, value_name = "TEAM=KEY", value_parser = member_of_team)]
    pub drop: Vec<(Scope, KeyName)>,
    #[command(flatten)]
    pub plan: Plan,
}

fn member_of_team(text: &str) -> Result<(Scope, KeyName), String> {
    let (team, key) = text.split_once('=').ok_or("give the team and the key, as TEAM=KEY")?;
    let Ok(key) = key.parse();
    Ok((team.parse::<Scope>().map_err(|error| error.to_string())?, key))
}

#[derive(Args)]
pub struct Plan {
    /// Leave this key out
    #[arg(long, value_name = "KEY")]
    pub except: Vec<KeyName>,
    /// Say what would be signed, but sign nothing
    #[arg(long)]
    pub dry_run: bool,
    /// Sign without asking, if the plan is still the one that --dry-run showed with this code
    #[arg(long, value_name = "CODE", conflicts_with = "dry_run")]
    pub seen: Option<Basis>,
    /// Do not ask first. It refuses a plan with a key or a roster, which only a person can judge
    // Off by default, so that a person sees what cannot be undone. It saves the question (not measured): use it in a
    // script whose input has been checked. See journal/decisions/admin-tools.md.
    #[arg(long, short)]
    pub yes: bool,
}
