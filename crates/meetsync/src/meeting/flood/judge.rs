//! What a flood is: the narrowest lane that explains a backlog far beyond its siblings'.
//!
//! The judgement is made on the way down the tree, one division at a time. A mistake costs no correctness:
//! an honest lane taken for a flood crosses last, and a flood taken for honest gets its fair share.

use super::Aside;
use crate::meeting::reconcile::Selection;
use crate::store::{Path, Result, Section, View};

/// A smaller backlog crosses in under a second, and is never a flood.
pub const LEAST_FLOOD: u64 = 512;
/// Honest teams differ a lot: under Zipf's law the busiest has 30 times the backlog of its typical busy sibling.
const FAR_BEYOND: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Suspicion {
    /// It has had no sibling to be compared with, so its children must tell.
    Unjudged,
    Cleared,
    /// Its backlog is over `bar`. It is a flood, unless narrower parts of it explain that.
    Suspect {
        bar: u64,
    },
}

/// Judges the parts of `parent` by their backlogs. `None` if `parent` as a whole is the flood.
pub fn judge(
    parent: &Path,
    suspicion: Suspicion,
    parts: &[(&Path, u64)],
    least: u64,
) -> Option<Vec<Suspicion>> {
    let mut lanes: Vec<u64> =
        parts.iter().filter(|(path, _)| !path.is_own()).map(|(_, backlog)| *backlog).collect();
    lanes.sort_unstable_by(|a, b| b.cmp(a));
    let against =
        |backlog: u64, bar: u64| if backlog >= bar { Suspicion::Suspect { bar } } else { Suspicion::Cleared };
    let judge_part = |&(path, backlog): &(&Path, u64)| {
        // Not the busiest sibling, which may be flooding too, but the busiest after an eighth of them.
        let rank = lanes.len() / 8;
        let is_above = !path.is_own() && lanes.get(rank).is_some_and(|typical| backlog >= *typical);
        let typical = lanes.get(rank + usize::from(is_above)).filter(|_| parent.as_lane().is_some());
        match (typical, suspicion) {
            _ if parent.0.is_empty() || path.split().0.is_empty() => Suspicion::Unjudged,
            _ if parent.is_own() => Suspicion::Cleared,
            (Some(typical), _) => against(backlog, least.max(typical.saturating_mul(FAR_BEYOND))),
            (None, Suspicion::Suspect { bar }) => against(backlog, bar),
            (None, Suspicion::Unjudged) if path.is_own() => against(backlog, least),
            (None, inherited) => inherited,
        }
    };
    let judged: Vec<Suspicion> = parts.iter().map(judge_part).collect();
    let is_suspect = |suspicion: &Suspicion| matches!(suspicion, Suspicion::Suspect { .. });
    let unexplained = parts.iter().zip(&judged).filter(|(_, judged)| !is_suspect(judged));
    let unexplained = unexplained.fold(0u64, |sum, ((_, backlog), _)| sum.saturating_add(*backlog));
    match suspicion {
        Suspicion::Suspect { bar } if unexplained >= bar => None,
        _ => Some(judged),
    }
}

/// The lanes that hold a flood of urgent revocations here. Honest lanes have so few that no peer is needed
/// to tell, which spares the round trips of a search.
pub fn crowded(view: &View) -> Result<Vec<Path>> {
    held_floods(view, &[Section::Urgent], 64, |_| true)
}

/// The floods that `view` would be to a device that held nothing, looking only into paths of interest.
pub(super) fn held_floods(
    view: &View,
    sections: &[Section],
    least: u64,
    is_of_interest: impl Fn(&Path) -> bool,
) -> Result<Vec<Path>> {
    const MAX_DIVISIONS: usize = 48;
    let mut floods = Vec::new();
    let mut open = vec![(0, Path::default(), Suspicion::Unjudged)];
    for _ in 0..MAX_DIVISIONS {
        let Some((_, path, suspicion)) = open.pop() else { break };
        let selection = Selection::new(sections, path.clone(), false);
        let (parts, _) = selection.divide(view, &Aside::default(), false, None)?;
        let counts: Vec<(&Path, u64)> = parts.iter().map(|(path, gauge)| (path, gauge.count)).collect();
        let Some(judged) = judge(&path, suspicion, &counts, least) else {
            floods.push(path);
            continue;
        };
        for ((path, count), suspicion) in counts.into_iter().zip(judged) {
            match suspicion {
                _ if count < least || !is_of_interest(path) => {}
                Suspicion::Suspect { .. } if path.is_own() => floods.push(path.clone()),
                _ if path.is_own() => {}
                _ => open.push((count, path.clone(), suspicion)),
            }
        }
        open.sort_by_key(|(count, ..)| *count);
    }
    Ok(floods)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::Key;
    use crate::store::Lane;

    const SUSPECT: Suspicion = Suspicion::Suspect { bar: LEAST_FLOOD };

    /// Which children are suspect, or `None` if the parent is the flood.
    fn suspects(parent: Suspicion, backlogs: &[u64]) -> Option<Vec<usize>> {
        let lane = Lane::default().child(Key([0; 32]));
        let paths: Vec<Path> = (0..backlogs.len()).map(|i| lane.child(Key([i as u8; 32])).path()).collect();
        let parts: Vec<(&Path, u64)> = paths.iter().zip(backlogs.iter().copied()).collect();
        let judged = judge(&lane.path(), parent, &parts, LEAST_FLOOD)?;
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
    fn an_only_child_is_as_suspect_as_its_parent() {
        assert_eq!(suspects(Suspicion::Unjudged, &[1_000_000]), Some(vec![]));
        assert_eq!(suspects(SUSPECT, &[1_000_000]), Some(vec![0]));
    }
}
