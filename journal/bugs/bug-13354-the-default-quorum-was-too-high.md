# Bug 13354: `found` with 17 roots failed on its own default quorum

Status: fixed.

**Found by** an independent check of the operator's tools.

**Cause.** More than half of 16 other roots is 9, and the highest quorum is 8. The default for 16 guardians comes from the same function.

**Fix.** The default is at most 8, and the help says so.

**Cost.** With 16 the default is exactly half. No higher quorum is valid.

**Test.** `test_the_most_roots_and_the_most_guardians`.
