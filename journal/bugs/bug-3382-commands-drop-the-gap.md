# Bug 3382: `roster conflicts` and `fleet` did not say that their device lacks facts

Status: fixed

**Found by** [a check of the fixes to the tools](../checks/check-of-earlier-keys-and-gaps.md). **Fixed.** The fix of [bug 3203](bug-3203-lists-hide-what-a-device-lacks.md) had left it.

A new or partial device printed just "No conflicts." while a team had one. The API gave a `gap`, and the Rust client dropped it, so `--json` had none either.

Both commands now give it as `list` does. The console's pages do not read that field.

Test: `test_those_that_list_say_what_the_device_may_lack`.

Cost: callers of the Rust client's `conflicts` and `fleet` add `.shown`, as for its lists.
