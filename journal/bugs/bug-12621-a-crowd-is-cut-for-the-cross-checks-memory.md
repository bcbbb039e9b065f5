# Bug 12621: honest meetings were cut for the cross-check's memory

Status: fixed.

**Found by** an independent check of meetings. [The cross-check](../decisions/cross-check.md) had bred it. It was in no release.

**How it showed.** Of 16 callers at a depot with 300,000 dead keys, 3 to 6 were cut because "this device's meetings took too much memory".

**Cause.** Each meeting merged the dead keys, the dropped keys and the subkeys into a list of its own, of 2.4 MB.

**Fix.** A meeting holds the shared lists, and merges one range at a time as it reads them. A list of dead keys or subkeys is counted once, divided among its holders. The dropped keys belong to the store, which has them in memory anyway.

**Test.** `a_meeting_needs_less_memory_than_the_list_has` in `thieves/revocations_cross/carried/many_dead_keys.rs`.

**Cost.** No refusal is added. Merging as it reads takes more processor time: in a debug build, 16 meetings took the depot 2.5 s, where they took 0.9 s with 6 of them cut. A release build was not measured.

**What is left.** A change of the dead keys makes a new list, and a meeting keeps the one that it began with. So if they change between the starts of many concurrent checks, those still hold a list each, and the budget can cut some. That was not staged.
