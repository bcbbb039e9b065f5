# Bug 2776: `handover recover` shuts out a member whom the successor has added

Status: fixed

**Found by** an independent check of the handover's fixes. **Fixed.**

Release 0.2.0 has it too. Alma's versions 2 and 3 are cut off. The successor adds b at version 2. Alma holds that, and recovers. Her version 3 comes into force, and b is denied until someone adds him again. The plan does not name him.

The verdict follows the rule of versions. But `settle` signs a new version only where a removal would be undone, not an addition. The likely fix is to settle whenever the roster in force would lose a member whom nobody removed. It was not tried.

Test: `test_the_successor_added_him_at_a_lower_version`.

## How it ended

A new version is signed whenever the copies alone would not put [the agreed members](bug-2770-a-copied-removal-counts-as-new.md#how-it-ended) in force. It costs one roster and one edit for such a team.
