# Bug 3: a tight disk passed over a revocation, and a crowd got a thief a meeting

## How it showed

A disk that was down to its reserve declined a new key's enrollment, dropped the revocation that came with it, and trusted the key once it had room. After 256 declined revocations, a revoked thief got a whole meeting.

## Cause

A peer's revocation counted only if its key was known. Past 256, declined keys were merged into a subtree, and admission went by single keys.

## Fix

If a declined group has a valid live chain for the key, its revocation waits in [the spare](bug-02-declined-revocations-wait-in-the-spare.md), and is stored when there is room. Such entries are the first to make way, and leave no mark, since an honest backlog on a tight disk can have thousands.
The spare knows its keys singly and drops the deepest first, so a thief's junk does not push out its own revocation.

## Test

`a_key_whose_enrollment_and_revocation_…` and `a_crowd_of_declined_revocations_…` in `thieves/wrong_yes/declined.rs`.

### Tests that were replaced

`checker/judge/travel.py` allowed a peer's revocation to arrive only beside a live enrollment. In a run with a tight disk, and in the next, it now allows that of any key that was enrolled anywhere. The operator's revocations of such a run count as the operator's in the next.

## What it cost

Nothing that was measured. What is left: a full *subtree* still takes neither the enrollment nor the revocation, a tight disk keeps at most 256 of these, and a key that the spare has dropped can still get a meeting, though no yes.
