# Bug 102: a notice that cut off only itself was not forgiven within its commit

Status: fixed

**Found by:** the simulator, in 2 of 10,000 fresh seeds.

## How it showed

Seeds 201002473 (with wide damage) and 202003139 failed `Allowance`: a fact that fitted was stored as excess. From a peer it would have been declined, until the next commit.

## Cause

A commit measures again what an admin is forgiven only if the store has begun to retire something. A key that has signed nothing else, and then the notice of its own revocation, leaves nothing to retire. So the notice was charged, and not counted as cut off.

## Fix

A notice that revokes a key on its own chain counts as cut off when it is charged (`AllowanceMeter::charge`).

## Test

The simulator's script `a_notice_that_cuts_off_only_itself_is_forgiven_in_the_same_commit`. It and both seeds failed without the fix, and pass with it.

## What it cost

Nothing.

## Independent check

By reading, such a notice is counted once, since a new measurement replaces the count. On real daemons, an admin with an allowance of 200 KB enrolled 3,000 keys that each signed such a notice. A peer's log stayed below 220 KB through five meetings, and its audit passed.
