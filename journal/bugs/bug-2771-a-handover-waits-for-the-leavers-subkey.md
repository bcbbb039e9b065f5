# Bug 2771: `handover status` waited for ever for the leaver's own subkey

Status: fixed

**Found by** an independent check of the handover's fixes. **Fixed.**

The fix of [bug 2755](bug-2755-a-handover-shuts-a-subkey-out.md) bred it. The leaver's app got the successor as a second sponsor. It then counted as demoted, and was listed as yet to be taken over, which no subkey can be.

It still counts as demoted, but nobody waits for it.

Test: `test_the_leavers_own_subkey_holds_nothing_up`. It costs nothing.
