//! The order in which facts cross: by class, and within a class fairly down the tree.

use std::collections::HashMap;

use itertools::Itertools;

use crate::fact::{Key, Role};
use crate::store::{Lane, Position, Result, Section};
use crate::trust::Trust;

/// Beyond so many facts of a batch, those of one key go after all others, and likewise those of the keys that
/// one key enrolled. It keeps a flood that is too small to be set aside from going first by its class.
const KEY_SHARE: usize = 48;
const SPONSOR_SHARE: usize = 192;

struct Item {
    at: Position,
    lane: Lane,
    /// Section, then whether it is cut off. Then the enrollments of admins and devices, which others need.
    class: (Section, bool, bool),
    /// For a revocation, the position of the enrollment that it names: keys held longest go first.
    seniority: Position,
}

/// The facts that are within their lanes' shares, and then the others. `is_missing` says which enrollments the
/// peer lacks: the revocation of one that it holds is never held back.
pub fn sorted(
    trust: &Trust,
    batch: Vec<Position>,
    is_missing: impl Fn(Position) -> bool,
) -> Result<[Vec<Position>; 2]> {
    if batch.len() <= 1 {
        return Ok([batch, Vec::new()]);
    }
    let mut revoked = HashMap::new();
    let mut items =
        batch.into_iter().map(|at| describe(trust, at, &mut revoked)).collect::<Result<Vec<_>>>()?;
    items.sort_by(|a, b| (a.class, &a.lane, a.seniority).cmp(&(b.class, &b.lane, b.seniority)));
    let by_class = items.chunk_by(|a, b| a.class == b.class).flat_map(|class| take_turns(class, 0));
    let (mut by_key, mut by_sponsor) = (HashMap::new(), HashMap::new());
    let (within_share, beyond): (Vec<&Item>, Vec<&Item>) = by_class.partition(|item| {
        if item.class.0 != Section::Rest && !is_missing(item.seniority) {
            return true;
        }
        let own: &mut usize = by_key.entry(&item.lane[..]).or_default();
        let sponsors: &mut usize = by_sponsor.entry(&item.lane[..item.lane.len() - 1]).or_default();
        let is_within = *own < KEY_SHARE && *sponsors < SPONSOR_SHARE;
        (*own, *sponsors) = (*own + usize::from(is_within), *sponsors + usize::from(is_within));
        is_within
    });
    Ok([within_share, beyond].map(|items| items.into_iter().map(|item| item.at).collect()))
}

fn describe(trust: &Trust, at: Position, revoked: &mut HashMap<Key, bool>) -> Result<Item> {
    let view = trust.view();
    let fact = view.read(at)?.fact;
    let (lane, section) = (view.lane_of(&fact)?, view.section_of(&fact)?);
    let mut is_cut_off = false;
    for key in lane.iter().filter(|_| section == Section::Rest) {
        is_cut_off |= match revoked.get(key) {
            Some(is_revoked) => *is_revoked,
            None => *revoked.entry(*key).or_insert(trust.is_revoked(key)?),
        };
    }
    let seniority = match fact.as_revocation() {
        Some(revocation) => view.named_link(&revocation.enrollment)?.map_or(0, |link| link.at),
        None => at,
    };
    let is_leaf = fact.as_enrollment().is_none_or(|enrollment| enrollment.role == Role::Subkey);
    Ok(Item { at, lane, class: (section, is_cut_off, is_leaf), seniority })
}

/// Lets the lanes that part at `depth` take turns, and likewise those below them. `items` are sorted by lane.
fn take_turns(items: &[Item], depth: usize) -> Vec<&Item> {
    if items.last().is_none_or(|last| last.lane.len() <= depth) || items.len() == 1 {
        return items.iter().collect();
    }
    let lanes = items.chunk_by(|a, b| a.lane.get(depth) == b.lane.get(depth));
    let turns = lanes.flat_map(|lane| take_turns(lane, depth + 1).into_iter().enumerate());
    turns.sorted_by_key(|(turn, _)| *turn).map(|(_, item)| item).collect()
}
