//! The memory of a device that many spare keys of one stolen admin dial at once.
//!
//! They are real devices, so they keep to the protocol, and ask the most of it: three in four offer junk that is
//! tiny on the link and large once unpacked, and the others hold nothing and want everything.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;
use meetsync::fact::Role;
use meetsync::fact::limits::MAX_MEMBERS;

use super::PEAK_MIB;
use crate::bench::Bench;
use crate::bench::ground::Ground;
use crate::bench::phone::Phone;
use crate::bench::table::{Table, Target};
use crate::catalog::EnrollmentTerms;
use crate::world::FloodShape;

const SIEGE: Duration = Duration::from_secs(10);
const LARGE_ROSTERS_EACH: u32 = 100;
const ENROLLMENTS_EACH: u32 = 2000;

pub fn measure(bench: &Bench, grounds: &mut [Ground], peers: u32, table: &mut Table) -> Result<()> {
    let samples =
        grounds.iter_mut().map(|ground| besiege(bench, ground, peers)).collect::<Result<Vec<_>>>()?;
    let (megabytes, peak): (Vec<_>, Vec<_>) = samples.into_iter().unzip();
    let name = format!("{peers} hostile peers at once");
    table.row(format!("{name}: MB taken"), &megabytes, Target::None);
    table.capped_row(format!("{name}: the victim's peak memory, MiB"), &peak, PEAK_MIB);
    Ok(())
}

/// The megabytes of junk that the victim took, and its peak memory.
fn besiege(bench: &Bench, ground: &mut Ground, peers: u32) -> Result<(f64, f64)> {
    let mut victim = Phone::provisioned(bench, ground, ground.world.teams[0].devices[1])?;
    let peers = (0..peers).map(|number| hostile_peer(bench, ground, number)).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| {
        let calls = peers.iter().map(|peer| scope.spawn(|| peer.dial(&victim, SIEGE))).collect_vec();
        calls.into_iter().try_for_each(|call| crate::join(call).map(drop))
    })?;
    victim.settle()?;
    let taken = victim.gains(ground)?;
    let has_junk = taken.iter().any(|fact| ground.catalog[fact].via >= ground.world.end);
    ensure!(has_junk, "no junk crossed, so the victim was not put to the test");
    Ok((ground.catalog.bytes_of(&taken) as f64 / 1e6, victim.usage()?.peak_private_mib))
}

fn hostile_peer(bench: &Bench, ground: &mut Ground, number: u32) -> Result<Phone> {
    let (date, team) = (ground.tick(), &ground.world.teams[1]);
    let grant = EnrollmentTerms::unguarded(ground.catalog.new_key(), Role::Admin, team.scope);
    let spare = team.devices[0].enrolls(&mut ground.catalog, date, grant);
    ground.sign();
    if number % 4 == 3 {
        return Phone::empty(bench, ground, spare);
    }
    let crowd = (0..MAX_MEMBERS).map(|member| ground.catalog.keys.named(&format!("d{member}"))).collect_vec();
    let crowd = Some(ground.catalog.list(crowd));
    let mut peer = Phone::provisioned(bench, ground, spare)?;
    for (shape, count) in
        [(FloodShape::Rosters, LARGE_ROSTERS_EACH), (FloodShape::Enrollments, ENROLLMENTS_EACH)]
    {
        let junk = ground.flood(spare, shape, count, crowd);
        peer.give(ground, &junk)?;
    }
    Ok(peer)
}
