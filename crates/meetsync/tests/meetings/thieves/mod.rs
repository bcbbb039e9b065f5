//! What a thief with the source would try. `journal/attacks.md` tells each story.

mod claims;
mod conflicts;
mod decoys;
mod full_disk;
mod large_rosters;
mod memory;
mod parting;
mod roster_search;
mod shared_keys;
mod signatures;
mod spy;
mod twins;

use meetsync::Device;
use meetsync::meeting::wire::{Channel, Message};
use meetsync::meeting::{LinkKey, Report, Side};

use crate::network::{Member, Network};
pub use claims::cry_flood;

/// `victim` dials `thief`, who says each of `flights` in turn and ignores the answers.
pub fn tell(net: &Network, thief: &Member, victim: &Device, flights: Vec<Vec<Message>>) -> Report {
    answers_to(net, thief, victim, flights).0
}

/// One end of a link, for a thief who speaks the protocol by hand.
pub fn channel_of(net: &Network, thief: &Member, side: Side) -> Channel {
    let link_key = LinkKey::new(&thief.secret, net.charter.id(), [7; 32]).unwrap();
    Channel::new(&link_key, net.charter.id(), &thief.identity().members_secret.unwrap(), side, [8; 32])
}

fn answers_to(
    net: &Network,
    thief: &Member,
    victim: &Device,
    flights: Vec<Vec<Message>>,
) -> (Report, Vec<Message>) {
    let mut answers = Vec::new();
    let mut channel = channel_of(net, thief, Side::Listener);
    let mut session = victim.meet(Side::Dialer).unwrap();
    for says in flights.into_iter().chain([vec![]]) {
        while let Some(bytes) = session.transmit() {
            channel.read(&bytes, &mut answers).unwrap();
        }
        session.receive(&channel.write(says.into_iter()).unwrap());
    }
    (session.finish(), answers)
}
