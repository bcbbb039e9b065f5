//! Looking facts up by where they are filed, as a meeting does.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::error::Result;
use super::index::entry::{self, Entry};
use super::lane::{Path, Section};
use super::log::Position;
use super::sums::Sum;
use super::view::View;
use crate::fact::FactId;

impl View {
    /// The sum over the facts of `sections` under `path`. `empty` says which sum, and of what size.
    pub fn sum<S: Sum>(&self, sections: &[Section], path: &Path, empty: &S) -> Result<S> {
        self.sum_except(sections, std::slice::from_ref(path), &[], empty)
    }

    /// The sum over the facts of `sections` that are under `paths` but none of `except`, which must not overlap.
    pub fn sum_except<S: Sum>(
        &self,
        sections: &[Section],
        paths: &[Path],
        except: &[Path],
        empty: &S,
    ) -> Result<S> {
        let mut sum = empty.clone();
        if paths == [Path::default()] && sections == Section::ALL {
            sum.add(S::of(&self.totals));
            for skipped in except {
                sum.subtract(&self.sum(sections, skipped, empty)?);
            }
            return Ok(sum);
        }
        let mut ranges = Vec::new();
        let paths = paths.iter().filter(|path| !except.iter().any(|skipped| skipped.holds(path))).sorted();
        for (section, path) in sections.iter().cartesian_product(paths) {
            let whole = Entry::filed(*section, path);
            let mut start = whole.to_vec();
            for skipped in except.iter().filter(|skipped| path.holds(skipped)).sorted() {
                let skipped = Entry::filed(*section, skipped);
                ranges.push(std::mem::replace(&mut start, entry::successor(&skipped))..skipped.0);
            }
            ranges.push(start..entry::successor(&whole));
        }
        self.index.add_to(&mut sum, &ranges, empty).map(|()| sum)
    }

    /// The first facts of `section` that are under `path` but none of `except`, in path order.
    pub fn filed(
        &self,
        section: Section,
        path: &Path,
        except: &[Path],
        most: usize,
    ) -> Result<Vec<(FactId, Position)>> {
        let except: Vec<Entry> = except.iter().map(|path| Entry::filed(section, path)).collect();
        let mut scan = self.index.scan(&Entry::filed(section, path))?;
        let mut filed = Vec::new();
        while let Some(entry) = scan.entry().filter(|_| filed.len() < most) {
            if let Some(skipped) = except.iter().find(|skipped| entry.starts_with(skipped)) {
                scan.skip_to(&entry::successor(skipped))?;
            } else {
                filed.extend(entry::filed_id(entry).map(|id| (id, entry::split(entry).1)));
                scan.advance()?;
            }
        }
        Ok(filed)
    }

    /// The ways in which `path` goes on among the facts of `sections`, each as its next `width` bytes, but
    /// a lane's own facts as one. `None` if there are more than `most`.
    pub fn branches(
        &self,
        sections: &[Section],
        path: &Path,
        width: usize,
        most: usize,
    ) -> Result<Option<BTreeSet<Path>>> {
        let own = path.as_lane().map(|lane| lane.own_path());
        let mut branches = BTreeSet::new();
        for section in sections {
            let mut scan = self.index.scan(&Entry::filed(*section, path))?;
            while let Some((rest, _)) = scan.rest().filter(|(rest, _)| !rest.is_empty()) {
                let branch = path.join(&rest[..width.min(rest.len())]);
                let branch = own.clone().filter(|own| own.holds(&branch)).unwrap_or(branch);
                scan.skip_group(branch.0.len() - path.0.len())?;
                branches.insert(branch);
                if branches.len() > most {
                    return Ok(None);
                }
            }
        }
        Ok(Some(branches))
    }
}
