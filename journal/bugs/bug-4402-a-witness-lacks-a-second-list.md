# Bug 4402: a witness vouched for a roster that it knew to be double-signed

Status: fixed

**Found by** [an independent check of the news in meetings](../checks/check-of-the-news-in-meetings.md). **Fixed.** The fix of [bug 4100](bug-4100-a-witness-lacks-a-roster.md) had left it.

A depot's full disk had declined an admin's second version 2, which puts version 1 in force. The depot refused about the team. On its word a gate said `allowed` for a key that only the first version 2 lists.

**Cause.** `Lacks` named a roster by signer, team and version, so the gate took the one that it held for it.

**Fix.** It also gives the three bytes of the members' hash that the list of awaited facts already has. No release has the shorter message.

**Test.** `nor_if_that_roster_is_its_signers_second_of_the_version_in_force`.

**Cost.** Four bytes for each roster that is named.

**Bounds.** The list has no hash for a roster that was declined for an allowance. Every device with those facts refuses until the raise, and after that this is part of what is left of bug 4100.
