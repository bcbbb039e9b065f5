//! The `floods` subcommand.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

use clap::ValueEnum;
use indicatif::ProgressBar;
use itertools::Itertools;

use super::climb::{Search, keep_if_worst};
use super::judge::{Finding, GIVER, Objective, TAKER};
use super::processor::Processor;
use super::trial::{Case, TrialRunner};

#[derive(clap::Args)]
pub struct FloodOptions {
    /// What to climb towards. It can be given more than once; by default, all in turn.
    #[arg(long)]
    objective: Vec<Objective>,
    /// Also write each worst case to OBJECTIVE.json in this folder.
    #[arg(long, value_name = "FOLDER")]
    save: Option<PathBuf>,
    /// Let a climber go on from each of these saved cases, if it suits the objective and has no more than --max-facts.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    from: Vec<PathBuf>,
    /// Play these saved cases instead of searching. Each names its own radio.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["objective", "save", "from", "Search"])]
    replay: Vec<PathBuf>,
    /// How many times as long a device's work takes as on a server; with 0 it takes no time. By default it is 1 in a
    /// search, and a saved case names its own.
    #[arg(long)]
    slowness: Option<u16>,
    #[command(flatten)]
    search: Search,
}

impl FloodOptions {
    /// Returns whether every contract held.
    pub fn run(&self) -> Result<bool, Box<dyn Error>> {
        let runner = TrialRunner::new()?;
        let findings = if self.replay.is_empty() {
            self.search(&runner)?
        } else {
            self.replay
                .iter()
                .map(|file| replay(&runner, file, self.processor()))
                .flatten_ok()
                .try_collect()?
        };
        Ok(!findings.iter().any(Finding::breaks_contract))
    }

    fn processor(&self) -> Option<Processor> {
        self.slowness.map(|slowness| Processor { slowness })
    }

    fn search(&self, runner: &TrialRunner) -> Result<Vec<Finding>, Box<dyn Error>> {
        let search = Search {
            processor: self.processor().unwrap_or(self.search.processor),
            origins: self.from.iter().map(|file| read(file).map(|case| case.shape)).try_collect()?,
            ..self.search.clone()
        };
        let objectives =
            if self.objective.is_empty() { Objective::value_variants() } else { &self.objective };
        let (mut worst_cases, mut other_breaches) = (Vec::new(), Vec::new());
        for objective in objectives {
            let progress = ProgressBar::new(search.budget.get().into());
            let worst = search.run(runner, *objective, &|| progress.inc(1)).inspect_err(|failed| {
                eprintln!("this case failed: {}", serde_json::json!(failed.case));
            })?;
            progress.finish_and_clear();
            let show =
                |end: &Option<Finding>| end.map_or("-".into(), |finding| format!("{:.1}", finding.value));
            let climbs = worst.climbs.iter().map(|ends| ends.iter().map(show).join(" > ")).join(", ");
            println!("{objective}: each climber's worst at random > after climbing: {climbs}");
            worst_cases.extend(worst.scored.finding(*objective).map(|finding| (finding, worst.scored.case)));
            other_breaches.extend(worst.other_breaches);
        }
        for (finding, case) in &other_breaches {
            keep_if_worst(&mut worst_cases, *finding, case);
        }
        for (finding, case) in &worst_cases {
            println!("\n{finding}\n{}", serde_json::to_string(case)?);
            if let Some(folder) = &self.save {
                fs::create_dir_all(folder)?;
                let file = folder.join(format!("{}.json", finding.objective));
                fs::write(file, serde_json::to_string_pretty(case)? + "\n")?;
            }
        }
        Ok(worst_cases.into_iter().map(|(finding, _)| finding).collect())
    }
}

fn read(file: &Path) -> Result<Case, Box<dyn Error>> {
    Ok(serde_json::from_slice(&fs::read(file)?)?)
}

fn replay(
    runner: &TrialRunner,
    file: &Path,
    processor: Option<Processor>,
) -> Result<Vec<Finding>, Box<dyn Error>> {
    println!("{}", file.display());
    let mut case = read(file)?;
    case.processor = processor.unwrap_or(case.processor);
    let trial = runner.play(&case)?;
    for (number, hop) in (1..).zip(&trial.hops) {
        println!(
            "  hop {number}: the giver holds {} facts, the taker {}",
            hop.held[GIVER].len(),
            hop.held[TAKER].len()
        );
        for meeting in &hop.meetings {
            let [back, forth] = meeting.arrivals.each_ref().map(Vec::len);
            let (bytes, yeses) = (meeting.bytes, meeting.called_trusted.len());
            println!(
                "    {bytes} bytes, {forth} facts forth and {back} back; the taker calls {yeses} keys trusted, and refuses {} questions",
                meeting.refused.len()
            );
        }
    }
    trial.findings.iter().for_each(|finding| println!("  {finding}"));
    Ok(trial.findings)
}
