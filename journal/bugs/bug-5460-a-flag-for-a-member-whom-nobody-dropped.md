# Bug 5460: `status` said that an admin had dropped a member whom nobody had dropped

Status: fixed

**Found by** an independent check of the second attempt at [bug 1030](bug-1030-removals-that-the-last-release-signed.md#a-second-attempt), which bred it. **Fixed** by undoing that attempt. No release had it.

The attempt took a list with no edit as dropping whom it lacked. On the real programs it flagged wrongly in three histories, where 0.2.0 flags nobody:

- Under 0.1.0 two admins each add a member, and a root signs a list with both. The signer of the version before is then revoked. Both new members were flagged.
- With this release alone, one admin signs an unchanged list while another adds a member out of range. The signer of the first one's earlier list is then revoked. The new member was flagged.
- An admin withdraws a version by signing a rival list that is not empty. All whom it lacked were flagged.

It also flagged a member whom the admin who removed her had put back under 0.1.0.

**Cause.** A list does not say which list it was made from, and this release also signs lists with no edit. To guess only where the version before is live would mend just the first history.

**Test.** `test_nobody_is_flagged_whom_nobody_dropped`, in `test_undone_edits.py`, has the second.

**Cost.** Bugs 1030 and 31 are open as in 0.2.0, with their marked tests.
