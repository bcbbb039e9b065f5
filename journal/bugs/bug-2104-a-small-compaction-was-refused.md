# Bug 2104: `compact` of a tiny log failed with 15 MiB free

Status: fixed

**Found by** an independent check of users' reports. **Fixed.**

A compaction could use none of the reserve of 16 MiB, however little it wrote. A new log of up to a sixteenth of the reserve may now borrow from it, while half is free. A larger one still needs room beyond it.

The test is `a_small_log_is_compacted_though_only_the_reserve_is_free`, which fails without the fix.
