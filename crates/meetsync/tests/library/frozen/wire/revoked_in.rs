//! Some optional messages. The bytes follow `docs/protocol.md`.

use meetsync::fact::Key;
use meetsync::meeting::wire::{Bound, List, MarkerMessage, Message, NewsMessage, RevokedIn, WireSpan};

#[test]
fn it_is_still_written_and_read_in_the_same_way() {
    let subtree = |byte| [Key([byte; 32])].into_iter().collect();
    let (named, unnamed) = (List(vec![(subtree(7), List(vec![*b"some key"]))]), List(vec![subtree(9)]));
    let bytes = [&[66, 1, 1, 32][..], &[7; 32], b"\x01some key", &[1, 1, 32], &[9; 32]].concat();
    assert_eq!(Message::RevokedIn(RevokedIn { named, unnamed }).to_bytes().unwrap(), bytes);
    assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
    assert_eq!(Message::RevokedIn(RevokedIn::default()).to_bytes().unwrap(), [66, 0, 0]);
}

#[test]
fn so_is_the_search_of_marks() {
    let marks = || List(vec![*b"one mark"]);
    let parts = List(vec![(Bound::after(&[2, 5], &[2, 6]), *b"sixteen of bytes")]);
    for (message, bytes) in [
        (MarkerMessage::Ask(WireSpan::of(&(vec![2, 5]..vec![2, 7]))), &[68, 0, 2, 2, 5, 1, 1, 7][..]),
        (MarkerMessage::Listed(marks()), b"\x44\x01\x01one mark"),
        (MarkerMessage::Parts(parts), b"\x44\x02\x01\x01\x01\x06sixteen of bytes"),
        (MarkerMessage::Want(marks()), b"\x44\x03\x01one mark"),
        (MarkerMessage::Through(200), &[68, 4, 200]),
    ] {
        assert_eq!(Message::Marks(message).to_bytes().unwrap(), bytes);
        assert_eq!(Message::from_bytes(bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}

#[test]
fn so_are_the_names_of_the_latest_items() {
    let items = || List(vec![*b"one item"]);
    for (message, bytes) in [
        (NewsMessage::Names(items()), b"\x49\x00\x01one item"),
        (NewsMessage::RevokedBelow(items()), b"\x49\x02\x01one item"),
        (NewsMessage::Unattached(items()), b"\x49\x03\x01one item"),
        (NewsMessage::Want(items()), b"\x49\x01\x01one item"),
    ] {
        assert_eq!(Message::News(message).to_bytes().unwrap(), bytes);
        assert_eq!(Message::from_bytes(bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}

#[test]
fn so_are_the_digests_of_a_sponsors_revoked_keys() {
    let (sponsor, fingerprint) = ([Key([7; 32])].into_iter().collect(), *b"sixteen of bytes");
    let digest = meetsync::meeting::wire::SponsorDigest { sponsor, are_subkeys: true, fingerprint };
    let bytes = [&[79, 1, 1, 32][..], &[7; 32], &[1], &fingerprint].concat();
    assert_eq!(Message::RevokedUnder(List(vec![digest])).to_bytes().unwrap(), bytes);
    assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
}

#[test]
fn so_are_the_subtrees_without_room() {
    let bytes = [&[74, 1, 1, 32][..], &[7; 32]].concat();
    assert_eq!(Message::NoRoom(List(vec![[Key([7; 32])].into_iter().collect()])).to_bytes().unwrap(), bytes);
    assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
}

#[test]
fn so_are_the_rosters_that_it_lacks() {
    let roster = ([Key([7; 32])].into_iter().collect(), "a/b".parse().unwrap(), 300, Some(*b"abc"));
    let bytes = [&[75, 1, 1, 32][..], &[7; 32], b"\x03a/b", &[172, 2], b"\x01abc"].concat();
    assert_eq!(Message::Lacks(List(vec![roster])).to_bytes().unwrap(), bytes);
    assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
}

#[test]
fn so_are_the_words_about_a_run() {
    use meetsync::meeting::wire::RunMessage::{Arrived, Begin, End};
    for (message, bytes) in [(Begin, &[83, 0][..]), (End, &[83, 1]), (Arrived(300), &[83, 2, 172, 2])] {
        assert_eq!(Message::Run(message).to_bytes().unwrap(), bytes);
        assert_eq!(Message::from_bytes(bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}

#[test]
fn so_are_the_words_about_a_stream() {
    use meetsync::meeting::wire::StreamMessage::{Invite, Stop, Within};
    let within = Within(List(vec![[Key([7; 32])].into_iter().collect()]));
    let within = (within, &[&[80, 2, 1, 1, 32][..], &[7; 32]].concat()[..]);
    for (message, bytes) in [(Invite(300), &[80, 0, 172, 2][..]), (Stop, &[80, 1]), within] {
        assert_eq!(Message::Stream(message).to_bytes().unwrap(), bytes);
        assert_eq!(Message::from_bytes(bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}

#[test]
fn so_are_the_names_of_removals() {
    use meetsync::meeting::wire::RemovalsMessage::{Names, Want};
    for (message, form) in [(Names(List(vec![[7; 8]])), 0), (Want(List(vec![[7; 8]])), 1)] {
        let bytes = [&[84, form, 1][..], &[7; 8]].concat();
        assert_eq!(Message::Removals(message).to_bytes().unwrap(), bytes);
        assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}

#[test]
fn so_is_what_is_said_of_the_heads_in_a_full_subtree() {
    use meetsync::meeting::wire::HeldMessage::{Ask, Names, Sent, Want};
    let subtree = [meetsync::fact::Key([5; 32])].into_iter().collect();
    for (message, bytes) in [
        (Ask(List(vec![(subtree, [6; 16])])), [&[93, 0, 1, 1, 32][..], &[5; 32], &[6; 16]].concat()),
        (
            Names { place: 3, names: List(vec![[7; 8]]), is_whole: true },
            [&[93, 1, 3, 1][..], &[7; 8], &[1]].concat(),
        ),
        (Want(List(vec![[7; 8]])), [&[93, 2, 1][..], &[7; 8]].concat()),
        (Sent, vec![93, 3]),
    ] {
        assert_eq!(Message::Held(message).to_bytes().unwrap(), bytes);
        assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}

#[test]
fn so_is_what_is_said_of_the_rosters_below_conflicts() {
    use meetsync::meeting::wire::BelowMessage::{Names, Sent, Taken, TooMany, Want};
    let list = |form| [&[85, form, 1][..], &[7; 8]].concat();
    for (message, bytes) in [
        (Names(List(vec![[7; 8]])), list(0)),
        (Want(List(vec![[7; 8]])), list(1)),
        (Sent, vec![85, 2]),
        (Taken, vec![85, 3]),
        (TooMany, vec![85, 4]),
    ] {
        assert_eq!(Message::Below(message).to_bytes().unwrap(), bytes);
        assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
    }
}

#[test]
fn so_is_what_is_said_of_a_list_of_heads_that_was_cut() {
    let subtree = [meetsync::fact::Key([7; 32])].into_iter().collect();
    let bytes = [&[90, 1, 1, 32][..], &[7; 32]].concat();
    assert_eq!(Message::Cut(List(vec![subtree])).to_bytes().unwrap(), bytes);
    assert_eq!(Message::from_bytes(&bytes).unwrap().to_bytes().unwrap(), bytes);
}
