# Bug 5290: a list of replaced keys was called complete after it had stopped at a bound

Status: fixed

**Found by** a reading of the fix of [bug 3384](bug-3384-an-earlier-key-leaves-status.md), which bred it. **Fixed.**

The search reads eight words of each kind by a revoked device. If its word on its own earlier key lay behind those, that key was missing from `status`, and the list was called complete. The larger bound for a live device had the same mistake.

Reaching either bound without that word now makes the list incomplete.

Test: `a_revoked_devices_own_word_behind_many_others_is_found_or_owned_up_to`. Cost: no refusal and no read. A revoked device with eight such words makes every admin's `status` say that there may be more, until a compaction.

An independent check read the fix, and found nothing.
