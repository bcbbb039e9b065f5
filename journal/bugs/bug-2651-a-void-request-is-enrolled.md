# Bug 2651: a void request is enrolled

**Found by** [a check of the tools](../check-of-the-tools.md#seen-and-left). **Open.**

A device asks one sponsor, and then another, which erases the first key's secret. The second enrolls it, and all the admins meet. The first can still enroll the old request, and so trusts a key that only a backup may hold.

No fix was tried. To try: refuse a key that a later key's trail names.

The marked test is `test_a_request_that_a_later_one_has_made_void`.
