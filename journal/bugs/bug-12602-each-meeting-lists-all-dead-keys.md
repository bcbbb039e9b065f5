# Bug 12602: each meeting listed all dead keys for itself, at 100 bytes a key

Status: fixed.

**Found by** reading [the cross-check](../decisions/cross-check.md) again, which had bred it. It was in no release, and was not staged.

**Cause.** The cross-check asked for the inquiry's list with no bound. That list has the fair order, which takes two walks and a set of whole keys. After a thief's flood of 300,000 enrollments, each concurrent meeting could have taken about 30 MB that no budget counts.

**Fix.** Only the first 8,192 keys are put in that order, and the others take 8 bytes each. One meeting lists them while the others wait. Only their outcomes wait for that. That wait could stall, and [bug 12620](bug-12620-a-restarted-depot-stalls-on-its-dead-keys.md) has replaced this fix.

**Test.** None measures the memory. `one_behind_more_dead_keys_than_are_asked_about` covers the keys behind the first 8,192.
