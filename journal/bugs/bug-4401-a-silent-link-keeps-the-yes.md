# Bug 4401: keys that their admin had called revoked got a yes until a silent link timed out

Status: fixed

**Found by** [an independent check of the news in meetings](../checks/check-of-the-news-in-meetings.md). **Fixed.** The fix of [bug 78](bug-78-a-cut-meeting.md#keys-below-the-carrier) had left it.

An admin had named 200 revoked tablets to a gate when her link went silent. The gate said `trusted` for 30 s more.

**Cause.** The names counted only once the meeting had ended.

**Fix.** They count as they arrive. They are noted again at the end, since only 512 have a place, and those may have been revoked by then.

**Test.** `a_key_that_its_admin_has_called_revoked_gets_no_yes_while_the_link_is_silent`.

**Cost.** Each name, of 4,096 at most, is looked up twice. In a sound meeting those keys are refused until their revocations have crossed, where they got a yes.
