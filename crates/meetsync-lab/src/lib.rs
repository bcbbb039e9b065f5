//! Runs scripted fleets of real `meetsync` devices, and judges and measures them from outside.
//!
//! Each module uses only those listed before it:
//!
//! | module | what it does |
//! | --- | --- |
//! | [`link`] | shapes a meeting's link like a radio |
//! | [`catalog`] | the test kit's record of every fact, which signs them and says what the trust rules make of a set of them |
//! | [`world`] | caches the history that nodes start with, which the test kit plans, as a snapshot |
//! | [`scenario`] | reads scenario files |
//! | [`script`] | turns a scenario into steps, with all its facts signed beforehand |
//! | [`processes`] | starts, kills, pauses and wipes devices, and leaves none behind |
//! | [`schedule`] | writes the scenario of a whole fleet, from a model of its camps or from a contact trace |
//! | [`timetable`] | fixes when each step starts and where each node lives, so that machines need no master |
//! | [`history`] | what a run saw, and the files that hold it |
//! | [`judge`] | holds meetings and answers against the promises |
//! | [`report`] | merges the machines' histories, holds them against the ideal, and makes figures and plots |
//! | [`run`] | plays a script on real processes, on one machine or many |
//! | [`forecast`] | forecasts weeks and larger fleets, with the costs that a real run measured |
//! | [`bench`](mod@bench) | benchmarks: the phone's budget, catching up, verdicts, revoked keys, the worst thief, and the alternatives |
//! | [`demo`] | a small run, told as it goes |

#[cfg(target_os = "linux")]
pub mod bench;
pub mod demo;
pub mod forecast;
pub mod history;
pub mod judge;
pub mod link;
pub mod processes;
pub mod progress;
pub mod report;
pub mod run;
pub mod scenario;
pub mod schedule;
pub mod script;
pub mod timetable;
pub mod world;

pub use meetsync_testkit::catalog;

/// A thread's result, or its panic.
fn join<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Does `work` for each item, on all cores.
fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> anyhow::Result<R> + Send + Sync,
) -> anyhow::Result<Vec<R>> {
    use rayon::prelude::*;
    Vec::from_iter(items).into_par_iter().map(work).collect()
}
