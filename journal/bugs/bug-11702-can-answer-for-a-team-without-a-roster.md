# Bug 11702: a partial device said that it could answer for a team whose only admin was revoked

Status: fixed.

**Found by** an independent check of the console in Chromium, on release 0.3.0.

The console showed a green "Can answer" for such a team, while `check` refused about its members. `meetsync status` and the bindings go by the same report.

**Cause.** The coverage asks the device about each member of the roster in force. With no roster in force it asked about nobody.

**Fix.** It then asks about the keys that are enrolled in the team. For a team that is not kept it asks about an unknown key, since enrollments that are cut off do not travel.

**Cost.** No question is refused that was answered before. On a device that is partial, partly stale or demands bulletins, the report reads the enrollments of each listed team that has no roster.

**Test.** "a partial device does not claim to answer for" in `own-answer.test.js`, for a team that is kept and one that is not.
