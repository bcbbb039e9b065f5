//! No question makes a follower say more than a leader takes. Each answer is read by the channel that a leader uses.

use meetsync::Side;
use meetsync::fact::FactId;
use meetsync::meeting::wire::{Ask, Contents, Estimator, Items, Message, WireSpan};
use meetsync::store::address::Tier;
use meetsync::store::sums::{Counts, Sum};
use meetsync_testkit::Network;

use crate::by_hand::{Call, subtree_of};

#[test]
fn a_slice_with_more_items_than_a_list_holds_is_sketched_although_a_list_would_be_shorter() {
    let net = Network::new();
    let admin = &net.teams[3][0];
    let rosters = Vec::from_iter((1..=4160).map(|version| net.roster(admin, version, &[])));
    let mut leaders = Counts::default();
    (0..1900u32).for_each(|number| leaders.insert(&FactId::of(&number.to_le_bytes())));
    let (span, estimator) =
        (WireSpan::of(&Tier::Rest.subtree(&subtree_of(admin))), Estimator::of(&leaders, 0));
    let mut call = Call::new(&net.teams[0][3], Side::Listener, &net.device(&net.teams[1][3], &rosters));
    call.say([Message::Ask(Ask { id: 0, span, estimator, most: 4096, divide: false })]).listen();
    let is_sketch =
        |it: &Message| matches!(it, Message::Contents(Contents { items: Items::Sketched(_), .. }));
    assert_eq!(call.count_heard(is_sketch), 1);
}
