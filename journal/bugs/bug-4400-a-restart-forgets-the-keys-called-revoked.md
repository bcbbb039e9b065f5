# Bug 4400: a restart gave the yes back to keys that their admin had called revoked

Status: fixed

**Found by** [an independent check of the news in meetings](../checks/check-of-the-news-in-meetings.md). **Fixed.** The fix of [bug 78](bug-78-a-cut-meeting.md#keys-below-the-carrier) had left it.

An admin's meeting with a gate was cut after 29 of her 200 revocations. The gate refused about the other 171 tablets. It had `never_restored`, and after a restart it said `trusted` for all of them.

**Cause.** The note at rest held the agreements, but not the keys for which they give no yes.

**Fix.** It holds those too, if they are still live and were named after a noted agreement. Writing no note would be shorter, but one stolen admin could then cost any device its answers after a restart.

**Test.** `a_key_that_its_admin_has_called_revoked_gets_no_yes_after_a_restart`.

**Cost.** About 140 bytes of the note for each such key, of 512 at most. No sync.
