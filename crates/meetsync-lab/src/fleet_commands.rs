//! `meetsync-lab fleet`. `docs/fleet.md` describes it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use meetsync_lab::distributed::{Loaded, Pace, Part, Timetable, read_hosts, unix_time};
use meetsync_lab::forecast::{DatagramQuestion, Outturn, Question};
use meetsync_lab::review::{Partition, Review};
use meetsync_lab::scenario::Scenario;
use meetsync_lab::schedule::{Story, read_trace};
use meetsync_lab::script::Script;

use crate::Machine;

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
        pace: Pace,
    },
    /// Play a whole scenario on this machine, and check it
    Run(Stage),
    /// Play this machine's part of a scenario. Run it again to rejoin
    Play {
        #[command(flatten)]
        stage: Stage,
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
        /// Holds each machine's `history.bin`, at any depth
        histories: PathBuf,
        /// The machines from MACHINE on were cut off from the others, FROM and TO seconds after the start
        #[arg(long, value_name = "MACHINE@FROM-TO")]
        partition: Option<Partition>,
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Forecast days of a fleet of any size, with the costs of a meeting that a real run measured
    Simulate {
        /// That run's `report.json`
        #[arg(long, value_name = "FILE")]
        costs: PathBuf,
        #[command(flatten)]
        question: Question,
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
        question: DatagramQuestion,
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
pub struct Stage {
    scenario: PathBuf,
    /// Where to leave the journal, the history and the logs
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    pace: Pace,
    #[command(flatten)]
    machine: Machine,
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
        FleetCommand::Plan { scenario, machines, pace } => {
            let (_, script) = Script::outline(&Scenario::read(&scenario)?)?;
            println!("{}", Timetable::new(&script.steps, script.nodes.len(), machines, pace)?);
        }
        FleetCommand::Simulate { costs, question, out } => {
            let forecast = question.answer(&Review::read(&costs)?.meetings.by_link)?;
            serde_json::to_writer(create(&out.with_added_extension("json"))?, &forecast)?;
            create(&out.with_added_extension("svg"))?.write_all(forecast.plot()?.as_bytes())?;
            print!("{}", forecast.summary());
        }
        FleetCommand::Datagrams { costs, question, out } => {
            let forecast = question.answer(&Review::read(&costs)?.meetings.by_link)?;
            serde_json::to_writer(create(&out.with_added_extension("json"))?, &forecast)?;
            create(&out.with_added_extension("svg"))?.write_all(forecast.plot()?.as_bytes())?;
            print!("{}", forecast.summary());
        }
        FleetCommand::Calibrate { scenario, report, costs } => {
            let forecast =
                Outturn::forecast(&Scenario::read(&scenario)?, &Review::read(&costs)?.meetings.by_link)?;
            println!("forecast: {forecast}\nmeasured: {}", Outturn::measured(&Review::read(&report)?));
        }
        FleetCommand::Run(stage) => {
            let part = stage.part(vec![(Ipv4Addr::LOCALHOST, 0).into()], 0)?;
            let loaded = prepare(&part)?;
            // Long enough for the devices to start again.
            loaded.play(unix_time().as_secs() + 3 + loaded.own_devices().count() as u64 / 40)?;
            return check(&part.scenario, &part.out, None, &part.out);
        }
        FleetCommand::Play { stage, hosts, index, start } => {
            let part = stage.part(read_hosts(&hosts)?, index)?;
            let loaded = prepare(&part)?;
            if let Some(history) = start.map(|start| loaded.play(start)).transpose()? {
                println!(
                    "dialed {} meetings, saw {} violations",
                    history.meetings.len(),
                    history.violation_count
                );
                return Ok(ExitCode::from(u8::from(history.violation_count > 0)));
            }
        }
        FleetCommand::Check { scenario, histories, partition, out } => {
            return check(&scenario, &histories, partition, &out);
        }
    }
    Ok(ExitCode::SUCCESS)
}

impl Stage {
    fn part(self, hosts: Vec<std::net::SocketAddr>, index: usize) -> Result<Part> {
        let meetsync_lab::run::Options { out, program, cache, .. } = self.machine.options(self.out, 1.0)?;
        Ok(Part { scenario: self.scenario, hosts, index, pace: self.pace, out, program, cache })
    }
}

fn prepare(part: &Part) -> Result<Loaded<'_>> {
    let began = Instant::now();
    let loaded = part.load()?;
    println!("the facts are signed after {:.0?}; {}", began.elapsed(), loaded.timetable);
    loaded.prepare()?;
    println!("{} devices are ready after {:.0?}", loaded.own_devices().count(), began.elapsed());
    Ok(loaded)
}

fn check(scenario: &Path, histories: &Path, partition: Option<Partition>, out: &Path) -> Result<ExitCode> {
    let review = Review::of(scenario, histories, partition)?;
    review.write(out)?;
    println!("{}\nThe report is {}", review.summary(), out.join("report.html").display());
    Ok(ExitCode::from(u8::from(!review.has_passed())))
}
