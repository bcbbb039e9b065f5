# Bug 522: rosters that list a cut-off key hardly cross in short meetings

**Found by:** a tester of the core, with real daemons. No thief acts.

## How it showed

A coordinator signed 300 rosters that each listed one key whose admin had been revoked. A depot that had never held that key's enrollment got 2 of them in 14 meetings of 3 s on the poor link. With a live key in its place it got all in 6.

## Cause

A member was packed as a prefix if the sender held any enrollment of it, even a cut-off one, which never travels. So each first attempt failed.
And a retry was queued behind all its signer's first attempts, though it was meant to go ahead. The meeting ended before the first retry, and so did the next.

## Fix

A member with no live enrollment is spelt out. Within one key's tier, short retries go first, so a guess that fails for any other reason costs bytes but stops nothing.

An independent check found two new stalls in the first fix, and both are mended. It looked only at a member's first enrollment, so a team that had been handed over was spelt out, and a roster of 800 never crossed. And it put long retries first too, so three huge rosters kept all their signer's others back.

## What is left

A second check found that three rosters of 780 members, whose first attempts fail, still keep some of their signer's short ones back on the poor link, as they did before the fix. By reading, each meeting repeats their first attempts and begins their retries of 25 KB, which never fit. One longer meeting ends it. No fix was tried: a retry could spell only the members that the receiver lacks, which changes the wire.

## Cost

28 more bytes for each such member, and a look at the chain of each member that is added. Neither the wire's format nor the turns between keys have changed.

## Test

Four tests in `meetings/stalls/failed_guesses.rs` each fail without their part of the fix. `nor_does_it_keep_the_last_of_them_back_…` is expected to fail.
