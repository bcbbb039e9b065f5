# Bug 5104: after a move failed on a full disk, the next request lacked the subkeys' revocations

Status: open (wrong yes). A disk that fills up during a move fails it with the subkeys revoked, and a request carries only about four such revocations. No test shows it.

**Found by** an independent check of the operator's tools. **Fixed.**

`join` revoked the device's subkeys and then could not write its new secret. The next `join` succeeded, and the new sponsor still allowed those subkeys.

**Cause.** The check for room made an empty file, which a full disk takes. And a request carried only the revocations that its own run had signed. So a kill, a key store that failed midway, or a second request after an unused one lost them too.

**Fix.** The check writes 4 KiB. The plan of a move names the subkeys that the key has revoked last, and both the command and the bindings carry those revocations after the new ones. What the last request carried follows them.

**Tests:** `Moving` in `test_half_done.py`. All three failed before.

**Cost.** `MovePlan` has a new field, `revoked_subkeys`. A device that has revoked subkeys makes longer requests, within the same room of 1,024 bytes, which holds about four revocations. The rest still cross in a meeting. A disk that fills up after the check still fails the move with its subkeys revoked, but the next request has them.

A second check reran the case, and moved a device with six subkeys nine times, to sponsors of this release and of 0.2.0 in turn. The first request was the longest, with 1,932 characters. An app whose key store failed after one of three revocations carried all three in its next request.
