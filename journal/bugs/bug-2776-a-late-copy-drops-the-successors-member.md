# Bug 2776: `handover recover` shuts out a member whom the successor has added

**Found by** an independent check of the handover's fixes. **Open.**

Release 0.2.0 has it too. Alma's versions 2 and 3 are cut off. The successor adds b at version 2. Alma holds that, and recovers. Her version 3 comes into force, and b is denied until someone adds him again. The plan does not name him.

The verdict follows the rule of versions. But `settle` signs a new version only where a removal would be undone, not an addition. The likely fix is to settle whenever the roster in force would lose a member whom nobody removed. It was not tried.

Marked test: `test_the_successor_added_him_at_a_lower_version`.
