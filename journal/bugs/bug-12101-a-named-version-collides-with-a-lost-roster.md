# Bug 12101: `roster sign --version` asked nothing about a roster that was known to be lost

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0. It was missed by the fix of [bug 11402](bug-11402-a-named-version-lets-removed-members-in.md).

An admin removed a member in version 5, and was restored from a backup. She signed version 5 again with no question. After a meeting the two were in conflict, and version 4 let the member back in.

**Cause.** The check read only stored rosters.

**Fix.** A live roster that the device knows it has lost counts as a rival of its version, and as in force above a lower one.

**Cost.** Signing the very list that was lost, under its version, asks too. The members of a lost higher version are not known, so that refusal names no keys.

**Test.** `nothing_unasked/test_lost_version.py`.
