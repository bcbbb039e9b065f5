# Bug 76: the history checker's judges did not count a notice that waits

Status: fixed

**Found by:** CI, in a run of the history checker.

## How it showed

CI failed at `c86000c`, in `test_the_promises_hold`: "an answer names its witness". A device denied a key and named no witness, which is right only for a revoked or cut-off key, and the judge took the key for unknown.

## Cause

The device was right. A second earlier it had acknowledged, as pending, a notice of that key's revocation, and since [bug 9](bug-09-a-notice-that-waits.md) such a notice revokes.
No listing shows a pending fact. Only three judges had been told of these notices, and all the others worked from the listings alone. So they could also have blamed a device for a refusal's reason, or for leaving behind what such a notice cuts off.

## Fix

The notices are now part of what a run is known to hold (`Holding` in `checker/judge/history.py`), so every judge gets them. The least that a device held has those that it had acknowledged. The most has those that may have waited at its start, and those handed in so far.

## Test

`test_every_judge_counts_a_pending_notice_…` in `checker/tests/test_limits.py`. With the old judges its honest story raises the same alarm. The record of the run that failed now passes.

## Tests that were replaced

The judges are the test, and they were wrong. The workload, the timing and the faults are the same.
They now accept what rests on a notice that may be waiting, and only from when it was handed in. Before, three of them accepted that for the whole run. They also demand more: a notice that was acknowledged must shut out its key's meetings, and end its word as a witness.

## What it cost

Nothing in the library.

## The independent check

In a history by hand, a notice waits and its device then leaves a cut-off roster behind in a complete meeting. That passes. It is caught if the notice came only afterwards, never came, was on a disk that has since been replaced, or was given to the earlier release. So is a live roster or another key's revocation that stays behind.
A real record on which the old judges raised 123 alarms of eight rules now has none.

One thing broke: the search for the notices that fit an audit could take an hour and miss them. [That is mended](bug-68-five-doubtful-checks.md#the-judge-that-did-not-end).
One gap was as before: after a restart an acknowledged notice only *may* be waiting, so these judges would not have seen it forgotten.
A second check closed that. `check_notices` in `durability.py` demands that its key stays revoked in every later run, until the store is lost, damaged, replaced or opened by the earlier release. `test_limits.py` has the lie. Twelve real runs raised no alarm, and three of them asked about such a key.
