//! Keys as people see them: the digits, this device's nickname, and the label that the sponsor signed.

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use meetsync::fact::Key;
use meetsync_cli::Client;
use meetsync_cli::folder::Names;

use super::Context;

/// A label is never worth holding up a revocation for.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

pub struct KeyNames<'a> {
    context: &'a Context,
    pub nicknames: Names,
    captions: RefCell<HashMap<Key, Option<String>>>,
}

impl Context {
    /// For showing keys only, so a damaged file of names keeps nobody from revoking.
    pub fn names(&self) -> KeyNames<'_> {
        let names = self.folder.names().inspect_err(|error| tracing::warn!("{error}")).unwrap_or_default();
        let nicknames = self.folder.key().into_iter().fold(names, |names, own| names.with_own(own));
        KeyNames { context: self, nicknames, captions: RefCell::default() }
    }
}

impl KeyNames<'_> {
    /// As in `tablet (5c74baa7) ["Tablet 3" in north/team-17]`.
    pub fn label(&self, key: &Key) -> String {
        self.nicknames.label(key) + &self.caption(key)
    }

    /// As [`Self::label`], with all the digits.
    pub fn full_label(&self, key: &Key) -> String {
        self.nicknames.full_label(key) + &self.caption(key)
    }

    /// As [`Self::full_label`], without the nickname.
    pub fn key_with_caption(&self, key: &Key) -> String {
        key.to_string() + &self.caption(key)
    }

    /// Looks several keys up at once, which also marks the labels among them that look alike.
    pub fn look_up(&self, keys: &[Key]) {
        // Not the context's own client, which would make a store for a device that is only joining.
        let embedded = self.context.embedded.get().map(|embedded| embedded.client());
        let client = embedded.unwrap_or_else(|| Client::new(self.context.folder.path()));
        let found = client.with_timeout(LOOKUP_TIMEOUT).summaries(keys).unwrap_or_default();
        let mut captions = self.captions.borrow_mut();
        captions.extend(keys.iter().map(|key| (*key, None)));
        captions.extend(found.into_iter().map(|summary| (summary.key, summary.caption)));
    }

    fn caption(&self, key: &Key) -> String {
        if !self.captions.borrow().contains_key(key) {
            self.look_up(&[*key]);
        }
        self.captions.borrow()[key].as_ref().map(|caption| format!(" [{caption}]")).unwrap_or_default()
    }
}
