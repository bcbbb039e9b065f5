//! Brings the devices into each round's state, and starts its meetings.

use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::{Itertools, izip};
use parking_lot::Mutex;

use super::junk::Junk;
use super::meeting::{self, Seat};
use super::plan::Group;
use super::sample::Sample;
use crate::bench::ground::{Batch, Ground};
use crate::bench::meetings::{Stage, side_by_side};
use crate::bench::phone::Phone;
use crate::catalog::KeyRef;

/// Who meets whom in each round. The first of a pair dials, and no device meets the same peer twice in a row.
const PAIRINGS: [[usize; 4]; 3] = [[0, 1, 2, 3], [2, 0, 3, 1], [1, 2, 0, 3]];
/// So many devices are handed facts at once.
const HANDS: usize = 4;

/// `junk` has an item for each round. Nobody has enrolled the `stranger`.
pub fn play(
    stage: &Stage,
    ground: &Ground,
    groups: &[Group],
    junk: &[Junk],
    stranger: KeyRef,
    stagger_ms: u64,
) -> Result<Vec<Sample>> {
    let mut phones = warmed_up(stage, ground, groups)?;
    // For each group, all that any of its devices was handed in the round before.
    let mut handed = vec![Batch::default(); groups.len()];
    let mut samples = Vec::new();
    for (round, junk) in junk.iter().enumerate() {
        let tables = izip!(phones.chunks_mut(4), groups);
        let mut seats = tables.flat_map(|(four, group)| seats(four, group, round, junk)).collect_vec();
        in_turns(seats.iter_mut().enumerate(), |(place, seat)| {
            let (before, after) = seat.side.pieces.split_at(seat.side.junk_place);
            hand(seat.phone, ground, [&handed[place / 4]])?;
            hand(seat.phone, ground, before.iter().chain([&seat.junk]).chain(after))?;
            seat.phone.settle()
        })?;
        in_turns(seats.iter_mut(), Seat::idle_cpu_ms)?;
        samples.extend(side_by_side((0..).zip(seats.as_chunks_mut().0), |(number, pair)| {
            thread::sleep(Duration::from_millis(number * stagger_ms));
            meeting::play(pair, ground, stranger)
        })?);
        let all_of = |four: &[Seat]| {
            Batch::union(four.iter().flat_map(|seat| seat.side.pieces.iter().chain([&seat.junk])))
        };
        handed = seats.chunks(4).map(all_of).collect();
    }
    Ok(samples)
}

/// Four for each group. With two builds, every second one has the listeners'.
fn warmed_up(stage: &Stage, ground: &Ground, groups: &[Group]) -> Result<Vec<Phone>> {
    let members = groups.iter().flat_map(|group| group.devices.iter().copied().enumerate());
    let mut phones = in_turns(members, |(place, who)| stage.phone(ground, place % 2, who))?;
    in_turns(phones.chunks_mut(4).zip(groups), |(four, group)| {
        four.iter_mut().try_for_each(|phone| hand(phone, ground, [&group.recent]))?;
        PAIRINGS[2].into_iter().tuples().try_for_each(|(dialer, listener)| {
            hand(&mut four[dialer], ground, [&group.warm_up])?;
            four[dialer].meet(&four[listener]).map(drop)
        })
    })?;
    Ok(phones)
}

/// The two sides of a group's first meeting in `round`, and then those of its second.
fn seats<'a>(four: &'a mut [Phone], group: &'a Group, round: usize, junk: &Junk) -> Vec<Seat<'a>> {
    let order = PAIRINGS[round % PAIRINGS.len()];
    let devices = four.iter_mut().zip(&group.devices).enumerate();
    let devices = devices.sorted_by_key(|(place, _)| order.iter().position(|it| it == place));
    let sides = group.rounds[round].iter().cartesian_product(0..2);
    devices
        .zip(sides)
        .map(|((_, (phone, who)), (plan, side))| {
            let (side, peer) = (&plan.sides[side], &plan.sides[1 - side]);
            let is_new_to_the_flood = plan.is_first_contact && side.carried.is_empty();
            let junk = if is_new_to_the_flood { Batch::default() } else { junk.share(side.junk, peer.junk) };
            Seat { phone, key: who.key, plan, side, junk }
        })
        .collect()
}

/// Hands it those facts that it lacks, in one request.
fn hand<'a>(phone: &mut Phone, ground: &Ground, batches: impl IntoIterator<Item = &'a Batch>) -> Result<()> {
    phone.gains(ground)?;
    let all = batches.into_iter().flat_map(Batch::iter);
    let lacked = all.filter(|(fact, _)| !phone.held.contains(*fact)).map(|(_, bytes)| bytes).collect_vec();
    if !lacked.is_empty() {
        let results = phone.client.add_facts(&lacked)?;
        ensure!(results.iter().all(|result| result.fate.is_acknowledged()), "a new, valid fact was refused");
    }
    phone.gains(ground).map(drop)
}

/// Does `work` for each item, only a few at once.
fn in_turns<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let queue = Mutex::new(items.into_iter().enumerate().collect_vec().into_iter());
    let next = || queue.lock().next();
    let done = side_by_side(0..HANDS, |_| {
        std::iter::from_fn(next).map(|(place, item)| Ok((place, work(item)?))).collect::<Result<Vec<_>>>()
    })?;
    Ok(done.into_iter().flatten().sorted_by_key(|it| it.0).map(|it| it.1).collect())
}
