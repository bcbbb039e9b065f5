# Bug 12557: a wait about a key that the simulator cannot explain

Status: open (cost). In 2 of 500 new seeds of the simulator, a device refused a question about a key as `fact_awaited`, and the judge found no cause for that. No answer was wrong. Long runs of the simulator fail for it.

**Found by** seeds 127000000 to 127000499, on the code that ended the work on speed. The two are 127000174 and 127000300. None of 200 seeds with `--partial` failed.

**Cause.** Not traced, and probably bred by the new waits in full subtrees. In the first seed the device's list of awaited facts had been damaged. It then awaits revocations in every subtree that may have been full, and the judge was not taught that rule. The second seed's cause is unknown, so the product may be wrong there.

**Test.** `a_wait_after_a_damaged_list_has_a_cause` is marked.
