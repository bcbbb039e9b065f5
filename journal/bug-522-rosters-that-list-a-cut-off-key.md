# Bug 522: rosters that list a cut-off key hardly cross in short meetings

**Found by:** a tester of the core, with real daemons. No thief acts.

## How it showed

A coordinator signed 300 rosters that each listed one key whose admin had been revoked. A depot that had never held that key's enrollment got 2 of them in 14 meetings of 3 s on the poor link. With a live key in its place it got all in 6.

## Cause

A member was packed as a prefix if the sender held any enrollment of it, even a cut-off one, which never travels. So each first attempt failed.
And a retry was queued behind all its signer's first attempts, though it was meant to go ahead. The meeting ended before the first retry, and so did the next.

## Fix

A member whose first enrollment is cut off is spelt out. Within one key's tier, retries go first, so a guess that fails for any other reason costs bytes but stops nothing.

## Cost

28 more bytes for each such member, and a look at the chain of each member that is added. Neither the wire's format nor the turns between keys have changed.

## Test

Both tests in `meetings/stalls/failed_guesses.rs` fail without their half of the fix.
