//! Remembers which children of a subtree are large. Beside a flood that search is long, and a meeting needs it often.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use parking_lot::Mutex;

use crate::store::{Generation, Result, Subtree, View};

/// By the parent and the least cost. Only large parents have an entry, so they are few.
#[derive(Default)]
pub(super) struct LargeChildren(Mutex<HashMap<(Subtree, u64), Found>>);

struct Found {
    generation: Generation,
    /// While the whole store costs so much, no other child can have become large.
    costs: RangeInclusive<u64>,
    children: Vec<Subtree>,
}

impl Found {
    fn holds_for(&self, view: &View) -> bool {
        self.generation == view.generation() && self.costs.contains(&view.usage().cost)
    }
}

impl LargeChildren {
    /// All the children that cost at least `least` bytes, and some that cost a little less.
    pub fn of(&self, view: &View, parent: &Subtree, least: u64) -> Result<Vec<Subtree>> {
        let (entry, cost, growth) = ((parent.clone(), least), view.usage().cost, least / 4);
        if let Some(found) = self.0.lock().get(&entry).filter(|found| found.holds_for(view)) {
            return Ok(found.children.clone());
        }
        if view.cost_of_subtree(parent)? < least - growth {
            return Ok(Vec::new());
        }
        let children = view.large_children(parent, least - growth)?;
        if view.cache_point().is_some() {
            let (generation, costs, children) = (view.generation(), cost..=cost + growth, children.clone());
            self.0.lock().insert(entry, Found { generation, costs, children });
        }
        Ok(children)
    }
}
