# Bug 5104: after a move failed on a full disk, the next request lacked the subkeys' revocations

Status: open (wrong yes). **A move with more than about four subkeys.** A device's request has no room for the revocations of all its old subkeys. The new sponsor trusts the others until the first meeting, or until she imports the bundle that `join` prints.

**Found by** an independent check of the operator's tools. **Fixed.**

`join` revoked the device's subkeys and then could not write its new secret. The next `join` succeeded, and the new sponsor still allowed those subkeys.

**Cause.** The check for room made an empty file, which a full disk takes. And a request carried only the revocations that its own run had signed. So a kill, a key store that failed midway, or a second request after an unused one lost them too.

**Fix.** The check writes 4 KiB. The plan of a move names the subkeys that the key has revoked last, and both the command and the bindings carry those revocations after the new ones. What the last request carried follows them.

**Tests:** `Moving` in `test_half_done.py`. All three failed before.

**Cost.** `MovePlan` has a new field, `revoked_subkeys`. A device that has revoked subkeys makes longer requests, within the same room of 1,024 bytes, which holds about four revocations. The rest still cross in a meeting. A disk that fills up after the check still fails the move with its subkeys revoked, but the next request has them.

A second check reran the case, and moved a device with six subkeys nine times, to sponsors of this release and of 0.2.0 in turn. The first request was the longest, with 1,932 characters. An app whose key store failed after one of three revocations carried all three in its next request.

## Room on the disk, and in the request

**Fixed.** The file that checks for room is now kept, and the new secret is written into it (`NextKey`). It is not synced before, so that a file system which copies on write needs no second block. `test_a_disk_that_fills_up_meanwhile_…` fills a real tmpfs while `join` waits for its yes.

`join` and `rescue` now name the revocations that the request has no room for, and print a bundle of them (`not_carried`). An app makes that with `Device.bundle` of the plan's subkeys.

**The rest is limit A.** The sponsor gets the same request whether a further subkey was revoked or not. `test_the_request_alone_ends_them_all`, in `test_moving_without_room.py`, is marked.

An independent check moved a device with nine subkeys: the request carried four, and the bundle the other five. A second `join`, which only shows the request again, does not print the bundle again. The first meeting still brings them.

## Back among the known issues

This case was listed under what no system can do. A later review did not find it forced.

Its proposals have been tried:

- **One signed statement that ends all the subkeys.** The only one that every release obeys is the old key's revocation of itself. Release 0.1.0 carried that, and [it was taken out](../decisions/one-secret.md#the-options): in a model of 100,000 lives it cut off 158 teams, and 409 if requests were photographed. A statement that ends only the subkeys would be a new kind of fact, which release 0.3.0 would ignore, so the two would reach different verdicts.
- **A request in several codes.** The bundle that `join` prints is that second code. A sponsor who refused the first code without it would be stopped by every request that was pasted alone.

Not tried: the packed form of a datagram, about 70 bytes in place of 206. It would only move the figure to about eleven, and a sponsor of release 0.3.0 could not read it.
