# Bug 5261: a meeting looked up the doubted keys at every step

Status: fixed

**Found by** the simulator: 7100828 with `--at-home`, and 7000413 with `--resuming`. **Fixed.**

A device that held 45 facts made 13,786 reads for 2,950 bytes received. No answer was wrong.

**Cause.** Its home had kept only the names of many revoked keys. Each step of a meeting asks for their subtrees, and each time every key on every chain was looked up again. A peer that sends a few bytes at a time causes many steps.

**Fix.** The live subtrees are remembered with the others, until the log or the names change.

**Test.** `doubted_keys_are_not_looked_up_at_every_step_of_a_meeting`.

**Cost.** One more list of at most 60 subtrees in memory.
