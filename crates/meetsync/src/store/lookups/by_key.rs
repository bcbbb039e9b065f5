//! Looks up enrollments and revocations by the key that they are about.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;

use super::collisions::ROLES;
use crate::fact::subtree::Subtree;
use crate::fact::{Fact, Key, Role};
use crate::store::error::Result;
use crate::store::index::key::SHORT_BYTES;
use crate::store::index::schema;
use crate::store::log::{Position, Record};
use crate::store::view::{EnrollmentLink, View};

impl View {
    /// The record that first revoked `key`: a revocation, or a notice that carries one. The notice need not be valid,
    /// so it may have no chain.
    pub fn revoking(&self, key: &Key) -> Result<Option<Record>> {
        self.index.find(&schema::revocations().with(key), |at| self.read(at).map(Some))
    }

    /// Whether `record` is the one that first revoked some key.
    pub fn is_first_to_revoke(&self, record: &Record) -> Result<bool> {
        let Some(key) = record.fact.revoked_key() else { return Ok(false) };
        Ok(self.revoked_at(&key)? == Some(record.at))
    }

    /// The position of [`Self::revoking`], from the index alone.
    pub(crate) fn revoked_at(&self, key: &Key) -> Result<Option<Position>> {
        self.index.find(&schema::revocations().with(key), |at| Ok(Some(at)))
    }

    /// As [`Self::revoked_at`], for every revoked key, in the order of the keys.
    pub(crate) fn revocation_positions(
        &self,
    ) -> Result<impl Iterator<Item = Result<(Key, Position)>> + use<'_>> {
        let mut scan = self.index.scan(&schema::revocations())?;
        Ok(std::iter::from_fn(move || {
            let (key, at) = scan.rest()?;
            let key = Key(*key.first_chunk()?);
            Some(scan.advance().map(|()| (key, at)))
        }))
    }

    /// The first valid revocation of `key`. Any other would say the same.
    pub fn revocation(&self, key: &Key) -> Result<Option<Fact>> {
        Ok(self.revoking(key)?.and_then(|record| record.fact.revocation().cloned()))
    }

    /// The records that first revoked each key that begins with `prefix`.
    pub fn revoking_any(
        &self,
        prefix: &[u8; SHORT_BYTES],
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(schema::revocations().starting_with(prefix))
    }

    /// Whether any valid revocation names `key`. The Bloom filters nearly always answer a no without a read.
    pub fn is_revoked(&self, key: &Key) -> Result<bool> {
        Ok(!self.last_live_chain.contains(key)
            && self.index.find(&schema::revocations().with(key), |_| Ok(Some(())))?.is_some())
    }

    /// The index of the first revoked key in `chain`.
    pub fn first_revoked(&self, chain: &[Key]) -> Result<Option<usize>> {
        chain.iter().map(|key| self.is_revoked(key)).process_results(|mut revoked| revoked.position(|is| is))
    }

    /// The valid enrollments of `key`: as admin, then as device, then as subkey, each in order of arrival. A
    /// thief can make any number, so work for a peer must use [`Self::live_enrollments`] instead.
    pub fn enrollments(
        &self,
        key: &Key,
    ) -> Result<impl Iterator<Item = Result<Arc<EnrollmentLink>>> + use<'_>> {
        let records = self.enrollments_among(schema::enrollments().with(key), *key)?;
        Ok(records.map(|record| self.link_from(record?)).flatten_ok())
    }

    /// Those of [`Self::enrollments`] that have this `role`.
    pub(crate) fn enrollments_as(
        &self,
        key: &Key,
        role: Role,
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.enrollments_among(schema::enrollments().with(key).with(role), *key)
    }

    /// The first of [`Self::enrollments`], if its role is admin or device.
    pub(in crate::store) fn first_as_member(&self, key: &Key) -> Result<Option<Record>> {
        match self.index.scan(&schema::enrollments().with(key))?.rest() {
            Some((role, at)) if role != [Role::Subkey as u8] => {
                Ok(Some(self.read(at)?).filter(|record| record.fact.subject() == Some(*key)))
            }
            _ => Ok(None),
        }
    }

    /// False if `key` has no enrollment as an admin or a device. It reads no record.
    pub(crate) fn may_be_member(&self, key: &Key) -> Result<bool> {
        let scan = self.index.scan(&schema::enrollments().with(key))?;
        Ok(scan.rest().is_some_and(|(role, _)| role != [Role::Subkey as u8]))
    }

    /// Counts index entries only, and reads no record.
    pub fn has_more_enrollments_than(&self, key: &Key, most: usize) -> Result<bool> {
        let mut scan = self.index.scan(&schema::enrollments().with(key))?;
        for _ in 0..most {
            if scan.next_position()?.is_none() {
                return Ok(false);
            }
        }
        Ok(scan.entry().is_some())
    }

    /// The subtree of `key` under its first enrollment, or its own subtree if it is a root. No later fact
    /// changes it.
    pub fn first_subtree(&self, key: &Key) -> Result<Option<Subtree>> {
        if self.roots.contains(key) {
            return Ok(Some(Subtree::from_iter([*key])));
        }
        Ok(self.first_enrollment(key)?.map(|link| link.subtree()))
    }

    /// The enrollment of `key` that has been held longest, live or not.
    pub fn first_enrollment(&self, key: &Key) -> Result<Option<Arc<EnrollmentLink>>> {
        let mut scan = self.index.scan(&schema::enrollments().with(key))?;
        let Some(at) = scan.next_position()? else { return Ok(None) };
        // Nearly every key has just one.
        if scan.entry().is_none() {
            let record = Some(self.read(at)?).filter(|record| record.fact.subject() == Some(*key));
            return record.map_or(Ok(None), |record| self.link_from(record));
        }
        let mut firsts = Vec::new();
        for role in ROLES {
            firsts.extend(self.enrollments_as(key, role)?.next().transpose()?);
        }
        firsts.into_iter().min_by_key(|record| record.at).map_or(Ok(None), |record| self.link_from(record))
    }

    /// The enrollments from `since` on that were live on arrival, and whose keys were already revoked.
    pub fn late_enrollments(
        &self,
        since: Position,
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        let mut scan = self.index.scan(&schema::late_enrollments())?;
        scan.skip_to(&schema::late_enrollments().at(since))?;
        Ok(std::iter::from_fn(move || scan.next_position().transpose()).map(|at| self.read(at?)))
    }

    /// The enrollments that `sponsor` signed: of admins and devices, then of subkeys, each oldest first. It
    /// may include those signed by another key with the same prefix.
    pub fn enrollments_by(&self, sponsor: &Key) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(schema::children().with(sponsor))
    }

    /// The same, of a committed view, for a walk that would push all else out of the cache.
    pub(crate) fn enrollments_by_in_passing(
        &self,
        sponsor: &Key,
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        let mut scan = self.index.scan(&schema::children().with(sponsor))?;
        Ok(std::iter::from_fn(move || scan.next_position().transpose()).map(|at| self.read_in_passing(at?)))
    }

    /// The enrollments of admins and devices that `sponsor` signed, from position `since` on.
    pub fn members_enrolled_by(
        &self,
        sponsor: &Key,
        since: Position,
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        let members = schema::children().with(sponsor).with(Role::Device);
        let mut scan = self.index.scan(&members)?;
        scan.skip_to(&members.at(since))?;
        Ok(std::iter::from_fn(move || scan.next_position().transpose()).map(|at| self.read(at?)))
    }

    /// Where the first enrollment by `sponsor` is, from `since` on. `role` tells only subkeys from the others.
    pub(crate) fn next_enrolled_by(
        &self,
        sponsor: &Key,
        role: Role,
        since: Position,
    ) -> Result<Option<Position>> {
        let enrolled = schema::children().with(sponsor).with(role);
        let mut scan = self.index.scan(&enrolled)?;
        scan.skip_to(&enrolled.at(since))?;
        scan.next_position()
    }

    /// The enrollments of all the keys that begin with `prefix`.
    pub fn enrollments_with_prefix(
        &self,
        prefix: &[u8; SHORT_BYTES],
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(schema::enrollments().starting_with(prefix))
    }

    /// An enrolled key that begins with up to eight given bytes.
    pub fn key_with_prefix(&self, prefix: &[u8]) -> Result<Option<Key>> {
        let prefix = schema::enrollments().starting_with(prefix);
        let fact = self.listed(prefix)?.next().transpose()?.map(|record| record.fact);
        Ok(fact.as_ref().and_then(Fact::subject))
    }

    /// The enrolled keys in order, from `start` on. Of keys that share their first eight bytes, only one is
    /// listed.
    pub fn keys_from(&self, start: &Key) -> Result<impl Iterator<Item = Result<Key>> + use<'_>> {
        let mut scan = self.index.scan(&schema::enrollments())?;
        scan.skip_to(&schema::enrollments().with(start))?;
        let mut next = move || {
            let Some((_, at)) = scan.rest() else { return Ok(None) };
            scan.skip_group(SHORT_BYTES)?;
            Ok(self.read(at)?.fact.subject())
        };
        Ok(std::iter::from_fn(move || next().transpose()))
    }

    /// Up to `most` keys that were revoked in that part of the log, each with the position, newest first. A key is
    /// listed again if it is enrolled as an admin or a device later.
    pub fn revoked_keys(&self, within: Range<Position>, most: usize) -> Result<Vec<(Position, Key)>> {
        let mut scan = self.index.scan(&schema::revoked_members())?;
        scan.skip_to(&schema::revoked_members().with(within.end.saturating_sub(1)))?;
        let mut keys = Vec::new();
        while let Some(at) = scan.next_position()?.filter(|at| within.contains(at) && keys.len() < most) {
            keys.extend(self.read(at)?.fact.subject().map(|key| (at, key)));
        }
        Ok(keys)
    }

    /// Whether `key` is revoked, and is known to have been an admin or a device.
    pub fn is_revoked_member(&self, key: &Key) -> Result<bool> {
        let highest = self.enrollments_among(schema::enrollments().with(key), *key)?.next().transpose()?;
        let role = highest.and_then(|record| record.fact.as_enrollment().map(|enrollment| enrollment.role));
        let is_member = role.is_some_and(|role| role != Role::Subkey);
        Ok(self.revoking(key)?.is_some_and(|first| is_member || first.is_of_member))
    }

    /// The records that revoked roots, admins and devices, newest first.
    pub fn latest_member_revocations(&self) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(schema::latest_revocations())
    }

    /// The records that revoked any key, newest first.
    pub(crate) fn latest_revocations(&self) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        self.listed(schema::revoked_members())
    }

    /// The records that revoked roots, admins and devices, newest first from position `from` down. `unenrolled` has the
    /// revoked keys of which no enrollment is held, in that order. A compaction flags those that were members. Any other
    /// may have been one too, so it is left out only if its signer is revoked, who may have made it up.
    pub fn member_revocations(
        &self,
        from: Position,
        unenrolled: Vec<(Position, Key)>,
    ) -> Result<impl Iterator<Item = Result<Record>> + use<'_>> {
        let mut scan = self.index.scan(&schema::latest_revocations())?;
        scan.skip_to(&schema::latest_revocations().with(from))?;
        let enrolled = std::iter::from_fn(move || scan.next_position().transpose()).map(|at| self.read(at?));
        let unenrolled = unenrolled.into_iter().filter(move |(at, _)| *at <= from);
        let unenrolled = unenrolled
            .map(|(_, key)| self.revoking(&key))
            .flatten_ok()
            .map(|record| {
                let record = record?;
                let signer = record.fact.revocation().map(Fact::author).filter(|_| !record.is_of_member);
                let is_doubtful = signer.map_or(Ok(false), |signer| self.is_revoked(&signer))?;
                Ok((!is_doubtful).then_some(record))
            })
            .flatten_ok();
        let place = |record: &Result<Record>| record.as_ref().map_or(Position::MAX, |record| record.at);
        Ok(enrolled.merge_by(unenrolled, move |a, b| place(a) >= place(b)))
    }
}
