//! What a device asks its sponsor to call it. Nothing signs a nickname, and it is not synced.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::TicketError;

pub(super) const MAX_LETTERS: usize = 40;

/// A name that cannot be taken for a key, a part of one or an option, and that no look-alike letter can imitate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Nickname(String);

impl Nickname {
    /// Always names the device's own key.
    pub const OWN: &str = "self";
    /// Fewer digits of a key than this are too easily another's by chance.
    pub const MIN_PREFIX_DIGITS: usize = 6;

    /// Whether a text stands for the start of a key, and so can be no nickname.
    pub fn is_key_prefix(text: &str) -> bool {
        text.len() >= Self::MIN_PREFIX_DIGITS && text.bytes().all(|byte| byte.is_ascii_hexdigit())
    }

    /// [`Nickname::OWN`], which nobody can ask for.
    pub fn own() -> Self {
        Self(Self::OWN.into())
    }
}

impl TryFrom<String> for Nickname {
    type Error = TicketError;

    fn try_from(text: String) -> Result<Self, TicketError> {
        let name = text.to_ascii_lowercase();
        let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        let is_free = name != Self::OWN && !Self::is_key_prefix(&name);
        if is_plain && is_free && name.len() <= MAX_LETTERS {
            Ok(Self(name))
        } else {
            Err(TicketError::BadNickname)
        }
    }
}

impl FromStr for Nickname {
    type Err = TicketError;

    fn from_str(text: &str) -> Result<Self, TicketError> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Nickname {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
