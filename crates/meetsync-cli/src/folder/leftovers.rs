//! What release 0.1.0 has left in a folder. That put old secrets aside, and only a person can say which are still needed.

use std::io;
use std::path::Path;

use meetsync::fact::Key;

use super::secrets::KeyHome;
use super::{AtPath, DeviceFolder, Result, SECRET_KEY, STAGED};

const REQUEST: &str = "request";
/// Each is followed by a key. They hold no secret, and nothing reads them.
const NOTES: [&str; 4] = ["admin-", "before-", "doubted-", "ended-"];

impl DeviceFolder {
    /// The keys whose secrets lie beside `secret.key`.
    pub fn leftover_secrets(&self) -> Result<Vec<Key>> {
        let key_in = |name: &String| name.strip_prefix("retired-")?.strip_suffix(".key")?.parse().ok();
        let mut keys: Vec<Key> = self.file_names()?.iter().filter_map(key_in).collect();
        keys.sort();
        Ok(keys)
    }

    /// Also any copy that a killed `join` has left. The caller holds the lock on [the keys](Self::lock_keys).
    pub fn erase_leftover_secret(&self, key: &Key) -> Result<()> {
        for name in self.file_names()?.iter().filter(|name| name.starts_with(STAGED)) {
            if self.key_file(name).is_ok_and(|file| file.is_some_and(|(file, _)| file.key() == *key)) {
                self.remove(name)?;
            }
        }
        let name = format!("retired-{key}.key");
        let path = self.path.join(&name);
        let refuse = |why| Err(io::Error::other(why)).at(&path);
        if path.is_symlink() && !path.try_exists().at(&path)? {
            return refuse(
                "this link leads nowhere; mount its volume, or remove the link if the secret is gone",
            );
        }
        if leads_through(&self.path.join(SECRET_KEY), &path) {
            return refuse("secret.key leads here, so this is the present secret; rename it to secret.key");
        }
        // A link may have come to lead to another key.
        if path.is_symlink()
            && *key != self.key()?
            && self.key_file(&name)?.is_some_and(|(file, _)| file.key() == *key)
        {
            let home = KeyHome::of(&self.path.join(&name))?;
            std::fs::remove_file(&home.file).at(&home.file)?;
            home.sync_names()?;
        }
        self.remove(&name)
    }

    pub fn remove_leftover_notes(&self) -> Result<()> {
        let is_note = |name: &&String| {
            NOTES.iter().any(|start| name.strip_prefix(start).is_some_and(|key| key.parse::<Key>().is_ok()))
        };
        self.file_names()?.iter().filter(is_note).try_for_each(|name| self.remove(name))
    }

    /// It may still be open, and it links the present key to the one before.
    pub(super) fn leftover_request(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.read(REQUEST)?.unwrap_or_default()).into())
    }
}

/// Whether `link` is `name`, or leads to it by any number of links.
fn leads_through(link: &Path, name: &Path) -> bool {
    let place = |path: &Path| Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?));
    // One that exists has no loop.
    let first = link.exists().then(|| link.to_owned());
    std::iter::successors(first, |path| Some(path.parent()?.join(path.read_link().ok()?)))
        .any(|path| place(&path) == place(name))
}
