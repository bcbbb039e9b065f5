# Bug 310: a slow disk ended a cut-off carrier's call

Status: fixed

**Found by:** an independent check of the fix of bug 20.

## How it showed

On real daemons, each `fsync` of the refuser was held for 25 ms. A cut-off tablet handed it 200 revocations over a sound link. It stored 70, hung up after 12 s, and said yes for the others. Of 700 it also stored 70. With no delay it stored all.
The carrier's report did say to call again. The rerun of [bug 20](bug-20-a-cut-off-carrier.md) had 60 revocations, which just fit.

## Cause

A peer that is not admitted may be silent for 10 s. The time that this device took to store its revocations counted as that, and each had a commit of its own.

## Fix

A refused peer's useful revocations extend the timeout as facts do in a full meeting, from the moment that they are stored.
Final revocations that wait together share a commit, or the carrier would give up first. They are never more than would be read if all were forged, so a thief still has at most 32 verified in vain.

## Test

`the_time_that_a_slow_disk_takes_…` in `thieves/revocations_cross/cut_off_behind.rs` fails without the fix. `only_a_new_revocation_buys_…` beside it, and `limits::forged_final_revocations`, hold the bounds.
The daemons now store all 200, and all 700, in one call.

## What it cost

A refused peer can hold its meeting for about another second with each revocation of a trusted key, or for up to 10 s if it has drawn out its opening. The carrier still gives up if one turn takes its peer over 30 s, and says to call again.

## The independent check

The case with 700 was run again on real daemons, and passed. The bounds were only read. A revocation earns time only if a trusted key loses its trust, so a stranger with none earns nothing, and a batch is never larger than what would be verified one by one.
