# Bug 5002: a repair that lacks room does not say so, and its admin cannot revoke

Status: open (stop). If a device's store is damaged and its disk is too full for the repair, the device cannot sign a revocation. Free some space.

**Found by** an independent check of the record. **Partly fixed.**

After one flipped bit on a full disk, `status` and `revoke` said only that the store was damaged, and would answer once it was repaired. The repair needs room, and only the daemon's log said so.

The refusal now says to free some space, once a repair has failed for that. It costs nothing. The test is `a_repair_that_lacks_room_says_so`.

**What is left.** Until then that device signs no revocation. A damaged store cannot show who may sign it, and signing beside the damage was not tried.
