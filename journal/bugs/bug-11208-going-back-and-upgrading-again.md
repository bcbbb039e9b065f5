# Bug 11208: going back to 0.2.0 with an older export, and upgrading again, forgets a removal

Status: fixed.

**Found by** an independent check of the operator's tools, on real daemons.

Release 0.2.0 overwrites the head in `acknowledged`, which voids the summary and leaves the names. After the second upgrade the device allowed a member whose removal was still named there.

**Cause.** The store of that head was taken for the one that had been checked against the names.

**Fix.** A file whose summary is void has its store checked against the names that are left. See [the decision](../decisions/one-decision-at-a-start.md).

**Test.** `a_store_that_an_earlier_release_has_put_in_place_is_checked_against_the_names`.

**Cost.** One reading of the names at an upgrade. The void summary opens no gap, or every upgrade would, so a hole that it had recorded is forgotten.
