//! Runs the shipped device code for a small fleet, on disks, links, clocks and peers that all go wrong, and
//! holds it to its promises. One seed decides everything, so any failure can be replayed.
//!
//! Each module uses only those listed before it:
//!
//! | module | what it does |
//! | --- | --- |
//! | [`machine`] | a device's clock and randomness, and damage to its disk |
//! | [`world`] | the network's keys, and the facts that they sign, good and bad |
//! | [`recorder`] | counts what happens in a run, and prints it when tracing |
//! | [`question`], [`judges`] | what a device is asked, and which judges may fail a run |
//! | [`contract`] | the judge that knows only the contract |
//! | [`checks`] | the judge that knows the design, and asks for more |
//! | [`node`] | a device on its machine, watched after every call |
//! | [`link`] | a meeting between two nodes, one of which may lie |
//! | [`fleet`] | draws what happens next; then ends the faults and demands agreement |
//! | [`partial`] | another fleet, with new and partial devices, and a judge of its own |
//! | [`fuzzing`] | the bodies of the fuzz targets |
//! | [`search`] | searches for the flood that does the most harm, over a virtual radio |

pub mod checks;
pub mod contract;
pub mod fleet;
pub mod fuzzing;
pub mod judges;
pub mod link;
pub mod machine;
pub mod node;
pub mod partial;
pub mod question;
pub mod recorder;
pub mod search;
pub mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

use checks::{Check, Violation};
use fleet::Damage;
pub use partial::HeadBounds;
use recorder::{Counts, Recorder};

/// What one seed came to.
#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub verdict: Result<(), Violation>,
    pub counts: Counts,
    /// Covers every event, and every byte that crossed a link. A replay gives the same.
    pub fingerprint: u64,
}

/// Runs one seed. With `trace`, it prints each event as it happens.
pub fn run(seed: u64, trace: bool) -> Run {
    run_with(seed, Damage::AsDrawn, trace)
}

pub fn run_with(seed: u64, damage: Damage, trace: bool) -> Run {
    record(trace, |recorder| fleet::run(seed, damage, recorder))
}

/// Runs one seed of the fleet with new and partial devices.
pub fn run_partial(seed: u64, trace: bool) -> Run {
    run_partial_with(seed, HeadBounds::Usual, trace)
}

pub fn run_partial_with(seed: u64, head_bounds: HeadBounds, trace: bool) -> Run {
    record(trace, |recorder| partial::run(seed, head_bounds, recorder))
}

fn record(trace: bool, play: impl FnOnce(&Recorder) -> checks::Checked) -> Run {
    let recorder = Recorder::new(trace);
    let verdict = catch_unwind(AssertUnwindSafe(|| play(&recorder))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(Violation { check: Check::NoPanic, detail: text.unwrap_or_default().to_owned() })
    });
    let (counts, fingerprint) = recorder.finish();
    Run { verdict, counts, fingerprint }
}
