# Bug 786: a revocation in the spare travels only in meetings

Status: fixed

**Found by:** a tester of the clients and connectors.

## How it showed

A carrier's disk fails, so a revocation waits in its spare. `export --urgent` left it out and said `left_out: 0`, and a whole bundle had the key's enrollment without it. The modem never sent it, and no peer was dialed before its usual time.

## Cause

The fix of [bug 580](bug-580-the-spare-was-not-passed-on.md) covered meetings. Exports, `Broadcast` and `Holdings` read only the store.

## Fix

- An urgent export has the spare after the stored revocations, so a thief's junk pushes none of those out. `left_out` counts what does not fit, and `--key` finds one in the spare. A whole bundle has each beside its key's enrollment, and all of them at its end.
- The radio has a timer for each root, live admin or live device in the spare. They share its turns down the tree with the others.
- Such a key has every peer dialed, even one whose beacon is the same, since no beacon tells of the spare. The schedule remembers the key, or a spare that overflows in each meeting would cause the next. So a thief causes no more dials than on a sound disk.

## Test

`processes/revocations_cross/test_declined_news.py`, and `a_revocation_that_comes_into_the_spare_again_is_no_news` in `transport/schedule/tests.rs`.

## What it cost

The schedule keeps 32 bytes for each such key until it ends. A bundle may have 256 more revocations, a thief's among them. An urgent export that is too small for the stored ones has none of the spare, unless `--key` names it.
A neighbour that is first heard afterwards, with the same beacon, is not dialed at once.

In the first fix, a bad sector under the enrollment of a key in the spare silenced the radio and stopped all dialing, as an independent check found. Such a key is now passed over (`test_bad_sector_and_spare.py`).
