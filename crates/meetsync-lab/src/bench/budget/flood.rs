//! The memory that it takes to send a flood and to take in all that is allowed, as fast as it can come.

use anyhow::{Result, ensure};

use super::{memory_rows, pairs};
use crate::bench::Bench;
use crate::bench::ground::Ground;
use crate::bench::phone::PATIENCE;
use crate::bench::table::{Table, Target, number};
use crate::world::FloodShape;

pub fn measure(bench: &Bench, grounds: &mut [Ground], count: u32, table: &mut Table) -> Result<()> {
    let mut pairs = pairs(bench, grounds)?;
    let (mut seconds, mut megabytes) = (Vec::new(), Vec::new());
    for (ground, pair) in grounds.iter_mut().zip(&mut pairs) {
        let flood = ground.flood(ground.world.teams[0].devices[0], FloodShape::Enrollments, count, None);
        let [victim, accomplice] = &mut pair.0;
        accomplice.give(ground, &flood)?;
        accomplice.settle()?;
        seconds.push(victim.dial(accomplice, PATIENCE)?.lasted.as_secs_f64());
        let taken = victim.gains(ground)?;
        ensure!(!taken.is_empty() && taken.is_subset(&flood.facts), "the flood did not cross");
        megabytes.push(ground.catalog.bytes_of(&taken) as f64 / 1e6);
    }
    let name = format!("flood of {}", number(count.into()));
    table.row(format!("{name}: seconds, unshaped"), &seconds, Target::None);
    table.row(format!("{name}: MB taken"), &megabytes, Target::None);
    memory_rows(&mut pairs, &name, table)
}
