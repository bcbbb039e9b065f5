# Bug 12106: `list devices --scope` reads the teams of every region

Status: open (cost). `list devices` reads every team's roster for its table or CSV, even with `--scope`. So a stolen admin who signs rosters for tens of thousands of made-up teams slows that command by a second or more in every region, until she is revoked and the store is compacted. `--json` has no column of teams, and reads no roster.

**Found by** an independent check of the fixes that followed release 0.3.0. It was bred by the fix of [bug 11413](bug-11413-lists-leave-out-what-is-held.md).

With 40,000 made-up teams in another region, a list of two keys took 1.17 s instead of 0.01 s, in a debug build.

**Cause.** A device's teams can lie outside the listed scope, so the command pages through all teams.

**Narrowed.** The command also read all rosters for `--json`, which does not print the teams, and for an empty list. It no longer does. The check's script uses `--json`, and so now passes, but the table is as slow as before.

**Why it is open.** Any roster may list any key, and that key may then act for the team. So no region can be skipped. A cure needs an index from keys to teams, or a bound that makes the column `teams` incomplete again.

**Test.** `cli/scoped_lists.rs` is marked, and runs on Linux. It counts the bytes that the daemon reads for the table of one device. Those are almost none at first, and 540 KB beside 2,000 made-up teams in another region.
