# Bug 11014: every device of a lab's fleet began with a gap

Status: fixed.

**Bred by** the fix of bug 11205, and found by `a_machine_that_dies_rejoins_and_one_that_stays_dead_stops_nobody`. No device of a fleet of 48 answered about its team, in 54 questions. On release 0.3.0 all did.

**Cause.** The lab provisions a store without a second folder, and then builds that folder by hand, with no names of rosters. At the first start, a freshly provisioned store stood beside a used folder whose names were lost. The product rightly opens the gap in that state.

**Fix.** The lab removes the mark of a fresh provisioning, since it has made the folder for this very store. The product and the test are unchanged.
