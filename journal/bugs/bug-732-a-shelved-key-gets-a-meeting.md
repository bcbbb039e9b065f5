# Bug 732: a key whose revocation was on the shelf got a meeting from a tight disk

Status: fixed

**Found by:** an independent check of the fix of bug [621](bug-621-puppets-among-the-first-enrolled.md).

## How it showed
A root that had not heard enrolled a revoked tablet again. A depot with that revocation on its shelf, and with a disk that was down to its reserve, admitted the tablet.

## Cause
Only the commit that stores an enrollment looked at the shelf, and the chain that the tablet showed was declined.

## Fix
`admission::by_chain` refuses a chain with a shelved key, and sends that revocation as the proof. A meeting that is under way looks too.

## Test
`Admission` in `processes/test_shelf.py`. A meeting that is under way has none.
