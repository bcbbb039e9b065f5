//! Tells whether a store still holds all that it held at an earlier moment.

use super::{Position, Result, Store, StoreId, View};

/// Identifies a store since its last repair or compaction. While the lineage stays the same, the store has only gained
/// facts, unless its files were restored from an old copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Lineage {
    pub(crate) store: StoreId,
    pub(crate) rebuilt_at: Position,
}

impl std::fmt::Display for Lineage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:x}-{:x}", self.store, self.rebuilt_at)
    }
}

/// A moment at which the store held all that is in the second copy.
#[derive(Clone, Copy, Debug)]
pub struct Checkpoint {
    pub(crate) lineage: Lineage,
    /// The checksum of the log's last extent in the low half, and of the earlier extents in the high half, since two
    /// histories may differ only in those. Earlier releases left the high half zero.
    pub(crate) log_checksum: u64,
    /// Where the log ended.
    pub end: Position,
    /// The log before this position has not been copied yet.
    pub unread_before: Position,
}

impl Store {
    pub fn checkpoint(&self, view: &View, end: Position, unread_before: Position) -> Result<Checkpoint> {
        let (lineage, (last, earlier)) = (self.lineage(), view.log.checksums_before(end)?);
        let log_checksum = u64::from(earlier) << 32 | u64::from(last);
        // The lineage is that of the view only if no repair has come between.
        view.check().map(|()| Checkpoint { lineage, log_checksum, end, unread_before })
    }

    /// A text that ends in `end`, and is the same again only while the log is the same up to there.
    #[cfg(feature = "internals")]
    pub fn checkpoint_text(&self, view: &View, end: Option<Position>) -> Result<Option<String>> {
        let (lineage, end) = (self.lineage(), end.unwrap_or(view.end));
        // As in `has_passed`, only a later commit tells two repairs apart.
        if end <= lineage.rebuilt_at || end > view.end {
            return Ok(None);
        }
        let (last, earlier) = view.log.checksums_before(end)?;
        super::unless_rewritten(view.check().map(|()| format!("{lineage}-{earlier:x}-{last:x}-{end:x}")))
    }

    /// Whether the store still holds all that it held at `checkpoint`.
    pub fn has_passed(&self, view: &View, checkpoint: &Checkpoint) -> Result<bool> {
        // Two repairs of copies of one store have the same lineage, and only later commits tell them apart.
        let has_evidence = checkpoint.end > checkpoint.lineage.rebuilt_at;
        if !has_evidence || checkpoint.lineage != self.lineage() || checkpoint.end > view.end {
            return Ok(false);
        }
        let (last, earlier) = view.log.checksums_before(checkpoint.end)?;
        let earlier_then = (checkpoint.log_checksum >> 32) as u32;
        Ok(last == checkpoint.log_checksum as u32 && (earlier_then == 0 || earlier_then == earlier))
    }
}
