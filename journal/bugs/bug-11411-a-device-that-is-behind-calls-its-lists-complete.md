# Bug 11411: a device that knew that it was behind called its lists complete

Status: fixed.

**Found by** an independent check of the operator's tools, on release 0.3.0.

A stale admin revoked a tablet that had moved, and was told that it had no later key. A restored admin's lists showed an old roster as in force with no `gap`, while `check` refused for the roster that she had lost.

**Cause.** The lists knew only whether the device had ever caught up.

**Fix.** One function, `Device::is_behind`, says whether the device is stale, has an unsettled or full subtree, or knows of a roster or a revocation that it lacks. Lists and views then have the gap `behind`, and no list of later keys is complete.

**Cost.** No answer is refused. A command that runs without a daemon is stale, so its lists have that gap, and `revoke` says that the device may have a new key. The gap is for the whole device, and not only for the scope that lacks something. Each list costs one more look at the status.

**Test.** `Behind` in `honest_refusals/test_whole_lists.py`.
