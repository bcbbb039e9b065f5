//! Which of her rosters below a gap an admin copies, if the leaver's revocation has cut them off first.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use crate::device::Error;
use crate::fact::Roster;
use crate::store::Listing;
use crate::trust::Trust;

/// The version from which `rosters` are copied. They lie below her `latest`, highest first, each with whether it is live.
pub fn highest_needed(
    trust: &Trust,
    rosters: &[(Listing, bool)],
    latest: &Roster,
) -> Result<Option<u64>, Error> {
    let Some(needed) = highest_needed_for_a_removal(trust, rosters)? else { return Ok(None) };
    Ok(Some(before_dropped_additions(trust, rosters, needed, latest)?.unwrap_or(needed)))
}

/// The version from which `rosters`, highest first, must be copied so that no removal is lost. One holds a removal if it
/// has no live copy, and lacks a member of what would be in force in its place. Her later ones go with it, lest it stand
/// in for them, but only up to the next live version, which stands in for those above.
fn highest_needed_for_a_removal(trust: &Trust, rosters: &[(Listing, bool)]) -> Result<Option<u64>, Error> {
    let live = rosters.iter().filter(|(_, is_live)| *is_live);
    let live: HashSet<_> = live.map(|(one, _)| (one.version, one.members)).collect();
    let mut highest_by_fallback = HashMap::new();
    for (one, _) in rosters.iter().filter(|(one, _)| !live.contains(&(one.version, one.members))) {
        let (fallback, drops) = trust.compare_with_fallback(&trust.view().roster_at(one.at)?.0)?;
        let highest = *highest_by_fallback.entry(fallback).or_insert(one.version);
        if drops {
            return Ok(Some(highest));
        }
    }
    Ok(None)
}

/// The highest version, from `needed` down, that lists nobody whom her `latest` lacks, if those above it only add
/// members. It then stands in for them and lets in fewer, so both her removal and one in the gap are kept.
fn before_dropped_additions(
    trust: &Trust,
    rosters: &[(Listing, bool)],
    needed: u64,
    latest: &Roster,
) -> Result<Option<u64>, Error> {
    let lower = rosters.iter().map(|(one, _)| one).filter(|one| one.version <= needed);
    let mut lower = lower.unique_by(|one| (one.version, one.members)).peekable();
    let mut above = None::<Roster>;
    while let Some(one) = lower.next() {
        let (roster, _) = trust.view().roster_at(one.at)?;
        // It must itself be what a conflict falls back to, so no rival or live version may be in its way.
        let top = above.as_ref().unwrap_or(&roster);
        let (fallback, _) = trust.compare_with_fallback(top)?;
        if fallback.is_none_or(|version| version >= one.version)
            || trust.is_in_conflict(&roster.team, one.version)?
            || lower.peek().is_some_and(|next| next.version == one.version)
            || !roster.members.iter().all(|key| top.lists(key))
        {
            break;
        }
        if roster.members.iter().all(|key| latest.lists(key)) {
            return Ok(Some(one.version));
        }
        above = Some(roster);
    }
    Ok(None)
}
