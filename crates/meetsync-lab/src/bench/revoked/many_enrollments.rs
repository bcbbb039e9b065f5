//! Revoking a key that has been enrolled very often, and so has one large slot or very many.

use anyhow::{Result, ensure};
use meetsync::fact::Role;

use super::{Args, cost, rows, table};
use crate::bench::Bench;
use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::Pair;
use crate::bench::table::{Table, number};
use crate::bench::usage::Cost;
use crate::catalog::EnrollmentTerms;
use crate::world::Member;

#[derive(Clone, Copy, PartialEq, Eq, strum::Display)]
enum Sponsors {
    #[strum(to_string = "one sponsor")]
    One,
    #[strum(to_string = "a sponsor each")]
    Each,
}

pub fn measure(bench: &Bench, args: &Args) -> Result<Table> {
    let ground = &mut bench.ground(args.facts)?;
    let mut table = table(format!(
        "Revoking a device. Hard: it has {} enrollments. Easy: it has one, in the same store. Medians, in ms.",
        number(args.enrollments.into())
    ));
    for sponsors in [Sponsors::One, Sponsors::Each] {
        let ([warm_up, ordinary, popular], enrollments) = enroll_often(ground, args.enrollments, sponsors);
        let mut samples = [Vec::new(), Vec::new()];
        for _ in 0..args.repeats.div_ceil(5) {
            let mut pair = Pair::new(bench, ground)?;
            pair.0.iter_mut().try_for_each(|phone| phone.give(ground, &enrollments))?;
            pair.settle()?;
            pair.meet()?;
            // The first revocation also warms the caches, which would flatter whichever came second.
            revoke(ground, &mut pair, warm_up)?;
            for (member, samples) in [ordinary, popular].into_iter().zip(&mut samples) {
                samples.push(revoke(ground, &mut pair, member)?);
            }
        }
        let names = ["up to the changed answer", "the meeting that carries it", "with all later work"];
        rows(&mut table, names.map(|name| format!("{sponsors}: {name}")), [&samples[0], &samples[1]]);
    }
    Ok(table)
}

/// Two devices with one enrollment and one with `count`. None has a fact below it.
fn enroll_often(ground: &mut Ground, count: u32, sponsors: Sponsors) -> ([Member; 3], Batch) {
    let (admin, scope) = (ground.world.teams[1].devices[0], ground.world.teams[1].scope);
    let grant =
        EnrollmentTerms::unguarded(ground.catalog.keys.named(&sponsors.to_string()), Role::Device, scope);
    let date = ground.tick();
    let first = admin.enrolls(&mut ground.catalog, date, grant);
    for _ in 1..count {
        let (date, catalog) = (ground.tick(), &mut ground.catalog);
        let sponsor = match sponsors {
            Sponsors::One => admin,
            Sponsors::Each => admin.enrolls(
                catalog,
                date,
                EnrollmentTerms::unguarded(catalog.new_key(), Role::Admin, scope),
            ),
        };
        sponsor.enrolls(catalog, date, grant);
    }
    let [one, another] = [(); 2].map(|()| {
        let grant = EnrollmentTerms { key: ground.catalog.new_key(), ..grant };
        admin.enrolls(&mut ground.catalog, date, grant)
    });
    ([one, another, first], ground.sign())
}

fn revoke(ground: &mut Ground, pair: &mut Pair, member: Member) -> Result<[Cost; 3]> {
    let (key, revocation) = (ground.catalog.keys.public(member.key), ground.revocation(member));
    let expect = |pair: &mut Pair, side: usize, is_trusted| {
        ensure!(pair.0[side].client.check(key, None)?.is_yes() == is_trusted, "a wrong answer for {key}");
        Ok(())
    };
    (0..2).try_for_each(|side| expect(pair, side, true))?;
    let locally = cost(pair, |pair| pair.0[0].hand(&revocation).and_then(|()| expect(pair, 0, false)))?;
    let meeting = cost(pair, |pair| pair.meet().and_then(|_| expect(pair, 1, false)))?;
    let later = cost(pair, Pair::settle)?;
    pair.0.iter_mut().try_for_each(|phone| phone.confirm(ground, &revocation.facts))?;
    let sum = |figure: fn(Cost) -> f64| [locally, meeting, later].map(figure).iter().sum();
    Ok([locally, meeting, Cost { wall_ms: sum(|cost| cost.wall_ms), cpu_ms: sum(|cost| cost.cpu_ms) }])
}
