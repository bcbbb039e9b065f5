# Bug 5480: a thief's made-up earlier keys stalled exports

Status: fixed

**Found by** an independent check of the fix of [bug 5050](bug-5050-a-large-bundle-lacks-earlier-keys.md), which bred it. **Fixed.**

A stolen admin revoked 2,000 made-up devices that all named one earlier key. With those 1.5 MB of facts, an export of the latest revocations took 29 s instead of 0.8 s in a test build, and 9 s once she was revoked. A whole bundle begins with such an export.

**Cause.** The search for each key read and verified again all that was said of the shared key.

**Fix.** The searches of one export share what they have found for each key.

**Test:** `an_earlier_key_that_many_keys_name_is_searched_once`, which counts reads.

**Cost.** About 200 bytes of memory for each searched key, until the export ends. A thief who signs separate proofs for every key still costs one verification for each. Meetings and refusals are unchanged.
