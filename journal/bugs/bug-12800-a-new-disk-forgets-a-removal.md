# Bug 12800: a device with a new disk forgets a removal

Status: limit C. **A device that loses both its store and its second folder forgets the removals that it held.** If its next witnesses lack such a roster, it allows the removed member by an older one. It has the same empty folders, and hears the same witnesses, as a device that never got the removal. If it refused in both cases, no device with a new disk would ever answer about a team.

**Found by** [the check of release 0.3.0](../checks/check-of-release-0.3.0.md), in 21 and 4 answers of two real fleets. It counted them under limit C, whose only such case, [bug 69](bug-69-what-was-ever-held.md), names revocations alone.

**The two histories.** In one, a tablet stores version 2 of a roster, loses both folders, and meets a root that holds version 1. In the other, nobody signs version 2, and all else is the same. The tablet must answer in the second, so it answers in the first. An independent review of the rules for lost rosters agreed that no rule helps once the second folder is gone.

**Test.** `test_both_folders` in `processes/right_roster/test_new_disk.py` is marked. Its control loses only the store, and gets no yes.
