# Bug 11023: one start of release 0.3.0 ends the wait for a lost roster

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. A device had awaited a lost removal for over a period. It was started once with release 0.3.0, which allowed the member, and it still did after the next upgrade.

**Cause.** The fixes had changed what the side files mean, but the store kept format 16, so release 0.3.0 opened it. That release takes a quiet entry for expired, and does not read the markers of declined revocations or where a phone is behind either. And an upgrade believed that release when it had marked the store as checked.

**Fix.** The store's format is 17. It differs from 16 only in its number, and release 0.3.0 refuses it. The way back is an export, as between all other releases. A summary of the rosters' names that release 0.3.0 has written makes the next start check the store against those names. So a roster that was given up before the upgrade is awaited again.

**Weighed.** That check alone would do only if release 0.3.0 had made a commit. A further file for the quiet entries would mend one of the three side files, and only for a downgrade's sake.

**Tests.** `a_removal_that_the_previous_release_has_given_up_is_awaited_again`, and the frozen stores of every format. The script of the find can no longer start release 0.3.0 on the store, and stops there.

**Cost.** The first start reads the names once. A device that really lacks such a roster refuses about its team until that roster or a higher version comes. This is the round's one new format.
