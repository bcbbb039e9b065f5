# Bug 934: a meeting reads and holds every dead key

Status: fixed

**Found by:** an independent check, once, in `fleet generate --devices 160 --days-behind 1`.

## How it showed

The driver that held a million junk facts, by then cut off, kept a meeting open for 75 s after a link of 5 s. In that minute one daemon reached 686 MiB.

## How it was traced

1. **The same scenario did not show it again.** Of 7,104 meetings in the daemons' logs the longest took 10.05 s, on a link of 10 s. Sampled every 2 s, the largest daemon had 123 MiB.
2. **Wrong guesses:** a meeting that began while the junk was being retired; the follower's list of a span, which passes no limit (but is bounded by its count); the lab's own requests.
3. 686 MiB is 700 bytes for each junk fact, so something held them all. Of the loops over a sponsor's enrollments, only `dead_keys::list` had no bound. It runs only if a peer has more orphans than are heard, and that was missing from our run.
4. So we took the driver's folder and that of the second flood's carrier from the run, and revoked the second flooder on both. **The second meeting, with a limit of 5 s, took 40 s and 691 MiB.**

## Cause

An [inquiry](bug-146-a-large-dead-subtree.md#the-inquiry) asks about 65,536 dead keys at most, and usually 8,192. To choose those, it read every enrollment below every revoked key, kept each with its chain, and sorted them.
That was one step of the meeting, so the link was not looked at, and the budget of memory did not know of it.

## Fix

The two orders, oldest first and shared down the tree, are now walks that read only as far as they are taken (`ingest/orphans/fallen_walks.rs`). The first 8,192 keys are listed, and the rest of the 65,536 only for an inquiry that has found something. No bound on what is asked about has changed.

| option | why not |
| --- | --- |
| stop the old walk after so many reads | A thief's keys would hide honest ones, which lowers the bound of bug 146 |
| a cap for each sponsor | A stolen admin has any number of sponsors |
| do the old walk in pieces, in maintenance | The meeting would end in time, but each device would still spend 40 s and 690 MiB after every change |

The same meeting now takes 1.9 s, and the daemon stays at the 54 MiB that it had reached before.

## Test

`thieves/revocations_cross/carried/inquiries.rs`: `an_inquiry_reads_no_more_behind_more_dead_keys`, and `an_inquiry_that_finds_revocations_goes_through_all_dead_keys_once` for the second list.

## What is left

A step of a meeting still cannot be interrupted. The walks pass over dead keys that are revoked themselves, one read each, and they read the revocation of every admin and device. A thief's allowance bounds both.
The other daemon in that test, where 200,000 junk facts had just been cut off, reached 141 MiB with and without the fix. That was not traced; its list of orphans is the likely cause. Nor were the fleet's 123 MiB. Both are over the aim of 64.
