//! Looking facts up by the key that they speak of.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;

use super::error::Result;
use super::filing::{ENROLLED, REVOKED};
use super::index::entry::{self, Entry, POSITION_BYTES, SHORT_BYTES, Table};
use super::lane::{Lane, Section};
use super::log::Record;
use super::view::{Link, View};
use crate::fact::{Fact, Key};

impl View {
    /// The valid revocations of `key`, by the first eight bytes of their ids.
    pub fn revocations(&self, key: &Key) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        let key = *key;
        let listed = self.listed(Entry::of(Table::Keys).key(&key).byte(REVOKED))?;
        Ok(listed.filter_ok(move |record| record.fact.as_revocation().is_some_and(|r| r.key == key)))
    }

    /// The valid enrollments of `key`: as admin, then as device, then as subkey.
    pub fn enrollments(&self, key: &Key) -> Result<impl Iterator<Item = Result<Arc<Link>>> + use<'_>> {
        self.enrollments_with(*key, false)
    }

    /// As [`Self::enrollments`], but one for each role and `via`, however often a sponsor has repeated it.
    pub fn distinct_enrollments(
        &self,
        key: &Key,
    ) -> Result<impl Iterator<Item = Result<Arc<Link>>> + use<'_>> {
        self.enrollments_with(*key, true)
    }

    fn enrollments_with(
        &self,
        key: Key,
        distinct: bool,
    ) -> Result<impl Iterator<Item = Result<Arc<Link>>> + use<'_>> {
        let prefix = Entry::of(Table::Keys).key(&key);
        let mut scan = self.index.scan(&prefix)?;
        scan.skip_to(&prefix.byte(ENROLLED))?;
        let mut next = move || {
            while let Some((group_len, at)) = scan.rest().map(|(group, at)| (group.len(), at)) {
                let link = self.link_from(self.read(at)?)?.filter(|link| link.enrollment().key == key);
                if distinct && link.is_some() { scan.skip_group(group_len) } else { scan.advance() }?;
                if link.is_some() {
                    return Ok(link);
                }
            }
            Ok(None)
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// The revocations signed by `key` itself, or else by those below it, one for each enrollment that they
    /// name. Those held longest come first, each with a rank to go on `from`. A hint: others may slip in.
    pub fn revocations_under(
        &self,
        key: &Key,
        section: Section,
        own: bool,
        from: u64,
    ) -> Result<impl Iterator<Item = Result<(u64, Record)>> + use<'_>> {
        let prefix = Entry::targets(key, section, own);
        let mut scan = self.index.scan(&prefix)?;
        scan.skip_to(&prefix.position(from))?;
        Ok(std::iter::from_fn(move || {
            let (rank, at) = scan.rest().map(|(rank, at)| (entry::number(rank), at))?;
            Some(scan.skip_group(POSITION_BYTES).and_then(|()| Ok((rank, self.read(at)?))))
        }))
    }

    /// An enrolled key that begins with up to eight given bytes.
    pub fn key_with_prefix(&self, prefix: &[u8]) -> Result<Option<Key>> {
        let prefix = Entry::of(Table::Keys).bytes(&prefix[..prefix.len().min(SHORT_BYTES)]);
        let fact = self.listed(prefix)?.next().transpose()?.map(|record| record.fact);
        Ok(fact.as_ref().and_then(Fact::subject))
    }

    /// The enrolled keys in order, from `start` on. Of keys that were ground to share eight bytes, it has one.
    pub fn keys_from(&self, start: &Key) -> Result<impl Iterator<Item = Result<Key>> + use<'_>> {
        let mut scan = self.index.scan(&Entry::of(Table::Keys))?;
        scan.skip_to(&Entry::of(Table::Keys).key(start))?;
        let mut next = move || {
            let Some((_, at)) = scan.rest() else { return Ok(None) };
            scan.skip_group(SHORT_BYTES)?;
            Ok(self.read(at)?.fact.subject())
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// Urgent revocations, the last to arrive first.
    pub fn latest_urgent(&self) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(Entry::of(Table::Latest))
    }

    /// The keys that are enrolled or revoked both inside `lane` and outside it, the charter apart.
    pub fn keys_shared_by(&self, lane: &Lane) -> Result<BTreeSet<Key>> {
        let mut keys = BTreeSet::new();
        for fork in 0..lane.len() {
            let mut scan =
                self.index.scan(&Entry::of(Table::Bridges).byte(fork as u8).bytes(&lane.path().0))?;
            while let Some((fields, _)) = scan.rest() {
                keys.extend(fields.last_chunk().copied().map(Key));
                scan.skip_group(fields.len())?;
            }
        }
        Ok(keys)
    }
}
