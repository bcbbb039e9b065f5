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

## Cost

28 more bytes for each such member, and a look at the chain of each member that is added. Neither the wire's format nor the turns between keys have changed.

## Test

Each of the four tests in `meetings/stalls/failed_guesses.rs` fails without its part of the fix.
