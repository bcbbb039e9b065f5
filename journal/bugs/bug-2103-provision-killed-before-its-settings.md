# Bug 2103: a kill in `provision --keep` left a device that did not start

Status: fixed

**Found by** an independent check, as a lead. **Fixed.**

It swapped in a wider store, and then wrote `keep`. After a kill in between, the old setting was narrower than the store, and every start refused.

It now empties the setting before the swap, and writes it after. Either store starts without it, and keeps what it did. That costs two syncs. After such a kill the setting stays empty, so a later wipe makes the device whole.

The test is `test_a_kill_right_after_the_swap_leaves_a_widened_device_that_starts`, which fails on 0.2.0.
