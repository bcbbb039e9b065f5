# Bug 640: the judge said that a pending fact did not take effect, when a full disk held up a large release

Status: fixed, in the judge

**Found by:** the independent check of the frozen promises, at `b40aca68`.

## How it showed

[The run with disks that fill](../checks/earlier-promise-checks.md) reported it twice, for one roster. A device had lost a file of its log, and thousands of facts waited. A call brought back an enrollment, and 1,655 facts of 525,079 bytes took effect.
The disk was then full. The other 479, that roster among them, followed 4 s and a restart later, when there was room. No question was answered meanwhile: they failed as `disk_full`.

## Cause

The judge was wrong. Since [bug 57](bug-57-a-region-in-one-commit.md) a commit releases only 512 KB, and questions wait for the rest, but a listing of the arrivals does not. `check_pending` in `checker/judge/durability.py` demanded it in the next listing.

## Fix

If 512 KB came between the same two listings as its enrollment, a pending fact is due only after the next question that is answered, or refused as stale. That outlasts a restart. The earlier release gets no such excuse.

## Test

`checker/tests/test_overdue.py`. The first test fails without the fix. The second shows that the judge still objects with one byte less, after a question in either run, and once there is room.

## What it cost

Nothing in the library. The record does not show where a commit ends, so 512 KB that peers bring between the same two listings also put the demand off until the next question.

An independent check found the new judge acceptable, but weaker: if no question follows, the fact is never demanded. So the frozen D4 holds for answers, and not for listings.

## What is left

A release that begins with a start, or just before a kill, has no listing on both sides, and can still raise this alarm.
