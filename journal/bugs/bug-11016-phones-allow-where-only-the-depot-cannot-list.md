# Bug 11016: a phone allows removed members where only the depot cannot list the teams

Status: fixed.

**Found by** an independent check of the fixes that followed release 0.3.0, on real daemons. Release 0.3.0 has it too. The fix of [bug 11302](bug-11302-phones-vouch-where-heads-passed-them-by.md) does not cover it.

The honest network took 32,500 steps of the list, and a stolen team admin signed 2,000 rosters. The phones had `team_allowance_bytes = 200000`. Deputies of 812 teams dropped a member. After two finished meetings, a phone allowed that member in 190 teams, in 2 of 2 runs. Release 0.3.0 allowed 76. With equal allowances all 812 were refused as `not_kept`. It was not staged with default settings.

**Cause.** As in [bug 11015](bug-11015-phones-allow-removed-members-behind-an-old-depot.md): only the depot's list overflows, so the phone neither falls behind nor drops its earlier agreement.

**Fix and tests.** Those of bug 11015.

**Cost.** The phones refuse about the teams that the depot cannot list, as they do with equal allowances.
