//! The arguments of the commands for a whole fleet. The comments here are the help text.

use clap::{Args, ValueEnum};
use meetsync::fact::Scope;

#[derive(Args)]
pub struct List {
    pub what: Listed,
    /// Only what lies in this scope, such as north
    #[arg(long)]
    pub scope: Option<Scope>,
    /// Only the keys with this in their labels, and the look-alikes of those; or the teams with it in their names
    #[arg(long, value_name = "TEXT")]
    pub search: Option<String>,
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
