# Bug 4200: the room for orphans was counted anew for each message

Status: open (stall). After a device is wiped or a whole region is cut off, a partial phone can receive up to 4,096 old revocations from other regions. That happens once, and keeps a few short meetings from finishing.

**Found by** an independent check of the core. **Partly fixed.**

A wiped depot offers every revoked subkey as an orphan, and so does any device after a region's fall. A partial phone took 4,096 and handed them on. Two phones with the same accepted facts then needed 9 meetings of 3 s, 7 of them cut, and 15 s of a server's processor. No answer was wrong, and a revocation beside them took 64 ms.

**Cause.** For each message of about 20 orphans, the room looked up the signer of every orphan that was held.

**Fix.** The list of orphans keeps those signers. No later fact changes where an earlier orphan counts, so an entry holds for all that came before it was made. A new orphan's signer, and an unknown one, are looked up as before.

**Test.** `the_reads_for_an_unattached_revocation_do_not_grow_with_the_signers_of_those_before_it`. Without the fix each of 200 took 91 reads, and each of 1,600 took 292.

**Cost.** By arithmetic about 350 bytes for each signer, until memory is released.

**What is left.** The orphans still cross, which is 970 KB once for each phone. They are valid revocations within limit D's bounds, and withholding them would widen limit H. The sums are still added up for each message, in memory, which is now a third of such a meeting's work.
On test builds the check's script fell from 19.7 s of processor and 8 cut meetings to 6.5 s and 4. It allows 2 s, and so still fails there.
The marked test is `they_also_do_after_one_has_met_a_depot_that_lacks_the_enrollments`: with 2,000 orphans, 1,184 cross between two phones in 3 s, and the meeting is cut.
