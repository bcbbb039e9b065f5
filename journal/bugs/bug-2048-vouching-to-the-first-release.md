# Bug 2048: a phone vouched to release 0.1.0 for a scope that it does not keep

Status: fixed

**Found by** an independent check of partial devices. **Fixed.**

A root had enrolled 26 keys in the north, so a phone that keeps the north kept the root's whole subtree. A restarted depot of 0.1.0 met only that phone, and allowed a member whom the south had removed.

**Cause.** Bug 1582 was fixed in the device that takes the word, which 0.1.0 cannot be.

**Fix.** To a peer without feature bit 3, a partial device does not vouch for a span that reaches beyond the admins and devices of a subtree that is kept only for its size.

**Test.** `meetings/witnesses/older_peers.rs`.

**Cost.** Below such an admin, a device of 0.1.0 needs a whole witness for rosters and subkeys, also in the phone's own scope. Upgrading it ends that.
