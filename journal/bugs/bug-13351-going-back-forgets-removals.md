# Bug 13351: the field guide did not say that going back can forget a removal

Status: fixed.

**Found by** an independent check of the operator's tools.

A member was removed after the upgrade. A device then went back to 0.2.0 or 0.1.0 with its export from before the upgrade, as the guide allowed, and met two peers that had not heard of the removal. It allowed the member. A backup and an empty store did the same. With a fresh export it said no, and release 0.3.0 refused. A revoked key stayed out in every case.

**Cause.** Those two releases do not read the names of rosters in the second folder. The guide warned only of losing what the device had signed.

**Fix.** The old programs cannot be changed, so the guide says what happens, and adds a step: import a fresh export of another device before the start.

**Test.** None in the suite. With the real programs of 0.2.0 and 0.1.0, all nine cases allowed the member without that step, and none with it.
