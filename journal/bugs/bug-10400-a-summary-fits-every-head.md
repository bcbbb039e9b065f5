# Bug 10400: the summary of the roster names fitted every head

Status: fixed.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md), in seed 105200166 with `--wide-damage`. After a restore, an older roster answered in place of one that the device had listed. No release had this file's summary.

**Cause.** The second folder's file `acknowledged` has the log head, and then a summary that says how far the names of rosters go. The summary's CRC was meant to cover the head too. But the head ends in its own CRC, and a CRC over such bytes is the same whatever they are.
So a new head beside an old summary passed as intact, and claimed that every roster up to that head had been named. A write that is cut short leaves that state, and so does a spell on release 0.2.0, which rewrites only the head.

**Fix.** The summary's CRC is salted with the head's. Leaving the head's CRC out of it would also bind the two, but a flipped bit in those four bytes would then go unnoticed here.

**Elsewhere.** A batch of the second copy has the same shape. By reading, no stale entry can lie under a later trailer there, since the file is cut back durably before it is appended to.

**Test.** `a_new_head_beside_an_old_summary_does_not_pass_for_having_named_a_roster` fails without the fix.
