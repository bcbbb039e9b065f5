//! The encoding of the tally behind an announcement's sketch. Earlier releases ignore it, and send only zeros there.

use serde::de::{SeqAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};

use crate::fact::Date;
use crate::store::Tally;

/// A tag, the two counts and the date.
pub const BYTES: usize = 7;
const CALM: u8 = 1;
const FLOODED: u8 = 2;

/// No tally takes no byte.
pub fn serialize<S: Serializer>(tally: &Option<Tally>, serializer: S) -> Result<S::Ok, S::Error> {
    match tally {
        Some(Tally { since, count, crowded, is_flooded }) => {
            (if *is_flooded { FLOODED } else { CALM }, count, crowded, since.to_be_bytes())
                .serialize(serializer)
        }
        None => serializer.serialize_unit(),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Tally>, D::Error> {
    deserializer.deserialize_tuple(BYTES, RemainingBytes)
}

/// An announcement without a tally may end anywhere in those bytes.
struct RemainingBytes;

impl<'de> Visitor<'de> for RemainingBytes {
    type Value = Option<Tally>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the last bytes of an announcement")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Self::Value, A::Error> {
        Ok(match Vec::<u8>::from_iter(std::iter::from_fn(|| bytes.next_element().ok()?))[..] {
            [tag @ (CALM | FLOODED), count, crowded, a, b, c, d] => Some(Tally {
                since: Date::from_be_bytes([a, b, c, d]),
                count,
                crowded,
                is_flooded: tag == FLOODED,
            }),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::meeting::message::Announcement;

    #[test]
    fn a_tally_follows_the_cells_and_neither_padding_nor_a_part_of_one_is_read_as_one() {
        let tally = Some(Tally { since: 0x0a0b_0c0d, count: 32, crowded: 200, is_flooded: true });
        let announcement =
            Announcement { latest: Default::default(), count: 9, cells: vec![7].into(), tally };
        let bytes = postcard::to_stdvec(&announcement).unwrap();
        assert_eq!(bytes, [0, 9, 1, 7, 2, 32, 200, 10, 11, 12, 13]);
        let read = |bytes: &[u8]| postcard::from_bytes::<Announcement>(bytes).unwrap().tally;
        let (earlier, padding) = (&bytes[..bytes.len() - BYTES], [0; 9]);
        assert_eq!(read(&[&bytes[..], &padding].concat()), tally);
        assert_eq!(read(&[earlier, &padding].concat()), None);
        assert!((earlier.len()..bytes.len()).all(|end| read(&bytes[..end]).is_none()));
    }
}
