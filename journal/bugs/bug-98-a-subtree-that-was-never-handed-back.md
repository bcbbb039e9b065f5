# Bug 98: a wiped device vouched for a subtree that it never got back

Status: fixed

**Found by:** the search for bugs at `d65c0dc`, among the limits that the documents admitted.

## How it showed

The simulator excused it, in 2 of 8,000 seeds. Staged: a subtree is full at two witnesses, and each of two wiped devices holds one fact there that they decline. Both devices were confirmed without 3,000 revocations of subkeys there. They then met, and one said yes for such a key.

## Cause

A subtree in which either side declines a fact is left out in both directions, and only the keys that a device trusts there are asked about. A wiped device knows none. The meeting still counted in full towards confirming it.

## Fix

A witness is no word about a subtree that is left out although the device has room there. A device that has lost its past [doubts](bug-17-coming-back.md) the key at its top, as if that were on the witness's chain (`Agreement::skipped`).
So it answers about the rest, and is no witness, until it has met one that has not skipped that subtree.

## Test

`thieves/never_stale/comeback/skipped.rs`. Without the fix it fails with a yes for a revoked key.

## What it cost

The thief of a full subtree can keep a wiped device that it meets from being a witness, until the subtree has room at some witness, is full on that device too, or is revoked.

**Left:** if the subtree is full on the wiped device itself, it is confirmed as before, or one flood would stop every confirmation. It then lacks what any device with a full subtree lacks ([bug 3](bug-03-tight-disks-and-crowds.md)).

## Tests that were replaced

| test | why | now |
| --- | --- | --- |
| the simulator's `must_be_confirmed_by` and `doubts` | A witness under another root had to confirm, and the first witness's branch stayed doubted until then | Not if a subtree was full at one of its witnesses since it was last confirmed |
| `checker/judge`: `readiness.py`, `freshness.py`, `snapshots.py` | Only a key on a witness's chain could be doubted | Also the top of a subtree that a flood can fill. A complete meeting with a witness outside it must end that |

## The independent check

The rule was read, and no fault was found. Its test fails with the rule taken out. It was not attacked on real daemons. Two of the replaced checks were too wide, and have been narrowed:

- `doubted` in `readiness.py` went on excusing a doubt about a team's admin after a complete meeting outside that team, against the table above. No device of a real run lies in such a team, so no run was misjudged. `test_limits.py` now has that history.
- Once a subtree had been full at any witness, the simulator took a second key of the *same* branch to clear the first witness. It now asks for one that may lie outside the branch.
