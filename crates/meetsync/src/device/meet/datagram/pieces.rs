//! Cuts a packed revocation that is too long for a radio into pieces, and joins them again.
//!
//! The pieces depend only on the bytes and on the number of pieces. So a receiver can combine pieces from different
//! repeats and senders.

use std::collections::{BTreeMap, VecDeque};

use crate::fact::limits::MAX_REVOCATION_BYTES;

const FORM: u8 = 4;
/// A piece's header: the form, the start of the whole revocation's hash, the piece's index and the number of pieces.
const HEADER_BYTES: usize = 7;
/// This is more than the timers of one sender, which sends a piece of each revocation in turn.
const MAX_UNFINISHED: usize = 2048;

pub struct Piece<'a> {
    of: Whole,
    place: u8,
    bytes: &'a [u8],
}

#[derive(Clone, Copy, PartialEq)]
struct Whole {
    hash: [u8; 4],
    count: u8,
}

fn hash_of(packed: &[u8]) -> [u8; 4] {
    blake3::hash(packed).as_bytes().as_chunks().0[0]
}

/// `packed` itself if it fits `room`, or else its pieces. There are none if 255 would not do.
pub fn cut(packed: Vec<u8>, room: usize) -> VecDeque<Vec<u8>> {
    if packed.len() <= room {
        return [packed].into();
    }
    let each = |count: u8| packed.len().div_ceil(count.into());
    let Some(count) = (2..=u8::MAX).find(|count| HEADER_BYTES + each(*count) <= room) else {
        return VecDeque::new();
    };
    let piece = |(place, bytes)| [&[FORM][..], &hash_of(&packed), &[place, count], bytes].concat();
    (0..count).zip(packed.chunks(each(count))).map(piece).collect()
}

impl<'a> Piece<'a> {
    pub fn read(opened: &'a [u8]) -> Option<Self> {
        let (&[form, hash @ .., place, count], bytes) = opened.split_first_chunk::<HEADER_BYTES>()?;
        let is_piece =
            form == FORM && place < count && bytes.len() <= (1 + MAX_REVOCATION_BYTES).div_ceil(count.into());
        is_piece.then_some(Self { of: Whole { hash, count }, place, bytes })
    }
}

/// The revocations of which some pieces have come. The one that last got a piece comes last.
#[derive(Default)]
pub struct Unfinished(VecDeque<(Whole, BTreeMap<u8, Vec<u8>>)>);

impl Unfinished {
    /// The packed revocation, if this piece completes it.
    pub fn add(&mut self, Piece { of, place, bytes }: Piece) -> Option<Vec<u8>> {
        let known = self.0.iter().position(|(whole, _)| *whole == of).and_then(|at| self.0.remove(at));
        let mut pieces = known.map(|(_, pieces)| pieces).unwrap_or_default();
        // The piece replaces an earlier one, which may have been a thief's.
        pieces.insert(place, bytes.into());
        let joined = Vec::from_iter(pieces.values().flatten().copied());
        if pieces.len() == usize::from(of.count) && hash_of(&joined) == of.hash {
            return Some(joined);
        }
        if self.0.len() == MAX_UNFINISHED {
            self.0.pop_front();
        }
        self.0.push_back((of, pieces));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_is_joined_for_any_room_despite_a_false_piece() {
        let packed = Vec::from_iter((0..=MAX_REVOCATION_BYTES).map(|place| place as u8));
        for room in HEADER_BYTES + 5..packed.len() {
            let (pieces, mut unfinished) = (cut(packed.clone(), room), Unfinished::default());
            assert!(pieces.iter().all(|piece| piece.len() <= room));
            let mut add = |bytes| unfinished.add(Piece::read(bytes).unwrap());
            assert_eq!(add(&pieces[0][..HEADER_BYTES]), None);
            assert!(pieces.iter().skip(1).all(|piece| add(piece).is_none()));
            assert_eq!(add(&pieces[0]).as_ref(), Some(&packed));
        }
    }

    #[test]
    fn a_flood_of_pieces_takes_bounded_memory() {
        let mut unfinished = Unfinished::default();
        for number in 0..4 * MAX_UNFINISHED as u32 {
            let piece = |len| [&[FORM][..], &number.to_be_bytes(), &[0, 255], &vec![0; len]].concat();
            assert!(Piece::read(&piece(6)).is_none());
            unfinished.add(Piece::read(&piece(5)).unwrap());
        }
        assert_eq!(unfinished.0.len(), MAX_UNFINISHED);
    }
}
