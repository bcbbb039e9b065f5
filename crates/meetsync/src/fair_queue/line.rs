//! The work in one leaf of the queue.

use std::collections::BTreeSet;

use itertools::Either;

/// An ordered set. Most keys have a single piece of work, for which a B-tree would take a block of eleven places.
pub enum Line<T> {
    Short(Option<T>),
    Long(BTreeSet<T>),
}

impl<T: Ord> Line<T> {
    pub fn is_empty(&self) -> bool {
        self.first().is_none()
    }

    pub fn first(&self) -> Option<&T> {
        match self {
            Self::Short(only) => only.as_ref(),
            Self::Long(all) => all.first(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        match self {
            Self::Short(only) => Either::Left(only.iter()),
            Self::Long(all) => Either::Right(all.iter()),
        }
    }

    /// Returns whether it is new.
    pub fn insert(&mut self, work: T) -> bool {
        match self {
            Self::Long(all) => return all.insert(work),
            Self::Short(Some(only)) if *only == work => return false,
            Self::Short(only @ None) => *only = Some(work),
            Self::Short(only) => *self = Self::Long(only.take().into_iter().chain([work]).collect()),
        }
        true
    }

    pub fn take_first(&mut self, is_wanted: impl Fn(&T) -> bool) -> Option<T> {
        match self {
            Self::Short(only) => only.take_if(|only| is_wanted(only)),
            Self::Long(all) => all.extract_if(.., is_wanted).next(),
        }
    }

    pub fn pop_last(&mut self) -> Option<T> {
        match self {
            Self::Short(only) => only.take(),
            Self::Long(all) => all.pop_last(),
        }
    }

    /// A B-tree's blocks are at least half full, except for the first.
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Long(all) if !all.is_empty() => 12.max(2 * all.len()) * size_of::<T>(),
            _ => 0,
        }
    }
}
