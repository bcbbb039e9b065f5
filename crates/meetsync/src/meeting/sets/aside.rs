use std::sync::Arc;

use crate::fact::FactId;
use crate::fact::limits::MAX_CHAIN;
use crate::meeting::{Failure, Result};
use crate::store::{self, Path, Position, Section};
use crate::trust::Trust;

/// The floods that a round leaves out, but for the accepted revocations in them.
#[derive(Clone, Default)]
pub struct Aside {
    /// None lies within another.
    paths: Vec<Path>,
    /// By path.
    kept: Arc<[Kept]>,
}

/// An accepted revocation inside a flood. It travels even if the flood never does.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Kept {
    pub path: Path,
    pub section: Section,
    pub id: FactId,
    pub at: Position,
}

impl Aside {
    pub const MAX_PATHS: usize = 32;

    pub fn from_peer(paths: Vec<Path>) -> Result<Self> {
        let is_sound = |path: &Path| {
            let (lane, rest) = path.split();
            (1..=MAX_CHAIN + 1).contains(&lane.len()) && rest.len() <= 33
        };
        let mut aside = Self::default();
        aside.extend(paths.iter().filter(|path| is_sound(path)).cloned());
        if aside.paths == paths {
            Ok(aside)
        } else {
            Err(Failure::Protocol("it names floods that cannot be"))
        }
    }

    /// Adds paths as long as there is room, and says whether that changed anything.
    pub fn extend(&mut self, paths: impl IntoIterator<Item = Path>) -> bool {
        let mut changed = false;
        for path in paths {
            if !self.holds(&path) && self.paths.len() < Self::MAX_PATHS {
                self.paths.retain(|narrower| !path.holds(narrower));
                self.paths.push(path);
                changed = true;
            }
        }
        changed
    }

    /// The same paths, with the revocations in them that `trust` accepts.
    pub fn keeping_accepted(&self, trust: &Trust) -> store::Result<Self> {
        let view = trust.view();
        let lanes: Vec<_> = self.paths.iter().map(|path| path.split().0).collect();
        let mut kept = Vec::new();
        for record in trust.accepted_within(&lanes)? {
            let (id, section) = (record.fact.id(), view.section_of(&record.fact)?);
            let path = Path::of(&view.lane_of(&record.fact)?, &id);
            kept.extend(self.holds(&path).then_some(Kept { path, section, id, at: record.at }));
        }
        kept.sort();
        Ok(Self { paths: self.paths.clone(), kept: kept.into() })
    }

    pub fn keeps_the_same_as(&self, other: &Self) -> bool {
        self.kept == other.kept
    }

    pub fn paths(&self) -> &[Path] {
        &self.paths
    }

    pub fn holds(&self, path: &Path) -> bool {
        self.paths.iter().any(|flood| flood.holds(path))
    }

    pub fn kept_under<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = &'a Kept> {
        let first = self.kept.partition_point(|kept| kept.path < *path);
        self.kept[first..].iter().take_while(|kept| path.holds(&kept.path))
    }

    /// The floods whose makers are still trusted. The others stay where they are.
    pub fn live(&self, trust: &Trust) -> store::Result<Vec<Path>> {
        let keep_if_live =
            |path: &Path| trust.is_live(&path.split().0).map(|live| live.then(|| path.clone())).transpose();
        self.paths.iter().filter_map(keep_if_live).collect()
    }
}
