# Bug 12000: a wait for held-back rosters could stop the teams below every root

Status: fixed.

**Found by** the simulator, with seeds 24 and 44 of `--behind` and seed 12 of `--resuming`. The fix for [bug 11106](bug-11106-a-full-region-passes-over-removals.md) bred it. No release had it.

A device with full subtrees below two roots refused a team that lay in neither, and named the first root as the signer.

**Cause.** When those waits outnumber their places, the busiest subtree's waits become one. If no root had two, that subtree was the whole network. The waits for revocations already had a guard for this, and the new kind of wait lacked it. It takes more roots with a wait than the list has places, and the simulator gives the list one to four.

**Fix.** Both kinds now share the guard in `ingest/awaited/list.rs`. Each root keeps its own wait.

**Tests.** `nor_in_100_seeds_of_devices_that_are_behind` and `nor_in_100_seeds_of_phones_that_are_killed_and_booted`.

**Cost.** No further refusals. The list may hold one such wait for each root, even if that is more than its places.
