//! A digest of one sponsor's markers in eight bytes, from which a difference of one marker can be read back.
//!
//! Outside its own subtree, a stolen key can add only one marker: that of its own revocation. If that made a whole digest
//! unreadable, a cut meeting would stop the answers about all the key's siblings.

use std::collections::HashMap;
use std::ops::{Add, Sub};

use itertools::Itertools;

use crate::fact::{FactId, Key, Role};
use crate::meeting::codec::ShortId;
use crate::store::address::{Span, Tier, marker_id};
use crate::store::sums::{Counts, Digest, Sum};
use crate::store::{Result, Subtree, View};

/// One number from each quarter of a [`Digest`]. The meeting's salt chooses them, so nobody can prepare a collision.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct ShortSum([u16; 4]);

impl ShortSum {
    pub fn of_span(view: &View, salt: &[u8; 32], span: &Span) -> Result<Self> {
        Ok(Self::of(&view.sum(span, &Digest::default())?, salt))
    }

    fn of_id(id: &FactId, salt: &[u8; 32]) -> Self {
        let mut digest = Digest::default();
        digest.insert(id);
        Self::of(&digest, salt)
    }

    fn of(digest: &Digest, salt: &[u8; 32]) -> Self {
        let bytes = digest.to_bytes();
        let number = |quarter: usize| bytes.as_chunks().0[256 * quarter + usize::from(salt[quarter])];
        Self(std::array::from_fn(number).map(u16::from_le_bytes))
    }

    pub fn to_bytes(self) -> ShortId {
        bytemuck::cast(self.0.map(u16::to_le_bytes))
    }

    pub fn from_bytes(bytes: ShortId) -> Self {
        Self(bytemuck::cast::<_, [[u8; 2]; 4]>(bytes).map(u16::from_le_bytes))
    }
}

impl Add for ShortSum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at].wrapping_add(other.0[at])))
    }
}

impl Sub for ShortSum {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at].wrapping_sub(other.0[at])))
    }
}

/// The sets of markers that this device can recognise by their sums: each that it has held, with one marker more or less.
pub struct KnownSets<'a> {
    view: &'a View,
    salt: &'a [u8; 32],
    held: Vec<ShortSum>,
    /// What one marker can add or take away, with its key if the peer then has a marker that this device lacks.
    steps: HashMap<ShortSum, Option<Key>>,
}

impl<'a> KnownSets<'a> {
    /// `held` has the sums of the markers that are held now.
    pub fn new(view: &'a View, salt: &'a [u8; 32], mut held: Vec<ShortSum>) -> Self {
        held.push(ShortSum::default());
        Self { view, salt, held, steps: [(ShortSum::default(), None)].into() }
    }

    /// Adds the sets that `span` has had here, one after each of its markers came, unless those are too many to read.
    pub fn add_markers(&mut self, span: &Span, reads_left: &mut usize) -> Result<()> {
        let count = self.view.sum(span, &Counts::default())?.count as usize;
        let Some(left) = reads_left.checked_sub(count) else { return Ok(()) };
        *reads_left = left;
        let mut markers = Vec::new();
        for item in self.view.items(span, count)? {
            let key = self.view.read(item.at)?.fact.subject();
            let revoked_at = key.map(|key| self.view.revoked_at(&key)).transpose()?.flatten();
            markers.push((revoked_at.max(Some(item.at)), item.id));
        }
        let mut sum = ShortSum::default();
        for (_, id) in markers.into_iter().sorted() {
            let marker = ShortSum::of_id(&id, self.salt);
            sum = sum + marker;
            self.held.push(sum);
            self.steps.extend([(marker, None), (ShortSum::default() - marker, None)]);
        }
        Ok(())
    }

    /// Adds the markers that the keys of `sponsor` would get in `tier`, as far as the reads last.
    pub fn add_keys(&mut self, tier: Tier, sponsor: &Subtree, reads_left: &mut usize) -> Result<()> {
        for (role, span) in enrollments(tier, sponsor) {
            let items = self.view.items(&span, *reads_left)?;
            *reads_left = reads_left.saturating_sub(items.len());
            for item in items {
                let Some(key) = self.view.read(item.at)?.fact.subject() else { continue };
                let marker = ShortSum::of_id(&marker_id(sponsor, role, &key), self.salt);
                self.steps.entry(marker).or_insert(Some(key));
            }
        }
        Ok(())
    }

    /// The keys that are revoked in the sets with these sums, and may not be here. `None` unless all the sets are known.
    pub fn lacked_keys(&self, theirs: &[ShortSum]) -> Option<Vec<Key>> {
        let step_to =
            |sum: &ShortSum| self.held.iter().find_map(|held| self.steps.get(&(*sum - *held)).copied());
        Some(theirs.iter().map(step_to).collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
    }
}

/// The spans of the enrollments by `sponsor` whose markers would lie in `tier`.
pub fn enrollments(tier: Tier, sponsor: &Subtree) -> impl Iterator<Item = (Role, Span)> {
    let roles = [Role::Admin, Role::Device, Role::Subkey].into_iter();
    roles
        .filter(move |role| Tier::of_marker(*role) == tier)
        .map(|role| (role, Tier::of_enrollment(role).slots(sponsor, role)))
}
