//! Puts keys aside, and ends them. One that was in use is ended only on [evidence](super::key_order) that a later one
//! has taken its place.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::fs;
use std::time::{Duration, SystemTime};

use meetsync::fact::{Fact, Key, SecretKey, Signer};
use meetsync::{Device, Standing};
use meetsync_admin::DeviceExt;
use zeroize::Zeroizing;

use super::key_order::Note;
use super::secrets::{key_in, retired_name};
use super::{DeviceFolder, FolderError, Result, SECRET_KEY, STAGED};
use crate::keys::KeyFile;

const ADMIN: &str = "admin-";
const DOUBTED: &str = "doubted-";
const ENDED: &str = "ended-";

/// What the folder says of its keys, beside their own files. Any of it may be from a backup.
struct Surroundings {
    present: Key,
    in_credentials: Option<Key>,
    /// The key that has vouched for the last request.
    voucher: Option<Key>,
    /// The other keys of which that request tells its sponsor.
    named: Vec<Key>,
    is_request_of_present: bool,
    /// The present key has been put aside before, so it has come back.
    is_present_back: bool,
    /// It has taken the place of a key that was in use, so it was enrolled.
    has_present_ended_one: bool,
    /// Of the keys that are put aside or have ended.
    notes: HashMap<Key, Note>,
}

impl Surroundings {
    /// For a key that an earlier release put aside. It is taken for older than the present one, unless that may be back.
    fn first_note(&self, key: Key, may_be_later: bool) -> Note {
        let is_voucher = self.voucher == Some(key);
        let is_in_doubt = if is_voucher { !self.is_request_of_present } else { may_be_later };
        if self.is_present_back || is_in_doubt {
            return Note { was_in_use: true, later: Vec::new() };
        }
        Note { was_in_use: is_voucher || self.in_credentials == Some(key), later: vec![self.present] }
    }
}

impl DeviceFolder {
    /// The keys that were put aside, latest first.
    pub fn retired_keys(&self) -> Result<Vec<Key>> {
        let mut keys: Vec<_> = self.file_names()?.iter().filter_map(|name| key_in(name)).collect();
        keys.sort_by_cached_key(|key| {
            let name = retired_name(key);
            (
                self.note(&name).ok().flatten().map_or(usize::MAX, |note| note.later.len()),
                Reverse(self.written(&name)),
            )
        });
        Ok(keys)
    }

    /// Those, and the one that vouched for the last request, whose secret may be gone.
    pub(super) fn earlier_keys(&self) -> Result<Vec<Key>> {
        let voucher = self.last_request().ok().flatten().and_then(|last| last.request.rescue);
        Ok(self.retired_keys()?.into_iter().chain(voucher.map(|proof| proof.old)).collect())
    }

    fn written(&self, name: &str) -> Option<SystemTime> {
        fs::metadata(self.path.join(name)).and_then(|file| file.modified()).ok()
    }

    /// Every release writes `secret.key` last, and a restore keeps the files' times.
    fn was_put_aside_since_secret(&self, key: &Key) -> bool {
        self.written(&retired_name(key)) > self.written(SECRET_KEY)
    }

    /// Gives the device a new key, under the old one's passphrase if it has one. The old one is put aside, since the
    /// new one may never be enrolled. The caller holds a lock, on [the keys](Self::lock_keys) or on a new folder.
    pub fn replace_secret(&self, new: &SecretKey, may_be_enrolled: bool) -> Result<()> {
        let old = self.own_key_file()?;
        let file = match old.open(&self.path.join(SECRET_KEY))? {
            (_, Some(passphrase)) => KeyFile::encrypt(new, &passphrase)?,
            (_, None) => KeyFile::Plain(new.clone()),
        };
        let (around, name) = (self.surroundings()?, retired_name(&old.key()));
        // A key that has come back has a note already.
        let notes = self.note(SECRET_KEY)?.into_iter().chain(around.notes.get(&old.key()).cloned());
        let mut note = notes.max_by_key(|note| note.later.len()).unwrap_or_default();
        // The store and the credentials may both be from before its enrollment.
        note.was_in_use |= may_be_enrolled
            || around.in_credentials == Some(old.key())
            || self.was_admin(&old.key())
            || around.has_present_ended_one;
        note.later.push(new.key());
        self.write_noted(&name, old.to_text().as_bytes(), Some(&note))?;
        let others = self.retired_keys()?.into_iter().filter(|key| *key != old.key());
        let others: Vec<_> = others.map(|key| (key, self.was_put_aside_since_secret(&key))).collect();
        self.replace(SECRET_KEY, file.to_text().as_bytes())?;
        // Last, or a kill would leave them waiting for a key that never was. If this fails, the old key's note leads on.
        for (key, may_be_later) in others {
            if let Ok(note) = self.note(&retired_name(&key)) {
                let mut note = note.unwrap_or_else(|| around.first_note(key, may_be_later));
                note.later.push(new.key());
                let _ = self.change_note(&key, &note);
            }
        }
        Ok(())
    }

    /// Notes that `key` is an admin's. Putting a backup back takes that from the store, but leaves this file.
    pub fn mark_admin(&self, key: &Key) -> Result<()> {
        if self.was_admin(key) { Ok(()) } else { self.replace(&format!("{ADMIN}{key}"), b"") }
    }

    pub fn was_admin(&self, key: &Key) -> bool {
        self.path.join(format!("{ADMIN}{key}")).exists()
    }

    /// Notes that the store has lost what it knew of this device's keys. Catching up from one peer would hide that, and
    /// that peer may not have heard of a promotion.
    pub(super) fn doubt_forgotten_keys(&self, device: &Device) -> Result<()> {
        if !device.may_have_forgotten(&device.key())? || device.status()?.caught_up {
            return Ok(());
        }
        let mut keys =
            self.retired_keys()?.into_iter().chain([device.key()]).filter(|key| !self.is_doubted(key));
        keys.try_for_each(|key| self.replace(&format!("{DOUBTED}{key}"), b""))
    }

    /// Whether `key` may have been an admin's though the store does not say so.
    pub fn is_doubted(&self, key: &Key) -> bool {
        self.path.join(format!("{DOUBTED}{key}")).exists()
    }

    /// Call it after a meeting.
    pub fn settle_doubts(&self, device: &Device) -> Result<()> {
        for name in self.file_names()? {
            if let Some(key) = name.strip_prefix(DOUBTED).and_then(|key| key.parse().ok())
                && !device.may_have_forgotten(&key)?
            {
                self.remove(&name)?;
            }
        }
        Ok(())
    }

    /// [Ends](Device::retire) the keys that were put aside, and erases them. Call it once the credentials are up
    /// to date. Each step is durable before the next, so after a kill it is enough to call it again.
    pub fn end_retired_keys(&self, device: &Device) -> Result<()> {
        let names = self.file_names()?;
        if !names.iter().any(|name| key_in(name).is_some()) {
            return Ok(());
        }
        // A command that is changing the key again may need the old ones. The next key then ends them all.
        let _lock = match self.lock_keys(Duration::ZERO) {
            Err(FolderError::InUse(_)) => return Ok(()),
            lock => lock?,
        };
        let around = self.surroundings()?;
        if around.present != device.key() {
            return Ok(());
        }
        // One file that fails must not keep the other secrets.
        let mut outcome = Ok(());
        for name in &names {
            outcome = outcome.and(match key_in(name) {
                Some(key) if key == around.present => Ok(()),
                Some(key) => self.end_if_replaced(device, key, &around),
                // A `join` that was killed may have left a copy of a key.
                None if name.starts_with(STAGED) && matches!(self.key_file(name), Ok(Some(_))) => {
                    self.remove(name)
                }
                None => Ok(()),
            });
        }
        outcome
    }

    fn end_if_replaced(&self, device: &Device, key: Key, around: &Surroundings) -> Result<()> {
        let (present, written) = (around.present, self.note(&retired_name(&key))?);
        let standing = device.inspect()?.standing(&key)?;
        // Times can be wrong, but they only ever keep a secret.
        let may_be_later = written.is_none() && self.was_put_aside_since_secret(&key);
        let note = written.clone().unwrap_or_else(|| around.first_note(key, may_be_later));
        let is_older = note.leads_to(&key, &present, &around.notes)
            || (around.is_request_of_present && around.voucher == Some(key))
            || device.earlier_keys(present)?.iter().any(|said| said.key == key);
        // A key that the device had given up may have been revoked as superfluous, and no peer can show that it was not.
        let is_present_void = note.outlasted(&present)
            || (around.is_present_back
                && !(around.has_present_ended_one
                    && device.inspect()?.standing(&present)? == Standing::Trusted));
        // It may be of another network, and a root's there.
        let is_stranger = standing == Standing::Unknown && self.was_admin(&key);
        let is_replaced = !note.was_in_use || standing == Standing::Revoked || (is_older && !is_present_void);
        let is_over = is_replaced && !is_stranger && {
            let signer = (!self.was_admin(&key)).then(|| self.retired_signer_without_asking(&key)).flatten();
            match is_spare_during_request(key, &note, around) {
                true => device.retire_unused(&key, signer.as_deref())?,
                false => device.retire(&key, signer.as_deref())?,
            }
        };
        if !is_over {
            // From now on no restore can change what is known of it.
            let is_new = written.is_none() && note.was_in_use;
            return if is_new { self.change_note(&key, &note) } else { Ok(()) };
        }
        // For when a backup brings the secret back. A full disk must not keep it from being erased.
        if note.later.last() == Some(&present) {
            let _ = self.write_noted(&format!("{ENDED}{key}"), b"", Some(&note));
        }
        self.remove(&retired_name(&key))?;
        self.unlocked.forget(&key);
        tracing::info!("erased {key:.8}, an earlier key of this device");
        Ok(())
    }

    fn change_note(&self, key: &Key, note: &Note) -> Result<()> {
        let name = retired_name(key);
        let Some(text) = self.read(&name)?.map(Zeroizing::new) else { return Ok(()) };
        self.write_noted(&name, Note::split(&text).0, Some(note))
    }

    fn surroundings(&self) -> Result<Surroundings> {
        let (present, names) = (self.key()?, self.file_names()?);
        let last = self.last_request()?;
        let named = last.iter().flat_map(|whole| &whole.others).map(|(proof, _)| proof.old).collect();
        let request = last.map(|whole| whole.request);
        let (mut notes, mut has_present_ended_one) = (HashMap::<Key, Note>::new(), false);
        for name in &names {
            let ended = name.strip_prefix(ENDED).and_then(|key| key.parse().ok());
            if let Some(key) = ended.or(key_in(name))
                && let Ok(Some(note)) = self.note(name)
            {
                has_present_ended_one |=
                    ended.is_some() && note.was_in_use && note.later.last() == Some(&present);
                if notes.get(&key).is_none_or(|other| other.later.len() < note.later.len()) {
                    notes.insert(key, note);
                }
            }
        }
        Ok(Surroundings {
            present,
            in_credentials: self
                .credentials()?
                .and_then(|held| held.chain.last().and_then(Fact::as_enrollment).map(|own| own.key)),
            is_request_of_present: request.as_ref().is_none_or(|request| request.consent.key == present),
            voucher: request.and_then(|request| request.rescue).map(|proof| proof.old),
            named,
            is_present_back: names.contains(&retired_name(&present)) || notes.contains_key(&present),
            has_present_ended_one,
            notes,
        })
    }
}

/// Whether `key` can end before the present one is enrolled: the voucher has taken its place, or it was never in use and no
/// revoker would be told of it.
fn is_spare_during_request(key: Key, note: &Note, around: &Surroundings) -> bool {
    if !around.is_request_of_present || around.voucher == Some(key) {
        return false;
    }
    if !note.was_in_use {
        // A device that has forgotten an enrollment takes its key for unused.
        return !around.named.contains(&key);
    }
    let mut before = note.clone();
    before.later.pop_if(|last| *last == around.present);
    around
        .voucher
        .is_some_and(|voucher| !before.outlasted(&voucher) && before.leads_to(&key, &voucher, &around.notes))
}
