//! Holds the library to the model whose laws are proved in `verification/proof/`. `scripts/prove` makes the cases and
//! their answers.

mod case;
mod replay;
mod world;

use std::collections::BTreeSet;
use std::iter::successors;

use rayon::prelude::*;

use case::{Case, cases};
use replay::{Order, Replay};
use world::World;

fn for_every_case(check: impl Fn(&Case, &World) + Sync) {
    let checked = cases().par_bridge().inspect(|case| check(case, &World::of(case))).count();
    assert!(checked > 0);
}

#[test]
fn validity_and_verdicts_are_the_models_in_any_order() {
    for_every_case(|case, world| {
        let (whole, part) = (&case.whole, &case.part);
        for (expected, order) in [
            (whole, Order::AsSigned),
            (whole, Order::Backwards),
            (whole, Order::Shuffled),
            (part, Order::Shuffled),
        ] {
            let context = format!("case {}, {order:?}", case.seed);
            let replay = Replay::new(case, world).given(&expected.holds, order);
            assert_eq!(replay.valid(&expected.holds), expected.valid, "{context}");
            assert_eq!(replay.verdicts(), expected.verdicts, "{context}");
            assert_eq!(replay.maintained().restarted().verdicts(), expected.verdicts, "{context}, restarted");
        }
    });
}

fn compacted<'a>(case: &'a Case, world: &'a World, order: Order) -> Replay<'a> {
    let replay = Replay::new(case, world).given(&case.part.holds, order);
    replay.device.compact(&mut |_, _| {}).unwrap();
    assert_eq!(replay.verdicts(), case.part.verdicts, "case {}, {order:?}", case.seed);
    replay
}

#[test]
fn compaction_changes_no_verdict_after_facts_that_bring_their_chains() {
    for_every_case(|case, world| {
        let rest = &case.whole.valid - &case.part.holds;
        let with_chains =
            rest.into_iter().flat_map(|place| successors(Some(place), |place| case.via(*place)));
        // A notice that is not valid revokes too, so the facts that have no chain come as well.
        let further = &with_chains.collect::<BTreeSet<_>>() | &(&case.whole.holds - &case.part.holds);
        let replay = compacted(case, world, Order::Shuffled).given(&further, Order::Shuffled);
        assert_eq!(replay.verdicts(), case.whole.verdicts, "case {}", case.seed);
    });
}

/// Without their chains, it matters just what was dropped. In another order a device may keep more than the model:
/// a fact that waited and then turned out invalid stays, and so does its chain.
#[test]
fn compaction_drops_what_the_model_drops() {
    for_every_case(|case, world| {
        let rest = &case.whole.holds - &case.part.holds;
        let replay = compacted(case, world, Order::AsSigned).given(&rest, Order::Shuffled);
        assert_eq!(replay.verdicts(), case.compacted_and_completed, "case {}", case.seed);
    });
}

#[test]
fn answers_rest_on_what_they_do_in_the_model() {
    for_every_case(|case, world| {
        let [whole, part] = [(&case.whole, Order::Shuffled), (&case.part, Order::Backwards)]
            .map(|(side, order)| Replay::new(case, world).given(&side.holds, order).maintained());
        assert_eq!(whole.agreed_with(&part), case.whole_agrees, "case {}", case.seed);
        assert_eq!(part.agreed_with(&whole), case.part_agrees, "case {}, the other way", case.seed);
    });
}
