# Bug 12700: after one slow second, no caller of a crowd steps back

Status: fixed.

**Found by** reading, after a run of 500 real daemons in which one was cut without its revocations ([bug 2353](bug-2353-a-full-lobby-cuts-slow-callers.md)). No release has it.

**Cause.** If no place comes free for a second, a caller goes in without one. While the places were overfull, nobody stepped back. But on a slow link or a slow processor, the first wave always takes over a second. The rest of the crowd then waited until enough whole meetings had ended.

**Fix.** Only a caller that went in at a standstill itself keeps its place then.

**Test.** `but_one_that_has_had_a_place_of_its_own_does_after_a_standstill`, in `daemon/meetings/queue.rs`.

**Cost.** Beside a thief who stalls in all the other places, a caller that has had its revocations can now wait for the rest of its meeting. It adds no rule that refuses.
