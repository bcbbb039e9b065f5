# Bug 11417: one nickname too many made all nicknames unusable

Status: fixed.

**Found by** an independent check of the limits, on release 0.3.0.

At about 12,500 nicknames, `name` wrote a file of over 1 MiB. No command could read it then, so no key could be revoked by its nickname.

**Cause.** The folder's files had a limit for reading, and none for writing.

**Fix.** The limit for the nicknames is 64 MiB, which is room for over ten times the largest fleet. No file is written that could not be read.

**Cost.** None.

**Test.** `test_nicknames_for_a_whole_fleet` in `honest_refusals/test_true_advice.py`.
