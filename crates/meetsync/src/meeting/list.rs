//! The bounded pieces that messages are made of.

use serde::{Deserialize, Deserializer, Serialize};

/// The most items in any list. So it is also the most ids that are listed, or facts asked for, at once.
pub const MAX_LIST: usize = 8192;

/// The first eight bytes of an id or a key.
pub type Short = [u8; 8];

/// A list that is refused as soon as it proves longer than [`MAX_LIST`].
#[derive(Clone, Debug, Serialize)]
pub struct List<T>(pub Vec<T>);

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
