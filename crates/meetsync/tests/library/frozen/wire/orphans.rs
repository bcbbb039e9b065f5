//! The messages of feature bit 0, which go only to a peer that has offered it. The bytes follow `docs/protocol.md`.

use meetsync::meeting::wire::{List, Message, MoreOrphans, Offer, OrphanMessage};

use super::{assert_is_read_and_written_back, encode, variants};

pub const NUMBER: u8 = 26;

#[test]
fn they_are_still_written_and_read_in_the_same_way() {
    let (signers, keys) = (List(vec![*b"a signer"]), List(vec![(*b"some key", 300)]));
    let page = OrphanMessage::Page { signers: signers.clone(), keys: keys.clone() };
    let (chosen, further) = (List(vec![*b"some tag"]), List(vec![(*b"next tag", 200)]));
    let names = OrphanMessage::Names { signers, keys, chosen, further };
    let strangers = List(vec![*b"some tag"]);
    let found = OrphanMessage::Found { keys: List(vec![*b"some key"]), pages: strangers.clone() };
    let more = MoreOrphans { digest: *b"the digest of all of its orphans", is_whole: true, strangers };
    let frozen: [(OrphanMessage, &[u8]); 13] = [
        (OrphanMessage::Fingerprint(*b"its fingerprint."), b"\x00its fingerprint."),
        (OrphanMessage::Same, b"\x01"),
        (names, b"\x02\x01a signer\x01some key\xac\x02\x01some tag\x01next tag\xc8"),
        (OrphanMessage::Want(List(vec![*b"some key"])), b"\x03\x01some key"),
        (OrphanMessage::Revocations { facts: b"file".to_vec().into(), is_last: true }, b"\x04\x04file\x01"),
        (OrphanMessage::Done { is_disk_full: true }, b"\x05\x01"),
        (OrphanMessage::WantPages(List(vec![*b"some tag"])), b"\x06\x01some tag"),
        (page, b"\x07\x01a signer\x01some key\xac\x02"),
        (OrphanMessage::Held(*b"its fingerprint."), b"\x08its fingerprint."),
        (OrphanMessage::More(more), b"\x09the digest of all of its orphans\x01\x01some tag"),
        (OrphanMessage::Inquire(List(vec![*b"one", *b"two"])), b"\x0a\x02onetwo"),
        (found, b"\x0b\x01some key\x01some tag"),
        // Only to a peer that offers feature bit 6.
        (OrphanMessage::Early, b"\x0c"),
    ];
    assert_eq!(usize::from(variants::<OrphanMessage>(&[])), frozen.len());
    for (message, bytes) in frozen {
        let bytes = [&[NUMBER], bytes].concat();
        assert_eq!(encode(&Message::Orphans(message)), bytes);
        assert_is_read_and_written_back::<Message>(&bytes);
    }
    assert_eq!(Offer::default().features & 1, 1);
}
