# Bug 2651: a void request is enrolled

Status: fixed

**Found by** [a check of the tools](../checks/check-of-the-tools.md#seen-and-left). **Fixed.**

A device asks one sponsor, and then another, which erases the first key's secret. The second enrolls it, and all the admins meet. The first can still enroll the old request, and so trusts a key that only a backup may hold.

No fix was tried. To try: refuse a key that a later key's trail names.

The test is `test_a_request_that_a_later_one_has_made_void`.

## How it ended

A sponsor's review now says `is_given_up` if a trail that it holds has that key's own signature for a later one. Such a key is not new, so every way to enroll refuses it without `even_if_known`. Only the key's holder can cause that. Each review costs the search that `status` makes for replaced keys. A sponsor who has not heard of the later key cannot know.
