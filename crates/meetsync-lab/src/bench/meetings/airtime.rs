//! One live thief's share of a small fleet's airtime.
//!
//! Two fleets play the same meetings with the same honest news. In one, a device starts with the junk of a stolen team
//! admin, whom nobody revokes. The thief's share is what that fleet's links carry more.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use meetsync::Outcome;
use meetsync_cli::api::Answer;
use rand::seq::SliceRandom;

use super::thieves::{Rank, Thief};
use super::traffic::{Traffic, uneven};
use super::{Figures, MEETING, Stage, checks, mean, side_by_side};
use crate::bench::ground::{Batch, Ground};
use crate::bench::phone::Phone;
use crate::catalog::{FactSet, KeyRef};
use crate::link::{Shape, dial};
use crate::world::Member;

const DEVICES: usize = 12;
/// More than the link carries in one meeting, so that the flood never runs dry.
const JUNK_PER_ROUND: usize = 2500;
/// The most that one device brings to a round. The fleet makes about 500 facts a round, and so a day's in 40 rounds.
const MOST_NEWS: usize = 230;

/// Every device has one meeting.
struct Round {
    /// What each device is handed first.
    news: Vec<Batch>,
    /// The first two meet, and so on.
    order: Vec<usize>,
}

struct Plan {
    devices: Vec<Member>,
    rounds: Vec<Round>,
    honest: FactSet,
    /// Each device is asked about this trusted key, and this unknown one, after each meeting.
    asked: [KeyRef; 2],
}

struct Played {
    bytes: u64,
    /// The honest facts that the devices hold at the end, all told.
    honest_facts: u64,
    /// Of each of the plan's questions.
    refused_percent: [f64; 2],
}

pub(super) fn measure(stage: &Stage, ground: &mut Ground) -> Result<Figures> {
    let mut traffic = Traffic::new(ground)?;
    let devices: Vec<Member> = (0..DEVICES).map(|_| traffic.phone(ground)).try_collect()?;
    let junk =
        Thief::new(Rank::TeamAdmin, ground, &mut traffic)?.flood(ground, JUNK_PER_ROUND * stage.meetings);
    let round = |_| {
        let counts = (0..DEVICES).map(|_| uneven(&mut ground.random, MOST_NEWS)).collect_vec();
        let mut order = Vec::from_iter(0..DEVICES);
        order.shuffle(&mut ground.random);
        Round { news: counts.into_iter().map(|count| traffic.news(ground, count)).collect(), order }
    };
    let rounds = (0..stage.meetings).map(round).collect_vec();
    let honest = rounds.iter().flat_map(|round| &round.news).flat_map(|news| &news.facts).collect();
    let asked = [traffic.draw(ground, |_, _| true)?.key, ground.catalog.keys.named("stranger")];
    let (plan, ground) = (Plan { devices, rounds, honest, asked }, &*ground);

    let fleets = side_by_side([Batch::default(), junk], |junk| play(stage, ground, &plan, &junk))?;
    let (quiet, flooded) = (&fleets[0], &fleets[1]);
    Ok(vec![
        ("thief's share, %", 100.0 * (1.0 - quiet.bytes as f64 / flooded.bytes as f64).max(0.0)),
        (
            "honest facts delivered, % of a quiet fleet's",
            100.0 * flooded.honest_facts as f64 / quiet.honest_facts as f64,
        ),
        ("members refused, %", flooded.refused_percent[0]),
        ("unknown keys refused, %", flooded.refused_percent[1]),
        ("members refused in a quiet fleet, %", quiet.refused_percent[0]),
        ("unknown keys refused in a quiet fleet, %", quiet.refused_percent[1]),
    ])
}

/// Every second device has the listeners' build.
fn play(stage: &Stage, ground: &Ground, plan: &Plan, junk: &Batch) -> Result<Played> {
    let mut phones =
        side_by_side(plan.devices.iter().enumerate(), |(number, &who)| stage.phone(ground, number % 2, who))?;
    checks::give(&mut phones[0], ground, junk)?;
    let (mut bytes, mut refusals) = (0, Vec::new());
    for round in &plan.rounds {
        let in_order =
            phones.iter_mut().zip(&round.news).zip(&round.order).sorted_by_key(|(_, place)| **place);
        let meetings = side_by_side(in_order.map(|(side, _)| side).tuples(), |((a, ours), (b, theirs))| {
            checks::give(a, ground, ours)?;
            checks::give(b, ground, theirs)?;
            meet([a, b], ground, plan)
        })?;
        for (carried, refused) in meetings {
            bytes += carried;
            refusals.extend(refused);
        }
    }
    Ok(Played {
        bytes,
        honest_facts: phones.iter().map(|phone| phone.held.intersection_len(&plan.honest)).sum(),
        refused_percent: [0, 1]
            .map(|question| 100.0 * mean(refusals.iter().map(|it| u8::from(it[question]).into()))),
    })
}

/// Returns the bytes on the link, and which questions each side refused afterwards.
fn meet([a, b]: [&mut Phone; 2], ground: &Ground, plan: &Plan) -> Result<(u64, Vec<[bool; 2]>)> {
    let all = &a.held | &b.held;
    let call = dial(a.client.clone(), b.address()?, Shape::STANDARD, MEETING, || true)?;
    let ((_, traffic), report) = call.link.zip(call.claim).context("a meeting failed")?;
    ensure!(report.outcome != Outcome::Refused, "an honest device was refused: {report:?}");
    checks::swapped([a, b], ground)?;
    let [member, stranger] = plan.asked.map(|key| ground.catalog.keys.public(key));
    let check = |phone: &mut Phone| {
        match report.outcome {
            Outcome::Complete => checks::holds(phone, ground, &all)?,
            Outcome::Partial => checks::holds(phone, ground, &(&all & &plan.honest))?,
            _ => {}
        }
        anyhow::Ok([
            checks::is_refused(phone, member, Answer::Trusted)?,
            checks::is_refused(phone, stranger, Answer::Untrusted)?,
        ])
    };
    Ok((traffic.bytes.iter().sum(), [a, b].into_iter().map(check).try_collect()?))
}
