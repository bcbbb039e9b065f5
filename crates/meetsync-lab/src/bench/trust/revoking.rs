//! From handing in a revocation to the first answer that it changes.

use anyhow::{Result, ensure};
use rand::seq::IndexedRandom;

use super::GROWTH;
use crate::bench::embedded::Embedded;
use crate::bench::ground::Ground;
use crate::bench::table::{Table, Target};
use crate::bench::usage::{Cost, timed};
use crate::bench::{Bench, median};
use crate::world::Member;

pub fn measure(bench: &Bench, ground: &mut Ground, repeats: u32) -> Result<Table> {
    let admin = ground.world.teams[0].devices[0];
    let [quiet_admin, device, ..] = ground.world.teams[ground.world.teams.len() - 1].devices[..] else {
        unreachable!("teams have 16 devices")
    };
    // Whom to revoke, and whom to ask about.
    let busy_team = ground.world.teams[0].devices[1..].to_vec();
    let cases = [
        ("a device of the quietest team", device, vec![device]),
        ("its admin", quiet_admin, vec![device]),
        ("the busiest team's admin", admin, busy_team),
    ];
    let mut costs = cases.each_ref().map(|_| Vec::new());
    for _ in 0..repeats {
        for ((_, revoked, dependents), costs) in cases.iter().zip(&mut costs) {
            let dependent = *dependents.choose(&mut ground.random).unwrap_or(revoked);
            costs.push(revoke(bench, ground, *revoked, dependent)?);
        }
    }

    let mut table = Table::new(
        "Revoking, up to the first changed answer. Medians; the clock's time includes the disk's sync.",
        ["revoked", "facts below it", "clock µs", "CPU µs", "× a device"],
    );
    let cpu = |costs: &[Cost]| median(costs.iter().map(|cost| cost.cpu_ms * 1e3));
    for ((name, revoked, _), samples) in cases.iter().zip(&costs) {
        let catalog = &ground.catalog;
        let is_below = |&fact: &u32| catalog.path(fact).skip(1).any(|above| above == revoked.enrollment);
        let below = (0..ground.world.end).filter(is_below).count() as f64;
        let ratio = cpu(samples) / cpu(&costs[0]);
        let figures = [below, median(samples.iter().map(|cost| cost.wall_ms * 1e3)), cpu(samples), ratio];
        let is_baseline = revoked.key == device.key;
        table.row(name, &figures, if is_baseline { Target::None } else { Target::at_most(GROWTH, &[ratio]) });
    }
    Ok(table)
}

fn revoke(bench: &Bench, ground: &mut Ground, revoked: Member, dependent: Member) -> Result<Cost> {
    let mut store = Embedded::new(bench, ground)?;
    // The first commit after provisioning also starts a log of the device's own.
    let (first, revocation) = (ground.subkey(dependent), ground.revocation(revoked));
    store.commit(&first)?;
    let key = ground.catalog.keys.public(dependent.key);
    ensure!(store.device.trust()?.looks_trusted(&key)?, "a key is not trusted before its revocation");
    let (is_trusted, cost) = timed(|| {
        store.commit(&revocation)?;
        Ok(store.device.trust()?.looks_trusted(&key)?)
    })?;
    ensure!(!is_trusted, "a key is still trusted after the revocation that it hangs on");
    Ok(cost)
}
