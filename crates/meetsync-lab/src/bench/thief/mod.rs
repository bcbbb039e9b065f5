//! How long a stolen admin can keep an honest revocation or a question waiting, on a device with default settings.
//!
//! Each attack spends the admin's allowance on facts that make some work long, and then asks for that work in
//! meetings, with no link to slow it down. All times are by the clock, since waiting is what is measured.

mod attacks;
mod caller;
mod forger;
mod siege;

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use meetsync::Allowances;

use super::table::{Table, Target, number};
use super::{Bench, largest, median};
use attacks::Attack;
use siege::{Honest, Samples};

const LIMIT_MS: f64 = 100.0;
/// What a question may take, in times its usual time.
const SLOWDOWN: f64 = 2.0;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the store
    #[arg(long, default_value_t = 3_000_000)]
    facts: u32,
    /// How much of its allowance the thief spends, in bytes
    #[arg(long, default_value_t = Allowances::default().team_bytes)]
    allowance: u64,
    /// What it spends that on
    #[arg(long, num_args = 0.., value_delimiter = ',', default_values_t = Attack::value_variants().to_vec())]
    attacks: Vec<Attack>,
    /// The least that each attack lasts. It goes on for up to three times as long while it has work left
    #[arg(long, default_value_t = 3000)]
    millis: u64,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let mut ground = bench.ground(args.facts)?;
    let (honest, least) = (Honest::new(&mut ground)?, Duration::from_millis(args.millis));
    let mut rows = vec![("no thief".to_string(), siege::measure(bench, &mut ground, &honest, least, None)?)];
    for &attack in &args.attacks {
        eprintln!("measuring: {attack}");
        let samples = siege::measure(bench, &mut ground, &honest, least, Some((attack, args.allowance)))?;
        rows.push((attack.to_string(), samples));
    }
    Ok(vec![attacks(&rows, args), revocations(&rows), questions(&rows), long_questions(&rows)])
}

fn attacks(rows: &[(String, Samples)], args: &Args) -> Table {
    let (bytes, facts) = (number(args.allowance as f64), number(args.facts.into()));
    let mut table = Table::new(
        format!("A stolen team admin spends {bytes} bytes of its allowance, in a store of {facts} facts."),
        ["attack", "facts planted", "MB sent", "facts taken", "meetings", "as witness", "seconds"],
    );
    for (name, Samples { planted, effect, seconds, .. }) in rows {
        let figures = [
            *planted as f64,
            effect.bytes as f64 / 1e6,
            effect.facts as f64,
            effect.meetings as f64,
            effect.witnessed as f64,
            *seconds,
        ];
        table.row(name, &figures, Target::None);
    }
    table
}

fn revocations(rows: &[(String, Samples)]) -> Table {
    let mut table = Table::new(
        "Honest revocations meanwhile, in ms until they are in force: handed in, which is the wait for the commit\n\
         lock and one commit, or brought by a meeting. The acknowledgement also waits for the second copy.\n\
         A meeting is cut 100 ms later, and the stall is the longest that one overran that.",
        [
            "attack",
            "handed in",
            "median",
            "slowest",
            "acknowledged",
            "by meeting",
            "median",
            "slowest",
            "stall",
        ],
    );
    for (name, Samples { handed_in, acknowledged, by_meeting, overruns, .. }) in rows {
        let [handed_in, by_meeting] = [handed_in, by_meeting]
            .map(|all| [all.len() as f64, median(all.iter().copied()), largest(all.iter().copied())]);
        let [acknowledged, stall] = [acknowledged, overruns].map(|all| largest(all.iter().copied()));
        let figures = [&handed_in[..], &[acknowledged], &by_meeting, &[stall]].concat();
        table.row(name, &figures, Target::at_most(LIMIT_MS, &[handed_in[2], by_meeting[2]]));
    }
    table
}

fn questions(rows: &[(String, Samples)]) -> Table {
    let mut table = Table::new(
        "Questions meanwhile, whether an honest device may act for its team: medians, in µs.",
        ["attack", "other teams", "×", "the thief's team", "×"],
    );
    let medians = |samples: &Samples| {
        [&samples.about_others, &samples.about_flooded].map(|all| 1e3 * median(all.iter().copied()))
    };
    let usual = medians(&rows[0].1);
    for (name, samples) in rows {
        let [others, flooded] = medians(samples);
        let ratios = [others / usual[0], flooded / usual[1]];
        table.row(name, &[others, ratios[0], flooded, ratios[1]], Target::at_most(SLOWDOWN, &ratios));
    }
    table
}

fn long_questions(rows: &[(String, Samples)]) -> Table {
    let mut table = Table::new(
        "The slowest of those questions, and the first ones after a restart, in ms.",
        ["attack", "other teams", "the thief's team", "first: the team", "thief's key trusted", "allowed"],
    );
    for (name, samples) in rows {
        let slowest = [&samples.about_others, &samples.about_flooded].map(|all| largest(all.iter().copied()));
        table.capped_row(name, &[&slowest[..], &samples.first_questions].concat(), LIMIT_MS);
    }
    table
}
