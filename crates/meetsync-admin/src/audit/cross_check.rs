//! Comparing the index, and the verdicts that are read from it, with the audit's own.

use std::fmt::{Debug, Display};

use itertools::Itertools;

use super::MAX_DISAGREEMENTS;
use super::facts::{FactRow, Facts, Kind};
use super::valid_set::ValidSet;
use super::verdicts::Verdicts;
use meetsync::fact::FactId;
use meetsync::platform::in_parallel;
use meetsync::store::sums::{Counts, Digest, Sketch, Sum, Totals};
use meetsync::store::{Result, View, address};
use meetsync::trust::Trust;

/// How many subkeys are asked about, and how many facts are fetched by id. A small store has all its checked.
const SAMPLE: usize = 16 * 1024;
/// How many of a team's members are asked about, and how many of its allowed keys.
const SAMPLE_IN_TEAM: usize = 16;
const CONFLICTS_COMPARED: usize = 1024;

/// Reads all of the index, and checks that it lists and sums exactly the live facts and the marks.
pub fn index(view: &View, facts: &Facts, threads: usize) -> Result<Vec<String>> {
    let listed = view.read_whole_index()?;
    let is_held = |row: &&FactRow| !matches!(row.kind, Kind::Charter | Kind::Pending);
    let live =
        |rows: &[FactRow]| sum(rows.iter().filter(is_held).filter(|row| row.is_live).map(|row| &row.id));
    let mut totals = sum(facts.marks.iter());
    in_parallel(threads, &facts.rows, live).iter().for_each(|share| totals.add(share));

    let mut found = Findings::default();
    found.compare("the number of valid facts", view.len(), facts.rows.iter().filter(is_held).count() as u64);
    // While maintenance is still marking a key's slots, the sums are known to be behind.
    if view.has_exact_sums() {
        let is_right =
            |tally: &Counts| (tally.count, tally.ones) == (totals.counts.count, totals.counts.ones);
        found.compare("whether just the live facts and the marks are listed", is_right(&listed), true);
        let sums_agree = is_right(&view.sum(&address::everything(), &Counts::default())?)
            && agrees::<Sketch>(view, &totals)?
            && agrees::<Digest>(view, &totals)?;
        found.compare("whether the sums are theirs", sums_agree, true);
    }
    let ids = sample(|| facts.rows.iter().filter(is_held), SAMPLE).map(|row| row.id).collect_vec();
    found.0.extend(check_each(threads, &ids, |id, found| {
        found.compare(format_args!("whether the fact {id} is held"), view.get(id)?.is_some(), true);
        Ok(())
    })?);
    Ok(found.0)
}

fn sum<'a>(ids: impl Iterator<Item = &'a FactId>) -> Totals {
    let mut totals = Totals::default();
    ids.for_each(|id| totals.insert(id));
    totals
}

fn agrees<S: Sum + Default + PartialEq>(view: &View, totals: &Totals) -> Result<bool> {
    Ok(view.sum(&address::everything(), &S::default())? == *S::of(totals))
}

/// Asks for the standing of every key that was ever more than a subkey, and of a sample of the rest.
pub fn keys(trust: &Trust, set: &ValidSet, verdicts: &Verdicts, threads: usize) -> Result<Vec<String>> {
    let devices = verdicts.keys().filter(|known| known.was_ever_a_device());
    let enrolled = devices.chain(sample(|| verdicts.keys(), SAMPLE)).map(|known| known.key);
    // In order, so that every audit of a store asks the same.
    let revoked = set.revoked.iter().sorted_unstable().collect_vec();
    let revoked = sample(|| revoked.iter(), SAMPLE).map(|key| **key);
    let keys = enrolled.chain(revoked).sorted_unstable().dedup().collect_vec();
    check_each(threads, &keys, |&key, found| {
        let expected = verdicts.standing(&verdicts.find(key));
        found.compare(format_args!("the standing of {key}"), trust.standing(&key)?, expected);
        Ok(())
    })
}

/// Asks about every team that has a valid roster, live or not.
pub fn teams(trust: &Trust, verdicts: &Verdicts, threads: usize) -> Result<Vec<String>> {
    let teams = verdicts.teams.values().iter().zip(0..).collect_vec();
    let strangers = sample(|| verdicts.keys(), 2).map(|known| known.key).collect_vec();
    check_each(threads, &teams, |&(team, number), found| {
        let expected = verdicts.team(number, trust.view())?;
        let in_force = trust.apparent_roster(team)?.map(|roster| (roster.version, roster.members));
        found.compare(format_args!("the roster of {team}"), &in_force, &expected.in_force);

        let conflicts = trust.conflicts(Some(team), None, CONFLICTS_COMPARED)?;
        let conflicts = conflicts.iter().map(|conflict| &conflict.version).collect_vec();
        let highest = expected.conflicts.iter().take(CONFLICTS_COMPARED).collect_vec();
        found.compare(format_args!("the conflicts of {team}"), conflicts, highest);

        let members = expected.in_force.as_ref().map_or(&[][..], |(_, members)| members);
        let ours = sample(|| members.iter(), SAMPLE_IN_TEAM)
            .chain(sample(|| expected.allowed.iter(), SAMPLE_IN_TEAM));
        for key in ours.chain(&strangers).unique() {
            let allowed = trust.looks_allowed(key, team)?;
            found.compare(
                format_args!("whether {key} may act for {team}"),
                allowed,
                expected.allowed.contains(key),
            );
        }
        Ok(())
    })
}

#[derive(Default)]
struct Findings(Vec<String>);

impl Findings {
    fn compare<T: PartialEq + Debug>(&mut self, what: impl Display, indexed: T, recomputed: T) {
        if indexed != recomputed && self.0.len() < MAX_DISAGREEMENTS {
            self.0.push(format!("{what}: the index gives {indexed:?}, but it should be {recomputed:?}"));
        }
    }
}

/// Up to `count` items, evenly spaced.
fn sample<I: Iterator>(items: impl Fn() -> I, count: usize) -> impl Iterator<Item = I::Item> {
    items().step_by(items().count().div_ceil(count).max(1))
}

fn check_each<T: Sync>(
    threads: usize,
    items: &[T],
    check: impl Fn(&T, &mut Findings) -> Result<()> + Sync,
) -> Result<Vec<String>> {
    let check_share = |share: &[T]| {
        let mut found = Findings::default();
        share.iter().try_for_each(|item| check(item, &mut found)).map(|()| found.0)
    };
    in_parallel(threads, items, check_share).into_iter().flatten_ok().collect()
}
