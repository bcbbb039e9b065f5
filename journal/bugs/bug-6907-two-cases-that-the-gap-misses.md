# Bug 6907: two cases that the gap misses

Status: open (wrong yes). A device's disk is full while a removal is on its way. Either `meetsync add` stops before the part of its file that has the removal, or the peer that held the removal back is restored from a backup before the two meet again. Once the device has room, it can allow the removed member. Repeat an `add` that has failed, and after a full disk let the device meet a well-informed one.

**Found by** reading, while [the gap](../decisions/the-gap.md) was built and [checked](../checks/full-and-restored-disks.md). No fix bred it. Neither case has been reproduced, and no fix was tried.

`add` stops at the first batch that fails, and says so. `import` had the same fault, and [now reads on](bug-6900-a-failed-import-passes-over-removals.md).

A carrier that was restored, or wiped and has caught up again, closes the gap by a complete meeting although it has lost the removal. Where it cannot notice its loss, that is limit C. Where it does notice, it is a form of [bug 6903](bug-6903-a-restored-store-forgets-removals.md).
