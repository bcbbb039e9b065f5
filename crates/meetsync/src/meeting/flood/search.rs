//! Finding floods in this device's own store, where it can tell without a word from the peer.

use itertools::Itertools;

use super::judge::{Evidence, LEAST_FLOOD, Suspicion, children, judge};
use crate::meeting::sets::{Aside, Selection};
use crate::store::{Path, Position, Result, Section, View};

/// The lanes that hold a flood of urgent revocations here. Honest lanes have so few that no peer is needed
/// to tell, which spares the round trips of a search.
pub fn crowded(view: &View) -> Result<Vec<Path>> {
    search(view, &[Section::Urgent], 64, |_, held| held, |_| true)
}

/// Whether there is a flood around `path`, or by its key, to a device that held nothing.
pub(super) fn stands_out(view: &View, path: &Path) -> Result<bool> {
    let overlaps = |other: &Path| other.holds(path) || path.holds(other);
    let floods = search(view, &Section::ALL, LEAST_FLOOD, |_, held| held, overlaps)?;
    Ok(floods.iter().any(|flood| flood.split().0.len() <= path.split().0.len()))
}

/// Takes the floods out of the facts that the peer is known to be `missing`, and names them. One that is small
/// enough for a sketch meets no descent, yet can keep a short meeting from closing its round.
pub fn sift(view: &View, aside: &Aside, missing: &mut Vec<Position>) -> Result<Vec<Path>> {
    if (missing.len() as u64) < LEAST_FLOOD {
        return Ok(Vec::new());
    }
    let path_of = |at: &Position| {
        let fact = view.read(*at)?.fact;
        Ok(Path::of(&view.lane_of(&fact)?, &fact.id()))
    };
    let paths: Vec<Path> = missing.iter().map(path_of).collect::<Result<_>>()?;
    let backlog = |above: &Path, _| paths.iter().filter(|path| above.holds(path)).count() as u64;
    let mut floods = search(view, &Section::ALL, LEAST_FLOOD, backlog, |path| !aside.holds(path))?;
    floods.truncate(Aside::MAX_PATHS.saturating_sub(aside.paths().len()));
    let is_honest = |path: &Path| !floods.iter().any(|flood| flood.holds(path));
    *missing = missing.iter().zip(&paths).filter(|(_, path)| is_honest(path)).map(|(at, _)| *at).collect();
    Ok(floods)
}

/// Goes down the tree, largest backlog first, and only into paths of interest. `backlog` says how many of the
/// facts held under a path are to be judged as new.
fn search(
    view: &View,
    sections: &[Section],
    least: u64,
    backlog: impl Fn(&Path, u64) -> u64,
    is_of_interest: impl Fn(&Path) -> bool,
) -> Result<Vec<Path>> {
    const MAX_DIVISIONS: usize = 48;
    let mut floods = Vec::new();
    let mut open = vec![(0, Path::default(), Suspicion::Unjudged)];
    for _ in 0..MAX_DIVISIONS {
        let Some((_, path, suspicion)) = open.pop() else { break };
        let selection = Selection::new(sections, path.clone(), false);
        let (parts, _) = selection.divide(view, &Aside::default(), false, None)?;
        let evidence = parts.iter().map(|(path, gauge)| {
            let (backlog, size) = (backlog(path, gauge.count), gauge.count);
            Evidence { path, backlog, shared: size.saturating_sub(backlog), size }
        });
        let evidence = evidence.collect_vec();
        let Some(judged) = judge(&path, suspicion, &evidence, children(view, &path)?, least) else {
            floods.push(path);
            continue;
        };
        for (Evidence { path, backlog, .. }, suspicion) in evidence.into_iter().zip(judged) {
            match suspicion {
                _ if backlog < least || !is_of_interest(path) => {}
                Suspicion::Flood => floods.push(path.clone()),
                _ if path.is_own() => {}
                _ => open.push((backlog, path.clone(), suspicion)),
            }
        }
        open.sort_by_key(|(backlog, ..)| *backlog);
    }
    Ok(floods)
}
