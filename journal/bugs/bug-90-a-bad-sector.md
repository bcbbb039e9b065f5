# Bug 90: one unreadable sector stopped a device until a person acted

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

A sector of an index file that stayed unreadable failed every start or question that needed it, although the index can be made again. An existing test pinned that.

## Cause

No failed read counted as damage, since giving up bytes after a passing outage would lose facts.

## Fix

If a read of the index or a card file fails, a read of the other of the two succeeds, and the first then fails again, that is damage (`store/index/blocks.rs`). An outage of the whole disk never looks like that. The repair makes the index again, which loses nothing even if the guess was wrong.

## Test

`library/store/failed_reads.rs::an_index_with_a_bad_sector_is_made_again_and_that_costs_nothing`. Its case at the end of a table is the one for which the test that it replaces asserted, without the fix, that the store does not open.

## Tests that were replaced

- `removing_an_index_file_with_a_bad_sector_costs_nothing` asserted that the start fails, and that removing the file by hand costs nothing. The new test asserts that nothing is lost with no such help.
- The simulator's `NoFalseDamage` allows damage on a device that has had a bad sector in one of those files. It still excuses no loss.

## What it cost

A read of the index that fails is tried up to six times instead of three, with up to three reads of the other file between.

**Left:** a bad sector of the log still stops every start or repair that needs it, until a person replaces it by zeros. Skipping it loses facts for good if it would have come back. `a_repair_gets_past_a_bad_sector_in_the_log` is an expected failure.

## An attempt for the log, which was undone

The patch, which is in the history, set a sector aside once it has stopped 20 starts, repairs or scrubs while the manifest could be read. A stand-in of zeros then takes its reads and writes, and is repaired like any lost sector.
The sector itself is never written, and if a later start can read it, a repair takes its facts back. The expected failure passes with it, and so do its own tests.

The simulator's seed 483 then failed: after a sector had stopped many starts and repairs, the device went on without an enrollment that it had acknowledged. That breaks the promise that a failed read costs no fact, at least until the sector returns and the device restarts.
A higher count would only hide it, since no count tells a sector that is gone from one that will be back. So either the device waits, or that promise and the check `Durable` must except a sector that is set aside. A refusal that names the file is the smaller harm, so the wait stays.

## Why no rule for skipping can work

Take two disks with the same store, whose sector has the only copy of an acknowledged fact. On one it never comes back, and on the other it comes back after `n` failed reads. Until then the device sees the same on both.
If it gets past the sector on the first disk within `n` reads, it does so on the second, and for a time lacks an acknowledged fact because reads failed. `Durable` and the frozen promise D28 forbid that, for every `n`. So the expected failure and that promise cannot both hold while the fact is on the disk only once.
Peers do not help: without the index the device cannot tell what the sector held, and so not when it has it all back.

Only a second copy of the bytes would do, such as a sector of parity for each stretch of the log. That changes the log's format and adds a write to every commit, and was not tried. No revocation depends on it, since those are kept twice.

## The log is repaired too

The argument above holds, but it proves only that a device which gets past the sector lacks a fact *for a time*. That is what any damage does: the device is not caught up, and answers nothing until a peer has brought the fact. Waiting for a person is the greater harm on a phone, and every revocation is kept twice.
So the attempt is now built (`store/bad_sectors.rs`), with these changes:

| the attempt | now | why |
| --- | --- | --- |
| 20 failed starts | The start opens the store as damaged, and the repair counts | systemd gives up after five, and a device that does not start takes no revocation |
| 20 failed scrubs, which is 20 hours | Any failed read of the log is probed every ten seconds | Meetings that need the sector were cut all that time |
| only a start sees that a sector is back | so does the hourly scrub | A daemon may run for months |
| | A sector that is back is written once with its own bytes | A weak sector could otherwise ask for a repair every hour. Reasoned, not tried on real flash |
| one failed read at a time | up to 1 MiB behind it is probed too | A bad stretch took three minutes for every four sectors |

A probe counts only if the sector fails before and after another file could be read, and once the count is synced. The page cache can serve that other file in an outage, but no sync succeeds in one.

**The new file, `bad-sectors`.** Without it, reads in a repair's gaps would have to count as zeros, and an outage would then look like damage to each record whose card lies there. Copying the segment with zeros, as `ddrescue` does, needs room for most of the log, and loses the sector for good.

**Left.** A `compact` deletes the old segment, and with it the chance that the sector returns. A disk that is too full for the note waits for room, as its repair would.

`a_repair_gets_past_a_bad_sector_in_the_log` passes unchanged, and so does `a_repair_waits_for_a_bad_sector_until_it_is_replaced_by_zeros`, which makes one attempt. `library/store/faults/bad_sectors.rs` is new. The simulator's `NoFalseDamage` now allows damage after a bad sector of the log.
