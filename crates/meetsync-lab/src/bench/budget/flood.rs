//! The memory that it takes to send and to take in a whole flood, as fast as it can come.

use anyhow::Result;

use super::{memory_rows, pairs};
use crate::bench::Bench;
use crate::bench::ground::Ground;
use crate::bench::table::{Table, Target, number};
use crate::world::FloodShape;

pub fn measure(bench: &Bench, grounds: &mut [Ground], count: u32, table: &mut Table) -> Result<()> {
    let mut pairs = pairs(bench, grounds)?;
    let mut seconds = Vec::new();
    for (ground, pair) in grounds.iter_mut().zip(&mut pairs) {
        let flood = ground.flood(ground.world.teams[0].devices[0], FloodShape::Enrollments, count, None);
        let accomplice = &mut pair.0[1];
        accomplice.give(ground, &flood)?;
        accomplice.settle()?;
        seconds.push(pair.meet()?.millis as f64 / 1e3);
        pair.confirm(ground)?;
    }
    let name = format!("flood of {}", number(count.into()));
    table.row(format!("{name}: seconds, unshaped"), &seconds, Target::None);
    memory_rows(&mut pairs, &name, table)
}
