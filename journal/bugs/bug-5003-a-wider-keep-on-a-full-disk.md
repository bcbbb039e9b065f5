# Bug 5003: a device with a wider `keep` did not start on a full disk

Status: fixed

**Found by** an independent check of the record. **Fixed.**

A start writes the wider `keep` into the manifest, and a full disk ended it. So the device signed and carried no revocation.

It now goes on with what it kept before, as its log and its status say, and widens at the next start with room. Until then it refuses about the new scopes, as about any that it does not keep.

The test is `a_wider_keep_waits_for_a_start_with_room`.

An independent check reran the first case on real programs. It fails before the fix, and passes with it.
