//! The messages of feature bit 0, which go only to a peer that has offered it. The bytes follow `docs/protocol.md`.

use meetsync::meeting::wire::{CheckMessage, List, Message, MoreUnattached, Offer, Set, UnattachedMessage};

use super::{assert_is_read_and_written_back, encode, variants};

pub const NUMBER: u8 = 26;

#[test]
fn they_are_still_written_and_read_in_the_same_way() {
    let (signers, keys) = (List(vec![*b"a signer"]), List(vec![(*b"some key", 300)]));
    let page = UnattachedMessage::Page { signers: signers.clone(), keys: keys.clone() };
    let (chosen, further) = (List(vec![*b"some tag"]), List(vec![(*b"next tag", 200)]));
    let names = UnattachedMessage::Names { signers, keys, chosen, further };
    let strangers = List(vec![*b"some tag"]);
    let found = UnattachedMessage::Found { keys: List(vec![*b"some key"]), pages: strangers.clone() };
    let more = MoreUnattached { digest: *b"the digest of all of its orphans", is_whole: true, strangers };
    let frozen: [(UnattachedMessage, &[u8]); 13] = [
        (UnattachedMessage::Fingerprint(*b"its fingerprint."), b"\x00its fingerprint."),
        (UnattachedMessage::Same, b"\x01"),
        (names, b"\x02\x01a signer\x01some key\xac\x02\x01some tag\x01next tag\xc8"),
        (UnattachedMessage::Want(List(vec![*b"some key"])), b"\x03\x01some key"),
        (
            UnattachedMessage::Revocations { facts: b"file".to_vec().into(), is_last: true },
            b"\x04\x04file\x01",
        ),
        (UnattachedMessage::Done { is_disk_full: true }, b"\x05\x01"),
        (UnattachedMessage::WantPages(List(vec![*b"some tag"])), b"\x06\x01some tag"),
        (page, b"\x07\x01a signer\x01some key\xac\x02"),
        (UnattachedMessage::Held(*b"its fingerprint."), b"\x08its fingerprint."),
        (UnattachedMessage::More(more), b"\x09the digest of all of its orphans\x01\x01some tag"),
        (UnattachedMessage::Inquire(List(vec![*b"one", *b"two"])), b"\x0a\x02onetwo"),
        (found, b"\x0b\x01some key\x01some tag"),
        // Only to a peer that offers feature bit 6.
        (UnattachedMessage::Early, b"\x0c"),
    ];
    assert_eq!(usize::from(variants::<UnattachedMessage>(&[])), frozen.len());
    for (message, bytes) in frozen {
        let bytes = [&[NUMBER], bytes].concat();
        assert_eq!(encode(&Message::Unattached(message)), bytes);
        assert_is_read_and_written_back::<Message>(&bytes);
    }
    assert_eq!(Offer::default().features & 1, 1);
}

#[test]
fn so_are_those_of_the_cross_check() {
    let (named, hinted) =
        (List(vec![(*b"its from", *b"its last")]), List(vec![(*b"the from", *b"the last")]));
    let ask = CheckMessage::Ask { set: Set::Unattached, named, hinted, hints: List(vec![*b"one"]) };
    let frozen: [(CheckMessage, &[u8]); 6] = [
        (CheckMessage::Able, b"\x00"),
        (CheckMessage::Sizes([1, 300, 0]), b"\x01\x01\xac\x02\x00"),
        (CheckMessage::WantRanges(Set::Subkeys, 12), b"\x02\x00\x0c"),
        (CheckMessage::WantRanges(Set::Withheld, 1), b"\x02\x02\x01"),
        (ask, b"\x04\x01\x01its fromits last\x01the fromthe last\x01one"),
        (CheckMessage::Done, b"\x05"),
    ];
    let written = |message| Message::Unattached(UnattachedMessage::Check(message)).to_bytes().unwrap();
    let ranges: &[u8] = b"\x03\x01\xac\x02a range's digest";
    for (message, bytes) in frozen.clone() {
        assert_eq!(written(message), [&[100], bytes].concat());
    }
    for bytes in frozen.map(|(_, bytes)| bytes).into_iter().chain([ranges]) {
        let bytes = [&[100], bytes].concat();
        assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}
