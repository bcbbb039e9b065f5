//! The building blocks of messages: short ids, spans and lists, each checked against its limits.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};
use serde_bytes::ByteBuf;

use super::limits::{MAX_ADDRESS_BYTES, MAX_LIST};
use super::{Failure, Result};
use crate::fact::FactId;
use crate::store::address::{self, Address, Span};

/// The first eight bytes of an id.
pub type ShortId = [u8; 8];

pub fn short(id: &FactId) -> ShortId {
    id.short().to_be_bytes()
}

/// The ids that are in exactly one of two lists.
pub fn in_only_one(a: &[ShortId], b: &[ShortId]) -> Vec<ShortId> {
    let [in_a, in_b] = [a, b].map(BTreeSet::from_iter);
    a.iter()
        .filter(|short| !in_b.contains(short))
        .chain(b.iter().filter(|short| !in_a.contains(short)))
        .copied()
        .collect()
}

/// An address with prefix compression: how much it shares with the one before it, and the rest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bound {
    shared: u16,
    rest: ByteBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WireSpan {
    start: ByteBuf,
    end: Bound,
}

const OUT_OF_ORDER: Failure = Failure::Protocol("a span is empty, or out of bounds");

impl Bound {
    pub fn after(before: &[u8], address: &[u8]) -> Self {
        let shared = before.iter().zip(address).take_while(|(a, b)| a == b).count();
        Self { shared: shared as u16, rest: address[shared..].to_vec().into() }
    }

    /// The address, which must lie above `before`.
    pub fn resolve(&self, before: &[u8]) -> Result<Address> {
        let address = [before.get(..self.shared.into()).ok_or(OUT_OF_ORDER)?, &self.rest].concat();
        if *before < *address && address.len() <= MAX_ADDRESS_BYTES { Ok(address) } else { Err(OUT_OF_ORDER) }
    }
}

impl WireSpan {
    pub fn of(span: &Span) -> Self {
        Self { start: span.start.clone().into(), end: Bound::after(&span.start, &span.end) }
    }

    pub fn resolve(&self) -> Result<Span> {
        let (span, all) = (self.start.to_vec()..self.end.resolve(&self.start)?, address::everything());
        let is_within = all.start <= span.start && span.end <= all.end;
        if is_within && span.start.len() <= MAX_ADDRESS_BYTES { Ok(span) } else { Err(OUT_OF_ORDER) }
    }
}

/// A list that is refused as soon as it proves longer than `MAX_LIST`.
#[derive(Clone, Debug, Serialize)]
pub struct List<T>(pub Vec<T>);

impl<T: Clone> List<T> {
    /// All of `items`, in lists of at most `most`.
    pub fn pages(items: &[T], most: usize) -> impl Iterator<Item = Self> {
        items.chunks(most.min(MAX_LIST)).map(|page| Self(page.to_vec()))
    }
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self(items.into_iter().collect())
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Capped<T>(Vec<T>);

        impl<'de, T: Deserialize<'de>> serde::de::Visitor<'de> for Capped<T> {
            type Value = List<T>;

            fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                write!(f, "at most {MAX_LIST} items")
            }

            fn visit_seq<A: serde::de::SeqAccess<'de>>(mut self, mut items: A) -> Result<List<T>, A::Error> {
                while let Some(item) = items.next_element()? {
                    if self.0.len() == MAX_LIST {
                        return Err(serde::de::Error::invalid_length(MAX_LIST + 1, &self));
                    }
                    self.0.push(item);
                }
                Ok(List(self.0))
            }
        }

        deserializer.deserialize_seq(Capped(Vec::new()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_accepted(start: &[u8], end: &[u8]) -> bool {
        WireSpan::of(&(start.to_vec()..end.to_vec())).resolve().is_ok()
    }

    #[test]
    fn a_span_must_hold_something_and_lie_among_the_addresses() {
        let all = address::everything();
        assert_eq!(WireSpan::of(&all).resolve().unwrap(), all);
        assert!(!is_accepted(&[1, 5], &[1, 5]) && !is_accepted(&[1, 5], &[1, 4]));
        assert!(!is_accepted(&[], &all.end) && !is_accepted(&all.start, &[200]));
    }

    #[test]
    fn neither_end_of_a_span_is_longer_than_an_address() {
        let (longest, too_long) = ([1; MAX_ADDRESS_BYTES], [1; MAX_ADDRESS_BYTES + 1]);
        assert!(is_accepted(&longest, &[2]) && is_accepted(&[0], &longest));
        assert!(!is_accepted(&too_long, &[2]) && !is_accepted(&[0], &too_long));
    }

    #[test]
    fn a_bound_does_not_repeat_what_it_shares() {
        let bound = Bound::after(&[1, 2, 3], &[1, 2, 4, 5]);
        assert_eq!((bound.shared, &bound.rest[..]), (2, &[4, 5][..]));
    }

    #[test]
    fn a_list_has_a_greatest_length() {
        let decode = |len| postcard::from_bytes::<List<u8>>(&postcard::to_stdvec(&vec![0u8; len]).unwrap());
        assert!(decode(MAX_LIST).is_ok() && decode(MAX_LIST + 1).is_err());
    }
}
