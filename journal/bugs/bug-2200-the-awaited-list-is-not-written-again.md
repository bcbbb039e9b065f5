# Bug 2200: a failed write of the awaited list is never tried again

Status: fixed

**Found by** reading the ignored results in `ingest/` and `revocations/`. **Fixed.**

The list holds what a full subtree has declined. If no disk took it, it stayed in memory until it next changed. After a restart and a raised allowance, 4 of 260 revoked keys were trusted.

Maintenance now tries again every ten seconds, and so does an orderly stop, as for [the seals](bug-2071-blank-seals.md). The same reading found that a failed open of `home-made` counted as its absence. It no longer does, which has no test.

The list is still lost by a kill before any disk takes it, or if neither of its two files can be read at a start. Nothing on it was acknowledged (limit A). That stays open as [bug 11913](bug-11913-awaited-revocations-are-lost-with-their-list.md).

The test is `a_wait_that_the_disk_did_not_take_is_saved_by_maintenance_or_at_a_stop`.
