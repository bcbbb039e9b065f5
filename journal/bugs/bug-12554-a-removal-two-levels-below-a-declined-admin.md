# Bug 12554: a removal two levels below a declined admin leaves no trace

Status: fixed.

**Found by** an independent check of the fix of [bug 11912](bug-11912-a-sample-hides-a-held-back-removal.md), on real daemons. Release 0.3.0 has it too.

In a full region, a coordinator enrolled an admin, who enrolled a deputy, who removed a member. A depot declined all three. After the raise, a witness brought only the admin's enrollment, and the depot allowed the member. The comparison of heads failed in the same way if such a deputy had signed one of its two ends.

**Cause.** A declined admin stood for all that lies below her, so the deputy was not named. A roster can be named only if its signer is held or named. The wait ended with the admin's enrollment.

**Fix.** An admin below a declined admin is named too.

**Test.** `a_removal_two_levels_below_a_declined_admin_is_awaited`. The second form has no test of its own, and its script passes.

**Cost.** Such deputies take places in the list of awaited facts, within their subtree's share. Their teams were refused already while the admin above them was awaited.
