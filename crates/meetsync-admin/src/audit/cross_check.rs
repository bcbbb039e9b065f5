//! Comparing the index, and the verdicts that are read from it, with the audit's own.

use std::collections::HashSet;
use std::fmt::{Debug, Display};

use itertools::Itertools;

use super::MAX_DISAGREEMENTS;
use super::numbering::Number;
use super::valid_set::{Says, ValidSet};
use super::verdicts::Verdicts;
use meetsync::Standing;
use meetsync::fact::Role;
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
pub fn index(view: &View, set: &ValidSet, verdicts: &Verdicts, threads: usize) -> Result<Vec<String>> {
    let listed = view.read_whole_index()?;
    let ids = &set.ids.values()[1..];
    let live = ids.iter().zip(&verdicts.live[1..]).filter(|(_, live)| **live).map(|(id, _)| *id);
    let items = live.chain(verdicts.marks(set)).collect_vec();
    let mut totals = Totals::default();
    let sum_share = |ids: &[_]| {
        let mut totals = Totals::default();
        ids.iter().for_each(|id| totals.insert(id));
        totals
    };
    in_parallel(threads, &items, sum_share).iter().for_each(|share| totals.add(share));

    let mut found = Findings::default();
    found.compare("the number of valid facts", view.len(), ids.len() as u64);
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
    found.0.extend(check_each(threads, &sample(ids.iter(), SAMPLE).collect_vec(), |id, found| {
        found.compare(format_args!("whether the fact {id} is held"), view.get(id)?.is_some(), true);
        Ok(())
    })?);
    Ok(found.0)
}

fn agrees<S: Sum + Default + PartialEq>(view: &View, totals: &Totals) -> Result<bool> {
    Ok(view.sum(&address::everything(), &S::default())? == *S::of(totals))
}

/// Asks for the standing of every key that was ever more than a subkey, and of a sample of the rest.
pub fn keys(trust: &Trust, set: &ValidSet, verdicts: &Verdicts, threads: usize) -> Result<Vec<String>> {
    let devices = set.rows.iter().filter_map(|row| match row.says {
        Says::Enrollment { key, terms } if set.terms[terms].role != Role::Subkey => Some(key),
        _ => None,
    });
    let roots = set.charter.roots.iter().filter_map(|root| set.keys.find(root));
    let others = sample(0..set.keys.values().len() as Number, SAMPLE);
    let known: HashSet<Number> = set
        .rows
        .iter()
        .filter_map(|row| if let Says::Enrollment { key, .. } = row.says { Some(key) } else { None })
        .collect();
    let keys = roots.chain(devices).chain(others).sorted_unstable().dedup().collect_vec();
    check_each(threads, &keys, |&number, found| {
        let expected = match (verdicts.revoked[number as usize], verdicts.trusted[number as usize]) {
            (true, _) => Standing::Revoked,
            (false, true) => Standing::Trusted,
            (false, false) if known.contains(&number) => Standing::CutOff,
            (false, false) => Standing::Unknown,
        };
        let key = set.keys[number];
        found.compare(format_args!("the standing of {key}"), trust.standing(&key)?, expected);
        Ok(())
    })
}

/// Asks about every team that has a valid roster, live or not.
pub fn teams(trust: &Trust, set: &ValidSet, verdicts: &Verdicts, threads: usize) -> Result<Vec<String>> {
    let teams = set.teams.values().iter().zip(0..).collect_vec();
    check_each(threads, &teams, |&(team, number), found| {
        let expected = verdicts.team(set, number, trust.view())?;
        let in_force = trust.apparent_roster(team)?.map(|roster| (roster.version, roster.members));
        found.compare(format_args!("the roster of {team}"), &in_force, &expected.in_force);

        let conflicts = trust.conflicts(Some(team), None, CONFLICTS_COMPARED)?;
        let conflicts = conflicts.iter().map(|conflict| &conflict.version).collect_vec();
        let highest = expected.conflicts.iter().take(CONFLICTS_COMPARED).collect_vec();
        found.compare(format_args!("the conflicts of {team}"), conflicts, highest);

        let members = expected.in_force.as_ref().map_or(&[][..], |(_, members)| members);
        let strangers = sample(set.keys.values().iter(), 2);
        let ours =
            sample(members.iter(), SAMPLE_IN_TEAM).chain(sample(expected.allowed.iter(), SAMPLE_IN_TEAM));
        for key in ours.chain(strangers).unique() {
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
