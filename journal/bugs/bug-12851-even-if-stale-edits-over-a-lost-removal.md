# Bug 12851: `--even-if-stale` signed over a removal that the device knew it had lost

Status: fixed.

**Found by** an independent check of the operator's tools, on real daemons. Release 0.3.0 has it.

A restored admin awaited her own lost removal. With the daemon stopped, `enroll-all` said only that the device was stale, and offered `--even-if-stale`. With that it signed a higher version that listed the removed member, who was then allowed on a device that had denied him.

**Cause.** The next version skipped the lost one, but the list was made from the older roster. [Bug 12101](bug-12101-a-named-version-collides-with-a-lost-roster.md) had covered only a named version.

**Fix.** The library refuses an edit that names no version while a live roster, at or above the one in force, is known to be lost. The error names the version. A whole list, or a named version, still replaces a roster that nobody has.

**Test.** `test_no_edit_passes_over_the_lost_roster_but_a_whole_list_replaces_it`.

**Cost.** On such a device `roster add`, `roster remove`, `enroll --team` and `enroll-all` sign no roster of that team until a meeting brings the lost one, or an admin has signed the whole list. Without `--even-if-stale` they were refused already.

**Left.** The dry run of `enroll-all` does not foresee the refusal. A device that has not caught up yet, or has lost a roster that it cannot name, does not know which version is missing.
