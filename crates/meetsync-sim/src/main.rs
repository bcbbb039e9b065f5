use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use clap::Parser;
use indicatif::{ParallelProgressIterator, ProgressBar};
use meetsync_sim::contract::{Limit, OpenBug};
use meetsync_sim::fleet::Damage;
use meetsync_sim::judges::Judges;
use meetsync_sim::recorder::Counts;
use meetsync_sim::search;
use rayon::prelude::*;

/// Runs fleets of devices under faults, and checks every promise. RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    /// Replay this one seed, with a trace.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    seed: Option<u64>,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Spoil a byte or zero a sector in place of two flipped bits in three, so that records are lost.
    // Off by default, so that saved seeds keep their stories. It reaches the loss of records, which one flipped bit
    // no longer causes (gain not measured): use it too when the store changes. See journal/bugs/bug-06-one-flipped-bit.md.
    #[arg(long)]
    wide_damage: bool,
    /// As --wide-damage, with more faults that aim at the write-ahead log, small write-ahead logs, and disks that tell
    /// when a file was made.
    #[arg(long, conflicts_with = "wide_damage")]
    at_home: bool,
    /// Have roots and coordinators sign bulletins, and callers demand them.
    // Off by default, so that saved seeds keep their stories. It reaches the rules on bulletins (gain not measured): use
    // it too when those change. See journal/decisions/bulletins.md.
    #[arg(long, conflicts_with_all = ["wide_damage", "at_home"])]
    bulletins: bool,
    /// As --at-home, on phones: their second disks are never restored, and kills and boots aim at the note at rest.
    #[arg(long, conflicts_with_all = ["wide_damage", "at_home", "bulletins"])]
    resuming: bool,
    /// Add backlogs of rosters, and meetings that carry little but their heads.
    #[arg(long, conflicts_with_all = ["wide_damage", "at_home", "bulletins", "resuming"])]
    behind: bool,
    /// Run another fleet, with new and partial devices, and hold every answer against the whole set.
    #[arg(long, conflicts_with_all = ["wide_damage", "at_home"])]
    partial: bool,
    /// Which judges may fail a seed.
    #[arg(long, value_enum, default_value_t)]
    judge: Judges,
    /// Run no seed after the first that fails.
    #[arg(long)]
    until_failure: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Searches for the floods that do the most harm. Exits with 1 if one breaks a contract.
    Floods(search::command::FloodOptions),
}

fn main() -> ExitCode {
    let options = Options::parse();
    match &options.command {
        None => run_seeds(&options),
        Some(Command::Floods(floods)) => match floods.run() {
            Ok(held) => ExitCode::from(u8::from(!held)),
            Err(error) => {
                eprintln!("error: {error}");
                ExitCode::from(2)
            }
        },
    }
}

fn run_seeds(options: &Options) -> ExitCode {
    let seeds: Vec<u64> = match options.seed {
        Some(seed) => vec![seed],
        None => (options.from..options.from.saturating_add(options.seeds)).collect(),
    };
    let trace = options.seed.is_some();
    let (damage, flag) = match options {
        Options { resuming: true, .. } => (Damage::Resuming, " --resuming"),
        Options { behind: true, .. } => (Damage::Behind, " --behind"),
        Options { partial: true, .. } => (Damage::AsDrawn, " --partial"),
        Options { at_home: true, .. } => (Damage::AtHome, " --at-home"),
        Options { wide_damage: true, .. } => (Damage::Widened, " --wide-damage"),
        Options { bulletins: true, .. } => (Damage::WithBulletins, " --bulletins"),
        _ => (Damage::AsDrawn, ""),
    };
    let progress = if trace { ProgressBar::hidden() } else { ProgressBar::new(seeds.len() as u64) };
    // Seeds are taken in their order, so that the first failure is found first.
    let (next, has_failed) = (AtomicUsize::new(0), AtomicBool::new(false));
    let play = |_| {
        let seed = seeds[next.fetch_add(1, Ordering::Relaxed)];
        (!has_failed.load(Ordering::Relaxed)).then(|| {
            options.judge.appoint();
            let run = match options.partial {
                true => meetsync_sim::run_partial(seed, trace),
                false => meetsync_sim::run_with(seed, damage, trace),
            };
            has_failed.fetch_or(options.until_failure && run.verdict.is_err(), Ordering::Relaxed);
            (seed, run)
        })
    };
    let each = seeds.par_iter().with_max_len(1).progress_with(progress);
    let (seeds, runs): (Vec<u64>, Vec<_>) =
        each.filter_map(play).collect::<BTreeMap<_, _>>().into_iter().unzip();

    let mut counts = Counts::new();
    for (what, count) in runs.iter().flat_map(|run| &run.counts) {
        *counts.entry(what).or_default() += count;
    }
    counts.iter().filter(|_| !trace).for_each(|(what, count)| println!("{count:>10}  {what}"));
    let mut failed = 0;
    for (seed, run) in seeds.iter().zip(&runs) {
        if let Err(violation) = &run.verdict {
            println!("seed {seed}: {violation}");
            failed += 1;
        }
    }
    // A change that is meant to change no behaviour must leave this as it was.
    println!("fingerprint {:016x}", runs.iter().fold(0, |sum, run| run.fingerprint.wrapping_add(sum)));
    println!("{failed} of {} seeds failed", seeds.len());
    let reached = |causes: &[&str]| {
        runs.iter().filter(|run| causes.iter().any(|it| run.counts.contains_key(it))).count()
    };
    let (under_limit, by_bug) =
        (reached(&Limit::ALL.map(Limit::name)), reached(&OpenBug::ALL.map(OpenBug::name)));
    println!("a promise was broken under a limit in {under_limit} seeds, and by an open bug in {by_bug}");
    if failed > 0 && !trace {
        println!("replay one with: meetsync-sim --seed N{flag}");
    }
    ExitCode::from(u8::from(failed > 0))
}
