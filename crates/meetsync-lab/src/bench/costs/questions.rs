//! "May this key act for that team?", about every team: the verdict alone, and the whole request to a running device.

use anyhow::{Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Args, rows};
use crate::bench::Bench;
use crate::bench::embedded::Embedded;
use crate::bench::phone::Pair;
use crate::bench::table::Table;
use crate::bench::usage::timed;
use crate::report::Distribution;

/// Between two new facts, which keep remembered answers from serving.
const QUESTIONS_PER_FACT: usize = 50;

pub fn measure(bench: &Bench, args: &Args, table: &mut Table) -> Result<()> {
    let mut ground = bench.ground(args.facts)?;
    let (mut store, pair) = (Embedded::new(bench, &ground)?, Pair::new(bench, &ground)?);
    let (teams, mut questions) = (&ground.world.teams, Vec::new());
    for (team, next) in teams.iter().zip(teams.iter().cycle().skip(1)) {
        for (of, is_allowed) in [(team, true), (next, false)] {
            let device = of.devices.choose(&mut ground.random).unwrap_or(&of.devices[0]);
            questions.push((
                ground.catalog.keys.public(device.key),
                ground.catalog[team.scope].parse()?,
                is_allowed,
            ));
        }
    }
    let (mut any, mut again) = (Vec::new(), Vec::new());
    // The first round only fills the system's page cache.
    for _ in 0..2 {
        (any, again) = (Vec::new(), Vec::new());
        questions.shuffle(&mut ground.random);
        for some in questions.chunks(QUESTIONS_PER_FACT) {
            for samples in [&mut any, &mut again] {
                store.commit(&ground.churn(1))?;
                for (key, team, is_allowed) in some {
                    let (answer, cost) = timed(|| Ok(store.device.trust()?.looks_allowed(key, team)?))?;
                    ensure!(answer == *is_allowed, "a wrong answer for {key} in {team}");
                    samples.push(Some(cost.cpu_ms * 1e3));
                }
            }
        }
    }
    for (name, samples) in [("question, any team", any), ("question, asked lately", again)] {
        let Distribution { p50, p99, .. } = Distribution::of(samples);
        let [median, slowest] = [p50, p99].map(|figure| figure.unwrap_or(f64::NAN));
        rows(name, [("median µs", median), ("slowest 1%, µs", slowest)], table);
    }

    // A device answers only once it has met a peer.
    pair.meet()?;
    let (mut client, before) = (pair.0[0].client.clone(), pair.0[0].usage()?);
    for (key, team, is_allowed) in &questions {
        ensure!(
            client.check(*key, Some(team))?.is_yes() == *is_allowed,
            "a wrong answer for {key} in {team}"
        );
    }
    let each = (pair.0[0].usage()?.cpu_ms - before.cpu_ms) * 1e3 / questions.len() as f64;
    rows("question, by the local API", [("mean µs", each)], table);
    Ok(())
}
