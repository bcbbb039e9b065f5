//! An optional message. The bytes follow `docs/protocol.md`.

use meetsync::fact::Key;
use meetsync::meeting::wire::{List, Message, RevokedIn};

#[test]
fn it_is_still_written_and_read_in_the_same_way() {
    let subtree = |byte| [Key([byte; 32])].into_iter().collect();
    let (named, unnamed) = (List(vec![(subtree(7), List(vec![*b"some key"]))]), List(vec![subtree(9)]));
    let bytes = [&[66, 1, 1, 32][..], &[7; 32], b"\x01some key", &[1, 1, 32], &[9; 32]].concat();
    assert_eq!(Message::RevokedIn(RevokedIn { named, unnamed }).to_bytes().unwrap(), bytes);
    assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
    assert_eq!(Message::RevokedIn(RevokedIn::default()).to_bytes().unwrap(), [66, 0, 0]);
}
