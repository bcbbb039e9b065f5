# Bug 3385: `--except` does not say that a key with new terms was taken over before

Status: fixed

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **Fixed.** The fix of [bug 3201](bug-3201-except-is-ignored.md) left it.

A successor takes a tablet over, and the leaver then raises its allowance. He accepts again with `--except` for it. That leaves out the new terms and exits 0, and the tablet outlasts the leaver. Nothing is signed unseen, but he is not told to revoke it.

The plan and its result now list such keys as `taken_before`, in the library, the API and the bindings. The program says that the key has been handed over already, and to revoke it. It does not refuse, which would leave a deputy no way to decline a promotion but revoking the key.

Test: `test_except_says_that_it_is_too_late_also_if_the_terms_have_changed`. It adds no refusal.
