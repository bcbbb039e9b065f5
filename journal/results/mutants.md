# Mutants

[`cargo-mutants`](https://mutants.rs) 27.1.0 made small wrong changes, one at a time, to `meeting/` and to `device/{answers,agreements,freshness}.rs` as they were at commit `3fffa88`. Lines below are those of that commit. **Later changes to these files have not been through it.** The first are in `outbox.rs` (facts sent out of turn) and in `leader/` (when to probe, and marks first).

| | mutants | at `35d64e9` |
| --- | --- | --- |
| made, and tried | 2,296 | 1,660 |
| did not compile | 195 | 131 |
| caught, with the 116 tests that were written for this run | 2,016 | 1,352 |
| **survive, and are harmless** | **84** | 90 |
| **survive, and may not be harmless** | **1** | 87 |

About 60 were caught by a test that never ended. The new tests were added while it ran, so how many the older ones would have caught alone is not known.

## How it was run

It took 125 core-hours, in half an hour on 32 machines with 8 cores. A survivor costs over 300 core-seconds, so `scripts/mutants` as it stands would have taken more, and its tests were run in two steps:

1. Every mutant met the library's tests that take under 0.6 s.
2. Most survivors then met the slower ones and the simulator. 35 of the last 85 did. The other 50 are mostly `<` for `<=`, and were read instead.

The store's own tests and five slow ones were left out, besides those that `.config/nextest.toml` leaves out. No test failed without a mutant.

To repeat a part, use `scripts/mutants --re PATTERN` or `--in-diff FILE`. This release of the tool adds the 31 mutants that delete a field to any `--re`.
Read why a mutant did not compile: 114 were first listed so, but compiled in another try, and are counted by what happened then.

## What it found

It found no fault in the code. No test of the library had named hints, the leader's guess, streamed cells, `AskAgain` or `Revoked`, which only save time. `tests/thieves/{guessing,crossing,asking,probing}.rs` now play one side by hand and count what the other says.

These mutants got past the slow tests too. Each has a test now:

- A leader vouched for a span although it could not when it took its sums, or took any fingerprint of everything as its own.
- A meeting went on after its store was rewritten, or was complete while facts were still owed.
- A witness that changed sponsors in mid-meeting was still judged by the first.
- A revocation that came garbled kept the true one from being passed on.
- More groups were in flight than the peer could list as failed.
- Where sums had misled, the parts were joined into the whole span again.

**Three tests could no longer fail**, since the meeting had changed under them. The test of a full queue filled it with probes that had come to name nothing. In two tests of last words, the announcement carried the revocation. All three keep their checks, and now reach their cases.

The memory that each part counts, giving way to other meetings, the sweeps and the lookahead have unit tests now, on `meeting/fixture.rs`.

## The survivor that may not be harmless

`leader/mod.rs` 275 does not widen a span to a subtree that is cut off while that subtree's items still count in the sums, lest the pieces be widened again for ever. No test fails without that rule. We have neither a case that needs it nor an argument that none does.

## Survivors that are harmless

This is judged by reading, and their cost was not measured.

| how many | what they change | where (file and lines) |
| --- | --- | --- |
| 34 | One more or one less at a threshold where that makes no difference, a tie broken the other way, or no change at all. | agreements 64, 120; channel 235, 387; difference 55; dividing 53, 100; exchange/mod 193; follower 208; leader/mod 310; lookahead 35; meeting/mod 303; outbox 117, 213, 252, 285, 314, 377; packing 187, 326; probe 72, 75, 79; schedule 23, 114, 124, 164; sketching 55; task 133; unpacking 123; window 68 |
| 15 | A tuning number: a frame, the least lookahead, the place at which younger keys are probed, how many idle subtrees are remembered. | channel 277, 292; eager 79; limits 111; probe 104, 105; schedule 28, 206; unpacking 280 |
| 13 | An estimate, or the pace of the search. A wrong one costs bytes, a question or a second attempt. | attempt 166; dividing 99; leader/mod 185, 250, 280, 303, 331, 335, 339; packing 199 |
| 14 | A shortcut. The result is the same, after more work or in more pages of memory. | agreements 52; answers 245, 262; eager 116; full 50; own_teams 31, 32, 51; packing 312; probe 125 |
| 5 | The text of a log line, an error or a refusal's advice. | answers 275; codec 94, 100; message 223 |
| 3 | What no honest peer sends. The meeting ends, or the fact is refused, either way. | channel 260; meeting/mod 161; unpacking 212 |
