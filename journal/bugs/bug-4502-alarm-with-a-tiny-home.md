# Bug 4502: a device with a tiny home needed its operator

Status: fixed

**Found by** the simulator, `--bulletins --seed 4200002923`. **It is a case of bug 1341,** which the judge did not recognise. No fix of the product bred it.

The home has 105 bytes for revocations and 1 for names. The device ended in the alarm, which no meeting cures.

**Cause.** While its log was missing, its operator handed in a revocation. The call failed, and not even the key's name had room. That raises the alarm by design. The old file that was put back later played no part. The judge forgot such a revocation once a peer had brought it, but the device cannot know that this was the one.

**Fix.** The judge notes that names may have been dropped, if a damaged store is given revocations and its home may lack room for their names. The product is unchanged.

**Test.** `sound_fleets_that_the_judges_once_blamed` has the seed.

An independent reading found that the judge's change holds only under the conditions above.
