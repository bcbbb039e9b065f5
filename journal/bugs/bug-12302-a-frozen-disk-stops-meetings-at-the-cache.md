# Bug 12302: on a frozen disk, one idle meeting stopped all later meetings

Status: fixed.

**Found by** an independent check of the fix of [bug 12300](bug-12300-turnover-makes-meetings-grow.md), which caused it. No release has it.

A depot's file system was frozen, and a younger device had an idle meeting with it. Every meeting was then cut until the thaw. A phone got 2 of the depot's 300 revocations, and went on trusting the other keys.

**Cause.** A meeting wrote `unattached-cache` itself, and held the lock of the remembered rounds meanwhile. Every meeting needs that lock for its first fingerprint. The heard pages were written in the same way.

**Fix.** A meeting only notes the slots that have changed. Maintenance writes them, with no lock held.

**Test.** `only_maintenance_writes_the_cache` in `meetings/converging/stalls/turnover.rs`.

**Cost.** A device that is killed during a meeting, or just after it, may hear that meeting's pages again.
