//! A peer that never stops talking gains no memory by it. This has a binary of its own for its allocator.

use std::sync::Arc;

use meetsync::meeting::wire::Message;
use meetsync::platform::MemoryDisk;
use meetsync::{Platform, Settings, Side};
use meetsync_sim::link::wire;
use meetsync_sim::node::open_caught_up;
use meetsync_sim::world::genesis::GENESIS;
use meetsync_testkit::Member;
use meetsync_testkit::link::channel;
use rayon::prelude::*;

/// Up to a million messages, or 20 MB.
const BURSTS: usize = 10_000;
const BURST_BYTES: usize = 2048;
const MOST_MEMORY: u64 = 4 << 20;

/// The most memory that the victim needed while `speaker` repeated `message`.
fn peak_memory(speaker: &Member, side: Side, message: &Message, listens: bool) -> u64 {
    let platform = Platform::on(Arc::new(MemoryDisk::default()));
    let victim = open_caught_up(platform, GENESIS.member("north").identity(), Settings::default()).unwrap();
    let mut session = victim.meet(if side == Side::Dialer { Side::Listener } else { Side::Dialer }).unwrap();
    let mut channel = channel(speaker, [1; 32], side, [2; 32]);
    wire::shake_hands(&mut channel, &mut session);
    let per_burst = 1 + BURST_BYTES / wire::encode(message).len();
    let stream = || {
        for _ in 0..BURSTS {
            if session.is_over() {
                break;
            }
            session
                .receive(&channel.write(std::iter::repeat_n(message.clone(), per_burst.min(100))).unwrap());
            while listens && session.transmit().is_some() {}
        }
    };
    allocation_counter::measure(stream).bytes_max
}

#[test]
fn no_endless_stream_grows_a_meetings_memory() {
    // Every kind of message, whatever kinds there are: its number, and then zeros for its fields.
    let blank = |kind| wire::decode(&[[kind].as_slice(), &[0; 256]].concat());
    let messages = (0..).map_while(blank).chain(wire::carrying(&[vec![0; 2000]]));
    let cases =
        itertools::iproduct!(messages, ["root-1", "stranger"], [Side::Dialer, Side::Listener], [false, true]);
    cases.par_bridge().for_each(|(message, speaker, side, listens)| {
        let peak = peak_memory(GENESIS.member(speaker), side, &message, listens);
        assert!(peak < MOST_MEMORY, "{peak} bytes for {message:?} from {speaker} as {side:?}");
    });
}
