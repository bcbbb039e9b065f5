//! One binary for all the targets, so that it is linked once. FUZZ_TARGET names the one to run.
#![no_main]

#[path = "../../crates/meetsync-cli/tests/cli/fuzzing.rs"]
mod program;

use std::sync::LazyLock;

static TARGET: LazyLock<String> =
    LazyLock::new(|| std::env::var("FUZZ_TARGET").expect("set FUZZ_TARGET, or use scripts/fuzz"));

libfuzzer_sys::fuzz_target!(|input: &[u8]| match TARGET.as_str() {
    "kiss" => program::kiss(input),
    "label" => program::label(input),
    name => meetsync_sim::fuzzing::run(name, input),
});
