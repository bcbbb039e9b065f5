//! Every message. The fields of one differ from each other, so that no two can change places unseen.

use meetsync::meeting::wire::{
    Announcement, Ask, Bound, Contents, Estimator, GroupError, Items, List, Message, Omission, Step, WireSpan,
};
use meetsync::store::Subtree;
use meetsync::store::sums::Counts;
use meetsync_testkit::key;
use serde_bytes::ByteBuf;

use super::{Section, assert_is_frozen, assert_is_read_and_written_back, encode, frozen, variants};

fn examples() -> Vec<Message> {
    let bytes = |text: &str| ByteBuf::from(text);
    let shorts = || List(vec![*b"short id", *b"another."]);
    let subtree: Subtree = [key("root0"), key("admin")].into_iter().collect();
    let subtrees = || List(vec![subtree.clone(), Subtree::default()]);
    let span = || WireSpan::of(&(vec![3, 1, 7]..vec![3, 1, 9, 9]));
    let mut tally = Counts::default();
    (tally.count, tally.ones) = (70_000, std::array::from_fn(|place| 200 - place as u8));
    let estimator = |counters| Estimator::of(&tally, counters);
    let contents = |items| Contents::new(5, 70_000, *b"its fingerprint.", true, items);
    let faults = List(vec![(3, GroupError::Missing), (4, GroupError::Garbled), (400, GroupError::Declined)]);
    vec![
        Message::Revocation(bytes("a revocation")),
        Message::Bye,
        Message::ShowChain,
        Message::Chain(bytes("a fact file")),
        Message::Refuse { revocation: bytes("a revocation"), listening: true },
        Message::Latest(bytes("packed facts")),
        Message::Ask(Ask { id: 31, span: span(), estimator: estimator(64), most: 1280, divide: true }),
        Message::Contents(Contents {
            hints: shorts(),
            cells_to_come: 200,
            ..contents(Items::Sketched(bytes("just 1 cell")))
        }),
        Message::Contents(contents(Items::Listed(shorts()))),
        Message::Parts {
            id: 6,
            cuts: List(vec![Bound::after(&[1; 200], &[1; 202])]),
            parts: List(vec![estimator(8), estimator(0)]),
            vouches: true,
        },
        Message::More(7),
        Message::Cells(8, bytes("just 1 cell")),
        Message::Want { id: 9, step: Step::OwnTeams, items: shorts() },
        Message::Want { id: 9, step: Step::Rest, items: List::default() },
        Message::Served(10),
        Message::Agreed { span: span(), vouches: true },
        Message::Crowded(subtree.clone()),
        Message::Probe(shorts()),
        Message::Finished,
        Message::Facts(bytes("packed facts")),
        Message::Ack { messages: 300, failed: faults, full: subtrees() },
        Message::Piece { bytes: bytes("packed fa"), is_last: true },
        Message::KnownFull(subtrees()),
        Message::LeftOut(Omission::Full, subtrees()),
        Message::LeftOut(Omission::Changed, List::default()),
        Message::LeftOut(Omission::Unvouched, List::default()),
        Message::Announcement(Announcement {
            latest: bytes("packed facts"),
            count: 300,
            cells: bytes("just 1 cell"),
            tally: None,
        }),
        Message::Everything { fingerprint: *b"its fingerprint.", vouches: true },
        Message::AskAgain(2),
        Message::Revoked(shorts()),
    ]
}

pub fn today() -> Section {
    let entry =
        |(place, message): (usize, Message)| (format!("{place:02} {}", message.as_ref()), encode(&message));
    examples().into_iter().enumerate().map(entry).collect()
}

#[test]
fn messages_are_still_written_and_read_in_the_same_way() {
    assert_is_frozen("messages", today());
    frozen("messages").values().for_each(|bytes| assert_is_read_and_written_back::<Message>(bytes));
}

/// An old device would hang up on a new one. It needs a new version or a feature bit, and a fixture file of its own.
#[test]
fn no_message_or_value_in_one_has_been_added() {
    let frozen = frozen("messages");
    let with_feature_bits = [super::unattached::NUMBER, super::final_revocations::NUMBER];
    for number in (0..variants::<Message>(&[])).filter(|number| !with_feature_bits.contains(number)) {
        assert!(frozen.values().any(|bytes| bytes[0] == number), "message {number} has no fixture");
    }
    assert_eq!([variants::<Items>(&[]), variants::<Step>(&[])], [2, 2]);
    assert_eq!([variants::<GroupError>(&[]), variants::<Omission>(&[])], [3, 3]);
}
