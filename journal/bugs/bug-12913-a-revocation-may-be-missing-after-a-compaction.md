# Bug 12913: the judge missed a revocation after a compaction

Status: open (loss). **A suspected loss in `compact`.** In 1 of 100 short runs of the history checker, a device listed no fact that revokes a certain key after a compaction, although it had listed one before. The device probably held the revocation in a record that it does not list, but that is not proved. The suite can fail by chance for it.

**Found by** repeating `test_the_promises_hold` on `0b82be14`, at a load of about 25. The complaints were "has lost 1 facts" and "has forgotten that 1 keys are revoked".

**What the record shows.** An admin had revoked a key whose enrollment the device never held, and was then revoked herself. The device listed only her notice of that revocation. The judge's own model says that it may also have held the bare revocation quietly, but only in the run before the one that compacted. The compaction dropped the notice, and listed nothing in its place. That is right if the quiet record was there, since the key then stays revoked.
Nobody asked the device about that key afterwards. At the run's end, after a wipe and more meetings, its folder called the key revoked and still listed neither fact.

**Cause.** Not traced. The likeliest is that the judge forgets a quiet record at a restart. `judge/quiet.py` and the compaction have both just changed, so either may have bred it.

**Test.** None that shows it at will.
