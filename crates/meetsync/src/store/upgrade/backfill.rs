//! Gives an index of format 14 the entries [by kind](crate::store::lookups::by_kind) and its
//! [summary of the revoked keys](crate::store::revoked_keys), without making it anew.
//!
//! They go into the memtable at each start, until a flush has written them. So it needs no room on the disk. Of the log
//! it reads only the facts that get such entries.

use itertools::Itertools;

use crate::fact::Key;
use crate::store::address::{SLOT_BYTES, Tier, chain_at, end_of_class, marked_at, notices_and_unknown};
use crate::store::error::Result;
use crate::store::index::entry::Posting;
use crate::store::index::schema;
use crate::store::revoked_keys::RevokedKeys;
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

    /// The same for the summary of the revoked keys. It reads only the index.
    pub(in crate::store) fn backfill_revoked_keys(&mut self) -> Result<()> {
        let mut marked = Vec::<[u8; SLOT_BYTES]>::new();
        for mut span in [Tier::RevokedMembers.span(), Tier::RevokedSubkeys.span()] {
            while let marks @ [_, ..] = &self.next_markers(&mut span)?[..] {
                marked.extend(marks.iter().filter_map(|mark| marked_at(&mark.address).first_chunk()));
            }
        }
        marked.sort_unstable();
        let (mut revoked, mut unmarked, mut last) = (RevokedKeys::default(), Vec::new(), None);
        let mut scan = self.index.scan(&schema::revocations())?;
        while let Some((key, at)) = scan.rest().and_then(|(key, at)| Some((Key(*key.first_chunk()?), at))) {
            revoked.insert(&key);
            let start = key.0.as_chunks().0[0];
            match last.replace((start, at)) {
                // A marker's address has only the first bytes of its key, so the marker may be the other key's.
                Some((same, other)) if same == start => unmarked.extend([other, at]),
                _ => unmarked.extend(marked.binary_search(&start).is_err().then_some(at)),
            }
            scan.advance()?;
        }
        drop(scan);
        self.revoked = revoked.into();
        unmarked.into_iter().dedup().for_each(|at| self.push_unmarked(at));
        Ok(())
    }
}
