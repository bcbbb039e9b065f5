# Bug 11704: the fleet did not say that a team had lost its only admin

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

A team's only admin was revoked, and one of its devices had been enrolled by the coordinator. The fleet said "Signed nothing" and "No fact of it is here", although that admin had signed the same day.

**Cause.** The survey counts only trusted keys, and calls a team cut off only if it has none left.

**Fix.** A team has the field `admin_cut_off`, as a region has `coordinator_cut_off`. The console and `meetsync fleet` list such teams.

**Cost.** One more field for each team in `GET /v1/fleet`.

**Test.** "the fleet says that a team has lost its only admin" in `own-answer.test.js`.
