# Bug 3441: after a restart, orphans took the latest revocations' repeats

Status: fixed

**Found by** [an independent check of the radio's news](../checks/check-of-the-radios-news.md), on real daemons. **Fixed.** The fixes of bugs 3270 and 3271 bred it.

A station with eight new revocations and twelve orphans restarted. A depot missed its first 200 turns, and went on trusting two of the eight. Before those fixes it got all.

**Cause.** A start repeats only the first eleven of its list. Orphans and buried news were interleaved with the store's list, and took five of those places.

**Fix.** Each list counts its own places.

**Test.** `after_a_restart_unattached_revocations_cost_the_latest_revocations_no_repeats`.

**Cost.** Up to 132 more repeats after a start.
