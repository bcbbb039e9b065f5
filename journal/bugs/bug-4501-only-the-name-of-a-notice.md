# Bug 4501: a full disk kept only the name of a notice

Status: fixed

**Found by** the simulator, `--bulletins --seed 4200010185`. **The judge was wrong.** No fix of the product bred it.

A full disk refused a notice as `DiskFull`. The home kept only the key's name, so the revocation was not in force once there was room. The device refused about that key.

**Cause.** The home was nearly empty at the end of the run, but not at that moment. A flood had left 64,592 of its 131,072 bytes in use, and 164,842 were charged to the keys above that key. So the notice was beyond its share, where only a name is promised. The judge allows for that (`note_flood`), but did so only if the whole call failed, and not if single facts were refused.

**Fix.** It works out the share in both cases. The product is unchanged.

**Test.** `sound_fleets_that_the_judges_once_blamed` has the seed.

An independent reading found that the judge's change holds only under the conditions above.
