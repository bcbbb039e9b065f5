//! The bodies of the fuzz targets in `verification/fuzz/`. They live here so that the ordinary tests run them too.
//! Each takes any bytes, and panics if the library does or if it breaks a rule.

mod beacon;
mod datagram;
mod decoders;
mod fixture;
mod format_12;
mod meeting;
mod request;
mod second_copy;
mod signed;
mod store;
mod ticket;
mod wal;

use meetsync::Side;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Inputs to start from. They are made afresh, so they follow the formats as those change.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub static TARGETS: [Target; 18] = [
    Target { name: "fact", run: decoders::fact, seeds: decoders::fact_seeds },
    Target { name: "signed", run: signed::add, seeds: signed::seeds },
    Target { name: "bundle", run: decoders::bundle, seeds: decoders::bundle_seeds },
    Target { name: "ticket", run: ticket::take, seeds: ticket::seeds },
    Target { name: "message", run: decoders::message, seeds: meeting::message_seeds },
    Target { name: "sums", run: decoders::sums, seeds: decoders::sum_seeds },
    Target { name: "knock", run: meeting::knock, seeds: meeting::knock_seeds },
    Target { name: "handshake", run: meeting::handshake, seeds: meeting::handshake_seeds },
    Target {
        name: "dialer",
        run: |input| meeting::talk_to(Side::Dialer, input),
        seeds: || meeting::seeds(Side::Dialer),
    },
    Target {
        name: "listener",
        run: |input| meeting::talk_to(Side::Listener, input),
        seeds: || meeting::seeds(Side::Listener),
    },
    Target { name: "datagram", run: datagram::hear, seeds: datagram::seeds },
    Target { name: "beacon", run: beacon::hear, seeds: beacon::seeds },
    Target { name: "request", run: request::verify, seeds: request::seeds },
    Target { name: "store", run: store::open, seeds: store::seeds },
    Target { name: "snapshot", run: store::provision_from_outside, seeds: store::seeds },
    Target { name: "conversion", run: store::convert, seeds: store::seeds },
    Target { name: "home", run: wal::replay, seeds: wal::seeds },
    Target { name: "second-copy", run: second_copy::restore, seeds: second_copy::seeds },
];

pub fn run(target: &str, input: &[u8]) {
    (TARGETS.iter().find(|known| known.name == target).expect("there is such a target").run)(input);
}
