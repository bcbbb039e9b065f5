# Bug 991: a bad sector of the second copy or the manifest stops a device for good

Status: open (stop). If a device has lost its store, and one sector of its second copy of the revocations is unreadable too, the device can refuse to answer for good. That sector may hold the only copy of a revocation.

**Found by:** [an independent check](../checks/home-check.md), which put a bad sector under each file in turn.

## How it showed

With one unreadable sector in the second copy, a sound store answered nothing after a start, and every meeting was cut. That was unchanged after five minutes. With one under the manifest, the device does not start.

## Cause

[Bug 90](bug-90-a-bad-sector.md) was mended for the index and the log alone. A failed read of the second copy was never damage, so the file was never written again.

## Fix, for the second copy

The index's rule: a sector that fails before and after another file could be read is damage (`store/skipping.rs`). It holds only while the store is caught up, since that can fill the copy again, so a wrong guess loses nothing.
A device that hands on its second copy now skips the sector too, where it skipped 256 KB.

| option | why not |
| --- | --- |
| Set the sector aside, as in the log | A second note, probes and timers, for a file that can be made again |
| Wait a minute first, as the home does | A command never runs so long, and the wait protects nothing beside a sound store |
| Skip it for every store | A wiped store would lose for good what a passing outage hides |

## Tests

`a_bad_sector_of_the_second_copy_stops_no_answer_and_costs_no_revocation` and `a_wiped_store_gives_up_nothing_in_a_sector_that_comes_back`, in `library/store/faults/failing_starts.rs`.

## What is open

- A store that has lost its past waits for a bad sector of the second copy. The hourly check makes that two faults within an hour. To go on safely it would have to keep the old file, and read it again later.
  Simply skipping the sector was measured: the device answers, and holds 81 of 100 revocations even after the sector is back. Today it holds all 100 then.
- The manifest could count as lost by the same rule. But that costs the device its past, and the simulator's `NoFalseDamage` forbids it, so it needs a change of that check.
  That was built: a start reads the manifest through `store/skipping.rs`. The marked test passes, and no fact is lost, whether the sector comes back before the repair or after it. But 16 of the first 800 seeds then fail that check, and none does once it excuses a bad sector of the manifest, as it does one of the index or the log.
  That loosens a fault test, and nobody else has checked it, so it was not kept. It was not run on a real program.

In both the error names the file. A person can copy what is readable with `ddrescue`, or remove the manifest, and the device then repairs itself.

## The manifest is fixed

**Partly fixed.** A manifest that fails before and after another file could be read now counts as lost (`unless_bad_sector` in `store/files.rs`), and its marked test passes. That costs a repair and a meeting, where it took a person. `NoFalseDamage` counts that sector as harm.
The note of the bad sectors is read by the same rule. It used to count as empty after any failed read.

## Two histories, for the second copy

The store is wiped, and one sector of the second copy cannot be read. It had the only copy of the acknowledged revocation of K, and nothing shows which key that was.

1. The sector never comes back.
2. It comes back just after the time by which the device would have answered in the first.

Until then both look alike. To answer is to say yes for K on the word of a witness that has not heard, although the device still has the revocation. Only the disk can bring this about, and every copy is out of reach, which is limit C. So it goes on refusing.

**An independent check of that argument,** by reading: the two histories are alike, and to refuse is right in both. In the first, too, a yes for K would break promise 3.
It covers only a sector that has, or may have, an only copy. One whose revocations are all still in the home is not limit C, and nothing here shows that a device could not find that out. That part is open without a proof, and gives no wrong answer.

Two ways to find that out were weighed, by reading, and not built. A home that was never rewritten may still lack some: it may have been made anew, and a snapshot's revocations pass it by. And the sector's length proves nothing, since a revocation that only the home has can be as long as one that only the sector had.
