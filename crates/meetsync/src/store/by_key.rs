//! Looking facts up by the key that they speak of.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::error::Result;
use super::index::entry::{Entry, SHORT_BYTES, Table};
use super::log::{Position, Record};
use super::view::{Link, View};
use crate::fact::{Fact, Key};

impl View {
    /// The valid revocations of `key`, in the order in which they came.
    pub fn revocations(&self, key: &Key) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        let key = *key;
        let listed = self.listed(Entry::of(Table::Revocations).key(&key))?;
        Ok(listed.filter_ok(move |record| record.fact.subject() == Some(key)))
    }

    /// Whether any valid revocation names `key`. The filters nearly always suffice for a no.
    pub fn is_revoked(&self, key: &Key) -> Result<bool> {
        let confirm = |at| Ok((self.read(at)?.fact.subject() == Some(*key)).then_some(()));
        Ok(self.index.find(&Entry::of(Table::Revocations).key(key), confirm)?.is_some())
    }

    /// Where a chain is cut.
    pub fn first_revoked(&self, chain: &[Key]) -> Result<Option<usize>> {
        chain.iter().map(|key| self.is_revoked(key)).process_results(|mut revoked| revoked.position(|is| is))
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
        let mut scan = self.index.scan(&Entry::of(Table::Keys).key(&key))?;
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

    /// The enrollments that `sponsor` signed: of admins and devices, then of subkeys, each those held longest
    /// first. Those of a key that was ground to begin alike may slip in.
    pub fn enrollments_by(&self, sponsor: &Key) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(Entry::of(Table::Children).key(sponsor))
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

    /// Up to `most` keys that came to be known as revoked roots, admins or devices in that part of the log, each
    /// with where it did, the last first.
    pub fn revoked_members(&self, within: Range<Position>, most: usize) -> Result<Vec<(Position, Key)>> {
        let mut scan = self.index.scan(&Entry::of(Table::RevokedMembers))?;
        scan.skip_to(&Entry::of(Table::RevokedMembers).descending(within.end.saturating_sub(1)))?;
        let mut keys = Vec::new();
        while let Some(at) = scan.next_position()?.filter(|at| within.contains(at) && keys.len() < most) {
            keys.extend(self.read(at)?.fact.subject().map(|key| (at, key)));
        }
        Ok(keys)
    }

    /// The first revocation of each root, admin and device, the last to arrive first.
    pub fn latest_urgent(&self) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(Entry::of(Table::Latest))
    }
}
