//! Comparing the index, and the verdicts that are read from it, with the audit's own.

use std::fmt::{Debug, Display};

use itertools::Itertools;

use super::MAX_DISAGREEMENTS;
use super::facts::Facts;
use super::verdicts::{TeamVerdict, Verdicts};
use meetsync::fact::{Key, Scope};
use meetsync::platform::in_parallel;
use meetsync::store::sums::{Counts, Digest, Sketch, Sum, Totals};
use meetsync::store::{Result, View, address};
use meetsync::trust::Trust;

/// How many subkeys are asked about, and how many facts are fetched by id. A small store has all its checked.
const SAMPLE: usize = 16 * 1024;
/// How many of a team's members are asked about, and how many of its allowed keys.
const SAMPLE_IN_TEAM: usize = 16;
const CONFLICTS_COMPARED: usize = 1024;

/// Evenly spaced items of a stream.
pub struct Sample<T> {
    pub items: Vec<T>,
    step: usize,
    offered: usize,
}

impl<T> Sample<T> {
    /// A sample of a stream that has at `most` that many items.
    pub fn of(most: usize) -> Self {
        Self { items: Vec::new(), step: most.div_ceil(SAMPLE).max(1), offered: 0 }
    }

    pub fn offer(&mut self, item: T) {
        self.items.extend(self.offered.is_multiple_of(self.step).then_some(item));
        self.offered += 1;
    }
}

/// Checks that the index has `listed`, and sums, exactly the live facts and the revocation markers.
pub fn index(
    view: &View,
    listed: &Counts,
    facts: &Facts,
    marks: &Totals,
    threads: usize,
) -> Result<Vec<String>> {
    let mut totals = marks.clone();
    totals.add(&facts.totals);

    let mut found = Findings::default();
    found.compare("the number of valid facts", view.len(), facts.valid() - 1);
    // While maintenance is still marking a key's slots, the sums are known to be behind.
    if view.has_exact_sums() {
        let is_right =
            |tally: &Counts| (tally.count, tally.ones) == (totals.counts.count, totals.counts.ones);
        found.compare("whether just the live facts and the marks are listed", is_right(listed), true);
        let sums_agree = is_right(&view.sum(&address::everything(), &Counts::default())?)
            && agrees::<Sketch>(view, &totals)?
            && agrees::<Digest>(view, &totals)?;
        found.compare("whether the sums are theirs", sums_agree, true);
    }
    found.0.extend(check_each(threads, &facts.held.items, |id, found| {
        found.compare(format_args!("whether the fact {id} is held"), view.get(id)?.is_some(), true);
        Ok(())
    })?);
    Ok(found.0)
}

fn agrees<S: Sum + Default + PartialEq>(view: &View, totals: &Totals) -> Result<bool> {
    Ok(view.sum(&address::everything(), &S::default())? == *S::of(totals))
}

/// Asks for the standing of every key that was ever more than a subkey, and of a sample of the rest.
pub fn keys(trust: &Trust, verdicts: &Verdicts, threads: usize) -> Result<Vec<String>> {
    check_each(threads, &verdicts.standings, |&(key, expected), found| {
        found.compare(format_args!("the standing of {key}"), trust.standing(&key)?, expected);
        Ok(())
    })
}

/// Asks about a team, some of its keys and the `strangers`.
pub fn team(trust: &Trust, team: &Scope, expected: &TeamVerdict, strangers: &[Key]) -> Result<Vec<String>> {
    let mut found = Findings::default();
    let in_force = trust.apparent_roster(team)?.map(|roster| (roster.version, roster.members));
    found.compare(format_args!("the roster of {team}"), &in_force, &expected.in_force);

    let conflicts = trust.conflicts(Some(team), None, CONFLICTS_COMPARED)?;
    let conflicts = conflicts.iter().map(|conflict| &conflict.version).collect_vec();
    let highest = expected.conflicts.iter().take(CONFLICTS_COMPARED).collect_vec();
    found.compare(format_args!("the conflicts of {team}"), conflicts, highest);

    let members = expected.in_force.as_ref().map_or(&[][..], |(_, members)| members);
    let ours = sample(members.iter(), SAMPLE_IN_TEAM).chain(sample(expected.allowed.iter(), SAMPLE_IN_TEAM));
    for key in ours.chain(strangers).unique() {
        let allowed = trust.looks_allowed(key, team)?;
        found.compare(
            format_args!("whether {key} may act for {team}"),
            allowed,
            expected.allowed.contains(key),
        );
    }
    Ok(found.0)
}

/// Keys that are asked about in every team.
pub fn strangers(verdicts: &Verdicts) -> Vec<Key> {
    sample(verdicts.standings.iter(), 2).map(|(key, _)| *key).collect()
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
fn sample<I: ExactSizeIterator>(items: I, count: usize) -> impl Iterator<Item = I::Item> {
    let step = items.len().div_ceil(count).max(1);
    items.step_by(step)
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
