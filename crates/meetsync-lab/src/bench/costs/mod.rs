//! What a device costs to keep. `scripts/speed` finds the rows of questions by their names.

mod month;
mod questions;

use anyhow::Result;
use clap::ValueEnum;

use super::Bench;
use super::phone::Phone;
use super::table::{Table, Target, number};
use super::usage::disk_bytes;
use crate::world::Style;

const BYTES_PER_FACT: f64 = 240.0;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the store
    #[arg(long, default_value_t = 3_000_000)]
    facts: u32,
    /// The parts to run
    #[arg(long, value_delimiter = ',', default_value = "disk,questions,month")]
    only: Vec<Part>,
    /// The length of the month
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    days: u32,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Part {
    /// A store as it is provisioned, in the world of the scenarios and in a lifelike one
    Disk,
    Questions,
    Month,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let mut table =
        Table::new("What one device costs.", ["facts in the store".into(), number(args.facts.into())]);
    for part in &args.only {
        eprintln!("measuring: {part:?}");
        match part {
            Part::Disk => {
                for (style, name) in [(Style::Tidy, "as generated"), (Style::Lifelike, "lifelike")] {
                    let ground = bench.ground_in(style, args.facts)?;
                    let mut phone = Phone::provisioned(bench, &ground, ground.world.teams[0].devices[1])?;
                    phone.settle()?;
                    disk_row(name, &phone, &mut table)?;
                }
            }
            Part::Questions => questions::measure(bench, args, &mut table)?,
            Part::Month => month::measure(bench, args, &mut table)?,
        }
    }
    Ok(vec![table])
}

fn disk_row(when: &str, phone: &Phone, table: &mut Table) -> Result<()> {
    let each = disk_bytes(phone.daemon.folder.path())? as f64 / phone.held.len() as f64;
    table.capped_row(format!("disk: bytes a fact, {when}"), &[each], BYTES_PER_FACT);
    Ok(())
}

fn rows<const N: usize>(part: &str, figures: [(&str, f64); N], table: &mut Table) {
    for (name, figure) in figures {
        table.row(format!("{part}: {name}"), &[figure], Target::None);
    }
}
