# Bug 212: the judge let no new device catch up in a meeting that ended with its witness's revocation

Status: fixed

**Found by:** running `checker/tests/test_real_run.py` again and again, at `cdeb40f1`.

## How it showed

"An empty disk catches up first" was reported. A new device had called a stolen one that did not know of its own revocation, and had got 147 facts, where that one had begun with 140 live ones.
The revocation reached the witness in the last half second of the meeting, and was passed on. The outcome was `refused`, and `witnessed` was true. The device had caught up, and its status named the witness as untrusted.

## Cause

The judge was wrong. A revocation that comes at the last moment makes the outcome `refused`, whatever had been agreed, and no agreement is recorded with a witness that is known to be revoked.
The judge knew that for every other caller (`was_refused_midway`), but not for a device with a fresh key. The record does not show whether a second round of orphans was under way, as in [bug 211](bug-211-caught-up-during-the-second-round.md).

## Fix

`has_witness_fallen_midway` in `checker/judge/freshness.py`.

## Test

`checker/tests/test_recruit.py`. Its honest story failed with the old judge. The record now passes, and that of bug 211 still fails.

## Tests that were replaced

| it now allows | it still refuses |
| --- | --- |
| A new device that has caught up after a refused meeting that counted, if the witness learned during it that it is revoked or cut off | The same if the meeting did not count or was cut, if the witness has not fallen or knew so before, or if the device then says yes for it |

**An independent check found the mend right in its cause, but not quite as strict as the old rule.** Its test fails if any one of the five conditions is taken out. A witness whose sponsor falls passes. A witness that falls after the meeting or has not itself caught up, and a device that has caught up before the meeting, are refused.

But the excuse covered every answer after that meeting, and not only `caught_up`. The old judge reported these two doctored stories, and the new one did not:

- The new device's status says that it is not stale, though its only witness has fallen.
- It says yes for another key. The load asks a new device only about its witness, so no real record has that.

The excuse now holds only for a stale status, and for the no about the witness. Both stories are in the test, which fails without that.

## What it cost

Nothing in the library. A new device's facts are not listed, so in such a meeting the judge cannot tell whether it caught up too early.

## A second independent check

It accepts the narrowing, which only adds a demand. By reading, the load asks a new device only for its status and about its witness, so only a status that is not stale can fail it.
Three new runs of real daemons had no violation, but none of their 38 new devices saw its witness fall, so the new rule has met no real record here.
