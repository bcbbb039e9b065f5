//! Counts the honest questions that are refused, in a fleet of phones that are killed by day and rebooted by night.
//!
//! The devices are the library's, on disks in memory and a virtual radio, so days take minutes.

mod fleet;
mod phone;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use itertools::Itertools;
use strum::VariantArray;

use super::table::{Table, Target};
use crate::schedule::{Camps, read_trace};
use crate::world::DAY_S;
use fleet::{Fleet, Occasion, Tally};
use phone::System;

/// In percent, on Android.
const MOST_REFUSED: f64 = 0.5;

#[derive(clap::Args)]
pub struct Args {
    /// Recorded contacts, as lines of `start_s,a,b,seconds` that begin in a morning [default: the model of camps]
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// No recorded contact is taken to last longer
    #[arg(long, value_name = "SECONDS", default_value_t = 3)]
    longest: u16,
    /// For the model of camps
    #[arg(long, default_value_t = 160, value_parser = clap::value_parser!(u32).range(2..=MOST_DEVICES as i64))]
    devices: u32,
    /// Later contacts are left out
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=365))]
    days: u16,
    /// How often each app is killed in a day
    #[arg(long, default_value_t = 12)]
    kills: u16,
    /// What the rest of the network signs in a day. Each fact reaches one device from outside
    #[arg(long, default_value_t = 1000)]
    facts_per_day: u32,
    /// The systems to compare
    #[arg(long, value_enum, value_delimiter = ',', default_value = "plain,ios,android")]
    systems: Vec<System>,
}

/// Each holds every fact in memory.
const MOST_DEVICES: u32 = 2000;

pub fn run(seed: u64, args: &Args) -> Result<Vec<Table>> {
    let end_s = f64::from(args.days) * DAY_S;
    let mut contacts = match &args.trace {
        Some(path) => read_trace(path, args.longest.into(), seed)?,
        None => Camps::new(args.devices, seed).contacts(0.0..end_s, 1.0),
    };
    contacts.retain(|contact| contact.at_s < end_s);
    let last = contacts.iter().flat_map(|contact| contact.sides).max().unwrap_or(0);
    ensure!((1..MOST_DEVICES).contains(&last), "the contacts must be among 2 to {MOST_DEVICES} people");
    let play = |system: &System| Fleet::new(*system, last as usize + 1, seed)?.play(&contacts, args);
    let tallies = crate::in_parallel(&args.systems, play)?;
    Ok(Occasion::VARIANTS.iter().map(|occasion| table(*occasion, &args.systems, &tallies)).collect())
}

fn table(occasion: Occasion, systems: &[System], tallies: &[Tally]) -> Table {
    let names = systems.iter().map(System::to_string);
    let mut table = Table::new(occasion.to_string(), [String::new()].into_iter().chain(names));
    let count = |tally: &Tally, counts: &dyn Fn(&Option<String>) -> bool| {
        tally.iter().filter(|((its, why), _)| *its == occasion && counts(why)).map(|(_, n)| *n).sum::<u32>()
            as f64
    };
    let shares = |counts: &dyn Fn(&Option<String>) -> bool| {
        tallies.iter().map(|tally| 100.0 * count(tally, counts) / count(tally, &|_| true)).collect_vec()
    };
    table.row("questions", &tallies.iter().map(|tally| count(tally, &|_| true)).collect_vec(), Target::None);
    let refused = shares(&Option::is_some);
    let target = match systems.iter().position(|system| *system == System::Android) {
        Some(at) if occasion != Occasion::AnyTime => Target::at_most(MOST_REFUSED, &refused[at..=at]),
        _ => Target::None,
    };
    table.row("refused, %", &refused, target);
    let reasons = tallies.iter().flat_map(Tally::keys).filter(|(its, _)| *its == occasion);
    for reason in reasons.filter_map(|(_, why)| why.as_ref()).sorted().dedup() {
        table.row(format!("as `{reason}`"), &shares(&|why| why.as_ref() == Some(reason)), Target::None);
    }
    table
}
