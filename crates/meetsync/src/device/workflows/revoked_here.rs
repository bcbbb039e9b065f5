//! Records what this device knew of a key's device when it revoked that key. An admin who revokes an old key to tidy up
//! knows of the new key, but an admin who revokes a stolen device may not. The facts do not show which case it was, nor
//! that a revoked key was revoked again.
//!
//! No answer rests on this record. Without an entry, this device's own revocation counts as signed with no move known.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::device::{Device, Error};
use crate::fact::{Date, Key};
use crate::store::{View, files};

const FILE: &str = "revoked-here";
/// For how long after a revocation its signer is warned of a move that it had missed. The new key may be in honest
/// hands, and nothing else would then end the warning.
const SECONDS_TOLD: u32 = 30 * 24 * 3600;

#[derive(Serialize, Deserialize)]
struct Entry {
    date: Date,
    later_keys: Vec<Key>,
}

/// The keys that this device has lately revoked.
pub(super) struct RevokedHere {
    revoker: Key,
    since: Date,
    entries: BTreeMap<Key, Entry>,
}

impl RevokedHere {
    pub fn of(device: &Device) -> Self {
        let since = device.clock().date().saturating_sub(SECONDS_TOLD);
        let mut entries: BTreeMap<Key, Entry> =
            files::read_note(device.store().disk(), FILE).unwrap_or_default();
        entries.retain(|_, entry| entry.date >= since);
        Self { revoker: device.key(), since, entries }
    }

    pub fn has(&self, view: &View, key: &Key) -> Result<bool, Error> {
        Ok(self.entries.contains_key(key) || self.signed_on(view, key)?.is_some())
    }

    /// `key`, and the later keys that were known when it or one of them was revoked here.
    pub fn with_those_known_after(&self, key: Key) -> Vec<Key> {
        let (mut keys, mut searched) = (vec![key], 0);
        while let Some(key) = keys.get(searched) {
            searched += 1;
            for later in self.entries.get(key).into_iter().flat_map(|entry| &entry.later_keys) {
                if !keys.contains(later) {
                    keys.push(*later);
                }
            }
        }
        keys
    }

    fn signed_on(&self, view: &View, key: &Key) -> Result<Option<Date>, Error> {
        let own = view.revocation(key)?.filter(|fact| fact.author() == self.revoker);
        Ok(own.map(|fact| fact.date()).filter(|date| *date >= self.since))
    }

    fn save(&self, device: &Device) -> Result<(), Error> {
        Ok(files::write_note(device.store().disk(), FILE, &self.entries)?)
    }
}

impl Device {
    /// Call it once `keys` are revoked. It writes only what the revocations do not show.
    pub(in crate::device) fn note_revoked_here(&self, keys: &[Key]) -> Result<(), Error> {
        let moves = self.moves_known(keys)?;
        let _turn = self.0.writing_notes.lock();
        let (mut revoked, mut has_changed) = (RevokedHere::of(self), false);
        for (key, later_keys) in keys.iter().zip(moves) {
            if !later_keys.is_empty() || revoked.signed_on(&self.store().view()?, key)?.is_none() {
                revoked.entries.insert(*key, Entry { date: self.clock().date(), later_keys });
                has_changed = true;
            }
        }
        if has_changed { revoked.save(self) } else { Ok(()) }
    }

    /// The revocations of the subkeys that this device has revoked, the latest first, and whether it has revoked no admin
    /// or device since. It reads all revocations, and goes by no date.
    #[cfg(feature = "internals")]
    #[doc(hidden)]
    pub fn subkeys_revoked_here(&self) -> Result<(Vec<crate::fact::Fact>, bool), Error> {
        let (noted, trust) = (RevokedHere::of(self).entries, self.trust()?);
        let (view, mut subkeys, mut is_last) = (trust.view(), Vec::new(), None);
        for record in view.latest_revocations()? {
            if let Some((revocation, key)) =
                record.map(|it| it.fact.revocation().cloned().zip(it.fact.revoked_key()))?
                && (revocation.author() == self.key() || noted.contains_key(&key))
            {
                let is_subkey = !view.is_revoked_member(&key)?;
                is_last.get_or_insert(is_subkey);
                subkeys.extend(is_subkey.then_some(revocation));
            }
        }
        Ok((subkeys, is_last == Some(true)))
    }

    /// For a store that is to replace that of `old`. Another's revocation of the same key may come first in it.
    #[doc(hidden)]
    pub fn carry_over_revoked_here(&self, old: &Device) -> Result<(), Error> {
        let (mut revoked, view) = (RevokedHere::of(old), old.store().view()?);
        for record in view.latest_member_revocations()? {
            if let Some(key) = record?.fact.revoked_key()
                && let Some(date) = revoked.signed_on(&view, &key)?
            {
                revoked.entries.entry(key).or_insert(Entry { date, later_keys: Vec::new() });
            }
        }
        if revoked.entries.is_empty() { Ok(()) } else { revoked.save(self) }
    }
}
