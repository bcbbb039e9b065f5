//! A peer that speaks the protocol by hand.

use meetsync::fact::Fact;
use meetsync::meeting::wire::{Channel, Message, Offer, Packed, UnattachedMessage};
use meetsync::store::Subtree;
use meetsync::{Device, Report, Session, Side};
use meetsync_testkit::Member;
use meetsync_testkit::link::channel;

/// The thief's end of a link, and the victim's session at the other.
pub struct Call {
    pub channel: Channel,
    pub session: Session,
    /// All that the victim has said.
    pub heard: Vec<Message>,
}

impl Call {
    /// `side` is the thief's. As the leader it begins by saying that no unattached revocations are to be swapped.
    pub fn new(thief: &Member, side: Side, victim: &Device) -> Self {
        let first = (side == Side::Listener).then_some(Message::Unattached(UnattachedMessage::Same));
        Self::begin(channel_of(thief, side), side, victim, first)
    }

    /// Goes through the handshake.
    pub fn over(channel: Channel, side: Side, victim: &Device) -> Self {
        Self::begin(channel, side, victim, None)
    }

    fn begin(channel: Channel, side: Side, victim: &Device, first: Option<Message>) -> Self {
        let session = victim.meet(if side == Side::Dialer { Side::Listener } else { Side::Dialer }).unwrap();
        let mut call = Self { channel, session, heard: Vec::new() };
        // A device that cannot read its store takes that for the end, and would hear nothing after it.
        let swaps_only_revocations = call.listen().channel.is_peer_unreadable();
        call.say(first.filter(|_| !swaps_only_revocations)).listen();
        call
    }

    /// Says one flight, and takes no answer.
    pub fn say(&mut self, messages: impl IntoIterator<Item = Message>) -> &mut Self {
        self.session.receive(&self.channel.write(messages.into_iter()).unwrap());
        self
    }

    pub fn listen(&mut self) -> &mut Self {
        while let Some(bytes) = self.session.transmit() {
            self.channel.read(&bytes, &mut self.heard).unwrap();
        }
        self
    }

    pub fn count_heard(&self, is_wanted: impl Fn(&Message) -> bool) -> usize {
        self.heard.iter().filter(|message| is_wanted(message)).count()
    }
}

pub fn channel_of(thief: &Member, side: Side) -> Channel {
    channel(thief, [7; 32], side, [8; 32])
}

/// The feature bits of release 0.1.0, and of the programs before it.
pub const OUTDATED: [u32; 2] = [Offer::FULL_MEETINGS, 0];

/// A call by a program that offers only those `features`.
pub fn outdated(peer: &Member, side: Side, device: &Device, features: u32) -> Call {
    Call::over(channel_of(peer, side).offering(Offer { versions: 3..=3, features }), side, device)
}

/// `victim` dials `thief`, who says each of `flights` in turn and ignores the answers.
pub fn tell(thief: &Member, victim: &Device, flights: Vec<Vec<Message>>) -> Report {
    let mut call = Call::new(thief, Side::Listener, victim);
    for flight in flights {
        call.say(flight).listen();
    }
    call.session.finish()
}

/// Each fact as a group of its own.
pub fn raw(facts: &[Fact]) -> Message {
    packed(facts.iter().map(|fact| Packed::Raw(fact.bytes().to_vec().into())))
}

pub fn final_revocations(revocation: &Fact) -> Message {
    Message::Revocation(revocation.bytes().to_vec().into())
}

pub fn packed(items: impl IntoIterator<Item = Packed>) -> Message {
    let bytes = items.into_iter().flat_map(|item| postcard::to_stdvec(&item).unwrap());
    Message::Facts(bytes.collect::<Vec<u8>>().into())
}

pub fn subtree_of(member: &Member) -> Subtree {
    member.subtree().into_iter().collect()
}

#[track_caller]
pub fn assert_ended_because(report: Report, why: &str) {
    assert!(report.reason.as_ref().is_some_and(|reason| reason.contains(why)), "{report:?}");
}
