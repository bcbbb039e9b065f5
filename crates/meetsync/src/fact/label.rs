use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::FormatError;
use super::limits::MAX_LABEL_BYTES;

/// What a sponsor calls a key, for people: any UTF-8 of 1 to 64 bytes. No rule reads it.
///
/// No character is forbidden and nothing is normalised, because Unicode's tables change from year to year, and
/// devices of different years must accept the same facts. So a label is hostile text: show it by its
/// [`Display`](fmt::Display), and beside the key's scope and fingerprint, since a thief can copy any label.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(try_from = "String")]
pub struct Label(String);

impl Label {
    /// The most bytes of UTF-8 in a label.
    pub const MAX_BYTES: usize = MAX_LABEL_BYTES;

    /// The text as it was signed, control characters and all.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Label {
    type Error = FormatError;

    fn try_from(text: String) -> Result<Self, FormatError> {
        match text.len() {
            0 => Err(FormatError::Malformed("a label cannot be empty")),
            1..=MAX_LABEL_BYTES => Ok(Self(text)),
            _ => Err(FormatError::Oversized("label")),
        }
    }
}

impl FromStr for Label {
    type Err = FormatError;

    fn from_str(text: &str) -> Result<Self, FormatError> {
        text.to_owned().try_into()
    }
}

/// In double quotes, with an escape for each character that could end the quotes, move the cursor or
/// override the direction of the text.
impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = |c: char| if is_harmless(c) { c.to_string() } else { c.escape_default().to_string() };
        f.pad(&format!("\"{}\"", self.0.chars().map(shown).collect::<String>()))
    }
}

fn is_harmless(c: char) -> bool {
    // Persian, the Indic scripts and emoji are spelt with the two joiners.
    const ALLOWED: [char; 3] = ['\'', '\u{200c}', '\u{200d}'];
    // The standard library knows what is printable. It escapes a combining mark only at the start of a text.
    ALLOWED.contains(&c) || format!("a{c}").escape_debug().count() == 2
}
