//! Keyhive's `keyline_memory` beside meetsync: a root, its admin, and the admin's many members.
//!
//! Keyline is timed in memory, on certificates that are verified already. Meetsync's times also include
//! checking the signatures and syncing the disk. Keyline calls this backend a reference, not a fast one.

use anyhow::{Result, anyhow, ensure};
use ed25519_dalek::SigningKey;
use keyhive_crypto::identifier::Identifier;
use keyhive_crypto::verified::Verified;
use keyline::delegation::Delegation;
use keyline::power::Power;
use keyline::revocation::Revocation;
use keyline_memory::state::State;
use meetsync::fact::Role;
use rand::RngExt;
use rayon::prelude::*;

use crate::bench::embedded::Embedded;
use crate::bench::ground::{Batch, Ground};
use crate::bench::table::{Table, Target, number};
use crate::bench::usage::{Cost, timed};
use crate::bench::{Bench, median};
use crate::ledger::Grant;
use crate::world::Member;

const STEPS: [&str; 4] = [
    "take in all, then a question",
    "a question",
    "one more member, then a question",
    "revoke the admin, then a question",
];

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 50_000)]
    members: u32,
    /// Runs for each median, each with new keys
    #[arg(long, default_value_t = 5)]
    repeats: u32,
}

pub fn run(bench: &Bench, args: &Args) -> Result<Vec<Table>> {
    let mut ground = bench.ground(0)?;
    let (mut ours, mut theirs) = (Vec::new(), Vec::new());
    for _ in 0..args.repeats {
        ours.push(meetsync(bench, &mut ground, args.members)?);
        theirs.push(keyline(&mut ground, args.members)?);
    }
    let mut table = Table::new(
        format!(
            "An admin with {} members. Medians in ms by the clock. Only meetsync's include signatures and the disk.",
            number(args.members.into())
        ),
        ["step", "meetsync", "keyline_memory", "keyline ÷ meetsync"],
    );
    for (step, name) in STEPS.iter().enumerate() {
        let [ours, theirs] =
            [&ours, &theirs].map(|runs| median(runs.iter().map(|costs| costs[step].wall_ms)));
        table.row(name, &[ours, theirs, theirs / ours], Target::None);
    }
    Ok(vec![table])
}

/// Times some work that ends in an answer, and checks the answer.
fn step(expected: bool, work: impl FnOnce() -> Result<bool>) -> Result<Cost> {
    let (answer, cost) = timed(work)?;
    ensure!(answer == expected, "a member's standing is wrong");
    Ok(cost)
}

fn meetsync(bench: &Bench, ground: &mut Ground, count: u32) -> Result<[Cost; 4]> {
    let (admin, scope) = (ground.world.teams[0].devices[0], ground.world.teams[0].scope);
    let mut enroll = |count: u32| -> (Vec<Member>, Batch) {
        let (date, ledger) = (ground.tick(), &mut ground.ledger);
        let member = |_| admin.enrolls(ledger, date, Grant::unguarded(ledger.new_key(), Role::Device, scope));
        ((0..count).map(member).collect(), ground.sign())
    };
    let ((members, all), (newcomer, one_more)) = (enroll(count), enroll(1));
    let revocation = ground.revocation(admin);
    let [first, last, newcomer] = [members[0], members[members.len() - 1], newcomer[0]]
        .map(|member| ground.ledger.keys.public(member.key));

    let mut store = Embedded::new(bench, ground)?;
    let device = store.device.clone();
    let ask = |key| Ok(device.trust()?.looks_trusted(&key)?);
    Ok([
        step(true, || store.load(&all).and_then(|()| ask(first)))?,
        step(true, || ask(last))?,
        step(true, || store.commit(&one_more).and_then(|()| ask(newcomer)))?,
        step(false, || store.commit(&revocation).and_then(|()| ask(last)))?,
    ])
}

fn keyline(ground: &mut Ground, count: u32) -> Result<[Cost; 4]> {
    let [root, admin, newcomer] = [(); 3].map(|()| SigningKey::from(ground.random.random::<[u8; 32]>()));
    let seeds: Vec<[u8; 32]> = (0..count).map(|_| ground.random.random()).collect();
    let members: Vec<Identifier> = seeds.par_iter().map(|seed| (&SigningKey::from(seed)).into()).collect();
    let group = Identifier::from(&root);
    let delegate = |by: &SigningKey, to: Identifier, power| {
        Verified::sign_sync(&Delegation::new(to, group, power), by).map_err(|error| anyhow!("{error}"))
    };
    let appointment = delegate(&root, (&admin).into(), Power::Admin)?;
    let revocation = Verified::sign_sync(&Revocation::<()>::new(appointment.digest()), &root);
    let revocation = revocation.map_err(|error| anyhow!("{error}"))?;
    let all = members
        .par_iter()
        .map(|&member| delegate(&admin, member, Power::Edit))
        .collect::<Result<Vec<_>>>()?;
    let one_more = delegate(&admin, (&newcomer).into(), Power::Edit)?;
    let (first, last, newcomer) = (members[0], members[members.len() - 1], Identifier::from(&newcomer));

    let mut state = State::<()>::new();
    let mut insert_and_ask = |certificates: Vec<_>, member| {
        if !certificates.is_empty() {
            state.insert_all(certificates);
        }
        Ok(state.effective_power(group, member).is_some())
    };
    let all = [appointment].into_iter().chain(all).map(Into::into).collect();
    Ok([
        step(true, || insert_and_ask(all, first))?,
        step(true, || insert_and_ask(Vec::new(), last))?,
        step(true, || insert_and_ask(vec![one_more.into()], newcomer))?,
        step(false, || insert_and_ask(vec![revocation.into()], last))?,
    ])
}
