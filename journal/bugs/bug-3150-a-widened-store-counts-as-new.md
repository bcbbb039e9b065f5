# Bug 3150: a widened device took its sponsor's old snapshot for a second word

Status: fixed

**Found by** an independent check of the operator's tools. **Fixed.**

A partial phone heard of a revocation, and was put back to an image of its disk. It was widened, and provisioned from an old snapshot of its sponsor's. The thief then vouched for itself.

**Cause.** A new key takes its sponsor's snapshot in place of a second word. "New" meant a first store that has not caught up, and widening makes any first store look so.

**Fix.** `is_new_below` leaves out a widened store. That covers bundles too. Such a store also notes anew whose word it repeats, but that can only name more keys, so it stays.

**Test.** `never_stale/test_widened.py`.

**Cost.** A device that is widened before it ever caught up now waits for a second word too.
