//! Gives an index of format 14 the entries [by kind](crate::store::lookups::by_kind), without making it anew.
//!
//! They go into the memtable at each start, until a flush has written them. So it needs no room on the disk. Of the log
//! it reads only the facts that get such entries.

use crate::store::address::{Tier, chain_at, end_of_class, notices_and_unknown};
use crate::store::error::Result;
use crate::store::index::entry::Posting;
use crate::store::view::View;

impl View {
    /// To be called before anything beyond the tables is indexed.
    pub(in crate::store) fn backfill_kinds(&mut self) -> Result<()> {
        let (mut scan, mut entries) = (self.index.scan_items(&Tier::Rest.span().start)?, Vec::new());
        while let Some((address, Posting { at, .. })) = scan.entry().and_then(Posting::parse) {
            let chain = chain_at(address);
            if notices_and_unknown(&chain).contains(&address.to_vec()) {
                let found = self.entries_by_kind(&self.read(at)?.fact, &chain)?;
                entries.extend(found.into_iter().map(|entry| (entry, at)));
                scan.advance()?;
            } else {
                scan = self.index.scan_items(&end_of_class(address))?;
            }
        }
        drop(scan);
        // A fact that has been cut off is met twice, with its tombstone.
        entries.sort_by(|(one, at), (other, other_at)| (&**one, at).cmp(&(&**other, other_at)));
        entries.dedup_by(|(one, at), (other, other_at)| (&**one, at) == (&**other, other_at));
        entries.into_iter().for_each(|(entry, at)| self.index.insert(entry, at));
        Ok(())
    }
}
