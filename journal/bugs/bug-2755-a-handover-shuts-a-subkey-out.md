# Bug 2755: "costs nothing", and the revocation shut a subkey out of its team

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A subkey with a second sponsor stays trusted, so the preview counted it as surviving. But it acts for the teams of each sponsor.

A subkey's enrollment is now made up for only by one from the same sponsor. Otherwise the subkey counts as demoted, and `handover status` waits for that sponsor. Each of a demoted key's sponsors is now named, not only the first. The leaver's own subkeys hold nothing up, as before.

Test: `test_a_second_sponsor_does_not_keep_a_subkey_in_its_team`. Cost: such a handover is complete only once the sponsor has followed.
