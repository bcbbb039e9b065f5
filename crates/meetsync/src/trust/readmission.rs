//! The fact by which an admin says that she has put dropped members back knowingly. Without it they are
//! [flagged](super::undone).
//!
//! It is of a kind that the trust rules do not know, so it changes no verdict, and earlier releases forward it.

use super::Trust;
use crate::fact::{Body, Fact, Key, Scope};
use crate::store::address::notices_and_unknown;
use crate::store::{Result, Subtree};

const KIND: u8 = 6;
/// An honest admin has far fewer notices and facts of this kind.
pub const MAX_READ: usize = 16 * 1024;

/// `edited` is the version that she saw, and that lacks the `keys`. They are in order.
pub fn body(team: &Scope, edited: u64, keys: &[Key]) -> Body {
    Body::Unknown { kind: KIND, bytes: encode(team, edited, keys) }
}

/// The team of a word on an edit: a fact of this kind, or [of the next](super::edited).
pub fn team_of_word(body: &Body) -> Option<Scope> {
    let Body::Unknown { kind: KIND | super::edited::KIND, bytes } = body else { return None };
    decode(bytes).map(|(team, ..)| team)
}

pub fn encode(team: &Scope, version: u64, keys: &[Key]) -> Vec<u8> {
    let mut bytes = [team.as_str().as_bytes(), &[0], &version.to_be_bytes()].concat();
    bytes.extend(keys.iter().flat_map(|key| key.0));
    bytes
}

/// Visits each time that the last key of `signer` has put members back in `team`: the version edited, and the keys.
pub fn visit(
    trust: &Trust,
    signer: &Subtree,
    team: &Scope,
    mut visit: impl FnMut(u64, &[Key]),
) -> Result<()> {
    for item in trust.view().items(&notices_and_unknown(signer), MAX_READ)? {
        if let Some((edited, keys)) = parse(&trust.view().read(item.at)?.fact, team) {
            visit(edited, &keys);
        }
    }
    Ok(())
}

fn parse(fact: &Fact, team: &Scope) -> Option<(u64, Vec<Key>)> {
    contents(fact.body()).filter(|(named, ..)| named == team).map(|(_, edited, keys)| (edited, keys))
}

/// What [`body`] was given, if it is of this kind.
pub fn contents(body: &Body) -> Option<(Scope, u64, Vec<Key>)> {
    let Body::Unknown { kind: KIND, bytes } = body else { return None };
    decode(bytes)
}

pub fn decode(bytes: &[u8]) -> Option<(Scope, u64, Vec<Key>)> {
    let (team, rest) = bytes.split_at(bytes.iter().position(|byte| *byte == 0)?);
    let (version, keys) = rest[1..].split_first_chunk()?;
    let (keys, []) = keys.as_chunks() else { return None };
    let team = str::from_utf8(team).ok()?.parse().ok()?;
    Some((team, u64::from_be_bytes(*version), keys.iter().copied().map(Key).collect()))
}
