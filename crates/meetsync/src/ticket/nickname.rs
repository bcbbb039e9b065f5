//! What a device asks its sponsor to call it. Nothing signs a nickname, and it is not synced.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Fewer digits of a key than this are too easily another's by chance.
pub const MIN_PREFIX_DIGITS: usize = 6;
/// Always names the device's own key.
pub const OWN_NAME: &str = "self";
const MAX_LETTERS: usize = 40;

/// A name that cannot be taken for a key, a part of one or an option, and that no look-alike letter can imitate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Nickname(String);

#[derive(Debug, thiserror::Error)]
#[error(
    "a nickname is up to {MAX_LETTERS} of a-z, 0-9 and '-', starts with a letter, and is neither `{OWN_NAME}` nor \
     {MIN_PREFIX_DIGITS} or more hex digits; choose another"
)]
pub struct BadNickname;

pub fn is_key_prefix(text: &str) -> bool {
    text.len() >= MIN_PREFIX_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

impl Nickname {
    /// [`OWN_NAME`], which nobody can ask for.
    pub fn own() -> Self {
        Self(OWN_NAME.into())
    }
}

impl TryFrom<String> for Nickname {
    type Error = BadNickname;

    fn try_from(text: String) -> Result<Self, BadNickname> {
        let name = text.to_ascii_lowercase();
        let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        let is_free = name != OWN_NAME && !is_key_prefix(&name);
        if is_plain && is_free && name.len() <= MAX_LETTERS { Ok(Self(name)) } else { Err(BadNickname) }
    }
}

impl FromStr for Nickname {
    type Err = BadNickname;

    fn from_str(text: &str) -> Result<Self, BadNickname> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Nickname {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
