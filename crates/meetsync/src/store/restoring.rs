//! The first step of a repair: puts back in the log the bytes that are known to have been there.
//!
//! One flipped bit in a record is found by its checksum, and costs nothing. Wider damage costs the records that it
//! hit, but the cards among them are put back from their spares in the index, so what refers to them can still be read.
//!
//! Only bytes that belong to no intact record are written. A snapshot that shares the file shares the damage, and
//! so is mended too.

use std::ops::Range;

use itertools::Itertools;

use super::error::{Result, unless_damaged};
use super::health::Health;
use super::index::{Index, ReadContext, SortedTable, schema};
use super::log::{Extent, Log, MAX_RECORD_BYTES, Position, SEGMENTS};
use super::manifest::Manifest;
use crate::platform::Disk;

struct Restoring<'a> {
    disk: &'a dyn Disk,
    manifest: &'a Manifest,
    /// Where the manifest says that records are.
    extents: Vec<Extent>,
}

/// All that it writes is durable when it returns.
pub(super) fn restore(disk: &dyn Disk, manifest: &Manifest) -> Result<()> {
    let restoring = Restoring { disk, manifest, extents: manifest.extents() };
    let mut end = 0;
    for segment in restoring.segments()? {
        // A file may be missing or cut short.
        restoring.restore_cards(end..segment.start)?;
        end = restoring.restore_segment(&segment)?;
    }
    Ok(())
}

impl Restoring<'_> {
    /// The files that the manifest names or is too old to know, each up to where the next begins.
    fn segments(&self) -> Result<Vec<Extent>> {
        let mut segments: Vec<Extent> = Vec::new();
        for segment in SEGMENTS.list(self.disk)? {
            let size = self.disk.open(&SEGMENTS.name(segment))?.size()?;
            let is_named = self.extents.iter().any(|extent| extent.segment == segment);
            if size > 0 && (is_named || segment > self.manifest.segment) {
                segments.last_mut().into_iter().for_each(|last| last.end = last.end.min(segment));
                segments.push(Extent { segment, start: segment, end: segment + size });
            }
        }
        Ok(segments)
    }

    /// Returns where its last intact record ends.
    fn restore_segment(&self, segment: &Extent) -> Result<Position> {
        let log = Log::open(self.disk, &self.segments()?, self.manifest.network, Health::silent())?;
        let (mut from, mut in_doubt_until) = (segment.start, 0);
        while let Some(damage) = log.records(from, segment.end).first_damage()? {
            if damage >= in_doubt_until && self.extents.iter().any(|it| (it.start..it.end).contains(&damage))
            {
                if let Some(correction) = log.correction(damage)?.filter(|it| it.at < segment.end) {
                    self.write(segment.segment, &[(correction.at, vec![correction.byte])])?;
                    tracing::warn!(position = correction.at, "a flipped bit in the log is corrected");
                    (from, in_doubt_until) = (damage, damage + 1);
                    continue;
                }
                // What follows may lie inside a thief's fact, which could ask for hundreds of long searches.
                in_doubt_until = damage + MAX_RECORD_BYTES as u64;
            }
            let intact = log.records(damage, segment.end).salvage()?.map(|record| record.at);
            // The first record after the gap of an earlier repair may be damaged too.
            let known =
                self.extents.iter().map(|it| it.start).find(|at| (damage + 1..segment.end).contains(at));
            let Some(next) = intact.into_iter().chain(known).min() else { return Ok(damage) };
            self.restore_cards(damage..next)?;
            from = next;
        }
        Ok(segment.end)
    }

    fn restore_cards(&self, damaged: Range<Position>) -> Result<()> {
        // Where no record ever was, as between two segments, the index is left unread: it may be what has failed.
        if damaged.end <= damaged.start + 1 || !self.extents.iter().any(|it| it.segment < damaged.end) {
            return Ok(());
        }
        let segment_of =
            |at: Position| self.extents.iter().map(|it| it.segment).rfind(|segment| *segment <= at);
        let cards = self.spare_cards(damaged)?.into_iter().into_group_map_by(|(at, _)| segment_of(*at));
        for (segment, cards) in cards.into_iter().sorted() {
            // Even if the bytes look right: after a sync that failed, they may be only in the page cache.
            segment.map_or(Ok(()), |segment| self.write(segment, &cards))?;
        }
        Ok(())
    }

    /// Those that lie wholly in `range`, from as much of the index as is intact.
    fn spare_cards(&self, range: Range<Position>) -> Result<Vec<(Position, Vec<u8>)>> {
        let mut cards = Vec::new();
        let mut read_table = |number: u64| -> Result<()> {
            let table = SortedTable::open(self.disk, number, ReadContext::new(Health::silent()))?;
            let index = Index::of([table.into()]);
            let mut scan = index.scan(&schema::spare_cards())?;
            scan.skip_to(&schema::spare_cards().with(range.start))?;
            while let Some((fields, at)) = scan.rest().filter(|(_, at)| range.contains(at)) {
                let card = fields.get(size_of::<Position>()..).unwrap_or_default();
                cards.extend((at + card.len() as u64 <= range.end).then(|| (at, card.to_vec())));
                scan.advance()?;
            }
            Ok(())
        };
        for number in &self.manifest.indexing.tables {
            unless_damaged(read_table(*number))?;
        }
        Ok(cards)
    }

    fn write(&self, segment: Position, pieces: &[(Position, Vec<u8>)]) -> Result<()> {
        let name = SEGMENTS.name(segment);
        let file =
            if self.disk.list()?.contains(&name) { self.disk.open(&name) } else { self.disk.create(&name) }?;
        pieces.iter().try_for_each(|(at, bytes)| file.write_at(bytes, at - segment))?;
        file.sync()?;
        Ok(self.disk.sync_names()?)
    }
}
