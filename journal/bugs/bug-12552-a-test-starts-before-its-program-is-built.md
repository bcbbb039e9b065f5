# Bug 12552: a test starts before the program that it runs is built

Status: fixed.

**Found by** a run of the suite on a busy machine. `nor_does_it_with_other_salts` failed, since it found no `meetsync-sim`.

**Cause.** The suite starts a test as soon as cargo has linked its binary. Only `meetsync` was awaited, and the simulator's program was linked 12 s after its tests. The lab's tests had the same race.

**Fix.** The tests of those two packages wait until their own program runs.

**Test.** None of its own, since the order is cargo's. Each run of the suite goes through the new jobs.
