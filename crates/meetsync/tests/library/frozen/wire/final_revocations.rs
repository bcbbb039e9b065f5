//! More messages of feature bit 0, which go only to a peer that has offered it. The bytes follow `docs/protocol.md`.

use meetsync::meeting::wire::{FinalRevocations, List, Message, Offer};

use super::{assert_is_read_and_written_back, encode, variants};

pub const NUMBER: u8 = 27;

#[test]
fn they_are_still_written_and_read_in_the_same_way() {
    let frozen: [(FinalRevocations, &[u8]); 3] = [
        (FinalRevocations::Names(List(vec![*b"some key"])), b"\x00\x01some key"),
        (FinalRevocations::Want(List(vec![*b"some key"])), b"\x01\x01some key"),
        (FinalRevocations::Revocations(b"file".to_vec().into()), b"\x02\x04file"),
    ];
    assert_eq!(usize::from(variants::<FinalRevocations>(&[])), frozen.len());
    for (message, bytes) in frozen {
        let bytes = [&[NUMBER], bytes].concat();
        assert_eq!(encode(&Message::FinalRevocations(message)), bytes);
        assert_is_read_and_written_back::<Message>(&bytes);
    }
    assert_eq!(Offer::default().features & 1, 1);
}
