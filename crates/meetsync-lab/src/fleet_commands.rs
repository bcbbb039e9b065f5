//! `meetsync-lab fleet`. `docs/fleet.md` describes it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use meetsync_lab::forecast::{DatagramParameters, Parameters, Totals};
use meetsync_lab::history::MachineHistory;
use meetsync_lab::report::{self, Hours, Partition, Report};
use meetsync_lab::run::{Excerpt, Hosts, Options, Part, prepare};
use meetsync_lab::scenario::Scenario;
use meetsync_lab::schedule::{Story, read_trace};
use meetsync_lab::script::Script;
use meetsync_lab::timetable::{Playback, Timetable};

use crate::{Paths, conclude, play};

#[derive(Subcommand)]
pub enum FleetCommand {
    /// Write the scenario of a fleet that lives in camps
    Generate {
        #[arg(long, default_value_t = 40_000)]
        devices: u32,
        #[command(flatten)]
        story: Story,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Write the scenario of a contact trace, whose lines are `start_s,a,b,seconds`
    Trace {
        trace: PathBuf,
        /// Begin this many hours into the trace
        #[arg(long, value_name = "HOURS", default_value_t = 0.0)]
        from: f64,
        /// Cut every contact down to this
        #[arg(long, value_name = "SECONDS", default_value_t = 3.0)]
        longest: f64,
        #[command(flatten)]
        story: Story,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Say how long a scenario takes on so many machines
    Plan {
        scenario: PathBuf,
        #[arg(long)]
        machines: usize,
        #[command(flatten)]
        speed: SpeedArgs,
    },
    /// Do once what is the same on every machine: make the worlds, sign the facts, and cut the scenario into parts
    Prepare {
        #[command(flatten)]
        args: RunArgs,
        #[arg(long)]
        machines: usize,
    },
    /// Play a whole scenario on this machine, and check it
    Run(RunArgs),
    /// Play this machine's part of a scenario, or of the folder that `prepare` wrote. Run it again to rejoin
    Play {
        #[command(flatten)]
        args: RunArgs,
        /// One HOST:PORT a line, the same on every machine. A machine's devices take the ports after its own
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// This machine's line in --hosts, from 0
        #[arg(long)]
        index: usize,
        /// When the run begins, in seconds since 1970. Without it, the machine only gets ready
        #[arg(long, value_name = "TIME")]
        start: Option<u64>,
    },
    /// Merge the machines' histories, check them, and write the report
    Check {
        scenario: PathBuf,
        /// Holds each machine's `history.jsonl` and `machine.jsonl`, at any depth
        histories: PathBuf,
        /// The machines from MACHINE on were cut off from the others, FROM and TO seconds after the start
        #[arg(long, value_name = "MACHINE@FROM-TO")]
        partition: Option<Partition>,
        /// Count only these hours of the schedule. Violations and the reasons for refusals stay those of the whole run
        #[arg(long, value_name = "FROM-TO")]
        hours: Option<Hours>,
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Forecast days of a fleet of any size, with the costs of a meeting that a real run measured
    Simulate {
        /// That run's `report.json`
        #[arg(long, value_name = "FILE")]
        costs: PathBuf,
        #[command(flatten)]
        parameters: Parameters,
        /// Gets `.json` and `.svg` added
        #[arg(long, value_name = "PATH")]
        out: PathBuf,
    },
    /// Forecast how much sooner revocations go round if they are also broadcast
    Datagrams {
        /// The `report.json` of a real run, for the costs of a meeting
        #[arg(long, value_name = "FILE")]
        costs: PathBuf,
        #[command(flatten)]
        parameters: DatagramParameters,
        /// Gets `.json` and `.svg` added
        #[arg(long, value_name = "PATH")]
        out: PathBuf,
    },
    /// Hold the simulation's forecast for a scenario against a real run of it
    Calibrate {
        scenario: PathBuf,
        /// The `report.json` of its run
        report: PathBuf,
        /// The `report.json` to take the costs from, best of another run
        #[arg(long, value_name = "FILE")]
        costs: PathBuf,
    },
}

#[derive(Args)]
pub struct RunArgs {
    scenario: PathBuf,
    /// Where to leave the journal, the history and the logs, or what `prepare` writes
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    speed: SpeedArgs,
    /// The `meetsync` program of the devices that begin on an earlier release
    #[arg(long, value_name = "FILE")]
    earlier_meetsync: Option<PathBuf>,
    #[command(flatten)]
    paths: Paths,
}

impl RunArgs {
    fn options(self) -> Result<(PathBuf, Options)> {
        let options = self.paths.options(self.out, self.speed.into())?;
        let earlier = self.earlier_meetsync.map(|path| options.program.other(&path)).transpose()?;
        Ok((self.scenario, Options { earlier, ..options }))
    }
}

#[derive(Args)]
pub struct SpeedArgs {
    /// Play the schedule at most this many times as fast as it is written
    #[arg(long, value_name = "N", default_value_t = 25.0)]
    speed: f64,
    /// Slow down wherever a machine would otherwise dial more meetings a second than this
    #[arg(long, value_name = "N", default_value_t = 2.0)]
    max_rate: f64,
}

impl From<SpeedArgs> for Playback {
    fn from(args: SpeedArgs) -> Self {
        Self { factor: args.speed, max_rate: Some(args.max_rate) }
    }
}

pub fn execute(command: FleetCommand) -> Result<ExitCode> {
    let create = |path: &Path| {
        File::create(path).map(BufWriter::new).with_context(|| format!("cannot write {}", path.display()))
    };
    match command {
        FleetCommand::Generate { devices, story, out } => {
            story.write_for_camps(devices, &mut create(&out)?)?
        }
        FleetCommand::Trace { trace, from, longest, story, out } => {
            story.write_for_trace(
                read_trace(&trace, longest, story.seed)?,
                from * 3600.0,
                &mut create(&out)?,
            )?;
        }
        FleetCommand::Plan { scenario, machines, speed } => {
            let script = Script::outline(&Scenario::read(&scenario)?, 1.0)?;
            Timetable::of(&script, machines, speed.into())?.inspect(|timetable| println!("{timetable}"));
        }
        FleetCommand::Simulate { costs, parameters, out } => {
            let forecast = parameters.simulate(report::read(&costs)?)?;
            serde_json::to_writer(create(&out.with_added_extension("json"))?, &forecast)?;
            create(&out.with_added_extension("svg"))?.write_all(forecast.plot()?.as_bytes())?;
            print!("{}", forecast.summary());
        }
        FleetCommand::Datagrams { costs, parameters, out } => {
            let forecast = parameters.simulate(&report::read(&costs)?)?;
            serde_json::to_writer(create(&out.with_added_extension("json"))?, &forecast)?;
            create(&out.with_added_extension("svg"))?.write_all(forecast.plot()?.as_bytes())?;
            print!("{}", forecast.summary());
        }
        FleetCommand::Calibrate { scenario, report, costs } => {
            let forecast = Totals::forecast(&Scenario::read(&scenario)?, &report::read(&costs)?)?;
            println!("forecast: {forecast}\nmeasured: {}", Totals::measured(&report::read(&report)?));
        }
        FleetCommand::Prepare { args, machines } => {
            let (scenario, options) = args.options()?;
            println!("{}", prepare(&scenario, machines, &options)?);
        }
        FleetCommand::Run(args) => {
            let (scenario, options) = args.options()?;
            return play(&Scenario::read(&scenario)?, &options);
        }
        FleetCommand::Play { args, hosts, index, start } => {
            let (scenario, options) = args.options()?;
            return play_part(&scenario, &Options { hosts: Hosts::read(&hosts, index)?, ..options }, start);
        }
        FleetCommand::Check { scenario, histories, partition, hours, out } => {
            let report = Report::of_machines(&Scenario::read(&scenario)?, &histories, partition, hours)?;
            report.write(&out, None)?;
            return Ok(conclude(&report, &out));
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn play_part(scenario: &Path, options: &Options, start: Option<u64>) -> Result<ExitCode> {
    let began = Instant::now();
    let part = if scenario.is_dir() {
        let (scenario, excerpt) = Excerpt::read(scenario, options)?;
        Part::resumable(&scenario, Some(excerpt), options)?
    } else {
        Part::resumable(&Scenario::read(scenario)?, None, options)?
    };
    part.timetable
        .as_ref()
        .inspect(|table| println!("the facts are signed after {:.0?}; {table}", began.elapsed()));
    if start.is_none() {
        println!("{} devices are ready after {:.0?}", part.prepare()?, began.elapsed());
        return Ok(ExitCode::SUCCESS);
    }
    part.play(start, &mut |_| {})?;
    let records = MachineHistory::read(&options.out)?.records;
    for record in &records {
        record.violations.iter().for_each(|what| println!("line {}: {what}", record.line));
    }
    let violations: usize = records.iter().map(|record| record.violations.len()).sum();
    println!("played to the end, and saw {violations} violations");
    Ok(ExitCode::from(u8::from(violations > 0)))
}
