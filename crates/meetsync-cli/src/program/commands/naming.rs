//! Naming keys: by all their digits, by a nickname, or by as many digits as tell them apart.

use std::path::Path;

use itertools::Itertools;
use meetsync::fact::Key;
use meetsync::ticket::Nickname;
use meetsync_cli::api::{KeySummary, ListQuery};
use meetsync_cli::folder::Names;
use serde_json::json;

use super::{Context, describe, own_key};
use crate::args::{KeyName, Name};
use crate::failure::{Exit, Failure, Result};
use crate::input;

impl Context {
    pub fn key(&self, KeyName(text): &KeyName) -> Result<Key> {
        if let Ok(key) = text.parse() {
            return Ok(key);
        }
        if text == Nickname::OWN {
            return Ok(self.folder.key()?);
        }
        if Nickname::is_key_prefix(text) {
            return self.key_beginning(text);
        }
        let names = self.folder.names()?;
        text.parse().ok().and_then(|name| names.0.get(&name).copied()).ok_or_else(|| self.no_such_name(text))
    }

    pub fn keys(&self, names: &[KeyName]) -> Result<Vec<Key>> {
        names.iter().map(|name| self.key(name)).collect()
    }

    /// Any admin can copy a label, so a label only finds keys, and a person picks one by its digits.
    fn no_such_name(&self, text: &str) -> Failure {
        let query = ListQuery { text: Some(text.into()), ..ListQuery::default() };
        let is_joined = self.folder.store().exists();
        let found =
            is_joined.then(|| self.client().ok()?.devices(&query).ok().map(|held| held.shown)).flatten();
        let found = found.map(|list| list.devices).unwrap_or_default();
        let line = |one: &KeySummary| {
            let caption = one.caption.as_deref().unwrap_or_default();
            format!("\n  {:.16} [{caption}] is {}", one.key, describe::standing(one.standing))
        };
        Failure::Usage(match found.len() {
            0 => format!(
                "no key is called `{text}` here; give a nickname that `meetsync name` lists, or at least the \
                 first {} digits of the key",
                Nickname::MIN_PREFIX_DIGITS
            ),
            all => format!(
                "any admin can copy a label, so give the key's digits. `meetsync list devices --search` finds {} \
                 with such a label{}",
                describe::count(all as u64, "key"),
                found.iter().take(describe::MAX_SHOWN).map(line).join("")
            ),
        })
    }

    fn key_beginning(&self, digits: &str) -> Result<Key> {
        let (names, digits) = (self.names(), digits.to_ascii_lowercase());
        let mut keys = names
            .nicknames
            .0
            .values()
            .copied()
            .filter(|key| key.to_string().starts_with(&digits))
            .collect_vec();
        if self.folder.credentials()?.is_some() {
            keys.extend(self.client()?.keys(&digits)?);
        }
        match &keys.into_iter().unique().collect_vec()[..] {
            [key] => Ok(*key),
            [] => Err(Failure::Usage(format!(
                "no key that is known here begins with {digits}; check the digits, or give all 64"
            ))),
            several => Err(Failure::Usage(format!(
                "several keys begin with {digits}; give more digits\n  {}",
                several.iter().map(|key| names.full_label(key)).join("\n  ")
            ))),
        }
    }
}

pub fn name(context: &Context, Name { nickname, key, forget }: Name) -> Result<Exit> {
    let mut names = context.folder.names()?;
    match (&nickname, key) {
        (Some(nickname), Some(key)) => {
            let key = if Path::new(&key.0).is_file() { key_in_file(&key.0)? } else { context.key(&key)? };
            // Guardians and other roots are named before this device is in any network.
            own_key::made_if_missing(&context.folder)?;
            context.folder.change_names(|names| {
                refuse_if_taken(names, nickname, key).map(|()| names.give(nickname.clone(), key))
            })??;
            names.give(nickname.clone(), key);
        }
        (Some(nickname), None) => {
            context.key(&KeyName(nickname.to_string()))?;
            if forget {
                names.0.remove(nickname);
                context.folder.change_names(|names| names.0.remove(nickname))?;
            }
        }
        (None, _) => {}
    }
    names.0.retain(|name, _| nickname.as_ref().is_none_or(|only| only == name));
    let text = names.0.iter().map(|(name, key)| format!("{key}  {name}")).join("\n");
    let nothing =
        if forget { "Forgotten." } else { "No key has a nickname. `meetsync name NAME KEY` gives one." };
    context.output.result(&json!({ "names": names }), if text.is_empty() { nothing } else { &text })?;
    Ok(Exit::Yes)
}

/// A nickname never moves to another key silently, since the next `revoke` by that name would hit the wrong
/// one.
pub fn refuse_if_taken(names: &Names, name: &Nickname, key: Key) -> Result<()> {
    match names.0.get(name).filter(|other| **other != key) {
        Some(other) => Err(Failure::Usage(format!(
            "`{name}` is the name of {other:.8}; choose another, or run `meetsync name {name} --forget` first"
        ))),
        None => Ok(()),
    }
}

fn key_in_file(path: &str) -> Result<Key> {
    let no_key = |_| Failure::Usage(format!("{path} holds no key; give it what `meetsync key` prints"));
    input::text(path)?.parse().map_err(no_key)
}
