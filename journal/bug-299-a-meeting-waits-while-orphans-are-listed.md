# Bug 299: after a flood, a short meeting waits while the orphans are listed (open)

**Found by:** playing the twelve scenarios, shortened, at `64cc276a`. They had last been played at `fe23e1f`, before the fix of bug 13, with no violation.

## How it showed

Four scenarios had six violations between them. Those that were printed are meetings of 2 s that were cut, where `complete` or `partial` was expected, with honest facts left behind. Three were played again as written, but for their audits, at `ba525c28`:

| scenario | what happened |
| --- | --- |
| `buried` | The meeting after the revocation of a coordinator, with 50,000 revoked puppets below it, moved 3 KB and took 2.2 s. The revocation crossed in 48 ms, and its notice did not |
| `dead-floods` | The first meeting after a flood moved 8 KB in 2.7 s, and none of 99 honest facts. The device then refused as stale. The next meeting was complete. A later one took 7.6 s |
| `docked-device` | No violation this time |

`floods`, which had two, was not played again.

## Cause

Not profiled. The link is idle, and the list of orphans is brought up to date inside the first meeting that needs it, with a few reads for each. The test below shows that: 18,590 reads for 3,000 revoked keys, against 472 for ten.
Since [bug 216](bug-216-partial-before-the-orphans.md) a meeting asks for the digest of that list before its facts have crossed. It was not checked whether the scenarios passed before that fix.

## Fix

None was tried. Maintenance could keep the list up to date, and a meeting could move its other facts while that is under way.

## Test

`the_meeting_after_the_fall_takes_no_longer_…` in `thieves/carried/large_subtrees.rs` is expected to fail. At full size: `meetsync-lab run scenarios/buried.jsonl`, and `dead-floods.jsonl`.
