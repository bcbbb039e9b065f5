use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Aside, Gauge};
use crate::fact::{Fact, FactId};
use crate::meeting::list::{List, MAX_LIST};
use crate::store::sums::{Digest, Sum, Tally};
use crate::store::{Path, Position, Result, Section, View};

/// A lane with more children than this is divided by the next byte of their keys instead.
const MAX_CHILDREN: usize = 160;
/// One for each value of a byte, and a lane's own facts.
pub const MAX_PARTS: usize = 257;

/// A set of facts that both sides can name: those of some sections under some sibling paths.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Selection {
    sections: List<Section>,
    base: Path,
    /// What follows `base` in each of the paths. None is a prefix of another.
    branches: List<ByteBuf>,
    /// Whether the floods that the round set aside are in it.
    with_floods: bool,
}

impl Selection {
    pub fn new(sections: &[Section], path: Path, with_floods: bool) -> Self {
        Self {
            sections: List(sections.to_vec()),
            base: path,
            branches: List(vec![ByteBuf::new()]),
            with_floods,
        }
    }

    pub fn everything() -> Self {
        Self::new(&Section::ALL, Path::default(), false)
    }

    pub fn section(section: Section) -> Self {
        Self::new(&[section], Path::default(), false)
    }

    /// The same sections, under some paths that lie below this selection's first.
    pub fn narrowed<'a>(&self, paths: impl IntoIterator<Item = &'a Path>) -> Self {
        let base = self.first_path();
        let branches = paths.into_iter().map(|path| path.0[base.0.len()..].to_vec().into()).collect();
        Self { sections: self.sections.clone(), base, branches, with_floods: self.with_floods }
    }

    /// A selection for each of its paths.
    pub fn singles(&self) -> impl Iterator<Item = Self> {
        self.paths().map(|path| Self::new(&self.sections.0, path, self.with_floods))
    }

    pub fn branch_count(&self) -> usize {
        self.branches.0.len()
    }

    /// Whether a peer's selection is within the bounds that an honest one keeps.
    pub fn is_modest(&self) -> bool {
        let is_few = self.sections.0.is_sorted_by(|a, b| a < b) && self.branches.0.len() <= MAX_PARTS;
        is_few && self.paths().all(|path| Self::is_short(&path))
    }

    /// Whether a fact could have so long a path.
    pub fn is_short(path: &Path) -> bool {
        path.0.len() <= (crate::fact::limits::MAX_CHAIN + 2) * 33
    }

    /// How its first path divides by child, unless there are too many.
    pub fn children(&self, view: &View) -> Result<Option<BTreeSet<Path>>> {
        let path = &self.first_path();
        if path.is_own() {
            return Ok(None);
        }
        view.branches(&self.sections.0, path, path.bytes_to_next_lane(), MAX_CHILDREN)
    }

    pub fn paths(&self) -> impl Iterator<Item = Path> {
        self.branches.0.iter().map(|branch| self.base.join(branch))
    }

    pub fn first_path(&self) -> Path {
        self.paths().next().unwrap_or_default()
    }

    pub fn sum<S: Sum>(&self, view: &View, aside: &Aside, empty: &S) -> Result<S> {
        let aside = self.excluded(aside);
        let sections = &self.sections.0;
        let paths: Vec<Path> = self.paths().collect();
        let mut sum = view.sum_except(sections, &paths, aside.paths(), empty)?;
        for path in paths {
            aside
                .kept_under(&path)
                .filter(|kept| sections.contains(&kept.section))
                .for_each(|kept| sum.insert(&kept.id));
        }
        Ok(sum)
    }

    pub fn gauge(&self, view: &View, aside: &Aside, counters: usize) -> Result<Gauge> {
        Ok(Gauge::of(&self.sum(view, aside, &Tally::default())?, counters))
    }

    /// With a salt, nobody can have chosen ids against its fingerprint, and it costs a hundred times as much.
    fn part_gauge(&self, view: &View, aside: &Aside, salt: Option<&[u8; 32]>) -> Result<Gauge> {
        let mut gauge = self.gauge(view, aside, Gauge::ROUGH)?;
        if let Some(salt) = salt.filter(|_| gauge.count > 0) {
            gauge.fingerprint.copy_from_slice(&self.sum(view, aside, &Digest::default())?.imprint(salt)[..4]);
        }
        Ok(gauge)
    }

    /// Its first facts.
    pub fn list(&self, view: &View, aside: &Aside, most: usize) -> Result<Vec<(FactId, Position)>> {
        let aside = self.excluded(aside);
        let mut listed = Vec::new();
        for path in self.paths() {
            for section in &self.sections.0 {
                listed.extend(view.filed(*section, &path, aside.paths(), most - listed.len())?);
                let kept = aside.kept_under(&path).filter(|kept| kept.section == *section);
                listed.extend(kept.map(|kept| (kept.id, kept.at)).take(most - listed.len()));
            }
        }
        Ok(listed)
    }

    /// Where its facts that are not `listed` are, and the listed ids that are not in it.
    pub fn compare(
        &self,
        view: &View,
        aside: &Aside,
        listed: &[FactId],
    ) -> Result<(Vec<Position>, Vec<FactId>)> {
        let held = self.list(view, aside, 2 * MAX_LIST)?;
        let (mine, theirs): (HashSet<_>, HashSet<_>) =
            (held.iter().map(|(id, _)| id).collect(), listed.iter().collect());
        let only_mine = held.iter().filter(|(id, _)| !theirs.contains(id)).map(|(_, at)| *at);
        Ok((only_mine.collect(), listed.iter().filter(|id| !mine.contains(id)).copied().collect()))
    }

    /// Whether a valid fact is in it.
    pub fn contains(&self, view: &View, aside: &Aside, fact: &Fact) -> Result<bool> {
        let aside = self.excluded(aside);
        if self.sections.0 != Section::ALL && !self.sections.0.contains(&view.section_of(fact)?) {
            return Ok(false);
        }
        if aside.paths().is_empty() && self.paths().any(|path| path.0.is_empty()) {
            return Ok(true);
        }
        let own = Path::of(&view.lane_of(fact)?, &fact.id());
        Ok(self.paths().any(|path| path.holds(&own))
            && (!aside.holds(&own) || aside.kept_under(&own).next().is_some()))
    }

    /// Divides its first path: by child if they are few and not `coarse`, else by the next byte. Returns the
    /// parts that have any facts, and whether it was by byte.
    pub fn divide(
        &self,
        view: &View,
        aside: &Aside,
        coarse: bool,
        salt: Option<&[u8; 32]>,
    ) -> Result<(BTreeMap<Path, Gauge>, bool)> {
        let path = self.first_path();
        let by_child = if coarse { None } else { self.children(view)? };
        let is_coarse = by_child.is_none();
        let paths = match by_child {
            Some(paths) => paths,
            // After a lane comes a marker, and only then the next key.
            None => {
                let width = 1 + usize::from(path.as_lane().is_some());
                view.branches(&self.sections.0, &path, width, MAX_PARTS)?.unwrap_or_default()
            }
        };
        let mut parts = BTreeMap::new();
        for path in paths {
            let gauge = self.narrowed([&path]).part_gauge(view, aside, salt)?;
            parts.extend((gauge.count > 0).then_some((path, gauge)));
        }
        Ok((parts, is_coarse))
    }

    fn excluded(&self, aside: &Aside) -> Aside {
        if self.with_floods { Aside::default() } else { aside.clone() }
    }
}
