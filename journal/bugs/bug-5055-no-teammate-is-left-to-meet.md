# Bug 5055: "No teammate is left to meet" while the whole team lacked the news

Status: open (stall). A stolen admin who makes up thousands of teams slows down `status` and the console, and adds made-up devices to the list of teammates that a revocation has yet to reach. Revoke her. Also, if over eight teams list a revoked key, that list of teammates has only the keys on their rosters.

**Found by** an independent check of the clients and the console. **Fixed.**

A coordinator enrolled a tablet with `--team north/team-17` and no `--scope`, and revoked it. The console and `status` listed nobody to meet, and the team still let the tablet in.

**Cause.** Teammates were found by the key's scope alone, and never by the rosters that list it.

**Fix.** Every team whose roster in force lists the key counts, or for a subkey, its sponsor. A device also shows the revocation of a key of another scope that its own team's roster lists.

**Test:** `a team that lists a revoked key of another scope is yet to meet`, which failed before.

**Cost.** While there is a revocation to show, `status` and the console read each team's roster once, as `enroll` does. On a busy machine, a test build took 39 ms for 2,000 teams of 20 and 4 ms the next time, and 0.3 to 0.6 s for 20,000. So teams that a thief makes up slow both down. Meetings and refusals are unchanged. A thief can list a key in any number of teams, so beyond eight teams only those on the rosters are named, and not also those who are merely enrolled there. The marked test of that is `so_are_those_of_nine`, in `revocations_cross/reach.rs`. The slower `status` has none.

A second check reran the case. With a thief's 30,000 teams that list 32 revoked keys, `status` took 1.5 s instead of 0.25 s, and named her made-up devices as teammates. Once she was revoked, it took 0.5 s and named none.
