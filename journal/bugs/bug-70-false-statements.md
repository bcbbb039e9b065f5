# Bug 70: false statements in the documents

Status: fixed, as far as bug 1 is

**Found by:** the search for bugs at `d65c0dc`, before any fix.

## How it showed
Three statements were not true: that the tests replay the worst floods, that one damaged file is not enough to forget a revocation, and that a compacted device has always caught up.

## Cause
The tests replayed only `crates/meetsync-sim/floods`. The last long search found worse floods, which were kept in `crates/meetsync-sim/worst-floods`, and no test played them as they are.

## Fix
The tests now replay all five, each against the limit that it was found for. In none may a cut-off fact cross, a yes be wrong or an allowance be exceeded.

## Test
`sim floods::the_worst_flood_*`. One passed. **Four missed their limits, and became expected failures of [bug 54](bug-54-floods-hold-up-honest-facts.md),** whose entry has the present figures:

| flood | at `d65c0dc` | limit |
| --- | --- | --- |
| `honest-facts` | not within 12 s | 2 s |
| `other-revocation` | 24.7 round trips | 8 |
| `revocation-below-thief` | 205 round trips | 60 |
| `slowdown-once-revoked` | 6.25 round trips | 0.5 |

`thieves/never_stale/comeback/remembering.rs` holds the other two. It deletes, empties or overwrites each file of a store and its second copy in turn, and an admin, a device and a subkey all stay revoked. And a device that is not confirmed has still caught up after a compaction, and still doubts its first witness.
These two were written after the fixes that made them true, and were not run without those.

## Tests that were replaced
`checker/judge/snapshots.py` no longer excuses a device for forgetting its first witness in a compaction. That only makes it stricter.

## What it cost, and what is left
A few seconds of the tests. The documents now say that four floods miss their limits, which is [bug 54](bug-54-floods-hold-up-honest-facts.md).
The second statement is true as far as [bug 1](bug-01-every-revocation-is-kept-twice.md) is fixed, which leaves a full disk whose spare has overflowed. The third is true since [the fix of bug 17](bug-17-coming-back.md): a compaction no longer takes the catching up from a device that is not confirmed, because what it doubts is now a list of keys and needs no dropped fact.
