//! Says what a meeting's threads are doing, as `tracing` spans of the target `meetsync::phase`, so that a host can time
//! them. The library reads no clock for it, and a span that nobody listens to costs one comparison.
//!
//! | span | while |
//! | --- | --- |
//! | `meeting` | a driver runs. Its workers enter the same span |
//! | `link`, `idle` | the driver waits for its stream, or a worker for a job |
//! | `verifying` | facts are checked before their commit |
//! | `lock` | a thread waits for its turn, the commit lock or another thread's commit |
//! | `disk` | it waits for syncs |
//! | `job` | has no length: the driver is about to wake or start a worker |
//! | `in_force` | has no length: a commit with a revocation has become visible |

/// The phase lasts until the result is dropped. The innermost counts.
macro_rules! phase {
    ($name:literal) => {
        tracing::trace_span!(target: "meetsync::phase", $name).entered()
    };
}
pub(crate) use phase;

/// Whether anybody listens to these spans.
pub(crate) fn is_timed() -> bool {
    tracing::span_enabled!(target: "meetsync::phase", tracing::Level::TRACE)
}
