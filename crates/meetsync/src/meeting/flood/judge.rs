//! What a flood is: the narrowest lane that explains a backlog far beyond its siblings'.
//!
//! The judgement is made on the way down the tree, one division at a time. A mistake costs no correctness:
//! an honest lane taken for a flood crosses last, and a flood taken for honest gets its fair share.

use itertools::Itertools;

use crate::meeting::sets::{Aside, Gauge, Selection};
use crate::store::{Path, Result, Section, View};
use crate::trust::Trust;

/// A smaller backlog crosses in under a second, and is never a flood.
pub const LEAST_FLOOD: u64 = 512;
/// Honest teams differ a lot: under Zipf's law the busiest has 30 times the backlog of its typical busy sibling.
const FAR_BEYOND: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspicion {
    /// It has had no sibling to be compared with, so its children must tell.
    Unjudged,
    Cleared,
    /// Its backlog is over `bar`. If it is `outsized` too, it is far beyond its siblings in all that it holds.
    Suspect {
        bar: u64,
        outsized: bool,
    },
    /// Only ever one key's own facts. A lane is found to be a flood when it is divided.
    Flood,
}

/// A part as the judge sees it.
#[derive(Clone, Copy)]
pub struct Evidence<'a> {
    pub path: &'a Path,
    pub backlog: u64,
    /// How many facts the side with fewer holds, and the side with more.
    pub shared: u64,
    pub size: u64,
}

impl<'a> Evidence<'a> {
    /// For a device that held nothing.
    pub fn of_held(path: &'a Path, size: u64) -> Self {
        Self { path, backlog: size, shared: 0, size }
    }

    /// The backlog that honest growth does not explain. Small lanes cross first, so at the end of any catching
    /// up the largest are left with nothing beside them. What tells those from floods is their history.
    fn excess(&self, outsized: bool) -> u64 {
        self.backlog.saturating_sub(if outsized { 0 } else { self.shared / 2 })
    }
}

/// Whether a path that is only remembered as a flood may be set aside without a fresh judgement. Otherwise
/// one lie about a whole region would keep every later backlog there from counting as honest.
///
/// Both sides must find it so, since only the one that holds a flood can tell that a narrower lane explains it.
pub fn is_plausible(trust: &Trust, path: &Path, mine: &Gauge, theirs: &Gauge) -> Result<bool> {
    const LEAST_SPREAD: u64 = 8;
    let (backlog, shared) = (mine.difference(theirs), mine.count.min(theirs.count));
    let is_harmless = path.is_own() || !trust.is_live(&path.split().0)?;
    let is_large = Evidence { path, backlog, shared, size: 0 }.excess(is_harmless) >= LEAST_FLOOD;
    if is_harmless || !is_large {
        return Ok(is_large);
    }
    let lane = Selection::new(&Section::ALL, path.clone(), true);
    let (parts, _) = lane.divide(trust.view(), &Aside::default(), false, None)?;
    Ok(parts.values().all(|part| part.count < backlog / LEAST_SPREAD))
}

/// Judges the parts of `parent`. `None` if `parent` as a whole is the flood. It has at least so many
/// `children`: those with nothing in this section are no parts, but they are siblings.
pub fn judge(
    parent: &Path,
    suspicion: Suspicion,
    parts: &[Evidence],
    children: usize,
    least: u64,
) -> Option<Vec<Suspicion>> {
    let (backlogs, sizes) = (
        Siblings::of(parent, parts, children, |part| part.backlog),
        Siblings::of(parent, parts, children, |part| part.size),
    );
    let judge_part = |part: &Evidence| {
        let is_outsized = sizes.far_beyond(part.path, part.size).is_some_and(|bar| part.size >= bar);
        let (bar, outsized) = match (backlogs.far_beyond(part.path, part.backlog), suspicion) {
            _ if parent.0.is_empty() || part.path.split().0.is_empty() => return Suspicion::Unjudged,
            _ if parent.is_own() => return Suspicion::Cleared,
            (bar, Suspicion::Suspect { bar: inherited, outsized }) => {
                (bar.unwrap_or(inherited), outsized || is_outsized)
            }
            (Some(bar), _) => (bar, is_outsized),
            (None, Suspicion::Unjudged) if part.path.is_own() => (least, false),
            (None, inherited) => return inherited,
        };
        match bar.max(least) {
            bar if part.path.is_own() && part.excess(outsized) >= bar => Suspicion::Flood,
            bar if !part.path.is_own() && part.backlog >= bar => Suspicion::Suspect { bar, outsized },
            _ => Suspicion::Cleared,
        }
    };
    let judged: Vec<Suspicion> = parts.iter().map(judge_part).collect();
    let Suspicion::Suspect { bar, outsized } = suspicion else { return Some(judged) };
    let unexplained = parts.iter().zip(&judged).filter(|(_, judged)| **judged == Suspicion::Cleared);
    (unexplained.map(|(part, _)| part.excess(outsized)).sum::<u64>() < bar).then_some(judged)
}

/// How many children of a lane have signed an enrollment or a roster. Zero if they are too many to count.
pub fn children(view: &View, path: &Path) -> Result<usize> {
    let Some(lane) = path.as_lane() else { return Ok(0) };
    let children = Selection::new(&[Section::Rest], lane.path(), true).children(view)?;
    Ok(children.iter().flatten().filter(|child| !child.is_own()).count())
}

/// One measure of the child lanes of a lane, largest first.
struct Siblings(Vec<u64>);

impl Siblings {
    fn of(parent: &Path, parts: &[Evidence], children: usize, measure: fn(&Evidence) -> u64) -> Self {
        let lanes = parts.iter().filter(|part| parent.as_lane().is_some() && !part.path.is_own());
        Self(lanes.map(measure).sorted().rev().pad_using(children, |_| 0).collect())
    }

    /// What would be far beyond the siblings of the part at `path`, whose own measure is `own`, if it has any.
    fn far_beyond(&self, path: &Path, own: u64) -> Option<u64> {
        // Not the busiest sibling, which may be flooding too, but the busiest after an eighth of them.
        let rank = self.0.len() / 8;
        let is_above = !path.is_own() && self.0.get(rank).is_some_and(|typical| own >= *typical);
        self.0.get(rank + usize::from(is_above)).map(|typical| typical.saturating_mul(FAR_BEYOND))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;
    use crate::store::Lane;

    const SUSPECT: Suspicion = Suspicion::Suspect { bar: LEAST_FLOOD, outsized: false };

    /// Which children are suspect, or `None` if the parent is the flood.
    fn suspects(parent: Suspicion, backlogs: &[u64]) -> Option<Vec<usize>> {
        suspects_with_history(parent, backlogs, 0)
    }

    fn suspects_with_history(parent: Suspicion, backlogs: &[u64], shared: u64) -> Option<Vec<usize>> {
        let lane = Lane::default().child(Key([0; 32]));
        let paths: Vec<Path> = (0..backlogs.len()).map(|i| lane.child(Key([i as u8; 32])).path()).collect();
        let evidence = |(path, &backlog)| Evidence { path, backlog, shared, size: shared + backlog };
        let parts = paths.iter().zip(backlogs).map(evidence).collect_vec();
        let judged = judge(&lane.path(), parent, &parts, 0, LEAST_FLOOD)?;
        Some((0..judged.len()).filter(|i| matches!(judged[*i], Suspicion::Suspect { .. })).collect())
    }

    #[test]
    fn the_busiest_honest_team_is_no_flood() {
        let zipf: Vec<u64> =
            (0..100).map(|t| (53_000.0 / (1.0 + 25.0 * f64::from(t)).powf(0.6)) as u64).collect();
        assert_eq!(suspects(Suspicion::Cleared, &zipf), Some(vec![]));
    }

    #[test]
    fn flooders_do_not_hide_each_other() {
        let mut backlogs = vec![3; 25];
        backlogs[..3].fill(1_000_000);
        assert_eq!(suspects(Suspicion::Unjudged, &backlogs), Some(vec![0, 1, 2]));
    }

    #[test]
    fn a_flood_spread_over_many_keys_is_their_sponsors() {
        assert_eq!(suspects(SUSPECT, &[1000; 200]), None);
        assert_eq!(suspects(Suspicion::Unjudged, &[1000; 200]), Some(vec![]));
    }

    #[test]
    fn the_last_region_of_a_long_catching_up_is_no_flood() {
        assert_eq!(suspects_with_history(SUSPECT, &[50; 100], 1000), Some(vec![]));
    }

    #[test]
    fn an_only_child_is_as_suspect_as_its_parent() {
        assert_eq!(suspects(Suspicion::Unjudged, &[1_000_000]), Some(vec![]));
        assert_eq!(suspects(SUSPECT, &[1_000_000]), Some(vec![0]));
    }
}
