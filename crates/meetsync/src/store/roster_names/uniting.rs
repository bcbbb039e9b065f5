//! Unites the files of two second folders, when the second copy moves from one to the other.

use std::collections::HashSet;

use super::file::{frame_at, framed_bytes, read_readable};
use super::summary::{Check, FRAMES_AT, MAX_BYTES, Summary};
use crate::platform::Disk;
use crate::store::error::Result;
use crate::store::head::{ACKNOWLEDGEMENT, Head};
use crate::store::{StoreId, files};

/// What can be read of the file in a second folder that is not open.
#[derive(Clone, PartialEq)]
pub(in crate::store) struct NamesFile(Vec<u8>);

impl NamesFile {
    pub fn read(disk: &dyn Disk) -> Result<Self> {
        Ok(Self(read_readable(disk)?.0))
    }

    pub fn write(&self, disk: &dyn Disk) -> Result<()> {
        files::replace(disk, ACKNOWLEDGEMENT, &self.0)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn head(&self) -> Option<Head> {
        Head::of_acknowledgement(&self.0)
    }

    /// The intact frames, and whether they name every roster that they should.
    fn frames(&self) -> (Vec<&[u8]>, bool) {
        let (summary, mut frames, mut end) = (Summary::read(&self.0), Vec::new(), FRAMES_AT);
        let last = summary.map_or(MAX_BYTES, |summary| summary.end);
        while let Some((frame, next)) = frame_at(&self.0, end).filter(|(_, next)| *next <= last) {
            frames.push(frame);
            end = next;
        }
        (frames, summary.is_some_and(|summary| !summary.has_hole && end == summary.end))
    }

    /// This file, with the names of `other` too. With `may_be_later`, a hole in `other` is a hole in the result. `store`
    /// is the device's store, if it has one.
    pub fn united_with(&self, other: &Self, may_be_later: bool, store: Option<StoreId>) -> Self {
        let [summary, of_other] = [self, other].map(|file| Summary::read(&file.0));
        let ((frames, is_whole), (mut new, is_other_whole)) = (self.frames(), other.frames());
        let known: HashSet<_> = frames.iter().collect();
        new.retain(|frame| !known.contains(frame));
        let has_new_hole = may_be_later && !is_other_whole;
        let is_foreign = summary.zip(of_other).is_some_and(|(own, other)| own.network != other.network);
        if is_foreign || (new.is_empty() && !has_new_hole) {
            return self.clone();
        }
        // Without a summary, the next start finds a hole and checks its store.
        let mut bytes = self.0[..self.0.len().min(FRAMES_AT as usize)].to_vec();
        bytes.resize(FRAMES_AT as usize, 0);
        for frame in frames.iter().chain(&new) {
            bytes.extend(framed_bytes(frame, bytes.len() as u64));
        }
        if let Some(mut summary) = summary {
            (summary.end, summary.has_hole) = (bytes.len() as u64, !is_whole || has_new_hole);
            if let Some(store) = store {
                summary.demand(store, Check::NamesOnly);
                of_other.into_iter().for_each(|other| summary.demand(store, other.check(store)));
            }
            bytes.splice(..FRAMES_AT as usize, summary.behind(self.head()));
        }
        Self(bytes)
    }
}
