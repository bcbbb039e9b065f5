# Bug 303: a mark over many enrollments ended all witnessing

Status: fixed

**Found by:** reading the fix of bug 113. An independent check of that fix staged it, on the library.

## How it showed

A stolen tablet enrolled 16,400 subkeys, which fit its allowance, and a full disk declined enough of their revocations for a mark. From then on the device was no witness for anything, even after the thief was revoked. Nobody could catch up from it.

## Cause

A marked key may have a second sponsor, so the device goes through the marked subtree to say where it is no witness. A meeting cannot wait long for that, and beyond 16,384 enrollments it named the whole network.

## Fix

Maintenance goes through the subtree with no bound (`Ledger::look_up_marked`), and meetings use what it has found. That is kept apart from the subtrees of the bare keys, so that handing in one of their revocations does not make it start over.

## Test

`a_thiefs_mark_keeps_nobody_from_catching_up_however_many_subkeys_it_covers` in `thieves/spare_witness.rs`, which was seen to fail without the fix.

## What it cost

After each start, and each change of the mark, maintenance reads all the enrollments under the mark, and holds their keys in memory meanwhile. Until it has ended, the device is no witness, as before.

## The independent check

With a mark over 120,000 enrollments, on the library and a disk in memory, the first maintenance took 2.3 s and 1.5 million reads of 1.3 GB in all. The next took no read.
A release daemon with a mark over 40,000 devices had used 2.8 to 4 s of the processor soon after each start, and 36 MB at most. It met a peer at once. A slow disk was not tried, and other maintenance waits meanwhile.
By reading: a snapshot, or a meeting whose view is older than the last lookup, makes it start over.
