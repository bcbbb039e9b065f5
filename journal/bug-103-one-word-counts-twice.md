# Bug 103: one thief's word still counts twice

**Partly fixed.** **Found by:** an independent check of the fix of bug 17, with real processes.

## How it showed

A device that had held a thief's revocation lost both its copies. All that it heard afterwards came from the thief, and it said yes for the thief's key.

| | how | cause | |
| --- | --- | --- | --- |
| a | It met the thief, and a relay that had started from the thief's snapshot or bundle | `Hearsay` names only the witnesses that were met, and not a signer | open |
| b | It took an old snapshot, and met the thief and a fresh key that said that it only repeats the thief | Only catching up reads `Hearsay`. The wait for a second word does not | open |
| c | A wiped root took the thief's snapshot or bundle, which showed no other branch, and met the thief | A root's only neighbour was above suspicion, whoever had shown that it is the only one | fixed |
| d | It met the thief, and a fresh key that had met only the thief and then lost its seal, as on a full disk | A blank seal reads as "has had a second word" | open |

## Fix

For c: a snapshot or a bundle clears no key on its signer's chain, and now that holds for a root's only neighbour too (`above_suspicion`).

No fix of the others was tried, for want of time. None is known to be forced. By reasoning only:

- a: a provisioned device could say the signer's chain in its `Hearsay`. But one snapshot is the cure for a fleet whose confirmed devices all lie in one branch, and it would then no longer confirm the others about that branch.
- b: `others_than` could pass over a witness that repeats the key. That is not enough: the waiting device is a witness itself, so one meeting clears what the fresh key repeats, and the next counts.
- d: the keys would have to be kept in the store, or a blank seal be read as doubt.

## Test

`processes/test_one_word.py`. The two tests of c failed without the fix. The six of a, b and d are expected to fail.

## What it cost

A root that has lost its past, has only one branch, and takes a snapshot or a bundle from there, refuses about that branch until it is declared current.
