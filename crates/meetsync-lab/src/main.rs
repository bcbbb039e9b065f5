mod fleet_commands;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use clap::{Args, Parser};
#[cfg(target_os = "linux")]
use meetsync_lab::bench;
use meetsync_lab::link::{self, Shape};
use meetsync_lab::processes::{Flash, Program};
use meetsync_lab::report::Report;
use meetsync_lab::run::{Hosts, Options, run};
use meetsync_lab::scenario::Scenario;
use meetsync_lab::timetable::Playback;
use meetsync_lab::world::Cache;
use meetsync_lab::{demo, progress};
use serde_json::json;

/// Runs fleets of real meetsync devices, and judges and measures them from outside.
#[derive(Parser)]
#[command(version, after_help = "Exits with 0 if all held, 1 if there is a violation, and 2 on an error.")]
enum Command {
    /// Run a small fleet, steal a tablet, and watch its revocation spread
    Demo {
        /// Where to leave the history and the report
        #[arg(long, value_name = "DIR", default_value = "target/demo")]
        out: PathBuf,
        #[command(flatten)]
        paths: Paths,
    },
    /// Generate, play and check the scenario of a whole fleet, on one machine or many (see docs/fleet.md)
    #[command(subcommand)]
    Fleet(fleet_commands::FleetCommand),
    /// Run a scenario file (see docs/scenarios.md)
    Run {
        scenario: PathBuf,
        /// Where to leave the history and the report
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Divide `at`, `wait` and `stale_after_s` by this, but never a meeting's length or link
        #[arg(long, value_name = "N", default_value_t = 1.0)]
        speed: f64,
        /// Begin as if every node had just booted, so that each waits for an independent witness
        // Off by default, since the scenarios describe a fleet that has been running. It shows what a boot costs,
        // such as 4 more refusals in `every-event`: use it when the rules for catching up change. See
        // journal/bugs/bug-17-coming-back.md.
        #[arg(long)]
        after_boot: bool,
        #[command(flatten)]
        paths: Paths,
    },
    /// Open standard links to a running device, each for one meeting of up to 3 seconds
    ///
    /// It prints lines of JSON: the addresses to dial, then the number of each link that comes up, with the time in
    /// seconds since 1970. It ends when all have been used.
    Link {
        peer: SocketAddr,
        /// How many
        #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=300))]
        count: u16,
        /// Open weak links instead
        #[arg(long)]
        weak: bool,
    },
    /// Run a benchmark, and print its table. Those against other projects need `--features rivals`
    #[cfg(target_os = "linux")]
    Bench {
        #[command(subcommand)]
        benchmark: bench::Benchmark,
        /// Where to leave the table and any plot
        #[arg(long, global = true, value_name = "DIR", default_value = "target/bench")]
        out: PathBuf,
        /// Decides the facts that are signed [default: a new one each time]
        #[arg(long, global = true)]
        seed: Option<u64>,
        #[command(flatten)]
        paths: Paths,
    },
}

#[derive(Args)]
struct Paths {
    /// The `meetsync` program to run [default: the one beside this program]
    #[arg(long, global = true, value_name = "FILE", env = "MEETSYNC")]
    meetsync: Option<PathBuf>,
    /// Where worlds are kept and nodes run [default: meetsync-lab in the user's cache folder]
    #[arg(long, global = true, value_name = "DIR", env = "MEETSYNC_LAB_CACHE")]
    cache: Option<PathBuf>,
    /// Give each device's process a disk that takes this long to flush. A phone's takes about 10
    // Off by default, since it needs Linux and a C compiler. It shows syncs that stand in a row, which a server's disk
    // hides: use it for any figure that is meant for phones. See journal/decisions/measuring-speed.md.
    #[arg(long, global = true, value_name = "MS")]
    fsync_ms: Option<u16>,
}

impl Paths {
    fn options(self, out: PathBuf, speed: Playback) -> Result<Options> {
        let program = self.meetsync.map_or_else(Program::beside_lab, |path| Program::at(&path))?;
        let cache = self.cache.map_or_else(Cache::of_user, |path| Cache::at(&path))?;
        let program = program.on_flash(self.fsync_ms.map(|ms| Flash::new(ms, cache.root())).transpose()?);
        Ok(Options {
            out,
            speed,
            hosts: Hosts::only_this(),
            program,
            earlier: None,
            cache,
            after_boot: false,
        })
    }
}

fn main() -> ExitCode {
    execute(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn execute(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo { out, paths } => {
            let options = paths.options(out, Playback::AS_WRITTEN)?;
            Ok(conclude(&demo::run(&options)?, &options.out))
        }
        Command::Link { peer, count, weak } => {
            link::lend(
                peer,
                if weak { Shape::WEAK } else { Shape::STANDARD },
                Duration::from_secs(3),
                count.into(),
                |addresses| println!("{}", json!(addresses)),
                |number, up| {
                    let up = up.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
                    println!("{}", json!({ "link": number, "up": up }));
                },
            )?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Fleet(command) => fleet_commands::execute(command),
        Command::Run { scenario: path, out, speed, after_boot, paths } => {
            let (scenario, options) =
                (Scenario::read(&path)?, paths.options(out, Playback { factor: speed, max_rate: None })?);
            for (line, field) in scenario.unknown_fields(&std::fs::read_to_string(path)?) {
                eprintln!("warning: line {line}: `{field}` is unknown, and is ignored; check its spelling");
            }
            play(&scenario, &Options { after_boot, ..options })
        }
        #[cfg(target_os = "linux")]
        Command::Bench { benchmark, out, seed, paths } => {
            let Options { out, program, cache, .. } = paths.options(out, Playback::AS_WRITTEN)?;
            let seed = seed.unwrap_or(UNIX_EPOCH.elapsed()?.as_secs());
            print!("{}", bench::Bench::new(out, seed, program, cache)?.run(&benchmark)?);
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn play(scenario: &Scenario, options: &Options) -> Result<ExitCode> {
    let mut bar = None;
    let new_bar = || progress::bar("playing the events", scenario.lines.len());
    let report = run(scenario, options, &mut |_| bar.get_or_insert_with(new_bar).inc(1))?;
    drop(bar);
    Ok(conclude(&report, &options.out))
}

fn conclude(report: &Report, out: &Path) -> ExitCode {
    println!("{}\nThe report is {}", report.summary(), out.join("report.html").display());
    if report.has_passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
