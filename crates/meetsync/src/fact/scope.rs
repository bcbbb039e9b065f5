use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::FormatError;
use super::limits::MAX_SCOPE_BYTES;

/// A path such as `north/team-17`, naming a team or all that lies below it. The empty scope holds all.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(try_from = "String")]
pub struct Scope(String);

impl Scope {
    /// The empty scope, which holds every other.
    pub const ALL: Self = Self(String::new());

    /// Whether `path` is this scope or lies below it, comparing whole segments.
    pub fn holds(&self, path: &Scope) -> bool {
        self.0.is_empty()
            || path.0.strip_prefix(&self.0).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
    }

    /// How many names it has: two in `north/team-17`.
    pub fn segments(&self) -> usize {
        self.0.split_terminator('/').count()
    }

    /// Every scope that holds this one, from the empty scope down to itself.
    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn and_above(&self) -> impl Iterator<Item = Self> + use<'_> {
        let ends =
            self.0.match_indices('/').map(|(end, _)| end).chain((!self.0.is_empty()).then_some(self.0.len()));
        [0].into_iter().chain(ends).map(|end| Self(self.0[..end].to_owned()))
    }

    /// As it is written, such as `north/team-17`.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Scope {
    type Error = FormatError;

    fn try_from(path: String) -> Result<Self, FormatError> {
        let allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        let is_segment = |segment: &str| !segment.is_empty() && segment.bytes().all(allowed);
        if path.len() > MAX_SCOPE_BYTES {
            Err(FormatError::Oversized("scope"))
        } else if path.is_empty() || path.split('/').all(is_segment) {
            Ok(Self(path))
        } else {
            Err(FormatError::Malformed("a scope is segments of a-z, 0-9 and '-', joined by '/'"))
        }
    }
}

impl FromStr for Scope {
    type Err = FormatError;

    fn from_str(path: &str) -> Result<Self, FormatError> {
        path.to_owned().try_into()
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
