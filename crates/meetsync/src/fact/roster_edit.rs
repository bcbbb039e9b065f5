//! The fact by which an admin says which members a roster of hers adds and drops. The roster alone does not show that,
//! since it does not name the roster from which it was made.
//!
//! The trust rules do not know this kind of fact. So it changes no verdict, and earlier releases forward it.

use super::{Body, Key, Scope};

/// As many of the largest changes as fit in one fact.
const CHANGES_PER_FACT: usize = 500;

const DROPS: u8 = 0;
const ADDS: u8 = 1;
const REPLACES: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RosterEdit {
    pub team: Scope,
    /// The version of the roster that the edit made.
    pub version: u64,
    pub changes: Vec<(Key, Change)>,
}

/// What an edit did about one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Dropped,
    Added,
    /// The key replaced this earlier key of its device, or kept its own place. That is no decision about whether the
    /// device belongs to the team.
    Replaces(Key),
}

impl RosterEdit {
    pub const KIND: u8 = 9;

    /// One body, unless there are no changes or very many.
    pub fn bodies(&self) -> impl Iterator<Item = Body> {
        self.changes.chunks(CHANGES_PER_FACT).map(|changes| {
            let mut bytes = [self.team.as_str().as_bytes(), &[0], &self.version.to_be_bytes()].concat();
            for (key, change) in changes {
                let (tag, earlier) = match change {
                    Change::Dropped => (DROPS, &[][..]),
                    Change::Added => (ADDS, &[][..]),
                    Change::Replaces(earlier) => (REPLACES, &earlier.0[..]),
                };
                bytes.extend([&[tag][..], &key.0, earlier].concat());
            }
            Body::Unknown { kind: Self::KIND, bytes }
        })
    }

    pub fn parse(body: &Body) -> Option<Self> {
        let Body::Unknown { kind: Self::KIND, bytes } = body else { return None };
        let (team, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == 0)?);
        let (version, mut rest) = rest[1..].split_first_chunk()?;
        let mut changes = Vec::new();
        while let Some(tag) = rest.split_off_first() {
            let mut key = || Some(Key(rest.split_off(..size_of::<Key>())?.try_into().ok()?));
            changes.push(match *tag {
                DROPS => (key()?, Change::Dropped),
                ADDS => (key()?, Change::Added),
                REPLACES => (key()?, Change::Replaces(key()?)),
                _ => return None,
            });
        }
        let team = str::from_utf8(team).ok()?.parse().ok()?;
        Some(Self { team, version: u64::from_be_bytes(*version), changes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fact::limits::{MAX_FACT_BYTES, MAX_SCOPE_BYTES};

    #[test]
    fn a_long_edit_is_split_into_facts_that_fit_and_read_back() {
        let changes = [Change::Replaces(Key([9; 32])), Change::Added, Change::Dropped];
        let edit = RosterEdit {
            team: "t".repeat(MAX_SCOPE_BYTES).parse().unwrap(),
            version: 7,
            changes: (0..1500).map(|n| (Key([n as u8; 32]), changes[n / CHANGES_PER_FACT])).collect(),
        };
        let mut read = Vec::new();
        for body in edit.bodies() {
            let Body::Unknown { kind, bytes } = &body else { unreachable!() };
            assert!(bytes.len() + 256 < MAX_FACT_BYTES);
            assert_eq!(
                RosterEdit::parse(&Body::Unknown { kind: *kind, bytes: bytes[..bytes.len() - 1].into() }),
                None
            );
            read.extend(RosterEdit::parse(&body).unwrap().changes);
        }
        assert_eq!(read, edit.changes);
    }
}
