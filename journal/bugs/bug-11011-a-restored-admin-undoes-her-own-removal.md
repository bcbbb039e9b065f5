# Bug 11011: after a restore, `handover recover` undid the admin's own removal

Status: fixed.

**Found by** an independent check of handovers and backups. An admin removed a member, the leaver was revoked before she had followed, and her store was restored from before the removal. `handover recover` signed her older roster again, and the member was allowed everywhere, with no question and no flag.

**Cause.** The plan took the highest cut-off roster in the store for her last one. Cut-off rosters do not travel, and the second folder drops their names, so nothing was awaited.

**Fix.** Unless the store was made with its key and has lost nothing since, the plan disputes every member of the teams that it recovers. A person must then decide about each.

Keeping the device's own cut-off names in the second folder would ask only where a roster is really missing. It was not built, since it fails when both folders are restored, and this command is rare.

**Test.** `a_store_that_may_have_lost_its_own_last_roster_asks_about_every_member`. The other tests of handovers had used a store that another key had founded. They now use one that was made with its own key, and assert what they did before.

**Cost.** After any restore, move or damage in its life, an admin who recovers answers one question for each member.

**What was left.** If the store had lost all her rosters of a team, the plan did not name that team. That is [bug 12901](bug-12901-a-recovery-passes-over-a-cut-off-removal.md).
