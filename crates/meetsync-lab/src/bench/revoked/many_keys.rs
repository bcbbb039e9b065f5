//! Everyday work in a store with many revoked devices and admins.

use std::time::Instant;

use anyhow::{Result, ensure};
use meetsync::fact::{Role, Scope};
use rand::seq::IndexedRandom;

use super::{Args, cost, rows, table};
use crate::bench::Bench;
use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::Pair;
use crate::bench::table::{Table, number};
use crate::bench::usage::Cost;
use crate::catalog::{EnrollmentTerms, Says};
use crate::history::ms;
use crate::world::{self, Member};

const MEETING_FACTS: u32 = 300;

pub fn measure(bench: &Bench, args: &Args) -> Result<Table> {
    let ground = &mut bench.ground(args.facts)?;
    let mut pairs = [Pair::new(bench, ground)?, Pair::new(bench, ground)?];
    let fallen = fallen_keys(ground, args.keys);
    pairs[1].0.iter_mut().try_for_each(|phone| phone.give(ground, &fallen))?;

    let mut samples = [Vec::new(), Vec::new()];
    for _ in 0..args.repeats {
        let (churn, sponsor) = (ground.churn(MEETING_FACTS), ground.world.teams[0].devices[2]);
        let (hands, fact) = (ground.deal(churn), ground.subkey(sponsor));
        for (pair, samples) in pairs.iter_mut().zip(&mut samples) {
            samples.push(sample(ground, pair, &hands, &fact)?);
        }
    }
    let mut table = table(format!(
        "Hard: {} devices and admins are revoked, each with facts below it. Easy: none is. Medians, in ms.",
        number(args.keys.into())
    ));
    let names = ["start-up", "its first 300-fact meeting", "a new fact", "the next question"];
    rows(&mut table, names.map(String::from), [&samples[0], &samples[1]]);
    Ok(table)
}

fn sample(ground: &mut Ground, pair: &mut Pair, hands: &[Batch; 2], fact: &Batch) -> Result<[Cost; 4]> {
    pair.give(ground, hands)?;
    pair.settle()?;
    pair.0[0].daemon.kill();
    let began = Instant::now();
    pair.0[0].restart()?;
    let start = Cost { wall_ms: ms(began.elapsed()), cpu_ms: pair.0[0].usage()?.cpu_ms };
    let meeting = cost(pair, |pair| pair.meet().map(drop))?;
    pair.confirm(ground)?;
    pair.settle()?;

    let team = &ground.world.teams[0];
    let member = team.devices.choose(&mut ground.random).unwrap_or(&team.devices[0]);
    let (key, scope): (_, Scope) =
        (ground.catalog.keys.public(member.key), ground.catalog[team.scope].parse()?);
    let adding = cost(pair, |pair| pair.0[0].hand(fact))?;
    let question = cost(pair, |pair| {
        ensure!(pair.0[0].client.check(key, Some(&scope))?.is_yes(), "a member of the team was denied");
        Ok(())
    })?;
    pair.0[1].give(ground, fact)?;
    pair.confirm(ground)?;
    Ok([start, meeting, adding, question])
}

/// Spread evenly over the teams. A device has two subkeys. An admin has a device with those, and a roster that
/// outranks all others of its team.
fn fallen_keys(ground: &mut Ground, count: u32) -> Batch {
    let date = ground.tick();
    let catalog = &mut ground.catalog;
    let teams = ground.world.teams.iter().flat_map(|team| [(team, Role::Device), (team, Role::Admin)]);
    for (team, role) in teams.cycle().take(count as usize) {
        let above = catalog[team.devices[0].enrollment];
        let coordinator = Member { key: above.author, enrollment: above.via };
        let mut enroll = |by: Member, role| {
            by.enrolls(catalog, date, EnrollmentTerms::unguarded(catalog.new_key(), role, team.scope))
        };
        let fallen = enroll(if role == Role::Admin { coordinator } else { team.devices[0] }, role);
        let device = if role == Role::Admin { enroll(fallen, Role::Device) } else { fallen };
        for _ in 0..2 {
            enroll(device, Role::Subkey);
        }
        if role == Role::Admin {
            let (version, members) = (u32::MAX.into(), catalog.list([fallen.key]));
            catalog.push(fallen.signs(date, Says::Roster { team: team.scope, version, members }));
        }
        world::revoke(catalog, fallen.enrollment, date);
    }
    ground.sign()
}
